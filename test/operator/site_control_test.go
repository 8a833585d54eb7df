package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/test/release"
)

// startLinkedSites returns the primary and the complete secondary of an empty bucket.
func startLinkedSites(t *testing.T) (a, b *testSite) {
	a, b = startSites(t, devtest.Options{})
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	a.runSite("wait", bucket)
	return a, b
}

// separateSites returns a function that ends the partition.
func separateSites(a, b *testSite) (reconnect func()) {
	unusedEndpoint := fmt.Sprint("http://127.0.0.1:", reservePorts(a.T))
	a.runSite("set", b.name, "--endpoints", unusedEndpoint)
	b.runSite("set", a.name, "--endpoints", unusedEndpoint)
	return func() {
		a.runSite("set", b.name, "--endpoints", strings.Join(b.cluster.Endpoints, ","))
		b.runSite("set", a.name, "--endpoints", strings.Join(a.cluster.Endpoints, ","))
	}
}

func TestNewSiteKeysKeepTheDeleteDelay(t *testing.T) {
	a, b := startLinkedSites(t)
	b.runSite("set", "a", "--delete-delay", "1h")
	kept := a.putVersion("manifest", 10)
	a.runSite("wait", bucket)
	a.deleteVersion("manifest", kept)
	a.runSite("wait", bucket)

	b.runSite("remove", "a")
	a.inviteSite(b)
	b.inviteSite(a)
	second := a.putVersion("second", 10)
	a.runSite("wait", bucket)
	a.deleteVersion("second", second)
	a.runSite("wait", bucket)
	require.Equal(t, map[string]string{*kept: "removed", *second: "removed"}, b.listDiverged())

	b.runSite("set", "a", "--delete-delay", "0s")
	waitUntil(t, "the versions are removed", func() bool { return len(b.listDiverged()) == 0 })
}

func TestSecondaryLearnsTheSubkeyOfAThirdSite(t *testing.T) {
	a, b := startSites(t, devtest.Options{})
	c := &testSite{T: t, name: "c", cluster: devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})}
	c.client = c.cluster.NewS3Client(0)
	a.inviteSite(c)
	c.inviteSite(a)
	createBucket(t, c.client)
	c.putVersion(encryptedKeyPrefix+"image", 100)
	c.runSite("replicate", bucket, "--to", "a")
	c.runSite("wait", bucket)
	c.runSite("demote", bucket)
	a.promoteBucket()
	a.runSite("unlink", bucket)
	a.runSite("replicate", bucket, "--to", "b")
	a.requireEqualSecondary(b)
}

func TestDefaultRetentionOfThePrimaryRaisesNoMaximumOfTheSecondary(t *testing.T) {
	a, b := startLinkedSites(t)
	setDefault := func(years int32) {
		rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeCompliance, Years: &years}}
		_, err := a.client.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{Bucket: new(bucket),
			ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule}})
		require.NoError(t, err)
	}
	// Without a setting, each of these defaults would raise the maximum to the next.
	setDefault(10)
	waitUntil(t, "the secondary follows the default", func() bool {
		output, err := b.client.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: new(bucket)})
		return err == nil && output.ObjectLockConfiguration.Rule != nil
	})
	setDefault(11)
	version := a.putVersion("image", 10)
	a.waitForBlock("default retention of 11y is beyond the bucket's maximum retention of 10y")
	a.putVersion("later", 1000)
	b.waitForLink("the blocked link records its backlog", func(link admin.LinkOutput) bool {
		return link.State == "blocked" && link.LagSeconds > 0 && link.PendingBytes >= 1000
	})
	require.False(t, b.hasVersion("image", version))
	b.cluster.RunCommand(t, "bucket", "set", bucket, "--max-retention", "12y")
	a.requireEqualSecondary(b)
}

func TestSkippedVersionIsReportedAsFailed(t *testing.T) {
	a, b := startLinkedSites(t)
	b.cluster.RunCommand(t, "bucket", "set", bucket, "--max-retention", "1d")
	skipped := a.putVersion("skipped", 10, withRetention(types.ObjectLockModeGovernance, 72*time.Hour))
	a.putVersion("copied", 10)
	b.waitForBlock("maximum retention")
	b.runSite("skip", bucket, "--key", "skipped", "--version-id", *skipped)
	require.Contains(t, string(a.runSite("wait", bucket)), "has_skipped_versions")
	waitUntil(t, "the primary reports both versions", func() bool {
		return a.getHeader("copied", "x-amz-replication-status") == "COMPLETED" && a.getHeader("skipped", "x-amz-replication-status") == "FAILED"
	})
}

