package peer_test

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/peer"
)

// linkedBuckets implements only GetBucket, so any other access of the server panics.
type linkedBuckets struct {
	peer.Objects
	links map[string]*pb.Link
}

func (b linkedBuckets) GetBucket(_ context.Context, name string) (*pb.Bucket, error) {
	link, found := b.links[name]
	if !found {
		return nil, object.NewError(object.NoSuchBucket, "no bucket %q", name)
	}
	return &pb.Bucket{Name: name, Config: &pb.BucketConfig{Link: link}}, nil
}

func TestSiteKeyReadsOnlyTheBucketsOfItsPeer(t *testing.T) {
	secret, err := clusterkey.ParseSecret([]byte("0123456789abcdef"))
	require.NoError(t, err)
	key, err := secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(t, err)
	config := &pb.SiteConfig{Peers: []*pb.Peer{{Name: "not invited"}, {Name: "b", SealedIssuedKey: peer.SealSiteKey(key, "key of b")}}}
	directory := &peer.Directory{GetConfig: func() *pb.SiteConfig { return config }, GetKey: func() *clusterkey.Key { return key }}
	server := peer.NewServer(directory, struct{ peer.Metadata }{}, linkedBuckets{links: map[string]*pb.Link{
		"linked":       {Id: 1, Peer: "b", Role: pb.LinkRole_LINK_ROLE_PRIMARY},
		"other-peer":   {Id: 1, Peer: "c", Role: pb.LinkRole_LINK_ROLE_PRIMARY},
		"other-link":   {Id: 2, Peer: "b", Role: pb.LinkRole_LINK_ROLE_PRIMARY},
		"unlinked":     {Id: 1, Peer: "b"},
		"never-linked": nil,
	}})
	sendRequest := func(siteKey, bucket string, operation protoreflect.FieldDescriptor) error {
		request := &pb.PeerRequest{Link: &pb.LinkName{Bucket: bucket, Id: 1}}
		request.ProtoReflect().Set(operation, request.ProtoReflect().NewField(operation))
		encoded, err := request.MarshalVT()
		require.NoError(t, err)
		return server.ServeRequest(t.Context(), siteKey, bytes.NewReader(encoded), func(int64) io.Writer { return io.Discard })
	}
	operations := (&pb.PeerRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	require.NoError(t, sendRequest("key of b", "linked", operations.ByName("get_state")))
	for index := range operations.Len() {
		operation := operations.Get(index)
		for _, siteKey := range []string{"", "key of c"} {
			require.ErrorIs(t, sendRequest(siteKey, "linked", operation), object.AccessDenied, operation.Name())
		}
		if operation.Name() == "exchange_states" || operation.Name() == "offer_bucket" {
			continue // The controller answers these.
		}
		for _, bucket := range []string{"other-peer", "other-link", "unlinked", "never-linked", "absent"} {
			require.ErrorContains(t, sendRequest("key of b", bucket, operation), "is not linked here", "%s of %s", operation.Name(), bucket)
		}
	}
}

func TestSiteKeyIsSentOnlyOverTLSOrLoopback(t *testing.T) {
	for endpoint, isValid := range map[string]bool{
		"https://s3.example": true, "http://127.0.0.1:9000/": true, "http://[::1]:9000": true,
		"http://s3.example": false, "http://127.0.0.1.example": false, "s3.example": false, "https://s3.example/path": false, "https://user@s3.example": false,
	} {
		require.Equal(t, isValid, peer.CheckEndpoint(endpoint) == nil, endpoint)
	}
}
