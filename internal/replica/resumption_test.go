package replica

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/witness"
)

// runWithWideQuorums runs script once, at cluster version 5.
func runWithWideQuorums(voterCount, nodeCount int, defect recoveryDefect, script func(*simulation, keys.RangeKey)) any {
	return runScriptOnce(newSimulation(1, nodeCount), voterCount, defect, withNumbering(script))
}

func requireResumptionScriptPasses(t *testing.T, voterCount, nodeCount int, script func(*simulation, keys.RangeKey)) {
	t.Helper()
	require.Nil(t, runWithWideQuorums(voterCount, nodeCount, defectNone, script))
}

// requireResumptionNeedsRule expects script to be safe, and to violate safety with defect.
func requireResumptionNeedsRule(t *testing.T, voterCount int, defect recoveryDefect, script func(*simulation, keys.RangeKey)) {
	t.Helper()
	requireResumptionScriptPasses(t, voterCount, voterCount, script)
	failure := runWithWideQuorums(voterCount, voterCount, defect, script)
	require.IsType(t, violation(""), failure, "%v", failure)
}

func (s *simulation) listAllExcept(index int) []int {
	return slices.Delete(s.listAll(), index, index+1)
}

// cutPowerAndRestore restarts the nodes without their marks, and from their images if they have any.
func (s *simulation) cutPowerAndRestore(images map[int]*crashfs.FS, indexes ...int) {
	for _, index := range indexes {
		s.nodes[index].host = simulatedHost{}
	}
	s.restartNodes(images, indexes...)
}

// countTicksUntilSuccess writes on the first node, and lets time pass on the given ones only.
func (s *simulation) countTicksUntilSuccess(t *testing.T, key keys.RangeKey, indexes ...int) (tickCount int) {
	outcome := s.nodes[indexes[0]].startWrite(key)
	for s.deliverAllBatches(indexes...); !outcome.isSuccess(); tickCount++ {
		require.Less(t, tickCount, recoveryTestTicks)
		s.runTicks(1, indexes...)
	}
	return tickCount
}

// One witness is gone too. The node stays away through two more power losses.
func TestResumptionAfterAPowerLossWithADeadNode(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for absent := range voterCount {
			requireResumptionScriptPasses(t, voterCount, voterCount, func(s *simulation, key keys.RangeKey) {
				require.Zero(t, s.countTicksUntilSuccess(t, key, append([]int{1}, s.listAllExcept(1)...)...))
				s.setWitnessesDown(absent)
				for range 3 {
					s.cutPower(s.listAll()...)
					require.True(t, s.tryWriteAmong(key, s.listAllExcept(absent)...), "%d of %d is absent", absent, voterCount)
					require.False(t, s.isLastEraIntact)
				}
			})
		}
	}
}

func TestResumptionKeepsTheWritesOfEveryRestoredMinority(t *testing.T) {
	for voterCount, minorities := range map[int][][]int{3: {{0}, {2}}, 5: {{0}, {0, 2}, {0, 3}, {0, 4}, {2, 3}, {2, 4}, {3, 4}}} {
		for _, restored := range minorities {
			requireResumptionScriptPasses(t, voterCount, voterCount, func(s *simulation, key keys.RangeKey) {
				images := s.takeImages(restored...)
				// The smallest wide quorum of 5 omits node 4.
				require.True(t, s.writeAmong(key, []int{1, 0, 2, 3}[:min(4, voterCount)]...).isSuccess())
				s.cutPowerAndRestore(images, s.listAll()...)
				require.True(t, s.tryWriteAmong(key, s.listAllExcept(1)...), "%v of %d are restored", restored, voterCount)
			})
		}
	}
}

func TestResumptionWithAnErasedDisk(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		images[1] = crashfs.NewFS()
		clusterID := s.nodes[1].clusterID.Load()
		s.cutPowerAndRestore(images, s.listAll()...)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		requireNoError(s.nodes[1].SetClusterID(clusterID))
		s.findLeader(key).startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()...)})
	})
}

