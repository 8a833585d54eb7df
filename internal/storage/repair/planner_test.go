package repair_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/pb"
)

// ListStorageNodes implements volumeplanner.Cluster with heartbeats that never lag.
func (c *cluster) ListStorageNodes() (statuses []*pb.NodeStatus) {
	c.nodeMutex.Lock()
	defer c.nodeMutex.Unlock()
	for _, n := range c.nodes {
		status := &pb.NodeStatus{Report: &pb.NodeReport{Address: n.address, BootId: n.bootID}}
		if n.stop != nil {
			status.Report.Disks, status.IsLive, status.HasReported = n.service.ListDisks(), true, true
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func TestPlannerRestoresRedundancyAfterFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8)
	planner := volumeplanner.New(volumeplanner.Options{Cluster: c, Metadata: c.metadata, Client: c.client, Clock: &clock.Local{}, Logger: discardLogger})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { planner.Run(ctx) })
	defer running.Wait()
	defer cancel()
	c.startGateway(planner.HandleRequest)
	waitUntilHealthy := func() {
		c.waitUntil("full redundancy", func() bool {
			status := planner.GetStatus()
			return status.IsLoaded && status.OpenCount >= 16 && status.DegradedCount == 0
		})
	}
	waitUntilHealthy()

	writerCtx, stopWriters := context.WithCancel(ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	var committed []*testChunk
	for _, size := range []int{smallSize, smallSize, codedSize, codedSize} {
		writers.Go(func() {
			for ; writerCtx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if chunk := c.newChunk(size); c.writeChunk(writerCtx, chunk) == nil {
					c.commitChunk(chunk)
					c.runLocked(func() { committed = append(committed, chunk) })
				}
			}
		})
	}
	countCommitted := func() (count int) {
		c.runLocked(func() { count = len(committed) })
		return count
	}
	waitForWrites := func() {
		expected := countCommitted() + 60
		c.waitUntil("writes", func() bool { return countCommitted() >= expected })
	}

	waitForWrites()
	for index := range 3 {
		c.stopNode(index)
	}
	for index := range 3 {
		c.restartNode(index, "")
	}
	waitUntilHealthy()
	c.stopNode(2)
	image := c.saveImage(2)
	c.startNode(2)
	waitUntilHealthy()
	waitForWrites()
	c.restartNode(2, image)
	c.restartNode(3, "")
	waitForWrites()
	waitUntilHealthy()
	stopWriters()
	writers.Wait()
	waitUntilHealthy()
	require.NotZero(t, planner.GetStatus().RepairedBytes)
	c.requireComplete(committed...)
}
