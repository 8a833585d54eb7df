package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/test/fault/history"
)

// useLongDelays keeps a recall from giving up any disk.
func useLongDelays(settings *pb.Settings) {
	settings.CommitFloorUs, settings.RepairDelayUs = time.Hour.Microseconds(), time.Hour.Microseconds()
}

// countObjectShards is keyed by address, and omits the shards of the metadata archive.
func (r *rollback) countObjectShards(nodes []*pb.NodeStatus) map[string]uint64 {
	shardCounts := map[string]uint64{}
	for _, node := range nodes {
		if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE {
			continue
		}
		request := &pb.ListMembersRequest{DiskId: node.Report.Disks[0].DiskId}
		response, err := rpc.ListMembers.Call(r.Context(), r.admin.Transport, node.Report.Address, request)
		require.NoError(r, err)
		for _, member := range response.Members {
			if !object.IsArchiveVolume(member.VolumeId) {
				shardCounts[node.Report.Address] += member.ShardCount
			}
		}
	}
	return shardCounts
}

// countCopies returns the number of members of a replicated volume.
func (t topology) countCopies() int {
	if t.dataCount+t.parityCount > t.storageCount {
		return 3
	}
	return t.parityCount + 1
}

// startLocatedUpload is startDelegatedUpload. It also returns the machines that have both parts, and earlier images of all storage machines.
func (r *rollback) startLocatedUpload() (u *delegatedUpload, members []*machine, images []disk) {
	nodes := r.waitUntilHealthy().Cluster.Nodes
	r.waitUntil(func() error {
		initialCounts := r.countObjectShards(nodes)
		images, u = r.copyDisks(r.storageMachines...), r.createUpload(4)
		u.uploadParts(holderIndex, 1, 2)
		counts := r.countObjectShards(nodes)
		members = slices.DeleteFunc(slices.Clone(r.storageMachines), func(m *machine) bool { return counts[m.address] != initialCounts[m.address]+2 })
		if len(members) != r.countCopies() || u.countCommittedParts() > 0 {
			return errors.New("the parts are committed, or are not in exactly one volume")
		}
		return nil
	})
	return u, members, images
}

// No running member can tell that it lacks the parts.
func TestDelegatedPartsSurviveOnTheDiskThatStartsLast(t *testing.T) {
	r := startRollback(t, smallTopologySeed, useLongDelays)
	u, members, images := r.startLocatedUpload()
	key, intact := u.getRangeKey(), members[0]
	r.stopMachines(r.storageMachines...)
	for _, restored := range members[1:] {
		restored.disk = images[slices.Index(r.storageMachines, restored)]
	}
	r.startMachines(slices.DeleteFunc(slices.Clone(r.storageMachines), func(m *machine) bool { return m == intact })...)

	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	listing := &pb.GetParts{ContentId: u.decodeUploadID(), MaxParts: 10}
	if result, err := r.admin.Metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_GetParts{GetParts: listing}}); err == nil {
		require.Len(t, result.Parts, 2, "only a recall from before the power loss can have ended")
	}
	r.startMachines(intact)
	u.uploadParts(otherIndex, 3, 4)
	u.requireCompletion(otherIndex)
}

// After a recovery, the drop of an old image's empty member writes such a tombstone.
func TestDelegatedPartsSurviveATombstoneOfTheirVolume(t *testing.T) {
	r := startRollback(t, smallTopologySeed, useLongDelays)
	r.network.blockedMethod.Store(uint32(volume.RecallShards.ID))
	u, _, _ := r.startLocatedUpload()
	r.waitUntil(func() (err error) {
		for _, record := range r.listObjectVolumes(0) {
			tombstone := &pb.Volume{Id: record.Id, Generation: record.Generation + 1, IsSealed: true, IsSwept: true}
			err = errors.Join(err, r.admin.Metadata.PutVolume(t.Context(), tombstone))
		}
		return err
	})
	r.stopMachines(r.listMachines()...)
	r.network.blockedMethod.Store(0)
	r.startMachines(r.listMachines()...)
	u.uploadParts(otherIndex, 3, 4)
	u.requireCompletion(otherIndex)
}

// fillDisk makes the disk of a storage machine 96% full.
func (r *rollback) fillDisk(m *machine) {
	file, err := m.disk.storage.CreateFile("/filler")
	require.NoError(r, err)
	require.NoError(r, errors.Join(file.WriteAt([][]byte{volumefile.AllocateBlocks(32 << 20)}, 0), file.Close()))
	capacity, available, err := m.disk.storage.GetSpace("/data")
	require.NoError(r, err)
	m.disk.storage.SetCapacity((capacity - available) * 100 / 96)
}

// startUploadOnFullDisks returns an upload whose recall has to write its chunks again, and finds no space.
func (r *rollback) startUploadOnFullDisks() *delegatedUpload {
	r.network.blockedMethod.Store(uint32(volume.RecallShards.ID))
	u, members, _ := r.startLocatedUpload()
	for _, m := range r.storageMachines {
		r.fillDisk(m)
	}
	r.stopMachines(members[slices.IndexFunc(members, func(m *machine) bool { return m != r.storageMachines[otherIndex] })])
	r.waitForCheck("writes_failing")
	r.network.blockedMethod.Store(0)
	return u
}

func TestAbortOfADelegatedUploadNeedsNoSpace(t *testing.T) {
	r := startRollback(t, smallTopologySeed, useLongDelays)
	u := r.startUploadOnFullDisks()
	abort := u.completion
	abort.Kind = history.AbortUpload
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	response := r.client.SendOnce(ctx, otherIndex, abort, nil).Response
	require.True(t, response.IsSuccess(), "%+v", response)
	listing := &pb.GetParts{ContentId: u.decodeUploadID(), MaxParts: 10, RequireUpload: true}
	_, err := r.admin.Metadata.Query(t.Context(), u.getRangeKey(), &pb.Query{Operation: &pb.Query_GetParts{GetParts: listing}})
	require.ErrorIs(t, err, object.NoSuchUpload)
}

func TestKnownIssueRecallOfADelegatedUploadNeedsSpace(t *testing.T) {
	r := startRollback(t, smallTopologySeed, useLongDelays)
	u := r.startUploadOnFullDisks()
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	listing := &pb.Query{Operation: &pb.Query_GetParts{GetParts: &pb.GetParts{ContentId: u.decodeUploadID(), MaxParts: 10}}}
	_, err := r.admin.Metadata.Query(ctx, u.getRangeKey(), listing)
	knownissue.RequireSymptom(t, err != nil, "a recall that must write its chunks again waits for space")

	for _, m := range r.storageMachines {
		m.disk.storage.SetCapacity(1 << 40)
	}
	r.waitUntil(func() error {
		_, err := r.admin.Metadata.Query(t.Context(), u.getRangeKey(), listing)
		return err
	})
}
