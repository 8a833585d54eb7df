package volumefile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

func runOnEachFS(t *testing.T, test func(*testing.T, Options)) {
	t.Run("memory", func(t *testing.T) { test(t, newTestOptions(NewMemoryFS())) })
	t.Run("disk", func(t *testing.T) {
		options := newTestOptions(OSFS{})
		options.Directory = t.TempDir()
		test(t, options)
	})
}

func TestRangesOfEverySizeReadBackOpenSealedAndReopened(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, options Options) {
		var shards []testShard
		for number, size := range []int{0, 1, 4096, checksumBlockSize, checksumBlockSize + 1, alignedPayloadSize - 1, alignedPayloadSize,
			1<<20 + 5, object.MaxStoredChunkSize} {
			shards = append(shards, testShard{number, size})
		}
		random := rand.New(rand.NewPCG(1, 1))
		checkMember := func(member *Member) {
			requireShards(t, member, shards)
			for _, shard := range shards[1:] {
				expected := shard.getContent().Bytes
				for range 10 {
					offset := random.IntN(shard.size)
					length := 1 + random.IntN(min(shard.size-offset, 100_000))
					actual, err := member.ReadShard(shard.getID(), offset, length)
					require.NoError(t, err)
					require.Equal(t, expected[offset:offset+length], actual.Bytes)
				}
				_, err := member.ReadShard(shard.getID(), 1, shard.size)
				require.ErrorIs(t, err, object.InvalidArgument)
			}
			require.ErrorIs(t, readShard(t, member, testShard{99, 1}), object.NoSuchShard)
		}
		member := createMember(t, options)
		require.NoError(t, writeShards(member, false, shards...))
		checkMember(member)
		require.NoError(t, sealWithFooter(member))
		checkMember(member)
		member.store.Close()
		checkMember(reopenMember(t, options))
	})
}

func TestBatchUsesOneWriteAndOneSync(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	var operations []Operation
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		operations = append(operations, operation)
		return nil
	})
	require.NoError(t, writeShards(member, false, makeShards(0, 500, 4096)...))
	fileSystem.SetInterceptor(nil)
	require.Equal(t, []Operation{OperationWrite, OperationSync}, operations)
	size, _ := getFileSize(t, member)
	require.Less(t, size, int64(500*4096*103/100+2*BlockSize))
}

func TestListingMergesFooterAndLaterChanges(t *testing.T) {
	member := createMember(t, newTestOptions(NewMemoryFS()))
	shards := makeShards(0, 3000, 10)
	checkListing := func(expected []testShard, limit int) {
		expected = slices.SortedFunc(slices.Values(expected), func(left, right testShard) int { return compareIDs(left.getID(), right.getID()) })
		var after *ChunkID
		for page := range slices.Chunk(expected, limit) {
			response, err := member.ListShards(after, limit)
			require.NoError(t, err)
			require.Len(t, response.Shards, len(page))
			for index, shard := range page {
				require.True(t, shard.getHeader().EqualVT(response.Shards[index].Header))
			}
			after = new(page[len(page)-1].getID())
			require.Equal(t, *after != expected[len(expected)-1].getID(), response.HasMore)
		}
	}
	require.NoError(t, writeShards(member, false, shards[:2500]...))
	checkListing(shards[:2500], 2000)
	require.NoError(t, sealWithFooter(member))
	require.NoError(t, writeShards(member, true, shards[2400:]...))
	require.NoError(t, member.DeleteShards(getIDs(shards[:300])))
	for _, limit := range []int{13, 127, 2700, 5000} {
		checkListing(shards[300:], limit)
	}
}

// Repair lists a member right after sealing it. A write that was accepted before must be in
// that list, and no later write may succeed.
func TestSealWaitsForAcceptedWrites(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	isSyncing, resume := make(chan struct{}, 16), make(chan struct{})
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		if operation == OperationSync {
			isSyncing <- struct{}{}
			<-resume
		}
		return nil
	})
	shards := makeShards(0, 3, 100)
	results := make(chan error, 3)
	startWrite := func(shard testShard) {
		member.WriteShard(shard.getHeader(), shard.getContent().GetSlice(), false, func(err error) { results <- err })
	}
	startWrite(shards[0])
	<-isSyncing
	startWrite(shards[1])
	sealed := make(chan error)
	go func() { sealed <- member.SealWrites() }()
	require.Eventually(t, func() bool { return getInfo(t, member).IsSealed }, time.Minute, time.Millisecond)
	startWrite(shards[2])
	require.ErrorIs(t, <-results, object.MemberSealed)
	require.ErrorIs(t, readShard(t, member, shards[0]), object.NoSuchShard, "a shard is invisible before its sync")
	require.Positive(t, member.store.GetCommitAge())
	close(resume)
	require.NoError(t, <-sealed)
	requireShards(t, member, shards[:2])
}

