package repair_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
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
	planner, _ := c.startPlanner(c)
	c.startGateway(planner.HandleRequest)
	waitUntilHealthy := func() {
		c.waitUntil("full redundancy", func() bool {
			status := planner.GetStatus()
			return status.IsLoaded && status.OpenCount >= 16 && status.DegradedCount == 0
		})
	}
	waitUntilHealthy()

	writerCtx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	var committed []*testChunk
	for _, size := range []int{smallSize, smallSize, codedSize, codedSize} {
		writers.Go(func() {
			for ; writerCtx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				c.runningWrites.RLock()
				if chunk := c.newChunk(size); c.writeChunk(writerCtx, chunk) == nil {
					c.commitChunk(chunk)
					c.runLocked(func() { committed = append(committed, chunk) })
				}
				c.runningWrites.RUnlock()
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

// hiddenNodeView is a cluster in which some nodes send no heartbeats.
type hiddenNodeView struct {
	*cluster
	hiddenIndexes atomic.Value
}

func (v *hiddenNodeView) setHidden(indexes ...int) { v.hiddenIndexes.Store(indexes) }

func (v *hiddenNodeView) ListStorageNodes() []*pb.NodeStatus {
	statuses := v.cluster.ListStorageNodes()
	indexes, _ := v.hiddenIndexes.Load().([]int)
	for _, index := range indexes {
		statuses[index].IsLive, statuses[index].SilenceUs = false, (10 * time.Second).Microseconds()
	}
	return statuses
}

func (c *cluster) startPlanner(view volumeplanner.Cluster) (planner *volumeplanner.Planner, stop func()) {
	planner = volumeplanner.New(volumeplanner.Options{
		Cluster: view, Metadata: c.metadata, Scanner: scanner{c},
		Client: c.client, Clock: &clock.Local{}, Logger: discardLogger, Recovery: c.recovery,
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { planner.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	return planner, stop
}

func (c *cluster) waitUntilHealthy(planner *volumeplanner.Planner) {
	c.waitUntil("full redundancy", func() bool {
		status := planner.GetStatus()
		return status.IsLoaded && status.DegradedCount == 0
	})
}

// isComparisonRecorded reports whether the node at index tells a planner that its disk was compared in this boot.
func (c *cluster) isComparisonRecorded(index int) bool {
	n := c.nodes[index]
	compared, err := repair.ExchangeComparedBoot.Call(c.t.Context(), c.client, n.address, &pb.ComparedBoot{DiskId: n.diskID})
	return err == nil && compared.BootId == n.bootID
}

// Two of three disks are old and agree with each other while the third is cut off. Their comparison
// must be repeated when it returns, also by the next controller.
func TestOldMajorityIsCompletedFromTheMemberThatReturns(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		t.Run(fmt.Sprintf("failover=%t", hasFailover), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.openVolume(1, 2)
			chunks := c.storeChunks(3, smallSize)
			firstImage, secondImage := c.saveImage(0), c.saveImage(1)
			chunks = append(chunks, c.storeChunks(1, smallSize)...)
			view := &hiddenNodeView{cluster: c}
			planner, stop := c.startPlanner(view)
			c.waitUntilHealthy(planner)

			// Otherwise the planner could complete the first old disk from the second before that is replaced.
			view.setHidden(0, 1, 2)
			c.setUnreachable(2)
			c.restartNode(0, firstImage)
			c.restartNode(1, secondImage)
			c.repairRequestCount.Store(0)
			view.setHidden(2)
			c.waitUntil("the old disks are compared with each other", func() bool {
				// The cause names the offline node only if no repair has failed. The scan's cause is the final one.
				hasStarted, status := c.repairRequestCount.Load() > 0, planner.GetStatus()
				namesNode := strings.Contains(status.BlockingCause, "absent disk of "+c.nodes[2].address)
				return hasStarted && status.RunningRepairCount == 0 && namesNode
			})
			require.Equal(t, []int{3, 3, 4}, []int{c.countShards(0), c.countShards(1), c.countShards(2)})
			require.ErrorContains(t, planner.CheckStop(c.nodes[2].address), "would have 0 of 3 members", "the comparison is provisional")
			require.Never(t, func() bool { return c.isComparisonRecorded(0) || c.isComparisonRecorded(1) }, 2*time.Second, 20*time.Millisecond)
			if hasFailover {
				stop()
			}
			c.setUnreachable()
			view.setHidden()
			if hasFailover {
				planner, _ = c.startPlanner(view)
			}
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
		})
	}
}

func TestVolumeIsDegradedWhileOnlyAStaleMemberHasAReferencedShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(4, codedSize)
	c.requireRepair(2, 3)
	for _, index := range []int{0, 1, 3} {
		c.deleteShard(index, chunks[0])
	}
	planner, _ := c.startPlanner(c)
	c.waitUntil("the status names the chunk", func() bool {
		status := planner.GetStatus()
		return status.DegradedCount > 0 && strings.Contains(status.BlockingCause, "is referenced")
	})
	c.runLocked(func() { clear(c.referenced) })
	c.waitUntilHealthy(planner)
}
