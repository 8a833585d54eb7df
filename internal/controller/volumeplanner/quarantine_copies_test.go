package volumeplanner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// addQuarantinedVolume stores a volume without references that was opened on the listed nodes, and has 3 slots.
func (s *simulator) addQuarantinedVolume(nodeIndexes ...int) uint64 {
	id := s.addSealedVolume(0, nodeIndexes...)
	if s.lastQuarantinedVolumeID = id; !s.isUpgrading {
		s.records[id].InitialMemberCount = uint32(len(nodeIndexes))
	}
	for len(s.records[id].Members) < baseCopyCount {
		s.records[id].Members = append(s.records[id].Members, &pb.VolumeMember{})
	}
	return id
}

// The 2 absent disks do not outnumber the parity of 3 slots, but are all that the volume has.
func TestLastCopyOfAQuarantinedChunkWithTwoCopiesIsKept(t *testing.T) {
	for name, failSecondNode := range map[string]func(*simulator){
		"a lost disk":     func(s *simulator) { s.wipeNode(1) },
		"an offline disk": func(s *simulator) { s.decommissionStoppedNode(1) },
	} {
		t.Run(name, func(t *testing.T) {
			runAtBothVersions(t, 6, func(s *simulator) {
				s.addQuarantinedVolume(0, 1)
				failSecondNode(s)
				s.decommissionStoppedNode(0)
				for range 2 { // The second term has only the record.
					s.startPlanner()
					advanceTime(time.Minute)
					require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "quarantined chunk")
				}
				s.changeNode(0, func(*simulatedNode) { s.lastQuarantinedVolumeID = 0 })
				advanceTime(time.Minute)
				require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
			})
		})
	}
}

func TestQuarantineKeepsNoNodeOfAVolumeWhoseThirdCopyHadASource(t *testing.T) {
	for _, nodeIndexes := range [][]int{{0, 1}, {0, 1, 2}} {
		runAtBothVersions(t, 6, func(s *simulator) {
			s.addQuarantinedVolume(nodeIndexes...)
			s.startPlanner()
			advanceTime(time.Minute)
			s.decommissionStoppedNode(0)
			s.decommissionStoppedNode(1)
			s.startPlanner()
			advanceTime(time.Minute)
			require.NoError(s.t, s.planner.CheckRemoval("storage-0"), "opened on nodes %v", nodeIndexes)
		})
	}
}

// The term changes between the rebuilds and the scan, so the second one has only the record.
func TestQuarantineReleasesTwoDeadNodesAfterAFailover(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addQuarantinedVolume(0, 1, 2)
		s.decommissionStoppedNode(0)
		s.decommissionStoppedNode(1)
		s.extraScanTime.Store(int64(time.Hour))
		s.startPlanner()
		advanceTime(time.Minute)
		require.Len(s.t, s.getRecord(id).FormerMembers, 2)
		s.extraScanTime.Store(0)
		s.startPlanner()
		advanceTime(time.Minute)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
	})
}

// Metadata nodes of the previous release exit on a record with that field.
func TestRecordsHaveTheirInitialMemberCountOnlyAfterFinalization(t *testing.T) {
	runAtBothVersions(t, 3, func(s *simulator) {
		s.startPlanner()
		s.getVolumes(0)
		s.stopNode(2)
		advanceTime(simulatedDelay / 2)
		s.getVolumes(0)
		recordCounts := map[int]int{}
		for _, record := range s.listRecords(func(record *pb.Volume) bool { return !object.IsArchiveVolume(record.Id) && len(record.Members) > 0 }) {
			memberCount := volumestate.CountMembers(record)
			recordCounts[memberCount]++
			require.EqualValues(s.t, memberCount*convertBool(!s.isUpgrading), record.InitialMemberCount, "%v", record)
		}
		require.ElementsMatch(s.t, []int{2, 3}, slices.Collect(maps.Keys(recordCounts)))
	})
}
