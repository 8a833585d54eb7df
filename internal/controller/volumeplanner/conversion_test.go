package volumeplanner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// addConversionSources adds sealed volumes with chunks in 4 data shards, and returns their IDs.
func (s *simulator) addConversionSources(volumeCount, parityCount int) (ids []uint64) {
	for index := range volumeCount {
		var nodeIndexes []int
		for slot := range 4 + parityCount {
			nodeIndexes = append(nodeIndexes, (index+slot)%len(s.nodes))
		}
		id := s.addSealedVolume(1<<20, nodeIndexes...)
		s.records[id].Code = &pb.RedundancyCode{DataCount: 4, ParityCount: uint32(parityCount)}
		s.copiedBytes[id], ids = 1<<20, append(ids, id)
	}
	return ids
}

func (s *simulator) setConversion(conversion *pb.Conversion) {
	s.changeNode(0, func(*simulatedNode) {
		s.settings = s.settings.CloneVT()
		s.settings.Conversion, s.settings.CommitFloorUs = conversion, time.Hour.Microseconds()
	})
}

func (s *simulator) countUnmovedVolumes(ids []uint64) (volumeCount int) {
	s.changeNode(0, func(*simulatedNode) {
		for _, id := range ids {
			volumeCount += convertBool(s.copiedBytes[id] > 0)
		}
	})
	return volumeCount
}

func TestConversionFollowsItsOrderAndSharesTargets(t *testing.T) {
	runSimulation(t, 22, 1, func(s *simulator) {
		code := &pb.RedundancyCode{DataCount: 16, ParityCount: 4}
		narrow, safer := s.addConversionSources(100, 3), s.addConversionSources(5, 5)
		s.setCode(code.DataCount, code.ParityCount)
		s.startPlanner()
		advanceTime(time.Minute)
		require.Empty(t, s.listTargets(), "a new code converts nothing")
		require.Nil(t, s.planner.GetStatus().Conversion)

		for index := 19; index < 22; index++ {
			s.stopNode(index)
		}
		advanceTime(time.Second)
		s.setConversion(&pb.Conversion{Code: code})
		advanceTime(time.Minute)
		progress := s.planner.GetStatus().Conversion
		narrowedVolumes := s.listRecords(func(record *pb.Volume) bool { return record.Code.GetDataCount() == 15 })
		require.EqualValues(t, len(narrow)+len(narrowedVolumes), progress.RemainingVolumeCount)
		require.Contains(t, progress.PauseCause, "too few storage nodes are online")
		require.Empty(t, s.listTargets())

		for index := 19; index < 22; index++ {
			s.restartNode(index)
		}
		advanceTime(3 * simulatedMoveTime)
		s.setConversion(nil)
		advanceTime(2 * simulatedMoveTime)
		unmovedCount := s.countUnmovedVolumes(narrow)
		require.True(t, unmovedCount > 0 && unmovedCount < len(narrow), "%d volumes have not moved", unmovedCount)
		advanceTime(time.Minute)
		require.Equal(t, unmovedCount, s.countUnmovedVolumes(narrow))

		s.setConversion(&pb.Conversion{Code: code})
		advanceTime(simulatedMoveTime / 2)
		s.startPlanner()
		advanceTime(10 * simulatedMoveTime)
		status := s.planner.GetStatus()
		require.Zero(t, status.Conversion.RemainingVolumeCount)
		require.Zero(t, s.countUnmovedVolumes(narrow))
		require.Equal(t, len(safer), s.countUnmovedVolumes(safer))
		require.Len(t, status.StoredCodes, 2)
		require.EqualValues(t, len(safer), status.StoredCodes[0].VolumeCount)
		require.Less(t, len(s.listTargets()), len(narrow)/2)

		s.setConversion(&pb.Conversion{Code: code, AllowsLessParity: true})
		advanceTime(2 * simulatedMoveTime)
		require.Zero(t, s.countUnmovedVolumes(safer))
		for _, target := range s.listTargets() {
			require.True(t, target.IsSealed && target.Code.EqualVT(code), "target %v", target)
		}
	})
}

