package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// runScript runs script on one range whose leader is node 1, and then expects convergence. A script that has used a witness set runs
// again at cluster version 4. It returns the failure of each run, or nil for one that has passed.
func runScript(voterCount, nodeCount int, defect recoveryDefect, script func(*simulation, keys.RangeKey)) (failures []any) {
	for _, isVersion4 := range []bool{false, true} {
		s := newSimulation(1, nodeCount)
		s.isVersion4 = isVersion4
		failures = append(failures, runScriptOnce(s, voterCount, defect, script))
		if s.set == nil {
			break
		}
	}
	return failures
}

func runScriptOnce(s *simulation, voterCount int, defect recoveryDefect, script func(*simulation, keys.RangeKey)) (failure any) {
	s.defect = defect
	return s.runScript(func() {
		key := makeTestKey(0)
		s.bootstrapRanges(voterCount, 1)
		s.moveLeader(key, 1)
		script(s, key)
		s.checkLiveness(key)
	})
}

func requireScriptPasses(t *testing.T, voterCount, nodeCount int, script func(*simulation, keys.RangeKey)) {
	t.Helper()
	for index, failure := range runScript(voterCount, nodeCount, defectNone, script) {
		require.Nil(t, failure, "run %d", index)
	}
}

// requireRecoveryPrevents expects script to be safe, and to violate safety when recovery is skipped.
func requireRecoveryPrevents(t *testing.T, voterCount, nodeCount int, script func(*simulation, keys.RangeKey)) {
	t.Helper()
	requireDefectViolatesSafety(t, voterCount, nodeCount, defectNoRecovery, script)
}

// requireDefectViolatesSafety expects script to be safe, and to violate safety with defect.
func requireDefectViolatesSafety(t *testing.T, voterCount, nodeCount int, defect recoveryDefect, script func(*simulation, keys.RangeKey)) {
	t.Helper()
	requireScriptPasses(t, voterCount, nodeCount, script)
	for index, failure := range runScript(voterCount, nodeCount, defect, script) {
		require.IsType(t, violation(""), failure, "run %d with defect %d: %v", index, defect, failure)
	}
}

// electLeader runs a campaign in which only candidate and voters take part.
func (s *simulation) electLeader(key keys.RangeKey, candidate int, voters ...int) {
	s.startCampaign(key, candidate, voters...)
	s.deliverAll(append(voters, candidate)...)
}

// writeAmong writes on the first node, while only the given nodes are connected.
func (s *simulation) writeAmong(key keys.RangeKey, indexes ...int) *requestOutcome {
	outcome := s.nodes[indexes[0]].startWrite(key)
	s.deliverAll(indexes...)
	return outcome
}

// recoverAmong connects the given nodes and drops their new Raft messages, so that only recovery changes their terms.
func (s *simulation) recoverAmong(key keys.RangeKey, indexes ...int) {
	s.blockedRangeID = s.nodes[indexes[0]].findReplica(key).rangeID
	s.deliverAll(indexes...)
	s.blockedRangeID = 0
}

// Nodes 1 and 0 commit a write. Node 0 returns from an older image and, with node 1 cut off, is
// asked to elect node 2, which never had the write.
func TestRestoredDiskCannotElectReplicaThatLacksCommittedWrite(t *testing.T) {
	requireRecoveryPrevents(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].takeImage()
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.inFlight = nil
		s.nodes[0].restartFrom(image)
		s.electLeader(key, 2, 0)
		s.writeAmong(key, 2, 0)

		// Node 0 completes recovery, but node 1 is cut off again before it can send the write.
		for range 2 {
			s.deliverOneWay(0, 1)
			s.deliverOneWay(1, 0)
			s.deliverAll(0, 2)
		}
		require.False(t, s.nodes[0].findReplica(key).recovery.isBlocking)
		s.electLeader(key, 2, 0)
		s.electLeader(key, 0, 2)
		require.False(t, s.nodes[0].isLeaderOf(key) || s.nodes[2].isLeaderOf(key))
	})
}

// Node 0 helped to elect a new leader and forgets it. In its old term it would confirm a read of the deposed one.
func TestRestoredDiskDoesNotAcknowledgeDeposedLeader(t *testing.T) {
	requireRecoveryPrevents(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].takeImage()
		s.electLeader(key, 2, 0)
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
		s.inFlight = nil
		s.nodes[0].restartFrom(image)
		s.nodes[1].startRead(key)
		s.deliverAll(0, 1)
		s.deliverAll(0, 2)
		s.nodes[1].startRead(key)
		s.deliverAll(0, 1)
	})
}

// At 5 replicas recovery need not reach the deposed leader, which has node 2's acknowledgment of an
// entry that was since overwritten. In its old term, node 0 would complete that quorum.
func TestRestoredDiskDoesNotCompleteQuorumOfDeposedLeader(t *testing.T) {
	requireRecoveryPrevents(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].takeImage()
		s.writeAmong(key, 1, 2)
		s.electLeader(key, 3, 0, 4)
		require.True(t, s.writeAmong(key, 3, 0, 4).isSuccess())
		s.nodes[0].restartFrom(image)
		s.recoverAmong(key, 0, 2, 3, 4)
		s.inFlight = slices.DeleteFunc(s.inFlight, func(next simulatedBatch) bool { return next.to == 1 })
		s.deliverAll(0, 1)
	})
}

