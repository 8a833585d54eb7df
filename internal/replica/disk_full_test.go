package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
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

func openTestEngine(disk vfs.FS, fail func(error)) (*engine, error) {
	e, err := lockEngine(Options{FS: disk, Directory: "/store", Logger: slog.New(slog.DiscardHandler)}, fail)
	if err != nil {
		return nil, err
	}
	return e, e.openDatabase()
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
			require.NoError(t, e.db.Set([]byte("synced"), nil, pebble.Sync))

			isFull.Store(true)
			go func() { // It never ends, and the engine cannot be closed.
				err := errors.Join(e.db.Set([]byte("later"), nil, pebble.Sync), e.db.Flush())
				t.Errorf("a write and a flush on a full disk returned %v", err)
			}()
			require.ErrorContains(t, <-failures, fullDiskMessage)

			e, err = openTestEngine(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 0))}), func(err error) { t.Error(err) })
			require.NoError(t, err)
			_, closer, err := e.db.Get([]byte("synced"))
			require.NoError(t, err)
			require.NoError(t, errors.Join(closer.Close(), e.closeEngine()))
		})
	}
}

// The replay of the WAL writes a table. Its failure must not pass for corruption, which would set the store aside.
func TestDiskThatFillsDuringOpenIsNotCorruption(t *testing.T) {
	disk := vfs.NewMem()
	e, err := openTestEngine(disk, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, errors.Join(e.db.Set([]byte("synced"), nil, pebble.Sync), e.closeEngine()))

	var isFull atomic.Bool
	isFull.Store(true)
	_, err = openTestEngine(failOperations(disk, &isFull, errorfs.OpFileWrite, ".sst"), func(error) {})
	require.ErrorContains(t, err, fullDiskMessage)
	require.NotErrorIs(t, err, errCorrupt)
}

// The failures are in the tables of the builder, of the snapshot that it sends, and of the relocated source.
func TestRebuildKeepsItsOnlySourceWhicheverStagedTableFillsTheDisk(t *testing.T) {
	t.Parallel()
	node := startFilledCluster(t, 1).nodes[0]
	expected := readRecords(t, node.getStore(), objectSpan)
	fenceStores(t, objectSpan, firstEpoch, node.getStore())
	disk, failureCount := node.fs, 0
	for index, span := range []keys.Span{leftOfKey5, rightOfKey5} {
		for permittedCount := int32(0); ; permittedCount++ {
			var tableCount atomic.Int32
			ctx, cancel := context.WithCancel(t.Context())
			node.stopStore()
			node.failures = make(chan error, 1)
			node.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isStaged := path.Base(path.Dir(operation.Path)) == snapshotDirectory
				if isStaged && operation.Kind == errorfs.OpFileWrite && tableCount.Add(1) > permittedCount {
					cancel()
					return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
				}
				return nil
			}))
			node.startStore()
			s := node.getStore()
			_, err := s.RebuildRange(ctx, makeRebuiltRecord(uint64(10+index), span, firstEpoch, s), 100, func(b *RangeBuilder) error {
				return b.LoadFencedReplica(s.storeID, 1, math.MaxUint64)
			})
			if cancel(); tableCount.Load() <= permittedCount {
				require.NoError(t, err)
				break
			}
			require.NotErrorIs(t, err, ErrUnusableSource)
			failureCount++
		}
	}
	require.Greater(t, failureCount, 2*len(getColumnBounds(objectSpan)))
	require.Equal(t, expected, readRecords(t, node.getStore(), objectSpan))
}
