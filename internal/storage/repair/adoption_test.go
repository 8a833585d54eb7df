package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const recoveryEpoch = 1 << 32

// recoverRecord sets the volume range back to a state in which the test's volume has record, or none for nil.
func (c *cluster) recoverRecord(record *pb.Volume) {
	const skippedID = 1 << 16
	c.runLocked(func() {
		c.records = map[uint64]*pb.Volume{skippedID: {Id: skippedID, Generation: recoveryEpoch, IsSealed: true, IsSwept: true}}
		if record != nil {
			record.Generation, record.IsSealed, c.records[volumeID] = recoveryEpoch, true, record
		}
	})
	c.recovery = &pb.ClusterRecovery{VolumeEpoch: recoveryEpoch}
}

func (c *cluster) moveMember(slot, sourceIndex, targetIndex int) {
	c.requireRepair(slot, targetIndex)
	_, err := repair.DropStaleMember.Call(c.t.Context(), c.client, c.nodes[sourceIndex].address, &pb.StaleMemberRequest{DiskId: c.nodes[sourceIndex].diskID, VolumeId: volumeID})
	require.NoError(c.t, err)
}

func (c *cluster) waitForAdoption(planner *volumeplanner.Planner) {
	c.waitUntil("all members are adopted", func() bool { return planner.GetStatus().AreMembersAdopted })
}

func (c *cluster) reconcileVolumes() *pb.VolumeStatus {
	planner, _ := c.startPlanner(c)
	c.waitForAdoption(planner)
	c.waitUntilHealthy(planner)
	return planner.GetStatus()
}

func TestLostRecordIsRebuiltWithAnErasedDisk(t *testing.T) {
	t.Parallel()
	for _, code := range [][2]int{{1, 3}, {2, 3}, {4, 3}, {3, 4}} {
		for _, archived := range []*pb.Volume{nil, {Id: volumeID, IsSwept: true}} {
			t.Run(fmt.Sprintf("%d+%d/tombstone=%t", code[0], code[1], archived != nil), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 8)
				c.openVolume(code[0], code[1])
				chunks := c.storeChunks(3, map[bool]int{true: smallSize, false: codedSize}[code[0] == 1])
				expectedCode := c.getRecord().Code
				c.recoverRecord(archived)
				c.restartNode(1, "")
				c.reconcileVolumes()
				require.True(t, expectedCode.EqualVT(c.getRecord().Code), c.getRecord().Code)
				c.requireComplete(chunks...)
			})
		}
	}
}

// Two of the disks have returned in other slots, so the recovered record has no member right.
func TestMovedMembersAreAdoptedWithoutARebuild(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks, archived := c.storeChunks(3, codedSize), c.getRecord()
	c.moveMember(0, 0, 3)
	c.moveMember(1, 1, 0)
	c.moveMember(2, 2, 1)
	expected := c.getRecord().Members
	c.recoverRecord(archived)
	require.Zero(t, c.reconcileVolumes().RepairedBytes)
	require.Equal(t, expected, c.getRecord().Members)
	c.requireComplete(chunks...)
}

// The recovered record names a member that lacks a chunk, on a disk whose comparison was recorded without it.
func TestRecoveryWithdrawsRecordedComparisons(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	for index, n := range c.nodes {
		c.restartNode(index, n.directory)
		_, err := repair.ExchangeComparedBoot.Call(t.Context(), c.client, n.address, &pb.ComparedBoot{DiskId: n.diskID, BootId: n.bootID})
		require.NoError(t, err)
	}
	c.deleteShard(0, chunks[0])
	c.recoverRecord(c.getRecord())
	c.reconcileVolumes()
	c.requireComplete(chunks...)
}

// Slot 0 has a complete member and the target of an interrupted repair. Slot 1 is erased, so the complete one is needed.
func TestPartialRepairTargetDoesNotDisplaceACompleteMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(3, chunks[0])
	c.recoverRecord(c.getRecord())
	c.restartNode(1, "")
	c.reconcileVolumes()
	c.requireComplete(chunks...)
}

func TestLostRecordIsRebuiltWhenItsNodesReturnAfterReconciliation(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	c.recoverRecord(nil)
	view := &hiddenNodeView{cluster: c}
	view.setHidden(0, 1, 2)
	planner, stop := c.startPlanner(view)
	c.waitForAdoption(planner)
	stop()
	c.recovery = &pb.ClusterRecovery{VolumeEpoch: recoveryEpoch, ReconciledVolumeEpoch: recoveryEpoch}
	planner, _ = c.startPlanner(c)
	c.waitUntil("the record exists", func() bool {
		_, err := c.GetVolume(t.Context(), volumeID)
		return err == nil
	})
	c.waitUntil("the record has all members", func() bool {
		members := c.getRecord().Members
		return members[0].DiskId != 0 && members[1].DiskId != 0 && members[2].DiskId != 0
	})
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}