// At 5 replicas the leader has counted node 0's acknowledgment, and completes its quorum with node 2
// after node 0 has forgotten the entry and heard from the three nodes that lack it.
func TestLeaderCannotUseForgottenAcknowledgment(t *testing.T) {
	requireRecoveryPrevents(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].takeImage()
		s.writeAmong(key, 1, 0)
		s.nodes[0].restartFrom(image)
		s.recoverAmong(key, 0, 2, 3, 4)
		s.deliverAll(1, 2)
		s.inFlight = nil
		s.electLeader(key, 3, 0, 4)
		if !s.nodes[3].isLeaderOf(key) {
			s.electLeader(key, 3, 0, 4) // The first campaign may only learn node 0's term.
		}
		s.writeAmong(key, 3, 0, 4)
	})
}

// At 5 replicas a candidate has counted node 0's vote. Node 0 forgets it and votes for another in that term.
func TestCandidateCannotUseForgottenVote(t *testing.T) {
	requireRecoveryPrevents(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].restartStore() // No replica leads, so all grant votes.
		s.deliverAll(s.listAll()...)
		image := s.nodes[0].takeImage()
		s.startCampaign(key, 2, 0, 1, 3, 4)
		s.deliverOneWay(2, 3)
		s.deliverOneWay(3, 2)
		s.deliverAll(2, 0)
		s.nodes[0].restartFrom(image)
		s.deliverAll(0, 1, 3, 4)
		s.electLeader(key, 4, 0, 3)
		s.deliverAll(2, 1)
	})
}

// The leader remembers that node 0 had replaced an uncommitted entry. The restored disk has that
// entry again, and a heartbeat would commit it.
func TestStaleMatchDoesNotCommitOverwrittenEntry(t *testing.T) {
	requireRecoveryPrevents(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.writeAmong(key, 0)
		s.inFlight = nil
		image := s.nodes[0].takeImage()
		s.electLeader(key, 1, 2)
		s.deliverAll(0, 1, 2)
		s.nodes[0].restartFrom(image)
		s.nodes[1].startRead(key)
		s.deliverAll(0, 1, 2)
	})
}

// Nodes 1 and 2 learn from node 0 of an entry that only it has, and refuse every log without it.
// Then node 0 loses the entry, so they must replace that position or no election can succeed.
func TestRecoveryEndsWhenBestReportedLogIsLost(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		image := s.nodes[0].takeImage()
		s.writeAmong(key, 0)
		s.inFlight = nil
		for _, node := range s.nodes {
			node.restartStore()
		}
		s.deliverAll(0, 1, 2)
		require.True(t, s.nodes[1].findReplica(key).isBehindRecoveredPosition())
		s.nodes[0].restartFrom(image)
	})
}

// The image predates the split, so node 0 creates the right side a second time.
func TestRightSideOfReplayedSplitRecovers(t *testing.T) {
	requireRecoveryPrevents(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].takeImage()
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{SplitKey: key})
		s.deliverAll(0, 1, 2)
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.inFlight = nil
		s.nodes[0].restartFrom(image)
		leftKey := keys.SpaceObject.GetSpan().Start
		s.blockedRangeID = s.nodes[1].findReplica(key).rangeID
		s.deliverAll(0, 1, 2)
		s.moveLeader(leftKey, 2)
		s.blockedRangeID = 0
		require.Equal(t, s.nodes[1].findReplica(key).rangeID, s.nodes[0].findReplica(key).rangeID)
		s.electLeader(key, 2, 0)
		s.writeAmong(key, 2, 0)
	})
}

// The image predates the replica, which a snapshot then creates again under the same replica ID.
func TestReplicaRecreatedBySnapshotRecovers(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		image, term := s.nodes[3].takeImage(), s.nodes[1].findReplica(key).log.term
		s.nodes[3].restartStore()
		outcome := s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()[1:]...)})
		s.runTicks(5, s.listAll()...)
		require.Equal(t, changeOutcome{isFinished: true}, *outcome)
		require.Equal(t, term, s.nodes[1].findReplica(key).log.term, "a replica that was added in this boot needs no recovery")

		s.nodes[3].restartFrom(image)
		s.runTicks(100, 1, 3)
		require.True(t, s.nodes[3].findReplica(key).recovery.isBlocking, "node 2 has not reported")
	})
}

func TestRestartWithDeadPeerBlocksUntilDiskIsConfirmed(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[0].restartStore()
		s.runTicks(50, 0, 1)
		require.True(t, s.nodes[0].ListReplicas()[0].IsRecovering)
		require.False(t, s.writeAmong(key, 1, 0).isSuccess())

		s.nodes[0].confirmDisk()
		s.runTicks(30, 0, 1)
		require.True(t, s.writeAmong(key, s.findLeader(key).index, 0, 1).isSuccess())
	})
}

// In a joint configuration the old voters alone are not enough: the new ones commit too.
func TestRecoveryAsksBothHalvesOfJointConfiguration(t *testing.T) {
	requireScriptPasses(t, 3, 5, func(s *simulation, key keys.RangeKey) {
		stores := s.getStores()
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(stores[0], stores[3], stores[4])})
		s.runUntil(func() bool { return isJoint(s.nodes[1].findReplica(key).record.Range) })
		s.nodes[1].abandonChanges()
		s.runTicks(heartbeatTicks, s.listAll()...)
		s.nodes[0].restartStore()
		s.runTicks(4, 0, 1, 2, 3)
		require.True(t, s.nodes[0].findReplica(key).recovery.isBlocking)
		s.runTicks(4, 0, 1, 2, 3, 4)
		require.False(t, s.nodes[0].findReplica(key).recovery.isBlocking)
	})
}
