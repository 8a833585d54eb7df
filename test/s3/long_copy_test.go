package s3_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/test/seededbug"
)

func signalOtherStorageNodes(cluster *devtest.Cluster, signal syscall.Signal) {
	cluster.GetNode("storage-1").SendSignal(signal)
	cluster.GetNode("storage-2").SendSignal(signal)
}

// The other storage nodes are paused for 4 s, so no copy can end earlier.
func TestLongCopyHasItsVersionIDAndErrorStatus(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	f, client := newFixtureIn(t, cluster, versionedBucket), cluster.NewS3Client(0, disableRetries)
	content := generateBytes(1, object.ChunkSize+1)
	source, err := client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("source"), Body: bytes.NewReader(content)})
	require.NoError(t, err)
	defer signalOtherStorageNodes(cluster, syscall.SIGCONT)
	delayCopy := func(sendCopy, beforeResume func()) {
		signalOtherStorageNodes(cluster, syscall.SIGSTOP)
		var copying sync.WaitGroup
		copying.Go(sendCopy)
		time.Sleep(4 * time.Second)
		beforeResume()
		signalOtherStorageNodes(cluster, syscall.SIGCONT)
		copying.Wait()
	}

	input := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/source")}
	var first *s3.CopyObjectOutput
	delayCopy(func() { first, err = client.CopyObject(f.ctx, input, withToken("copy")) }, func() {})
	require.NoError(t, err)
	require.Equal(t, computeETag(content), aws.ToString(first.CopyObjectResult.ETag))
	require.Equal(t, source.VersionId, first.CopySourceVersionId)
	retry, err := client.CopyObject(f.ctx, input, withToken("copy"))
	require.NoError(t, err)
	require.Equal(t, retry.VersionId, f.requireBytes(f.makeGet("copy", nil), content).VersionId)
	require.Equal(t, retry.VersionId, first.VersionId)
	f.requireEntryCounts(2, 0)

	upload := f.openUpload("aborted")
	partInput := &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: input.CopySource,
	}
	var partResult *s3.UploadPartCopyOutput
	delayCopy(func() { partResult, err = client.UploadPartCopy(f.ctx, partInput) }, func() {
		f.requireSuccess(client.AbortMultipartUpload(f.ctx, makeAbort(upload)))
	})
	f.expectError(404, "NoSuchUpload")(partResult, err)
}

// headerHook calls onHeader between the header and the body of each response.
type headerHook struct{ onHeader func(*http.Response) }

func (h headerHook) Do(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		h.onHeader(response)
	}
	return response, err
}

// The gateway is built with a keepAliveDelay of 1 s. The other storage nodes are paused until the header has arrived, so no copy can
// end before it.
func TestLongCopySendsItsHeaderEarly(t *testing.T) {
	executable := seededbug.BuildExecutable(t, "../../internal/s3api/keep_alive.go", "25 * time.Second", "time.Second")
	// With the default minimum no upload is delegated. A delegated one could not be recalled from the stopped nodes.
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3,
		ChangeSettings: func(settings *pb.Settings) { settings.MinPartSize = systemstate.GetDefaultSettings().MinPartSize }})
	gatewayNode := cluster.GetNode("storage-0")
	gatewayNode.Kill()
	gatewayNode.Arguments[0] = executable
	require.NoError(t, gatewayNode.Start())
	require.NoError(t, gatewayNode.WaitUntilReady(t.Context()))
	cluster.WaitUntilHealthy(t)
	f, client := newFixtureIn(t, cluster, versionedBucket), cluster.NewS3Client(0, disableRetries)
	content := generateBytes(1, object.ChunkSize+1)
	source, err := client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("source"), Body: bytes.NewReader(content)})
	require.NoError(t, err)
	defer signalOtherStorageNodes(cluster, syscall.SIGCONT)
	delayCopy := func(beforeResume func()) func(*s3.Options) {
		signalOtherStorageNodes(cluster, syscall.SIGSTOP)
		return func(options *s3.Options) {
			options.HTTPClient = headerHook{func(response *http.Response) {
				require.Equal(t, http.StatusOK, response.StatusCode)
				beforeResume()
				signalOtherStorageNodes(cluster, syscall.SIGCONT)
			}}
		}
	}

	input := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/source?versionId=" + *source.VersionId)}
	first, err := client.CopyObject(f.ctx, input, withToken("copy"), delayCopy(func() {}))
	require.NoError(t, err)
	require.Equal(t, computeETag(content), aws.ToString(first.CopyObjectResult.ETag))
	require.Equal(t, source.VersionId, first.CopySourceVersionId)
	retry, err := client.CopyObject(f.ctx, input, withToken("copy"))
	require.NoError(t, err)
	require.Equal(t, retry.VersionId, f.requireBytes(f.makeGet("copy", nil), content).VersionId)
	f.requireEntryCounts(2, 0)

	upload, hasHeader := f.openUpload("aborted"), false
	partInput := &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: input.CopySource,
	}
	_, err = client.UploadPartCopy(f.ctx, partInput, delayCopy(func() {
		hasHeader = true
		f.requireSuccess(client.AbortMultipartUpload(f.ctx, makeAbort(upload)))
	}))
	require.True(t, hasHeader)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
