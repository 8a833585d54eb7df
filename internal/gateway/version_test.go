package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// deleteItems returns the version ID of each item's outcome.
func deleteItems(t *testing.T, g *Gateway, items []DeleteItem) (versionIDs []string) {
	results, err := g.DeleteObjects(t.Context(), testCaller, testBucket, items)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
		versionIDs = append(versionIDs, result.VersionID)
	}
	return versionIDs
}

func TestRetriedBatchDeletionDoesNotDependOnItemOrder(t *testing.T) {
	_, g := newFakeCluster(t)
	items := []DeleteItem{{Key: "a"}, {Key: "b", VersionID: putBytes(t, g, "b", nil).VersionID}, {Key: "b"}, {Key: "c"}}
	expected := deleteItems(t, g, items)
	require.Equal(t, expected[3:], deleteItems(t, g, items[3:]))
	slices.Reverse(items)
	slices.Reverse(expected)
	require.Equal(t, expected, deleteItems(t, g, items))
	require.Equal(t, 3, countVersions(t, g))
}

func TestBatchDeletionFindsItsOutcomesFromClusterVersion3(t *testing.T) {
	cluster, g := newFakeCluster(t)
	items := []DeleteItem{{Key: "a"}, {Key: "b"}}
	cluster.clusterVersion = clusterversion.Version3
	var expected []string
	for index, scope := range listDeleteScopes(items) {
		scope.rank = 0 // That release identifies an item by its position.
		result, err := g.deleteItem(t.Context(), &testCaller, testBucket, scope, &items[index])
		require.NoError(t, err)
		expected = append(expected, result.VersionID)
	}
	cluster.clusterVersion = clusterversion.Latest
	results, err := g.DeleteObjects(t.Context(), testCaller, testBucket, items)
	require.NoError(t, err)
	require.Equal(t, expected, []string{results[0].VersionID, results[1].VersionID})
	require.Equal(t, 2, countVersions(t, g))
}

func deleteVersion(t *testing.T, g *Gateway, versionID string, ifMatch ...string) (VersionResult, error) {
	return g.DeleteObject(t.Context(), &DeleteObjectRequest{
		VersionName: VersionName{ObjectName: testName, VersionID: versionID}, Precondition: &pb.Precondition{IfMatch: ifMatch},
	})
}

func TestVersionDeletionLosesAgainstAConsumedETag(t *testing.T) {
	_, g := newFakeCluster(t)
	overwritten, consumed := putBytes(t, g, testName.Key, []byte("a")), putBytes(t, g, testName.Key, []byte("b"))
	_, err := deleteVersion(t, g, "", formatETag(consumed.Version.Etag))
	require.NoError(t, err)
	_, err = deleteVersion(t, g, consumed.VersionID, formatETag(consumed.Version.Etag))
	require.ErrorIs(t, err, object.PreconditionFailed)
	_, err = deleteVersion(t, g, overwritten.VersionID, formatETag(overwritten.Version.Etag))
	require.NoError(t, err)
}

func TestLockedVersionKeepsItsETagWhenItIsCurrentAgain(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.changeConfig(func(config *pb.BucketConfig) {
		config.IsLockEnabled = true
		config.DefaultRetention = &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Years: 7}
	})
	locked := putBytes(t, g, testName.Key, []byte("a"))
	original := formatETag(locked.Version.Etag)
	marker, err := deleteVersion(t, g, "", original)
	require.NoError(t, err)
	_, err = deleteVersion(t, g, marker.VersionID)
	require.NoError(t, err)
	_, err = g.PutTags(t.Context(), Caller{}, currentTestVersion, nil)
	require.NoError(t, err)

	readETag := func(versionID string, ifMatch ...string) string {
		result, err := g.HeadObject(t.Context(), &GetObjectRequest{
			VersionName: VersionName{ObjectName: testName, VersionID: versionID}, Conditions: ReadConditions{IfMatch: ifMatch},
		})
		require.NoError(t, err)
		return formatETag(result.Version.Etag)
	}
	unique := readETag("")
	require.NotEqual(t, original, unique)
	require.Equal(t, original, readETag(locked.VersionID, original))
	require.Equal(t, original, readETag(locked.VersionID, unique))
	_, err = deleteVersion(t, g, "", original)
	require.ErrorIs(t, err, object.PreconditionFailed)
	_, err = deleteVersion(t, g, "", unique)
	require.NoError(t, err)
	require.Equal(t, original, readETag(locked.VersionID, original))
}