func TestResumptionWaitsForAMemberOfABareMajority(t *testing.T) {
	for voterCount, restored := range map[int][]int{3: {0}, 5: {0, 2}} {
		requireResumptionNeedsRule(t, voterCount, defectNoExemptions, func(s *simulation, key keys.RangeKey) {
			images := s.takeImages(restored...)
			require.True(t, s.writeAmong(key, append([]int{1}, restored...)...).isSuccess())
			s.cutPowerAndRestore(images, s.listAll()...)
			require.False(t, s.tryWriteAmong(key, s.listAllExcept(1)...))
		})
	}
}

// Node 4 is dead, and node 3 pauses. An exemption of node 3 would let node 4 be needed.
func TestLeaderExemptsTheVoterThatHasBeenAbsentLongest(t *testing.T) {
	requireResumptionScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		s.runTicks(recoveryTestTicks, 0, 1, 2, 3)
		require.Equal(t, expiryTickCount, s.countTicksUntilSuccess(t, key, 1, 0, 2))
		s.cutPower(s.listAll()...)
		require.True(t, s.tryWriteAmong(key, 0, 1, 2, 3))
	})
}

func TestSilentFollowerDelaysCommitsOnce(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.Equal(t, expiryTickCount, s.countTicksUntilSuccess(t, key, 1, 0))
		require.Zero(t, s.countTicksUntilSuccess(t, key, 1, 0))
		s.runTicks(recoveryTestTicks, 0, 1)
		require.True(t, s.nodes[1].findReplica(key).isQuiescent)
		require.Zero(t, s.countTicksUntilSuccess(t, key, 1, 0))
	})
}

func TestFollowerThatIsKnownToBeSlowOrDeadDelaysNoCommit(t *testing.T) {
	for _, prepare := range []func(*simulation){
		func(s *simulation) { s.runTicks(suspicionTicks, 0, 1) },
		func(s *simulation) { s.nodes[1].SetExclusions(slownode.NewSet([]*pb.Exclusion{{Address: "node-2"}})) },
		func(s *simulation) { s.nodes[2].isHandingOver.Store(true); s.runTicks(1, s.listAll()...) },
	} {
		requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			prepare(s)
			require.Zero(t, s.countTicksUntilSuccess(t, key, 1, 0))
		})
	}
}

func TestExemptionEndsAfterTheFollowerHasCaughtUp(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			images := s.takeImages(0)
			require.True(t, s.writeAmong(key, 1, 0).isSuccess())
			if s.runTicks(heartbeatTicks, s.listAll()...); changesLeader {
				s.moveLeader(key, 2)
			} else {
				s.runTicks(2*int(ticksPerSecond), s.listAll()...)
				require.True(t, s.nodes[1].findReplica(key).isQuiescent)
			}
			s.cutPowerAndRestore(images, s.listAll()...)
			require.True(t, s.tryWriteAmong(key, 0, 2))
		})
	}
}

// Node 2 has kept up, but lacks the write of the tick in which the leader revokes its exemption.
func TestRevocationCoversTheLastCommitsOfItsExemption(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoCoveringPosition, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		var images map[int]*crashfs.FS
		for quorum := s.nodes[1].findReplica(key).leadership.quorum; images == nil || !quorum.IsIdle(); {
			s.deliverAllBatches(s.listAll()...)
			images = s.takeImages(0)
			require.Zero(t, s.countTicksUntilSuccess(t, key, 1, 0))
			s.nodes[1].findReplica(key).updateUnderMutex(quorum.RunTick)
			if s.deliverAllBatches(1, 0); s.countExemptVoters(key) > 0 {
				images = nil
			}
		}
		s.cutPowerAndRestore(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	})
}

// countExemptVoters returns the size of the latest exemption at any witness.
func (s *simulation) countExemptVoters(key keys.RangeKey) int {
	request, latest := &pb.ExemptionRequest{Exemptions: []*pb.Exemption{{RangeId: s.nodes[1].findReplica(key).rangeID}}}, []*pb.Exemption{nil}
	for _, w := range s.witnesses {
		response, _ := w.ExchangeExemptions(request)
		latest = append(latest, response.Exemptions...)
	}
	return len(slices.MaxFunc(latest, witness.CompareExemptions).GetReplicaIds())
}

