package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// writeEveryKind adds versions of every kind under prefix, and changes them in every way.
func (s *testSite) writeEveryKind(prefix string) {
	ctx, c := s.Context(), s.client
	s.putVersion(prefix+"empty", 0)
	s.putVersion(prefix+"large", 9<<20, func(input *s3.PutObjectInput) {
		input.ChecksumAlgorithm, input.StorageClass = types.ChecksumAlgorithmSha256, types.StorageClassStandardIa
		input.Metadata, input.Tagging, input.CacheControl = map[string]string{"agent": "7"}, new("a=1&b=2"), new("no-cache")
	})
	s.putMultipart(prefix+"image", 2000, 70_000, 5<<20, 0)
	s.putVersion(encryptedKeyPrefix+prefix+"small", 100)
	s.putVersion(encryptedKeyPrefix+prefix+"empty", 0)
	s.putMultipart(encryptedKeyPrefix+prefix+"image", 8<<20+40_000, 1<<15, 5)
	s.putVersion(prefix+"hidden", 10)
	s.deleteVersion(prefix+"hidden", nil)
	s.deleteVersion(prefix+"removed", s.putVersion(prefix+"removed", 10))

	locked := new(prefix + "locked")
	s.putVersion(*locked, 10, withRetention(types.ObjectLockModeGovernance, time.Hour), func(input *s3.PutObjectInput) {
		input.ObjectLockLegalHoldStatus = types.ObjectLockLegalHoldStatusOn
	})
	_, err := c.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: new(bucket), Key: locked, BypassGovernanceRetention: new(true),
		Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: new(time.Now().Add(2 * time.Hour))}})
	require.NoError(s, err)
	_, err = c.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{Bucket: new(bucket), Key: locked,
		LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOff}})
	require.NoError(s, err)
	_, err = c.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: new(bucket), Key: locked,
		Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: new("verified")}}}})
	require.NoError(s, err)

	// Each manifest becomes current again with a consumed ETag. The locked one keeps that in its record.
	for key, changes := range map[string][]func(*s3.PutObjectInput){
		prefix + "manifest": nil, prefix + "locked-manifest": {withRetention(types.ObjectLockModeCompliance, time.Hour)},
	} {
		s.putVersion(key, 20, changes...)
		s.deleteVersion(key, s.putVersion(key, 21, func(input *s3.PutObjectInput) { input.IfMatch = new(s.getHeader(key, "ETag")) }))
	}
}

