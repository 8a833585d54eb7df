package metadataclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

const (
	leaderTerm = 7
	// A follower with silentTerm does not answer, and one with unsupportedTerm lacks the method.
	silentTerm, unsupportedTerm = -1, -2
	// The leader's result has one of these lengths.
	unconfirmedLength, confirmedLength = 1, 2
)

// startProbedRange returns a client of a range with one follower for each of terms. probeCount counts the queries with a probe.
func startProbedRange(t *testing.T, terms []int) (client *Client, probeCount *atomic.Int32) {
	leader, probeCount, span := rpctest.Start(t, "", nil), new(atomic.Int32), keys.SpaceObject.GetSpan()
	rpc.ExecuteRange.Handle(leader.Server, func(_ context.Context, request *pb.RangeRequest) (_ *pb.RangeResponse, err error) {
		response, result := &pb.RangeResponse{}, &pb.QueryResult{Length: confirmedLength}
		if request.CallerProbe.GetLeaderReplicaId() == 1 && len(request.CallerProbe.VoterIds) == len(terms)+1 {
			probeCount.Add(1)
			response.UnconfirmedTerm, result.Length = leaderTerm, unconfirmedLength
		}
		response.Body, err = result.MarshalVT()
		return response, err
	})
	descriptor := &pb.RangeDescriptor{RangeId: 9, StartKey: span.Start, EndKey: span.End, Generation: 1,
		Replicas: []*pb.ReplicaDescriptor{{ReplicaId: 1, StoreId: 1, Address: leader.Address}}}
	for index, term := range terms {
		follower, id := rpctest.Start(t, "", nil), uint64(index+2)
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{ReplicaId: id, StoreId: id, Address: follower.Address})
		if term == unsupportedTerm {
			continue
		}
		rpc.GetTerm.HandleAsync(follower.Server, func(request *pb.TermRequest, _ buffer.Slice, reply rpc.Reply[*pb.TermResponse]) {
			if term != silentTerm && request.RangeId == descriptor.RangeId && request.ReplicaId == id && request.StoreId == id {
				reply.Send(&pb.TermResponse{Term: uint64(term)}, nil)
			}
		})
	}
	client = New(rpctest.Start(t, "", nil).Client, []string{leader.Address})
	client.SetClusterVersion(clusterversion.Version6)
	client.cache.addLocations([]*pb.RangeLocation{{Range: descriptor, LeaderStoreId: 1, Term: leaderTerm}})
	return client, probeCount
}

func queryLength(t *testing.T, client *Client, class admission.Class) int64 {
	result, err := client.Query(admission.WithRequest(t.Context(), admission.Owner{}, class), keys.MakeObjectKey(1, "key"), &pb.Query{})
	require.NoError(t, err)
	return result.Length
}

func TestQueryWithoutAMajorityInTheTermOfTheLeaderIsRepeated(t *testing.T) {
	for name, terms := range map[string][]int{
		"later term":          {leaderTerm + 1, leaderTerm + 1},
		"earlier term":        {leaderTerm - 1, 0},
		"silent followers":    {silentTerm, silentTerm},
		"unknown method":      {unsupportedTerm, unsupportedTerm},
		"two voters of four":  {leaderTerm, 0, 0},
		"two voters of five":  {leaderTerm, leaderTerm + 1, silentTerm, 0},
		"one voter among two": {0},
	} {
		t.Run(name, func(t *testing.T) {
			client, probeCount := startProbedRange(t, terms)
			require.EqualValues(t, confirmedLength, queryLength(t, client, admission.ClassInteractive))
			require.Positive(t, probeCount.Load())
			require.NotNil(t, client.probeBudget.failedAt.Load())
		})
	}
}

func TestMajorityInTheTermOfTheLeaderConfirmsAQuery(t *testing.T) {
	for _, terms := range [][]int{{silentTerm, leaderTerm}, {leaderTerm + 1, leaderTerm}, {leaderTerm, unsupportedTerm, silentTerm, leaderTerm}} {
		client, _ := startProbedRange(t, terms)
		// On a busy machine the first connection to a follower can outlast probeTimeout.
		require.Eventually(t, func() bool {
			client.probeBudget.failedAt.Store(nil)
			return queryLength(t, client, admission.ClassInteractive) == unconfirmedLength
		}, time.Minute, time.Millisecond, "terms %v", terms)
	}
}

func TestLeaderConfirmsTheQueriesThatGetNoProbe(t *testing.T) {
	client, probeCount := startProbedRange(t, []int{leaderTerm, leaderTerm})
	queryLength(t, client, admission.ClassBulk)

	client.SetClusterVersion(clusterversion.Version5)
	queryLength(t, client, admission.ClassInteractive)
	client.SetClusterVersion(clusterversion.Version6)

	client.probeBudget.failedAt.Store(new(time.Now().Add(time.Hour)))
	queryLength(t, client, admission.ClassInteractive)
	client.probeBudget.failedAt.Store(nil)

	client.probeBudget.limiter.SetBurst(0)
	queryLength(t, client, admission.ClassInteractive)
	require.Zero(t, probeCount.Load())
}
