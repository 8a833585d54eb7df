package volumefile

import (
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// openHookFS calls beforeOpen, if set, whenever a file is opened.
type openHookFS struct {
	FS
	beforeOpen func()
}

func (f *openHookFS) OpenFile(path string) (File, error) {
	if f.beforeOpen != nil {
		f.beforeOpen()
	}
	return f.FS.OpenFile(path)
}

func isAnyGoroutineBlockedIn(function string) bool {
	stacks := make([]byte, 1<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, function) {
			return true
		}
	}
	return false
}

func TestSummaryDuringAReloadDescribesTheNewFile(t *testing.T) {
	fileSystem := &openHookFS{FS: NewMemoryFS()}
	member := createMember(t, newTestOptions(fileSystem))
	older := readFile(t, fileSystem, member.path)
	require.NoError(t, writeShards(member, false, makeShards(0, 5, 100)...))
	require.NoError(t, sealWithFooter(member))
	overwriteFile(t, fileSystem, member.path, older)

	infos := make(chan *pb.MemberInfo, 1)
	fileSystem.beforeOpen = sync.OnceFunc(func() {
		go func() {
			info, _ := member.GetInfo()
			infos <- info
		}()
		for len(infos) == 0 && !isAnyGoroutineBlockedIn("(*Member).GetInfo") {
			runtime.Gosched()
		}
	})
	require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
	info := <-infos
	require.Zero(t, info.GetShardCount())
	require.True(t, info.GetIsDamaged())
}

func TestReplacedFileIsNoticedInsteadOfBeingUnloaded(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	older := readFile(t, fileSystem, member.path)
	require.NoError(t, writeShards(member, false, makeShards(0, 5, 100)...))
	member.store.Close()
	member = reopenMember(t, member.store.options)
	require.NoError(t, member.LoadIndex())
	overwriteFile(t, fileSystem, member.path, older)
	member.tryUnload()
	require.True(t, getInfo(t, member).IsDamaged)
}

// A rewrite can move a chunk to the former offset of another chunk of the same write.
func TestOlderCopyWrittenInPlaceNeverSuppliesAnotherChunk(t *testing.T) {
	options := newTestOptions(OSFS{})
	options.Directory = t.TempDir()
	member, shard := createMember(t, options), testShard{1, 100_000}
	var ids [2]ChunkID
	for index := range ids {
		header, result := shard.getHeader(), make(chan error, 1)
		header.Chunk.ChunkIndex = uint32(index + 1)
		member.WriteShard(header, testShard{index, shard.size}.getContent().GetSlice(), false, func(err error) { result <- err })
		require.NoError(t, <-result)
		ids[index], _ = getChunkID(header)
	}
	older := readFile(t, options.FS, member.path)
	require.NoError(t, member.DeleteShards(ids[:1]))
	require.NoError(t, member.rewriteFile(t.Context(), skipThrottle))
	require.NoError(t, os.WriteFile(member.path, older, 0o600))

	_, err := member.ReadShard(ids[1], 0, 0)
	require.ErrorIs(t, err, object.ShardDamaged)
	requireReported(t, member)
}

func TestBitRotInTheLastBatchBeforeACrashIsReported(t *testing.T) {
	for name, distance := range map[string]int64{"header": fixedHeaderSize, "payload": 9000} {
		t.Run(name, func(t *testing.T) {
			fileSystem := NewMemoryFS()
			member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 3, 10_000)
			require.NoError(t, writeShards(member, false, shards...))
			image := fileSystem.CloneAfterCrash(nil)
			image.FlipBit(member.path, findEntry(t, member, shards[1]).offset+distance, 0)
			member = reopenMember(t, newTestOptions(image))
			require.True(t, getInfo(t, member).IsDamaged)
			if name == "payload" {
				require.Equal(t, getIDs(shards[1:2]), listDamagedIDs(t, member))
			}
			require.NoError(t, writeShards(member, true, shards[1]))
			requireShards(t, member, shards)
		})
	}
}
