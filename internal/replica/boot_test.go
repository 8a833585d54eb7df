package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/evidence"
)

// withNumbering runs script with numbered boots. The witnesses get no marks, so that only the evidence protects a write.
func withNumbering(script func(*simulation, keys.RangeKey)) func(*simulation, keys.RangeKey) {
	return func(s *simulation, key keys.RangeKey) {
		s.areMarksLost = true
		s.enableNumbering()
		script(s, key)
	}
}

// atVersion4 runs a script of the rules that apply before the first witness set.
func atVersion4(script func(*simulation, keys.RangeKey)) func(*simulation, keys.RangeKey) {
	return func(s *simulation, key keys.RangeKey) {
		s.isVersion4 = true
		script(s, key)
	}
}

func (s *simulation) setWitnessesDown(indexes ...int) {
	s.reconnectWitnesses()
	for _, index := range indexes {
		s.witnesses[getWitnessAddress(index)].isDown = true
	}
}

// publishMarks has a majority of the witnesses learn everything that is committed.
func (s *simulation) publishMarks(indexes ...int) {
	s.areMarksLost = false
	s.runTicks(1, indexes...)
}

// cutPower restarts the nodes without their marks in host memory.
func (s *simulation) cutPower(indexes ...int) {
	for _, index := range indexes {
		s.nodes[index].host = simulatedHost{}
	}
	s.restartNodes(nil, indexes...)
}

func (s *simulation) applyRequest(request *pb.StoreRequest, indexes ...int) {
	for _, index := range indexes {
		s.nodes[index].boot.ApplyRequest(request)
	}
}

func TestMajorityResumesAfterACrashOfAllProcesses(t *testing.T) {
	for voterCount, survivors := range map[int][]int{3: {0, 2}, 5: {0, 2, 4}} {
		requireScriptPasses(t, voterCount, voterCount, withNumbering(func(s *simulation, key keys.RangeKey) {
			s.setWitnessesDown(0)
			for range 8 {
				s.restartNodes(nil, s.listAll()...)
				require.True(t, s.tryWriteAmong(key, survivors...))
				require.True(t, s.isLastEraIntact)
			}
		}))
	}
}

func TestCleanShutdownIsEvidenceButPowerLossIsNot(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.nodes[0].host = simulatedHost{}
		s.nodes[0].restartFrom(s.nodes[0].stopCleanly())
		require.True(t, s.tryWriteAmong(key, 0, 1))

		// Only node 0 shares that write with node 1.
		s.cutPower(0, 1)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		if s.isVersion4 {
			require.False(t, s.tryWriteAmong(key, 0, 1))
		}
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		require.False(t, s.isLastEraIntact)
	}))
}

func TestProvenRestartCausesNoElection(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		term := s.nodes[1].findReplica(key).log.term
		s.restartNodes(nil, 0)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		require.Equal(t, term, s.nodes[0].findReplica(key).log.term)
	}))
}

// commitOnTwoNodes commits a write on nodes 1 and 0 only. It is lost if node 0 then votes with an older disk.
func (s *simulation) commitOnTwoNodes(t *testing.T, key keys.RangeKey) {
	s.runTicks(recoveryTestTicks, s.listAll()...)
	if !s.nodes[1].isLeaderOf(key) {
		s.moveLeader(key, 1)
	}
	require.True(t, s.writeAmong(key, 1, 0).isSuccess())
}

func TestImageOfTheLatestBootIsBehindItsMark(t *testing.T) {
	for _, defect := range []recoveryDefect{defectNoSequence, defectConfirmedStaleDisk} {
		requireDefectViolatesSafety(t, 3, 3, defect, withNumbering(func(s *simulation, key keys.RangeKey) {
			images := s.takeImages(0)
			s.commitOnTwoNodes(t, key)
			s.restartNodes(images, 0)
			s.nodes[0].confirmDisk()
			require.False(t, s.tryWriteAmong(key, 0, 2))
			require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK, s.nodes[0].boot.GetBlockReason())
		}))
	}
}

