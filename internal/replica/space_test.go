package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// reportSpace gives the first nodes disks with availableMebibytes, and runs only those until their announcements are stable.
func (s *simulation) reportSpace(availableMebibytes ...int64) {
	for range 2 {
		for index, available := range availableMebibytes {
			s.nodes[index].UpdateSpace(&pb.DiskReport{CapacityBytes: 1 << 30, AvailableBytes: available << 20})
		}
		s.runTicks(2, s.listAll()[:len(availableMebibytes)]...)
	}
}

func TestRangeRefusesNewDataWithoutAQuorumThatHasSpace(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.reportSpace(900, 10, 900)
		require.Empty(t, s.nodes[0].FindFullStore(key))
		s.reportSpace(900, 250, 250)
		require.NotEmpty(t, s.nodes[0].FindFullStore(key))
		require.Empty(t, s.nodes[1].FindFullStore(key), "a follower redirects")
		s.reportSpace(900, 900, 250)
		require.Empty(t, s.nodes[0].FindFullStore(key))
		s.reportSpace(250, 900, 900)
		require.Equal(t, s.nodes[0].options.Address, s.nodes[0].FindFullStore(key))
	})
}

func TestCriticalStoreRefusesNewDataWhileItsPeerIsDown(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.runTicks(2*silenceTicks, 0, 1)
		s.reportSpace(900, 250)
		require.Empty(t, s.nodes[0].FindFullStore(key))
		s.reportSpace(900, 190)
		require.Equal(t, s.nodes[1].options.Address, s.nodes[0].FindFullStore(key))
	})
}

// The first range needs node 1 or 2. The second has only node 1 of those, and would fill its disk.
func TestFullStoreThatAQuorumNeedsRefusesNewDataInAllItsRanges(t *testing.T) {
	s := newSimulation(1, 4)
	require.Nil(t, s.runScript(func() {
		s.bootstrapRanges(3, 2)
		key := makeTestKey(100)
		s.moveLeader(key, 0)
		s.nodes[0].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.nodes[0].Store, s.nodes[1].Store, s.nodes[3].Store)})
		s.runTicks(2*quiesceTicks, s.listAll()...)
		require.Nil(t, s.nodes[2].findReplica(key))
		s.reportSpace(900, 250, 250, 900)
		require.Equal(t, s.nodes[1].options.Address, s.nodes[0].FindFullStore(key))
		s.runTicks(2*silenceTicks, 0, 2, 3)
		require.Empty(t, s.nodes[0].FindFullStore(key), "node 1 has stopped")
	}))
}

func TestFullStoreCampaignsLast(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.reportSpace(900, 250, 900)
		s.runTicks(silenceTicks+2*slowCampaignDelayTicks, 1, 2)
		require.Equal(t, 20, s.nodes[2].countLeaderships())
	})
}

func TestCriticalStoreCountsAPeerThatAnotherReplicaReaches(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.reportSpace(900, 190, 900)
		s.isConnectionReset = func(from, to int) bool {
			s.inFlight = slices.DeleteFunc(s.inFlight, func(batch simulatedBatch) bool { return batch.from != 0 && batch.to != 0 })
			return from != 0 && to != 0
		}
		defer func() { s.isConnectionReset = nil }()
		s.runTicks(2*silenceTicks, s.listAll()...)
		s.reportSpace(900, 190, 900)
		require.Empty(t, s.nodes[0].FindFullStore(key))
		s.runTicks(2*silenceTicks, 0, 1)
		s.reportSpace(900, 190)
		require.NotEmpty(t, s.nodes[0].FindFullStore(key), "node 2 has stopped")
	})
}

func TestLeaderLearnsThatARequiredFollowerIsCritical(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.reportSpace(900, 190, 900)
		require.Equal(t, SpaceNotCritical, s.nodes[0].GetSpaceLevel(key))
		s.reportSpace(900, 250, 250)
		require.Equal(t, SpaceNotCritical, s.nodes[0].GetSpaceLevel(key))
		s.reportSpace(900, 190, 250)
		require.Equal(t, SpaceCritical, s.nodes[0].GetSpaceLevel(key))
		s.reportSpace(900, 190, 150)
		require.Equal(t, SpaceLow, s.nodes[0].GetSpaceLevel(key))
		s.reportSpace(900, 20, 150)
		require.Equal(t, SpaceExhausted, s.nodes[0].GetSpaceLevel(key))
	})
}

func TestCriticalStoreRefusesNewDataWhileItsPeersAreDisconnected(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.reportSpace(900, 190, 900)
		s.isConnectionReset = func(from, to int) bool {
			s.inFlight = slices.DeleteFunc(s.inFlight, func(batch simulatedBatch) bool { return batch.from != 1 && batch.to != 1 })
			return from != 1 && to != 1
		}
		defer func() { s.isConnectionReset = nil }()
		s.runTicks(2*silenceTicks, s.listAll()...)
		s.reportSpace(900, 190, 900)
		status := s.nodes[0].findReplica(key).getStatus()
		require.True(t, status.isLeader)
		require.Len(t, status.failedStoreIDs, 1)
		require.Equal(t, s.nodes[1].options.Address, s.nodes[0].FindFullStore(key))
		s.reportSpace(900, 250, 900)
		require.Empty(t, s.nodes[0].FindFullStore(key), "the disk is not critical")
		s.isConnectionReset = nil
		s.runTicks(2*silenceTicks, s.listAll()...)
		s.reportSpace(900, 190, 900)
		require.Empty(t, s.nodes[0].FindFullStore(key), "the link is restored")
	})
}

func TestCriticalStoreCountsPeersThatAnnounceNoWritableStores(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.moveLeader(key, 0)
		s.reportSpace(900, 190, 900)
		for _, p := range s.nodes[1].transport.listPeers() {
			p.space.recordBatch(&pb.RaftBatch{})
		}
		require.False(t, s.nodes[1].UpdateSpace(&pb.DiskReport{CapacityBytes: 1 << 30, AvailableBytes: 190 << 20}))
	})
}
