package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestNodeIsNotSafeToStopOnceAnotherBeginsToStop(t *testing.T) {
	for name, stopNode := range map[string]func(*testNode){
		"exited": func(node *testNode) { node.stop() },
		"in its stop delay": func(node *testNode) {
			node.stop()
			synctest.Wait()
			report := node.report.CloneVT()
			report.IsStopping = true
			node.cluster.tasks.Go(func() {
				for sequence := uint64(1 << 20); node.cluster.ctx.Err() == nil; sequence++ {
					heartbeat := &pb.Heartbeat{Node: report, ClusterId: testClusterID, Sequence: sequence}
					_, _ = node.CallController(node.cluster.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: heartbeat}})
					time.Sleep(100 * time.Millisecond)
				}
			})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			request := &pb.ControlRequest{Operation: &pb.ControlRequest_CheckSafeToStop{CheckSafeToStop: c.nodes[1].report.Name}}
			require.True(t, c.requireControlResponse(request).StopSafety.IsSafe, name)
			stopNode(c.nodes[2])
			synctest.Wait()
			require.False(t, c.requireControlResponse(request).StopSafety.IsSafe, name)
		})
	}
}

func TestNodeWithoutAFileOfItsSecretIsNotSafeToStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		gateway := c.makeNode(&pb.NodeReport{Name: "gateway", Secret: &pb.SecretReport{LacksCurrentSecret: true}})
		gateway.startMember(nil)
		require.NoError(t, gateway.WaitUntilReady(c.ctx))
		request := &pb.ControlRequest{Operation: &pb.ControlRequest_CheckSafeToStop{CheckSafeToStop: "gateway"}}
		require.False(t, c.requireControlResponse(request).StopSafety.IsSafe)
	})
}

func TestStorageNodeIsNotSafeToStopWhileARequiredPeerAbstains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for _, name := range []string{"a", "b", "c"} {
			node := c.makeNode(&pb.NodeReport{Name: name, Address: name + ":1", Role: pb.NodeRole_NODE_ROLE_STORAGE})
			node.startMember(nil)
			require.NoError(t, node.WaitUntilReady(c.ctx))
		}
		isSafeToStop := func(name string) bool {
			return c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_CheckSafeToStop{CheckSafeToStop: name}}).StopSafety.IsSafe
		}
		require.True(t, isSafeToStop("b"))
		c.silentGrantors.Store("a:1", true)
		require.False(t, isSafeToStop("b"))
		require.True(t, isSafeToStop("a"))
		c.silentGrantors.Delete("a:1")
		require.True(t, isSafeToStop("b"))
	})
}

func TestFailureDomainIsSafeToStopOnlyWhileTheOthersRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.changeControllers(func(controller *Controller) {
			controller.newVolumePlanner = func(cluster *controllerTerm, _ *pb.ClusterRecovery) volumePlanner {
				return mirrorPlanner{cluster: cluster}
			}
		})
		nodes := map[string]*testNode{}
		for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "c2"} {
			nodes[name] = c.makeNode(&pb.NodeReport{Name: name, Address: name + ":1", Role: pb.NodeRole_NODE_ROLE_STORAGE, FailureDomain: name[:1]})
			nodes[name].startMember(nil)
			require.NoError(t, nodes[name].WaitUntilReady(c.ctx))
		}
		isSafeToStop := func(name string) bool {
			request := &pb.ControlRequest{Operation: &pb.ControlRequest_CheckDomainSafeToStop{CheckDomainSafeToStop: name}}
			return c.requireControlResponse(request).StopSafety.IsSafe
		}
		require.True(t, isSafeToStop("b1"))
		nodes["a1"].stop()
		synctest.Wait()
		require.False(t, isSafeToStop("b1"))
		require.True(t, isSafeToStop("a2"))
	})
}
