package volumefile

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

func TestShardsWrittenTogetherGiveTheSameFileAsSeparateWrites(t *testing.T) {
	shards := []testShard{{0, 4112}, {1, 0}, {2, 100_000}, {3, 1}, {0, 4112}, {4, checksumBlockSize}}
	together, separate := NewMemoryFS(), NewMemoryFS()
	member := createMember(t, newTestOptions(together))
	require.NoError(t, writeShardsTogether(t, member, shards...))
	require.NoError(t, writeShards(createMember(t, newTestOptions(separate)), false, shards...))
	require.Equal(t, readFile(t, separate, member.path), readFile(t, together, member.path))
}

// A wrong digest in a trailer would make the next recovery report lost records.
func TestRepeatedAndReplacedShardsCountOnceInTheTrailer(t *testing.T) {
	fileSystem, shards := NewMemoryFS(), makeShards(0, 6, 100)
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, writeShardsTogether(t, member, shards[:3]...))
	require.NoError(t, member.DeleteShards(getIDs(shards[:1])))
	require.NoError(t, writeShardsTogether(t, member, slices.Concat(shards, shards)...))
	content := readFile(t, fileSystem, member.path)
	last, ok := member.seed.parseTrailer(content, int64(len(content)))
	require.True(t, ok)
	require.Equal(t, getInfo(t, member).InventoryDigest, last.digestAfter)
	requireShards(t, member, shards)
	requireShards(t, reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil))), shards)
}

func TestRefusedShardsAreAllRefused(t *testing.T) {
	options := newTestOptions(NewMemoryFS())
	options.MaxQueuedBytes = 100_000
	member := createMember(t, options)
	require.ErrorIs(t, writeShardsTogether(t, member, makeShards(0, 4, 30_000)...), object.SlowDown)
	require.NoError(t, writeShardsTogether(t, member, makeShards(4, 3, 30_000)...))
	require.NoError(t, member.SealWrites())
	require.ErrorIs(t, writeShardsTogether(t, member, makeShards(7, 2, 10)...), object.MemberSealed)
	requireShards(t, member, makeShards(4, 3, 30_000))
}

func TestTruncatedShardHeadersAreRefused(t *testing.T) {
	member := createMember(t, newTestOptions(NewMemoryFS()))
	headers, payload := encodeShards(t, makeShards(0, 2, 100))
	for size := range headers {
		require.ErrorIs(t, writeEncodedShards(member, headers[:size], payload), object.InvalidArgument, "size %d", size)
	}
	require.ErrorIs(t, writeEncodedShards(member, nil, buffer.Slice{}), object.InvalidArgument)
	requireShards(t, member, nil)
}

func TestPayloadChangedAfterItsChecksumIsDamage(t *testing.T) {
	member, shards := createMember(t, newTestOptions(NewMemoryFS())), makeShards(0, 2, 100)
	headers, payload := encodeShards(t, shards)
	payload.Bytes[150] ^= 1
	require.NoError(t, writeEncodedShards(member, headers, payload))
	require.NoError(t, readShard(t, member, shards[0]))
	require.ErrorIs(t, readShard(t, member, shards[1]), object.ShardDamaged)
}

func TestShardsAreInvisibleUntilSyncedAndAfterAFailedWrite(t *testing.T) {
	fileSystem, shards := NewMemoryFS(), makeShards(0, 6, 5000)
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, writeShardsTogether(t, member, shards[:3]...))
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		if operation != OperationSync {
			return nil
		}
		assert.ErrorIs(t, readShard(t, member, shards[3]), object.NoSuchShard)
		page, err := member.ListShards(nil, 10)
		assert.NoError(t, err)
		assert.Len(t, page.GetShards(), 3)
		return syscall.ENOSPC
	})
	require.ErrorIs(t, writeShardsTogether(t, member, shards[3:]...), object.StorageFull)
	fileSystem.SetInterceptor(nil)
	requireShards(t, member, shards[:3])
	require.NoError(t, writeShards(member, true, shards[4:]...))
	requireShards(t, member, slices.Concat(shards[:3], shards[4:]))
	require.ErrorIs(t, readShard(t, member, shards[3]), object.NoSuchShard)
}
