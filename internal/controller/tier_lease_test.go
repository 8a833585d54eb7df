package controller

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// fakeGrantors are the storage nodes of a testCluster, which has no witness set. The keys of the maps are addresses.
type fakeGrantors struct{ silentGrantors, destroyedGrantors, grants sync.Map }

func (g *fakeGrantors) grantLease(_ context.Context, address string, _ *pb.TierLeaseRequest) (*pb.TierLease, error) {
	if _, isSilent := g.silentGrantors.Load(address); isSilent {
		return nil, errors.New("the node is partitioned")
	}
	if grant, isSet := g.grants.Load(address); isSet {
		return grant.(*pb.TierLease).CloneVT(), nil
	}
	return &pb.TierLease{}, nil
}

func (g *fakeGrantors) listDestroyedWitnesses() (destroyed witness.Destroyed) {
	for address := range g.destroyedGrantors.Range {
		destroyed = append(destroyed, &pb.WitnessMember{Address: address.(string)})
	}
	return destroyed
}

func TestTierLeaseOutlastsAFailoverAndExpiresWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		node := c.startStorageNode()
		checkAnswerAfter := func(delay time.Duration) error {
			time.Sleep(delay)
			return node.CheckAnswer(keys.MakeSystemKey(), 1, true)
		}
		registerNode := func() error {
			_, err := c.nodes[1].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: &pb.Heartbeat{
				ClusterId: c.getStatus().ClusterId, Sequence: 1, Node: &pb.NodeReport{Name: "added", Address: "added:1", Role: pb.NodeRole_NODE_ROLE_STORAGE},
			}}})
			return err
		}
		require.NoError(t, checkAnswerAfter(time.Minute))
		c.silentGrantors.Store("storage:1", true)
		c.setLeader(1)
		require.NoError(t, checkAnswerAfter(witness.LeaseDuration/2))
		require.Error(t, checkAnswerAfter(witness.LeaseDuration/2))
		require.Equal(t, health.CodeStorageQuorumLost, c.getStatus().Checks[0].Code)
		require.ErrorContains(t, registerNode(), "cannot change while these do not answer: storage:1")

		c.destroyedGrantors.Store("storage:1", true)
		require.NoError(t, registerNode())
		require.NoError(t, checkAnswerAfter(time.Second))
	})
}

// registerStorageNode sends the first heartbeat of a process with one disk to the controller on node 0.
func (c *testCluster) registerStorageNode(address string, diskID uint64) error {
	c.grants.Store(address, &pb.TierLease{DiskIds: []uint64{diskID}})
	report := &pb.NodeReport{Name: address, Address: address, Role: pb.NodeRole_NODE_ROLE_STORAGE, BootId: diskID, Disks: []*pb.DiskReport{{DiskId: diskID}}}
	_, err := c.nodes[0].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{
		Heartbeat: &pb.Heartbeat{ClusterId: c.getStatus().ClusterId, Sequence: 1, Node: report}}})
	return err
}

// Nodes b and c may have the fence of a recovery elsewhere.
func TestNodeThatLostItsDisksCompletesNoServingQuorum(t *testing.T) {
	for _, isDestroyed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			node := c.startStorageNode()
			checkAnswer := func() error {
				time.Sleep(time.Minute)
				return node.CheckAnswer(keys.MakeSystemKey(), 1, true)
			}
			require.NoError(t, errors.Join(c.registerStorageNode("b:1", 1), c.registerStorageNode("c:1", 2)))
			c.silentGrantors.Store("c:1", true)
			require.NoError(t, checkAnswer())
			if isDestroyed {
				c.destroyedGrantors.Store("b:1", true)
			} else {
				require.ErrorContains(t, c.registerStorageNode("b:1", 3), "do not answer: b:1, c:1")
			}
			require.Error(t, checkAnswer())
			c.silentGrantors.Clear()
			require.NoError(t, checkAnswer())
			if !isDestroyed {
				require.NoError(t, c.registerStorageNode("b:1", 3))
				c.silentGrantors.Store("c:1", true)
				require.NoError(t, checkAnswer())
			}
		})
	}
}

