package storage_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func getChunkID(number int) *pb.ChunkID {
	return &pb.ChunkID{WriteId: fmt.Appendf(nil, "%016d", number)}
}

func writeShard(t *testing.T, node *storagetest.Node, member *pb.MemberID, number, size int, isRepair bool) error {
	header := &pb.ShardHeader{Chunk: &pb.ChunkReference{WriteId: getChunkID(number).WriteId}, ChunkSize: uint32(size)}
	_, _, err := rpc.WriteShard.CallWithPayload(t.Context(), node.Client, node.Address,
		&pb.WriteShardRequest{Member: member, Header: header, IsRepair: isRepair}, buffer.Slice{Bytes: bytes.Repeat([]byte{byte(number)}, size)})
	return err
}

func readShard(t *testing.T, node *storagetest.Node, member *pb.MemberID, number, size int) error {
	_, content, err := rpc.ReadShard.CallWithPayload(t.Context(), node.Client, node.Address,
		&pb.ReadShardRequest{Member: member, Chunk: getChunkID(number)}, buffer.Slice{})
	if err == nil {
		require.Equal(t, bytes.Repeat([]byte{byte(number)}, size), content.Bytes)
	}
	return err
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond)
}

func tryOpen(options storage.Options) error {
	options.Logger = slog.New(slog.DiscardHandler)
	service, err := storage.Open(options)
	if err != nil {
		return err
	}
	return service.Close()
}

func TestDiskKeepsIdentityAndRefusesMisuse(t *testing.T) {
	node := storagetest.Start(t, storage.Options{Directories: []string{filepath.Join(t.TempDir(), "new", "disk")}})
	require.Zero(t, node.Service.GetClusterID())
	require.NoError(t, node.Service.SetClusterID(5))
	require.ErrorContains(t, node.Service.SetClusterID(6), "belongs to cluster 0000000000000005")
	require.ErrorContains(t, tryOpen(node.Options), "is in use")
	diskID := node.Service.ListDisks()[0].DiskId
	node.Stop(t)

	moved := node.Options
	moved.Address = "127.0.0.1:1"
	require.ErrorContains(t, tryOpen(moved), "keeps it for life")
	cloned := node.Options
	cloned.Directories = []string{node.Options.Directories[0], t.TempDir()}
	require.NoError(t, os.CopyFS(cloned.Directories[1], os.DirFS(cloned.Directories[0])))
	require.ErrorContains(t, tryOpen(cloned), "same disk ID")

	grown := node.Options
	grown.Directories = []string{t.TempDir(), node.Options.Directories[0]}
	node = storagetest.Start(t, grown)
	require.Equal(t, diskID, node.Service.ListDisks()[1].DiskId)
	node.Stop(t)
	grown.Directories = grown.Directories[:1]
	require.EqualValues(t, 5, storagetest.Start(t, grown).Service.GetClusterID(), "an added disk joins the cluster")
}

func TestIdentitySurvivesOneDamagedCopy(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 10, false))
	node.Stop(t)
	fileSystem.FlipBit("/disk/disk-identity", 45, 0)
	node = storagetest.Start(t, node.Options)
	require.NoError(t, readShard(t, node, member, 1, 10))
	node.Stop(t)

	for _, path := range []string{"/disk/disk-identity", fmt.Sprintf("/disk/members-%016x/disk-identity", member.DiskId)} {
		fileSystem.FlipBit(path, 45, 0)
		fileSystem.FlipBit(path, volumefile.BlockSize+45, 0)
	}
	node = storagetest.Start(t, node.Options)
	require.ErrorIs(t, readShard(t, node, member, 1, 10), object.NoSuchDisk)
	names, err := fileSystem.ListDirectory(fmt.Sprintf("/disk/members-%016x", member.DiskId))
	require.NoError(t, err)
	require.Contains(t, names, "000000000001-0.member", "the former disk's members are kept")
}

// A restarted node may have an old disk, so it must take no part in later client writes, even
// if a delayed request to open a member arrives.
func TestRestartEndsClientWrites(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	first := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := first.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, first, member, 1, 5000, false))
	require.Equal(t, []uint64{1}, first.Service.ListDisks()[0].OpenVolumeIds)
	options := first.Options
	options.FS = fileSystem.CloneAfterCrash(nil)
	first.Stop(t)

	node := storagetest.Start(t, options)
	require.Empty(t, node.Service.ListDisks()[0].OpenVolumeIds)
	require.NoError(t, readShard(t, node, member, 1, 5000))
	require.ErrorIs(t, writeShard(t, node, member, 2, 10, false), object.MemberSealed)
	require.NoError(t, writeShard(t, node, member, 2, 10, true))
	delayed := &pb.OpenMemberRequest{Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: 2}, BootId: first.Options.BootID}
	_, err := rpc.OpenMember.Call(t.Context(), node.Client, node.Address, delayed)
	require.ErrorIs(t, err, object.MemberSealed)
}

