package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	damageRangeCount = 3
	// damageKeyCount keys of each range have one element.
	damageKeyCount    = 20
	testScrubInterval = 200 * time.Millisecond
)

// readFault fails the reads of one file.
type readFault struct {
	name string
	err  error
}

// damageCluster has three stores whose records are all in tables, and none in a cache. It needs real time:
// after a read error a store sleeps, and may hold the mutex of a replica.
type damageCluster struct {
	*testCluster
	t      *testing.T
	faults [3]atomic.Pointer[readFault]
}

func startDamageCluster(t *testing.T, newFS func() vfs.FS) *damageCluster {
	t.Parallel()
	c, content := &damageCluster{testCluster: newLoopbackCluster(t, 3, newFS), t: t}, rand.NewChaCha8([32]byte{})
	c.bootstrapRanges(damageRangeCount, 100)
	for _, key := range listDamageKeys() {
		command := make([]byte, 4<<10)
		_, _ = content.Read(command)
		c.appendToKey(key, command)
	}
	c.waitForConvergence()
	for _, node := range c.nodes {
		require.NoError(t, node.getStore().db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		node.stopStore()
	}
	for index, node := range c.nodes {
		if node.fs == nil {
			node.fs = vfs.Default
		}
		node.fs, node.failures = errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			fault := c.faults[index].Load()
			if fault != nil && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, fault.name) {
				return fault.err
			}
			return nil
		})), make(chan error, 1)
		node.startStore()
	}
	c.waitForLeaders()
	t.Cleanup(func() {
		for _, node := range c.nodes {
			require.Empty(t, node.failures)
		}
	})
	return c
}

func listDamageKeys() (list []keys.RangeKey) {
	for index := range damageRangeCount * damageKeyCount {
		list = append(list, makeTestKey(index/damageKeyCount*100+index%damageKeyCount))
	}
	return list
}

// waitForLeaders reads no record. It returns once every replica has recovered and follows a leader.
func (c *damageCluster) waitForLeaders() {
	waitUntil(c.t, func() error {
		for _, s := range c.getStores() {
			for _, report := range s.ListReplicas() {
				if report.IsRecovering || report.Location.LeaderStoreId == 0 || len(report.LaggingStoreIds) > 0 {
					return fmt.Errorf("range %x is not ready", report.Location.Range.RangeId)
				}
			}
		}
		return nil
	})
}

func (c *damageCluster) findLeader(key keys.RangeKey) (leader *testNode) {
	waitUntil(c.t, func() error {
		for _, leader = range c.nodes {
			if _, isLeader := leader.getStore().LocateRange(key); isLeader && !leader.getStore().isStopped() {
				return nil
			}
		}
		return errors.New("no leader")
	})
	return leader
}

// findTable returns the largest table whose keys begin with prefix.
func (c *damageCluster) findTable(node *testNode, prefix byte) (name string, size int) {
	tables, err := node.getStore().engine.ListTables()
	require.NoError(c.t, err)
	for number, parts := range tables {
		if parts[0].Smallest.UserKey[0] == prefix && int(parts[0].Size) > size {
			name, size = engine.TableKind.FormatName(number), int(parts[0].Size)
		}
	}
	require.NotZero(c.t, size)
	return name, size
}

func getPebblePath(node *testNode, name string) string {
	return node.fs.PathJoin(node.directory, engine.PebbleDirectory, name)
}

// flipVersionBit damages the records of one range, in a table that spans all.
func (c *damageCluster) flipVersionBit(node *testNode, rangeIndex int) {
	name, size := c.findTable(node, byte(keys.ColumnVersion))
	enginetest.FlipBit(c.t, node.fs, getPebblePath(node, name), size*(2*rangeIndex+1)/(2*damageRangeCount))
}

