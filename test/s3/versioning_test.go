package s3_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestDeleteMarkerHidesVersionsUntilItIsRemoved(t *testing.T) {
	f := newFixture(t, versionedBucket)
	first, second := f.putObject("key", "a"), f.putObject("key", "b")
	marker := f.deleteObject("key", nil)
	require.True(t, *marker.DeleteMarker)

	require.Equal(t, "true", f.expectError(404, "NoSuchKey")(f.reader.GetObject(f.ctx, f.makeGet("key", nil))).Get("X-Amz-Delete-Marker"))
	require.Equal(t, "true", f.expectError(405, "MethodNotAllowed")(f.reader.GetObject(f.ctx, f.makeGet("key", marker.VersionId))).Get("X-Amz-Delete-Marker"))
	require.Equal(t, first.VersionId, f.requireContent("key", first.VersionId, "a").VersionId)

	require.True(t, *f.deleteObject("key", marker.VersionId).DeleteMarker)
	require.Equal(t, second.VersionId, f.requireContent("key", nil, "b").VersionId)
	require.Equal(t, second.VersionId, f.deleteObject("key", second.VersionId).VersionId)
	f.deleteObject("key", second.VersionId)
	f.requireContent("key", nil, "a")
	f.expectError(404, "NoSuchVersion")(f.reader.GetObject(f.ctx, f.makeGet("key", second.VersionId)))
	f.expectError(400, "InvalidArgument")(f.reader.GetObject(f.ctx, f.makeGet("key", new("latest"))))
	require.NotEqual(t, second.VersionId, f.putObject("key", "b").VersionId)
}

func TestNullVersionThroughAllVersioningStates(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	// The key is in a range that did not exist when the bucket was created.
	f.splitRange("b")
	null := new("null")
	requireState := func(status types.BucketVersioningStatus, expectedVersions, expectedMarkers []string) {
		t.Helper()
		versioning, err := f.writer.GetBucketVersioning(f.ctx, &s3.GetBucketVersioningInput{Bucket: f.bucket})
		require.NoError(t, err)
		require.Equal(t, status, versioning.Status)
		versionIDs, markerIDs := f.listVersionIDs()
		require.Equal(t, expectedVersions, versionIDs)
		require.Equal(t, expectedMarkers, markerIDs)
	}
	f.putObject("key", "a")
	require.Nil(t, f.headObject("key").VersionId)
	requireState("", []string{"null"}, nil)

	f.setVersioning(types.BucketVersioningStatusEnabled)
	numbered := *f.putObject("key", "b").VersionId
	require.Equal(t, null, f.requireContent("key", null, "a").VersionId)
	requireState(types.BucketVersioningStatusEnabled, []string{numbered, "null"}, nil)

	f.setVersioning(types.BucketVersioningStatusSuspended)
	f.putObject("key", "c")
	f.requireContent("key", null, "c")
	requireState(types.BucketVersioningStatusSuspended, []string{"null", numbered}, nil)
	require.Equal(t, null, f.deleteObject("key", nil).VersionId)
	requireState(types.BucketVersioningStatusSuspended, []string{numbered}, []string{"null"})
	f.deleteObject("key", null)
	f.requireContent("key", nil, "b")
}

func TestDeleteObjectsHandlesFullBatchAcrossRanges(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.splitRange("key-5")
	items := make([]types.ObjectIdentifier, 1000)
	f.runConcurrently(len(items), func(index int) error {
		put := f.makePut(fmt.Sprint("key-", index%100), "a")
		output, err := f.writer.PutObject(f.ctx, put)
		if err == nil {
			items[index] = types.ObjectIdentifier{Key: put.Key, VersionId: output.VersionId}
		}
		return err
	})
	input := &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: append(items, items[0])}}
	f.expectError(400, "MalformedXML")(f.writer.DeleteObjects(f.ctx, input))
	f.requireEntryCounts(len(items), 0)

	input.Delete.Objects = items
	output, err := f.writer.DeleteObjects(f.ctx, input)
	require.NoError(t, err)
	require.Len(t, output.Deleted, len(items))
	f.requireEntryCounts(0, 0)
}
