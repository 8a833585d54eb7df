package replica

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/witness"
)

var (
	firstEpoch  = witness.GetNextRebuildEpoch(0)
	objectSpan  = keys.SpaceObject.GetSpan()
	leftOfKey5  = keys.Span{Start: objectSpan.Start, End: makeTestKey(5)}
	rightOfKey5 = keys.Span{Start: makeTestKey(5), End: objectSpan.End}
)

// startFilledCluster returns a cluster whose range 1 has applied one command for each of the keys 0 to 9.
func startFilledCluster(t *testing.T, nodeCount int) *testCluster {
	c := startTestCluster(t, nodeCount, 1)
	for index := range 10 {
		c.appendToKey(makeTestKey(index), []byte("old"))
	}
	c.waitForConvergence()
	return c
}

func fenceStores(t *testing.T, span keys.Span, epoch uint64, stores ...*Store) {
	for _, s := range stores {
		require.NoError(t, s.SetClusterID(testClusterID))
		require.NoError(t, s.FenceSpans([]*pb.Mark{witness.MakeFence(span, epoch)}))
	}
}

func makeRebuiltRecord(rangeID uint64, span keys.Span, epoch uint64, targets ...*Store) *pb.RangeRecord {
	record := &pb.RangeRecord{Range: &pb.RangeDescriptor{RangeId: rangeID, StartKey: span.Start, EndKey: span.End, Generation: epoch,
		Replicas: makeVoters(targets...), NextReplicaId: uint64(len(targets)) + 1}}
	for _, s := range targets {
		record.CreationBootIds = append(record.CreationBootIds, s.bootID)
	}
	return record
}

func rebuildFromRange1(t *testing.T, source *Store, record *pb.RangeRecord) error {
	return rebuildFromPrefixOfRange1(t, source, record, math.MaxUint64)
}

func rebuildFromPrefixOfRange1(t *testing.T, source *Store, record *pb.RangeRecord, firstUncertainProgress uint64) error {
	_, err := source.RebuildRange(t.Context(), record, 100, func(b *RangeBuilder) error {
		return b.LoadFencedReplica(source.storeID, 1, firstUncertainProgress)
	})
	return err
}

func (n *testNode) restartAfterCrash() {
	n.crashStore(0, rand.New(rand.NewPCG(1, 1)))
	n.startStore()
}

func readRecords(t *testing.T, s *Store, span keys.Span) map[string]string {
	records, err := dumpRecords(s, span)
	require.NoError(t, err)
	return records
}

func waitForFence(t *testing.T, stores ...*Store) {
	waitUntil(t, func() error {
		for _, s := range stores {
			if len(s.ListReplicas()) > 0 || len(s.ListFencedRanges()) != 1 {
				return fmt.Errorf("the replica on %s is not fenced", s.options.Address)
			}
		}
		return nil
	})
}

func TestRebuildAppliesTheProvenStepsAndExportsTheLog(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 3)
		for _, node := range c.nodes[1:] {
			node.stopStore()
			node.fs = newMemoryFS()
			node.startStore()
		}
		survivor := c.nodes[0].getStore()
		r := survivor.registry.findByID(1)
		encodeEntry := func(keyIndex int, command string) []byte {
			return packed.AppendField(packed.AppendField([]byte{entryKindCommands, 0}, makeTestKey(keyIndex)), []byte(command))
		}
		r.updateUnderMutex(func() {
			right := makeRebuiltRecord(2, rightOfKey5, 2, survivor)
			split, err := (&pb.RangeControl{Generation: 1, Record: right}).MarshalVT()
			require.NoError(t, err)
			last, term := r.log.last, r.log.term+1
			request := newRaftMessage(raftpb.MsgApp, 2, 1, term)
			request.Index, request.LogTerm = new(last.index), new(last.term)
			for index, data := range [][]byte{encodeEntry(7, "new"), append([]byte{entryKindSize}, split...),
				encodeEntry(8, "outside"), encodeEntry(1, "new"), encodeEntry(2, "excluded"), encodeEntry(3, "after the excluded step")} {
				request.Entries = append(request.Entries, newEntry(term, last.index+uint64(index)+1, raftpb.EntryNormal, data))
			}
			r.stepRaft(request)
		})
		fenceStores(t, objectSpan, firstEpoch, c.getStores()...)
		c.nodes[0].restartAfterCrash()
		survivor = c.nodes[0].getStore()
		oldRecords := readRecords(t, survivor, objectSpan)

		survey, err := survivor.SurveyStore()
		require.NoError(t, err)
		require.Empty(t, survey.Reports)
		require.Equal(t, firstEpoch, survey.HighestEpoch)
		require.Len(t, survey.Replicas, 1)
		described, truncatedIndex := survey.Replicas[0], survivor.fenced.findReplica(1).Applied.TruncatedIndex
		require.Equal(t, described.Progress+6, described.LastProgress)
		require.Equal(t, []*pb.UnappliedSplit{{Key: makeTestKey(5), Progress: described.Progress + 2}}, described.Splits)

		require.ErrorIs(t, rebuildFromRange1(t, survivor, makeRebuiltRecord(10, objectSpan, firstEpoch, c.getStores()...)), ErrUnusableSource)
		require.NoError(t, survivor.MarkReplicasSurveyed(firstEpoch, acceptCommand, acceptCommand))
		for index, span := range []keys.Span{leftOfKey5, rightOfKey5} {
			record := makeRebuiltRecord(11+uint64(index), span, firstEpoch, c.getStores()...)
			require.NoError(t, rebuildFromPrefixOfRange1(t, survivor, record, described.Progress+5))
		}
		c.waitForConvergence()
		added := map[string]string{}
		for recordKey, value := range readRecords(t, survivor, objectSpan) {
			if _, isOld := oldRecords[recordKey]; !isOld {
				key, _, err := keys.ParseRecordKey(nil, []byte(recordKey))
				require.NoError(t, err)
				added[string(key)] = value
			}
			delete(oldRecords, recordKey)
		}
		require.Empty(t, oldRecords)
		require.Equal(t, map[string]string{string(makeTestKey(1)): "new", string(makeTestKey(7)): "new"}, added)

		require.NoError(t, survivor.DeleteFencedReplica(1))
		exported := readExportOfRange1(t, survivor)
		require.Contains(t, exported[string(makeEntryKey(1, described.LastIndex))], "after the excluded step")
		require.Len(t, exported, 1+int(described.LastIndex-truncatedIndex))
	})
}