// waitForRepair expects that each store has repaired replicas in place, and has no damage left.
func (c *damageCluster) waitForRepair(nodes ...*testNode) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		for _, node := range nodes {
			status := node.getStore().DescribeIntegrity()
			if status.RepairCount == 0 || status.DamagedReplicaCount > 0 || len(status.DamagedFiles) > 0 {
				return fmt.Errorf("store %d reports %v", node.index, status)
			}
		}
		return nil
	})
}

// checkKeys accepts errors for a while, but no wrong answer.
func (c *damageCluster) checkKeys() {
	for _, key := range listDamageKeys() {
		waitUntil(c.t, func() error {
			length, err := readKey(c.findLeader(key).getStore(), key)
			require.True(c.t, err != nil || length > 0, "key %v is missing", key)
			return err
		})
	}
}

func TestScrubberRepairsLatentTableDamage(t *testing.T) {
	for name, damage := range map[string]func(*damageCluster, *testNode, string){
		"flipped bit": func(c *damageCluster, node *testNode, _ string) { c.flipVersionBit(node, 1) },
		"deleted":     func(c *damageCluster, node *testNode, path string) { require.NoError(c.t, node.fs.Remove(path)) },
		"replaced by rename": func(c *damageCluster, node *testNode, path string) {
			enginetest.WriteFile(c.t, node.fs, path+".copy", enginetest.ReadFile(c.t, node.fs, path))
			enginetest.FlipBit(c.t, node.fs, path+".copy", 100)
			require.NoError(c.t, node.fs.Rename(path+".copy", path))
		},
		"truncated while stopped": func(c *damageCluster, node *testNode, path string) {
			node.stopStore()
			enginetest.WriteFile(c.t, node.fs, path, enginetest.ReadFile(c.t, node.fs, path)[:1000])
			node.startStore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDamageCluster(t, func() vfs.FS { return nil })
			node := c.nodes[0]
			storeID := node.getStore().storeID
			table, _ := c.findTable(node, byte(keys.ColumnVersion))
			damage(c, node, getPebblePath(node, table))
			node.getStore().SetScrubInterval(time.Hour)
			c.waitForRepair(node)
			require.Equal(t, storeID, node.getStore().storeID)
			c.waitForConvergence()
		})
	}
}

func TestExcisionSurvivesTheLossOfTheWALTail(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	node, s := c.nodes[0], c.nodes[0].getStore()
	c.nodes[1].stopStore()
	c.nodes[2].stopStore()
	require.NoError(t, s.db.Flush())
	c.flipVersionBit(node, 1)
	table, _ := c.findTable(node, byte(keys.ColumnVersion))
	s.engine.Damage.AddFile(table, engine.ErrCorrupt)
	damage, err := s.monitor.locateDamage()
	require.NoError(t, err)
	require.NoError(t, s.monitor.exciseTables(damage))
	node.stopStore()
	enginetest.WriteFile(t, node.fs, getPebblePath(node, s.engine.GetWALName()), nil)
	node.startStore()
	require.Equal(t, s.storeID, node.getStore().storeID)
	require.EqualValues(t, damageRangeCount, node.getStore().DescribeIntegrity().DamagedReplicaCount)
	c.nodes[1].startStore()
	c.nodes[2].startStore()
	c.checkKeys()
	c.waitForConvergence()
}

func TestUnreadableTableOnLeaderFailsOver(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENODATA, io.EOF} {
		for _, operation := range []string{"read", "write"} {
			t.Run(fmt.Sprint(operation, " ", cause), func(t *testing.T) {
				c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
				leader := c.findLeader(key)
				table, _ := c.findTable(leader, byte(keys.ColumnLive))
				c.faults[leader.index].Store(&readFault{table, cause})
				if operation == "write" {
					require.Greater(t, c.appendToKey(key, []byte("second")), uint64(1))
				}
				c.checkKeys()
				c.waitForRepair(leader)
				c.waitForConvergence()
			})
		}
	}
}

