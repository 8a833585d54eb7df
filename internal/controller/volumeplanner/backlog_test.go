package volumeplanner

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (s *simulator) setEvaluationLimit(limit int) {
	s.planner.runLocked(func() { s.planner.scheduler.evaluationLimit = limit })
}

// The planner is stopped, so only the calls of the test take steps through the backlog.
func TestRestartCountsBeforeItsVolumesAreEvaluated(t *testing.T) {
	runSimulation(t, 5, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		advanceTime(time.Minute)
		s.changeNode(4, func(n *simulatedNode) { n.isLive, n.state = false, pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckStop("storage-1"))
		require.NoError(t, s.planner.CheckRemoval("storage-4"))
		s.stop()
		s.setEvaluationLimit(0)

		s.restartNode(0)
		require.Positive(t, s.planner.GetStatus().DegradedCount)
		require.ErrorContains(t, s.planner.CheckStop("storage-1"), "would have 1 of 3 members")
		s.restartNode(1)
		s.restartNode(2)
		require.Error(t, s.planner.CheckRemoval("storage-4"), "the dead node may hold the last copy of a chunk")
	})
}

func TestBacklogIsEvaluatedInBoundedSteps(t *testing.T) {
	const volumeCount = 4 * volumePageSize
	runSimulation(t, 7, 1, func(s *simulator) {
		for index := range volumeCount {
			s.addSealedVolume(1, index%7, (index+1)%7, (index+2)%7)
		}
		s.startPlanner()
		s.stop()
		s.setEvaluationLimit(1)
		s.addNode(1)
		s.planner.observeCluster()
		for previousCount := 0; !s.planner.backlog.isEmpty(); previousCount = s.planner.narrowCount {
			require.Positive(t, s.planner.backlog.countVolumes())
			s.planner.runLocked(s.planner.scheduler.evaluateBacklog)
			require.LessOrEqual(t, s.planner.narrowCount-previousCount, volumePageSize)
		}
		require.GreaterOrEqual(t, s.planner.narrowCount, volumeCount)
	})
}

// addTombstone raises the highest volume ID to id.
func (s *simulator) addTombstone(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records[id] = &pb.Volume{Id: id, Generation: 1, IsSealed: true, IsSwept: true}
}

func TestGatewaysGetVolumesWhileOldRecordsLoad(t *testing.T) {
	for name, haveNodesRestarted := range map[string]bool{"failover": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 12, 2, func(s *simulator) {
				oldID := s.addSealedVolume(1, 0, 1, 2)
				s.addTombstone(2 * newestVolumeCount)
				s.startPlanner()
				advanceTime(time.Minute)
				s.stop()
				previous := s.listOpenRecords()
				for index := range len(s.nodes) * convertBool(haveNodesRestarted) {
					s.restartNode(index)
				}
				s.beforeLoad = func(record *pb.Volume) error {
					if record.Id == oldID {
						time.Sleep(time.Minute)
					}
					return nil
				}
				s.startPlanner()
				advanceTime(time.Duration(convertBool(haveNodesRestarted)) * openReportTimeout)

				volumes := s.getVolumes(0)
				require.NotEmpty(t, volumes.Coded)
				for _, record := range slices.Concat(volumes.Replicated, volumes.Coded) {
					require.Equal(t, haveNodesRestarted, record.Id > previous[len(previous)-1].Id)
				}
				require.False(t, s.planner.GetStatus().IsLoaded)
				require.ErrorIs(t, s.planner.CheckStop("storage-0"), object.ServiceUnavailable)

				advanceTime(3 * time.Minute)
				s.requireFullRedundancy()
				require.InDelta(t, len(previous), len(s.listOpenRecords()), 1)
			})
		})
	}
}

func TestFailedLoadContinuesAtItsPosition(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		for range 10 {
			s.addSealedVolume(1, 0, 1, 2)
		}
		s.addTombstone(2 * newestVolumeCount)
		var mutex sync.Mutex
		attemptCounts := map[uint64]int{}
		s.beforeLoad = func(record *pb.Volume) error {
			mutex.Lock()
			defer mutex.Unlock()
			if attemptCounts[record.Id]++; record.Id == 5 && attemptCounts[record.Id] == 1 {
				return object.ServiceUnavailable
			}
			return nil
		}
		s.startPlanner()
		s.requireFullRedundancy()
		require.EqualValues(t, 10+len(s.listOpenRecords()), s.planner.GetStatus().VolumeCount)
		require.Equal(t, []int{1, 2, 1}, []int{attemptCounts[4], attemptCounts[5], attemptCounts[6]})
	})
}
