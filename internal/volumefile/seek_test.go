package volumefile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
)

var (
	hardDisk   = DiskModel{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200 << 20}
	cappedDisk = DiskModel{BytesPerSecond: 100 << 20, OperationsPerSecond: 300}
)

// largeShardSize keeps the headers further apart than maxSpanGap.
const largeShardSize = 320 << 10

func takeUsage(t *testing.T, disk *ModelFS, action string) DiskUsage {
	t.Helper()
	usage := disk.TakeUsage()
	t.Logf("%s: %+v", action, usage)
	return usage
}

// createSealedMember returns the member as a restarted node has it, with empty caches.
func createSealedMember(t *testing.T, shards []testShard) (*Member, *ModelFS) {
	disk := NewModelFS(NewMemoryFS(), hardDisk)
	member := createMember(t, newTestOptions(disk))
	for group := range slices.Chunk(shards, 100) {
		require.NoError(t, writeShards(member, false, group...))
	}
	member.store.Close()
	member = reopenMember(t, newTestOptions(disk))
	disk.TakeUsage()
	return member, disk
}

// listAllShards checks that the pages list exactly the headers of shards.
func listAllShards(t *testing.T, member *Member, shards []testShard) (pageCount int) {
	t.Helper()
	expected := slices.SortedFunc(slices.Values(shards), func(left, right testShard) int { return compareIDs(left.getID(), right.getID()) })
	var after *ChunkID
	for hasMore := true; hasMore; pageCount++ {
		page, err := member.ListShards(after, 4096)
		require.NoError(t, err)
		for _, listed := range page.Shards {
			require.True(t, !listed.IsDamaged && listed.Header.EqualVT(expected[0].getHeader()), "listed %v, expected %+v", listed, expected[0])
			after, expected = new(expected[0].getID()), expected[1:]
		}
		hasMore = page.HasMore
	}
	require.Empty(t, expected)
	return pageCount
}

func TestListingTakesNoSeekPerShard(t *testing.T) {
	t.Run("large shards", func(t *testing.T) {
		shards := makeShards(0, 300, largeShardSize)
		member, disk := createSealedMember(t, shards)
		listAllShards(t, member, shards)
		require.LessOrEqual(t, takeUsage(t, disk, "list").SeekCount, int64(4))

		require.NoError(t, member.DeleteShards(getIDs(shards[:100])))
		added := makeShards(300, 10, largeShardSize)
		require.NoError(t, writeShards(member, true, slices.Concat(added, shards[100:110])...))
		disk.TakeUsage()
		listAllShards(t, member, slices.Concat(shards[100:], added))
		require.LessOrEqual(t, takeUsage(t, disk, "list after changes").SeekCount, int64(1))
	})
	t.Run("small shards", func(t *testing.T) {
		shards := makeShards(0, 4000, 4096)
		member, disk := createSealedMember(t, shards)
		listAllShards(t, member, shards)
		require.LessOrEqual(t, takeUsage(t, disk, "list").SeekCount, int64(5))
	})
	t.Run("open member", func(t *testing.T) {
		disk, shards := NewModelFS(NewMemoryFS(), hardDisk), makeShards(0, 50, largeShardSize)
		member := createMember(t, newTestOptions(disk))
		require.NoError(t, writeShards(member, false, shards...))
		disk.TakeUsage()
		listAllShards(t, member, shards)
		require.Zero(t, takeUsage(t, disk, "list").SeekCount)
	})
}

func TestPageOfAListingReadsOnlyItsPartOfTheHeaderTable(t *testing.T) {
	shards := makeShards(0, 2000, minTabledPayloadSize)
	slices.SortFunc(shards, func(left, right testShard) int { return compareIDs(left.getID(), right.getID()) })
	member, disk := createSealedMember(t, shards)
	var after *ChunkID
	for expected := range slices.Chunk(shards, 50) {
		disk.TakeUsage()
		page, err := member.ListShards(after, len(expected))
		require.NoError(t, err)
		require.Len(t, page.Shards, len(expected))
		for index, shard := range expected {
			require.True(t, page.Shards[index].Header.EqualVT(shard.getHeader()))
		}
		if usage := disk.TakeUsage(); after != nil && page.HasMore {
			require.LessOrEqual(t, usage.TransferredBytes, int64(4*checksumBlockSize))
			require.LessOrEqual(t, usage.SeekCount, int64(3))
		}
		after = new(expected[len(expected)-1].getID())
	}
	require.Greater(t, member.file.footer.pagesOffset-member.file.footer.start, int64(6*checksumBlockSize))
}

