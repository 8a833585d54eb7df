package replica

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

// The leader crashes after each step of a move. The next change either finishes or reverts it.
func TestInterruptedChangeIsFinishedOrReverted(t *testing.T) {
	for stepCount := range uint64(3) {
		for _, firstVoter := range []int{0, 1} {
			requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
				s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()[1:]...)})
				s.runUntil(func() bool { return s.nodes[1].findReplica(key).record.Range.Generation == 2+stepCount })
				s.nodes[1].restartStore()
				voters := makeVoters(s.getStores()[firstVoter : firstVoter+3]...)
				s.runUntil(func() bool {
					leader := s.findLeader(key)
					if leader == nil || len(leader.changes) > 0 {
						return false
					}
					leader.startChange(key, &pb.ChangeRangeRequest{Voters: voters})
					return planMembershipStep(leader.findReplica(key).record, voters, leader.getBootID) == nil
				})
				s.checkLiveness(key)
				require.Empty(t, s.nodes[3-3*firstVoter].ListReplicas())
			})
		}
	}
}

// Node 0 is quiescent and cut off while every other replica of its range moves away.
func TestReplicaThatMissedItsRemovalIsDestroyed(t *testing.T) {
	requireScriptPasses(t, 3, 5, func(s *simulation, key keys.RangeKey) {
		s.writeAmong(key, 1, 0, 2)
		s.runTicks(2*quiesceTicks, s.listAll()...)
		image := s.nodes[0].takeImage()
		for range 3 {
			s.findLeader(key).startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()[3:]...)})
			s.runTicks(2*silenceTicks, 1, 2, 3, 4)
		}
		require.Empty(t, s.nodes[1].ListReplicas())
		s.inFlight = nil
		s.runTicks(descriptorQueryTicks+1, s.listAll()...)
		require.Empty(t, s.nodes[0].ListReplicas())

		s.nodes[0].restartFrom(image)
		s.runTicks(recoveryRetryTicks, s.listAll()...)
		require.Empty(t, s.nodes[0].ListReplicas())
	})
}

func TestTombstoneRefusesDelayedSnapshot(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		var header *pb.SnapshotRequest
		s.onSnapshotRequest = func(request *pb.SnapshotRequest) {
			if request.Header != nil {
				header = request.CloneVT()
			}
		}
		for _, voterCount := range []int{4, 3} {
			s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()[:voterCount]...)})
			s.runTicks(5, s.listAll()...)
		}
		s.nodes[3].restartStore()
		_, err := s.nodes[3].snapshots.handleRequest(header)
		require.ErrorIs(t, err, object.Conflict)
	})
}

// If the log were truncated past a snapshot in progress, its recipient would need another, forever.
func TestLogIsKeptDuringSnapshot(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.writeAmong(key, 1, 0)
		s.nodes[1].forceTruncation(key)
		s.inFlight = nil
		s.onSnapshotRequest = func(*pb.SnapshotRequest) {
			require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
			s.nodes[1].forceTruncation(key)
		}
		s.runTicks(4*heartbeatTicks, 0, 1, 2)
		require.NoError(t, checkConvergence(s.getStores()))
		require.Equal(t, 1, s.snapshotChunkCount)
	})
}

// A snapshot of several chunks replaces a replica that is wider, because it has missed a split.
func TestIngestedSnapshotReplacesWiderReplica(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		rightKey := makeTestKey(1)
		s.writeAmong(rightKey, 1, 0, 2)
		s.runTicks(heartbeatTicks, 0, 1, 2)
		s.nodes[1].startSplit(rightKey)
		for range 5 {
			s.nodes[1].Propose(key, make([]byte, snapshotChunkSize/2), func(_ []byte, err error) { require.NoError(t, err) })
			s.deliverAll(0, 1)
		}
		s.nodes[1].forceTruncation(key)
		s.inFlight, s.blockedRangeID = nil, s.nodes[1].findReplica(rightKey).rangeID
		s.runUntil(func() bool { return s.snapshotChunkCount == 3 })

		s.nodes[2].restartStore()
		require.Nil(t, s.nodes[2].findReplica(rightKey))
		records, err := dumpRecords(s.nodes[2].Store, keys.SpaceObject.GetSpan())
		require.NoError(t, err)
		require.Len(t, records, 1+5)
		s.blockedRangeID = 0
	})
}