func TestFencedReplicaOutlivesPartialReplacementAndCrash(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 3)
		expected := readRecords(t, c.nodes[0].getStore(), objectSpan)
		fenceStores(t, objectSpan, firstEpoch, c.getStores()...)
		require.NoError(t, rebuildFromRange1(t, c.nodes[0].getStore(), makeRebuiltRecord(11, leftOfKey5, firstEpoch, c.getStores()...)))
		for _, node := range c.nodes {
			node.restartAfterCrash()
		}
		require.NoError(t, rebuildFromRange1(t, c.nodes[1].getStore(), makeRebuiltRecord(12, rightOfKey5, firstEpoch, c.getStores()...)))
		c.waitForConvergence()
		for _, s := range c.getStores() {
			require.NoError(t, s.DeleteFencedReplica(1))
			require.Equal(t, expected, readRecords(t, s, objectSpan))
			failOnRecord := func(key, _ []byte) error { return fmt.Errorf("record %x remains", key) }
			require.NoError(t, engine.ScanRecords(s.db, []byte{prefixFenced}, []byte{prefixRelocated + 1}, failOnRecord))
			require.NoError(t, engine.ScanRecords(s.db, makeEntryKey(1, 0), makeEntryKey(2, 0), failOnRecord))
		}
	})
}

func TestRepeatedRebuildKeepsLaterWritesAndStaleEpochIsRefused(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 4)
		source, targets := c.nodes[0].getStore(), c.getStores()[1:]
		fenceStores(t, objectSpan, firstEpoch, c.getStores()...)
		record := makeRebuiltRecord(10, objectSpan, firstEpoch, targets...)
		require.NoError(t, rebuildFromRange1(t, source, record))
		require.Empty(t, targets[0].ListFencedRanges())
		length := c.appendToKey(makeTestKey(0), []byte("new"))
		require.NoError(t, rebuildFromRange1(t, source, record))
		require.Greater(t, c.appendToKey(makeTestKey(0), []byte("new")), length)

		c.nodes[3].stopStore()
		c.nodes[3].fs = newMemoryFS()
		c.nodes[3].startStore()
		fenceStores(t, objectSpan, witness.GetNextRebuildEpoch(firstEpoch), c.nodes[3].getStore())
		c.nodes[3].restartAfterCrash()
		empty := c.nodes[3].getStore()
		header := &pb.SnapshotHeader{Record: makeRebuiltRecord(11, objectSpan, firstEpoch, empty),
			Applied: newInitialAppliedRecord(nil, 0), ReplicaId: 1}
		_, err := empty.snapshots.handleRequest(&pb.SnapshotRequest{ToStoreId: empty.storeID, ClusterId: testClusterID, Header: header})
		require.ErrorIs(t, err, object.Conflict)
		require.Empty(t, empty.ListReplicas())
	})
}