func TestSiteCopiesEveryKindOfVersionAndSwitchesOver(t *testing.T) {
	a, b := startSites(t, devtest.Options{UsesTLS: true})
	ctx := t.Context()
	_, err := a.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	a.putVersion("null", 10)
	a.requireRefusal("needs versioning", "replicate", bucket, "--to", "b")
	setVersioning := func(s *testSite, status types.BucketVersioningStatus) error {
		_, err := s.client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: new(bucket),
			VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
		return err
	}
	require.NoError(t, setVersioning(a, types.BucketVersioningStatusEnabled))
	_, err = a.client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: new(bucket),
		ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled}})
	require.NoError(t, err)
	a.putVersion("null", 11)
	a.writeEveryKind("before/")
	a.cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", "before/l")

	a.requireRefusal("has no key of site", "replicate", bucket, "--to", "c")
	createBucket(t, b.client)
	a.requireRefusal("is not a secondary of this link", "replicate", bucket, "--to", "b")
	_, err = b.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	b.runSite("set", "a", "--paused=true")
	for range 2 {
		a.runSite("replicate", "--all", "--to", "b")
	}
	require.Equal(t, "true", b.getHeader("null", "x-rangestore-incomplete"))
	require.Equal(t, "PENDING", a.getHeader("null", "x-amz-replication-status"))
	b.requireRefusal("--accept-incomplete", "promote", bucket, "--force")
	a.waitForLink("the primary sees the backlog", func(link admin.LinkOutput) bool {
		return link.State == "paused" && link.PendingBytes > 20<<20 && link.LagSeconds > 0 && !link.IsComplete
	})
	a.requireRefusal("state: paused", "wait", bucket, "--timeout", "1s")
	for _, key := range []string{"before/image", "during/large", "sse-c/c"} {
		b.cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", key)
	}
	b.runSite("set", "a", "--paused=false")
	a.requireEqualSecondary(b)
	a.writeEveryKind("during/")
	a.requireEqualSecondary(b)
	require.Empty(t, b.getHeader("null", "x-rangestore-incomplete"))
	require.Equal(t, "REPLICA", b.getHeader("null", "x-amz-replication-status"))
	waitUntil(t, "the primary reports the copy", func() bool { return a.getHeader("during/empty", "x-amz-replication-status") == "COMPLETED" })
	require.Empty(t, b.listDiverged())
	link := b.getLink()
	require.Equal(t, admin.LinkOutput{Name: bucket, Peer: "a", Role: "secondary", State: "following", IsComplete: true, ResolvedTime: link.ResolvedTime}, link)

	requireErrorCode(t, "BucketNotPrimary", putObject(ctx, b.client, "key", "content"))
	for _, s := range []*testSite{a, b} {
		requireErrorCode(t, "InvalidBucketState", setVersioning(s, types.BucketVersioningStatusSuspended))
		_, err = s.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
		requireErrorCode(t, "InvalidBucketState", err)
	}
	_, err = devtest.ListChanges(ctx, b.client, bucket, nil)
	require.EqualError(t, err, "409 FeedNotEnabled")
	b.requireRefusal("unlink its primary", "unlink", bucket)
	b.requireRefusal("has not been demoted", "promote", bucket, "--timeout", "1s")

	for epoch, primary, secondary := 1, a, b; epoch <= 2; epoch, primary, secondary = epoch+1, secondary, primary {
		upload, err := primary.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("open")})
		require.NoError(t, err)
		primary.putVersion("manifest", 30)
		consumedETag := new(primary.getHeader("manifest", "ETag"))
		last := primary.putVersion("manifest", 31, func(input *s3.PutObjectInput) { input.IfMatch = consumedETag })
		primary.runSite("demote", bucket)
		_, err = primary.client.UploadPart(ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: new("open"), UploadId: upload.UploadId,
			PartNumber: new(int32(1)), Body: strings.NewReader("part")})
		requireErrorCode(t, "BucketNotPrimary", err)
		primary.requireRefusal("was the last primary", "promote", bucket)
		for range 2 {
			require.Equal(t, promotionOutput{Epoch: epoch}, secondary.promoteBucket())
		}
		secondary.deleteVersion("manifest", last)
		_, err = secondary.client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("manifest"), IfMatch: consumedETag})
		requireErrorCode(t, "PreconditionFailed", err)
		require.Greater(t, *secondary.putVersion("before/empty", 1), *last)
		secondary.writeEveryKind(fmt.Sprint("epoch-", epoch, "/"))
		secondary.requireEqualSecondary(primary)
	}
	require.NotContains(t, readLogs(t, b.cluster.Nodes), `"level":"ERROR"`)
}

