package replica

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) startComparisons() {
	for _, s := range c.getStores() {
		s.SetScrubInterval(testScrubInterval)
	}
}

func (c *testCluster) waitForDivergedCount(expected int, nodes ...*testNode) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var rangeIDs []uint64
		for _, node := range nodes {
			rangeIDs = append(rangeIDs, node.getStore().DescribeIntegrity().DivergedRangeIds...)
		}
		if len(rangeIDs) != expected {
			return fmt.Errorf("the stores report the diverged ranges %v", rangeIDs)
		}
		return nil
	})
}

func TestReplicaThatDiffersFromTheMajorityIsReplaced(t *testing.T) {
	key := makeTestKey(1)
	recordKey := keys.AppendRecordKey(nil, keys.ColumnLive, key)
	for name, diverge := range map[string]func(*replica) error{
		"lost record":    func(r *replica) error { return r.store.db.Delete(recordKey, nil) },
		"changed record": func(r *replica) error { return r.store.db.Set(recordKey, []byte("12345678"), nil) },
		"range state":    func(r *replica) error { r.machine.(*appendMachine).commandCount++; return nil },
	} {
		for offset, role := range []string{"leader", "follower"} {
			t.Run(name+" on a "+role, func(t *testing.T) {
				c := startDamageCluster(t, newMemoryFS)
				node := c.nodes[(c.findLeader(key).index+offset)%3]
				r := node.getStore().registry.findByKey(key)
				r.updateUnderMutex(func() { require.NoError(t, diverge(r)) })
				c.startComparisons()
				c.waitForRepair(node)
				c.waitForConvergence()
				c.checkKeys()
				for _, other := range c.nodes {
					require.Equal(t, other == node, other.getStore().DescribeIntegrity().ChecksumMismatchCount > 0)
				}
			})
		}
	}
}

func TestDifferenceWithoutMajorityIsReportedUntilOneExists(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	c.nodes[2].stopStore()
	require.NoError(t, c.nodes[0].getStore().db.Delete(keys.AppendRecordKey(nil, keys.ColumnLive, makeTestKey(1)), nil))
	c.startComparisons()
	c.waitForDivergedCount(1, c.nodes[:2]...)
	require.Zero(t, c.nodes[1].getStore().DescribeIntegrity().DamagedReplicaCount)
	c.nodes[2].startStore()
	c.waitForRepair(c.nodes[0])
	c.waitForDivergedCount(0, c.nodes...)
	c.waitForConvergence()
	c.checkKeys()
}

// Comparisons run during writes, splits and moves, and one store has rewritten a record under a range tombstone.
func TestEqualReplicasRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	c, key := startTestCluster(t, 4, 1), makeTestKey(0)
	c.appendToKey(key, nil)
	c.waitForConvergence()
	db, recordKey := c.nodes[0].getStore().db, keys.AppendRecordKey(nil, keys.ColumnLive, key)
	value, closer, err := db.Get(recordKey)
	require.NoError(t, err)
	require.NoError(t, db.DeleteRange(recordKey, keys.GetPrefixEnd(recordKey), nil))
	require.NoError(t, errors.Join(db.Set(recordKey, value, pebble.Sync), closer.Close()))
	c.startComparisons()

	var group sync.WaitGroup
	finished := make(chan struct{})
	defer group.Wait()
	defer close(finished)
	group.Go(func() {
		for index := 0; ; index++ {
			select {
			case <-finished:
				return
			default:
				c.appendToKey(makeTestKey(index%50), []byte("element"))
			}
		}
	})
	for step := range 4 {
		start := time.Now().UnixMicro()
		c.changeRange(key, &pb.ChangeRangeRequest{SplitKey: makeTestKey(40 - 10*step)})
		stores := c.getStores()
		c.changeRange(key, &pb.ChangeRangeRequest{Voters: makeVoters(stores[step], stores[(step+1)%4], stores[(step+2)%4])})
		waitUntil(t, func() (err error) {
			r := stores[step].registry.findByKey(key)
			r.updateUnderMutex(func() {
				if r.applied.CheckedAtUs < start || !r.comparison.isConfirmed {
					err = errors.New("no comparison has finished")
				}
			})
			return err
		})
	}
	for _, s := range c.getStores() {
		require.Zero(t, s.DescribeIntegrity().SizeVT())
	}
}

func TestComparisonsAreSpreadOverTheInterval(t *testing.T) {
	const rangeCount, interval = 3000, 30 * 24 * time.Hour
	start, dueCounts := time.Now().UnixMicro(), map[int64]int{}
	for index := range uint64(rangeCount) {
		rangeID, day := (index+1)*0x9e3779b97f4a7c15, int64(1)
		for !isChecksumDue(rangeID, start, start+day*24*time.Hour.Microseconds(), interval) {
			day++
		}
		dueCounts[day]++
	}
	require.Len(t, dueCounts, 30)
	for _, count := range dueCounts {
		require.InDelta(t, rangeCount/30, count, 50)
	}
}
