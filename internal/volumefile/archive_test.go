package volumefile

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestArchiveWriteOvertakesAFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(NewMemoryFS())
		options.MaxQueuedBytes = 100_000
		store, shard, finished := openStore(t, options), makeShards(0, 1, 30_000)[0], make(chan uint64, 4)
		var isUrgent atomic.Bool
		for range commitSlotCount {
			store.acquireCommitSlot(&isUrgent)
		}
		for _, volumeID := range []uint64{1, 2, 3, object.FirstArchiveVolumeID} {
			member, err := store.CreateMember(volumeID, 0, false)
			require.NoError(t, err)
			member.WriteShard(shard.getHeader(), shard.getContent().GetSlice(), false, func(err error) {
				assert.NoError(t, err)
				finished <- volumeID
			})
			synctest.Wait()
		}
		store.releaseCommitSlot(0)
		for _, expected := range []uint64{object.FirstArchiveVolumeID, 1, 2, 3} {
			require.Equal(t, expected, <-finished)
		}
	})
}

func createArchiveMember(t *testing.T, fileSystem FS, shards []testShard) *Member {
	member, err := openStore(t, newTestOptions(fileSystem)).CreateMember(object.FirstArchiveVolumeID, 0, false)
	require.NoError(t, err)
	writeOneByOne(t, member, shards)
	require.NoError(t, sealWithFooter(member))
	return member
}

// The sender of an object's deletion repeats it. The archive's collector finds its blobs by their headers, so it cannot.
func TestCrashDuringADeletionOnAFullDiskLeavesNoArchiveShardWithoutAHeader(t *testing.T) {
	fileSystem, shards := NewMemoryFS(), makeShards(0, 6, 20_000)
	member := createArchiveMember(t, fileSystem, shards)
	fillDisk(fileSystem)
	recorder := recordCrashes(fileSystem, nil, 1)
	require.NoError(t, member.DeleteShards(getIDs(shards[3:])))
	member.store.Close()
	lossCount := 0
	for _, image := range recorder.images {
		recovered, err := openStore(t, newTestOptions(image.fileSystem)).GetMember(member.volumeID)
		require.NoError(t, err)
		indexedCount := int(getInfo(t, recovered).ShardCount)
		listed, err := recovered.ListShards(nil, len(shards))
		require.NoError(t, err)
		for _, shard := range listed.Shards {
			require.NotNil(t, shard.Header.Chunk.Owner)
		}
		if len(listed.Shards) < indexedCount {
			require.True(t, listed.HasLostRecords, "repair restores the shards that other members have")
			lossCount++
		}
		for _, shard := range shards[:3] {
			require.NoError(t, readShard(t, recovered, shard))
		}
	}
	require.Positive(t, lossCount)
}

func TestArchiveShardWithAnUnreadableHeaderStaysListed(t *testing.T) {
	fileSystem, shards := &faultyFS{FS: NewMemoryFS()}, makeShards(0, 3, 20_000)
	member := createArchiveMember(t, fileSystem, shards)
	offset := findEntry(t, member, shards[1]).offset
	fileSystem.badRange.Store(&badRange{offset, offset + BlockSize, syscall.EIO})
	listed, err := member.ListShards(nil, len(shards))
	require.NoError(t, err)
	require.Len(t, listed.Shards, len(shards))
}
