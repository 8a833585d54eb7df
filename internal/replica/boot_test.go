package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// withNumbering runs script at cluster version 3. The witnesses get no marks, so that only the evidence protects a write.
func withNumbering(script func(*simulation, keys.RangeKey)) func(*simulation, keys.RangeKey) {
	return func(s *simulation, key keys.RangeKey) {
		s.areMarksLost = true
		s.enableNumbering()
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

		s.cutPower(0, 1)
		require.False(t, s.tryWriteAmong(key, 0, 1))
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
			require.Equal(t, pb.BootObstacle_BOOT_OBSTACLE_STALE_DISK, s.nodes[0].boot.GetObstacle())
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
		require.Equal(t, pb.BootObstacle_BOOT_OBSTACLE_ROLLED_BACK, s.nodes[0].boot.GetObstacle())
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
		s.setWitnessesDown(0, 1, 2)
		s.restartNodes(nil, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.Equal(t, pb.BootObstacle_BOOT_OBSTACLE_ABSENT_WITNESSES, s.nodes[0].boot.GetObstacle())
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))

		s.cutPower(0, 2)
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true}, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true, SkipAbsentWitnesses: true}, 0, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))
	}))
}

func TestAcceptedLossSupersedesTheMarks(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(s.listAll()...)
		for range 3 {
			require.True(t, s.tryWriteAmong(key, s.listAll()...))
		}
		s.publishMarks(s.listAll()...)
		s.isRolledBack = true
		s.restartNodes(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, s.listAll()...))

		clear(s.acknowledged)
		s.applyRequest(&pb.StoreRequest{ConfirmDisk: true, AcceptLoss: true}, s.listAll()...)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		require.False(t, s.isLastEraIntact)
		s.runTicks(recoveryTestTicks, s.listAll()...)
		s.cutPower(s.listAll()...)
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	}))
}