func TestSiteKeepsLockedVersionsAndFailsBack(t *testing.T) {
	a, b := startSites(t, devtest.Options{ChangeSettings: withoutReclaimDelay})
	ctx := t.Context()
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	// A version that both the first scan and the feed name can be fetched twice, and the test counts the received bytes.
	a.runSite("wait", bucket)
	governed := a.putVersion("governed", 10, withRetention(types.ObjectLockModeGovernance, time.Hour))
	shortened := a.putVersion("shortened", 10, withRetention(types.ObjectLockModeGovernance, time.Hour))
	delayed := a.putVersion("delayed", 10)
	a.requireEqualSecondary(b)

	b.runSite("set", "a", "--delete-delay", "1h")
	a.deleteVersion("governed", governed)
	a.deleteVersion("delayed", delayed)
	_, err := a.client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: new(bucket), Key: new("shortened"), BypassGovernanceRetention: new(true),
		Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeGovernance, RetainUntilDate: new(time.Now().Add(time.Minute))}})
	require.NoError(t, err)
	a.runSite("wait", bucket)
	require.Equal(t, map[string]string{*governed: "removed", *delayed: "removed", *shortened: "lock"}, b.listDiverged())
	b.runSite("set", "a", "--delete-delay", "0s")
	a.waitForLink("the delayed version is removed", func(link admin.LinkOutput) bool { return link.DivergedCount == 2 })
	require.False(t, b.hasVersion("delayed", delayed))

	// The primary reclaims a version before the secondary fetches it.
	b.runSite("set", "a", "--paused=true", "--max-lag", "1s")
	a.putMultipart("transient", 2000, 2000)
	a.deleteVersion("transient", new(a.getHeader("transient", "x-amz-version-id")))
	b.waitForLink("the lag exceeds the time to reclaim", func(link admin.LinkOutput) bool { return link.LagSeconds > 3 })
	status := runJSON[admin.Status](t, b.cluster, "status")
	require.NotNil(t, findCheck(status, "site_lagging"))
	require.Equal(t, []admin.SiteSummary{{
		Peer: "a", SecondaryCount: 1, PausedCount: 1, LagSeconds: status.Sites[0].LagSeconds, PendingBytes: 4000, DivergedCount: 2, ReceivedBytes: 30,
	}}, status.Sites)
	b.runSite("set", "a", "--paused=false")
	a.runSite("wait", bucket)
	require.False(t, b.hasVersion("transient", nil))

	b.cluster.RunCommand(t, "bucket", "set", bucket, "--max-retention", "1d")
	excessive := a.putVersion("excessive", 10, withRetention(types.ObjectLockModeGovernance, 72*time.Hour))
	require.Contains(t, a.waitForBlock("maximum retention"), *excessive)
	require.NotNil(t, findCheck(runJSON[admin.Status](t, a.cluster, "status"), "site_blocked"))
	b.runSite("skip", bucket, "--key", "excessive", "--version-id", *excessive)
	a.runSite("wait", bucket)
	a.deleteVersion("excessive", excessive)
	b.cluster.RunCommand(t, "bucket", "set", bucket, "--max-retention", "default", "--quota", "1B")
	waitUntil(t, "the quota blocks the link", func() bool {
		a.putVersion("above-quota", 10)
		return strings.Contains(b.getLink().Reason, "--quota")
	})
	b.cluster.RunCommand(t, "bucket", "set", bucket, "--quota", "none")

	// An unlinked period is a gap.
	absent := a.putVersion("absent", 10)
	a.runSite("wait", bucket)
	a.runSite("unlink", bucket)
	b.waitForBlock("is not linked here")
	a.deleteVersion("absent", absent)
	unseen := a.putVersion("unseen", 10)
	a.runSite("replicate", bucket, "--to", "b")
	a.runSite("wait", bucket)
	require.True(t, b.hasVersion("unseen", unseen))
	require.Equal(t, map[string]string{*governed: "removed", *absent: "absent", *shortened: "lock"}, b.listDiverged())
	b.runSite("prune", bucket)
	waitUntil(t, "the absent version is removed", func() bool { return !b.hasVersion("absent", absent) })

	// Both sites accept writes while they cannot reach each other.
	unusedEndpoint := fmt.Sprint("http://127.0.0.1:", reservePorts(t))
	a.runSite("set", "b", "--endpoints", unusedEndpoint)
	b.runSite("set", "a", "--endpoints", unusedEndpoint)
	lostAt := time.Now()
	lost := a.putVersion("lost", 10, withRetention(types.ObjectLockModeCompliance, time.Hour))
	b.requireRefusal("--force", "promote", bucket, "--timeout", "1s")
	promotion := b.promoteBucket("--force")
	require.Equal(t, promotionOutput{Epoch: 3, DivergedCount: 2, LostSince: promotion.LostSince}, promotion)
	require.WithinRange(t, *promotion.LostSince, lostAt.Add(-testTimeout), lostAt)
	require.False(t, b.hasVersion("lost", lost))
	b.putVersion("after", 10, withRetention(types.ObjectLockModeCompliance, time.Hour))
	a.runSite("set", "b", "--endpoints", strings.Join(b.cluster.Endpoints, ","))
	a.waitForLink("the former primary is fenced", func(link admin.LinkOutput) bool { return link.Role == "fenced" })
	requireErrorCode(t, "BucketNotPrimary", putObject(ctx, a.client, "key", "content"))
	fencedStatus, err := admin.GetStatus(ctx, a.cluster.Admin.Metadata)
	require.NoError(t, err)
	require.NotNil(t, findCheck(*fencedStatus, "bucket_fenced"))
	b.runSite("set", "a", "--endpoints", strings.Join(a.cluster.Endpoints, ","))

	a.runSite("demote", bucket)
	b.runSite("wait", bucket)
	require.Equal(t, map[string]string{*lost: "absent"}, a.listDiverged())
	b.runSite("demote", bucket)
	a.requireRefusal("--accept-diverged", "promote", bucket)
	require.Equal(t, promotionOutput{Epoch: 4, DivergedCount: 1}, a.promoteBucket("--accept-diverged"))
	a.requireEqualSecondary(b)
	require.True(t, b.hasVersion("lost", lost) && a.hasVersion("governed", governed))

	// A removed peer has no access, and its bucket can be promoted and unlinked.
	a.runSite("remove", "b")
	b.waitForLink("the key is refused", func(link admin.LinkOutput) bool { return strings.Contains(link.Reason, "the site key is unknown") })
	require.Equal(t, 5, b.promoteBucket("--force").Epoch)
	b.runSite("unlink", bucket)
	require.Greater(t, *b.putVersion("lost", 1), *a.putVersion("lost", 1))
	uploads, err := b.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)
}

