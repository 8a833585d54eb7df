package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// The body arrives after the recreation, so the gateway would otherwise store it again under the new bucket ID.
func TestWriteInFlightDoesNotFollowItsBucketName(t *testing.T) {
	cluster, g := newFakeCluster(t)
	endedGrant := WithNamedGrant(t.Context(), testBucket, object.NamedGrant{ConfigVersion: 4})
	newGrant := WithNamedGrant(t.Context(), testBucket, object.NamedGrant{ConfigVersion: 5})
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

func TestGrantForALaterBucketThanTheCachedOneIsAccepted(t *testing.T) {
	cluster, g := newFakeCluster(t)
	head := &GetObjectRequest{VersionName: VersionName{ObjectName: testName}}
	_, err := g.HeadObject(t.Context(), head)
	require.ErrorIs(t, err, object.NoSuchKey)
	cluster.replaceBucket()
	_, err = g.HeadObject(WithNamedGrant(t.Context(), testBucket, object.NamedGrant{BucketID: cluster.buckets[testBucket].Id}), head)
	require.ErrorIs(t, err, object.NoSuchKey)
}

func TestContextKeepsTheGrantOfEachBucket(t *testing.T) {
	ctx := WithNamedGrant(WithNamedGrant(t.Context(), "target", object.NamedGrant{BucketID: 1}), "source", object.NamedGrant{BucketID: 2})
	for bucket, expectedID := range map[string]uint64{"target": 1, "source": 2, "other": 0} {
		grant, found := FindNamedGrant(ctx, bucket)
		require.Equal(t, expectedID != 0, found)
		require.Equal(t, expectedID, grant.BucketID)
	}
}

func TestRecoveryDropsTheCachedBuckets(t *testing.T) {
	cluster, g := newFakeCluster(t)
	_, err := g.resolveBucket(t.Context(), testBucket)
	require.NoError(t, err)
	delete(cluster.buckets, testBucket)
	g.ObserveConfigVersion(1 << 32)
	_, err = g.resolveBucket(t.Context(), testBucket)
	require.ErrorIs(t, err, object.NoSuchBucket)
}