func TestBatchDeletionReportsTheItemsBeforeItsBucketWasDeleted(t *testing.T) {
	cluster, g := newFakeCluster(t)
	items := []DeleteItem{{Key: "a", VersionID: putBytes(t, g, "a", nil).VersionID}, {Key: "b", VersionID: nullVersionID}}
	isBucketDeleted := make(chan struct{})
	cluster.beforePropose = func(key keys.RangeKey) {
		if _, objectKey, _ := key.ParseObjectKey(); string(objectKey) == "b" {
			<-isBucketDeleted
		}
	}
	cluster.afterPropose = sync.OnceValue(func() error {
		cluster.deleteBucket()
		close(isBucketDeleted)
		return nil
	})
	results, err := g.DeleteObjects(t.Context(), Caller{}, testBucket, items)
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[1].Err, object.NoSuchBucket)
	_, err = g.DeleteObjects(t.Context(), Caller{}, testBucket, items)
	require.ErrorIs(t, err, object.NoSuchBucket)
}

func TestListingContinuesAfterADeletedNullVersion(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version3, clusterversion.Version4} {
		checkListingAfterDeletedNullVersion(t, version)
	}
}

func checkListingAfterDeletedNullVersion(t *testing.T, version clusterversion.Version) {
	cluster, g := newFakeCluster(t)
	cluster.clusterVersion = version
	older := putBytes(t, g, testName.Key, nil)
	cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_SUSPENDED })
	putBytes(t, g, testName.Key, nil)
	cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_ENABLED })
	putBytes(t, g, testName.Key, nil)
	_, err := deleteVersion(t, g, nullVersionID)
	require.NoError(t, err)
	request := &ListRequest{Bucket: testBucket, MaxEntries: MaxPageSize, KeyMarker: testName.Key, IDMarker: nullVersionID}
	page, err := g.ListVersions(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.Equal(t, older.Version.Id.Sequence, page.Entries[0].Sequence)
	require.False(t, page.Entries[0].IsLatest)

	_, err = deleteVersion(t, g, putBytes(t, g, testName.Key, nil).VersionID)
	require.NoError(t, err)
	page, err = g.ListVersions(t.Context(), request)
	if version == clusterversion.Version3 {
		require.ErrorIs(t, err, object.InvalidArgument, "either trace may be that of the null version")
	} else {
		require.Len(t, page.Entries, 1)
	}

	request.KeyMarker = "without a null version"
	putBytes(t, g, request.KeyMarker, nil)
	_, err = g.ListVersions(t.Context(), request)
	require.ErrorIs(t, err, object.InvalidArgument)
}

// refusingMetadata returns object.StorageFull for the commands of refusedKey.
type refusingMetadata struct {
	Metadata
	refusedKey keys.RangeKey
}

func (m refusingMetadata) Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if slices.Equal(key, m.refusedKey) {
		return nil, object.NewError(object.StorageFull, "the metadata disk is full")
	}
	return m.Metadata.Propose(ctx, key, command)
}

func TestBatchDeletionContinuesAfterAFullDiskRefusesAnItem(t *testing.T) {
	cluster, g := newFakeCluster(t)
	items := []DeleteItem{{Key: "absent"}}
	for range 2 * maxDeleteConcurrency {
		items = append(items, DeleteItem{Key: "a", VersionID: putBytes(t, g, "a", nil).VersionID})
	}
	g.metadata = refusingMetadata{g.metadata, cluster.makeKey("absent")}
	results, err := g.DeleteObjects(t.Context(), testCaller, testBucket, items)
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, object.StorageFull)
	require.Zero(t, countVersions(t, g))
	_, err = g.DeleteObjects(t.Context(), testCaller, testBucket, items[:1])
	require.ErrorIs(t, err, object.StorageFull)
}
