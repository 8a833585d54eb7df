package metadataclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/slownode"
)

// fakeRange is three nodes that hold one range. The leader answers every command with NoSuchKey.
type fakeRange struct {
	addresses                []string
	leaderIndex, pausedIndex atomic.Int32
	term                     atomic.Uint64
	// firstIndex is the node that received the first request since it was set to -1.
	firstIndex atomic.Int32
	batchCount atomic.Int32
}

func startFakeRange(t *testing.T) (*fakeRange, *Client) {
	fake := new(fakeRange)
	fake.pausedIndex.Store(-1)
	descriptor := &pb.RangeDescriptor{StartKey: []byte{0}, EndKey: []byte{0xff}, Generation: 1}
	for index := range int32(3) {
		endpoint := rpctest.Start(t, "", nil)
		fake.addresses = append(fake.addresses, endpoint.Address)
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{StoreId: uint64(index + 1), Address: endpoint.Address})
		result, err := (&pb.SystemResult{Error: &pb.Error{Code: string(object.NoSuchKey)}}).MarshalVT()
		require.NoError(t, err)
		// makeResponse returns nil while the node is paused.
		makeResponse := func() *pb.RangeResponse {
			fake.firstIndex.CompareAndSwap(-1, index)
			switch leaderIndex := fake.leaderIndex.Load(); index {
			case fake.pausedIndex.Load():
				return nil
			case leaderIndex:
				return &pb.RangeResponse{Body: result}
			default:
				hint := &pb.RangeLocation{Range: descriptor, LeaderStoreId: uint64(leaderIndex + 1), Term: fake.term.Load()}
				return &pb.RangeResponse{IsRedirect: true, Hints: []*pb.RangeLocation{hint}}
			}
		}
		rpc.ExecuteRange.HandleAsync(endpoint.Server, func(_ *pb.RangeRequest, _ buffer.Slice, reply rpc.Reply[*pb.RangeResponse]) {
			if response := makeResponse(); response != nil {
				reply.Send(response, nil)
			}
		})
		rpc.ExecuteCommands.HandleAsync(endpoint.Server, func(batch *pb.CommandBatch, _ buffer.Slice, reply rpc.Reply[*pb.CommandResults]) {
			fake.batchCount.Add(1)
			response, results := makeResponse(), new(pb.CommandResults)
			if response == nil {
				return
			}
			for commandIndex := range batch.Commands[0] {
				if response.IsRedirect {
					results.Failures = append(results.Failures, &pb.CommandFailure{Index: uint32(commandIndex), Redirect: response})
				} else {
					results.Results = packed.AppendField(append(results.Results, commandIndex), response.Body)
				}
			}
			reply.Send(results, nil)
		})
	}
	return fake, New(rpctest.Start(t, "", nil).Client, fake.addresses[:1])
}

func sendCommand(ctx context.Context, client *Client) error {
	_, err := client.ProposeSystem(ctx, keys.MakeSystemKey(), &pb.SystemCommand{})
	return err
}

func TestRequestFollowsHintsAndRemembersTheLeader(t *testing.T) {
	fake, client := startFakeRange(t)
	fake.leaderIndex.Store(2)
	require.ErrorIs(t, sendCommand(t.Context(), client), object.NoSuchKey)
	require.EqualValues(t, 3, client.GetSystemLocation().LeaderStoreId)
}

func TestRequestToPausedLeaderReachesItsSuccessor(t *testing.T) {
	fake, client := startFakeRange(t)
	fake.leaderIndex.Store(1)
	require.ErrorIs(t, sendCommand(t.Context(), client), object.NoSuchKey)
	fake.pausedIndex.Store(1)
	time.AfterFunc(2*hedgeDelay, func() {
		fake.term.Add(1)
		fake.leaderIndex.Store(2)
	})
	require.ErrorIs(t, sendCommand(t.Context(), client), object.NoSuchKey)
	require.EqualValues(t, 3, client.GetSystemLocation().LeaderStoreId)
}

func TestExcludedNodeIsAskedLast(t *testing.T) {
	fake, client := startFakeRange(t)
	fake.leaderIndex.Store(1)
	require.ErrorIs(t, sendCommand(t.Context(), client), object.NoSuchKey)
	var exclusions []*pb.Exclusion
	for _, index := range []int{1, 2, 0} {
		exclusions = append(exclusions, &pb.Exclusion{Address: fake.addresses[index]})
		client.SetExclusions(slownode.NewSet(exclusions))
		fake.firstIndex.Store(-1)
		require.ErrorIs(t, sendCommand(t.Context(), client), object.NoSuchKey, "an excluded leader is still reached")
		if len(exclusions) < len(fake.addresses) {
			require.NotEqualValues(t, 1, fake.firstIndex.Load())
		}
	}
}

func TestUnansweredRequestEndsAsUnavailable(t *testing.T) {
	fake, client := startFakeRange(t)
	fake.leaderIndex.Store(-1)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, sendCommand(ctx, client), object.ServiceUnavailable)
}

func TestCachePrefersHigherGenerations(t *testing.T) {
	var cache rangeCache
	addRange := func(start, end string, generation uint64) {
		cache.addLocations([]*pb.RangeLocation{{Range: &pb.RangeDescriptor{StartKey: []byte(start), EndKey: []byte(end), Generation: generation,
			Replicas: []*pb.ReplicaDescriptor{{StoreId: 1}}}}})
	}
	addRange("b", "y", 1)
	addRange("f", "m", 3)
	addRange("f", "y", 2)
	addRange("b", "y", 1)
	for key, expectedGeneration := range map[string]uint64{"b": 1, "e": 1, "f": 3, "l": 3, "m": 1, "x": 1} {
		require.Equal(t, expectedGeneration, cache.findRoute(keys.RangeKey(key)).descriptor.Generation, "key %q", key)
	}
	require.Nil(t, cache.findRoute(keys.RangeKey("a")))
	require.Nil(t, cache.findRoute(keys.RangeKey("y")))
}

func TestRecoveryRemovesOlderRoutesOnce(t *testing.T) {
	var cache rangeCache
	addRange := func(space keys.Space, generation uint64) {
		cache.addLocations([]*pb.RangeLocation{{Range: &pb.RangeDescriptor{StartKey: space.GetSpan().Start, EndKey: space.GetSpan().End,
			Generation: generation, Replicas: []*pb.ReplicaDescriptor{{StoreId: 1}}}}})
	}
	addRange(keys.SpaceSystem, 1)
	addRange(keys.SpaceVolume, 8)
	addRange(keys.SpaceObject, 7)
	cache.removeRoutesBelow(8)
	require.Nil(t, cache.findRoute(keys.SpaceObject.GetSpan().Start))
	require.Len(t, cache.getRoutes(), 2)

	addRange(keys.SpaceObject, 7)
	cache.removeRoutesBelow(8)
	require.Len(t, cache.getRoutes(), 3)
}
