package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// recoveryTestTicks is enough for any recovery and election that can finish.
const recoveryTestTicks = 50

func (s *simulation) takeImages(indexes ...int) map[int]*crashfs.FS {
	images := map[int]*crashfs.FS{}
	for _, index := range indexes {
		images[index] = s.nodes[index].takeImage()
	}
	return images
}

// restartNodes restarts each node from its image, or from its disk if it has none. Undelivered batches are lost.
func (s *simulation) restartNodes(images map[int]*crashfs.FS, indexes ...int) {
	s.inFlight = nil
	for _, index := range indexes {
		if image := images[index]; image != nil {
			s.nodes[index].restartFrom(image)
		} else {
			s.nodes[index].restartStore()
		}
	}
}

// tryWriteAmong connects only the given nodes for a while, and reports whether one of them then commits a write.
func (s *simulation) tryWriteAmong(key keys.RangeKey, indexes ...int) bool {
	s.runTicks(recoveryTestTicks, indexes...)
	for _, index := range indexes {
		if s.nodes[index].isLeaderOf(key) {
			outcome := s.nodes[index].startWrite(key)
			s.deliverAll(indexes...)
			return outcome.isSuccess()
		}
	}
	return false
}

// Nodes 1, 0 and 2 commit a write, and nodes 0 and 2 lose it. Node 1, which has the only copy, starts last.
func TestTwoRestoredDisksDoNotVouchForEachOther(t *testing.T) {
	for name, restarted := range map[string][]int{"all restart": {0, 1, 2, 3, 4}, "the others keep running": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			requireDefectViolatesSafety(t, 5, 5, defectMutualVouching, func(s *simulation, key keys.RangeKey) {
				images := s.takeImages(0, 2)
				require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
				s.restartNodes(images, restarted...)
				require.False(t, s.tryWriteAmong(key, 0, 2, 3, 4))
			})
		})
	}
}

// Node 0 has learned the position of the write from node 1, but has not received it. Node 2 must not take its report for a complete one.
func TestReplicaThatHasNotCaughtUpDoesNotVouch(t *testing.T) {
	requireDefectViolatesSafety(t, 5, 5, defectMutualVouching, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0, 2)
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.restartNodes(images, 0, 2)
		s.recoverAmong(key, 0, 1, 3, 4)
		require.False(t, s.nodes[0].findReplica(key).recovery.isBlocking)
		require.True(t, s.nodes[0].ListReplicas()[0].IsRecovering)
		s.inFlight = nil
		require.False(t, s.tryWriteAmong(key, 0, 2, 3, 4))
	})
}

// Both images predate a split. Node 0 creates the right side again, and node 2 answers for it without having it.
func TestRestoredStoreDoesNotVouchForAbsentReplica(t *testing.T) {
	requireDefectViolatesSafety(t, 5, 5, defectMutualVouching, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0, 2)
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{SplitKey: key})
		s.deliverAll(s.listAll()...)
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		rightID := s.nodes[1].findReplica(key).rangeID
		s.restartNodes(images, 0, 2)
		s.blockedRangeID = rightID
		s.isRequestLost = func(from, to int, request *pb.RecoveryRequest) bool {
			return from == 2 || to == 1 && request.RangeId == rightID
		}
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.NotNil(t, s.nodes[0].registry.findByID(rightID))
		require.Nil(t, s.nodes[2].registry.findByID(rightID))
		s.blockedRangeID = 0
		require.False(t, s.tryWriteAmong(key, 0, 3, 4))
	})
}

// Never more than two disks are restored at once, but node 0 collects the report of node 2 before that
// recovers, and the report of node 1 after it was restored in turn. Only node 2 has the write then.
func TestReportsFromSuccessiveRestoresDoNotFormQuorum(t *testing.T) {
	requireDefectViolatesSafety(t, 5, 5, defectNoBootComparison, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0, 1, 2)
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.restartNodes(map[int]*crashfs.FS{0: images[0], 2: images[2]}, 0, 1, 2)
		s.isRequestLost = func(from, to int, request *pb.RecoveryRequest) bool {
			return from != 0 || to == 1 && request.FenceTerm != 0
		}
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.Len(t, s.nodes[0].findReplica(key).recovery.reports, 3)

		s.isRequestLost = func(from, _ int, _ *pb.RecoveryRequest) bool { return from == 0 }
		s.isMessageLost = func(to int, m message) bool { return to > 2 && len(m.Entries) > 0 }
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.False(t, s.nodes[2].ListReplicas()[0].IsRecovering)

		s.restartNodes(images, 1)
		s.isRequestLost, s.isMessageLost = nil, nil
		require.False(t, s.tryWriteAmong(key, 0, 1, 3, 4))
	})
}