func TestHarmlessReadErrorDamagesNothing(t *testing.T) {
	c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
	leader := c.findLeader(key)
	s := leader.getStore()
	table, _ := c.findTable(leader, byte(keys.ColumnLive))
	c.faults[leader.index].Store(&readFault{table, &fs.PathError{Op: "read", Path: table, Err: syscall.ENOMEM}})
	c.appendToKey(key, []byte("second"))
	require.NotErrorIs(t, <-leader.failures, ErrQuarantined)
	require.True(t, s.engine.Damage.IsEmpty())
	leader.stopStore()
	c.faults[leader.index].Store(nil)
	leader.startStore()
	require.Equal(t, s.storeID, leader.getStore().storeID)
	c.waitForConvergence()
}

func TestEveryStoreHasDamageInAnotherRange(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	for index, node := range c.nodes {
		c.flipVersionBit(node, index)
	}
	for _, s := range c.getStores() {
		s.SetScrubInterval(time.Hour)
	}
	c.waitForRepair(c.nodes...)
	c.waitForConvergence()
	records, err := dumpRecords(c.nodes[0].getStore(), keys.SpaceObject.GetSpan())
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(records), 2*len(listDamageKeys()))
}

// The damaged store has entries that the intact one lacks, so it has to lead before it can be repaired.
func TestDamagedStoreKeepsTheQuorumWhileAnotherIsDead(t *testing.T) {
	c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
	dead := c.findLeader(key)
	damaged, intact := c.nodes[(dead.index+1)%3], c.nodes[(dead.index+2)%3]
	table, _ := c.findTable(damaged, byte(keys.ColumnLive))
	c.faults[damaged.index].Store(&readFault{table, syscall.EIO})
	c.setFaults(func(from, to *testNode) rpc.Fault {
		return rpc.Fault{DropRequest: from == intact || to == intact}
	})
	length := c.appendToKey(key, []byte("second"))
	dead.stopStore()
	c.clearFaults()
	require.Greater(t, c.appendToKey(key, []byte("third")), length)
	c.waitForRepair(damaged)
	c.checkKeys()
	dead.startStore()
	c.waitForConvergence()
}

// Each live store has the last readable copy of the range that is damaged on the other, which does not know that yet.
func TestLastReadableCopyIsNotDiscarded(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	c.nodes[2].stopStore()
	c.flipVersionBit(c.nodes[0], 0)
	c.flipVersionBit(c.nodes[1], 2)
	s := c.nodes[0].getStore()
	s.SetScrubInterval(time.Hour)
	startTick := s.getTick()
	waitUntil(t, func() error {
		if len(c.nodes[1].getStore().DescribeIntegrity().DamagedFiles) == 0 || s.getTick() < startTick+3*discardDelayTicks {
			return errors.New("the second store has not found its damage, or the first has not waited")
		}
		return nil
	})
	records, err := dumpRecords(s, keys.Span{Start: makeTestKey(200), End: makeTestKey(300)})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(records), 2*damageKeyCount)
	c.checkKeys()
	c.nodes[2].startStore()
	c.waitForRepair(c.nodes[:2]...)
	c.waitForConvergence()
}

func TestTransientReadErrorOnAllReplicasLosesNothing(t *testing.T) {
	c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
	for index, node := range c.nodes {
		table, _ := c.findTable(node, byte(keys.ColumnLive))
		c.faults[index].Store(&readFault{table, syscall.EIO})
	}
	waitUntil(t, func() error {
		for _, s := range c.getStores() {
			_, err := proposeCommand(s, key, []byte("second"))
			require.Error(t, err)
		}
		for _, s := range c.getStores() {
			if s.registry.findByKey(key).getStatus().condition != conditionBlocked {
				return errors.New("a replica is not blocked")
			}
		}
		return nil
	})
	for index := range c.nodes {
		c.faults[index].Store(nil)
	}
	require.Greater(t, c.appendToKey(key, []byte("third")), uint64(2))
	waitUntil(t, func() error {
		for _, s := range c.getStores() {
			if status := s.DescribeIntegrity(); status.DamagedReplicaCount > 0 || len(status.DamagedFiles) > 0 {
				return fmt.Errorf("store %x reports %v", s.storeID, status)
			}
		}
		return nil
	})
	c.waitForConvergence()
	c.checkKeys()
}

