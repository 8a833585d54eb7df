package repair_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueUnreadableTrailerKeepsAVolumeDegraded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := append(c.storeChunks(2, smallSize), c.storeChunks(1, smallSize)...)
	crashImage := c.saveImage(0)
	content, err := os.ReadFile(c.getMemberPath(0))
	require.NoError(t, err)
	c.restartAllNodes()
	c.nodes[0].fileSystem.unreadableBytes.Store(new(content[len(content)-64:]))
	c.restartNode(0, crashImage)
	c.repairSlotUntilSuccess(0, 0)
	c.requireComplete(chunks...)
	const cause = "has unreadable records"
	isDegraded := strings.Contains(c.repairSlotUntilSuccess(0, 0).SkippedCause, cause)
	knownissue.RequireSymptom(t, isDegraded, "the volume stays degraded, although every member has every chunk")
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, cause)

	c.stopNode(0)
	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	c.restartNode(0, "")
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestKnownIssueChunkLostBeforeItsCommitIsReportedLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.commitChunkAfterItsLoss()
	c.sweepVolume(0)
	info, err := c.getMemberInfo(1)
	require.NoError(t, err)
	knownissue.RequireSymptom(t, !info.IsDamaged, "before the commit floor, a member that lacks an unreadable referenced chunk counts as complete")
}
