package engine

import (
	"errors"
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
)

func flushTestKey(e *Engine) error {
	return errors.Join(e.DB.Set([]byte("key"), nil, pebble.Sync), e.DB.Flush())
}

// The disk passes the check at startup, and nothing but a pending compaction writes a table.
func TestCompactionThatDoesNotFitIsDeferred(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	for name, limitSpace := range map[string]func(vfs.FS) vfs.FS{
		"failed write": func(disk vfs.FS) vfs.FS { return failOperations(disk, &isFull, errorfs.OpFileWrite, ".sst") },
		"reserve":      func(disk vfs.FS) vfs.FS { return enginetest.UsageFS{FS: disk, AvailableBytes: minOpenSpace} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			e, err := LockDirectory(Options{FS: disk, Directory: "/store", Logger: slog.New(slog.DiscardHandler)}, func(err error) { t.Error(err) })
			require.NoError(t, err)
			e.options.DisableAutomaticCompactions = true
			require.NoError(t, e.OpenDatabase())
			for range 2 * e.options.L0CompactionThreshold {
				require.NoError(t, flushTestKey(e))
			}
			require.NoError(t, e.Close())

			e, err = openTestEngine(limitSpace(disk), func(error) {})
			require.NoError(t, err)
			for !e.IsHalted() && e.compactionFS.retryTime.Load() == nil {
				runtime.Gosched()
			}
			require.False(t, e.IsHalted())
			require.NoError(t, errors.Join(e.DB.Set([]byte("later"), nil, pebble.Sync), e.Close()))

			e, err = openTestEngine(disk, func(err error) { t.Error(err) })
			require.NoError(t, err)
			require.NoError(t, e.DB.Compact(t.Context(), []byte("a"), []byte("z"), false))
			for _, key := range []string{"key", "later"} {
				_, closer, err := e.DB.Get([]byte(key))
				require.NoError(t, err)
				require.NoError(t, closer.Close())
			}
			require.NoError(t, e.Close())
		})
	}
}

// openStallingEngine opens an engine with minOpenSpace, whose writes stall as soon as a compaction is due.
// Compactions find availableSize bytes.
func openStallingEngine(t *testing.T, availableSize uint64) *Engine {
	options := Options{FS: enginetest.UsageFS{FS: vfs.NewMem(), AvailableBytes: minOpenSpace}, Directory: "/store", Logger: slog.New(slog.DiscardHandler)}
	e, err := LockDirectory(options, func(error) {})
	require.NoError(t, err)
	e.compactionFS.FS = enginetest.UsageFS{FS: e.compactionFS.FS, AvailableBytes: availableSize}
	e.options.L0StopWritesThreshold = e.options.L0CompactionThreshold
	require.NoError(t, e.OpenDatabase())
	return e
}

// The message of a full disk names minOpenSpace as the remedy.
func TestStalledWritesResumeWithTheMinimumSpace(t *testing.T) {
	t.Parallel()
	e, finished := openStallingEngine(t, minOpenSpace), make(chan error, 1)
	go func() {
		var err error
		for range e.options.L0StopWritesThreshold + 2 {
			err = errors.Join(err, flushTestKey(e))
		}
		finished <- err
	}()
	select {
	case <-e.halted:
		require.NoError(t, e.haltCause)
	case err := <-finished:
		require.NoError(t, errors.Join(err, e.Close()))
	}
	require.Positive(t, e.writeStallCount.Load())
}

// Pebble reports only the first reason of a stall.
func TestWritesThatWaitForADeferredCompactionHaltTheEngine(t *testing.T) {
	t.Parallel()
	for _, firstReason := range []string{"L0 file count limit exceeded", "memtable count limit reached"} {
		e := openStallingEngine(t, spaceCheckSize)
		beginStall := e.options.EventListener.WriteStallBegin
		e.options.EventListener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { beginStall(pebble.WriteStallBeginInfo{Reason: firstReason}) }
		go func() { // It never ends, and the engine cannot be closed.
			for err := error(nil); err == nil; {
				err = flushTestKey(e)
			}
		}()
		<-e.halted
		require.ErrorContains(t, e.haltCause, fullDiskMessage)
	}
}

func TestDeferredCompactionDoesNotHaltWritesThatWaitForAFlush(t *testing.T) {
	t.Parallel()
	e := openStallingEngine(t, spaceCheckSize)
	e.options.EventListener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: "memtable count limit reached"})
	output, err := e.compactionFS.Create("/store/output", compactionCategory)
	require.NoError(t, err)
	_, err = output.Write([]byte("table"))
	require.ErrorIs(t, err, errCompactionDeferred)
	require.False(t, e.compactionFS.hasFailedInStall.Load())
	require.NoError(t, errors.Join(output.Close(), e.Close()))
}

func TestCompactionsKeepTheSmallReserveUntilL0IsHalfEmpty(t *testing.T) {
	t.Parallel()
	c := &compactionFS{FS: enginetest.UsageFS{FS: vfs.NewMem(), AvailableBytes: minOpenSpace}}
	writeOutput := func(isWriteStalled bool, l0Fill float64) error {
		c.isWriteStalled.Store(isWriteStalled)
		c.getL0Fill = func() float64 { return l0Fill }
		output, err := c.Create("/output", compactionCategory)
		require.NoError(t, err)
		_, err = output.Write([]byte("table"))
		return errors.Join(err, output.Close())
	}
	require.NoError(t, writeOutput(true, 1))
	require.NoError(t, writeOutput(false, 0.9))
	require.ErrorIs(t, writeOutput(false, 0.5), errCompactionDeferred)
}