func TestMemberNeverReopensForClientWrites(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	again, err := member.store.CreateMember(testVolumeID, 2, false)
	require.NoError(t, err)
	require.Same(t, member, again)
	_, err = member.store.CreateMember(testVolumeID, 1, false)
	require.ErrorIs(t, err, object.Conflict)

	restarted := reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil)))
	require.ErrorIs(t, writeShards(restarted, false, testShard{1, 1}), object.MemberSealed)
	_, err = restarted.store.CreateMember(testVolumeID, 2, false)
	require.ErrorIs(t, err, object.MemberSealed)
	for expected, listed := range map[bool]*Member{true: member, false: restarted} {
		response, err := listed.ListShards(nil, 1)
		require.NoError(t, err)
		require.Equal(t, expected, response.HasFullHistory)
		require.Equal(t, expected, getInfo(t, listed).HasFullHistory)
	}
}

func TestFullMemberSealsItself(t *testing.T) {
	options := newTestOptions(NewMemoryFS())
	options.MaxMemberSize = 1 << 20
	member := createMember(t, options)
	var accepted []testShard
	for number := 0; ; number++ {
		if err := writeShards(member, false, testShard{number, 5000}); err != nil {
			require.ErrorIs(t, err, object.MemberSealed)
			break
		}
		accepted = append(accepted, testShard{number, 5000})
	}
	require.NoError(t, sealWithFooter(member))
	size, _ := getFileSize(t, member)
	require.InDelta(t, options.MaxMemberSize-32<<10, size, 32<<10)
	requireShards(t, member, accepted)
}

func TestQueueLimitGivesSlowDown(t *testing.T) {
	options := newTestOptions(NewMemoryFS())
	options.MaxQueuedBytes = 100_000
	member := createMember(t, options)
	require.ErrorIs(t, writeShards(member, false, makeShards(0, 10, 30_000)...), object.SlowDown)
	require.NoError(t, writeShards(member, false, makeShards(3, 3, 30_000)...))
	requireShards(t, member, makeShards(0, 6, 30_000))
}

func TestInvalidShardIsRefused(t *testing.T) {
	member := createMember(t, newTestOptions(NewMemoryFS()))
	require.ErrorIs(t, writeShards(member, false, testShard{1, object.MaxStoredChunkSize + 1}), object.InvalidArgument)
	var err error
	member.WriteShard(nil, buffer.Slice{}, false, func(result error) { err = result })
	require.ErrorIs(t, err, object.InvalidArgument)
	requireShards(t, member, nil)
}

func TestExhaustedFileSystemLosesNothing(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	shards := makeShards(0, 10, 50_000)
	require.NoError(t, writeShards(member, false, shards...))
	fileSystem.SetCapacity(700_000)
	require.ErrorIs(t, writeShards(member, false, makeShards(10, 10, 50_000)...), object.StorageFull)
	require.NoError(t, member.store.GetFailure())
	require.NoError(t, member.DeleteShards(getIDs(shards[:1])))
	requireShards(t, member, shards[1:])
	requireShards(t, reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil))), shards[1:])
}

// After a failed sync the kernel may have dropped the data, and a second sync may succeed.
func TestFailedSyncIsNeverRetried(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		if operation == OperationSync {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, writeShards(member, false, testShard{1, 100}), object.NoSuchDisk)
	fileSystem.SetInterceptor(nil)
	require.ErrorIs(t, writeShards(member, false, testShard{2, 100}), object.NoSuchDisk)
	requireShards(t, member, nil)
}

