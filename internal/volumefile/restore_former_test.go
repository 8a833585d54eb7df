package volumefile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestReadableFormerFileIsRestoredOnAFullDisk(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		shards := makeShards(0, 6, 20_000)
		member := replaceUnreadableMember(t, newTestOptions(fileSystem), shards, setBadRange)
		fileSystem.badRange.Store(nil)
		require.NoError(t, writeShards(member, true, shards[0]))
		fillDisk(fileSystem.FS.(*MemoryFS))
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
		requireNoFormerFile(t, member)
		requireReported(t, member)
		require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
		requireShards(t, member, shards)
	})
}

func TestFormerFileReplacesNoShardThatItCannotSupply(t *testing.T) {
	for name, formerCount := range map[string]int{"absent": 1, "damaged": 3} {
		t.Run(name, func(t *testing.T) {
			runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
				memory, shards := fileSystem.FS.(*MemoryFS), makeShards(0, 3, 20_000)
				member := replaceUnreadableMember(t, newTestOptions(fileSystem), shards[:formerCount], setBadRange)
				fileSystem.badRange.Store(nil)
				if formerCount > 1 {
					memory.FlipBit(member.path+unreadableSuffix, 35_000, 0)
				}
				require.NoError(t, writeShards(member, true, shards[1]))
				fillDisk(memory)
				require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
				require.NoError(t, readShard(t, member, shards[1]))
				require.True(t, getInfo(t, member).HasUnreadRecords)
			})
		})
	}
}

// A read can load the file after CreateMember has found it unreadable.
func TestFileThatIsLoadedDuringItsReplacementIsKept(t *testing.T) {
	member, shards := createMember(t, newTestOptions(NewMemoryFS())), makeShards(0, 3, 100)
	writeOneByOne(t, member, shards)
	_, err := member.store.replaceLostMember(member, member.slot)
	member.store.Close()
	requireShards(t, reopenMember(t, member.store.options), shards)
	require.ErrorIs(t, err, object.ServiceUnavailable)
}

func TestFormerFileReplacesNoMemberWithUnreadRecords(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		options, shards := newTestOptions(fileSystem), makeShards(0, 2, 40_000)
		member := replaceUnreadableMember(t, options, shards[:1], setBadRange)
		fileSystem.badRange.Store(nil)
		padding := testShard{shards[0].number, 200_000} // It moves the next record beyond the end of the former file.
		for _, shard := range []testShard{padding, shards[1], shards[0]} {
			require.NoError(t, writeShards(member, true, shard))
		}
		offset := findEntry(t, member, shards[1]).offset
		member.store.Close()
		setBadRange(offset, offset+1)
		member = reopenMember(t, options)
		require.NoError(t, member.LoadIndex())
		fillDisk(fileSystem.FS.(*MemoryFS))
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))

		fileSystem.badRange.Store(nil)
		member.store.Close()
		require.NoError(t, readShard(t, reopenMember(t, options), shards[1]))
	})
}
