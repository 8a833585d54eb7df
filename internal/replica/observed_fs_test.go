package replica

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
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
		require.NotErrorIs(t, err, errCorrupt, "operation %d", failedIndex)
		require.False(t, isCorruption(err), "operation %d: %v", failedIndex, err)
		require.True(t, e == nil || e.damage.isEmpty(), "operation %d", failedIndex)
		hasFailed = operationCount.Load() >= failedIndex
		count, err := countKeys(t, copyDisk(disk))
		require.NoError(t, err, "operation %d", failedIndex)
		require.Equal(t, expectedCount, count, "operation %d", failedIndex)
	}
}

func TestRefusedReadStopsTheStoreAndDiscardsNothing(t *testing.T) {
	for _, code := range []syscall.Errno{syscall.EACCES, syscall.EINVAL} {
		for _, reader := range []string{"client", "scrubber"} {
			t.Run(reader+" "+code.Error(), func(t *testing.T) {
				c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
				leader := c.findLeader(key)
				s := leader.getStore()
				table, _ := c.findTable(leader, byte(keys.ColumnLive))
				c.faults[leader.index].Store(&readFault{table, &fs.PathError{Op: "read", Path: table, Err: code}})
				if reader == "scrubber" {
					s.SetScrubInterval(testScrubInterval)
				} else {
					_, err := dumpRecords(s, keys.SpaceObject.GetSpan())
					require.ErrorIs(t, err, code)
					require.True(t, s.isStopped())
				}
				failure := <-leader.failures
				require.ErrorIs(t, failure, code)
				require.NotErrorIs(t, failure, ErrQuarantined)
				require.True(t, s.engine.damage.isEmpty())
				c.checkKeys()
				leader.stopStore()
				c.faults[leader.index].Store(nil)
				leader.startStore()
				require.Equal(t, s.storeID, leader.getStore().storeID)
				c.waitForConvergence()
			})
		}
	}
}

func TestOnlyLastingLackOfDescriptorsStopsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error
		e := &engine{fail: func(err error) { failure = err }}
		disk := observedFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".sst") {
				return syscall.EMFILE
			}
			return nil
		})), e.observeError, &e.reads}
		for _, pause := range []time.Duration{2 * maxFailureDuration, maxFailureDuration / 2, maxFailureDuration / 2, 0} {
			require.NoError(t, failure)
			_, err := disk.Open("000001.sst")
			require.ErrorIs(t, err, syscall.EMFILE)
			time.Sleep(pause)
		}
		require.ErrorIs(t, failure, syscall.EMFILE)
	})
}