func TestLoadedMembersAreBounded(t *testing.T) {
	fileSystem := NewMemoryFS()
	options := newTestOptions(fileSystem)
	options.MaxLoadedMembers = 8
	store := openStore(t, options)
	for number := range 300 {
		member, err := store.CreateMember(uint64(number), 0, false)
		require.NoError(t, err)
		require.NoError(t, writeShards(member, false, testShard{number, 100}))
		require.NoError(t, sealWithFooter(member))
	}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for number, member := range store.ListMembers() {
				assert.NoError(t, readShard(t, member, testShard{number, 100}))
			}
		})
	}
	readers.Wait()
	for _, member := range store.ListMembers() {
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	}
	require.LessOrEqual(t, fileSystem.GetOpenFileCount(), 8)

	var readCount atomic.Int64
	fileSystem.SetInterceptor(func(Operation, string) error { readCount.Add(1); return nil })
	for _, member := range store.ListMembers() {
		require.EqualValues(t, 1, getInfo(t, member).ShardCount)
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	}
	require.Zero(t, readCount.Load(), "idle members need no disk access")
	store.Close()
	require.Zero(t, fileSystem.GetOpenFileCount())
}

func TestRemovedMemberStaysRemoved(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, writeShards(member, false, testShard{1, 100}))
	require.NoError(t, member.store.RemoveMember(testVolumeID))
	require.NoError(t, member.store.RemoveMember(testVolumeID))
	require.ErrorIs(t, readShard(t, member, testShard{1, 100}), object.NoSuchMember)
	require.ErrorIs(t, writeShards(member, true, testShard{1, 100}), object.NoSuchMember)
	require.Empty(t, openStore(t, newTestOptions(fileSystem.CloneAfterCrash(nil))).ListMembers())
}

func TestScrubFindsAnUnlinkedFile(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	shards := makeShards(0, 1, 100)
	require.NoError(t, writeShards(member, false, shards...))
	require.NoError(t, fileSystem.RemoveFile(member.path))
	require.ErrorIs(t, member.ScrubShards(t.Context(), skipThrottle), object.NoSuchMember)
	require.Equal(t, []uint64{testVolumeID}, member.store.GetSummary().DamagedVolumeIDs)
	_, err := member.GetInfo()
	require.ErrorIs(t, err, object.NoSuchMember)

	member, err = member.store.CreateMember(testVolumeID, 2, true)
	require.NoError(t, err)
	require.NoError(t, writeShards(member, true, shards...))
	requireReported(t, member)
	require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
	requireShards(t, member, shards)
	require.Empty(t, member.store.GetSummary().DamagedVolumeIDs)
}

func TestHolePunchingReturnsAdjacentSmallShards(t *testing.T) {
	options := newTestOptions(NewMemoryFS())
	options.IdleDelay = time.Hour // No rewrite.
	member := createMember(t, options)
	shards := makeShards(0, 1000, 4096)
	for group := range slices.Chunk(shards, 7) {
		require.NoError(t, writeShards(member, false, group...))
	}
	deleted := getIDs(shards[:900])
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(deleted), func(i, j int) { deleted[i], deleted[j] = deleted[j], deleted[i] })
	for group := range slices.Chunk(deleted, 300) {
		require.NoError(t, member.DeleteShards(group))
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	}
	size, allocated := getFileSize(t, member)
	require.Greater(t, size, int64(1000*4096))
	require.Less(t, allocated, int64(130*4096))
	requireShards(t, member, shards[900:])
}

// The scrubber has listed shards that are deleted and deallocated before it reads them. A warning
// would make the operator replace a healthy disk.
func TestShardsDeletedDuringScrubCauseNoWarning(t *testing.T) {
	var log strings.Builder
	options := newTestOptions(NewMemoryFS())
	options.IdleDelay, options.Logger = time.Hour, slog.New(slog.NewTextHandler(&log, nil))
	member, shards := createMember(t, options), makeShards(0, 1000, 4096)
	require.NoError(t, writeShards(member, false, shards...))
	require.NoError(t, member.ScrubShards(t.Context(), func(ctx context.Context, _ int64) error {
		return errors.Join(member.DeleteShards(getIDs(shards)), member.ReclaimSpace(ctx, skipThrottle))
	}))
	require.Empty(t, log.String())
}