func TestLogIsTruncatedOnEveryReplica(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		for range 5 * minTruncationCount {
			s.writeAmong(key, 1, 0, 2)
		}
		for _, node := range s.nodes {
			entryCount := 0
			require.NoError(t, engine.ScanRecords(node.db, []byte{prefixEntry}, []byte{prefixEntry + 1}, func(_, _ []byte) error {
				entryCount++
				return nil
			}))
			require.Less(t, entryCount, 2*minTruncationCount)
		}
	})
}

func TestChangeRangeRefusesInvalidRequests(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		leader := s.nodes[1]
		for _, request := range []*pb.ChangeRangeRequest{
			{SplitKey: keys.SpaceObject.GetSpan().Start},
			{SplitKey: keys.MakeVolumeKey(1)},
			{SplitKey: key, TransferToStoreId: leader.storeID},
			{TransferToStoreId: s.nodes[3].storeID},
			{Voters: makeVoters(leader.Store, leader.Store)},
			{Voters: []*pb.ReplicaDescriptor{{StoreId: 5}}},
		} {
			require.ErrorIs(t, leader.startChange(key, request).err, object.InvalidArgument, "%v", request)
		}
		_, err := leader.ChangeRange(t.Context(), &pb.ChangeRangeRequest{RangeId: 1, Generation: 9, SplitKey: key})
		require.ErrorIs(t, err, object.Conflict)
		var redirect *RedirectError
		require.ErrorAs(t, s.nodes[0].startSplit(key).err, &redirect)
		require.Equal(t, leader.storeID, redirect.Hints[0].LeaderStoreId)

		outcome := leader.startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.getStores()...)})
		s.runTicks(silenceTicks+1, 0, 1, 2)
		require.ErrorIs(t, outcome.err, object.ServiceUnavailable, "node 3 does not respond")
		require.True(t, isStable(leader.findReplica(key).record.Range))
	})
}

func TestOverloadIsRefusedWithSlowDown(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		leader, counts := s.nodes[1], map[object.Code]int{}
		for range maxRangeRequestCount + 10 {
			leader.Propose(key, nil, func(_ []byte, err error) {
				if err != nil {
					counts[object.GetCode(err)]++
				}
			})
		}
		_, err := proposeCommand(leader.Store, key, make([]byte, MaxCommandSize+1))
		require.ErrorIs(t, err, object.InvalidRequest)
		s.deliverAll(0, 1, 2)
		require.Equal(t, map[object.Code]int{object.SlowDown: 10}, counts)
		require.Zero(t, leader.requestSize.Load())
	})
}

// The new replica never receives its snapshot, and the caller's context has no deadline, as after an RPC.
func TestChangeEndsAtTheTimeoutOfItsRequest(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		c, key := startTestCluster(t, 4, 1), makeTestKey(0)
		methodSnapshot.Handle(c.nodes[3].server, func(context.Context, *pb.SnapshotRequest) (*pb.SnapshotResponse, error) {
			return nil, object.NewError(object.Conflict, "the range overlaps a local replica")
		})
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		waitUntil(t, func() error {
			leader := c.waitForLeader(key).getStore()
			location, _ := leader.LocateRange(key)
			_, err := leader.ChangeRange(ctx, &pb.ChangeRangeRequest{RangeId: location.Range.RangeId, Generation: location.Range.Generation,
				Voters: makeVoters(c.getStores()...), TimeoutUs: time.Second.Microseconds()})
			require.NoError(t, ctx.Err())
			if require.Error(t, err); strings.Contains(err.Error(), "interrupted") {
				return nil
			}
			return err
		})
		require.Len(t, c.changeRange(key, &pb.ChangeRangeRequest{Voters: makeVoters(c.getStores()[:3]...)}).Range.Replicas, 3)
	})
}
