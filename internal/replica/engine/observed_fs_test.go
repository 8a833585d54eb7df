package engine

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Each open or sync of a start fails in turn. Pebble panics after some of them.
func TestFailedOperationAtOpenIsNotCorruption(t *testing.T) {
	t.Parallel()
	image := buildImages(t)[2]
	expectedCount, err := countKeys(t, copyDisk(image))
	require.NoError(t, err)
	codes := map[errorfs.OpKind]syscall.Errno{
		errorfs.OpFileSync: syscall.EDQUOT, errorfs.OpFileSyncData: syscall.EDQUOT,
		errorfs.OpOpen: syscall.EMFILE, errorfs.OpOpenDir: syscall.EMFILE, errorfs.OpCreate: syscall.EMFILE,
	}
	for failedIndex, hasFailed := int64(1), true; hasFailed; failedIndex++ {
		var operationCount atomic.Int64
		disk := copyDisk(image)
		e, err := openTestEngine(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if code := codes[operation.Kind]; code != 0 && operationCount.Add(1) == failedIndex {
				return &fs.PathError{Op: "call", Path: operation.Path, Err: code}
			}
			return nil
		})), func(error) {})
		require.NotErrorIs(t, err, ErrCorrupt, "operation %d", failedIndex)
		require.False(t, IsCorruption(err), "operation %d: %v", failedIndex, err)
		require.True(t, e == nil || e.Damage.IsEmpty(), "operation %d", failedIndex)
		hasFailed = operationCount.Load() >= failedIndex
		count, err := countKeys(t, copyDisk(disk))
		require.NoError(t, err, "operation %d", failedIndex)
		require.Equal(t, expectedCount, count, "operation %d", failedIndex)
	}
}

func TestOnlyLastingLackOfDescriptorsStopsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error
		e := &Engine{fail: func(err error) { failure = err }}
		disk := observedFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".sst") {
				return syscall.EMFILE
			}
			return nil
		})), e.observeError, &e.Reads}
		for _, pause := range []time.Duration{2 * maxFailureDuration, maxFailureDuration / 2, maxFailureDuration / 2, 0} {
			require.NoError(t, failure)
			_, err := disk.Open("000001.sst")
			require.ErrorIs(t, err, syscall.EMFILE)
			time.Sleep(pause)
		}
		require.ErrorIs(t, failure, syscall.EMFILE)
	})
}

func TestFailedWALRotationHaltsWithItsCause(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	failures := make(chan error)
	e, err := openTestEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpCreate {
			return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})), func(err error) { failures <- err })
	require.NoError(t, err)
	require.NoError(t, e.DB.Set([]byte("key"), nil, pebble.Sync))
	isFailing.Store(true)
	go func() { _ = e.DB.Flush() }() // It never returns.
	failure := <-failures
	require.ErrorIs(t, failure, syscall.EIO)
	require.False(t, IsCorruption(failure))
}
