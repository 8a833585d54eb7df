package s3_test

import (
	"bytes"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
)

// The other storage nodes are paused for 4 s, so no copy can end earlier.
func TestLongCopyHasItsVersionIDAndErrorStatus(t *testing.T) {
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
	delayCopy := func(sendCopy, beforeResume func()) {
		sendSignal(syscall.SIGSTOP)
		var copying sync.WaitGroup
		copying.Go(sendCopy)
		time.Sleep(4 * time.Second)
		beforeResume()
		sendSignal(syscall.SIGCONT)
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
