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
