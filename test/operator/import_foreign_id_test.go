package operator

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestEveryOperationTakesAForeignID(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled", hasObjectLock: true})
	// Newest first. The last three have the form of a local ID.
	ids := []string{"3/L4kq+x.Y=", "c0ffee-1", "0000000001000000", "000000000200000000000000000000ab", "000000000200000000000000000000AB"}
	for _, id := range slices.Backward(ids) {
		m.source.addVersions(newMockVersion("key", id, "content of "+id))
	}
	m.startImport()
	m.runImport("finish", "--skip-reread")
	ctx, bucketName, key := t.Context(), new(bucket), new("key")

	m.cluster.RunCommand(t, "bucket", "set", bucket, "--feed", "on")
	var scanned []string
	for query := (url.Values{}); len(scanned) < len(ids); {
		page, err := devtest.ListChanges(ctx, m.client, bucket, query)
		require.NoError(t, err)
		for _, change := range page.Changes {
			scanned = slices.Insert(scanned, 0, change.VersionID)
		}
		query.Set("cursor", page.Cursor)
	}
	require.Equal(t, ids, scanned)

	var deletions []types.ObjectIdentifier
	for index, id := range ids {
		page, err := m.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucketName, KeyMarker: key, VersionIdMarker: &id})
		require.NoError(t, err)
		require.Len(t, page.Versions, len(ids)-index-1, id)

		// A copy onto its own key is how a client restores an old version.
		copied, err := m.client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucketName, Key: key, CopySource: new(bucket + "/key?versionId=" + url.QueryEscape(id))})
		require.NoError(t, err)
		require.Equal(t, id, *copied.CopySourceVersionId)
		requireObject(t, m.client, "key", "content of "+id)

		tagged, err := m.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucketName, Key: key, VersionId: &id, Tagging: &types.Tagging{TagSet: []types.Tag{}}})
		require.NoError(t, err)
		require.Equal(t, id, *tagged.VersionId)
		deletions = append(deletions, types.ObjectIdentifier{Key: key, VersionId: &id})
	}

	_, err := m.client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
		Bucket: bucketName, Key: key, VersionId: &ids[3], LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
	})
	require.NoError(t, err)
	for range 2 {
		deleted, err := m.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucketName, Delete: &types.Delete{Objects: deletions}})
		require.NoError(t, err)
		require.Len(t, deleted.Deleted, len(ids)-1)
		require.Equal(t, ids[3], *deleted.Errors[0].VersionId)
	}
	require.Len(t, listHistory(t, m.client, bucket), len(ids)+1)
	for id, expectedCode := range map[string]string{ids[0]: "NoSuchVersion", ids[4]: "NoSuchVersion", "a b": "InvalidArgument", strings.Repeat("a", 1025): "InvalidArgument"} {
		_, err := m.client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucketName, Key: key, VersionId: &id})
		requireErrorCode(t, expectedCode, err)
	}
}