func TestFenceEndsRightSideOfLaterSplit(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 3)
		fenceStores(t, rightOfKey5, firstEpoch, c.getStores()...)
		c.changeRange(makeTestKey(0), &pb.ChangeRangeRequest{SplitKey: makeTestKey(5)})
		c.appendToKey(makeTestKey(0), []byte("new"))
		for _, s := range c.getStores() {
			waitUntil(t, func() error {
				if len(s.ListFencedRanges()) == 0 || len(s.ListReplicas()) != 1 {
					return errors.New("the right side is not fenced")
				}
				return nil
			})
			require.Equal(t, rightOfKey5, getSpan(s.ListFencedRanges()[0]))
			_, err := readKey(s, makeTestKey(7))
			require.Error(t, err)
		}
	})
}

func TestLoggedConflictHasOnlyTheFieldsOfVersion2(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 3)
		expected := &pb.Mark{StartKey: objectSpan.Start, EndKey: objectSpan.End, EraId: 1, Progress: 1 << 40, BlocksSystemRange: true}
		reported := expected.CloneVT()
		reported.RangeId, reported.Term, reported.Index, reported.ArchivedProgress = 1, 2, 3, 4
		var logged *pb.Mark
		waitUntil(t, func() error {
			for _, s := range c.getStores() {
				s.ReportConflict(reported)
				for _, listed := range s.ListHistories() {
					if logged = listed.History.GetForgottenMark(); logged != nil {
						return nil
					}
				}
			}
			return errors.New("no range has a forgotten mark")
		})
		require.True(t, expected.EqualVT(logged), "%v", logged)
	})
}

func TestRunningMajorityLearnsOfFence(t *testing.T) {
	t.Parallel()
	for name, inform := range map[string]func(*testing.T, *Store){
		"from a fenced member": func(t *testing.T, s *Store) { fenceStores(t, objectSpan, firstEpoch, s) },
		"from a witness": func(_ *testing.T, s *Store) {
			s.ReportConflict(&pb.Mark{StartKey: leftOfKey5.Start, EndKey: leftOfKey5.End, Epoch: firstEpoch, Progress: 3})
		},
		"from the directory": func(_ *testing.T, s *Store) {
			s.LearnDescriptors([]*pb.RangeDescriptor{makeRebuiltRecord(10, leftOfKey5, firstEpoch+4).Range})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, func(t *testing.T) {
				c := startFilledCluster(t, 3)
				expected := readRecords(t, c.nodes[0].getStore(), objectSpan)
				inform(t, c.nodes[0].getStore())
				waitForFence(t, c.getStores()...)
				for _, node := range c.nodes {
					node.restartAfterCrash()
					require.Empty(t, node.getStore().ListReplicas())
					require.Equal(t, expected, readRecords(t, node.getStore(), objectSpan))
				}
			})
		})
	}
}

func TestRestartedStoreIsFencedByItsWitnessesBeforeItVotes(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c := startFilledCluster(t, 1)
		var table witness.Table
		registerBoot := func(s *Store) {
			waitUntil(t, func() error {
				round, err := s.boot.PlanRound()
				if round != nil {
					response, _ := table.RegisterBoot(round.Request)
					s.boot.FinishRound(round, map[string]*pb.BootResponse{"witness": response})
				}
				if verdict := s.boot.getVerdict(); !verdict.IsNumbered || !verdict.MayVote {
					return errors.Join(err, errors.New("the boot is not registered"))
				}
				return nil
			})
		}
		node := c.nodes[0]
		node.getStore().boot.SetWitnesses([]string{"witness"})
		registerBoot(node.getStore())
		table.StoreFences(&pb.FenceRequest{Fences: []*pb.Mark{witness.MakeFence(objectSpan, firstEpoch)}})
		node.restartAfterCrash()
		registerBoot(node.getStore())
		require.Empty(t, node.getStore().ListReplicas())

		require.NoError(t, rebuildFromRange1(t, node.getStore(), makeRebuiltRecord(10, objectSpan, firstEpoch, node.getStore())))
		node.restartAfterCrash()
		registerBoot(node.getStore())
		require.Greater(t, c.appendToKey(makeTestKey(0), []byte("new")), uint64(1))
	})
}

func TestDamagedSurvivorIsNoSourceButTakesTheRebuiltRange(t *testing.T) {
	c := startDamageCluster(t, newMemoryFS)
	damaged, intact := c.nodes[0].getStore(), c.nodes[1].getStore()
	fenceStores(t, objectSpan, firstEpoch, c.getStores()...)
	c.flipVersionBit(c.nodes[0], 0)
	for index, fenced := range intact.ListFencedRanges() {
		record := makeRebuiltRecord(fenced.RangeId+10, getSpan(fenced), firstEpoch, c.getStores()...)
		if index == 0 {
			require.ErrorIs(t, rebuildFromRange1(t, damaged, record), ErrUnusableSource)
		}
		_, err := intact.RebuildRange(t.Context(), record, 100, func(b *RangeBuilder) error {
			return b.LoadFencedReplica(intact.storeID, fenced.RangeId, math.MaxUint64)
		})
		require.NoError(t, err)
	}
	c.waitForConvergence()
	c.checkKeys()
}
