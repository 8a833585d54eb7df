package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startWithRefutedMembers returns a volume whose members have run since it opened, and all lack the first chunk. Only the
// former member on the first node has that chunk, and it is stopped. A planner has scanned the volume, and has been stopped.
func startWithRefutedMembers(t *testing.T) (*cluster, []*testChunk) {
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	c.requireRepair(0, 3)
	c.stopNode(0)
	for index := 1; index < 4; index++ {
		c.deleteShard(index, chunks[0])
	}
	planner, stop := c.startPlanner(c)
	c.waitForCause(planner, "lacks 1 referenced chunks")
	c.waitUntil("the refutation is stored", func() bool { return c.getRecord().RefutedSlots == 0b111 })
	stop()
	return c, chunks
}

func TestNextPlannerDistrustsRefutedMembersWithAFullHistory(t *testing.T) {
	t.Parallel()
	c, chunks := startWithRefutedMembers(t)
	planner, _ := c.startPlanner(c)
	require.Never(t, func() bool {
		status := planner.GetStatus()
		return status.IsLoaded && status.DegradedCount == 0
	}, 2*time.Second, 5*time.Millisecond)

	c.startNode(0)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
	c.waitUntil("the refutation is removed", func() bool { return c.getRecord().RefutedSlots == 0 })
}

func TestRefutedMemberWithAFullHistoryIsNoCompleteSource(t *testing.T) {
	t.Parallel()
	c, _ := startWithRefutedMembers(t)
	require.True(t, c.repairSlotUntilSuccess(0, 3).NeedsScan)
}
