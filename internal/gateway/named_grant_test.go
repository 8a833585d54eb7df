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

func TestCachedTenantIsReadAgainAtANewConfigVersion(t *testing.T) {
	cluster, g := newFakeCluster(t)
	getTenant := func(configVersion uint64) (tenant string, isCached bool) {
		if tenant, isCached = g.GetCachedTenant(t.Context(), testBucket, configVersion); !isCached {
			var err error
			tenant, err = g.LoadTenant(t.Context(), testBucket, configVersion)
			require.NoError(t, err)
		}
		return tenant, isCached
	}
	for index, expected := range []string{testBucket, "acme"} {
		// A changed entry is read twice, because the lookup that stored it may have been overtaken.
		for lookupIndex := range 3 {
			tenant, isCached := getTenant(uint64(1 + index))
			require.Equal(t, expected, tenant)
			require.Equal(t, lookupIndex == 2, isCached)
		}
		cluster.buckets[testBucket].Tenant = "acme"
	}
	_, found := g.GetCachedTenant(WithNamedGrant(t.Context(), testBucket, object.NamedGrant{BucketID: 1 << 60}), testBucket, 2)
	require.False(t, found, "a key whose grant does not cover the bucket must not use the share of its tenant")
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
	g.GetCachedTenant(t.Context(), "other", 1<<32)
	_, err = g.resolveBucket(t.Context(), testBucket)
	require.ErrorIs(t, err, object.NoSuchBucket)
}
