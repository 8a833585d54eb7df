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

// The planner is stopped, so the test dispatches the volume before the backlog has reached it.
func TestKnownIssueChangedFailureDomainPanicsThePlanner(t *testing.T) {
	runSimulation(t, 0, 1, func(s *simulator) {
		s.addRacks(3, 1, 1)
		id := s.addSealedVolume(1, 0, 1, 2)
		s.stallRepairs(func(*pb.RepairMemberRequest) bool { return true })
		s.startPlanner()
		advanceTime(time.Minute)
		s.stop()
		v := s.planner.volumes.getVolume(id)
		require.True(s.t, v.isMisplaced)
		v.isBusy, v.retryAt = false, 0 // The volume waits for its move.

		s.setEvaluationLimit(0)
		s.changeNode(0, func(n *simulatedNode) { n.domain = "rack-3" })
		s.restartNode(0)
		s.planner.observeCluster()
		var failure any
		func() {
			defer func() { failure = recover() }()
			s.planner.scheduler.dispatchVolume(v)
		}()
		knownissue.RequireSymptom(s.t, strings.Contains(fmt.Sprint(failure), "index out of range [-1]"),
			"the move of a volume that is no longer misplaced panics")
	})
}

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

// A member that returns during a scan has not answered it. The scan's result then discards the later measurement of its disk.
func TestKnownIssueEmptyVolumeBlocksADecommissionAfterARestart(t *testing.T) {
	runSimulation(t, 7, 1, func(s *simulator) {
		id := s.addSealedVolume(0, 0, 1, 2, 3, 4, 5, 6)
		s.records[id].Code = s.settings.ErasureCode
		s.extraScanTime.Store(int64(10 * time.Second))
		s.startPlanner()
		advanceTime(time.Minute)
		for index := range s.nodes {
			s.restartNode(index)
		}
		s.stopNode(0)
		advanceTime(5 * time.Second)
		s.restartNode(0)
		advanceTime(time.Second)
		require.NoError(s.t, s.planner.CheckDecommission("storage-6"))
		s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, 6)
		advanceTime(10 * time.Minute)
		knownissue.RequireSymptom(s.t, s.planner.CheckRemoval("storage-6") != nil && !s.isRetired(id), "an empty volume blocks an accepted decommission")

		s.restartNode(1)
		advanceTime(10 * time.Minute)
		require.True(s.t, s.isRetired(id), "the inspection of a restarted disk measures the volume again")
	})
}

// The scanner keeps its progress in the memory of one term.
func TestKnownIssueChangeOfControllerRestartsTheScanAfterAPowerLoss(t *testing.T) {
	const scanTime = 4 * time.Minute
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.extraScanTime.Store(int64(scanTime))
		for index := range s.nodes {
			s.restartNode(index)
		}
		s.startPlanner()
		advanceTime(scanTime * 3 / 4)
		isBlocked := func() bool { return s.planner.GetStatus().DegradedCount > 0 && s.planner.CheckStop("storage-0") != nil }
		knownissue.RequireSymptom(s.t, isBlocked(), "intact volumes are degraded after a power loss until a reference scan has ended")

		s.startPlanner()
		advanceTime(scanTime * 3 / 4)
		knownissue.RequireSymptom(s.t, isBlocked(), "a change of controller restarts the reference scan")
		advanceTime(2 * scanTime)
		s.requireFullRedundancy()
	})
}