func TestConversionPausesWhileTheCodeDiffers(t *testing.T) {
	runSimulation(t, 22, 1, func(s *simulator) {
		s.addConversionSources(3, 3)
		s.setCode(12, 4)
		s.setConversion(&pb.Conversion{Code: &pb.RedundancyCode{DataCount: 16, ParityCount: 4}})
		s.startPlanner()
		advanceTime(time.Minute)
		require.Empty(t, s.listTargets())
		require.Equal(t, "erasure-code is no longer 16+4", s.planner.GetStatus().Conversion.PauseCause)
	})
}

// Each node has members of 7 sources, whose repairs never end.
func TestConversionContinuesBesideFewRepairs(t *testing.T) {
	runSimulation(t, 30, 1, func(s *simulator) {
		sources := s.addConversionSources(30, 3)
		s.setCode(16, 4)
		s.settings.RepairDelayUs = (5 * time.Second).Microseconds()
		s.isRepairStalled = func(request *pb.RepairMemberRequest) bool { return slices.Contains(sources, request.Target.VolumeId) }
		s.stopNode(6)
		s.startPlanner()
		advanceTime(10 * time.Second)
		s.setConversion(&pb.Conversion{Code: &pb.RedundancyCode{DataCount: 16, ParityCount: 4}})
		advanceTime(simulatedMoveTime / 2)
		require.Len(t, s.listTargets(), 29/nodesPerConversion-7)
		advanceTime(5 * simulatedMoveTime)
		require.Equal(t, 7, s.countUnmovedVolumes(sources[:7]), "a degraded volume waits for its repair")
		require.Zero(t, s.countUnmovedVolumes(sources[7:]))
		require.Empty(t, s.planner.GetStatus().Conversion.PauseCause)

		s.stopNode(16)
		s.stopNode(26)
		advanceTime(10 * time.Second)
		require.Equal(t, "repairs are running", s.planner.GetStatus().Conversion.PauseCause)
	})
}

func TestConversionSpreadsItsTargets(t *testing.T) {
	const nodeCount, memberCount = 50, 20
	runSimulation(t, nodeCount, 3, func(s *simulator) {
		s.addConversionSources(nodeCount, 3)
		s.setCode(16, 4)
		s.startPlanner()
		advanceTime(5 * time.Second)
		s.setConversion(&pb.Conversion{Code: &pb.RedundancyCode{DataCount: 16, ParityCount: 4}})
		advanceTime(simulatedMoveTime / 2)
		targets, countByAddress := s.listTargets(), map[string]int{}
		require.Len(t, targets, nodeCount/nodesPerConversion)
		for _, target := range targets {
			for _, member := range target.Members {
				countByAddress[member.Address]++
			}
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(countByAddress))), len(targets)*memberCount/nodeCount+1)
	})
}

func TestConversionLastsUntilTheArchiveVolumesAreRetired(t *testing.T) {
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
		require.EqualValues(s.t, 1, s.planner.GetStatus().Conversion.RemainingVolumeCount)

		s.changeNode(0, func(*simulatedNode) { // The sweep has found the volume empty.
			s.records[record.Id] = &pb.Volume{Id: record.Id, Generation: s.records[record.Id].Generation + 1, IsSealed: true, IsSwept: true}
			for slot, member := range record.Members {
				delete(s.nodes[slot].disks[member.DiskId].members, record.Id)
			}
		})
		s.startPlanner()
		advanceTime(time.Minute)
		require.Zero(s.t, s.planner.GetStatus().Conversion.RemainingVolumeCount)
		require.NoError(s.t, s.planner.CheckDecommission("storage-0"))
	})
}

func TestConversionTargetsAvoidDisksThatRefuseThem(t *testing.T) {
	runSimulation(t, 10, 2, func(s *simulator) {
		ids := s.addConversionSources(40, 3)
		for _, n := range s.nodes {
			for id, d := range n.disks {
				d.usedBytes = simulatedCapacity / 100 * int64(88+3*(id%2))
			}
		}
		s.moveChunks = func(_, targetID uint64) error {
			for _, member := range s.records[targetID].Members {
				assert.Zero(s.t, member.DiskId%2, "a member of target %d is on a disk that is 91%% full", targetID)
			}
			return nil
		}
		s.setCode(6, 3)
		s.setConversion(&pb.Conversion{Code: s.settings.ErasureCode})
		s.startPlanner()
		advanceTime(10 * time.Minute)
		require.Zero(s.t, s.countUnmovedVolumes(ids))
	})
}
