package replica

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

func TestCommandsSurviveFailoverAndRestart(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c, key := startTestCluster(t, 3, 4), makeTestKey(1)
		leader := c.waitForLeader(key)
		length := c.appendToKey(key, []byte("first"))
		leader.crashStore(0, nil)
		require.Greater(t, c.appendToKey(key, []byte("second")), length)
		leader.startStore()
		c.waitForConvergence()

		length = c.appendToKey(key, []byte("third"))
		for _, node := range c.nodes {
			node.crashStore(0, nil)
		}
		for _, node := range c.nodes {
			node.startStore()
		}
		require.Greater(t, c.appendToKey(key, []byte("fourth")), length)
		c.waitForConvergence()
	})
}

func TestDiskUsageIncludesUnflushedWrites(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const size = 64 << 10
		c := startTestCluster(t, 1, 1)
		c.appendToKey(makeTestKey(0), make([]byte, size))
		store := c.nodes[0].getStore()
		store.sampleLSM()
		require.GreaterOrEqual(t, store.GetDiskUsage(), int64(size))
	})
}

// A store that was down while its range split many times and truncated its log returns through snapshots.
func TestRangesSplitBySizeWhileStoreIsDown(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const maxSize = 1 << 20
		c := startTestCluster(t, 3, 1)
		for _, s := range c.getStores() {
			s.SetRangeMaxSize(maxSize)
		}
		c.waitForConvergence()
		c.nodes[2].stopStore()
		var group sync.WaitGroup
		for worker := range 16 {
			group.Go(func() {
				for index := range 100 {
					c.appendToKey(makeTestKey(index*16+worker), make([]byte, 8<<10))
				}
			})
		}
		group.Wait()
		c.nodes[2].startStore()
		waitUntil(t, func() error {
			for _, report := range c.nodes[2].getStore().ListReplicas() {
				records, err := dumpRecords(c.nodes[2].getStore(), getSpan(report.Location.Range))
				require.NoError(t, err)
				if size := len(records) / 2 * (8 << 10); size > maxSize {
					return fmt.Errorf("a range has %d bytes", size)
				}
			}
			return checkConvergence(c.getStores())
		})
		require.GreaterOrEqual(t, len(c.nodes[2].getStore().ListReplicas()), 13)
	})
}

// The range has several snapshot chunks, and its leader is among the replicas that move.
func TestChangeRangeMovesReplicasAndLeadership(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c, key := startTestCluster(t, 5, 1), makeTestKey(0)
		for index := range 20 {
			c.appendToKey(makeTestKey(index), make([]byte, 300<<10))
		}
		oldLeader, stores := c.waitForLeader(key), c.getStores()
		voters := makeVoters(stores[(oldLeader.index+1)%3], stores[3], stores[4])
		location := c.changeRange(key, &pb.ChangeRangeRequest{Voters: voters, TransferToStoreId: stores[4].storeID})
		require.Len(t, location.Range.Replicas, 3)
		require.True(t, isStable(location.Range))
		require.Equal(t, stores[4].storeID, location.LeaderStoreId)
		c.waitForConvergence()
		require.Empty(t, oldLeader.getStore().ListReplicas())

		c.changeRange(key, &pb.ChangeRangeRequest{Voters: makeVoters(oldLeader.getStore())})
		c.appendToKey(key, []byte("sole voter"))
		c.waitForConvergence()
		oldLeader.crashStore(0, nil)
		oldLeader.startStore()
		c.appendToKey(key, []byte("after restart"))
	})
}

func TestTransferLeaderships(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 12)
		c.waitForConvergence()
		waitUntil(t, func() error { return c.nodes[0].getStore().TransferLeaderships(t.Context()) })
		waitUntil(t, func() error {
			for _, report := range c.nodes[0].getStore().ListReplicas() {
				if leader := report.Location.LeaderStoreId; leader == 0 || leader == c.nodes[0].getStore().storeID {
					return fmt.Errorf("range %x has leader %x", report.Location.Range.RangeId, leader)
				}
			}
			return nil
		})

		// When every store shuts down, none waits for another.
		var group sync.WaitGroup
		for _, s := range c.getStores() {
			group.Go(func() { waitUntil(t, func() error { return s.TransferLeaderships(t.Context()) }) })
		}
		group.Wait()
	})
}

