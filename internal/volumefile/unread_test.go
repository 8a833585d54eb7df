package volumefile

import (
	"errors"
	"io/fs"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// replaceUnreadableMember returns the empty successor of a member with shards whose file has become unreadable.
func replaceUnreadableMember(t *testing.T, options Options, shards []testShard, setBadRange func(start, end int64)) *Member {
	member := createMember(t, options)
	writeOneByOne(t, member, shards)
	member.store.Close()
	member = reopenMember(t, options)
	setBadRange(0, 1<<30)
	require.True(t, getInfo(t, member).IsUnreadable)
	require.ErrorIs(t, readShard(t, member, shards[0]), object.ShardDamaged)
	requireReported(t, member)
	created, err := member.store.CreateMember(testVolumeID, 2, true)
	require.NoError(t, err)
	return created
}

func requireNoFormerFile(t *testing.T, member *Member) {
	t.Helper()
	_, err := member.store.options.FS.OpenFile(member.path + unreadableSuffix)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestUnreadableFileIsKeptAndMergedOnceItIsReadable(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		options, shards := newTestOptions(fileSystem), makeShards(0, 3, 100)
		member := replaceUnreadableMember(t, options, shards, setBadRange)
		require.NoError(t, writeShards(member, true, shards[0]))
		require.Error(t, member.RereadRecords(t.Context(), skipThrottle))
		member.store.Close()

		member = reopenMember(t, options)
		require.True(t, getInfo(t, member).IsUnreadable)
		_, err := member.store.CreateMember(testVolumeID, 2, true)
		require.ErrorContains(t, err, "as its predecessor was")

		fileSystem.badRange.Store(nil)
		require.True(t, getInfo(t, member).HasUnreadRecords)
		require.NoError(t, member.RereadRecords(t.Context(), skipThrottle))
		requireNoFormerFile(t, member)
		requireReported(t, member)
		require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
		requireShards(t, member, shards)
	})
}

func TestConfirmedRepairRemovesTheFormerFile(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		shards := makeShards(0, 3, 100)
		member := replaceUnreadableMember(t, newTestOptions(fileSystem), shards, setBadRange)
		require.NoError(t, writeShards(member, true, shards...))
		fileSystem.badRange.Store(nil)
		require.NoError(t, member.ConfirmRepair(0))
		require.True(t, getInfo(t, member).HasUnreadRecords, "the repair began before the loss")
		require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
		requireNoFormerFile(t, member)
		requireShards(t, member, shards)
	})
}

func TestFormerFileWithoutASuccessorIsTheMember(t *testing.T) {
	options, shards := newTestOptions(NewMemoryFS()), makeShards(0, 3, 100)
	member := createMember(t, options)
	writeOneByOne(t, member, shards)
	member.store.Close()
	require.NoError(t, options.FS.RenameFile(member.path, member.path+unreadableSuffix))
	requireShards(t, reopenMember(t, options), shards)
}

func TestBlocksThatALoadCouldNotReadAreReadAgain(t *testing.T) {
	for name, hiddenIndex := range map[string]int{"middle": 20, "tail": 39} {
		t.Run(name, func(t *testing.T) {
			runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
				memory, shards := fileSystem.FS.(*MemoryFS), makeShards(0, 41, 1000)
				member := createMember(t, newTestOptions(memory))
				writeOneByOne(t, member, shards[:40])
				offset := findEntry(t, member, shards[hiddenIndex]).offset
				fileSystem.FS = memory.CloneAfterCrash(nil)
				setBadRange(offset, offset+1)
				for range 2 {
					member.store.Close()
					member = reopenMember(t, newTestOptions(fileSystem))
					require.True(t, getInfo(t, member).HasUnreadRecords)
					require.NoError(t, writeShards(member, true, shards[40]))
					require.NoError(t, member.AddMissingShard(shards[hiddenIndex].getHeader()), "a client has read the shard")
				}
				fileSystem.badRange.Store(nil)
				require.NoError(t, member.RereadRecords(t.Context(), skipThrottle))
				require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
				requireShards(t, member, shards)
				member.store.Close()
				requireShards(t, reopenMember(t, newTestOptions(fileSystem)), shards)
			})
		})
	}
}

// createHookFS calls beforeCreate, if set, whenever a file is created, and fails with its error.
type createHookFS struct {
	FS
	beforeCreate func() error
}

func (f *createHookFS) CreateFile(path string) (File, error) {
	if f.beforeCreate != nil {
		if err := f.beforeCreate(); err != nil {
			return nil, err
		}
	}
	return f.FS.CreateFile(path)
}

func TestReadDuringTheReplacementOfAMissingFileLeavesNoDamage(t *testing.T) {
	fileSystem, shards := &createHookFS{FS: NewMemoryFS()}, makeShards(0, 1, 100)
	member := createMember(t, newTestOptions(fileSystem))
	require.NoError(t, fileSystem.RemoveFile(member.path))
	require.Error(t, member.ScrubShards(t.Context(), skipThrottle))
	loaded := make(chan error, 1)
	fileSystem.beforeCreate = func() error {
		current, err := member.store.GetMember(testVolumeID)
		go func() { loaded <- current.LoadIndex() }()
		for len(loaded) == 0 && !isAnyGoroutineBlockedIn("(*Member).LoadIndex") {
			runtime.Gosched()
		}
		return err
	}
	created, err := member.store.CreateMember(testVolumeID, 2, true)
	require.NoError(t, errors.Join(err, <-loaded, writeShards(created, true, shards...)))
	require.NoError(t, created.ConfirmRepair(getInfo(t, created).LossCount))
	requireShards(t, created, shards)
}

