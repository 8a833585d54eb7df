package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func (s *simulator) isRetired(id uint64) bool {
	return len(s.listRecords(func(record *pb.Volume) bool { return record.Id == id && len(record.Members) == 0 })) == 1
}

func TestEmptyVolumeIsRetiredOnlyOnceAScanAllowsIt(t *testing.T) {
	for name, test := range map[string]struct {
		prepare   func(s *simulator, id uint64)
		isRetired bool
	}{
		"empty":                 {func(*simulator, uint64) {}, true},
		"before finalization":   {func(s *simulator, _ uint64) { s.isUpgrading = true }, false},
		"deletions are held":    {func(s *simulator, _ uint64) { s.areDeletionsHeld = true }, false},
		"old images":            {func(s *simulator, id uint64) { s.referencedCounts[id] = 1 }, false},
		"an unreferenced shard": {func(s *simulator, id uint64) { s.nodes[0].disks[firstDiskID].members[id].ShardCount = 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 3, 1, func(s *simulator) {
				id := s.addSealedVolume(0, 0, 1, 2)
				test.prepare(s, id)
				s.startPlanner()
				advanceTime(retirementAge - time.Minute)
				require.False(t, s.isRetired(id))
				advanceTime(10 * time.Minute)
				require.Equal(t, test.isRetired, s.isRetired(id))
				s.stop()
				require.Equal(t, test.isRetired, s.nodes[0].disks[firstDiskID].members[id] == nil)
			})
		})
	}
}

// A member that returns during a scan has not answered it.
func TestEmptyVolumeIsRetiredAfterAMemberHasMissedAScan(t *testing.T) {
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
		require.True(s.t, s.isRetired(id))
		require.NoError(s.t, s.planner.CheckRemoval("storage-6"))
	})
}