// overwriteFiles replaces the content of the Pebble files whose names contain pattern.
func overwriteFiles(t *testing.T, fs vfs.FS, pattern string) {
	names, err := fs.List("/store/pebble")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) })
	require.NotEmpty(t, names)
	for _, name := range names {
		info, err := fs.Stat("/store/pebble/" + name)
		require.NoError(t, err)
		file, err := fs.Create("/store/pebble/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(strings.Repeat("x", int(info.Size()))))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// The store returns with a new ID and no replicas, and takes part again only through a membership change.
func TestEmptyOrCorruptDiskRejoinsAsNewStore(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *testNode){
		"empty":    func(_ *testing.T, node *testNode) { node.fs = newMemoryFS() },
		"manifest": func(t *testing.T, node *testNode) { overwriteFiles(t, node.fs, "MANIFEST") },
		"tables":   func(t *testing.T, node *testNode) { overwriteFiles(t, node.fs, ".sst") },
		"marked":   func(t *testing.T, node *testNode) { require.NoError(t, node.getStore().engine.MarkCorrupt()) },
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, func(t *testing.T) {
				c, key := startTestCluster(t, 3, 1), makeTestKey(0)
				c.appendToKey(key, []byte("before"))
				node := c.nodes[0]
				oldID := node.getStore().storeID
				require.NoError(t, node.getStore().db.Flush())
				node.stopStore()
				damage(t, node)
				node.startStore()
				identity := node.getStore().GetIdentity()
				require.NotEqual(t, oldID, identity.StoreId)
				require.Zero(t, identity.ClusterId)
				names, err := node.fs.List("/store")
				require.NoError(t, err)
				require.Equal(t, name != "empty", slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "corrupt-") }))

				require.NoError(t, node.getStore().SetClusterID(testClusterID))
				c.appendToKey(key, []byte("after"))
				require.Empty(t, node.getStore().ListReplicas())
				c.changeRange(key, &pb.ChangeRangeRequest{Voters: makeVoters(c.getStores()...)})
				c.waitForConvergence()
			})
		})
	}
}

func TestOpenRefusesWrongUse(t *testing.T) {
	options := Options{Directory: "/store", FS: vfs.NewMem(), Address: "first:1", Clock: &clock.Local{}, NewMachine: newAppendMachine}
	open := func(options Options) (*Store, error) { return openStore(options, nil, object.NewRandomID) }
	s, err := open(options)
	require.NoError(t, err)
	plan := makeTestPlan([]*Store{s}, 2, 1)
	require.NoError(t, s.BootstrapRanges(plan))
	require.NoError(t, s.BootstrapRanges(plan))
	require.Len(t, s.ListReplicas(), 2)
	require.ErrorIs(t, s.SetClusterID(testClusterID+1), object.Conflict)
	_, err = open(options)
	require.ErrorContains(t, err, "another node")
	require.NoError(t, s.Close())
	_, err = proposeCommand(s, makeTestKey(0), nil)
	require.ErrorAs(t, err, new(*RedirectError))

	moved := options
	moved.Address = "second:2"
	_, err = open(moved)
	require.ErrorContains(t, err, "first:1")

	s, err = open(options)
	require.NoError(t, err)
	require.True(t, plan.EqualVT(s.GetIdentity().Plan))
	batch := s.db.NewBatch()
	require.NoError(t, engine.PutRecord(batch, []byte{prefixStore}, &pb.StoreRecord{FormatVersion: engine.FormatVersion + 1}))
	require.NoError(t, batch.Commit(pebble.Sync))
	require.NoError(t, s.Close())
	_, err = open(options)
	require.ErrorContains(t, err, "newer release")
}