func TestTwoOfFiveRestartWithoutTheOperator(t *testing.T) {
	requireScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		s.restartNodes(nil, 0, 1)
		s.runTicks(recoveryTestTicks, 0, 2, 3, 4)
		require.True(t, s.tryWriteAmong(key, 0, 1, 2, 3), "node 0 has recovered, so node 1 does not need node 4")
	})
}

// Node 1 first receives the report of node 0 before that has recovered, and has to ask it again.
func TestReportIsReplacedOnceItsSenderHasRecovered(t *testing.T) {
	requireScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		s.restartNodes(nil, 0, 1)
		require.False(t, s.tryWriteAmong(key, 0, 1, 2, 3))
		s.runTicks(recoveryTestTicks, 0, 2, 3, 4)
		s.runTicks(recoveryTestTicks, 0, 1, 2, 3)
		require.False(t, s.nodes[1].ListReplicas()[0].IsRecovering)
	})
}

func TestRestartOfAllWaitsForEveryVoterOrTheOperator(t *testing.T) {
	requireScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		s.restartNodes(nil, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, 0, 1, 2, 3))
		require.True(t, s.tryWriteAmong(key, s.listAll()...))

		s.restartNodes(nil, s.listAll()...)
		for _, node := range s.nodes[:3] {
			node.confirmDisk()
		}
		require.True(t, s.tryWriteAmong(key, 0, 1, 2))
	})
}

// The only log with an uncommitted entry disappears after the others have learned its position.
func TestConfirmedDiskDoesNotWaitForReportedPosition(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.writeAmong(key, 1)
		s.restartNodes(nil, 0, 1, 2)
		s.recoverAmong(key, 0, 1, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2))
		require.True(t, s.nodes[0].ListReplicas()[0].IsRecovering)
		s.nodes[0].confirmDisk()
		s.nodes[2].confirmDisk()
		require.True(t, s.tryWriteAmong(key, 0, 2))
	})
}

// One disk is erased and one restored. The erased store has not joined the cluster, as after a power loss.
func TestRestartOfFiveDoesNotWaitForReplacedStore(t *testing.T) {
	requireScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(0)
		images[2] = crashfs.NewFS()
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.restartNodes(images, s.listAll()...)
		require.False(t, s.tryWriteAmong(key, 0, 2, 3, 4))
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
	})
}

// With a minority erased, the restarted disk would be the only copy of the write, and it may be an image.
func TestReplacedStoresDoNotExcuseTheLastCopy(t *testing.T) {
	for voterCount, erased := range map[int][]int{3: {1}, 5: {1, 2}} {
		requireScriptPasses(t, voterCount, voterCount, func(s *simulation, key keys.RangeKey) {
			images := s.takeImages(0)
			require.True(t, s.writeAmong(key, append(erased, 0)...).isSuccess())
			disks := s.takeImages(erased...)
			for _, index := range erased {
				s.nodes[index].eraseDisk()
			}
			s.restartNodes(images, 0)
			require.False(t, s.tryWriteAmong(key, s.listAll()...))
			s.restartNodes(disks, erased...)
		})
	}
}

// Nodes 0 and 2 return with a descriptor that lacks node 5 and lists node 4, which has been removed since.
func TestRestoredDescriptorsLeadToTheCurrentVoters(t *testing.T) {
	requireDefectViolatesSafety(t, 5, 6, defectMutualVouching, func(s *simulation, key keys.RangeKey) {
		images, stores := s.takeImages(0, 2), s.getStores()
		outcome := s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(stores[0], stores[1], stores[2], stores[3], stores[5])})
		s.runTicks(recoveryTestTicks, 0, 1, 2, 5)
		require.Equal(t, changeOutcome{isFinished: true}, *outcome)
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.restartNodes(images, 0, 2)
		require.False(t, s.tryWriteAmong(key, 0, 2, 3, 4))
	})
}
