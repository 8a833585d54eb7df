package volumefile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// createSparseMember returns a sealed member that has lost every second shard, on a disk with availableSize bytes left.
func createSparseMember(t *testing.T, fileSystem *MemoryFS, availableSize int64) (member *Member, kept []testShard) {
	member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 400, 1500)
	require.NoError(t, writeShards(member, false, shards...))
	require.NoError(t, sealWithFooter(member))
	var deleted []testShard
	for index := 0; index < len(shards); index += 2 {
		kept, deleted = append(kept, shards[index]), append(deleted, shards[index+1])
	}
	require.NoError(t, member.DeleteShards(getIDs(deleted)))
	require.NoError(t, sealWithFooter(member))
	capacity, available, err := fileSystem.GetSpace("/")
	require.NoError(t, err)
	fileSystem.SetCapacity(capacity - available + availableSize)
	return member, kept
}

func TestScatteredDeletionsFreeSpaceWithoutRoomForARewrite(t *testing.T) {
	fileSystem := NewMemoryFS()
	member, kept := createSparseMember(t, fileSystem, 128<<10)
	recorder := recordCrashes(fileSystem, nil, 1)
	require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	fileSystem.SetInterceptor(nil)
	size, allocated := getFileSize(t, member)
	require.Less(t, allocated, int64(420_000))
	requireShards(t, member, kept)

	member.markGarbage()
	fillDisk(fileSystem)
	capacity, _, _ := fileSystem.GetSpace("/")
	fileSystem.SetCapacity(capacity + 128<<10)
	require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	laterSize, _ := getFileSize(t, member)
	require.Equal(t, size, laterSize, "the member is compacted once")

	for _, image := range recorder.images {
		for _, useFooter := range []bool{true, false} {
			recovered := reopenMember(t, newTestOptions(image.fileSystem.CloneAfterCrash(nil)))
			recovered.commitMutex.Lock()
			require.NoError(t, recovered.reloadFile(useFooter))
			recovered.commitMutex.Unlock()
			if useFooter || !getInfo(t, recovered).IsDamaged {
				requireShards(t, recovered, kept)
			}
			for _, shard := range kept {
				require.NoError(t, readShard(t, recovered, shard))
			}
		}
	}
}

func TestRewriteRunsOnceTheDiskHasSpace(t *testing.T) {
	fileSystem := NewMemoryFS()
	member, kept := createSparseMember(t, fileSystem, 0)
	for range 2 {
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	}
	fileSystem.SetCapacity(1 << 30)
	require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	size, _ := getFileSize(t, member)
	require.Less(t, size, int64(420_000))
	requireShards(t, member, kept)
}

func TestReclaimingLeavesTheSpaceOfClients(t *testing.T) {
	const capacity, headroom = 64 << 20, 256 << 10
	const reserve = capacity / 100 * (100 - object.FullDiskPercent)
	fileSystem := NewMemoryFS()
	member, kept := createSparseMember(t, fileSystem, 0)
	usedSize, _, _ := fileSystem.GetSpace("/")
	fileSystem.SetCapacity(capacity)
	filler, err := fileSystem.CreateFile("/filler")
	require.NoError(t, err)
	require.NoError(t, filler.WriteAt([][]byte{AllocateBlocks(int(capacity - usedSize - reserve - headroom))}, 0))
	require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	size, allocated := getFileSize(t, member)
	require.Greater(t, size, int64(2*420_000), "the member is compacted in place")
	require.Less(t, allocated, int64(420_000))
	requireShards(t, member, kept)
}
