package replica

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
)

func (n *testNode) deleteLiveRecord(key keys.RangeKey) {
	require.NoError(n.cluster.t, n.getStore().db.Delete(keys.AppendRecordKey(nil, keys.ColumnLive, key), pebble.Sync))
}

// stopAsRelease leaves the store records that the first or the second release wrote.
func (c *damageCluster) stopAsRelease(version uint32) {
	for _, node := range c.nodes {
		s := node.getStore()
		batch := s.db.NewBatch()
		require.NoError(c.t, engine.PutRecord(batch, []byte{prefixStore}, &pb.StoreRecord{FormatVersion: version, Identity: s.GetIdentity()}))
		require.NoError(c.t, errors.Join(batch.Commit(pebble.Sync), batch.Close()))
		node.stopStore()
	}
}

// waitForDivergence returns the leader of key once it refuses it as diverged. No store may answer meanwhile.
func (c *damageCluster) waitForDivergence(key keys.RangeKey, nodes ...*testNode) (leader *testNode) {
	waitUntil(c.t, func() error {
		for _, leader = range nodes {
			_, err := readKey(leader.getStore(), key)
			redirect, isRedirect := errors.AsType[*RedirectError](err)
			if require.True(c.t, isRedirect, "read returned %v", err); redirect.IsDiverged {
				return nil
			}
		}
		return errors.New("no leader reports the divergence")
	})
	return leader
}

// startDivergedCluster leaves node 0 without a record of key, node 1 intact, and node 2 stopped.
func startDivergedCluster(t *testing.T, key keys.RangeKey) *damageCluster {
	c := startDamageCluster(t, newMemoryFS)
	c.nodes[0].deleteLiveRecord(key)
	c.stopAsRelease(1)
	for _, node := range c.nodes[:2] {
		node.startStore()
		node.getStore().GetBoot().ApplyRequest(&pb.StoreRequest{ConfirmDisk: true})
	}
	c.waitForDivergence(key, c.nodes[:2]...)
	return c
}

func TestFormat1GapIsNeverServed(t *testing.T) {
	for _, interruptionCount := range []int{0, 1} {
		t.Run(fmt.Sprint(interruptionCount, " interruptions"), func(t *testing.T) {
			c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
			damaged := c.findLeader(key)
			damaged.deleteLiveRecord(key)
			c.stopAsRelease(1)
			for _, node := range c.nodes[:interruptionCount*len(c.nodes)] {
				node.startStore()
				node.stopStore()
			}
			for _, node := range c.nodes {
				node.startStore()
			}
			c.checkKeys()
			c.waitForRepair(damaged)
			c.waitForConvergence()
		})
	}
}

func TestRangeThatTheSecondReleaseNeverComparedIsDue(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	c.nodes[0].deleteLiveRecord(makeTestKey(1))
	c.stopAsRelease(2)
	for _, node := range c.nodes {
		node.startStore()
		node.stopStore()
		node.startStore()
		node.getStore().SetScrubInterval(10 * 365 * 24 * time.Hour)
	}
	c.waitForRepair(c.nodes[0])
	c.checkKeys()
}

func TestDivergedRangeRefusesUntilAMajorityExists(t *testing.T) {
	key := makeTestKey(1)
	c := startDivergedCluster(t, key)
	require.NotZero(t, c.appendToKey(makeTestKey(101), nil), "the other ranges serve")
	leader := c.waitForDivergence(key, c.nodes[:2]...).getStore()
	_, err := proposeCommand(leader, key, nil)
	require.ErrorAs(t, err, new(*RedirectError))
	require.Equal(t, pb.Suspension_SUSPENSION_UNCONFIRMED, leader.ListReplicas()[0].Suspension)
	c.nodes[2].startStore()
	c.checkKeys()
	c.waitForRepair(c.nodes[0])
	c.waitForConvergence()
}

func getWALSize(stores ...*Store) (size uint64) {
	for _, s := range stores {
		size += s.db.Metrics().WAL.BytesIn
	}
	return size
}

