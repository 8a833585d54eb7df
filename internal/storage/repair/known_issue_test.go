package repair_test

import (
	"testing"

	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueOldMajorityOutvotesAnUnreadRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	firstImage, secondImage := c.saveImage(0), c.saveImage(1)
	hidden := c.storeChunks(1, smallSize)[0]
	chunks = append(append(chunks, hidden), c.storeChunks(1, smallSize)...)
	crashImage := c.saveImage(2)
	c.restartNode(0, firstImage)
	c.restartNode(1, secondImage)
	c.nodes[2].fileSystem.unreadableBytes.Store(&hidden.reference.Owner.RangeKey)
	c.restartNode(2, crashImage)
	c.repairSlotUntilSuccess(2, 2)
	c.nodes[2].fileSystem.unreadableBytes.Store(nil)
	c.restartAllNodes()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	knownissue.RequireSymptom(t, max(c.countShards(0), c.countShards(1), c.countShards(2)) < len(chunks), "the last copy of a chunk is gone, and the volume is healthy")
}