// A member of the first release has no table either.
func TestListingWithoutHeaderTableHasBoundedPages(t *testing.T) {
	shards := makeShards(0, 300, largeShardSize)
	member, disk := createSealedMember(t, shards)
	require.NoError(t, member.LoadIndex())
	footer := member.file.footer
	for _, offset := range []int64{footer.start + 3, footer.start + fixedHeaderSize, (footer.start + footer.pagesOffset) / 2} {
		disk.FS.(*MemoryFS).FlipBit(member.path, offset, 0)
		disk.TakeUsage()
		page, err := member.ListShards(nil, 4096)
		require.NoError(t, err)
		require.True(t, page.HasMore)
		require.LessOrEqual(t, takeUsage(t, disk, "one page").SeekCount, int64(maxListingReadCount+1))
		require.Equal(t, 3, listAllShards(t, member, shards))
		require.False(t, getInfo(t, member).IsDamaged)
		disk.FS.(*MemoryFS).FlipBit(member.path, offset, 0)
	}
}

func TestListingOfDamagedMemberVerifiesEveryHeader(t *testing.T) {
	shards := makeShards(0, 10, largeShardSize)
	member, disk := createSealedMember(t, shards)
	for _, shard := range shards[:3] {
		disk.FS.(*MemoryFS).FlipBit(member.path, findEntry(t, member, shard).offset+20, 0)
	}
	require.Error(t, readShard(t, member, shards[0]))
	require.ElementsMatch(t, getIDs(shards[:3]), listDamagedIDs(t, member))
}

func TestRestartLoadsEachMemberOnce(t *testing.T) {
	const memberCount = 40
	disk := NewModelFS(NewMemoryFS(), hardDisk)
	options := newTestOptions(disk)
	options.MaxLoadedMembers = 4
	store, shards := openStore(t, options), makeShards(0, 12, largeShardSize)
	for volumeID := range uint64(memberCount) {
		member, err := store.CreateMember(volumeID, 0, volumeID%2 == 0)
		require.NoError(t, err)
		require.NoError(t, writeShards(member, true, shards[0]))
		require.NoError(t, writeShards(member, true, shards[1:]...))
		require.NoError(t, member.ConfirmRepair(0))
	}
	store.Close()
	store = openStore(t, options)
	disk.TakeUsage()
	for _, member := range store.ListMembers() {
		require.NoError(t, member.LoadTotals())
	}
	require.LessOrEqual(t, takeUsage(t, disk, "load").SeekCount, int64(3*memberCount))
	for _, member := range store.ListMembers() {
		require.NoError(t, member.SealWrites())
		require.EqualValues(t, len(shards), getInfo(t, member).ShardCount)
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	}
	require.Zero(t, takeUsage(t, disk, "compare and reclaim").SeekCount)
}

func TestUnloadedMemberIsStillRewritten(t *testing.T) {
	shards := makeShards(0, 400, 1000)
	member, _ := createSealedMember(t, shards)
	var kept []testShard
	for pair := range slices.Chunk(shards, 2) {
		kept = append(kept, pair[0])
		require.NoError(t, member.DeleteShards(getIDs(pair[1:])))
	}
	require.Eventually(t, member.tryUnload, time.Minute, time.Millisecond)
	require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	size, _ := getFileSize(t, member)
	require.Less(t, size, int64(300_000))
	requireShards(t, member, kept)
}

func TestCheckpointBoundsTheScanAfterACrash(t *testing.T) {
	memory, shards := NewMemoryFS(), makeShards(0, 230, largeShardSize)
	options := newTestOptions(memory)
	options.MaxMemberSize = 256 << 20
	member := createMember(t, options)
	for group := range slices.Chunk(shards, 10) {
		require.NoError(t, writeShards(member, false, group...))
		require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	}
	require.False(t, getInfo(t, member).IsSealed)
	listAllShards(t, member, shards)
	disk := NewModelFS(memory.CloneAfterCrash(nil), hardDisk)
	options.FS = disk
	member = reopenMember(t, options)
	require.NoError(t, member.LoadIndex())
	require.Less(t, takeUsage(t, disk, "recover").SeekCount, int64(60))
	requireShards(t, member, shards)
	listAllShards(t, member, shards)
}

func TestScrubAndRebuildReadSequentially(t *testing.T) {
	for _, size := range []int{4096, 600 << 10, 2 << 20} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			shards := makeShards(0, min(4000, 32<<20/size), size)
			member, disk := createSealedMember(t, shards)
			require.NoError(t, member.LoadIndex())
			disk.TakeUsage()
			require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
			usage := takeUsage(t, disk, "scrub")
			require.LessOrEqual(t, usage.SeekCount, int64(2))
			require.Less(t, usage.TransferredBytes, int64(len(shards)*size*11/10))

			// A rebuild reads in the order of the writes, except among the shards that it has in progress.
			random := rand.New(rand.NewPCG(1, 1))
			for group := range slices.Chunk(shards, min(256, 8<<20/size)) {
				for _, index := range random.Perm(len(group)) {
					member.PrefetchNeighbors(group[index].getID())
					require.NoError(t, readShard(t, member, group[index]))
				}
			}
			// One seek per 512 KiB, and one per index page.
			require.LessOrEqual(t, takeUsage(t, disk, "rebuild").SeekCount, int64(len(shards)*size>>19+2*len(member.file.footer.firstIDs)))
		})
	}
}