func (s *testSite) getReceivedBytes() int {
	return int(runJSON[admin.Status](s.T, s.cluster, "status").Sites[0].ReceivedBytes)
}

// requireReplicationCalls links the bucket through the S3 API.
func (s *testSite) requireReplicationCalls(secondary *testSite) {
	ctx, name := s.Context(), new(bucket)
	rule := types.ReplicationRule{
		ID: new("b"), Priority: new(int32(1)), Status: types.ReplicationRuleStatusEnabled, Filter: &types.ReplicationRuleFilter{},
		DeleteMarkerReplication: &types.DeleteMarkerReplication{Status: types.DeleteMarkerReplicationStatusEnabled},
		Destination:             &types.Destination{Bucket: new("arn:aws:s3:b::" + bucket)},
	}
	putRules := func(client *s3.Client, rules ...types.ReplicationRule) error {
		_, err := client.PutBucketReplication(ctx, &s3.PutBucketReplicationInput{Bucket: name,
			ReplicationConfiguration: &types.ReplicationConfiguration{Role: new(""), Rules: rules}})
		return err
	}
	createKey := func(site *testSite) *s3.Client {
		key := runJSON[map[string]any](s.T, site.cluster, "key", "create", "tenant")
		site.cluster.RunCommand(s, "key", "grant", key["access_key"].(string), "--bucket", bucket, "--actions", "read,write-bucket-config")
		return site.cluster.NewS3Client(0, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(key["access_key"].(string), key["secret_key"].(string), "")
		})
	}
	filtered, withoutMarkers, renamed, unknown := rule, rule, rule, rule
	filtered.Filter, withoutMarkers.DeleteMarkerReplication = &types.ReplicationRuleFilter{Prefix: new("images/")}, nil
	renamed.Destination, unknown.Destination = &types.Destination{Bucket: new("arn:aws:s3:b::other")}, &types.Destination{Bucket: new("arn:aws:s3:c::" + bucket)}
	for _, rules := range [][]types.ReplicationRule{{filtered}, {withoutMarkers}, {renamed}, {unknown}, {rule, rule}} {
		requireErrorCode(s.T, "InvalidRequest", putRules(s.client, rules...))
	}
	tenant := createKey(s)
	requireErrorCode(s.T, "AccessDenied", putRules(tenant, rule))
	require.NoError(s, putRules(s.client, rule))
	stored, err := s.client.GetBucketReplication(ctx, &s3.GetBucketReplicationInput{Bucket: name})
	require.NoError(s, err)
	require.Equal(s, []types.ReplicationRule{rule}, stored.ReplicationConfiguration.Rules)
	_, err = tenant.DeleteBucketReplication(ctx, &s3.DeleteBucketReplicationInput{Bucket: name})
	requireErrorCode(s.T, "AccessDenied", err)
	_, err = s.client.DeleteBucketReplication(ctx, &s3.DeleteBucketReplicationInput{Bucket: name})
	require.NoError(s, err)
	_, err = s.client.GetBucketReplication(ctx, &s3.GetBucketReplicationInput{Bucket: name})
	requireErrorCode(s.T, "ReplicationConfigurationNotFoundError", err)
	require.NoError(s, putRules(s.client, rule))

	lacksAccess := func() bool {
		return findCheck(runJSON[admin.Status](s.T, secondary.cluster, "status"), "site_no_access") != nil
	}
	waitUntil(s.T, "the secondary lacks a key", lacksAccess)
	createKey(secondary)
	waitUntil(s.T, "the secondary has a key", func() bool { return !lacksAccess() })
}