// The image has a clean shutdown, and its host has no mark of the later boot.
func TestImageOfAnEarlierBootIsBehindItsWitnesses(t *testing.T) {
	for _, defect := range []recoveryDefect{defectNoBootNumbers, defectOneConfirmation} {
		requireDefectViolatesSafety(t, 3, 3, defect, withNumbering(func(s *simulation, key keys.RangeKey) {
			image := s.nodes[0].stopCleanly()
			s.setWitnessesDown(3, 4)
			s.nodes[0].restartFrom(image)
			oldWitness := s.witnesses[getWitnessAddress(2)].cloneWitness()
			s.commitOnTwoNodes(t, key)
			// No witness that answers knows the later boot, because one of them is restored too.
			s.witnesses[getWitnessAddress(2)] = oldWitness
			if s.setWitnessesDown(0, 1); s.defect == defectNoBootNumbers {
				s.reconnectWitnesses()
			}
			s.nodes[0].host, s.inFlight = simulatedHost{}, nil
			s.nodes[0].restartFrom(image)
			require.False(t, s.tryWriteAmong(key, 0, 2))
		}))
	}
}

// Node 0 is restored, finishes both rounds, and crashes before it has caught up.
func TestSecondRestartHidesNoRestore(t *testing.T) {
	requireDefectViolatesSafety(t, 3, 3, defectEvidenceEndsRecovery, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		s.commitOnTwoNodes(t, key)
		s.restartNodes(images, 0)
		s.recoverAmong(key, 0, 1, 2)
		require.True(t, s.nodes[0].boot.getVerdict().MayVote)
		s.restartNodes(nil, 0)
		s.nodes[0].confirmDisk()
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.NotEmpty(t, s.nodes[0].boot.getVerdict().ProvenBootIDs)
	}))
}

// An old image recovers and acknowledges a write. The disk that it has replaced then lacks that write, despite its clean shutdown.
func TestRecoveredImageOutdatesTheDiskThatItReplaced(t *testing.T) {
	replaceDisk := func(s *simulation, key keys.RangeKey, prepare func()) {
		images := s.takeImages(0)
		prepare()
		replaced := s.nodes[0].stopCleanly()
		s.nodes[0].host, s.isNumberingEnabled = simulatedHost{}, false // The controller tells node 0 nothing.
		s.restartNodes(images, 0)
		s.commitOnTwoNodes(t, key)
		s.nodes[0].host, s.inFlight = simulatedHost{}, nil
		s.nodes[0].restartFrom(replaced)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	}
	t.Run("image from before the numbering", func(t *testing.T) {
		requireDefectViolatesSafety(t, 3, 3, defectNoAdoptedWitnesses, func(s *simulation, key keys.RangeKey) {
			s.areMarksLost = true
			replaceDisk(s, key, s.enableNumbering)
		})
	})
	t.Run("image that names former witnesses", func(t *testing.T) {
		requireDefectViolatesSafety(t, 3, 3, defectNoWitnessPointer, withNumbering(func(s *simulation, key keys.RangeKey) {
			replaceDisk(s, key, func() {
				for index := listedWitnessCount; index < modelWitnessCount; index++ {
					s.listedWitnesses = append(slices.Clone(s.listedWitnesses[1:]), getWitnessAddress(index))
					s.runTicks(1, s.listAll()...)
				}
			})
		}))
	})
}

func TestImageThatCannotRecoverLeavesTheEvidenceOfTheCurrentDisk(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		s.commitOnTwoNodes(t, key)
		current := s.takeImages(0)
		s.restartNodes(images, 0)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		s.restartNodes(current, 0)
		require.True(t, s.tryWriteAmong(key, 0, 2))
	}))
}