func TestRestoreTakesFewSeeks(t *testing.T) {
	shards := makeShards(0, 16, 2<<20)
	member, disk := createSealedMember(t, shards)
	readRange := func(shard testShard, offset, length int) {
		content, err := member.ReadShard(shard.getID(), offset, length)
		require.NoError(t, err)
		content.Release()
	}
	readRange(shards[5], 1<<20, 4096)
	require.LessOrEqual(t, takeUsage(t, disk, "range of an unloaded member").SeekCount, int64(6))
	readRange(shards[9], 1<<20, 4096)
	require.LessOrEqual(t, takeUsage(t, disk, "range").SeekCount, int64(3))
	for _, shard := range shards {
		readRange(shard, 0, 1<<20)
		readRange(shard, 1<<20, 1<<20)
	}
	require.LessOrEqual(t, takeUsage(t, disk, "all shards").SeekCount, int64(2))
}

// discardingFS drops what is written to new files, so that a test can write gigabytes.
type discardingFS struct{ FS }

type discardingFile struct {
	File
	size *atomic.Int64
}

func (f discardingFS) CreateFile(path string) (File, error) {
	file, err := f.FS.CreateFile(path)
	return discardingFile{file, new(atomic.Int64)}, err
}

func (f discardingFile) WriteAt(segments [][]byte, offset int64) error {
	f.size.Store(offset + int64(SumLengths(segments)))
	return nil
}

func (f discardingFile) GetSizeAt(string) (int64, error) { return f.size.Load(), nil }

// measureMixedLoad saturates a disk with 2 MiB shards, and reads 64 KiB from a cold member four times per second.
func measureMixedLoad(t *testing.T, model DiskModel) (writeRate float64, maxReadTime time.Duration) {
	stored := makeShards(0, 4, 2<<20)
	sealed, source := createSealedMember(t, stored)
	sealed.store.Close()
	disk := NewModelFS(discardingFS{source.FS}, model)
	options := newTestOptions(disk)
	options.MaxMemberSize = 1 << 40
	store := openStore(t, options)
	sealed, err := store.GetMember(testVolumeID)
	require.NoError(t, err)
	var writers sync.WaitGroup
	var writtenBytes, shardCount atomic.Int64
	var isStopped atomic.Bool
	payload := buffer.Slice{Bytes: AllocateBlocks(2 << 20)}
	var members []*Member
	for index := range uint64(3) {
		member, err := store.CreateMember(100+index, 0, false)
		require.NoError(t, err)
		members = append(members, member)
	}
	disk.IsDelaying = true
	for index := range 48 {
		writers.Go(func() {
			for results := make(chan error, 1); !isStopped.Load(); {
				header := testShard{int(shardCount.Add(1)), 2 << 20}.getHeader()
				if members[index%3].WriteShard(header, payload, false, func(err error) { results <- err }); <-results == nil {
					writtenBytes.Add(2 << 20)
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	start, startBytes := time.Now(), writtenBytes.Load()
	for index := range 80 {
		time.Sleep(time.Until(start.Add(time.Duration(index) * 251 * time.Millisecond)))
		if index%4 == 0 {
			sealed.tryUnload()
		}
		disk.TakeUsage()
		readStart := time.Now()
		store.BeginClientRead()
		content, err := sealed.ReadShard(stored[index%4].getID(), 1<<20, 64<<10)
		store.EndClientRead()
		require.NoError(t, err)
		content.Release()
		maxReadTime = max(maxReadTime, time.Since(readStart))
	}
	writeRate = float64(writtenBytes.Load()-startBytes) / time.Since(start).Seconds()
	isStopped.Store(true)
	writers.Wait()
	synctest.Wait()
	disk.IsDelaying = false
	t.Logf("%.1f MiB/s written; the slowest read took %v", writeRate/(1<<20), maxReadTime)
	return writeRate, maxReadTime
}

func TestSaturatedSlowDiskServesReadsAndKeepsItsBandwidth(t *testing.T) {
	for name, test := range map[string]struct {
		model    DiskModel
		minShare float64
	}{"capped": {cappedDisk, 0.7}, "hard disk": {hardDisk, 0.5}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				writeRate, maxReadTime := measureMixedLoad(t, test.model)
				require.Greater(t, writeRate, test.minShare*float64(test.model.BytesPerSecond))
				require.Less(t, maxReadTime, 250*time.Millisecond)
			})
		})
	}
}

func TestPacedWritesReadBackAndDoNotStarve(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, options Options) {
		member := createMember(t, options)
		member.store.pacer.mebibyteTime.Store(int64(time.Hour))
		member.store.BeginClientRead()
		shards := slices.Concat(makeShards(0, 3, 3<<20+5), makeShards(3, 500, 5000), makeShards(600, 2, 7<<20))
		require.NoError(t, writeShards(member, false, shards...))
		member.store.Close()
		requireShards(t, reopenMember(t, options), shards)
	})
}
