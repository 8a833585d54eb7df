package s3_test

import (
	"bytes"
	"net/http"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
)

// headerHook calls onHeader between the header and the body of each response.
type headerHook struct{ onHeader func(*http.Response) }

func (h headerHook) Do(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		h.onHeader(response)
	}
	return response, err
}

// The other storage nodes are paused until the header has arrived, so no copy can end before it.
func TestLongCopySendsItsHeaderEarly(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	f, client := newFixtureIn(t, cluster, versionedBucket), cluster.NewS3Client(0, disableRetries)
	content := generateBytes(1, object.ChunkSize+1)
	source, err := client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("source"), Body: bytes.NewReader(content)})
	require.NoError(t, err)
	sendSignal := func(signal syscall.Signal) {
		cluster.GetNode("storage-1").SendSignal(signal)
		cluster.GetNode("storage-2").SendSignal(signal)
	}
	defer sendSignal(syscall.SIGCONT)
	delayCopy := func(beforeResume func()) func(*s3.Options) {
		sendSignal(syscall.SIGSTOP)
		return func(options *s3.Options) {
			options.HTTPClient = headerHook{func(response *http.Response) {
				require.Equal(t, http.StatusOK, response.StatusCode)
				beforeResume()
				sendSignal(syscall.SIGCONT)
			}}
		}
	}

	input := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/source")}
	first, err := client.CopyObject(f.ctx, input, withToken("copy"), delayCopy(func() {}))
	require.NoError(t, err)
	require.Equal(t, computeETag(content), aws.ToString(first.CopyObjectResult.ETag))
	require.Equal(t, source.VersionId, first.CopySourceVersionId)
	retry, err := client.CopyObject(f.ctx, input, withToken("copy"))
	require.NoError(t, err)
	require.Equal(t, retry.VersionId, f.requireBytes(f.makeGet("copy", nil), content).VersionId)
	f.requireEntryCounts(2, 0)

	upload := f.openUpload("aborted")
	partInput := &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: input.CopySource,
	}
	_, err = client.UploadPartCopy(f.ctx, partInput, delayCopy(func() {
		f.requireSuccess(client.AbortMultipartUpload(f.ctx, makeAbort(upload)))
	}))
	require.ErrorContains(t, err, "NoSuchUpload")
}
