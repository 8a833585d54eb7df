package volumeplanner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// No shard is reclaimed during the test, as within reclaim-delay.
func TestKnownIssueConversionFillsTheDisks(t *testing.T) {
	const shardBytes = simulatedCapacity / 25
	runSimulation(t, 10, 1, func(s *simulator) {
		code := &pb.RedundancyCode{DataCount: 6, ParityCount: 3}
		for _, id := range s.addConversionSources(10, 3) {
			s.copiedBytes[id] = int64(code.DataCount) * shardBytes
		}
		s.setUsedBytes(simulatedCapacity/100*84, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		s.moveChunks = func(_, targetID uint64) error {
			for _, member := range s.records[targetID].Members {
				n := s.byAddress[member.Address]
				d := n.disks[member.DiskId]
				d.usedBytes, n.report = min(d.usedBytes+shardBytes, fullUsedBytes), nil
			}
			return nil
		}
		s.setCode(code.DataCount, code.ParityCount)
		s.startPlanner()
		advanceTime(time.Minute)
		require.False(s.t, s.getVolumes(0).IsFull)

		s.setConversion(&pb.Conversion{Code: code})
		advanceTime(3 * simulatedMoveTime)
		knownissue.RequireSymptom(s.t, s.getVolumes(0).IsFull, "a conversion fills disks of 84% until no write is accepted")
	})
}

func TestKnownIssueConversionSkipsArchiveVolumes(t *testing.T) {
	runSimulation(t, 9, 1, func(s *simulator) {
		s.addCodedVolume(6, 0, 1, 2, 3, 4, 5, 6, 7, 8)
		record := s.records[1]
		record.Id = object.NewArchiveVolumeID(6, 3)
		s.records = map[uint64]*pb.Volume{record.Id: record}
		s.referencedCounts[record.Id] = 1
		for slot, member := range record.Members {
			d := s.nodes[slot].disks[member.DiskId]
			d.members[1].VolumeId = record.Id
			d.members = map[uint64]*pb.MemberInfo{record.Id: d.members[1]}
		}
		s.setCode(4, 3)
		s.setConversion(&pb.Conversion{Code: s.settings.ErasureCode})
		s.startPlanner()
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		isConverted := s.planner.GetStatus().Conversion.RemainingVolumeCount == 0
		isRefused := strings.Contains(fmt.Sprint(s.planner.CheckDecommission("storage-0")), "need 9 storage nodes")
		knownissue.RequireSymptom(s.t, isConverted && isRefused, "an archive volume of the former code blocks a decommission after the conversion")
	})
}
