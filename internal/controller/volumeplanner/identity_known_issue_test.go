package volumeplanner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKnownIssueDrainOfAnUnopenedDiskEndsWhenItOpens(t *testing.T) {
	const placeholderID = 1000
	var isDraining bool
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		var disks map[uint64]*simulatedDisk
		s.changeNode(0, func(n *simulatedNode) {
			disks, n.bootID, n.disks = n.disks, n.bootID+1, map[uint64]*simulatedDisk{placeholderID: {isFailed: true}}
		})
		s.setDrainingDisks(placeholderID)
		advanceTime(simulatedDelay + time.Minute)
		require.True(t, s.getDrain().IsDrained, "drain: %v", s.getDrain())

		s.changeNode(0, func(n *simulatedNode) { n.disks = disks })
		advanceTime(time.Minute)
		isDraining = slices.ContainsFunc(s.planner.GetStatus().DiskDrains, func(drain *pb.DiskDrain) bool { return drain.DiskId == firstDiskID })
	})
	knownissue.RequireSymptom(t, !isDraining, "a drained disk is active once it reports its own ID")
}

func TestKnownIssueDisksOfADisplacedNodeCountAsLost(t *testing.T) {
	var cause string
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.wipeNode(0)
		s.wipeNode(1)
		s.nodes = slices.Delete(s.nodes, 2, 3)
		s.startPlanner()
		advanceTime(time.Minute)
		cause = s.planner.GetStatus().UnavailableCause
	})
	knownissue.RequireSymptom(t, strings.Contains(cause, "volume 1 has lost all of its disks"),
		"the intact disk of a node that was unregistered without a decommission counts as lost")
}
