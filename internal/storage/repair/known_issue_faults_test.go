package repair_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// This is TestScanEndsTheUnreadRecordsOfAnUnreadableTrailer with the quarantine that a power loss begins, and two spare nodes.
func TestKnownIssueUnreadableTrailerKeepsAQuarantinedVolumeDegraded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(1, 2)
	chunks := append(c.storeChunks(2, smallSize), c.storeChunks(1, smallSize)...)
	crashImage := c.saveImage(0)
	content, err := os.ReadFile(c.getMemberPath(0))
	require.NoError(t, err)
	c.runLocked(func() { c.isQuarantining = true })
	c.restartAllNodes()
	c.nodes[0].fileSystem.unreadableBytes.Store(new(content[len(content)-64:]))
	c.restartNode(0, crashImage)
	c.repairSlotUntilSuccess(0, 0)
	c.requireComplete(chunks...)
	planner, _ := c.startPlanner(c)
	var status *pb.VolumeStatus
	c.waitUntil("the volume is repaired, or waits for the end of the quarantine", func() bool {
		status = planner.GetStatus()
		return status.IsLoaded && status.DegradedCount == 0 || strings.Contains(status.BlockingCause, "end-quarantine")
	})
	knownissue.RequireSymptom(t, status.DegradedCount > 0, "one unreadable block keeps a volume degraded until the quarantine is ended")
}
