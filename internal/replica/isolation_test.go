package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// runTicksWithClients keeps each node in contact with its number of clients.
func (s *simulation) runTicksWithClients(tickCount uint64, clientCounts ...int) {
	for range tickCount {
		for index, clientCount := range clientCounts {
			for client := range clientCount {
				s.nodes[index].RecordClientContact(fmt.Sprint("storage-", client), true)
			}
		}
		s.runTicks(1, s.listAll()...)
	}
}

func TestStoreThatLosesItsClientsGivesUpLeadership(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.runTicksWithClients(isolationGraceTicks, 4, 4, 4)
		for _, clientCounts := range [][]int{{3, 4, 4}, {0, 0, 0}, {4, 4, 4}} {
			s.runTicksWithClients(2*clientTimeoutTicks, clientCounts...)
			require.Zero(t, s.messageCount, "%v clients", clientCounts)
		}
		s.runTicksWithClients(clientTimeoutTicks+isolationTicks+1, 0, 4, 4)
		require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships())
		s.runTicksWithClients(clientTimeoutTicks+isolationTicks+1, 0, 2, 4)
		require.Equal(t, 30, s.nodes[2].countLeaderships())
		s.runTicksWithClients(1, 4, 4, 4)
		require.Nil(t, s.nodes[0].GetIsolation())
	})
}

func TestGatewaysDoNotCompensateForStorageNodes(t *testing.T) {
	for _, testCase := range []struct {
		storageNodeCounts, gatewayCounts []int
		delayTicks                       uint64
	}{
		{[]int{0, 3, 3}, []int{4, 4, 4}, isolationTicks},
		{[]int{0, 3, 3}, []int{8, 0, 0}, isolationTicks},
		{[]int{3, 3, 3}, []int{0, 4, 4}, isolationTicks},
		{[]int{2, 3, 3}, []int{2, 1, 1}, partialIsolationTicks},
		{[]int{3, 3, 3}, []int{3, 4, 4}, partialIsolationTicks},
	} {
		runManyRanges(t, func(s *simulation) {
			for range isolationGraceTicks + testCase.delayTicks + isolationTicks {
				for index, gatewayCount := range testCase.gatewayCounts {
					for gateway := range gatewayCount {
						s.nodes[index].RecordClientContact(fmt.Sprint("gateway-", gateway), false)
					}
				}
				s.runTicksWithClients(1, testCase.storageNodeCounts...)
			}
			require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships(), "%+v", testCase)
		})
	}
}

func TestLeaderWithoutAMinorityOfItsClientsTransfersLeadership(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.runTicksWithClients(2*isolationGraceTicks, 3, 5, 5)
		require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships())
		require.True(t, s.nodes[0].GetIsolation().GetIsPartial())
		s.runTicksWithClients(clientTimeoutTicks+partialIsolationTicks+2, 3, 4, 5)
		require.Equal(t, 30, s.nodes[2].countLeaderships())
		s.runTicksWithClients(1, 5, 5, 5)
		require.Nil(t, s.nodes[0].GetIsolation())
	})
}

func TestPartiallyIsolatedLeaderDoesNotYieldToAnEvacuatedStore(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.nodes[2].SetEvacuated(true)
		s.runTicksWithClients(2*isolationGraceTicks, 4, 4, 5)
		require.Equal(t, 10, s.nodes[2].countLeaderships())
		// Stores whose isolation begins in the same tick may exchange leaderships once.
		s.messageCount = 0
		s.runTicksWithClients(2*partialIsolationTicks, 4, 4, 5)
		require.Zero(t, s.messageCount)
		s.nodes[2].SetEvacuated(false)
		s.runTicksWithClients(2, 4, 4, 5)
		require.Equal(t, 30, s.nodes[2].countLeaderships())
	})
}

// One link fails after another, each for less than partialIsolationTicks beyond the timeout of its contact.
func TestShortLossesOfAClientMoveNoLeadership(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.runTicksWithClients(isolationGraceTicks, 5, 5, 5)
		for _, clientCounts := range [][]int{{4, 5, 5}, {5, 4, 5}, {4, 5, 4}, {5, 5, 5}, {4, 5, 5}, {5, 4, 4}} {
			s.runTicksWithClients(clientTimeoutTicks+partialIsolationTicks-3, clientCounts...)
		}
		require.Zero(t, s.messageCount)
	})
}

func TestIsolatedStoreLeadsIfNoOtherCan(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.runTicksWithClients(isolationGraceTicks+isolationTicks, 0, 4, 0)
		s.requireWriteSucceeds(key, 0, 2)
	})
}

func TestHungReadFailsOver(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		read := s.nodes[0].engine.Reads.BeginRead()
		s.runTicks(readStallTicks/2, s.listAll()...)
		require.Zero(t, s.messageCount)
		// The store's replicas do nothing, as if apply were the reader.
		s.nodes[0].scheduler.handle = func(*replica) {}
		s.runTicks(readStallTicks, s.listAll()...)
		require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships())
		for _, report := range s.nodes[1].ListReplicas() {
			if report.Location.LeaderStoreId == s.nodes[1].storeID {
				require.Equal(t, []uint64{s.nodes[0].storeID}, report.FailedStoreIds)
			}
		}
		read.Add(-1)
		s.runTicks(1, s.listAll()...)
		require.False(t, s.nodes[0].isReadStalled())
	})
}

// Node 0 has the only current log, so it must be elected, and then pass the leadership on.
func TestStoreWithAHungReadStillVotes(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[0].engine.Reads.BeginRead()
		s.runTicks(2*readStallTicks, s.listAll()...)
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.inFlight = nil
		s.runTicks(3*leaderTimeoutTicks, 0, 2)
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
	})
}

func TestMoveToAStalledDiskFails(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		s.nodes[3].logWriter.startTick.Store(s.nodes[3].getTick())
		s.runTicks(diskStallTicks, s.listAll()...)
		outcome := s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.nodes[0].Store, s.nodes[1].Store, s.nodes[3].Store)})
		s.runTicks(int(maxTargetStallTicks)+3, s.listAll()...)
		require.ErrorContains(t, outcome.err, "is stalled")
		s.nodes[3].logWriter.startTick.Store(0)
	})
}