// Node 1 leads ever higher terms with the votes of node 0, which forgets them. Its log would then beat that of the resumed range.
func TestResumptionJumpsAboveTheTermsOfTheAbsentVoter(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoTermJump, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		for range 20 {
			s.nodes[1].raiseTermOf(key)
			s.deliverAllBatches(1, 0)
		}
		s.cutPowerAndRestore(images, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))
		s.inFlight = nil
		s.nodes[1].raiseTermOf(key)
		s.electLeader(key, 1, 0)
		s.writeAmong(key, 1, 0)
	})
}

// Node 1 is only partitioned. It has an acknowledgment that node 0 has forgotten, and reaches the witnesses after the resumption.
func TestLateExemptionCommitsNothing(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoConfirmation, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		outcome := s.nodes[1].startWrite(key)
		s.deliverAllBatches(1, 0)
		s.cutPowerAndRestore(images, 0, 2)
		s.blockedRangeID = s.nodes[1].findReplica(key).rangeID
		s.runTicks(recoveryTestTicks, 0, 2)
		require.False(t, s.nodes[0].findReplica(key).isBlocked())
		s.blockedRangeID = 0
		s.deliverAll(1)
		require.True(t, s.tryWriteAmong(key, 0, 2))
		require.False(t, outcome.isSuccess())
	})
}

// commitWithForgottenExemption commits a write on nodes 1 and 0. Only witnesses 0 and 1 keep the exemption, and they stop.
func (s *simulation) commitWithForgottenExemption(t *testing.T, key keys.RangeKey) {
	images, oldWitness := s.takeImages(0), s.witnesses[getWitnessAddress(2)].cloneWitness()
	s.setWitnessesDown(3, 4)
	require.True(t, s.writeAmong(key, 1, 0).isSuccess())
	s.witnesses[getWitnessAddress(2)] = oldWitness
	s.setWitnessesDown(0, 1)
	s.cutPowerAndRestore(images, s.listAll()...)
}

func TestResumptionAllowsForARestoredWitness(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoExemptionMargin, func(s *simulation, key keys.RangeKey) {
		s.commitWithForgottenExemption(t, key)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	})
}

func TestResumptionDoesNotRelyOnAnIncompleteCopyOfTheWitnesses(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoExemptionEpoch, func(s *simulation, key keys.RangeKey) {
		s.commitWithForgottenExemption(t, key)
		s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))[listedWitnessCount:]
		s.updateSet()
		require.False(t, s.tryWriteAmong(key, 0, 2))
	})
}

// Two witnesses miss the first change, so the range has to log a new epoch. The second change keeps it.
func TestResumptionAfterChangesOfTheWitnesses(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.setWitnessesDown(0, 1)
		s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))[2:7]
		require.True(t, s.tryWriteAmong(key, 0, 1))
		s.cutPower(s.listAll()...)
		s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))[listedWitnessCount:]
		s.updateSet()
		require.True(t, s.tryWriteAmong(key, 0, 1))
	})
}

// The cluster reaches version 5. Node 2 has the epoch and a later write in its log, and is elected before it learns of any commit.
func TestNewLeaderFollowsAnUnappliedEpoch(t *testing.T) {
	script := atVersion4(withNumbering(func(s *simulation, key keys.RangeKey) {
		s.isVersion4 = false
		s.updateSet()
		images, former, follower := s.takeImages(1), s.nodes[1].findReplica(key), s.nodes[0].findReplica(key)
		s.nodes[1].boot.AdoptWitnessSet(s.set)
		s.nodes[1].runUntilIdle()
		epochIndex := former.log.last.index
		s.isMessageLost = func(to int, m message) bool {
			return to == 0 && m.GetIndex()+uint64(len(m.Entries)) > epochIndex || to == 2 && m.GetCommit() >= epochIndex
		}
		s.nodes[1].startWrite(key)
		s.deliverAllBatches(s.listAll()...)
		former.updateUnderMutex(func() { former.sendHeartbeat(former.findMember(follower.replicaID), 0) })
		s.deliverAllBatches(1, 0)
		require.NotZero(t, follower.applied.History.GetExemptionEpoch())
		require.Zero(t, s.nodes[2].findReplica(key).applied.History.GetExemptionEpoch())

		s.isMessageLost = func(_ int, m message) bool { return isVoteRequest(m.Message) && m.GetFrom() == former.replicaID }
		s.nodes[1].raiseTermOf(key)
		for range 2 {
			s.startCampaign(key, 2, 1)
			s.deliverAllBatches(2, 1)
		}
		require.True(t, s.nodes[2].findReplica(key).isLeader())
		s.isMessageLost = nil
		s.cutPowerAndRestore(images, s.listAll()...)
		require.True(t, s.tryWriteAmong(key, 0, 1))
	}))
	require.Nil(t, runScriptOnce(newSimulation(1, 3), 3, defectNone, script))
	require.IsType(t, violation(""), runScriptOnce(newSimulation(1, 3), 3, defectNoUnappliedEpoch, script))
}