// Node 0 loses the tail of its log, node 2 lags, and the operator confirms both before node 1 returns.
func TestConfirmedMajorityWaitsForTheWitnessedLog(t *testing.T) {
	requireDefectViolatesSafety(t, 3, 3, defectNoFloors, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		s.commitOnTwoNodes(t, key)
		s.publishMarks(0, 1)
		s.restartNodes(images, 0)
		s.cutPower(s.listAll()...)
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK, s.nodes[0].boot.GetBlockReason())
	}))
}

func TestStartedOldCopyDoesNotBlockTwoCurrentDisks(t *testing.T) {
	requireDefectViolatesSafety(t, 3, 3, defectNoFloors, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(s.listAll()...)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		s.publishMarks(s.listAll()...)
		current := s.takeImages(0, 1)
		s.isRolledBack = true
		s.restartNodes(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, s.listAll()...))
		s.restartNodes(current, s.listAll()...)
		s.isRolledBack = false
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	}))
}

func TestAbsentWitnessesAreExcusedByAMarkOrExplicitly(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.listedWitnesses = s.listedWitnesses[:4]
		s.runTicks(1, s.listAll()...)
		s.setWitnessesDown(0, 1)
		s.restartNodes(nil, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, s.nodes[0].boot.GetBlockReason())
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))

		s.cutPower(0, 2)
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, s.nodes[0].boot.GetBlockReason())
		// Without a mark the stores may have changed hosts, and the absent half could confirm their images on the former ones.
		request := &pb.StoreRequest{ConfirmDisk: true, SkipAbsentWitnesses: true}
		s.applyRequest(request, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		request.DestroyedWitnessAddresses = []string{getWitnessAddress(0)}
		s.applyRequest(request, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))
	}))
}

// The 4 absent witnesses would later prove the image of the previous boot by themselves.
func TestConfirmationDoesNotExcuseWitnessesThatSufficeForAProof(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].stopCleanly()
		s.setWitnessesDown(0, 1, 2, 3)
		s.nodes[0].restartFrom(image)
		s.nodes[0].confirmDisk()
		hasVoted, obstacle := s.tryWriteAmong(key, 0, 1), s.nodes[0].boot.GetBlockReason()

		s.setWitnessesDown(4)
		s.nodes[0].host, s.inFlight = simulatedHost{}, nil
		s.nodes[0].restartFrom(image)
		require.True(t, s.tryWriteAmong(key, 0, 2))
		require.False(t, hasVoted)
		require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, obstacle)
	}))
}

// The 3 absent witnesses and a restored one would later prove the image of the previous boot.
func TestBootBelowHalfOfTheWitnessesVotesOnlyIfOthersAreDestroyed(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.setWitnessesDown(0, 1, 2)
		s.restartNodes(nil, 0, 2)
		request := &pb.StoreRequest{ConfirmDisk: true, SkipAbsentWitnesses: true, DestroyedWitnessAddresses: []string{getWitnessAddress(3)}}
		s.applyRequest(request, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.Equal(t, s.listedWitnesses[:3], s.nodes[0].ListAwaitedWitnesses())
		request.DestroyedWitnessAddresses = []string{getWitnessAddress(0)}
		s.applyRequest(request, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))
		require.Empty(t, s.nodes[0].ListAwaitedWitnesses())
	}))
}

func TestMajorityResumesWithABareMajorityOfRunningWitnesses(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.setWitnessesDown(0, 1)
		for range 3 {
			s.restartNodes(nil, 0)
			require.True(t, s.tryWriteAmong(key, 0, 1))
		}
	}))
}

// Node 0 runs on another host, and returns to its first host, which still has the mark of the image. What the 3 witnesses
// answer is what they would answer to a current disk after a restart of one of them.
func TestBareMajorityWithARestartedWitnessProvesNothing(t *testing.T) {
	requireDefectViolatesSafety(t, 3, 3, defectNoWitnessRestarts, withNumbering(func(s *simulation, key keys.RangeKey) {
		node := s.nodes[0]
		image, oldWitness := node.stopCleanly(), s.witnesses[getWitnessAddress(2)].cloneWitness()
		s.setWitnessesDown(3, 4)
		node.host, node.otherHost = node.otherHost, node.host
		node.restartFrom(image)
		s.commitOnTwoNodes(t, key)
		s.witnesses[getWitnessAddress(2)] = oldWitness
		s.setWitnessesDown(0, 1)
		node.host, s.inFlight = node.otherHost, nil
		node.restartFrom(image)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	}))
}

