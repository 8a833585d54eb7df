package volumefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// badRange fails the reads that touch [start, end) with err. io.EOF stands for a short read without an error.
type badRange struct {
	start, end int64
	err        error
}

// faultyFS has the same bad range in every file, and allocates space in multiples of allocationUnit.
type faultyFS struct {
	FS
	badRange       atomic.Pointer[badRange]
	allocationUnit int64
	createCount    int
}

func (f *faultyFS) wrapFile(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return faultyFile{file, f}, nil
}

func (f *faultyFS) OpenFile(path string) (File, error) { return f.wrapFile(f.FS.OpenFile(path)) }

func (f *faultyFS) CreateFile(path string) (File, error) {
	f.createCount++
	return f.wrapFile(f.FS.CreateFile(path))
}

type faultyFile struct {
	File
	fileSystem *faultyFS
}

func (f faultyFile) findBadRange(offset int64, size int) *badRange {
	if bad := f.fileSystem.badRange.Load(); bad != nil && offset < bad.end && offset+int64(size) > bad.start {
		return bad
	}
	return nil
}

func (f faultyFile) ReadAt(destination []byte, offset int64) (int, error) {
	if bad := f.findBadRange(offset, len(destination)); bad != nil {
		return 0, bad.err
	}
	return f.File.ReadAt(destination, offset)
}

func (f faultyFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	switch bad := f.findBadRange(offset, len(destination)); {
	case bad == nil:
		return f.File.ReadDirectAt(destination, offset)
	case errors.Is(bad.err, io.EOF):
		return f.File.ReadDirectAt(destination[:max(0, bad.start-offset)], offset)
	default:
		return 0, bad.err
	}
}

func (f faultyFile) GetSize() (size, allocated int64, err error) {
	size, allocated, err = f.File.GetSize()
	unit := max(1, f.fileSystem.allocationUnit)
	return size, (allocated + unit - 1) / unit * unit, err
}

var readErrors = []error{syscall.ENODATA, syscall.EIO, syscall.EILSEQ, syscall.EBADMSG, syscall.EUCLEAN, syscall.EREMOTEIO, io.EOF}

func runWithEachReadError(t *testing.T, test func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64))) {
	for _, readErr := range readErrors {
		t.Run(readErr.Error(), func(t *testing.T) {
			t.Parallel()
			fileSystem := &faultyFS{FS: NewMemoryFS()}
			test(t, fileSystem, func(start, end int64) { fileSystem.badRange.Store(&badRange{alignDown(start), alignUp(end), readErr}) })
		})
	}
}

func listDamagedIDs(t *testing.T, member *Member) (ids []ChunkID) {
	t.Helper()
	response, err := member.ListShards(nil, 10_000)
	require.NoError(t, err)
	for _, shard := range response.Shards {
		if id, err := getChunkID(shard.Header); err == nil && shard.IsDamaged {
			ids = append(ids, id)
		}
	}
	return ids
}

func requireReported(t *testing.T, member *Member) {
	t.Helper()
	require.NoError(t, member.store.GetFailure())
	require.Equal(t, []uint64{testVolumeID}, member.store.GetSummary().DamagedVolumeIDs)
}

func writeOneByOne(t *testing.T, member *Member, shards []testShard) {
	for _, shard := range shards {
		require.NoError(t, writeShards(member, false, shard))
	}
}

func TestScrubMarksExactlyTheShardsOnBadSectors(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 60, 50_000)
		writeOneByOne(t, member, shards)
		// The range has more blocks than a recovery tolerates, and a flipped bit follows it.
		setBadRange(findEntry(t, member, shards[10]).offset+20_000, findEntry(t, member, shards[39]).offset+20_000)
		fileSystem.FS.(*MemoryFS).FlipBit(member.path, findEntry(t, member, shards[55]).getPayloadOffset(), 0)
		require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
		requireReported(t, member)
		fileSystem.badRange.Store(nil)
		require.ElementsMatch(t, getIDs(slices.Concat(shards[10:40], shards[55:56])), listDamagedIDs(t, member))
	})
}

func TestBadSectorIsDamageOnEveryReadPath(t *testing.T) {
	paths := map[string]func(*testing.T, *Member, []testShard){
		"read": func(t *testing.T, member *Member, shards []testShard) {
			require.ErrorIs(t, readShard(t, member, shards[3]), object.ShardDamaged)
		},
		"inventory": func(t *testing.T, member *Member, shards []testShard) {
			require.Equal(t, getIDs(shards[3:4]), listDamagedIDs(t, member))
		},
		"rewrite": func(t *testing.T, member *Member, _ []testShard) {
			require.ErrorContains(t, member.rewriteFile(t.Context(), skipThrottle), "the copy has totals")
		},
	}
	for name, readMember := range paths {
		t.Run(name, func(t *testing.T) {
			runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
				member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 8, 10_000)
				writeOneByOne(t, member, shards)
				offset := findEntry(t, member, shards[3]).offset
				setBadRange(offset, offset+1)
				readMember(t, member, shards)
				requireReported(t, member)
				require.NoError(t, writeShards(member, true, shards[3]))
				requireShards(t, member, shards)
			})
		})
	}
}