// Until then a bare majority commits without the witnesses, so no voter may be absent.
func TestNoResumptionBeforeClusterVersion5(t *testing.T) {
	requireScriptPasses(t, 3, 3, atVersion4(withNumbering(func(s *simulation, key keys.RangeKey) {
		require.Zero(t, s.countTicksUntilSuccess(t, key, 1, 0))
		s.cutPower(s.listAll()...)
		s.isVersion4 = false
		s.updateSet()
		require.False(t, s.tryWriteAmong(key, 0, 1))
	})))
}

func TestBothSidesOfASplitResume(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, _ keys.RangeKey) {
		leftKey, rightKey, images := makeTestKey(0), makeTestKey(50), s.takeImages(0)
		s.nodes[1].startChange(leftKey, &pb.ChangeRangeRequest{SplitKey: rightKey})
		require.True(t, s.tryWriteAmong(rightKey, s.listAll()...))
		s.cutPowerAndRestore(images, s.listAll()...)
		s.runTicks(recoveryTestTicks, 0, 2)
		require.True(t, s.tryWriteAmong(leftKey, 0, 2))
		require.True(t, s.tryWriteAmong(rightKey, 0, 2))
	})
}

// The leader is an outgoing voter, so its own acknowledgment is no part of the incoming half.
func TestJointConfigurationNeedsAWideQuorumInEachHalf(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		stores := s.getStores()
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(stores[0], stores[2], stores[3])})
		s.runUntil(func() bool { return isJoint(s.nodes[1].findReplica(key).record.Range) })
		s.nodes[1].abandonChanges()
		s.runTicks(heartbeatTicks, s.listAll()...)
		s.electLeader(key, 1, 0, 2, 3)
		require.True(t, s.nodes[1].isLeaderOf(key) && isJoint(s.nodes[1].findReplica(key).record.Range))
		require.Equal(t, expiryTickCount, s.countTicksUntilSuccess(t, key, 1, 0, 2))
		s.cutPower(s.listAll()...)
		require.False(t, s.tryWriteAmong(key, 1, 2, 3))
		require.True(t, s.tryWriteAmong(key, 0, 1, 2))
	})
}

// Half of the witnesses grant the tier lease, so they must suffice. One absent and one restored witness could then hide the exemption.
func TestTwoOfFourWitnessesStoreAnExemptionAndThreeAllowNoResumption(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoExemptionMargin, func(s *simulation, key keys.RangeKey) {
		s.listedWitnesses = s.listedWitnesses[:4]
		s.runTicks(1, s.listAll()...)
		images, oldWitness := s.takeImages(0), s.witnesses[getWitnessAddress(1)].cloneWitness()
		s.setWitnessesDown(2, 3)
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.witnesses[getWitnessAddress(1)] = oldWitness
		s.setWitnessesDown(0)
		s.cutPowerAndRestore(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	})
}

func TestBareMajorityWaitsForTheWitnessesOrTheOperator(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.setWitnessesDown(0, 1, 2)
		outcome := s.nodes[1].startWrite(key)
		s.runTicks(recoveryTestTicks, 0, 1)
		require.False(t, outcome.isAnswered)
		require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_NO_EXEMPTION, s.nodes[1].boot.GetBlockReason())
		require.Equal(t, s.listedWitnesses[:3], s.nodes[1].ListAwaitedWitnesses())
		s.applyRequest(&pb.StoreRequest{DestroyedWitnessAddresses: s.listedWitnesses[:1]}, 0, 1)
		s.runTicks(heartbeatTicks, 0, 1)
		require.True(t, outcome.isSuccess())
		require.Empty(t, s.nodes[1].ListAwaitedWitnesses())
	})
}

