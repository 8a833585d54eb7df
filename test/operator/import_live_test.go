package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// startMinIO returns a client of a new server with one drive. It skips the test without the program, unless CI=true.
func startMinIO(t *testing.T) *s3.Client {
	const accessKey, secretKey = "source-user", "source-password"
	program, directory, port := devtest.FindProgram(t, "minio"), t.TempDir(), reservePorts(t)
	address := fmt.Sprint("127.0.0.1:", port)
	server := exec.CommandContext(t.Context(), program, "server", "--quiet", "--address", address, "--console-address", fmt.Sprint("127.0.0.1:", port+1),
		"--certs-dir", filepath.Join(directory, "certs"), filepath.Join(directory, "drive"))
	// MINIO_CI_CD permits a drive on the root file system.
	server.Env = []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=1",
	}
	server.Stderr = os.Stderr
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + address), UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
		HTTPClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}},
	})
	waitUntil(t, "MinIO answers", func() bool {
		_, err := client.ListBuckets(t.Context(), nil, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		return err == nil
	})
	return client
}

// sourceWriter changes the keys with one prefix. It never weakens a lock, and removes only versions that have never had one.
type sourceWriter struct {
	client   *s3.Client
	random   *rand.Rand
	prefix   string
	versions []*writtenVersion
}

type writtenVersion struct {
	key, id                  string
	isDeleteMarker, isLocked bool
	retainUntil              time.Time
}

func (w *sourceWriter) chooseKey() string {
	return fmt.Sprintf("%s/%s%02d", w.prefix, []string{"image-", "a b+c%20/", "größe&<"}[w.random.IntN(3)], w.random.IntN(15))
}

func (w *sourceWriter) putVersion(ctx context.Context) error {
	written := &writtenVersion{key: w.chooseKey(), retainUntil: time.Now().Add(time.Hour).Truncate(time.Second)}
	input := &s3.PutObjectInput{
		Bucket: new(sourceBucket), Key: &written.key, Body: makeRandomBody(w.random.IntN(4000)), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		ContentType: new("application/x-manifest"), Metadata: map[string]string{"host": w.prefix},
	}
	switch w.random.IntN(4) {
	case 0:
		input.ObjectLockMode, input.ObjectLockRetainUntilDate, written.isLocked = types.ObjectLockModeCompliance, new(written.retainUntil), true
	case 1:
		input.Tagging = new("night=first")
	}
	output, err := w.client.PutObject(ctx, input)
	if err == nil {
		written.id, w.versions = *output.VersionId, append(w.versions, written)
	}
	return err
}

func (w *sourceWriter) putMultipart(ctx context.Context) error {
	key := new(w.chooseKey())
	created, err := w.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: new(sourceBucket), Key: key, ContentType: new("image/raw"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, Tagging: new("kind=image"),
		ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour).Truncate(time.Second)),
	})
	if err != nil {
		return err
	}
	completed := &types.CompletedMultipartUpload{}
	for index, size := range []int{5<<20 + w.random.IntN(1000), 1 + w.random.IntN(1000)} {
		number := new(int32(index + 1))
		part, err := w.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: new(sourceBucket), Key: key, UploadId: created.UploadId, PartNumber: number, Body: makeRandomBody(size), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		if err != nil {
			return err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
	}
	_, err = w.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(sourceBucket), Key: key, UploadId: created.UploadId, MultipartUpload: completed})
	return err
}

func (w *sourceWriter) changeBucket(ctx context.Context) (err error) {
	if len(w.versions) == 0 {
		return w.putVersion(ctx)
	}
	index, name := w.random.IntN(len(w.versions)), new(sourceBucket)
	switch chosen, action := w.versions[index], w.random.IntN(12); {
	case action == 0:
		marker := &writtenVersion{key: w.chooseKey(), isDeleteMarker: true}
		var output *s3.DeleteObjectOutput
		if output, err = w.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: &marker.key}); err == nil && output.VersionId != nil {
			marker.id, w.versions = *output.VersionId, append(w.versions, marker)
		}
	case action == 1 && !chosen.isLocked:
		w.versions = slices.Delete(w.versions, index, index+1)
		_, err = w.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: &chosen.key, VersionId: &chosen.id})
	case action == 2 && !chosen.isDeleteMarker:
		_, err = w.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: name, Key: &chosen.key, VersionId: &chosen.id, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("night"), Value: new(fmt.Sprint(w.random.Int()))}}},
		})
	case action == 3 && !chosen.isDeleteMarker:
		chosen.isLocked, chosen.retainUntil = true, chosen.retainUntil.Add(time.Hour)
		_, err = w.client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{
			Bucket: name, Key: &chosen.key, VersionId: &chosen.id,
			Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: &chosen.retainUntil},
		})
	case action == 4 && !chosen.isDeleteMarker:
		chosen.isLocked = true
		_, err = w.client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
			Bucket: name, Key: &chosen.key, VersionId: &chosen.id, LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
		})
	default:
		err = w.putVersion(ctx)
	}
	return err
}

