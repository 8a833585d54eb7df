package operator

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
)

// Two of three stores of format 1 have lost different records, so no majority has the same checksum.
func TestAcceptedReplicasRestoreRangesWithoutAMajority(t *testing.T) {
	t.Parallel()
	directory := extractFixture(t, fixturePath)
	for name, column := range map[string]keys.Column{"metadata-0": keys.ColumnLive, "metadata-2": keys.ColumnVersion} {
		db, err := pebble.Open(filepath.Join(directory, name, "pebble"), &pebble.Options{})
		require.NoError(t, err)
		lower, upper := keys.SpaceObject.GetSpan().GetBounds(column)
		require.NoError(t, errors.Join(db.DeleteRange(lower, upper, pebble.Sync), db.Close()))
	}
	cluster := devtest.Start(t, devtest.Options{Directory: directory})
	migrateFixture(t, cluster)
	waitUntil(t, "status reports the divergence", func() bool {
		status, err := admin.GetStatus(t.Context(), cluster.Admin.Metadata)
		return err == nil && findCheck(*status, "replicas_diverged") != nil && findCheck(*status, "ranges_unconfirmed") != nil
	})
	o := &failureFixture{T: t, cluster: cluster}
	require.Contains(t, o.waitForRemedy("replicas_diverged"), "see ranges_unconfirmed")
	require.Contains(t, o.waitForRemedy("ranges_unconfirmed"), "`rangestore node accept-replicas NAME`")
	singleAttemptClient := cluster.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	for _, key := range []string{"compliance", "versioned"} {
		_, err := getObject(t.Context(), singleAttemptClient, key)
		require.ErrorContains(t, err, "ServiceUnavailable", key)
	}

	requireFailure(t, "nothing was accepted", "node", "accept-replicas", "metadata-1", "--range", "1", "--dir", directory)
	require.NotEmpty(t, runJSON[map[string][]string](t, cluster, "node", "accept-replicas", "metadata-1")["range_ids"])
	cluster.WaitUntilHealthy(t)
	require.Contains(t, readLogs(t, cluster.Nodes), "replicas accepted")
	// The replaced replicas alone now have every record.
	cluster.GetNode("metadata-1").Kill()
	checkFixture(t, cluster.NewS3Client(0), decodeJSON[[]versionDescription](t, readFile(t, fixtureVersionsPath)))
}