func TestMembersAndShardsAreListedInPages(t *testing.T) {
	node := storagetest.Start(t, storage.Options{FS: volumefile.NewMemoryFS()})
	var members []*pb.MemberID
	for volumeID := range uint64(3) {
		members = append(members, node.OpenMember(t, 0, 10+volumeID, 1, false))
		for number := range 5 {
			require.NoError(t, writeShard(t, node, members[volumeID], number, 100, false))
		}
	}
	ctx, client, address := t.Context(), node.Client, node.Address
	_, err := rpc.DeleteShards.Call(ctx, client, address, &pb.DeleteShardsRequest{Member: members[2], Chunks: []*pb.ChunkID{getChunkID(2), getChunkID(77)}})
	require.NoError(t, err)
	sealed, err := rpc.SealMember.Call(ctx, client, address, members[1])
	require.NoError(t, err)
	require.True(t, sealed.IsSealed)

	listed, err := rpc.ListMembers.Call(ctx, client, address, &pb.ListMembersRequest{DiskId: members[0].DiskId, Limit: 2})
	require.NoError(t, err)
	require.True(t, listed.HasMore)
	require.True(t, sealed.EqualVT(listed.Members[1]))
	require.Equal(t, sealed.InventoryDigest, listed.Members[0].InventoryDigest)
	listed, err = rpc.ListMembers.Call(ctx, client, address, &pb.ListMembersRequest{DiskId: members[0].DiskId, FirstVolumeId: 12})
	require.NoError(t, err)
	require.False(t, listed.HasMore)
	require.NotEqual(t, sealed.InventoryDigest, listed.Members[0].InventoryDigest)

	shards, err := rpc.ListShards.Call(ctx, client, address, &pb.ListShardsRequest{Member: members[2], After: getChunkID(1), Limit: 1})
	require.NoError(t, err)
	require.True(t, shards.HasMore)
	require.Equal(t, getChunkID(3).WriteId, shards.Shards[0].Header.Chunk.WriteId)

	_, err = rpc.DropMember.Call(ctx, client, address, members[0])
	require.NoError(t, err)
	_, err = rpc.GetMember.Call(ctx, client, address, members[0])
	require.ErrorIs(t, err, object.NoSuchMember)
	_, err = rpc.ReadShard.Call(ctx, client, address, &pb.ReadShardRequest{Member: members[1]})
	require.ErrorIs(t, err, object.InvalidArgument)
	require.NoError(t, node.Service.Close())
	require.ErrorIs(t, readShard(t, node, members[1], 1, 100), object.ServiceUnavailable)
}

func TestNearlyFullDiskRefusesWritesUntilSpaceIsReclaimed(t *testing.T) {
	const shardSize = 100_000
	fileSystem := volumefile.NewMemoryFS()
	fileSystem.SetCapacity(10 << 20)
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	var written []*pb.ChunkID
	for ; ; written = append(written, getChunkID(len(written))) {
		if err := writeShard(t, node, member, len(written), shardSize, false); err != nil {
			require.ErrorIs(t, err, object.StorageFull)
			break
		}
	}
	report := node.Service.ListDisks()[0]
	require.InDelta(t, 0.045, float64(report.AvailableBytes)/float64(report.CapacityBytes), 0.02)
	require.NoError(t, writeShard(t, node, member, 200, shardSize, true), "repair has a reserve")
	require.NoError(t, readShard(t, node, member, 3, shardSize))

	_, err := rpc.DeleteShards.Call(t.Context(), node.Client, node.Address, &pb.DeleteShardsRequest{Member: member, Chunks: written})
	require.NoError(t, err)
	waitUntil(t, func() bool { return node.Service.ListDisks()[0].AvailableBytes > 9<<20 })
	require.NoError(t, writeShard(t, node, member, 201, shardSize, false))
}