// startSourceWriters returns once the source has more than one page of versions. It changes until stopWriters returns.
func startSourceWriters(t *testing.T, client *s3.Client) (stopWriters func()) {
	const writerCount, initialChangeCount = 4, 450
	var filling, changing errgroup.Group
	var isStopped atomic.Bool
	writers := make([]*sourceWriter, writerCount)
	for index := range writers {
		w := &sourceWriter{client: client, random: rand.New(rand.NewPCG(1, uint64(index))), prefix: fmt.Sprint("host-", index)}
		writers[index] = w
		filling.Go(func() (err error) {
			for count := 0; count < initialChangeCount && err == nil; count++ {
				if err = w.changeBucket(t.Context()); err == nil && count == initialChangeCount/2 {
					err = w.putMultipart(t.Context())
				}
			}
			return err
		})
	}
	require.NoError(t, filling.Wait())
	for _, w := range writers {
		changing.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); time.Sleep(100 * time.Millisecond) {
				err = w.changeBucket(t.Context())
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(t, changing.Wait())
		require.NoError(t, writers[0].putMultipart(t.Context()))
	}
}

// restartNodes kills the controller and a storage node, and starts them again.
func (i *importTarget) restartNodes(storageNodeIndex int) {
	var controller string
	waitUntil(i.T, "the cluster has a controller", func() bool {
		if status, err := admin.GetStatus(i.Context(), i.cluster.Admin.Metadata); err == nil {
			controller = status.Controller
		}
		return controller != ""
	})
	storageNode := i.cluster.Nodes[len(i.cluster.Nodes)-1-storageNodeIndex]
	i.cluster.GetNode(controller).Kill()
	storageNode.Kill()
	require.NoError(i, i.cluster.GetNode(controller).Start())
	require.NoError(i, storageNode.Start())
}

// checkLiveImport imports a versioned, locked bucket while it changes and nodes are killed.
func checkLiveImport(t *testing.T, source *s3.Client) {
	_, err := source.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(sourceBucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	target := startImportTarget(t, devtest.Options{})
	stopWriters := startSourceWriters(t, source)
	options := source.Options()
	key, err := options.Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	credentialsPath := writeCredentials(t, map[string]string{"access_key": key.AccessKeyID, "secret_key": key.SecretAccessKey})
	endpoint := serveReadOnly(t, makeProxy(t, *options.BaseEndpoint))
	// The limit makes the first pass last until the nodes have been killed.
	target.runImport("start", makeStartFlags(endpoint, credentialsPath, "--region", options.Region, "--bandwidth", "2MiB")...)
	requireErrorCode(t, "BucketNotPrimary", putObject(t.Context(), target.cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 }), "early", ""))
	target.waitForImport("bytes arrive", func(output admin.ImportOutput) bool { return output.ReceivedBytes > 0 })
	target.restartNodes(0)
	target.runImport("set", "--bandwidth", "none")
	target.waitForImport("versions arrive", func(output admin.ImportOutput) bool { return output.VersionCount > 0 })
	target.restartNodes(1)
	require.Zero(t, target.waitForPass().SkippedCount)

	stopWriters()
	retention := &types.DefaultRetention{Mode: types.ObjectLockRetentionModeGovernance, Days: new(int32(3))}
	_, err = source.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: new(sourceBucket), ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: &types.ObjectLockRule{DefaultRetention: retention}},
	})
	require.NoError(t, err)
	finish := startProcess(t, target.makeArguments("finish")...)
	target.waitForImport("the final pass has begun", func(output admin.ImportOutput) bool { return output.IsFinishing || output.IsComplete })
	target.restartNodes(2)
	finish.requireSuccess(t)
	target.restartNodes(3)
	finished := target.waitForState("finished", "")
	target.cluster.WaitUntilHealthy(t)

	expected := describeHistory(t, source, sourceBucket)
	require.Greater(t, len(expected), 1000)
	require.Equal(t, expected, describeHistory(t, target.client, bucket))
	require.EqualValues(t, []int64{int64(len(expected)), int64(len(expected)), 0}, []int64{finished.VersionCount, int64(finished.RereadCount), int64(finished.SkippedCount)})
	lock, err := target.client.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Equal(t, retention, lock.ObjectLockConfiguration.Rule.DefaultRetention)
	target.checkWritesAfterImport(listHistory(t, source, sourceBucket), expected)
}

// checkWritesAfterImport takes the history of the source, and its description.
func (i *importTarget) checkWritesAfterImport(history []importscan.Version, lines []string) {
	locked := history[slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, "lock COMPLIANCE") })]
	_, err := i.client.DeleteObject(i.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &locked.Key, VersionId: &locked.ID})
	requireErrorCode(i.T, "AccessDenied", err)

	index := 0
	for history[index].IsDeleteMarker || index > 0 && history[index-1].Key == history[index].Key {
		index++
	}
	current := history[index]
	replace := func() error {
		_, err := i.client.PutObject(i.Context(), &s3.PutObjectInput{
			Bucket: new(bucket), Key: &current.Key, Body: strings.NewReader("new"), IfMatch: new(`"` + current.ETag + `"`), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		return err
	}
	require.NoError(i, replace())
	requireObject(i.T, i.client, current.Key, "new")
	requireErrorCode(i.T, "PreconditionFailed", replace())
	require.Equal(i, current, listHistory(i.T, i.client, bucket)[index+1])
}

func TestImportFromMinIO(t *testing.T) {
	t.Parallel()
	checkLiveImport(t, startMinIO(t))
}

func TestImportFromRangestore(t *testing.T) {
	t.Parallel()
	checkLiveImport(t, devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3}).NewS3Client(0))
}
