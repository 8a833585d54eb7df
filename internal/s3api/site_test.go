package s3api

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/peer"
)

// idleFeed is a linked bucket whose feed has no change, so a read waits for as long as it may.
type idleFeed struct {
	peer.Metadata
	peer.Objects
}

func (idleFeed) GetBucket(_ context.Context, name string) (*pb.Bucket, error) {
	return &pb.Bucket{Id: 1, Name: name, Config: &pb.BucketConfig{Link: &pb.Link{Id: 1, Peer: "secondary", Role: pb.LinkRole_LINK_ROLE_PRIMARY}}}, nil
}

func (idleFeed) GetTimeSample() *pb.TimeSample { return &pb.TimeSample{} }

func (idleFeed) Query(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error) {
	control := &pb.FeedControl{LastCut: &pb.FeedCut{}}
	return &pb.QueryResult{Feed: &pb.FeedResult{Control: control, NextPosition: &pb.FeedPosition{FeedId: 1}}}, nil
}

func TestWaitOfASecondaryIsNotLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := &pb.SiteConfig{Peers: []*pb.Peer{{Name: "secondary", SealedIssuedKey: peer.SealSiteKey(localKey, "site-key")}}}
		directory := &peer.Directory{GetConfig: func() *pb.SiteConfig { return config }, GetKey: func() *clusterkey.Key { return localKey }}
		server := newLocalServer(t, Options{Peers: peer.NewServer(directory, idleFeed{}, idleFeed{})})
		read := &pb.PeerRequest_ReadChanges{ReadChanges: &pb.ReadChanges{Position: &pb.FeedPosition{FeedId: 1}, Waits: true}}
		body, err := (&pb.PeerRequest{Link: &pb.LinkName{Bucket: "bucket", Id: 1}, Operation: read}).MarshalVT()
		require.NoError(t, err)
		response := newLocalResponse()
		server.serveRequest(response, &httpserver.Request{
			Context: t.Context(), Method: http.MethodPost, Path: "/", RawQuery: peer.QueryParameter, Body: bytes.NewReader(body),
			Header: httpserver.Fields{{Name: "authorization", Value: bearerPrefix + "site-key"}},
		})
		require.Equal(t, http.StatusOK, response.status, response.body.String())
		require.False(t, slices.Contains(server.MakeTrafficReport().RequestCounts, 1))
		serveLocalRequest(t.Context(), t, server, "root", "GET /bucket?acl", "")
		require.True(t, slices.Contains(server.MakeTrafficReport().RequestCounts, 1))
	})
}
