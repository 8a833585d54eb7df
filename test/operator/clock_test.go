package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const (
	clockOffsetVariable = "RANGESTORE_TEST_CLOCK_OFFSET_FILE"

	sevenYears = 2557 * 24 * time.Hour
	tenYears   = 3650 * 24 * time.Hour
	// samplePropagation covers a time sample and the heartbeat that distributes it.
	samplePropagation = 3 * time.Second
)

// clockCluster has one clock offset for all nodes. The test's own clock is correct.
type clockCluster struct {
	*devtest.Cluster
	t          *testing.T
	offsetFile string
}

func startClockCluster(t *testing.T) *clockCluster {
	c := &clockCluster{t: t, offsetFile: filepath.Join(t.TempDir(), "offset")}
	c.Cluster = devtest.Start(t, devtest.Options{StorageNodeCount: 3,
		Environment: []string{clockOffsetVariable + "=" + c.offsetFile}})
	createBucket(t, c.connectClient())
	return c
}

func (c *clockCluster) setClocks(offset time.Duration) {
	require.NoError(c.t, os.WriteFile(c.offsetFile, []byte(offset.String()), 0o600))
	time.Sleep(samplePropagation)
}

func (c *clockCluster) restartWithClocks(offset time.Duration) {
	for _, node := range c.Nodes {
		node.Kill()
	}
	require.NoError(c.t, os.WriteFile(c.offsetFile, []byte(offset.String()), 0o600))
	for _, node := range c.Nodes {
		require.NoError(c.t, node.Start())
	}
	c.WaitUntilHealthy(c.t)
}

func (c *clockCluster) newClient(offset time.Duration) *s3.Client {
	return c.NewS3Client(0, func(options *s3.Options) {
		options.HTTPSignerV4 = offsetSigner{v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }), offset}
	})
}

// connectClient returns a client that signs with the cluster's time, as SDKs do after RequestTimeTooSkewed.
func (c *clockCluster) connectClient() (client *s3.Client) {
	waitUntil(c.t, "the cluster accepts a signing time", func() bool {
		for _, offset := range []time.Duration{0, sevenYears, tenYears} {
			client = c.newClient(offset)
			if _, err := client.ListBuckets(c.t.Context(), &s3.ListBucketsInput{}, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} }); err == nil {
				return true
			}
		}
		return false
	})
	return client
}

func (c *clockCluster) putLockedVersion(duration time.Duration) (versionID *string) {
	output, err := c.connectClient().PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("image"), Body: strings.NewReader("image"),
		ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().Add(duration))})
	require.NoError(c.t, err)
	return output.VersionId
}

func (c *clockCluster) deleteVersion(versionID *string) error {
	_, err := c.connectClient().DeleteObject(c.t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("image"), VersionId: versionID})
	return err
}

// putManifest returns the LastModified of the new version.
func (c *clockCluster) putManifest(content string) *time.Time {
	client := c.connectClient()
	require.NoError(c.t, putObject(c.t.Context(), client, "manifest", content))
	output, err := client.HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("manifest")})
	require.NoError(c.t, err)
	return output.LastModified
}

func (c *clockCluster) requireModifiedSince(key string, date *time.Time) {
	client := c.connectClient()
	_, err := client.HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, IfModifiedSince: date})
	assert.NoError(c.t, err, "If-Modified-Since %v", date)
	_, err = client.HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, IfUnmodifiedSince: date})
	require.ErrorContains(c.t, err, "412", "If-Unmodified-Since %v", date)
}

func (c *clockCluster) hasCheck(code string) bool {
	return findCheck(runJSON[admin.Status](c.t, c.Cluster, "status"), code) != nil
}

func TestClockStepsAreInvisibleToClients(t *testing.T) {
	t.Parallel()
	c := startClockCluster(t)
	t.Run("a new lock keeps its duration", func(t *testing.T) {
		c.t = t
		c.setClocks(sevenYears)
		versionID := c.putLockedVersion(sevenYears + 3*time.Second)
		time.Sleep(3*time.Second + samplePropagation)
		require.ErrorContains(t, c.deleteVersion(versionID), "protected by object lock")
	})
	t.Run("a lock that ends before the time of the clocks is accepted", func(t *testing.T) {
		c.t = t
		c.setClocks(tenYears)
		c.putLockedVersion(sevenYears)
		output, err := c.newClient(0).HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: new(bucket)})
		require.NoError(t, err)
		date, _ := middleware.GetServerTime(output.ResultMetadata)
		require.WithinDuration(t, time.Now(), date, time.Minute)
		require.True(t, c.hasCheck("clock_skew"))
	})
	t.Run("LastModified is not frozen", func(t *testing.T) {
		c.t = t
		c.setClocks(tenYears)
		c.putManifest("generation 1")
		c.setClocks(0)
		cached := c.putManifest("generation 2")
		time.Sleep(samplePropagation)
		latest := c.putManifest("generation 3")
		c.requireModifiedSince("manifest", cached)
		require.WithinDuration(t, time.Now(), *latest, time.Minute)
	})
}

func TestRestartWithWrongClocks(t *testing.T) {
	t.Parallel()
	c := startClockCluster(t)
	c.restartWithClocks(0)
	shortLock := c.putLockedVersion(5 * time.Second)
	require.False(t, c.hasCheck("clock_unverified"))
	waitUntil(t, "a short lock expires after an ordinary restart", func() bool { return c.deleteVersion(shortLock) == nil })

	oldLock := c.putLockedVersion(time.Hour)
	c.restartWithClocks(tenYears)
	require.True(t, c.hasCheck("clock_unverified"))
	newLocks := []*string{c.putLockedVersion(sevenYears), c.putLockedVersion(tenYears + time.Second)}
	toldDate := c.putManifest("generation 1")
	requireFailure(t, "no majority is within", "clock", "confirm", "--dir", c.Directory)

	for _, offset := range []time.Duration{tenYears, 0} {
		c.setClocks(offset)
		c.RunCommand(t, "clock", "confirm", "--time", time.Now().Add(offset).Format(time.RFC3339))
		for _, versionID := range append(newLocks, oldLock) {
			require.ErrorContains(t, c.deleteVersion(versionID), "protected by object lock", "confirmed offset %v", offset)
		}
	}
	require.False(t, c.hasCheck("clock_unverified") || c.hasCheck("clock_skew"))
	require.Regexp(t, `"msg":"clock confirmed".*"log":"audit"`, readLogs(t, c.Nodes))

	cached := c.putManifest("generation 2")
	time.Sleep(samplePropagation)
	c.putManifest("generation 3")
	c.requireModifiedSince("manifest", cached)
	require.NoError(t, putObject(t.Context(), c.connectClient(), "created later", "content"))
	c.requireModifiedSince("created later", toldDate)
}
