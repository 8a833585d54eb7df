package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func (s *simulation) restartNodeCleanly(index int) {
	s.nodes[index].restartFrom(s.nodes[index].stopCleanly())
}

func TestIdleRangeSurvivesADomainLossAfterARestart(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.failureDomains = makeSharedDomain(3)
		s.runTicks(recoveryTestTicks, s.listAll()...)
		s.restartNodeCleanly(0)
		s.runTicks(recoveryTestTicks, s.listAll()...)
		s.setWitnessesDown(0, 1, 2)
		require.True(t, s.tryWriteAmong(key, 0, 2))
	})
}

// A resumption that is not intact resets the change feeds of the range.
func TestCleanRestartsOfAFollowerLoseNoWrites(t *testing.T) {
	for restartCount, connected := range map[int][]int{8: {0, 1, 2}, 3: {0, 2}} {
		requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			s.runTicks(recoveryTestTicks, s.listAll()...)
			// Without node 1 no leader records the boots, because the range is blocked.
			if len(connected) == 2 {
				s.blockedRangeID = s.nodes[0].findReplica(key).rangeID
			}
			for range restartCount {
				s.restartNodeCleanly(0)
				s.runTicks(recoveryTestTicks, connected...)
			}
			s.blockedRangeID, s.isLastEraIntact = 0, true
			require.True(t, s.tryWriteAmong(key, 0, 2))
			require.True(t, s.isLastEraIntact, "after %d restarts", restartCount)
		})
	}
}

func TestRestartedFollowerLagsUntilOneEntryHasRecordedItsBoot(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.runTicks(recoveryTestTicks, s.listAll()...)
		leader := s.nodes[1].findReplica(key)
		lastIndex := leader.log.last.index
		s.restartNodeCleanly(0)
		s.isMessageLost = func(_ int, m message) bool { return len(m.Entries) > 0 }
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.Contains(t, leader.getStatus().laggingStoreIDs, s.nodes[0].storeID)
		s.isMessageLost = nil
		s.runTicks(recoveryTestTicks, s.listAll()...)
		require.Empty(t, leader.getStatus().laggingStoreIDs)
		require.True(t, leader.isQuiescent && leader.isBootRecorded(s.nodes[0].bootID))
		require.Equal(t, lastIndex+1, leader.log.last.index)
	})
}

func TestIdleRangesRecordABootInTurns(t *testing.T) {
	const turnCount = 3
	s := newSimulation(1, 3)
	require.Nil(t, s.runScript(func() {
		s.bootstrapRanges(3, (turnCount-1)*bootRecordsPerTick)
		s.enableNumbering()
		s.runTicks(2*silenceTicks, s.listAll()...)
		s.restartNodeCleanly(0)
		countRecords := func() (recordedCount, ledCount int) {
			for _, node := range s.nodes[1:] {
				for _, entry := range node.registry.listRoutes() {
					if r := entry.replica; r.isLeader() && r.log.term == initialTerm+1 {
						if ledCount++; r.isBootRecorded(s.nodes[0].bootID) {
							recordedCount++
						}
					}
				}
			}
			return recordedCount, ledCount
		}
		var recordedCount, ledCount int
		for range 2 * silenceTicks {
			s.runTicks(1, s.listAll()...)
			previousCount := recordedCount
			recordedCount, ledCount = countRecords()
			require.LessOrEqual(t, recordedCount-previousCount, ledCount/2)
		}
		require.Positive(t, ledCount)
		require.Equal(t, ledCount, recordedCount)
	}))
}
