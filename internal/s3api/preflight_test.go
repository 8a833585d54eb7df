package s3api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// partitionedCluster has had no contact with the controller for longer than a configuration is valid.
type partitionedCluster struct{ testCluster }

func (partitionedCluster) ConfirmAccessRecords(context.Context) error {
	return object.NewError(object.ServiceUnavailable, "the controller has not answered")
}

func TestPreflightNeedsAConfirmedConfiguration(t *testing.T) {
	t.Parallel()
	rules := &pb.CorsRules{Rules: []*pb.CorsRule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{http.MethodGet}}}}
	bucket, err := authorization.NewBucket(&pb.Bucket{Name: "bucket", Access: &pb.BucketAccess{Cors: rules}})
	require.NoError(t, err)
	for status, cluster := range map[int]Cluster{http.StatusOK: testCluster{testTime}, http.StatusServiceUnavailable: partitionedCluster{testCluster{testTime}}} {
		server := startServer(t, Options{Cluster: cluster})
		server.buckets.PutEntry("bucket", bucket.MakeCacheEntry(server.tracker.TakeStamp()))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, "http://"+server.address+"/bucket/key", nil)
		require.NoError(t, err)
		request.Header = http.Header{"Origin": {"https://portal.example.test"}, "Access-Control-Request-Method": {http.MethodGet}}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, status, response.StatusCode)
	}
}
