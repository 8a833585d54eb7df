package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// removalPlanner accepts every drain and decommission, and answers CheckRemoval with removalErr.
type removalPlanner struct {
	emptyVolumePlanner
	removalErr error
}

func (removalPlanner) CheckDecommission(string) error      { return nil }
func (removalPlanner) CheckDiskDrain(string, uint64) error { return nil }
func (p removalPlanner) CheckRemoval(string) error         { return p.removalErr }

func (c *testCluster) setRemovalResult(err error) {
	c.changeControllers(func(controller *Controller) {
		controller.newVolumePlanner = func(*controllerTerm, *pb.ClusterRecovery) volumePlanner {
			return removalPlanner{removalErr: err}
		}
	})
}

// skipMonotonicTime makes every node silent for duration, until its next heartbeat.
func (c *testCluster) skipMonotonicTime(duration time.Duration) {
	for _, node := range c.nodes {
		node.clock.slew.Add(int64(duration))
	}
}

func (c *testCluster) getTombstone(id uint64) *pb.NodeRecord {
	request := &pb.ControlRequest{Operation: &pb.ControlRequest_GetNodeTombstone{GetNodeTombstone: id}}
	return c.requireControlResponse(request).NodeTombstone
}

// startStorageProcess returns once the process has had the time to register.
func (c *testCluster) startStorageProcess(name, address string, disks ...*pb.DiskReport) *testNode {
	node := c.makeNode(&pb.NodeReport{Name: name, Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: address, Disks: disks})
	node.startMember(nil)
	time.Sleep(nodes.LivenessTimeout + time.Second)
	return node
}

func makeOpenDisk(path string, id uint64) *pb.DiskReport {
	return &pb.DiskReport{Path: path, DiskId: id, BootId: 1, StoredBytes: 1}
}

func TestRenamedNodeKeepsItsIDAndItsDecommission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.setRemovalResult(object.Conflict)
		c.startStorageProcess("old", "storage:1", makeOpenDisk("/a", 1)).stop()
		id := c.findNode("old").NodeId
		require.NotZero(t, id)
		require.NoError(t, c.setNodeState("old", pb.NodeState_NODE_STATE_DECOMMISSIONING))

		renamed := c.startStorageProcess("new", "storage:1", makeOpenDisk("/a", 1))
		require.Nil(t, c.findNode("old"))
		require.Equal(t, id, c.findNode("new").NodeId)
		require.Equal(t, pb.NodeState_NODE_STATE_DECOMMISSIONING, renamed.GetState())
	})
}

func TestDecommissionedNodeReturnsFromItsTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.setRemovalResult(nil)
		c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1)).stop()
		id := c.findNode("storage").NodeId
		require.NoError(t, c.setNodeState("storage", pb.NodeState_NODE_STATE_DECOMMISSIONING))
		expireNode := func() {
			c.skipMonotonicTime(nodes.NodeExpiry)
			time.Sleep(2 * time.Second)
			require.Nil(t, c.findNode("storage"))
			require.Equal(t, pb.NodeState_NODE_STATE_DECOMMISSIONED, c.getTombstone(id).GetState())
		}
		expireNode()

		returned := c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1))
		require.Equal(t, pb.NodeState_NODE_STATE_DECOMMISSIONED, returned.GetState())
		returned.stop()
		expireNode()

		c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 2))
		require.Equal(t, pb.NodeState_NODE_STATE_ACTIVE, c.findNode("storage").State, "new disks are a new node")
		require.NotEqual(t, id, c.findNode("storage").NodeId)
	})
}

// Only a listed node can be decommissioned, and only its decommission checks the disks at its address.
func TestStorageNodeKeepsItsNameAndAddressUntilItIsDecommissioned(t *testing.T) {
	for name, report := range map[string]*pb.NodeReport{
		"empty host": {Name: "storage", Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: "other:1"},
		"host with data": {Name: "storage", Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: "other:1",
			Disks: []*pb.DiskReport{makeOpenDisk("/a", 2)}},
		"gateway":       {Name: "storage"},
		"metadata node": {Name: "other", Role: pb.NodeRole_NODE_ROLE_METADATA, Address: "storage:1", StoreId: 9},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.setRemovalResult(nil)
			c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1)).stop()
			id, successor := c.findNode("storage").NodeId, c.makeNode(report)
			successor.startMember(nil)
			for index := range 2 {
				c.setLeader(index)
				time.Sleep(2 * nodes.RenameSilence)
				require.Equal(t, "storage:1", c.findNode("storage").Report.Address, name)
				require.False(t, successor.IsReady(), name)
			}
			require.NoError(t, c.setNodeState("storage", pb.NodeState_NODE_STATE_DECOMMISSIONING))
			require.NoError(t, successor.WaitUntilReady(c.ctx))
			require.Equal(t, pb.NodeState_NODE_STATE_ACTIVE, successor.GetState(), name)
			require.Equal(t, pb.NodeState_NODE_STATE_DECOMMISSIONED, c.getTombstone(id).GetState(), name)
		})
	}
}

func TestMetadataStoreKeepsItsIDAtAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		startProcess := func(name string) *testNode {
			node := c.makeNode(&pb.NodeReport{Name: name, Role: pb.NodeRole_NODE_ROLE_METADATA, Address: name + ":1", StoreId: 9})
			node.startMember(nil)
			time.Sleep(2 * nodes.RenameSilence)
			return node
		}
		original := startProcess("old")
		id := c.findNode("old").NodeId
		require.NoError(t, c.setNodeState("old", pb.NodeState_NODE_STATE_DRAINING))
		moved := startProcess("new")
		require.False(t, moved.IsReady(), "a copy of a live store is refused")
		original.stop()
		require.NoError(t, moved.WaitUntilReady(c.ctx))
		require.Nil(t, c.findNode("old"))
		require.Equal(t, id, c.findNode("new").NodeId)
		require.Equal(t, pb.NodeState_NODE_STATE_DRAINING, moved.GetState())
	})
}

func TestDrainOfAnUnopenedDiskContinuesWhenItOpens(t *testing.T) {
	// A release without cluster version 5 reports a random ID for an unopened directory.
	for _, reportedID := range []uint64{0, 1000} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.setRemovalResult(nil)
			c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1), makeOpenDisk("/b", 2)).stop()
			for index := range 2 {
				c.setLeader(index)
				unopened := &pb.DiskReport{Path: "/a/", DiskId: reportedID, IsFailed: true}
				c.startStorageProcess("storage", "storage:1", unopened, makeOpenDisk("/b", 2)).stop()
			}
			listedID := c.findNode("storage").Report.Disks[0].DiskId
			change := &pb.SetNodeState{Name: "storage", State: pb.NodeState_NODE_STATE_DRAINING, DiskId: listedID}
			c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_SetNodeState{SetNodeState: change}})

			c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1), makeOpenDisk("/b", 2)).stop()
			require.Equal(t, []uint64{1}, c.findNode("storage").DrainingDiskIds)

			c.startStorageProcess("storage", "storage:1", &pb.DiskReport{Path: "/a", IsFailed: true}, makeOpenDisk("/b", 1))
			require.Zero(t, c.findNode("storage").Report.Disks[0].DiskId, "the disk has moved to another directory")
		})
	}
}

func TestNodesOfClusterVersion4GetTheirIDsAtTheFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion4Cluster(t)
		c.setRemovalResult(object.Conflict)
		rejectNodeIDs := func(command *pb.SystemCommand) {
			if command.GetRegisterNode().GetNodeId() != 0 || command.GetSetNodeState().GetNodeId() != 0 || command.GetRetireNode() != "" {
				t.Errorf("a replica of the previous release would stop at %v", command)
			}
		}
		c.interceptSystem.Store(&rejectNodeIDs)
		c.startStorageProcess("first", "storage:1", makeOpenDisk("/a", 1)).stop()
		running := c.startStorageProcess("running", "storage:1", makeOpenDisk("/a", 1))
		require.Nil(t, c.findNode("first"))
		stopped := c.startStorageProcess("stopped", "storage:2", makeOpenDisk("/a", 2))
		require.NoError(t, c.setNodeState("running", pb.NodeState_NODE_STATE_DRAINING))
		require.NoError(t, c.setNodeState("stopped", pb.NodeState_NODE_STATE_DECOMMISSIONING))
		require.Zero(t, c.findNode("running").NodeId)

		stopped.stop()
		time.Sleep(2 * nodes.LivenessTimeout)
		c.interceptSystem.Store(nil)
		_, err := c.nodes[0].controller.current.Load().upgrader.RaiseClusterVersion(clusterversion.Version5)
		require.NoError(t, err)
		runningID, stoppedID := c.findNode("running").NodeId, c.findNode("stopped").NodeId
		require.NotZero(t, runningID)
		require.NotZero(t, stoppedID)
		running.stop()
		c.setLeader(1)

		running = c.startStorageProcess("running", "storage:1", makeOpenDisk("/a", 1))
		require.Equal(t, runningID, c.findNode("running").NodeId)
		require.Equal(t, pb.NodeState_NODE_STATE_DRAINING, running.GetState())
		renamed := c.startStorageProcess("renamed", "storage:2", makeOpenDisk("/a", 2))
		require.Equal(t, stoppedID, c.findNode("renamed").NodeId)
		require.Equal(t, pb.NodeState_NODE_STATE_DECOMMISSIONING, renamed.GetState())
	})
}

// The registration keeps the ID of an unopened disk, but that disk lacks the fences that its node has stored since.
func TestLastDiskOfAnUnopenedDirectoryIsNoWitnessAtClusterVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion4Cluster(t)
		c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1), makeOpenDisk("/b", 2)).stop()
		c.startStorageProcess("storage", "storage:1", &pb.DiskReport{Path: "/a", IsFailed: true}, makeOpenDisk("/b", 2)).stop()
		c.grants.Store("storage:1", &pb.TierLease{DiskIds: []uint64{1}})
		stale := c.startStorageProcess("storage", "storage:1", makeOpenDisk("/a", 1), &pb.DiskReport{Path: "/b", IsFailed: true})
		require.False(t, stale.IsReady())
	})
}
