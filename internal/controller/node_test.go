package controller

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func listCodes(checks []*pb.HealthCheck) (codes []string) {
	for _, check := range checks {
		codes = append(codes, check.Code)
	}
	return codes
}

func (c *testCluster) findNode(name string) *pb.NodeStatus {
	for _, node := range c.getStatus().Nodes {
		if node.Report.Name == name {
			return node
		}
	}
	return nil
}

func (c *testCluster) changeKey(change *pb.AccessKeyChange) *pb.AccessKey {
	return c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: change}}).AccessKeys[0]
}

func (c *testCluster) setNodeState(name string, state pb.NodeState) error {
	_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_SetNodeState{SetNodeState: &pb.SetNodeState{Name: name, State: state}}})
	return err
}

// If metadata nodes with empty directories formed a new cluster, its ranges would reference no
// chunk, and the storage nodes of the old cluster would reclaim everything. So nothing starts
// without `init`, and a node of another cluster gets neither settings nor a registration.
func TestNodesNeverJoinAnUninitializedOrForeignCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newUninitializedCluster(t)
		time.Sleep(10 * time.Second)
		require.False(t, c.nodes[0].IsReady())
		require.Nil(t, c.nodes[0].GetTime())
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}})
		require.ErrorContains(t, err, "rangestore init")

		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: &pb.Initialize{}}})
		require.NoError(t, c.nodes[0].WaitUntilReady(c.ctx))
		foreign, errForeign := c.makeNode(&pb.NodeReport{Name: "foreign", Address: "foreign:1"}), errors.New("disk of another cluster")
		foreign.startMember(func(uint64) error { return errForeign })
		require.ErrorIs(t, foreign.WaitUntilReady(c.ctx), errForeign)
		_, err = c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{
			Heartbeat: &pb.Heartbeat{Node: foreign.report, ClusterId: testClusterID + 1},
		}})
		require.ErrorIs(t, err, object.InvalidRequest)
		time.Sleep(time.Second)
		require.Nil(t, foreign.GetSettings())
		require.Nil(t, c.findNode("foreign"))
	})
}

func TestSecondProcessWithOneNameIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		first := c.startGateway("gateway", "first:1")
		require.NoError(t, first.WaitUntilReady(c.ctx))
		second := c.startGateway("gateway", "second:1")
		for index := range 6 {
			c.setLeader(index % 3)
			time.Sleep(5 * time.Second)
			require.False(t, second.IsReady())
			require.Equal(t, "first:1", c.findNode("gateway").Report.Address)
		}
		first.stop()
		require.NoError(t, second.WaitUntilReady(c.ctx))

		second.stop()
		require.NoError(t, c.startGateway("renamed", "second:1").WaitUntilReady(c.ctx))
		c.setLeader(0)
		require.Nil(t, c.findNode("gateway"))
	})
}

// A gateway has no internal listener, so every gateway reports the empty address.
func TestGatewaysDoNotConflictOverTheEmptyAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		first := c.startGateway("first", "")
		require.NoError(t, first.WaitUntilReady(c.ctx))
		second, duplicate := c.startGateway("second", ""), c.startGateway("first", "")
		time.Sleep(5 * time.Second)
		require.True(t, first.IsReady())
		require.True(t, second.IsReady())
		require.False(t, duplicate.IsReady())

		duplicate.stop()
		first.stop()
		c.setLeader(1)
		require.NoError(t, c.startGateway("third", "").WaitUntilReady(c.ctx))
		time.Sleep(5 * time.Second)
		require.True(t, second.IsReady())
		require.False(t, c.findNode("first").IsLive)
	})
}

func TestQuickRestartEndsThePreviousBootsLiveness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.nodes[2].stop()
		wiped := c.makeNode(c.nodes[2].report.CloneVT())
		wiped.report.StoreId = 99
		wiped.startMember(nil)
		time.Sleep(100 * time.Millisecond)
		require.False(t, c.getStatus().IsHealthy)
		require.NoError(t, wiped.WaitUntilReady(c.ctx))

		duplicate := c.makeNode(c.nodes[2].report.CloneVT())
		duplicate.startMember(nil)
		time.Sleep(time.Second)
		for range 50 {
			time.Sleep(110 * time.Millisecond)
			node := c.findNode("metadata-2")
			require.True(t, node.IsLive)
			require.EqualValues(t, 99, node.Report.StoreId)
		}
	})
}

func TestStatusAndStopSafetyNameTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		checkStop := func(name string) *pb.StopSafety {
			return c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_CheckSafeToStop{CheckSafeToStop: name}}).StopSafety
		}
		status := c.getStatus()
		require.Empty(t, status.Checks)
		require.True(t, status.IsHealthy)
		require.EqualValues(t, 3, status.RangeCount)
		require.True(t, checkStop("metadata-1").IsSafe)
		require.ErrorContains(t, c.setNodeState("metadata-2", pb.NodeState_NODE_STATE_DECOMMISSIONING), "add a metadata node first")

		c.nodes[2].stop()
		time.Sleep(nodes.LivenessTimeout + time.Second)
		status = c.getStatus()
		require.False(t, status.IsHealthy)
		require.Equal(t, []string{health.CodeNodesDead, health.CodeRangesUnderReplicated}, listCodes(status.Checks))
		safety := checkStop("metadata-1")
		require.False(t, safety.IsSafe)
		require.Contains(t, safety.Checks[0].Details[0], "metadata-1 would be stopped, metadata-2 is silent")

		wiped := c.makeNode(c.nodes[2].report.CloneVT())
		wiped.report.StoreId = 99
		wiped.report.Disks = []*pb.DiskReport{{IsFailed: true}, {CapacityBytes: 100 << 30, AvailableBytes: 10 << 30},
			{CapacityBytes: 100 << 30, AvailableBytes: 5 << 30}}
		wiped.startMember(nil)
		require.NoError(t, wiped.WaitUntilReady(c.ctx))
		status = c.getStatus()
		require.Equal(t, pb.Severity_SEVERITY_CRITICAL, status.Severity)
		require.Equal(t, []string{health.CodeDisksFull, health.CodeDisksFailed, health.CodeDisksFilling, health.CodeRangesUnderReplicated}, listCodes(status.Checks))
		require.Contains(t, status.Checks[3].Details[0], "metadata-2 has lost its store")
		for _, check := range status.Checks {
			require.NotEmpty(t, check.Remedy)
		}
	})
}

func TestNodeStateSurvivesFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		require.NoError(t, c.startGateway("gateway", "gateway:1").WaitUntilReady(c.ctx))
		require.ErrorIs(t, c.setNodeState("unknown", pb.NodeState_NODE_STATE_DRAINING), object.NotFound)
		require.ErrorIs(t, c.setNodeState("gateway", pb.NodeState_NODE_STATE_DECOMMISSIONED), object.InvalidArgument)
		require.NoError(t, c.setNodeState("metadata-2", pb.NodeState_NODE_STATE_DRAINING))
		require.NoError(t, c.setNodeState("gateway", pb.NodeState_NODE_STATE_DECOMMISSIONING))
		c.setLeader(1)
		time.Sleep(3 * time.Second)
		require.Equal(t, pb.NodeState_NODE_STATE_DRAINING, c.nodes[2].GetState())
		require.Equal(t, pb.NodeState_NODE_STATE_DECOMMISSIONED, c.findNode("gateway").State)
	})
}

func TestKeyChangesReachEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		connected, isolated := c.startGateway("connected", "connected:1"), c.startGateway("isolated", "isolated:1")
		time.Sleep(time.Second)
		key := c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("agent")}})
		for _, node := range []*testNode{connected, isolated} {
			found, err := node.getAccessKey(c.ctx, key.Id)
			require.NoError(t, err)
			require.Equal(t, key.Secret, found.Secret)
		}
		c.changeKey(&pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "b", Actions: []string{"*"}}}})
		found, err := connected.getAccessKey(c.ctx, key.Id)
		require.NoError(t, err)
		require.Len(t, found.Grants, 1)
		listed := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ListAccessKeys{ListAccessKeys: &pb.NamePage{}}})
		require.Len(t, listed.AccessKeys, 2)
		require.NotContains(t, listed.String(), key.Secret)

		isolated.isCutOff.Store(true)
		deletedAt := time.Now()
		c.changeKey(&pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Delete{Delete: true}})
		_, err = connected.getAccessKey(c.ctx, key.Id)
		require.ErrorIs(t, err, object.NotFound)
		time.Sleep(5*time.Second - time.Since(deletedAt))
		_, err = isolated.getAccessKey(c.ctx, key.Id)
		require.ErrorIs(t, err, object.ServiceUnavailable)

		c.stopAll()
		require.Contains(t, c.log.String(), key.Id)
		require.NotContains(t, c.log.String(), key.Secret)
	})
}

func TestHeartbeatsShareReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for index := range 1000 {
			c.startGateway(fmt.Sprint("gateway-", index), fmt.Sprint("gateway:", index))
			time.Sleep(500 * time.Microsecond)
		}
		getReadCount := func() int {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.readCount
		}
		before := getReadCount()
		time.Sleep(4 * time.Second)
		require.LessOrEqual(t, getReadCount()-before, int(4*time.Second/term.MinReadInterval)+1)
		status := c.getStatus()
		require.Len(t, status.Nodes, 1003)
		require.Empty(t, status.Checks)
	})
}

func (n *testNode) getAccessKey(ctx context.Context, id string) (*pb.AccessKey, error) {
	principal, err := n.GetPrincipal(ctx, id, "")
	if err != nil {
		return nil, err
	}
	return principal.Key, nil
}
