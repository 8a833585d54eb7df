package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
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

func TestStarvedPlannerRunsFewComparisonsAndAllRebuilds(t *testing.T) {
	const volumeCount = 2 * taskWindowStep
	runSimulation(t, 30, 36, func(s *simulator) {
		s.meter = starvation.NewMeter()
		setDelay := func(delay time.Duration) {
			for range 100 {
				s.meter.RecordDelay(delay)
			}
		}
		isCompared := map[uint64]bool{}
		takeComparisons := func() (count int) {
			for _, request := range s.takeRepairs() {
				count += convertBool(isCompared[request.Target.VolumeId])
			}
			return count
		}
		for index := range volumeCount {
			s.addSealedVolume(1<<20, 0, 2+index%28, 2+(index+1)%28, 2+(index+2)%28)
			isCompared[s.addSealedVolume(1<<20, 1, 2+index%28, 2+(index+1)%28, 2+(index+2)%28)] = true
		}
		s.settings.RepairDelayUs = (5 * time.Second).Microseconds()
		s.startPlanner()
		advanceTime(10 * time.Second)
		s.changeNode(0, func(*simulatedNode) { s.isRepairStalled = func(*pb.RepairMemberRequest) bool { return true } })
		s.takeRepairs()
		setDelay(time.Second)

		s.stopNode(0)
		advanceTime(10 * time.Second)
		require.GreaterOrEqual(t, len(s.takeRepairs()), volumeCount, "rebuilds")

		s.restartNode(1) // That also ends the rebuilds on it, which start again elsewhere.
		advanceTime(3 * time.Second)
		comparisonCount := takeComparisons()
		require.True(t, comparisonCount > 0 && comparisonCount <= taskWindowStep, "%d comparisons", comparisonCount)
		setDelay(0)
		advanceTime(time.Second)
		require.Greater(t, comparisonCount+takeComparisons(), taskWindowStep)
	})
}
