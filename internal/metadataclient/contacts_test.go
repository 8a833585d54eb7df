package metadataclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func makeLocation(space keys.Space, generation uint64, addresses ...string) *pb.RangeLocation {
	descriptor := &pb.RangeDescriptor{StartKey: space.GetSpan().Start, EndKey: space.GetSpan().End, Generation: generation}
	for index, address := range addresses {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{StoreId: uint64(index + 1), Address: address})
	}
	return &pb.RangeLocation{Range: descriptor}
}

// startPausedNodes returns the addresses of nodes that accept requests and never answer.
func startPausedNodes(t *testing.T, nodeCount int) (addresses []string) {
	for range nodeCount {
		endpoint := rpctest.Start(t, "", nil)
		rpc.ExecuteRange.HandleAsync(endpoint.Server, func(*pb.RangeRequest, buffer.Slice, rpc.Reply[*pb.RangeResponse]) {})
		addresses = append(addresses, endpoint.Address)
	}
	return addresses
}

// startSoleLeader starts a node that leads every range at generation 5, and answers commands with NoSuchKey.
// Its election lasts until a client has had time to start maxAttemptCount attempts elsewhere.
func startSoleLeader(t *testing.T) string {
	endpoint, electedAt := rpctest.Start(t, "", nil), time.Now().Add(2*maxAttemptCount*hedgeDelay)
	rpc.ExecuteRange.HandleAsync(endpoint.Server, func(request *pb.RangeRequest, _ buffer.Slice, reply rpc.Reply[*pb.RangeResponse]) {
		body, err := (&pb.SystemResult{Error: &pb.Error{Code: string(object.NoSuchKey)}}).MarshalVT()
		if request.Kind == pb.RequestKind_REQUEST_KIND_CONTROL {
			body, err = (&pb.ControlResponse{Ranges: []*pb.RangeLocation{makeLocation(keys.SpaceVolume, 5, endpoint.Address)}}).MarshalVT()
		}
		reply.Send(&pb.RangeResponse{Body: body, IsRedirect: time.Now().Before(electedAt)}, err)
	})
	return endpoint.Address
}

// A cached generation is above the current one after the metadata disks were restored from a copy.
func TestRequestRecoversWhenAllCachedReplicasAreGone(t *testing.T) {
	for _, space := range []keys.Space{keys.SpaceSystem, keys.SpaceVolume} {
		for _, cachedGeneration := range []uint64{1, 9} {
			t.Run(fmt.Sprintf("space %d, generation %d", space, cachedGeneration), func(t *testing.T) {
				t.Parallel()
				client := New(rpctest.Start(t, "", nil).Client, []string{startSoleLeader(t)})
				client.cache.addLocations([]*pb.RangeLocation{makeLocation(space, cachedGeneration, startPausedNodes(t, maxAttemptCount)...)})
				_, err := client.ProposeSystem(t.Context(), space.GetSpan().Start, &pb.SystemCommand{})
				require.ErrorIs(t, err, object.NoSuchKey)
			})
		}
	}
}

func TestSearchFollowsTheContactsOfAnyNode(t *testing.T) {
	relay := rpctest.Start(t, "", nil)
	relayClient := New(relay.Client, nil)
	relayClient.ServeContacts(relay.Server)
	relayClient.SetContacts(&pb.Contacts{ClusterId: 7, MetadataAddresses: []string{startSoleLeader(t)}})
	client := New(rpctest.Start(t, "", nil).Client, append(startPausedNodes(t, 2*maxAttemptCount), relay.Address))
	require.ErrorIs(t, sendCommand(t.Context(), client), object.NoSuchKey)
}

func TestContactsOfAnotherClusterAreIgnored(t *testing.T) {
	endpoint := rpctest.Start(t, "", nil)
	client := New(endpoint.Client, nil)
	foreign := &pb.Contacts{ClusterId: 7, SystemLocation: makeLocation(keys.SpaceSystem, 9, "foreign:1")}
	client.MergeContacts(foreign)
	require.Equal(t, []string{"foreign:1"}, ListAddresses(client.GetContacts()))
	endpoint.Credentials.SetClusterID(8)
	require.Empty(t, ListAddresses(client.GetContacts()))
	client.SetContacts(&pb.Contacts{ClusterId: 8, SystemLocation: makeLocation(keys.SpaceSystem, 1, "own:1")})
	client.MergeContacts(foreign)
	require.Equal(t, []string{"own:1"}, ListAddresses(client.GetContacts()))
}