// While node 0 is down, half or all of its 4 witnesses are replaced, and then stop. It reaches no controller after its start.
func TestMajorityResumesAfterTheWitnessesWereReplaced(t *testing.T) {
	for _, first := range []int{2, 4} {
		requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			s.isVersion4, s.listedWitnesses = false, s.listedWitnesses[:4]
			s.enableNumbering()
			s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))[first:][:4]
			s.runTicks(1, 1, 2)
			s.setWitnessesDown([]int{0, 1, 2, 3}[:first]...)
			s.inFlight = nil
			s.restartNodes(nil, 0)
			require.True(t, s.tryWriteAmong(key, 0, 1))
		})
	}
}

func TestMajorityResumesAfterCrashesDuringBootRegistration(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		node := s.nodes[0]
		for range 2 {
			node.restartStore()
			node.runBootRounds()
			s.setWitnessesDown(0, 1, 2, 3, 4)
			node.runUntilIdle()
			require.True(t, node.boot.getVerdict().IsNumbered)
			s.reconnectWitnesses()
		}
		node.restartStore()
		require.True(t, s.tryWriteAmong(key, 0, 1))
	}))
}

// truncateLogs makes a replica that has missed anything of the range of key need a snapshot.
func (s *simulation) truncateLogs(t *testing.T, key keys.RangeKey, indexes ...int) {
	require.True(t, s.tryWriteAmong(key, indexes...))
	s.runTicks(2*heartbeatTicks, indexes...)
	for _, index := range indexes {
		s.nodes[index].forceTruncation(key)
	}
}

// The leader has never heard from node 2, so the split names no boot of it.
func TestMajorityResumesAfterAMissedSplit(t *testing.T) {
	for _, isTruncated := range []bool{false, true} {
		requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, _ keys.RangeKey) {
			leftKey, rightKey := makeTestKey(0), makeTestKey(50)
			s.restartNodes(nil, 0, 1)
			s.inFlight = nil
			require.True(t, s.tryWriteAmong(leftKey, 0, 1))
			s.findLeader(leftKey).startChange(leftKey, &pb.ChangeRangeRequest{SplitKey: rightKey})
			require.True(t, s.tryWriteAmong(rightKey, 0, 1))
			if isTruncated {
				s.truncateLogs(t, leftKey, 0, 1)
			}
			s.restartNodes(nil, 2)
			s.inFlight = nil
			s.requireWriteSucceeds(rightKey, 1, 2)
			require.Equal(t, isTruncated, len(s.nodes[2].splitOffSpans) > 0)
		}))
	}
}

// Node 0 has acknowledged a write of the right side, and returns with an image from before the split.
func TestSplitThatRecoveryReplaysExemptsNoReplica(t *testing.T) {
	for _, isTruncated := range []bool{false, true} {
		requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, _ keys.RangeKey) {
			leftKey, rightKey, images := makeTestKey(0), makeTestKey(50), s.takeImages(0)
			s.nodes[1].startChange(leftKey, &pb.ChangeRangeRequest{SplitKey: rightKey})
			if s.deliverAll(s.listAll()...); isTruncated {
				s.truncateLogs(t, leftKey, s.listAll()...)
			}
			s.commitOnTwoNodes(t, rightKey)
			rightID := s.nodes[1].findReplica(rightKey).rangeID
			s.restartNodes(images, 0)
			s.isMessageLost = func(to int, m message) bool { return to == 2 && m.rangeID == rightID && len(m.Entries) > 0 }
			s.isRequestLost = func(_, _ int, request *pb.RecoveryRequest) bool { return request.RangeId == rightID }
			s.runTicks(recoveryTestTicks, s.listAll()...)
			right := s.nodes[0].findReplica(rightKey)
			require.Equal(t, rightID, right.rangeID)
			require.True(t, right.isBlocked())
		}))
	}
}

