package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestAvoidingStarvedNodesBrieflyOpensNoReducedVolume(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		for index := range 4 {
			s.changeNode(index, func(n *simulatedNode) { n.schedulingDelay = time.Second })
		}
		s.startPlanner()
		request := &pb.GetOpenVolumes{NodeName: "gateway", AvoidedAddresses: []string{"storage-1", "storage-2"}}
		for range 10 {
			_, err := s.requestVolumes(request)
			require.Error(t, err)
			_, err = s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway"})
			require.NoError(t, err)
		}
		require.Zero(t, s.planner.GetStatus().DegradedCount)

		_, err := s.requestVolumes(request)
		require.Error(t, err)
		advanceTime(maxStarvationGrace)
		volumes, err := s.requestVolumes(request)
		require.NoError(t, err)
		require.Len(t, getAddresses(volumes.Replicated[0]), minCopyCount, "a lasting stall still gets a reduced volume")
	})
}

func TestRebalancingWaitsForStarvedNodes(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		for range 40 {
			s.addSealedVolume(64<<20, 0, 1, 2)
		}
		s.changeNode(3, func(n *simulatedNode) { n.schedulingDelay = time.Second })
		s.startPlanner()
		advanceTime(10 * rebalanceInterval)
		require.Empty(t, s.takeRepairs())
		s.changeNode(3, func(n *simulatedNode) { n.schedulingDelay = 0 })
		advanceTime(10 * rebalanceInterval)
		require.NotEmpty(t, s.takeRepairs())
	})
}