func TestUnreadableFileStaysTheMemberIfItsSuccessorCannotBeCreated(t *testing.T) {
	hooked := &createHookFS{FS: NewMemoryFS()}
	fileSystem, shards := &faultyFS{FS: hooked}, makeShards(0, 3, 100)
	member := createMember(t, newTestOptions(fileSystem))
	writeOneByOne(t, member, shards)
	member.store.Close()
	member = reopenMember(t, member.store.options)
	fileSystem.badRange.Store(&badRange{0, 1 << 30, syscall.EIO})
	require.True(t, getInfo(t, member).IsUnreadable)
	hooked.beforeCreate = func() error { return syscall.EMFILE }
	_, err := member.store.CreateMember(testVolumeID, 2, true)
	require.Error(t, err)

	fileSystem.badRange.Store(nil)
	member, err = member.store.GetMember(testVolumeID)
	require.NoError(t, err)
	require.NoError(t, readShard(t, member, shards[0]))
}

// The next load would not know what the bad sector hides, and the other members may be gone by then.
func TestScrubReplacesAnUnreadableFooterRecordOrTrailer(t *testing.T) {
	for distance := int64(1); distance <= 2; distance++ {
		fileSystem := &faultyFS{FS: NewMemoryFS()}
		member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 3, 100)
		require.NoError(t, errors.Join(writeShards(member, false, shards...), sealWithFooter(member)))
		start := member.file.end - distance*BlockSize
		fileSystem.badRange.Store(&badRange{start, start + BlockSize, syscall.EIO})
		require.NoError(t, errors.Join(member.ScrubShards(t.Context(), skipThrottle), member.DeleteShards(getIDs(shards[:1]))))
		member.store.Close()
		requireShards(t, reopenMember(t, member.store.options), shards[1:])
	}
}

// The hidden record has moved a shard, so the digests are the same with and without it.
func TestReloadThatMissesAReplacementWritesNoFooter(t *testing.T) {
	for _, useFooter := range []bool{true, false} {
		fileSystem := &faultyFS{FS: NewMemoryFS()}
		member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 3, 20_000)
		require.NoError(t, errors.Join(writeShards(member, false, shards...), sealWithFooter(member)))
		require.NoError(t, errors.Join(writeShards(member, true, shards[1]), sealWithFooter(member), member.file.punchHoles()))
		offset := findEntry(t, member, shards[1]).offset
		fileSystem.badRange.Store(&badRange{offset, offset + BlockSize, syscall.EIO})
		member.commitMutex.Lock()
		require.NoError(t, member.reloadFile(useFooter))
		member.commitMutex.Unlock()

		fileSystem.badRange.Store(nil)
		require.NoError(t, member.RereadRecords(t.Context(), skipThrottle))
		require.NoError(t, readShard(t, member, shards[1]))
	}
}

func TestFormerFileOfAnotherSlotStaysAside(t *testing.T) {
	options := newTestOptions(NewMemoryFS())
	createMember(t, options).store.Close()
	path := options.Directory + "/" + formatMemberName(testVolumeID, 1)
	overwriteFile(t, options.FS, path+unreadableSuffix, nil)
	require.EqualValues(t, 2, reopenMember(t, options).GetSlot())
	_, err := options.FS.OpenFile(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestRewriteKeepsARecordThatItsOwnScanHasLost(t *testing.T) {
	runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
		member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 3, 20_000)
		writeOneByOne(t, member, shards)
		require.NoError(t, sealWithFooter(member))
		// The range covers the last record and the index page. The copy is shorter.
		setBadRange(findEntry(t, member, shards[2]).offset, member.file.footer.offset)
		err := member.rewriteFile(t.Context(), skipThrottle)

		fileSystem.badRange.Store(nil)
		require.NoError(t, member.RereadRecords(t.Context(), skipThrottle))
		requireShards(t, member, shards)
		require.Error(t, err)
	})
}

func TestTrailerProvesThatRestoredRecordsWereAllThatWasUnread(t *testing.T) {
	for name, test := range map[string]struct {
		hidden, restored      []int
		isRestarted, isProven bool
	}{
		"all restored":              {hidden: []int{3, 4}, restored: []int{3, 4}, isProven: true},
		"one restored":              {hidden: []int{3, 4}, restored: []int{3}},
		"one restored, and restart": {hidden: []int{3, 4}, restored: []int{3}, isRestarted: true},
		"unreadable last trailer":   {hidden: []int{9}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachReadError(t, func(t *testing.T, fileSystem *faultyFS, setBadRange func(start, end int64)) {
				memory, shards := fileSystem.FS.(*MemoryFS), makeShards(0, 10, 1000)
				member := createMember(t, newTestOptions(memory))
				writeOneByOne(t, member, shards)
				first, last := findEntry(t, member, shards[test.hidden[0]]), findEntry(t, member, shards[test.hidden[len(test.hidden)-1]])
				fileSystem.FS = memory.CloneAfterCrash(nil)
				setBadRange(first.offset, last.offset+1)
				member.store.Close()
				member = reopenMember(t, newTestOptions(fileSystem))
				require.True(t, getInfo(t, member).HasUnreadRecords)
				for _, index := range test.restored {
					require.NoError(t, member.RereadRecords(t.Context(), skipThrottle))
					require.NoError(t, writeShards(member, true, shards[index]))
				}
				if test.isRestarted {
					member.store.Close()
					member = reopenMember(t, newTestOptions(fileSystem))
					require.True(t, getInfo(t, member).HasUnreadRecords)
				}
				for range 2 {
					require.NoError(t, member.RereadRecords(t.Context(), skipThrottle))
					require.Equal(t, !test.isProven, getInfo(t, member).HasUnreadRecords)
				}
			})
		})
	}
}
