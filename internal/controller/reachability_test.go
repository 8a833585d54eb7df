package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
)

// fakeListeners answer the probes in a testCluster. The keys of the maps are addresses.
type fakeListeners struct {
	bootIDs, blockedAddresses sync.Map
	probeDelay, probeCount    atomic.Int64
}

func (l *fakeListeners) getBootID(address string) uint64 {
	stored, _ := l.bootIDs.Load(address)
	bootID, _ := stored.(uint64)
	return bootID
}

func (l *fakeListeners) probeNode(ctx context.Context, address string) (uint64, error) {
	l.probeCount.Add(1)
	if _, isBlocked := l.blockedAddresses.Load(address); isBlocked {
		<-ctx.Done()
		return 0, errors.New("the packets are dropped")
	}
	return l.getBootID(address), clock.WaitForDuration(ctx, time.Duration(l.probeDelay.Load()))
}

// changeControllers calls change while no term runs, and then lets a new term load.
func (c *testCluster) changeControllers(change func(*Controller)) {
	c.setLeader(-1)
	time.Sleep(2 * leadershipPollInterval)
	synctest.Wait()
	for _, node := range c.nodes {
		change(node.controller)
	}
	c.setLeader(0)
	time.Sleep(2 * time.Second)
}

func (c *testCluster) startStorageNodes(schedulingDelay time.Duration, names ...string) {
	for _, name := range names {
		node := c.makeNode(&pb.NodeReport{Name: name, Address: name + ":1", Role: pb.NodeRole_NODE_ROLE_STORAGE})
		if schedulingDelay > 0 {
			node.meter = newStarvedMeter(schedulingDelay)
		}
		node.startMember(nil)
		require.NoError(c, node.WaitUntilReady(c.ctx))
	}
}

func TestStorageNodeThatAnswersNoCallIsUnhealthy(t *testing.T) {
	for name, blockNode := range map[string]func(*testCluster){
		"firewall":        func(c *testCluster) { c.blockedAddresses.Store("a:1", true) },
		"another process": func(c *testCluster) { c.bootIDs.Store("a:1", c.getBootID("b:1")) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.startStorageNodes(0, "a", "b", "c", "d", "e")
			require.True(t, c.getStatus().IsHealthy, name)
			bootID := c.getBootID("a:1")
			blockNode(c)
			time.Sleep(9 * time.Second)
			status := c.getStatus()
			require.False(t, status.IsHealthy, name)
			require.Equal(t, []string{health.CodeNodesUnreachable}, listCodes(status.Checks), name)

			c.setLeader(1)
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				require.False(t, c.getStatus().IsHealthy, "%s: the next controller has had no answer either", name)
			}
			c.blockedAddresses.Clear()
			c.bootIDs.Store("a:1", bootID)
			time.Sleep(3 * time.Second)
			require.Empty(t, c.getStatus().Checks, name)
		})
	}
}

// mirrorPlanner has one volume with a member on each storage node.
type mirrorPlanner struct {
	emptyVolumePlanner
	cluster volumeplanner.Cluster
}

func (p mirrorPlanner) CheckStop(addresses ...string) error {
	for _, node := range p.cluster.ListStorageNodes() {
		if !node.IsLive && !slices.Contains(addresses, node.Report.Address) {
			return object.NewError(object.Conflict, "the member on %s is not usable", node.Report.Address)
		}
	}
	return nil
}

func TestSafeToStopRequiresAnAnswerSinceTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.changeControllers(func(controller *Controller) {
			controller.newVolumePlanner = func(cluster *controllerTerm, _ *pb.ClusterRecovery) volumePlanner {
				return mirrorPlanner{cluster: cluster}
			}
		})
		c.startStorageNodes(0, "a", "b", "c", "d", "e")
		isSafeToStop := func(name string) bool {
			request := &pb.ControlRequest{Operation: &pb.ControlRequest_CheckSafeToStop{CheckSafeToStop: name}}
			return c.requireControlResponse(request).StopSafety.IsSafe
		}
		startedAt := time.Now()
		require.True(t, isSafeToStop("b"))
		require.Less(t, time.Since(startedAt), 1100*time.Millisecond)
		c.blockedAddresses.Store("a:1", true)
		require.False(t, isSafeToStop("b"))
		require.True(t, isSafeToStop("a"))
	})
}

func TestLateAnswersOfAStarvedNodeRaiseNoAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startStorageNodes(time.Second, "a", "b", "c")
		time.Sleep(time.Second)
		c.probeDelay.Store(int64(3 * nodes.ProbeTimeout))
		for range 60 {
			time.Sleep(time.Second)
			require.Empty(t, c.getStatus().Checks)
		}
	})
}

func TestEachStorageNodeGetsOneCallIn2Seconds(t *testing.T) {
	const nodeCount, intervalCount = 50, 5
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for index := range nodeCount {
			c.startStorageNodes(0, fmt.Sprint("storage-", index))
			if index%2 == 0 {
				c.blockedAddresses.Store(fmt.Sprintf("storage-%d:1", index), true)
			}
		}
		c.probeCount.Store(0)
		time.Sleep(intervalCount * 2 * time.Second)
		require.InDelta(t, nodeCount*intervalCount, c.probeCount.Load(), nodeCount)
	})
}

func newStarvedMeter(delay time.Duration) *starvation.Meter {
	meter := starvation.NewMeter()
	for meter.GetDelay() < delay {
		meter.RecordDelay(delay)
	}
	return meter
}