// A store gives up its votes only while the other stores are live.
func TestUnconfinedDamageQuarantinesOnceThatIsSafe(t *testing.T) {
	for name, damage := range map[string]func(*damageCluster, *testNode){
		"flipped bit in the MANIFEST": func(c *damageCluster, node *testNode) {
			enginetest.FlipBit(c.t, node.fs, getPebblePath(node, node.getStore().engine.GetManifestName()), 20)
		},
		"MANIFEST replaced by rename": func(c *damageCluster, node *testNode) {
			path := getPebblePath(node, node.getStore().engine.GetManifestName())
			enginetest.WriteFile(c.t, node.fs, path+".copy", enginetest.ReadFile(c.t, node.fs, path))
			require.NoError(c.t, node.fs.Rename(path+".copy", path))
		},
		"flipped bit in local records": func(c *damageCluster, node *testNode) {
			table, _ := c.findTable(node, prefixRange)
			enginetest.FlipBit(c.t, node.fs, getPebblePath(node, table), 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDamageCluster(t, func() vfs.FS { return nil })
			node, s := c.nodes[0], c.nodes[0].getStore()
			c.nodes[1].stopStore()
			damage(c, node)
			s.SetScrubInterval(time.Hour)
			startTick := s.getTick()
			waitUntil(t, func() error {
				if c.appendToKey(makeTestKey(0), nil); len(s.DescribeIntegrity().DamagedFiles) == 0 || s.getTick() < startTick+2*discardDelayTicks {
					return errors.New("the damage has not been known for long")
				}
				return nil
			})
			c.nodes[1].startStore()
			require.ErrorIs(t, <-node.failures, ErrQuarantined)
			node.stopStore()
			node.startStore()
			require.NotEqual(t, s.storeID, node.getStore().storeID)
			c.checkKeys()
		})
	}
}

// Node 2 is live, but can finish its restart recovery only while the store of node 0 exists.
func TestQuarantineWaitsForTheRecoveryOfOtherVoters(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		damaged := s.nodes[0]
		damaged.engine.Damage.AddFile(damaged.engine.GetManifestName(), engine.ErrCorrupt)
		s.runTicks(discardDelayTicks/2, s.listAll()...)
		require.NotZero(t, damaged.monitor.discardTick.Load())

		s.isRequestLost = func(from, _ int, _ *pb.RecoveryRequest) bool { return from == 2 }
		s.nodes[2].restartStore()
		s.runTicks(2*discardDelayTicks, s.listAll()...) // A quarantine fails the script.
		require.True(t, s.nodes[2].findReplica(key).isRecovering())

		s.isRequestLost = nil
		s.runTicks(discardDelayTicks/2, s.listAll()...)
		require.NotZero(t, damaged.monitor.discardTick.Load())
		damaged.eraseDisk()
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	})
}

func TestDamagedWALOfRunningStoreIsFlushed(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	node, s := c.nodes[0], c.nodes[0].getStore()
	c.appendToKey(makeTestKey(0), nil)
	c.waitForConvergence()
	wal := s.engine.GetWALName()
	enginetest.FlipBit(t, node.fs, getPebblePath(node, wal), 20)
	s.SetScrubInterval(time.Hour)
	waitUntil(t, func() error {
		if s.db.Metrics().WAL.Files > 1 || s.engine.GetWALName() == wal {
			return errors.New("the WAL is still needed")
		}
		return nil
	})
	node.stopStore()
	node.startStore()
	require.Equal(t, s.storeID, node.getStore().storeID)
	c.waitForConvergence()
}

