package volumefile

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// directorySyncFS fails SyncDirectory with err, unless that is nil.
type directorySyncFS struct {
	FS
	err error
}

func (d *directorySyncFS) SyncDirectory(path string) error {
	if d.err != nil {
		return d.err
	}
	return d.FS.SyncDirectory(path)
}

func TestLackOfDescriptorsFailsNoDisk(t *testing.T) {
	fileSystem := &directorySyncFS{FS: NewMemoryFS()}
	member, shards := createMember(t, newTestOptions(fileSystem)), makeShards(0, 3, 100)
	store := member.store
	writeOneByOne(t, member, shards)
	_, err := store.CreateMember(testVolumeID+1, 0, false)
	require.NoError(t, err)

	fileSystem.err = &fs.PathError{Op: "open", Path: "/disk", Err: syscall.EMFILE}
	_, err = store.CreateMember(testVolumeID+2, 0, false)
	require.ErrorIs(t, err, syscall.EMFILE)
	require.ErrorIs(t, store.RemoveMember(testVolumeID+1), syscall.EMFILE)
	require.ErrorIs(t, member.rewriteFile(t.Context(), skipThrottle), syscall.EMFILE)
	require.ErrorIs(t, writeShards(member, false, testShard{3, 100}), syscall.EMFILE, "the name of the rewritten file is not durable")
	require.NoError(t, store.GetFailure())

	fileSystem.err = nil
	writeOneByOne(t, member, makeShards(3, 1, 100))
	require.NoError(t, store.RemoveMember(testVolumeID+1))
	_, err = store.CreateMember(testVolumeID+2, 0, false)
	require.NoError(t, err)
	requireShards(t, member, makeShards(0, 4, 100))
}

func TestFailedDirectorySyncFailsTheDisk(t *testing.T) {
	for _, code := range []syscall.Errno{syscall.EIO, syscall.ENOMEM} {
		fileSystem := &directorySyncFS{FS: NewMemoryFS()}
		store := openStore(t, newTestOptions(fileSystem))
		fileSystem.err = &fs.PathError{Op: "sync", Path: "/disk", Err: code}
		_, err := store.CreateMember(testVolumeID, 0, false)
		require.ErrorIs(t, err, object.NoSuchDisk)
	}
}

func TestRefusedReadMakesTheDiskAbsentAndLosesNoMember(t *testing.T) {
	for _, code := range []syscall.Errno{syscall.EINVAL, syscall.EACCES} {
		fileSystem := &faultyFS{FS: NewMemoryFS()}
		options := newTestOptions(fileSystem)
		member, shards := createMember(t, options), makeShards(0, 3, 100)
		writeOneByOne(t, member, shards)
		fileSystem.badRange.Store(&badRange{0, 1 << 30, code})
		require.ErrorIs(t, readShard(t, member, shards[0]), code)
		require.ErrorIs(t, member.ScrubShards(t.Context(), skipThrottle), code)
		member.store.Close()

		member = reopenMember(t, options)
		require.ErrorIs(t, member.LoadIndex(), object.NoSuchDisk)
		require.False(t, member.isFileLost())
		member.store.Close()
		fileSystem.badRange.Store(nil)
		requireShards(t, reopenMember(t, options), shards)
	}
}
