package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// addEachKindOfVersion returns the IDs of a PutObject, a copy, a completed upload and a delete marker of testName.
func addEachKindOfVersion(t *testing.T, cluster *fakeCluster, g *Gateway) []string {
	cluster.changeConfig(func(config *pb.BucketConfig) { config.IsLockEnabled = true })
	put := putBytes(t, g, testName.Key, []byte("a"))
	copied, err := g.CopyObject(t.Context(), makeSelfCopy(Caller{}, put.VersionID))
	require.NoError(t, err)
	completed, err := g.CompleteUpload(t.Context(), uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "b"))
	require.NoError(t, err)
	marker, err := g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: currentTestVersion})
	require.NoError(t, err)
	return []string{put.VersionID, copied.VersionID, completed.VersionID, marker.VersionID}
}

// requireNoSuchVersion sends every operation that takes a version ID.
func requireNoSuchVersion(t *testing.T, cluster *fakeCluster, g *Gateway, versionID string) {
	ctx, name := t.Context(), VersionName{ObjectName: testName, VersionID: versionID}
	target := ObjectName{Bucket: testBucket, Key: "copy"}
	uploadID, err := g.CreateUpload(ctx, &CreateUploadRequest{ObjectName: target})
	require.NoError(t, err)
	versions := cluster.store.DumpRecords(keys.ColumnVersion, keys.ColumnLive)
	retention := &pb.Retention{
		Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: cluster.GetTime().WallUs + time.Hour.Microseconds(),
	}
	requireNotFound := func(_ any, err error) {
		t.Helper()
		require.ErrorIs(t, err, object.NoSuchVersion, versionID)
	}
	requireNotFound(g.GetObject(ctx, &GetObjectRequest{VersionName: name}))
	requireNotFound(g.HeadObject(ctx, &GetObjectRequest{VersionName: name}))
	requireNotFound(g.CopyObject(ctx, &CopyObjectRequest{ObjectName: target, Source: CopySource{VersionName: name}}))
	requireNotFound(g.CopyPart(ctx, &CopyPartRequest{
		UploadName: UploadName{ObjectName: target, UploadID: uploadID}, PartNumber: 1, Source: CopySource{VersionName: name},
	}))
	requireNotFound(g.PutTags(ctx, Caller{}, name, []*pb.Attribute{{Name: "a"}}))
	requireNotFound(g.PutRetention(ctx, Caller{}, name, retention, false))
	requireNotFound(g.PutLegalHold(ctx, Caller{}, name, pb.LegalHold_LEGAL_HOLD_ON))
	// Deleting a version that does not exist succeeds.
	_, err = g.DeleteObject(ctx, &DeleteObjectRequest{VersionName: name})
	require.NoError(t, err)
	results, err := g.DeleteObjects(ctx, testCaller, testBucket, []DeleteItem{{Key: testName.Key, VersionID: versionID}})
	require.NoError(t, err)
	require.Nil(t, results[0].Version)
	require.Equal(t, versions, cluster.store.DumpRecords(keys.ColumnVersion, keys.ColumnLive), versionID)
}

func TestVersionIDOfAnotherClusterFindsNothing(t *testing.T) {
	const version4, version5 = clusterversion.Version4, clusterversion.Version5
	// The cluster versions at which the other cluster and this one have written their versions.
	for _, versions := range [][2]clusterversion.Version{
		{version5, version5}, {version4, version5}, {version5, version4},
	} {
		other, otherGateway := newFakeCluster(t)
		cluster, g := newFakeCluster(t)
		other.clusterVersion, cluster.clusterVersion = versions[0], versions[1]
		otherIDs, ownIDs := addEachKindOfVersion(t, other, otherGateway), addEachKindOfVersion(t, cluster, g)
		cluster.clusterVersion = version5
		for index, otherID := range otherIDs {
			require.Equal(t, ownIDs[index][:16], otherID[:16], "the sequences are equal")
			requireNoSuchVersion(t, cluster, g, otherID)
		}
		for _, ownID := range ownIDs {
			name := VersionName{ObjectName: testName, VersionID: ownID}
			deleted, err := g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: name})
			require.NoError(t, err)
			require.Equal(t, ownID, object.FormatVersionID(deleted.Version.GetId()))
		}
	}
}

