package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// The body arrives after the recreation, so the gateway would otherwise store it again under the new bucket ID.
func TestWriteInFlightDoesNotFollowItsBucketName(t *testing.T) {
	cluster, g := newFakeCluster(t)
	endedGrant, newGrant := WithGrantVersion(t.Context(), testBucket, 4), WithGrantVersion(t.Context(), testBucket, 5)
	body := makeBody([]byte("a"))
	body.Reader = &hookReader{Reader: body.Reader, hook: func() {
		cluster.replaceBucket()
		cluster.buckets[testBucket].MinConfigVersion = 5
	}}
	_, err := g.PutObject(endedGrant, &PutObjectRequest{ObjectName: testName, Body: body})
	require.ErrorIs(t, err, object.AccessDenied)
	require.Zero(t, countVersions(t, g))

	head := &GetObjectRequest{VersionName: VersionName{ObjectName: testName}}
	_, err = g.HeadObject(endedGrant, head)
	require.ErrorIs(t, err, object.AccessDenied, "the new bucket is cached")
	_, err = g.HeadObject(newGrant, head)
	require.ErrorIs(t, err, object.NoSuchKey)
}
