package controller

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) startStorageNode(disks ...*pb.DiskReport) *testNode {
	node := c.makeNode(&pb.NodeReport{Name: "storage", Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: "storage:1", Disks: disks})
	node.startMember(nil)
	require.NoError(c, node.WaitUntilReady(c.ctx))
	return node
}

func TestSilenceOfAStorageNodeOutlastsTheTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		changeLeader := func(index int) {
			c.setLeader(index % 3)
			time.Sleep(time.Minute)
		}
		c.startStorageNode().stop()
		for index := range 5 {
			changeLeader(index)
		}
		require.InDelta(t, (5 * time.Minute).Microseconds(), c.findNode("storage").SilenceUs, 10e6)

		c.startStorageNode().stop()
		changeLeader(5)
		require.InDelta(t, time.Minute.Microseconds(), c.findNode("storage").SilenceUs, 10e6, "a heartbeat has ended the first silence")
	})
}

func TestNodeWithEmptyDirectoriesLearnsItsMountPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		disk := &pb.DiskReport{DiskId: 1, Path: "/mnt/disk", MountPosition: &pb.MountPosition{Depth: 2}}
		c.startStorageNode(disk).stop()
		c.setLeader(1)
		response := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{
			Heartbeat: &pb.Heartbeat{Node: &pb.NodeReport{Name: "storage", Address: "storage:1"}},
		}})
		require.Len(t, response.Heartbeat.RegisteredDisks, 1)
		require.True(t, disk.EqualVT(response.Heartbeat.RegisteredDisks[0]))
	})
}

func TestFailedDiskOfAStoppedNodeOutlastsTheTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for index, isFailed := range []bool{true, false} {
			c.startStorageNode(&pb.DiskReport{DiskId: 1, IsFailed: isFailed}, &pb.DiskReport{DiskId: 2}).stop()
			c.setLeader(index + 1)
			time.Sleep(time.Minute)
			require.Equal(t, isFailed, c.findNode("storage").Report.Disks[0].IsFailed)
		}
	})
}

// The unread disks of a renamed node may hold fences.
func TestRenamedWitnessIsNotAdmittedAsNew(t *testing.T) {
	for _, test := range []struct {
		name, address string
		isNewNode     bool
	}{{"other", "other:1", true}, {"other", "storage:1", false}} {
		synctest.Test(t, func(t *testing.T) {
			c := newUninitializedCluster(t)
			var lastIsNewNode atomic.Pointer[bool]
			synctest.Wait()
			for _, node := range c.nodes {
				node.controller.checkWitness = func(_ context.Context, _ string, isNewNode bool) error {
					lastIsNewNode.Store(&isNewNode)
					return nil
				}
			}
			c.setLeader(1)
			c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: &pb.Initialize{}}})
			c.startStorageNode().stop()
			time.Sleep(nodes.RenameSilence)
			lastIsNewNode.Store(nil)

			node := c.makeNode(&pb.NodeReport{Name: test.name, Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: test.address})
			node.startMember(nil)
			time.Sleep(time.Minute)
			require.Equal(t, &test.isNewNode, lastIsNewNode.Load(), "name %q, address %q", test.name, test.address)
		})
	}
}
