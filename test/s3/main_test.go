// Package s3_test tests the S3 API of a multi-process cluster through aws-sdk-go-v2.
package s3_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// minPartSize is that of a devtest cluster.
const minPartSize = 1 << 10

var (
	// sharedCluster serves every test that kills no node.
	sharedCluster *devtest.Cluster
	bucketCount   atomic.Int64
)

func TestMain(m *testing.M) {
	var err error
	if sharedCluster, err = devtest.StartShared(devtest.Options{}); err != nil {
		log.Fatal(err)
	}
	defer sharedCluster.Close()
	m.Run()
}

// fixture is one bucket. Writes go through one gateway and reads through another, and neither
// client retries, so every test also checks that an acknowledgment is visible everywhere at once.
type fixture struct {
	*testing.T
	ctx            context.Context
	cluster        *devtest.Cluster
	writer, reader *s3.Client
	bucket         *string
}

type bucketKind int

const (
	unversionedBucket bucketKind = iota
	versionedBucket
	lockedBucket
)

func disableRetries(options *s3.Options) {
	options.Retryer = aws.NopRetryer{}
	options.DisableLogOutputChecksumValidationSkipped = true
}

// newFixture makes the test parallel, and creates a bucket in the shared cluster.
func newFixture(t *testing.T, kind bucketKind) *fixture {
	t.Parallel()
	return newFixtureIn(t, sharedCluster, kind)
}

func newFixtureIn(t *testing.T, cluster *devtest.Cluster, kind bucketKind) *fixture {
	index := int(bucketCount.Add(1))
	f := &fixture{
		T: t, ctx: t.Context(), cluster: cluster, bucket: new(fmt.Sprintf("bucket-%d", index)),
		writer: cluster.NewS3Client(index, disableRetries), reader: cluster.NewS3Client(index+1, disableRetries),
	}
	f.requireSuccess(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket, ObjectLockEnabledForBucket: new(kind == lockedBucket)}))
	if kind == versionedBucket {
		f.setVersioning(types.BucketVersioningStatusEnabled)
	}
	return f
}

// requireSuccess takes the results of an SDK call.
func (f *fixture) requireSuccess(_ any, err error) {
	f.Helper()
	require.NoError(f, err)
}

// expectError returns a function that takes the results of an SDK call, requires the error, and
// returns the response headers.
func (f *fixture) expectError(status int, code string) func(any, error) http.Header {
	return func(_ any, err error) http.Header {
		f.Helper()
		require.Equal(f, fmt.Sprint(status, " ", code), describeError(err), "error: %v", err)
		response, _ := errors.AsType[*smithyhttp.ResponseError](err)
		return response.Response.Header
	}
}

// describeError returns the status and code of err, such as "404 NoSuchKey", or "" for nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	coded, hasCode := errors.AsType[smithy.APIError](err)
	if !hasResponse || !hasCode {
		return err.Error()
	}
	return fmt.Sprint(response.HTTPStatusCode(), " ", coded.ErrorCode())
}

func withHeader(name, value string) func(*s3.Options) {
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value))
}

func withToken(token string) func(*s3.Options) { return withHeader("X-Amz-Client-Token", token) }

func generateBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}

func computeETag(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) }

// runConcurrently calls action with each index below count.
func (f *fixture) runConcurrently(count int, action func(index int) error) {
	f.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for index := range count {
		group.Go(func() error { return action(index) })
	}
	require.NoError(f, group.Wait())
}

func (f *fixture) setVersioning(status types.BucketVersioningStatus) {
	f.Helper()
	f.requireSuccess(f.reader.PutBucketVersioning(f.ctx, &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	}))
}

func (f *fixture) splitRange(key string) {
	f.Helper()
	f.cluster.RunCommand(f, "range", "split", "--bucket", *f.bucket, "--key", key)
}

func (f *fixture) makePut(key, content string) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: strings.NewReader(content)}
}

func (f *fixture) putObject(key, content string) *s3.PutObjectOutput {
	f.Helper()
	output, err := f.writer.PutObject(f.ctx, f.makePut(key, content))
	require.NoError(f, err)
	return output
}