// A comparison writes under 1 KiB per store, and the first ones are 1 s apart.
func TestDivergedRangeWritesOnlyForItsPacedComparisons(t *testing.T) {
	key := makeTestKey(1)
	c := startDivergedCluster(t, key)
	stores := []*Store{c.nodes[0].getStore(), c.nodes[1].getStore()}
	initialSize, startedAt := getWALSize(stores...), time.Now()
	for time.Since(startedAt) < 3*time.Second {
		leader := c.waitForDivergence(key, c.nodes[:2]...).getStore()
		_, err := proposeCommand(leader, key, nil)
		require.Error(t, err)
	}
	require.Less(t, float64(getWALSize(stores...)-initialSize)/time.Since(startedAt).Seconds(), float64(4<<10))
}

func TestUnconfirmedReplicaSendsNoSnapshot(t *testing.T) {
	key := makeTestKey(1)
	c := startDivergedCluster(t, key)
	s, intact := c.nodes[0].getStore(), c.nodes[1].getStore().registry.findByKey(key)
	intact.updateUnderMutex(intact.invalidateRecords)
	r := s.registry.findByKey(key)
	var recipient *raftMember
	r.updateUnderMutex(func() { recipient = r.findMember(intact.replicaID) })
	s.sendSnapshot(snapshotJob{replica: r, recipient: recipient})
	require.Zero(t, c.nodes[1].getStore().DescribeIntegrity().RepairCount)
}

func TestAcceptedReplicaReplacesTheOneThatDiffers(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			key := makeTestKey(1)
			c := startDivergedCluster(t, key)
			accepted := c.waitForDivergence(key, c.nodes[:2]...)
			if role == "follower" {
				accepted = c.nodes[1-accepted.index]
			}
			other, s := c.nodes[1-accepted.index], accepted.getStore()
			r := s.registry.findByKey(key)
			expected, err := dumpRecords(s, getSpan(r.getStatus().descriptor))
			require.NoError(t, err)
			rangeIDs, err := s.AcceptReplicas(r.rangeID)
			require.NoError(t, err)
			require.Equal(t, []uint64{r.rangeID}, rangeIDs)
			c.waitForRepair(other)
			actual, err := dumpRecords(other.getStore(), getSpan(r.getStatus().descriptor))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.NotZero(t, c.appendToKey(key, nil))
		})
	}
}

func TestMajorityOverridesAnAcceptedReplica(t *testing.T) {
	c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
	c.nodes[0].deleteLiveRecord(key)
	c.stopAsRelease(1)
	c.nodes[0].startStore()
	rangeIDs, err := c.nodes[0].getStore().AcceptReplicas(0)
	require.NoError(t, err)
	require.Len(t, rangeIDs, damageRangeCount)
	c.nodes[1].startStore()
	c.nodes[2].startStore()
	c.waitForRepair(c.nodes[0])
	c.checkKeys()
}

func TestPurgeLeavesNoEarlierWriteInAWAL(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		node := newTestCluster(t, 1, newMemoryFS).nodes[0]
		s, secret := node.getStore(), []byte("a secret access key")
		for range 4 { // Both the active WAL and the recycled ones have the secret, far from their beginning.
			require.NoError(t, s.db.Flush())
			require.NoError(t, errors.Join(s.db.LogData(make([]byte, 100<<10), nil), s.db.LogData(secret, pebble.Sync)))
		}
		require.NoError(t, s.compactSystemRecords(t.Context()))
		names, err := node.fs.List(getPebblePath(node, ""))
		require.NoError(t, err)
		for _, name := range names {
			if _, isWAL := engine.WALKind.ParseName(name); isWAL {
				require.False(t, bytes.Contains(enginetest.ReadFile(t, node.fs, getPebblePath(node, name)), secret), name)
			}
		}
		require.NoError(t, s.db.Flush())
		node.stopStore()
		node.startStore()
		require.Equal(t, s.storeID, node.getStore().storeID)
	})
}