func TestRecoverySkipsBadSectorsInIndexPagesAndRecords(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		options := newTestOptions(fileSystem)
		member, shards := createMember(t, options), makeShards(0, 8, 10_000)
		writeOneByOne(t, member, shards)
		require.NoError(t, sealWithFooter(member))
		offset := findEntry(t, member, shards[7]).offset
		setBadRange(member.file.footer.pagesOffset, member.file.footer.pagesOffset+1)
		requireShards(t, member, shards)

		member.store.Close()
		member = reopenMember(t, options)
		require.NoError(t, member.LoadIndex())
		setBadRange(offset, member.file.footer.offset)
		require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
		requireReported(t, member)
		require.NoError(t, writeShards(member, true, shards[7]))
		requireShards(t, member, shards)
	})
}

func TestHarmlessReadErrorIsNoDamage(t *testing.T) {
	fileSystem := &faultyFS{FS: NewMemoryFS()}
	member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 3, 100)
	writeOneByOne(t, member, shards)
	fileSystem.badRange.Store(&badRange{0, 1 << 30, syscall.ENOMEM})
	require.ErrorIs(t, readShard(t, member, shards[0]), syscall.ENOMEM)
	require.ErrorIs(t, member.ScrubShards(t.Context(), skipThrottle), syscall.ENOMEM)
	fileSystem.badRange.Store(nil)
	requireShards(t, member, shards)
}

func TestChangedFileIsNoticedByEveryOperation(t *testing.T) {
	changes := map[string]func(path string, older []byte) error{
		"replaced by rename": func(path string, older []byte) error {
			return errors.Join(os.WriteFile(path+".tmp", older, 0o600), os.Rename(path+".tmp", path))
		},
		"moved away": func(path string, older []byte) error {
			return errors.Join(os.Rename(path, path+".bak"), os.WriteFile(path, older, 0o600))
		},
		"overwritten": func(path string, older []byte) error { return os.WriteFile(path, older, 0o600) },
		"truncated":   func(path string, older []byte) error { return os.Truncate(path, int64(len(older))+100) },
		"emptied":     func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"deleted":     func(path string, _ []byte) error { return os.Remove(path) },
	}
	shards, added := makeShards(0, 6, 5000), testShard{10, 5000}
	operations := map[string]func(*testing.T, *Member){
		"scrub":     func(t *testing.T, member *Member) { _ = member.ScrubShards(t.Context(), skipThrottle) },
		"read":      func(t *testing.T, member *Member) { _ = readShard(t, member, shards[0]) },
		"summary":   func(_ *testing.T, member *Member) { _, _ = member.GetInfo() },
		"inventory": func(_ *testing.T, member *Member) { _, _ = member.ListShards(nil, 1) },
		"seal":      func(_ *testing.T, member *Member) { _ = sealWithFooter(member) },
		"append": func(t *testing.T, member *Member) {
			if writeShards(member, false, added) == nil {
				require.NoError(t, readShard(t, reopenMember(t, member.store.options), added), "the acknowledged shard is at the path")
			}
		},
	}
	for changeName, changeFile := range changes {
		for operationName, useMember := range operations {
			t.Run(changeName+"/"+operationName, func(t *testing.T) {
				t.Parallel()
				options := newTestOptions(OSFS{})
				options.Directory = t.TempDir()
				member := createMember(t, options)
				require.NoError(t, writeShards(member, false, shards[:3]...))
				older := readFile(t, options.FS, member.path)
				require.NoError(t, writeShards(member, false, shards[3:]...))
				require.NoError(t, changeFile(member.path, older))
				useMember(t, member)
				requireReported(t, member)
				require.Empty(t, member.store.GetSummary().OpenVolumeIDs)
				listed, _ := member.ListShards(nil, 1)
				require.False(t, listed.GetHasFullHistory())
			})
		}
	}
}

func TestIdenticalReplacementIsNoDamage(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, options Options) {
		member, shards := createMember(t, options), makeShards(0, 6, 5000)
		require.NoError(t, writeShards(member, false, shards[:3]...))
		overwriteFile(t, options.FS, member.path+".tmp", readFile(t, options.FS, member.path))
		require.NoError(t, options.FS.RenameFile(member.path+".tmp", member.path))
		require.NoError(t, writeShards(member, true, shards[3:]...))
		requireShards(t, member, shards)
		member.store.Close()
		requireShards(t, reopenMember(t, options), shards)
	})
}

func TestLossDuringARepairIsNotConfirmedByIt(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, writeShards(member, false, makeShards(0, 3, 5000)...))
	lossCount := getInfo(t, member).LossCount
	overwriteFile(t, fileSystem, member.path, nil)
	require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
	require.NoError(t, member.ConfirmRepair(lossCount))
	requireReported(t, member)
}