// A copy of all disks, those of the witnesses included, has served for a while. One of its metadata disks stays in place afterward.
func TestDiskOfACopyThatHasServedDoesNotVote(t *testing.T) {
	// With clean copies on other hosts, both histories have the same terms.
	for _, c := range []struct {
		writeCount int
		isClean    bool
	}{{0, false}, {1, false}, {4, false}, {1, true}, {4, true}} {
		requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
			copies, copiedWitnesses := s.takeImages(s.listAll()...), map[string]*simulatedWitness{}
			if c.isClean {
				for index, node := range s.nodes {
					copies[index] = node.stopCleanly()
				}
			}
			for address, w := range s.witnesses {
				copiedWitnesses[address] = w.cloneWitness()
			}
			s.areMarksLost = false
			s.restartNodes(copies, s.listAll()...)
			for range 3 {
				require.True(t, s.tryWriteAmong(key, s.listAll()...))
			}
			disks, witnesses, acknowledged := s.takeImages(0, 1), s.witnesses, s.acknowledged

			s.isRolledBack, s.witnesses, s.acknowledged = true, copiedWitnesses, map[string]uint64{}
			for _, node := range s.nodes {
				if c.isClean {
					node.host = simulatedHost{}
				}
			}
			s.restartNodes(copies, s.listAll()...)
			s.runTicks(recoveryTestTicks, s.listAll()...)
			for range c.writeCount {
				require.True(t, s.tryWriteAmong(key, s.listAll()...))
			}

			s.runTicks(recoveryTestTicks, s.listAll()...)
			disks[2] = s.nodes[2].stopCleanly()
			s.witnesses, s.acknowledged = witnesses, acknowledged
			s.restartNodes(disks, s.listAll()...)
			s.nodes[2].confirmDisk()
			require.True(t, s.tryWriteAmong(key, s.listAll()...), "%+v", c)
			require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_DIVERGED_DISK, s.nodes[2].boot.GetBlockReason(), "%+v", c)
			s.runTicks(recoveryTestTicks, s.listAll()...)
			walSize := getWALSize(s.getStores()...)
			s.runTicks(recoveryTestTicks, s.listAll()...)
			require.Equal(t, walSize, getWALSize(s.getStores()...), "a diverged disk causes no writes: %+v", c)
			s.nodes[2].eraseDisk()
			s.findLeader(key).startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()...)})
		}))
	}
}

// No witness has seen the write, so its loss goes unnoticed. The new era must then quarantine its chunks.
func TestUnnoticedRollbackIsNeverIntact(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(s.listAll()...)
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.isRolledBack = true
		s.restartNodes(images, s.listAll()...)
		clear(s.acknowledged)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		require.False(t, s.isLastEraIntact)
	}))
}

// The image lacks only a snapshot, whose response was an acknowledgment too.
func TestSnapshotAdvancesTheMark(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		for range 3 {
			require.True(t, s.writeAmong(key, 1, 2).isSuccess())
		}
		s.inFlight = nil
		s.nodes[1].forceTruncation(key)
		var before evidence.Mark
		s.onSnapshotRequest = func(request *pb.SnapshotRequest) {
			if request.IsLast {
				recipient := s.nodes[0]
				before = recipient.host[recipient.storeID].ReadMark()
				_, err := recipient.snapshots.handleRequest(request.CloneVT())
				require.NoError(t, err)
				require.Greater(t, recipient.host[recipient.storeID].ReadMark().Sequence, before.Sequence)
			}
		}
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.NotZero(t, before)
	}))
}