func TestNextControllerKnowsTheFencesThatAJoinedNodeLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, span := newTestCluster(t), keys.SpaceObject.GetSpan()
		node := c.startStorageNode()
		c.grants.Store("storage:1", &pb.TierLease{Fences: []*pb.Mark{witness.MakeFence(span, witness.GetNextRebuildEpoch(0))}})
		require.NoError(t, c.registerStorageNode("joined:1", 1))
		c.silentGrantors.Store("storage:1", true)
		c.setLeader(1)
		time.Sleep(time.Minute)
		require.ErrorContains(t, node.CheckAnswer(span.Start, 1, true), "a recovery has replaced")
	})
}

func TestControllerWithoutALeaseAcknowledgesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startStorageNode()
		createBucket := func(name string) error {
			_, err := c.nodes[0].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{
				ChangeBucket: &pb.BucketChange{Name: name, RequestId: []byte(name), Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}}})
			return err
		}
		require.NoError(t, createBucket("first"))
		c.silentGrantors.Store("storage:1", true)
		time.Sleep(time.Minute)
		require.ErrorContains(t, createBucket("second"), "too few storage nodes have confirmed")
		_, err := c.nodes[0].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_RotateSecret{}})
		require.ErrorContains(t, err, "too few storage nodes have confirmed")
	})
}

// A recovery elsewhere may have fenced the disks of b and c, unless those answer at each other's addresses.
func TestEmptyHostsReviveNoReplacedTier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		node := c.startStorageNode()
		checkAnswer := func() error {
			time.Sleep(time.Minute)
			return node.CheckAnswer(keys.MakeSystemKey(), 1, true)
		}
		require.NoError(t, errors.Join(c.registerStorageNode("b:1", 1), c.registerStorageNode("c:1", 2)))
		c.grants.Store("b:1", &pb.TierLease{DiskIds: []uint64{2}})
		c.grants.Store("c:1", &pb.TierLease{DiskIds: []uint64{1}})
		require.NoError(t, checkAnswer())

		c.grants.Store("c:1", &pb.TierLease{DiskIds: []uint64{4}})
		require.ErrorContains(t, c.registerStorageNode("b:1", 3), "b:1, c:1")
		require.Error(t, checkAnswer())
		c.destroyedGrantors.Store("b:1", true)
		require.Error(t, checkAnswer())
		c.destroyedGrantors.Store("c:1", true)
		require.NoError(t, c.registerStorageNode("b:1", 3))
		c.destroyedGrantors.Clear()
		require.NoError(t, checkAnswer())
	})
}

func TestControllerWithoutALeaseAcknowledgesNoMaintenanceCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startStorageNode()
		c.silentGrantors.Store("storage:1", true)
		time.Sleep(time.Minute)
		for _, request := range []*pb.ControlRequest{
			{Operation: &pb.ControlRequest_SetNodeState{SetNodeState: &pb.SetNodeState{Name: "storage", State: pb.NodeState_NODE_STATE_DRAINING}}},
			{Operation: &pb.ControlRequest_ConfirmClock{ConfirmClock: &pb.ConfirmClock{WallUs: time.Now().UnixMicro()}}},
			{Operation: &pb.ControlRequest_ResumeDeletions{ResumeDeletions: &pb.Empty{}}},
			{Operation: &pb.ControlRequest_EndQuarantine{EndQuarantine: &pb.Empty{}}},
		} {
			_, err := c.nodes[0].controller.HandleRequest(c.ctx, request)
			require.ErrorContains(t, err, "too few storage nodes have confirmed", "%T", request.Operation)
		}
	})
}

func TestDecommissionWithoutAServingQuorumNamesTheWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.setRemovalResult(errors.New("the node has members"))
		c.startStorageNode()
		require.NoError(t, c.setNodeState("storage", pb.NodeState_NODE_STATE_DECOMMISSIONING))
		require.NotContains(t, c.getStatus().Progress[0].BlockingCause, "witnesses")
		c.silentGrantors.Store("storage:1", true)
		time.Sleep(time.Minute)
		require.Equal(t, "too few witnesses answer; start or reconnect storage:1", c.getStatus().Progress[0].BlockingCause)
	})
}
