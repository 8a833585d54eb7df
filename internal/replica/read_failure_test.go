package replica

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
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
				require.True(t, s.engine.Damage.IsEmpty())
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