// A copy of the metadata disks has run with the same witnesses, and has left an exemption of a higher term.
func TestLeaderOvertakesAnExemptionOfAnotherHistory(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		r := s.nodes[1].findReplica(key)
		foreign := &pb.Exemption{RangeId: r.rangeID, Term: r.log.term + 100, Serial: 7}
		for _, w := range s.witnesses {
			w.ExchangeExemptions(&pb.ExemptionRequest{Exemptions: []*pb.Exemption{foreign}})
		}
		require.False(t, s.writeAmong(key, 1, 0).isSuccess())
		require.True(t, s.tryWriteAmong(key, 0, 1))
		require.Equal(t, 1, s.countExemptVoters(key))
	})
}

// A meter that takes no samples loses all time, as that of a starved process loses most.
func TestStarvedStoresCountTheWaitForADeadNodeInRealTime(t *testing.T) {
	const remainingTickCount = int(absenceTicks / 2)
	for lostTime, expectsResumption := range map[time.Duration]bool{0: false, 2 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			requireResumptionScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
				present := s.listAllExcept(4)
				require.True(t, s.writeAmong(key, append([]int{1}, s.listAllExcept(1)...)...).isSuccess())
				s.cutPower(s.listAll()...)
				for _, node := range s.nodes {
					node.options.Meter = starvation.NewMeter()
				}
				time.Sleep(time.Minute) // Time that is lost before the failure does not count.
				s.runTicks(silenceTicks+1, present...)
				time.Sleep(lostTime)
				s.runTicks(remainingTickCount, present...)
				hasLeader := slices.ContainsFunc(present, func(index int) bool { return s.nodes[index].findReplica(key).isLeader() })
				require.Equal(t, expectsResumption, hasLeader, "after a starvation of %v", lostTime)
			})
		})
	}
}

// Node 1 never stops, and has every write. The quarantine of a damaged store leaves an empty one, like eraseDisk.
func TestExemptReplicaRecoversBesideALostStore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			images := s.takeImages(0)
			require.True(t, s.tryWriteAmong(key, s.listAll()...))
			require.True(t, s.writeAmong(key, 1, 2).isSuccess())
			if s.nodes[2].eraseDisk(); !isRestored {
				images = nil
			}
			s.cutPowerAndRestore(images, 0)
			require.True(t, s.tryWriteAmong(key, s.listAll()...))
			s.findLeader(key).startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()...)})
		})
	}
}

// Node 2 never stops, but is exempt. Only node 1 still has the write.
func TestRecoveredReplicaThatIsExemptAllowsNoResumption(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoExemptions, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.cutPowerAndRestore(images, 0, 1)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	})
}

func TestResumptionWithoutOneWitnessOfTheOnlyFailureDomain(t *testing.T) {
	for _, domainSize := range []int{listedWitnessCount - 1, listedWitnessCount} {
		requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			s.failureDomains = makeSharedDomain(domainSize)
			require.True(t, s.tryWriteAmong(key, s.listAll()...))
			s.setWitnessesDown(listedWitnessCount - 1)
			s.cutPower(s.listAll()...)
			require.True(t, s.tryWriteAmong(key, 0, 2))
		})
	}
}

// The two witnesses outside the large domain store the exemption. One of them is then restored, and the other is absent.
func TestResumptionNeedsBothWitnessesOutsideALargeFailureDomain(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoExemptionMargin, func(s *simulation, key keys.RangeKey) {
		s.failureDomains = makeSharedDomain(3)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		images, oldWitness := s.takeImages(0), s.witnesses[getWitnessAddress(3)].cloneWitness()
		s.setWitnessesDown(0, 1, 2)
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.witnesses[getWitnessAddress(3)] = oldWitness
		s.setWitnessesDown(4)
		s.cutPowerAndRestore(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	})
}
