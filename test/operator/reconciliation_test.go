package operator

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

// beginArchiveLag copies the archive. The returned function sets it back to that copy, and erases the named nodes.
func (o *failureFixture) beginArchiveLag() (eraseWithLag func(names ...string)) {
	var holderNames []string
	for _, node := range o.cluster.Nodes {
		if node.Role == "storage" {
			holderNames = append(holderNames, node.Name)
		}
	}
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(o.cluster.GetNode(holderNames[0]).DataDirectory), "*", "*", "*.archive"))
		require.NoError(o, err)
		require.NotEmpty(o, paths)
		return paths
	}
	o.waitUntilArchived()
	killNodes(o.cluster, holderNames...)
	contents := map[string][]byte{}
	for _, path := range listFiles() {
		contents[path] = readFile(o.T, path)
	}
	startNodes(o.T, o.cluster, holderNames...)
	o.cluster.WaitUntilHealthy(o.T)
	return func(names ...string) {
		killNodes(o.cluster, slices.Concat(names, holderNames)...)
		for _, path := range listFiles() {
			require.NoError(o, os.Remove(path))
		}
		for path, content := range contents {
			require.NoError(o, os.WriteFile(path, content, 0o600))
		}
		eraseNodes(o.T, o.cluster, names...)
		startNodes(o.T, o.cluster, slices.DeleteFunc(holderNames, func(name string) bool { return slices.Contains(names, name) })...)
	}
}

func (o *failureFixture) hasCheck(code string) bool {
	return strings.Contains(string(o.cluster.RunCommand(o.T, "status", "--json")), `"`+code+`"`)
}

func TestRecoveryWithALongLagHoldsDeletionsAndKeepsLostBytes(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{StorageNodeCount: 5,
		ChangeSettings: func(settings *pb.Settings) { settings.CommitFloorUs = (10 * time.Second).Microseconds() }})
	putVersion := func(content string) *string {
		output, err := o.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("key"), Body: strings.NewReader(content)})
		require.NoError(t, err)
		return output.VersionId
	}
	heldID, lostContent := putVersion("held"), strings.Repeat("lost", 10_000)
	eraseWithLag := o.beginArchiveLag()
	_, err := o.client.PutObjectLegalHold(t.Context(), &s3.PutObjectLegalHoldInput{Bucket: new(bucket), Key: new("key"), VersionId: heldID,
		LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn}})
	require.NoError(t, err)
	lostID := putVersion(lostContent)
	o.cluster.RunCommand(t, "node", "decommission", "storage-4")
	eraseWithLag(append(slices.Clone(metadataNames), "storage-0")...)

	require.NotZero(t, o.runRecover("--accept-loss").HeldRangeCount)
	requireObject(t, o.client, "old", "old")
	requireObject(t, o.client, "key", "held")
	require.Greater(t, *putVersion("new"), *lostID)
	deletion := &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key"), VersionId: heldID}
	_, err = o.client.DeleteObject(t.Context(), deletion)
	require.ErrorContains(t, err, "rangestore range resume-deletions")
	o.cluster.WaitUntilHealthy(t)
	waitUntil(t, "the lost write is quarantined", func() bool {
		return runJSON[admin.Status](t, o.cluster, "status").Volumes.QuarantinedBytes >= int64(len(lostContent))
	})

	requireFailure(t, "run `rangestore range resume-deletions` first", "range", "end-quarantine", "--accept-loss", "--dir", o.cluster.Directory)

	o.runLastCommand("deletions_held")
	_, err = o.client.DeleteObject(t.Context(), deletion)
	require.NoError(t, err)
	require.Regexp(t, `"msg":"deletions resumed".*"log":"audit"`, readLogs(t, o.cluster.Nodes))
	waitUntil(t, "status shows no hold", func() bool { return !o.hasCheck("deletions_held") })

	require.NotZero(t, runJSON[admin.Status](t, o.cluster, "status").Volumes.QuarantinedBytes)
	require.NotZero(t, runJSON[map[string]int](t, o.cluster, "range", "end-quarantine", "--accept-loss")["range_count"])
	require.Regexp(t, `"msg":"quarantine ended".*"log":"audit"`, readLogs(t, o.cluster.Nodes))
	waitUntil(t, "the lost write is swept", func() bool {
		return runJSON[admin.Status](t, o.cluster, "status").Volumes.QuarantinedBytes == 0
	})
	requireObject(t, o.client, "old", "old")
	requireObject(t, o.client, "key", "new")
}

// The object ranges are current, but the volume records or the bucket records are from before their objects were written.
func TestSurvivingObjectsStayReadableAfterALongLag(t *testing.T) {
	t.Parallel()
	for _, erasedContent := range []string{"(volume records)", "(system records)"} {
		t.Run(erasedContent, func(t *testing.T) {
			o := startFailureFixtureWithOptions(t, devtest.Options{MetadataNodeCount: 6, StorageNodeCount: 8})
			eraseWithLag := o.beginArchiveLag()
			contents := map[string]string{"copied": "small", "coded": strings.Repeat("large", 1<<17)}
			for index := range 8 {
				name := fmt.Sprint("late-", index)
				_, err := o.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
				require.NoError(t, err)
				for key, content := range contents {
					_, err := o.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &name, Key: &key, Body: strings.NewReader(content)})
					require.NoError(t, err)
				}
			}
			ranges := runJSON[[]admin.Range](t, o.cluster, "range", "list")
			erased := ranges[slices.IndexFunc(ranges, func(listed admin.Range) bool { return listed.Content == erasedContent })].Replicas
			survivorCount := 0
			for index := range 8 {
				replicas := runJSON[[]admin.Range](t, o.cluster, "range", "list", "--bucket", fmt.Sprint("late-", index))[0].Replicas
				if slices.ContainsFunc(replicas, func(name string) bool { return !slices.Contains(erased, name) }) {
					survivorCount++
				}
			}
			require.NotZero(t, survivorCount)
			eraseWithLag(append(erased, "storage-0")...)

			findings := strings.Join(o.runRecover("--accept-loss").Findings, "\n")
			listed, err := o.client.ListBuckets(t.Context(), &s3.ListBucketsInput{})
			require.NoError(t, err)
			readCount := 0
			for _, entry := range listed.Buckets {
				objects, err := o.client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: entry.Name, Prefix: new("co")})
				require.NoError(t, err)
				for _, stored := range objects.Contents {
					response, err := o.client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: entry.Name, Key: stored.Key})
					require.NoError(t, err)
					content, err := io.ReadAll(response.Body)
					require.NoError(t, err)
					require.Equal(t, contents[*stored.Key], string(content))
					require.Equal(t, erasedContent == "(system records)", strings.Contains(findings, *entry.Name), findings)
					readCount++
				}
			}
			require.Equal(t, survivorCount*len(contents), readCount)
			o.putObject("after")
			o.cluster.WaitUntilHealthy(t)
		})
	}
}
