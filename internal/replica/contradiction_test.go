package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// discardNewerReplica is the operator's exit from a rollback that only the replica on node index has noticed.
func (s *simulation) discardNewerReplica(key keys.RangeKey, index, leaderIndex int) {
	s.nodes[index].eraseDisk()
	s.inFlight = nil
	leader := s.nodes[leaderIndex]
	leader.boot.ApplyRequest(&pb.StoreRequest{RecheckWitnesses: true})
	for _, history := range leader.ListHistories() {
		leader.ResumeRange(&history, nil, nil)
	}
	s.runTicks(1, s.listAll()...)
	leader.startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()...)})
}

func (s *simulation) findLeaderAmong(key keys.RangeKey, indexes ...int) int {
	return indexes[slices.IndexFunc(indexes, func(index int) bool { return s.nodes[index].isLeaderOf(key) })]
}

// Node 1 has the only copy of an acknowledged write that no witness knows. It meets the new leader through appends or a snapshot.
func TestReplicaWithWritesThatConfirmedImagesLackSuspendsTheRange(t *testing.T) {
	for _, isLeaderTruncated := range []bool{false, true} {
		for _, writeCount := range []int{1, 2 * minTruncationCount} {
			t.Run(fmt.Sprintf("isLeaderTruncated=%t/writeCount=%d", isLeaderTruncated, writeCount), func(t *testing.T) {
				requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
					s.areMarksLost, s.isRolledBack = true, true
					images := s.takeImages(0, 2)
					for range writeCount {
						require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
					}
					expectedProgress := s.nodes[1].findReplica(key).applied.Progress
					clear(s.acknowledged)
					s.restartNodes(images, 0, 2)
					s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
					require.True(t, s.tryWriteAmong(key, 0, 2))
					leader := s.findLeaderAmong(key, 0, 2)
					if isLeaderTruncated {
						for range minTruncationCount {
							require.True(t, s.writeAmong(key, leader, 2-leader).isSuccess())
						}
						s.truncateLogs(t, key, 0, 2)
					}
					s.inFlight = nil
					s.runTicks(10*int(ticksPerSecond), s.listAll()...)
					require.Equal(t, pb.Suspension_SUSPENSION_ROLLED_BACK, s.nodes[leader].ListHistories()[0].Suspension)
					walSize := getWALSize(s.getStores()...)
					require.False(t, s.tryWriteAmong(key, s.listAll()...))
					require.Equal(t, walSize, getWALSize(s.getStores()...), "a suspended range writes nothing")
					require.Equal(t, expectedProgress, s.nodes[1].findReplica(key).applied.Progress)
					require.Zero(t, s.nodes[1].findReplica(key).snapshotCount)
					s.discardNewerReplica(key, 1, leader)
				})
			})
		}
	}
}

// The images lack only the witnessed entries of elections, which node 1 has committed.
func TestReplicaWithEntriesThatRaisedNoProgressIsReplaced(t *testing.T) {
	for _, writeCount := range []int{0, 1, 8} {
		requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
			require.True(t, s.tryWriteAmong(key, s.listAll()...))
			images := s.takeImages(0, 2)
			for _, index := range []int{0, 2, 1} {
				s.moveLeader(key, index)
			}
			s.publishMarks(s.listAll()...)
			witnessedTerm := s.nodes[1].findReplica(key).log.term
			s.isRolledBack, s.inFlight = true, nil
			s.nodes[0].host, s.nodes[2].host = simulatedHost{}, simulatedHost{}
			s.restartNodes(images, 0, 2)
			s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
			s.runTicks(recoveryTestTicks, 0, 2)
			for range writeCount {
				require.True(t, s.tryWriteAmong(key, 0, 2))
			}
			leader := s.findLeaderAmong(key, 0, 2)
			require.Greater(t, s.nodes[leader].findReplica(key).log.term, witnessedTerm)
			s.runTicks(recoveryTestTicks, s.listAll()...)
			require.Equal(t, 1, s.nodes[1].findReplica(key).snapshotCount)
			require.True(t, s.writeAmong(key, leader, 1).isSuccess())
		}))
	}
}

// Node 2 has every acknowledged write. The others have then witnessed an election, and lost it with a write.
func TestReplicaWithEveryWriteIsElectedAfterALostElection(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0, 1)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		s.publishMarks(s.listAll()...)
		s.restartNodes(nil, 0, 1)
		s.runTicks(4*recoveryTestTicks, 0, 1)
		require.True(t, s.nodes[2].findReplica(key).log.last.isBehind(s.nodes[0].findReplica(key).log.last))
		s.isRolledBack = true
		for _, node := range s.nodes {
			node.host = simulatedHost{}
		}
		s.restartNodes(images, s.listAll()...)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	}))
}
