package replica

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failLocalRecords makes the table of node's range records unreadable. The errors end at the third question about a quarantine.
func (c *damageCluster) failLocalRecords(node *testNode, isAllowed bool) (startErrors func()) {
	table, _ := c.findTable(node, prefixRange)
	var questionCount atomic.Int32
	node.mayQuarantine = func(time.Duration) (bool, error) {
		isLast := questionCount.Add(1) == 3
		if isLast {
			c.faults[node.index].Store(nil)
		}
		return isLast && isAllowed, nil
	}
	return func() {
		c.faults[node.index].Store(&readFault{table, &fs.PathError{Op: "read", Path: getPebblePath(node, table), Err: syscall.EIO}})
	}
}

func TestReadErrorsAtOpenQuarantineOnlyIfAllowed(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	for index, isAllowed := range []bool{false, true} {
		c.waitForLeaders() // A restarted store needs both others for its recovery, and checkKeys passes without it.
		node := c.nodes[index]
		storeID, startErrors := node.getStore().storeID, c.failLocalRecords(node, isAllowed)
		node.stopStore()
		startErrors()
		node.startStore()
		require.Equal(t, isAllowed, node.getStore().storeID != storeID)
		require.Equal(t, isAllowed, node.getStore().GetNewestQuarantine() != "")
		c.checkKeys()
	}
}

func TestRunningStoreResumesAfterReadErrors(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	node := c.nodes[0]
	storeID, startErrors := node.getStore().storeID, c.failLocalRecords(node, false)
	node.stopStore()
	node.startStore()
	startErrors()
	node.getStore().SetScrubInterval(testScrubInterval)
	require.ErrorIs(t, <-node.failures, ErrReadableAgain)
	node.stopStore()
	node.startStore()
	require.Equal(t, storeID, node.getStore().storeID)
	c.waitForConvergence()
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
	require.NoError(t, e.db.Set([]byte{prefixStore}, nil, pebble.Sync))
	isFailing.Store(true)
	go func() { _ = e.db.Flush() }() // It never returns.
	failure := <-failures
	require.ErrorIs(t, failure, syscall.EIO)
	require.False(t, isCorruption(failure))
}
