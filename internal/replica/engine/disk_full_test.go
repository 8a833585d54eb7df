package engine

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/crashfs"
)

const fullDiskMessage = "the file system of /store is full"

// failOperations returns disk with ENOSPC for one kind of operation on the files with suffix, while isFull is set.
func failOperations(disk vfs.FS, isFull *atomic.Bool, kind errorfs.OpKind, suffix string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == kind && strings.HasSuffix(operation.Path, suffix) {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
}

func openTestEngine(disk vfs.FS, fail func(error)) (*Engine, error) {
	e, err := LockDirectory(Options{FS: disk, Directory: "/store", Logger: slog.New(slog.DiscardHandler)}, fail)
	if err != nil {
		return nil, err
	}
	return e, e.OpenDatabase()
}

// Pebble itself panics after the failures of the WAL, and retries a failed flush without a delay.
func TestFullDiskHaltsTheEngineAndLosesNoSyncedWrite(t *testing.T) {
	for name, fault := range map[string]struct {
		kind   errorfs.OpKind
		suffix string
	}{
		"WAL write": {errorfs.OpFileWrite, ".log"}, "WAL sync": {errorfs.OpFileSyncData, ".log"}, "WAL rotation": {errorfs.OpCreate, ".log"},
		"table write": {errorfs.OpFileWrite, ".sst"}, "table sync": {errorfs.OpFileSyncData, ".sst"},
	} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			disk, failures := crashfs.NewFS(), make(chan error, 1)
			e, err := openTestEngine(failOperations(disk, &isFull, fault.kind, fault.suffix), func(err error) {
				select {
				case failures <- err:
				default:
				}
			})
			require.NoError(t, err)
			require.NoError(t, e.DB.Set([]byte("synced"), nil, pebble.Sync))

			isFull.Store(true)
			go func() { // It never ends, and the engine cannot be closed.
				err := errors.Join(e.DB.Set([]byte("later"), nil, pebble.Sync), e.DB.Flush())
				t.Errorf("a write and a flush on a full disk returned %v", err)
			}()
			require.ErrorContains(t, <-failures, fullDiskMessage)

			e, err = openTestEngine(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 0))}), func(err error) { t.Error(err) })
			require.NoError(t, err)
			_, closer, err := e.DB.Get([]byte("synced"))
			require.NoError(t, err)
			require.NoError(t, errors.Join(closer.Close(), e.Close()))
		})
	}
}

// The replay of the WAL writes a table. Its failure must not pass for corruption, which would set the store aside.
func TestDiskThatFillsDuringOpenIsNotCorruption(t *testing.T) {
	disk := vfs.NewMem()
	e, err := openTestEngine(disk, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, errors.Join(e.DB.Set([]byte("synced"), nil, pebble.Sync), e.Close()))

	var isFull atomic.Bool
	isFull.Store(true)
	_, err = openTestEngine(failOperations(disk, &isFull, errorfs.OpFileWrite, ".sst"), func(error) {})
	require.ErrorContains(t, err, fullDiskMessage)
	require.NotErrorIs(t, err, ErrCorrupt)
}