func (f *fixture) deleteObject(key string, versionID *string) *s3.DeleteObjectOutput {
	f.Helper()
	output, err := f.writer.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key, VersionId: versionID})
	require.NoError(f, err)
	return output
}

func (f *fixture) headObject(key string) *s3.HeadObjectOutput {
	f.Helper()
	output, err := f.reader.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(f, err)
	return output
}

func (f *fixture) makeGet(key string, versionID *string) *s3.GetObjectInput {
	return &s3.GetObjectInput{Bucket: f.bucket, Key: &key, VersionId: versionID, ChecksumMode: types.ChecksumModeEnabled}
}

// readObject lets the SDK validate any checksum in the response.
func readObject(ctx context.Context, client *s3.Client, input *s3.GetObjectInput) (*s3.GetObjectOutput, []byte, error) {
	output, err := client.GetObject(ctx, input)
	if err != nil {
		return nil, nil, err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	return output, content, err
}

func (f *fixture) requireBytes(input *s3.GetObjectInput, expected []byte) *s3.GetObjectOutput {
	f.Helper()
	output, content, err := readObject(f.ctx, f.reader, input)
	require.NoError(f, err)
	require.True(f, bytes.Equal(expected, content), "key %q: expected %d bytes %.40q, read %d bytes %.40q",
		*input.Key, len(expected), expected, len(content), content)
	return output
}

func (f *fixture) requireContent(key string, versionID *string, expected string) *s3.GetObjectOutput {
	f.Helper()
	return f.requireBytes(f.makeGet(key, versionID), []byte(expected))
}

// listVersionIDs returns the IDs of the first page of versions, and separately of delete markers.
func (f *fixture) listVersionIDs() (versionIDs, markerIDs []string) {
	f.Helper()
	page, err := f.reader.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket})
	require.NoError(f, err)
	for _, version := range page.Versions {
		versionIDs = append(versionIDs, *version.VersionId)
	}
	for _, marker := range page.DeleteMarkers {
		markerIDs = append(markerIDs, *marker.VersionId)
	}
	return versionIDs, markerIDs
}

func (f *fixture) requireEntryCounts(versionCount, markerCount int) {
	f.Helper()
	versionIDs, markerIDs := f.listVersionIDs()
	require.Len(f, versionIDs, versionCount)
	require.Len(f, markerIDs, markerCount)
}

// uploadParts creates an upload with parts 1 to len(parts), and returns the request that completes it.
func (f *fixture) uploadParts(create *s3.CreateMultipartUploadInput, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	f.Helper()
	create.Bucket = f.bucket
	upload, err := f.writer.CreateMultipartUpload(f.ctx, create)
	require.NoError(f, err)
	completed := make([]types.CompletedPart, len(parts))
	f.runConcurrently(len(parts), func(index int) error {
		number := new(int32(index + 1))
		part, err := []*s3.Client{f.writer, f.reader}[index%2].UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: create.Key, UploadId: upload.UploadId, PartNumber: number,
			Body: bytes.NewReader(parts[index]), ChecksumAlgorithm: create.ChecksumAlgorithm,
		})
		if err == nil {
			completed[index] = types.CompletedPart{
				PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumCRC32C: part.ChecksumCRC32C,
				ChecksumCRC64NVME: part.ChecksumCRC64NVME, ChecksumSHA1: part.ChecksumSHA1, ChecksumSHA256: part.ChecksumSHA256,
			}
		}
		return err
	})
	return &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: create.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: completed},
	}
}

func (f *fixture) openUpload(key string, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	f.Helper()
	return f.uploadParts(&s3.CreateMultipartUploadInput{Key: &key}, parts...)
}

func (f *fixture) completeUpload(input *s3.CompleteMultipartUploadInput, options ...func(*s3.Options)) *s3.CompleteMultipartUploadOutput {
	f.Helper()
	output, err := f.writer.CompleteMultipartUpload(f.ctx, input, options...)
	require.NoError(f, err)
	return output
}

func makeAbort(upload *s3.CompleteMultipartUploadInput) *s3.AbortMultipartUploadInput {
	return &s3.AbortMultipartUploadInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId}
}