// The footer lists a shard whose blocks are deallocated, and only the damaged record says why.
func TestDamagedDeletionRecordLeavesNoEntryWithoutAHeader(t *testing.T) {
	for _, isLastBatch := range []bool{false, true} {
		fileSystem := NewMemoryFS()
		options := newTestOptions(fileSystem)
		member, shards := createMember(t, options), makeShards(0, 40, 50_000)
		writeOneByOne(t, member, shards)
		require.NoError(t, sealWithFooter(member))
		recordOffset := member.file.end
		require.NoError(t, member.DeleteShards(getIDs(shards[:1])))
		require.NoError(t, member.file.punchHoles())
		if !isLastBatch {
			require.NoError(t, writeShards(member, true, shards[1]))
		}
		member.store.Close()
		fileSystem.FlipBit(member.path, recordOffset+fixedHeaderSize+4, 0)
		requireShards(t, reopenMember(t, options), shards[1:])
	}
}

// An unreadable last batch looks like a torn write, so a load would keep the footer's entry of the deleted shard.
func TestScrubReplacesAnUnreadableDeletionRecord(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		options := newTestOptions(fileSystem)
		member, shards := createMember(t, options), makeShards(0, 40, 50_000)
		writeOneByOne(t, member, shards)
		require.NoError(t, sealWithFooter(member))
		recordOffset := member.file.end
		require.NoError(t, member.DeleteShards(getIDs(shards[:1])))
		require.NoError(t, member.file.punchHoles())
		setBadRange(recordOffset, member.file.end)
		require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
		member.store.Close()
		requireShards(t, reopenMember(t, options), shards[1:])
	})
}

func fillDisk(fileSystem *MemoryFS) {
	capacity, available, _ := fileSystem.GetSpace("/")
	fileSystem.SetCapacity(capacity - available)
}

func TestFullDiskReportsDamage(t *testing.T) {
	fileSystem := NewMemoryFS()
	options := newTestOptions(fileSystem)
	member, shards := createMember(t, options), makeShards(0, 5, 5000)
	writeOneByOne(t, member, shards)
	fillDisk(fileSystem)
	fileSystem.FlipBit(member.path, findEntry(t, member, shards[2]).getPayloadOffset(), 0)
	require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
	requireReported(t, member)
	require.False(t, member.tryUnload(), "the mark is in memory only")

	fileSystem.SetCapacity(1 << 30)
	require.NoError(t, writeShards(member, true, shards[2]))
	requireShards(t, member, shards)
	requireShards(t, reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil))), shards)
}

func TestDeletionFreesSpaceOnAFullDisk(t *testing.T) {
	for _, hasFooter := range []bool{false, true} {
		t.Run(fmt.Sprint("footer=", hasFooter), func(t *testing.T) {
			fileSystem := NewMemoryFS()
			member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 200, 1000)
			require.NoError(t, writeShards(member, false, shards...))
			if hasFooter {
				require.NoError(t, sealWithFooter(member))
			}
			fillDisk(fileSystem)
			require.ErrorIs(t, member.DeleteShards(getIDs(shards[:1])), object.StorageFull, "one small shard frees no block for its record")
			require.ErrorIs(t, member.DeleteShards(getIDs(shards[:1])), object.StorageFull)
			require.NoError(t, member.DeleteShards(getIDs(shards[1:150])))
			_, available, err := fileSystem.GetSpace("/")
			require.NoError(t, err)
			require.Greater(t, available, int64(120_000))
			requireShards(t, member, shards[150:])
			requireShards(t, reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil))), shards[150:])
		})
	}
}

func TestCrashDuringADeletionOnAFullDiskLosesNoOtherShard(t *testing.T) {
	fileSystem := NewMemoryFS()
	member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 6, 20_000)
	writeOneByOne(t, member, shards)
	require.NoError(t, sealWithFooter(member))
	fillDisk(fileSystem)
	recorder := recordCrashes(fileSystem, nil, 1)
	require.NoError(t, member.DeleteShards(getIDs(shards[3:])))
	member.store.Close()
	for _, image := range recorder.images {
		recovered := reopenMember(t, newTestOptions(image.fileSystem))
		require.NoError(t, recovered.DeleteShards(getIDs(shards[3:])), "the sender repeats the deletion")
		requireShards(t, recovered, shards[:3])
	}
}

func TestLargeAllocationUnitCausesNoRepeatedRewrite(t *testing.T) {
	fileSystem := &faultyFS{FS: NewMemoryFS(), allocationUnit: 1 << 20}
	options := newTestOptions(fileSystem)
	member, shards := createMember(t, options), makeShards(0, 100, 5000)
	require.NoError(t, writeShards(member, false, shards...))
	require.NoError(t, member.DeleteShards(getIDs(shards[:50])))
	for range 2 { // A restart forgets what is not in the file.
		require.NoError(t, sealWithFooter(member))
		for range 5 {
			require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
		}
		requireShards(t, member, shards[50:])
		member.store.Close()
		member = reopenMember(t, options)
		require.NoError(t, member.LoadIndex())
	}
	require.Equal(t, 2, fileSystem.createCount, "the member and one rewrite")
}
