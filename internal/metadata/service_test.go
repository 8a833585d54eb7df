package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

func TestLeaderRefusesCommandsOfAHigherClusterVersion(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		propose := func(key keys.RangeKey, command clusterversion.Command) error {
			body, err := clusterversion.EncodeCommand(command, clusterversion.Version4)
			require.NoError(t, err)
			request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_COMMAND, Key: key, Body: body}
			_, err = rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
			return err
		}
		round := &pb.Command{Operation: &pb.Command_Feed{Feed: &pb.FeedCommand{Operation: &pb.FeedCommand_OpenRound{OpenRound: true}}}}
		volume := &pb.SystemCommand{Operation: &pb.SystemCommand_PutVolume{PutVolume: &pb.Volume{Id: 1, InitialMemberCount: 3}}}
		n.store.SetClusterVersion(clusterversion.Version4)
		require.ErrorContains(t, propose(testKey, round), "needs cluster version 5, and the cluster has 4")
		n.store.SetClusterVersion(clusterversion.Version5)
		require.NoError(t, propose(testKey, round))
		require.ErrorContains(t, propose(keys.MakeVolumeKey(1), volume), "needs cluster version 6, and the cluster has 5")

		// After a restart, the leader has only the commands that its range has applied.
		round.RequiredVersion = clusterversion.Version5
		require.NoError(t, propose(testKey, round))
		n.store.SetClusterVersion(0)
		require.NoError(t, propose(testKey, round))
		round.RequiredVersion = clusterversion.Version6
		require.ErrorContains(t, propose(testKey, round), "needs cluster version 6, and the cluster has 5")

		raise := &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: clusterversion.Version6}
		require.NoError(t, propose(keys.MakeSystemKey(), &pb.SystemCommand{RequiredVersion: clusterversion.Version6, Operation: raise}))
	})
}

func TestBucketWithoutAFeedGetsNoRound(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		key := keys.GetBucketSpan(testBucketID).Start
		query, err := (&pb.Query{Operation: &pb.Query_Feed{Feed: &pb.FeedQuery{Operation: &pb.FeedQuery_RequestRound{RequestRound: true}}}}).MarshalVT()
		require.NoError(t, err)
		requestsRound := func() bool {
			view, err := n.store.ReadLocal(key)
			require.NoError(t, err)
			defer func() { require.NoError(t, view.Iterator.Close()) }()
			return objectstate.RequestsRound(view, key, query)
		}
		require.False(t, requestsRound())
		n.store.SetClusterVersion(clusterversion.Version5)
		configure := &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 2, FeedId: 1}}
		require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, key, &pb.Command{Operation: configure}))
		require.True(t, requestsRound())
	})
}

// Applying any of these commands would stop the store.
func TestLeaderRefusesCommandsThatItCannotApply(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
		for _, key := range []keys.RangeKey{testKey, keys.MakeSystemKey(), keys.MakeVolumeKey(1)} {
			for _, body := range [][]byte{{0xff}, unknownField} {
				request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_COMMAND, Key: key, Body: body}
				_, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
				require.ErrorContains(t, err, "has the unknown field", "key %s, command %x", key, body)
			}
		}
		require.NoError(t, n.createObject("token"))
	})
}