func TestFailedDiskIsReportedAndIsolated(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, Directories: []string{"/failing", "/healthy"}})
	failing, healthy := node.OpenMember(t, 0, 1, 0, false), node.OpenMember(t, 1, 2, 0, false)
	fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
		if strings.HasPrefix(path, "/failing") {
			return syscall.EIO
		}
		return nil
	})
	for range 2 {
		require.ErrorIs(t, writeShard(t, node, failing, 1, 10, true), object.NoSuchDisk)
		require.ErrorIs(t, readShard(t, node, failing, 1, 10), object.NoSuchDisk)
		require.NoError(t, writeShard(t, node, healthy, 1, 10, true))
		failedPaths := map[string]bool{}
		for _, report := range node.Service.ListDisks() {
			failedPaths[report.Path] = report.IsFailed
		}
		require.Equal(t, map[string]bool{"/failing": true, "/healthy": false}, failedPaths)
		node.Stop(t)
		node = storagetest.Start(t, node.Options)
	}
}

func TestRemovedDirectoryFailsTheDisk(t *testing.T) {
	node := storagetest.Start(t, storage.Options{Directories: []string{t.TempDir()}})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, os.RemoveAll(filepath.Join(node.Options.Directories[0], fmt.Sprintf("members-%016x", member.DiskId))))
	waitUntil(t, func() bool { return node.Service.ListDisks()[0].IsFailed })
}

func TestScrubberReportsDamageUntilRepaired(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, GetSettings: func() *pb.Settings { return &pb.Settings{ScrubIntervalUs: 1000} }})
	member := node.OpenMember(t, 0, 4, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 5000, false))
	fileSystem.FlipBit(fmt.Sprintf("/disk/members-%016x/000000000004-0.member", member.DiskId), 6000, 1)
	waitUntil(t, func() bool { return len(node.Service.ListDisks()[0].DamagedVolumeIds) == 1 })
	require.ErrorIs(t, readShard(t, node, member, 1, 5000), object.ShardDamaged)

	_, err := storage.ConfirmRepair.Call(t.Context(), node.Client, node.Address, &pb.ConfirmRepairRequest{Member: member})
	require.NoError(t, err)
	require.Equal(t, []uint64{4}, node.Service.ListDisks()[0].DamagedVolumeIds)
	require.NoError(t, writeShard(t, node, member, 1, 5000, true))
	require.Empty(t, node.Service.ListDisks()[0].DamagedVolumeIds)
	require.NoError(t, readShard(t, node, member, 1, 5000))
}

func TestIdentityKeepsEarlierReleasesAwayOnceTheUpgradeIsFinalized(t *testing.T) {
	node := storagetest.Start(t, storage.Options{Directories: []string{t.TempDir()}})
	hasVersion := func(version int) bool {
		content, _ := os.ReadFile(filepath.Join(node.Options.Directories[0], "disk-identity"))
		return bytes.Contains(content, fmt.Appendf(nil, `{"version":%d,`, version))
	}
	diskID := node.Service.ListDisks()[0].DiskId
	require.NoError(t, node.Service.SetClusterID(5))
	require.True(t, hasVersion(2))
	node.Service.SetClusterVersion(clusterversion.Version4)
	waitUntil(t, func() bool { return hasVersion(4) })
	node.Service.SetClusterVersion(clusterversion.Version5)
	waitUntil(t, func() bool { return hasVersion(5) })
	node.Stop(t)

	node = storagetest.Start(t, node.Options)
	require.Equal(t, diskID, node.Service.ListDisks()[0].DiskId)
	require.True(t, hasVersion(5))
}

func TestConcurrentReencodedShardsLeaveSpaceForClients(t *testing.T) {
	const shardSize = 100_000
	fileSystem := volumefile.NewMemoryFS()
	fileSystem.SetCapacity(10 << 20)
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	for number := range 85 {
		require.NoError(t, writeShard(t, node, member, number, shardSize, false))
	}
	results := make(chan error, 32)
	for number := range cap(results) {
		go func() {
			header := &pb.ShardHeader{Chunk: &pb.ChunkReference{WriteId: getChunkID(100 + number).WriteId}, ChunkSize: shardSize}
			_, _, err := rpc.WriteShard.CallWithPayload(t.Context(), node.Client, node.Address,
				&pb.WriteShardRequest{Member: member, Header: header, IsBackground: true}, buffer.Slice{Bytes: make([]byte, shardSize)})
			results <- err
		}()
	}
	writtenCount := 0
	for range cap(results) {
		if err := <-results; err == nil {
			writtenCount++
		} else {
			require.ErrorIs(t, err, object.StorageFull)
		}
	}
	require.Positive(t, writtenCount)
	require.NoError(t, writeShard(t, node, member, 200, shardSize, false))
}