// Only the range of key was rolled back. If the other one served, its progress would outdate the newer disks.
func TestRestoredStoresServeNoRangeWhileOneIsBehind(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		otherKey := keys.SpaceObject.GetSpan().Start
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{SplitKey: key})
		s.runTicks(recoveryTestTicks, s.listAll()...)
		images := s.takeImages(s.listAll()...)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		s.publishMarks(s.listAll()...)
		newer := s.takeImages(s.listAll()...)
		s.restartNodes(images, s.listAll()...)
		s.cutPower(s.listAll()...)
		require.False(t, s.tryWriteAmong(otherKey, s.listAll()...))
		s.restartNodes(newer, s.listAll()...)
	}))
}

// Node 0 has forgotten a vote, and crashes after its recovery. It must still abstain in the term that it has fenced.
func TestProvenRestartKeepsTheAbstention(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.cutPower(0)
		s.runTicks(recoveryTestTicks, s.listAll()...)
		expected := s.nodes[0].findReplica(key).recovery.abstentionTerm
		require.NotZero(t, expected)
		s.restartNodes(nil, 0)
		require.True(t, s.tryWriteAmong(key, 0, 1))
		require.Equal(t, expected, s.nodes[0].findReplica(key).recovery.abstentionTerm)
	}))
}

// Otherwise the image with the clean shutdown would lack the write, and no witness would object to it.
func TestRestartedStoreDoesNotVoteBeforeItIsNumbered(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.setWitnessesDown(0, 1, 2)
		s.cutPower(0)
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.False(t, s.nodes[0].findReplica(key).recovery.isBlocking)
		require.False(t, s.tryWriteAmong(key, 0, 1))
		_, err := s.nodes[0].snapshots.handleRequest(&pb.SnapshotRequest{ToStoreId: s.nodes[0].storeID, ClusterId: testClusterID})
		require.ErrorContains(t, err, "not registered")
	}))
}

func TestConfirmationDoesNotOverrideTheWitnessedBoot(t *testing.T) {
	requireDefectViolatesSafety(t, 3, 3, defectConfirmedStaleDisk, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		s.restartNodes(nil, 0)
		s.commitOnTwoNodes(t, key)
		s.nodes[0].host = simulatedHost{}
		s.restartNodes(images, 0)
		s.nodes[0].confirmDisk()
		require.False(t, s.tryWriteAmong(key, 0, 2))
	}))
}

// The image has no replica, so all of them have recovered at once. The one that the leader then sends has forgotten its votes.
func TestRestoredDiskIsStaleWhileAReplicaThatItLackedRecovers(t *testing.T) {
	requireScriptPasses(t, 3, 4, withNumbering(func(s *simulation, key keys.RangeKey) {
		images, stores := s.takeImages(3), s.getStores()
		outcome := s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(stores[0], stores[1], stores[3])})
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.Equal(t, changeOutcome{isFinished: true}, *outcome)
		s.restartNodes(images, 3)
		s.runTicks(1, 3)
		require.False(t, s.nodes[3].boot.getVerdict().IsStale)
		s.isRequestLost = func(_, to int, _ *pb.RecoveryRequest) bool { return to == 0 }
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.NotNil(t, s.nodes[3].findReplica(key))
		for range 2 {
			s.nodes[3].confirmDisk()
			require.False(t, s.tryWriteAmong(key, 1, 3))
			require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK, s.nodes[3].boot.GetBlockReason())
			s.restartNodes(nil, 3)
		}
		s.isRequestLost = nil
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.False(t, s.nodes[3].boot.getVerdict().IsStale)
	}))
}

// An image that names the former witnesses could otherwise find a majority of them that points nowhere.
func TestBootKeepsItsWitnessesUntilTheirMajorityPointsToTheNewOnes(t *testing.T) {
	requireScriptPasses(t, 3, 3, atVersion4(withNumbering(func(s *simulation, _ keys.RangeKey) {
		former := s.listedWitnesses
		s.setWitnessesDown(0, 1, 2)
		s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))
		s.runTicks(1, s.listAll()...)
		require.Equal(t, former, s.nodes[0].boot.getVerdict().WitnessAddresses)
		s.setWitnessesDown(0, 1)
		s.runTicks(1, s.listAll()...)
		require.Equal(t, s.listedWitnesses, s.nodes[0].boot.getVerdict().WitnessAddresses)
	})))
}

