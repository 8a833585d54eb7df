package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKnownIssueLockRaisedBeforeVersion3RefusesAnExtension(t *testing.T) {
	cluster, g := newFakeCluster(t)
	const compliance = pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	cluster.changeConfig(func(config *pb.BucketConfig) {
		config.IsLockEnabled, config.DefaultRetention = true, &pb.DefaultRetention{Mode: compliance, Days: 30}
	})
	makeRetention := func(dayCount int64) *pb.Retention {
		return &pb.Retention{Mode: compliance, RetainUntilUs: cluster.GetTime().WallUs + dayCount*24*time.Hour.Microseconds()}
	}
	cluster.isUpgrading = true
	_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Attributes: &pb.ObjectAttributes{Retention: makeRetention(7)}, Body: makeBody(nil)})
	require.NoError(t, err)
	cluster.isUpgrading = false
	_, err = g.PutRetention(t.Context(), Caller{}, currentTestVersion, makeRetention(8), false)
	knownissue.RequireSymptom(t, errors.Is(err, object.AccessDenied), "an extension from 7 to 8 days gets 403")
}

func TestKnownIssueMarkerOfAReplacedNullVersionRepeatsVersions(t *testing.T) {
	cluster, g := newFakeCluster(t)
	// Before the third write, a listing would have ended with the null version.
	for _, versioning := range []pb.Versioning{pb.Versioning_VERSIONING_SUSPENDED, pb.Versioning_VERSIONING_ENABLED, pb.Versioning_VERSIONING_SUSPENDED} {
		cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = versioning })
		putBytes(t, g, testName.Key, nil)
	}
	page, err := g.ListVersions(t.Context(), &ListRequest{Bucket: testBucket, MaxEntries: MaxPageSize, KeyMarker: testName.Key, IDMarker: nullVersionID})
	require.NoError(t, err)
	knownissue.RequireSymptom(t, len(page.Entries) > 0, "a plain marker null names the new null version")
}