func TestSitePrefetchesOpenUploadsAndSurvivesRecoveries(t *testing.T) {
	const partSize = 100_000
	a, b := startSites(t, devtest.Options{})
	ctx, key := t.Context(), new(encryptedKeyPrefix+"image")
	createBucket(t, a.client)
	a.requireReplicationCalls(b)
	upload, err := a.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: key}, getKeyOptions(*key)...)
	require.NoError(t, err)
	parts := make([]types.CompletedPart, 4)
	uploadPart := func(number int32) {
		part, err := a.client.UploadPart(ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: key, UploadId: upload.UploadId, PartNumber: &number,
			Body: makeRandomBody(partSize)}, getKeyOptions(*key)...)
		require.NoError(t, err)
		parts[number-1] = types.CompletedPart{PartNumber: &number, ETag: part.ETag}
	}
	for number := range int32(4) {
		uploadPart(number + 1)
	}
	waitUntil(t, "the open upload is prefetched", func() bool { return b.getReceivedBytes() == 4*partSize })
	uploads, err := b.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)
	uploadPart(2)
	_, err = a.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts[:3]}}, getKeyOptions(*key)...)
	require.NoError(t, err)
	a.requireEqualSecondary(b)
	require.Equal(t, 5*partSize, b.getReceivedBytes(), "only the replaced part is fetched again")

	for _, recovered := range []*testSite{b, a} {
		a.putVersion("before", 10, withRetention(types.ObjectLockModeCompliance, time.Hour))
		a.runSite("wait", bucket)
		b.runSite("set", "a", "--paused=true")
		o := &failureFixture{T: t, cluster: recovered.cluster}
		a.putMultipart("pending", 2000, 2000)
		o.waitUntilArchived()
		eraseNodes(t, recovered.cluster, "metadata-0")
		o.runRecover()
		recovered.cluster.RunCommand(t, "range", "resume-deletions")
		recovered.cluster.WaitUntilHealthy(t)
		if recovered == b {
			require.Equal(t, "true", b.getHeader("before", "x-rangestore-incomplete"))
		}
		b.runSite("set", "a", "--paused=false")
		a.putVersion("after", 10)
		a.requireEqualSecondary(b)
		require.Empty(t, b.getHeader("before", "x-rangestore-incomplete"))
	}
}