// All witnesses of node 0 are decommissioned while it is stopped, and miss its next boot. Then they start again beside its image.
func TestDecommissionedWitnessesProveNoImage(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		image := s.nodes[0].stopCleanly()
		s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))[listedWitnessCount:]
		s.runTicks(1, 1, 2)
		s.setWitnessesDown(0, 1, 2, 3, 4)
		s.isControllerUp = true
		s.nodes[0].restartFrom(image)
		if boot := s.nodes[0].GetBoot(); s.isVersion4 {
			require.False(t, s.tryWriteAmong(key, 0, 1))
			require.Len(t, boot.ListUnreplacedWitnesses(), listedWitnessCount)
			s.applyRequest(&pb.StoreRequest{DestroyedWitnessAddresses: boot.ListUnreplacedWitnesses()}, 0)
		}
		s.commitOnTwoNodes(t, key)
		require.Empty(t, s.nodes[0].boot.ListUnreplacedWitnesses())

		s.reconnectWitnesses()
		s.nodes[0].host, s.inFlight, s.isControllerUp = simulatedHost{}, nil, false
		s.nodes[0].restartFrom(image)
		require.False(t, s.tryWriteAmong(key, 0, 2))
	}))
}

func TestFollowerDoesNotAcknowledgeEntriesThatContradictItsOwn(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.areMarksLost, s.isRolledBack = true, true
		images := s.takeImages(0, 2)
		for range 8 {
			require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		}
		clear(s.acknowledged)
		s.restartNodes(images, 0, 2)
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))
		leader := slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.index != 1 && node.isLeaderOf(key) })
		s.runTicks(2*heartbeatTicks, s.listAll()...)
		require.False(t, s.writeAmong(key, leader, 1).isSuccess())
		s.discardNewerReplica(key, 1, leader)
	})
}

func TestDestroyedWitnessesOfARecoveryKeepAPendingConfirmation(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		addresses := s.nodes[0].boot.getVerdict().WitnessAddresses[:1]
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true, SkipAbsentWitnesses: true}, 0)
		s.applyRequest(&pb.StoreRequest{DestroyedWitnessAddresses: addresses}, 0)
		require.True(t, s.nodes[0].ListHistories()[0].MayResume(WitnessAnswers{}))
		require.Equal(t, addresses, s.nodes[0].boot.ListDestroyedWitnesses().ListAddresses())
	}))
}

// The absent witnesses could be behind a partition, and later confirm an image of the previous boot.
func TestRollingRestartWithoutAMajorityOfTheWitnessesWaitsForThemOrTheOperator(t *testing.T) {
	for _, areDestroyed := range []bool{false, true} {
		requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
			s.setWitnessesDown(0, 1, 2)
			s.nodes[0].restartFrom(s.nodes[0].stopCleanly())
			// From cluster version 5, the other two would need an exemption.
			require.Equal(t, s.isVersion4, s.tryWriteAmong(key, s.listAll()...))
			s.nodes[1].restartFrom(s.nodes[1].stopCleanly())
			require.False(t, s.tryWriteAmong(key, s.listAll()...))
			require.Equal(t, pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, s.nodes[1].boot.GetBlockReason())
			require.Equal(t, s.listedWitnesses[:3], s.nodes[1].ListAwaitedWitnesses())
			if areDestroyed {
				request := &pb.StoreRequest{ConfirmDisk: true, SkipAbsentWitnesses: true, DestroyedWitnessAddresses: s.listedWitnesses[:3]}
				s.applyRequest(request, s.listAll()...)
			} else {
				s.reconnectWitnesses()
			}
			require.True(t, s.tryWriteAmong(key, s.listAll()...))
		}))
	}
}