func TestVersionIsPendingForANewSecondary(t *testing.T) {
	a, _ := startLinkedSites(t)
	c := &testSite{T: t, name: "c", cluster: devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})}
	a.inviteSite(c)
	c.inviteSite(a)
	c.runSite("set", "a", "--paused=true")
	a.putVersion("image", 10)
	waitUntil(t, "the first secondary has the version", func() bool { return a.getHeader("image", "x-amz-replication-status") == "COMPLETED" })
	a.runSite("unlink", bucket)
	a.runSite("replicate", bucket, "--to", "c")
	require.Equal(t, "PENDING", a.getHeader("image", "x-amz-replication-status"))
}

func TestSkipWorksAtASecondaryOfClusterVersion5(t *testing.T) {
	a, b := startSites(t, devtest.Options{NodeExecutable: release.BuildExecutable(t, release.Version5)})
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	b.cluster.RunCommand(t, "bucket", "set", bucket, "--max-retention", "1d")
	skipped := a.putVersion("skipped", 10, withRetention(types.ObjectLockModeGovernance, 72*time.Hour))
	copied := a.putVersion("copied", 10)
	b.waitForBlock("maximum retention")
	b.runSite("skip", bucket, "--key", "skipped", "--version-id", *skipped)
	a.runSite("wait", bucket)
	require.True(t, b.hasVersion("copied", copied))
}

func TestLagOutlastsAPauseAndAChangeOfController(t *testing.T) {
	a, b := startLinkedSites(t)
	b.runSite("set", "a", "--paused=true")
	// The first pending page has only a cut.
	a.requireRefusal("state: paused", "wait", bucket, "--timeout", "3s")
	a.putVersion("image", 10)
	b.waitForLink("the paused link lags", func(link admin.LinkOutput) bool { return link.State == "paused" && link.LagSeconds > 0 })

	b.runSite("set", "a", "--paused=false")
	a.runSite("wait", bucket)
	separateSites(a, b)
	before := a.waitForLink("the outage has been stored", func(link admin.LinkOutput) bool { return link.State == "unreachable" && link.LagSeconds > 20 })
	controller := a.cluster.GetNode("metadata-0")
	controller.Kill()
	require.NoError(t, controller.Start())
	a.cluster.WaitForLeaderBalance(t)
	require.Greater(t, a.getLink().LagSeconds, before.LagSeconds-5)
}

func TestFencedSiteAndPromotedSiteGiveNoStaleAnswer(t *testing.T) {
	a, b := startLinkedSites(t)
	ctx, key := t.Context(), new("manifest")
	first := a.putVersion(*key, 10)
	a.runSite("wait", bucket)
	reconnect := separateSites(a, b)
	b.promoteBucket("--force")
	// The lost write gets a date after the promotion.
	time.Sleep(2 * time.Second)
	a.putVersion(*key, 11)
	lost, err := a.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: key})
	require.NoError(t, err)
	requireModified := func() {
		t.Helper()
		_, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: key, IfModifiedSince: lost.LastModified})
		require.NoError(t, err)
	}
	requireModified()
	later := b.putVersion("later", 10)
	reconnect()
	a.waitForLink("the former primary is fenced", func(link admin.LinkOutput) bool { return link.Role == "fenced" })
	requireModified()

	a.requireRefusal("is fenced", "wait", "--all")
	require.True(t, a.hasVersion(*key, first))
	for _, input := range []*s3.GetObjectInput{{Key: key}, {Key: key, VersionId: new("null")}, {Key: new("later")}, {Key: new("later"), VersionId: later}} {
		input.Bucket = new(bucket)
		_, err = a.client.GetObject(ctx, input)
		requireErrorCode(t, "BucketNotPrimary", err)
	}
	_, err = a.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})
	requireErrorCode(t, "BucketNotPrimary", err)
	_, err = devtest.ListChanges(ctx, a.client, bucket, nil)
	require.EqualError(t, err, "503 BucketNotPrimary")

	waitUntil(t, "a date after the fence counts again", func() bool {
		_, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: key, IfUnmodifiedSince: new(time.Now())})
		return err == nil
	})
	a.runSite("demote", bucket)
	b.runSite("unlink", bucket)
	b.runSite("replicate", bucket, "--to", "a")
	requireModified()
}
