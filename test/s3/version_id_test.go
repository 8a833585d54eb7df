package s3_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestVersionIDWithAnotherTagFindsNothing(t *testing.T) {
	f := newFixture(t, versionedBucket)
	versionID := *f.putObject("key", "a").VersionId
	markerID := *f.deleteObject("key", nil).VersionId
	for _, ownID := range []string{versionID, markerID} {
		require.Regexp(t, "^[0-9a-f]{32}$", ownID)
		for _, otherID := range []string{ownID[:16], ownID[:16] + strings.Repeat("f", 16)} {
			requireNotFound := f.expectError(404, "NoSuchVersion")
			requireNotFound(f.reader.GetObject(f.ctx, f.makeGet("key", &otherID)))
			requireNotFound(f.reader.GetObjectTagging(f.ctx,
				&s3.GetObjectTaggingInput{Bucket: f.bucket, Key: new("key"), VersionId: &otherID}))
			f.deleteObject("key", &otherID)
		}
	}
	versionIDs, markerIDs := f.listVersionIDs()
	require.Equal(t, [][]string{{versionID}, {markerID}}, [][]string{versionIDs, markerIDs})
	f.requireContent("key", &versionID, "a")
}