func TestRewriteReturnsScatteredSmallShards(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", isSealed), func(t *testing.T) {
			runOnEachFS(t, func(t *testing.T, options Options) {
				member := createMember(t, options)
				kept, deleted := makeShards(0, 1000, 4096), makeShards(1000, 1000, 4096)
				var interleaved []testShard
				for index := range kept {
					interleaved = append(interleaved, kept[index], deleted[index])
				}
				require.NoError(t, writeShards(member, false, interleaved...))
				if isSealed {
					require.NoError(t, member.SealWrites())
				}
				require.NoError(t, member.DeleteShards(getIDs(deleted)))
				require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
				_, allocated := getFileSize(t, member)
				require.Less(t, allocated, int64(1000*4096*105/100))
				require.NoError(t, writeShards(member, isSealed, deleted[0]))
				member.store.Close()
				requireShards(t, reopenMember(t, options), append(kept, deleted[0]))
			})
		})
	}
}

// A read fails on a deallocated record, and reports that after a rewrite has put the shard at the same offset of a new file.
func TestFailureInAFormerFileIsNotDamage(t *testing.T) {
	member := createMember(t, newTestOptions(NewMemoryFS()))
	shards := makeShards(0, 3, 20_000)
	require.NoError(t, writeShards(member, false, shards...))
	replaceAndRewrite := func() entry {
		require.NoError(t, writeShards(member, true, shards[2]))
		require.NoError(t, member.rewriteFile(t.Context(), skipThrottle))
		return findEntry(t, member, shards[2])
	}
	failed := replaceAndRewrite()
	generation := member.generation.Load()
	require.Equal(t, failed, replaceAndRewrite())
	member.markDamaged(generation, []entry{failed})
	require.NoError(t, member.commitMarks(nil, []entry{failed}, generation))
	requireShards(t, member, shards)

	// The file is replaced while the mark is queued.
	member.commitMutex.Lock()
	generation, result := member.generation.Load(), make(chan error)
	go func() { result <- member.commitMarks(nil, []entry{failed}, generation) }()
	require.Eventually(t, func() bool {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		return len(member.queue) > 0
	}, time.Minute, time.Millisecond)
	member.beginGeneration()
	member.commitMutex.Unlock()
	require.NoError(t, <-result)
	requireShards(t, member, shards)
}

// Reads, scrubs and rewrites race with deletions and replacements, which deallocate the bytes that
// they are about to read. None may take that for damage.
func TestConcurrentChangesAreNotDamage(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, options Options) {
		member := createMember(t, options)
		stable := makeShards(0, 20, 20_000)
		require.NoError(t, writeShards(member, false, stable...))
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for _, work := range []func() error{
			func() error { return readShard(t, member, stable[rand.IntN(3)]) },
			func() error { _, err := member.ListShards(nil, 100); return err },
			func() error { return member.ScrubShards(ctx, skipThrottle) },
			func() error { return member.ReclaimSpace(ctx, skipThrottle) },
		} {
			workers.Go(func() {
				for ctx.Err() == nil && assert.NoError(t, work()) {
					time.Sleep(50 * time.Microsecond)
				}
			})
		}
		for round := range 100 {
			temporary := makeShards(100+5*round, 5, 30_000)
			assert.NoError(t, writeShards(member, true, append(temporary, stable[round%3])...))
			assert.NoError(t, member.DeleteShards(getIDs(temporary)))
			if round == 50 {
				assert.NoError(t, member.SealWrites())
			}
		}
		cancel()
		workers.Wait()
		requireShards(t, member, stable)
		member.store.Close()
		requireShards(t, reopenMember(t, options), stable)
	})
}

func TestOnlyLargeShardsFillAMemberBeyondEightGibibytes(t *testing.T) {
	store := openStore(t, newTestOptions(NewMemoryFS()))
	for shardSize, expectedSize := range map[int64]int64{1 << 10: 2 << 30, 64 << 10: 8 << 30, 512 << 10: 16 << 30, 2 << 20: 64 << 30, 8 << 20: 64 << 30} {
		shardCount := int64(1)
		for !store.isMemberFull(shardCount, shardCount*shardSize) {
			shardCount++
		}
		require.InEpsilon(t, expectedSize, shardCount*shardSize, 0.04, "shards of %d bytes", shardSize)
	}
}