func TestUploadIDOfAnotherClusterFindsNothing(t *testing.T) {
	var uploads [2]*CompleteUploadRequest
	var g *Gateway
	for index := range uploads {
		_, g = newFakeCluster(t)
		uploads[index] = uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "a")
	}
	require.Equal(t, uploads[0].UploadID[:16], uploads[1].UploadID[:16], "the sequences are equal")
	_, err := g.CompleteUpload(t.Context(), uploads[0])
	require.ErrorIs(t, err, object.NoSuchUpload)
	require.ErrorIs(t, g.AbortUpload(t.Context(), Caller{}, uploads[0].UploadName), object.NoSuchUpload)
}

func TestVersionKeepsItsID(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.clusterVersion = clusterversion.Version4
	expectedIDs := addEachKindOfVersion(t, cluster, g)
	cluster.clusterVersion = clusterversion.Version5
	expectedIDs = append(expectedIDs, addEachKindOfVersion(t, cluster, g)...)
	for _, versionID := range []string{expectedIDs[0], expectedIDs[4]} {
		name := VersionName{ObjectName: testName, VersionID: versionID}
		changed, err := g.PutLegalHold(t.Context(), Caller{}, name, pb.LegalHold_LEGAL_HOLD_ON)
		require.NoError(t, err)
		require.Equal(t, versionID, changed.VersionID)
	}
	request := &ListRequest{Bucket: testBucket, MaxEntries: 1}
	for index := len(expectedIDs) - 1; index >= 0; index-- {
		page, err := g.ListVersions(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expectedIDs[index], string(AppendListedVersionID(nil, page.Entries[0])))
		require.Len(t, expectedIDs[index], 16*(1+index/4))
		request.KeyMarker, request.IDMarker = page.NextKeyMarker, page.NextIDMarker
	}
}

func TestRepeatedProposalKeepsItsVersionID(t *testing.T) {
	cluster, g := newFakeCluster(t)
	command := &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}
	first, err := g.mutateObject(t.Context(), &Caller{}, testName, command)
	require.NoError(t, err)
	require.NotZero(t, first.Version.Id.Tag)
	repeated, err := g.proposeCommand(t.Context(), 0, cluster.makeKey(testName.Key), command)
	require.NoError(t, err)
	require.True(t, first.Version.Id.EqualVT(repeated.Version.Id))
	require.Equal(t, first.Version.Id.Tag, command.VersionTag)
}

// fourthReleaseMetadata answers like a system range of that release. It has no other method.
type fourthReleaseMetadata struct{ Metadata }

func (fourthReleaseMetadata) QuerySystem(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error) {
	return nil, object.NewError(object.InvalidArgument, "the range does not answer this query")
}

func TestTagReachesNoRangeBelowVersion5(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.clusterVersion = clusterversion.Version4
	name := VersionName{ObjectName: testName, VersionID: putBytes(t, g, testName.Key, nil).VersionID + "00000000000000ff"}
	cluster.beforeQuery = func(keys.RangeKey) { t.Error("a query was sent") }
	cluster.beforePropose = func(keys.RangeKey) { t.Error("a command was sent") }
	for _, g.metadata = range []Metadata{cluster, fourthReleaseMetadata{}} {
		requireRefusal := func(_ any, err error) {
			t.Helper()
			require.ErrorIs(t, err, object.InvalidArgument)
			require.ErrorContains(t, err, "is not of this cluster")
		}
		requireRefusal(g.HeadObject(t.Context(), &GetObjectRequest{VersionName: name}))
		requireRefusal(g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: name}))
		requireRefusal(g.PutTags(t.Context(), Caller{}, name, nil))
		requireRefusal(g.PutRetention(t.Context(), Caller{}, name, nil, false))
	}
}

// laggingCluster has a cluster version of its own.
type laggingCluster struct {
	*fakeCluster
	version atomic.Uint32
}

func (c *laggingCluster) GetClusterVersion() clusterversion.Version { return c.version.Load() }

func TestGatewayThatHasNotLearnedVersion5WaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		request := &DeleteObjectRequest{VersionName: currentTestVersion}
		request.VersionID = putBytes(t, g, testName.Key, nil).VersionID
		lagging := &laggingCluster{fakeCluster: cluster}
		lagging.version.Store(clusterversion.Version4)
		g.cluster = lagging
		_, err := g.DeleteObject(t.Context(), request)
		require.ErrorIs(t, err, object.ServiceUnavailable)

		time.AfterFunc(time.Second, func() { lagging.version.Store(clusterversion.Version5) })
		_, err = g.DeleteObject(t.Context(), request)
		require.NoError(t, err)
		require.Zero(t, countVersions(t, g))
	})
}