// The stored pass has only the damaged table left.
func TestScrubberResumesItsPassAfterRestart(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	node := c.nodes[0]
	remaining, size := c.findTable(node, byte(keys.ColumnVersion))
	number, _ := engine.TableKind.ParseName(remaining)
	passStart := time.Now().UnixMicro()
	position := &pb.ScrubRecord{PassStartUs: passStart, NextTable: number, EndTable: number + 1}
	encoded, err := position.MarshalVT()
	require.NoError(t, errors.Join(err, node.getStore().db.Set(scrubRecordKey, encoded, pebble.Sync)))
	c.nodes[1].stopStore()
	c.nodes[2].stopStore()
	node.stopStore()
	enginetest.FlipBit(t, node.fs, getPebblePath(node, remaining), size/2)
	for range 2 { // The second start finds the table in the record.
		node.startStore()
		node.getStore().SetScrubInterval(time.Hour)
		waitUntil(t, func() error {
			position.Reset()
			_, err := engine.GetRecord(node.getStore().db, scrubRecordKey, position)
			if files := node.getStore().DescribeIntegrity().DamagedFiles; !slices.Equal(files, []string{remaining}) || position.NextTable != number+1 {
				return errors.Join(err, fmt.Errorf("damaged files %v at position %v", files, position))
			}
			return err
		})
		require.Equal(t, passStart, position.PassStartUs)
		node.stopStore()
	}
}

func TestUnreadableLogEntryQuarantinesWithoutPanic(t *testing.T) {
	c, key := startDamageCluster(t, newMemoryFS), makeTestKey(1)
	node := c.nodes[0]
	s := node.getStore()
	r := s.registry.findByKey(key)
	r.updateUnderMutex(func() {
		r.log.evictEntries(r.log.last.index)
		require.NoError(t, s.db.Delete(makeEntryKey(r.rangeID, r.applied.Index), nil))
		_, _ = r.log.Entries(r.applied.Index, r.applied.Index+1, 0)
	})
	require.ErrorIs(t, <-node.failures, ErrQuarantined)
	c.appendToKey(key, nil)
}

func TestUnknownEntryKindStopsStoreWithoutQuarantine(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c, key := startTestCluster(t, 1, 1), makeTestKey(0)
		node, s := c.waitForLeader(key), c.nodes[0].getStore()
		node.failures = make(chan error, 1)
		r := s.registry.findByKey(key)
		r.updateUnderMutex(func() { require.NoError(t, r.node.Propose([]byte{0xff})) })
		for range 2 {
			err := <-node.failures
			require.ErrorIs(t, err, clusterversion.ErrUnsupported)
			require.NotErrorIs(t, err, ErrQuarantined)
			node.stopStore()
			node.startStore()
			require.Equal(t, s.storeID, node.getStore().storeID)
		}
	})
}

func TestOnlyQuarantinesOfTheClusterAreListed(t *testing.T) {
	t.Parallel()
	node := newTestCluster(t, 1, newMemoryFS).nodes[0]
	for _, clusterID := range []uint64{testClusterID, testClusterID + 1, testClusterID, testClusterID} {
		require.NoError(t, errors.Join(node.getStore().SetClusterID(clusterID), node.getStore().engine.MarkCorrupt()))
		node.stopStore()
		node.startStore()
	}
	s := node.getStore()
	listPaths := func() []string {
		kept, err := s.ListKeptFiles()
		require.NoError(t, err)
		return kept.QuarantinePaths
	}
	require.Empty(t, listPaths())
	require.NoError(t, s.SetClusterID(testClusterID))
	require.Len(t, listPaths(), 3)
}

// Whenever the replicas were blocked, the monitor gets discardDelayTicks without a retry.
func TestBlockedReplicasRetryAtTheSameTick(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		node := s.nodes[0]
		r, startTick := node.findReplica(key), node.getTick()
		for blockedTick := range uint64(repairableRetryTicks) {
			r.repair.blockedTick = startTick + blockedTick
			for node.tickCount.Store(r.repair.blockedTick); !r.isRetryDue(); {
				node.tickCount.Add(1)
			}
			require.Zero(t, node.getTick()%readRetryTicks)
		}
		node.tickCount.Store(startTick)
	})
}
