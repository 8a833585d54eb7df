package s3_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func computeMultipartETag(parts ...[]byte) string {
	combined := md5.New()
	for _, part := range parts {
		digest := md5.Sum(part)
		combined.Write(digest[:])
	}
	return fmt.Sprintf(`"%x-%d"`, combined.Sum(nil), len(parts))
}

func (f *fixture) tryPart(upload *s3.CompleteMultipartUploadInput, number int32, data []byte) (*s3.UploadPartOutput, error) {
	return f.writer.UploadPart(f.ctx, &s3.UploadPartInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId,
		PartNumber: &number, Body: bytes.NewReader(data)})
}

func TestCompleteUsesListedPartsAndLatestReplacement(t *testing.T) {
	f := newFixture(t, lockedBucket)
	first, last := generateBytes(1, object.ChunkSize+7), []byte("last")
	retainUntil := getFutureTime(time.Hour)
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{
		Key: new("key"), ContentType: new("application/x-image"), Metadata: map[string]string{"host": "vm1"}, Tagging: new("night=1"),
		ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: &retainUntil,
	}, []byte("replaced"), []byte("unlisted"), last, []byte("unlisted"))
	replacement, err := f.tryPart(upload, 1, first)
	require.NoError(t, err)
	f.requireEntryCounts(0, 0)

	upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: replacement.ETag}, upload.MultipartUpload.Parts[2]}
	completed := f.completeUpload(upload)
	require.Equal(t, computeMultipartETag(first, last), *completed.ETag)
	output := f.requireBytes(f.makeGet("key", completed.VersionId), slices.Concat(first, last))
	require.Equal(t, []any{"application/x-image", "vm1", int32(1), retainUntil},
		[]any{*output.ContentType, output.Metadata["host"], *output.TagCount, *output.ObjectLockRetainUntilDate})

	get := f.makeGet("key", nil)
	get.PartNumber = new(int32(2))
	require.EqualValues(t, 2, *f.requireBytes(get, last).PartsCount)
	get.PartNumber = new(int32(3))
	_, err = f.reader.GetObject(f.ctx, get)
	require.Contains(t, describeError(err), "InvalidPart")

	require.Equal(t, completed.VersionId, f.completeUpload(upload).VersionId)
	f.expectError(404, "NoSuchUpload")(f.writer.AbortMultipartUpload(f.ctx, makeAbort(upload)))
	f.expectError(404, "NoSuchUpload")(f.tryPart(upload, 1, last))
	f.requireEntryCounts(1, 0)
	f.requireBytes(f.makeGet("key", nil), slices.Concat(first, last))
}

func TestRefusedCompleteLeavesUploadOpen(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	parts := [][]byte{generateBytes(1, minPartSize), generateBytes(2, minPartSize-1), []byte("last")}
	upload := f.openUpload("key", parts...)
	listed := upload.MultipartUpload.Parts
	tryComplete := func(parts ...types.CompletedPart) (any, error) {
		upload.MultipartUpload.Parts = parts
		return f.writer.CompleteMultipartUpload(f.ctx, upload)
	}
	f.expectError(400, "MalformedXML")(tryComplete())
	f.expectError(400, "EntityTooSmall")(tryComplete(listed...))
	f.expectError(400, "InvalidPartOrder")(tryComplete(listed[2], listed[0]))
	f.expectError(400, "InvalidPart")(tryComplete(types.CompletedPart{PartNumber: listed[0].PartNumber, ETag: listed[1].ETag}))
	f.expectError(400, "InvalidPart")(tryComplete(types.CompletedPart{PartNumber: new(int32(4)), ETag: listed[2].ETag}))
	f.expectError(400, "InvalidArgument")(f.tryPart(upload, 0, nil))
	f.expectError(400, "InvalidArgument")(f.tryPart(upload, object.MaxPartCount+1, nil))
	f.expectError(404, "NoSuchUpload")(f.tryPart(&s3.CompleteMultipartUploadInput{Key: new("other"), UploadId: upload.UploadId}, 1, nil))
	f.expectError(404, "NoSuchUpload")(f.tryPart(&s3.CompleteMultipartUploadInput{Key: upload.Key, UploadId: new("unknown")}, 1, nil))
	f.requireEntryCounts(0, 0)

	f.requireSuccess(tryComplete(listed[0], listed[1]))
	f.requireBytes(f.makeGet("key", nil), slices.Concat(parts[0], parts[1]))
}

func TestCompleteRacingAbortHasOneWinner(t *testing.T) {
	f := newFixture(t, versionedBucket)
	completedCount := 0
	for round := range 20 {
		data := generateBytes(round, 5000)
		upload := f.openUpload(fmt.Sprint("key-", round), data)
		var completeErr, abortErr error
		var racers sync.WaitGroup
		racers.Go(func() { _, completeErr = f.writer.CompleteMultipartUpload(f.ctx, upload) })
		racers.Go(func() {
			time.Sleep(time.Duration(round%4) * 200 * time.Microsecond)
			_, abortErr = f.reader.AbortMultipartUpload(f.ctx, makeAbort(upload))
		})
		racers.Wait()
		require.ElementsMatch(t, []string{"", "404 NoSuchUpload"}, []string{describeError(completeErr), describeError(abortErr)})
		if completeErr == nil {
			completedCount++
			f.requireBytes(f.makeGet(*upload.Key, nil), data)
		}
		f.requireEntryCounts(completedCount, 0)
	}
}

func TestLastCompletedUploadBecomesCurrent(t *testing.T) {
	f := newFixture(t, versionedBucket)
	older, newer := f.openUpload("key", []byte("older")), f.openUpload("key", []byte("newer"))
	f.completeUpload(newer)
	f.completeUpload(older)
	f.requireContent("key", nil, "older")
}

func TestUploadOfTenThousandParts(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	parts := make([][]byte, object.MaxPartCount)
	for index := range parts {
		parts[index] = generateBytes(index, minPartSize+index%7)
	}
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme}, parts...)
	listedCount := 0
	for pages := s3.NewListPartsPaginator(f.reader, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.ctx)
		require.NoError(t, err)
		require.Len(t, page.Parts, 1000)
		for _, part := range page.Parts {
			require.Equal(t, []any{int32(listedCount + 1), computeETag(parts[listedCount]), int64(len(parts[listedCount]))},
				[]any{*part.PartNumber, *part.ETag, *part.Size})
			listedCount++
		}
	}
	require.Equal(t, len(parts), listedCount)

	content, completed := bytes.Join(parts, nil), f.completeUpload(upload)
	require.Equal(t, computeMultipartETag(parts...), *completed.ETag)
	require.Equal(t, computeChecksum(types.ChecksumAlgorithmCrc64nvme, content), *completed.ChecksumCRC64NVME)
	get := f.makeGet("key", nil)
	f.requireBytes(get, content)
	get.Range = new("bytes=-3000")
	f.requireBytes(get, content[len(content)-3000:])
	get.Range = new("bytes=5000000-5200000")
	f.requireBytes(get, content[5000000:5200001])
	get.Range, get.PartNumber = nil, new(int32(9999))
	f.requireBytes(get, parts[9998])
}

func TestPartsMayOnlyRepeatTheMetadataOfTheirUpload(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.putObject("source", "content")
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), Metadata: map[string]string{"host": "db-1"}})
	part := &s3.UploadPartInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1))}
	copied := &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(2)), CopySource: new(*f.bucket + "/source"),
	}
	repeated, other := withHeader("X-Amz-Meta-Host", "db-1"), withHeader("X-Amz-Meta-Host", "db-2")
	f.requireSuccess(f.writer.UploadPart(f.ctx, part, repeated))
	f.requireSuccess(f.writer.UploadPartCopy(f.ctx, copied, repeated))
	f.expectError(501, "NotImplemented")(f.writer.UploadPart(f.ctx, part, other))
	f.expectError(501, "NotImplemented")(f.writer.UploadPartCopy(f.ctx, copied, other))
}

func TestCopiesAcceptTheHeadersOfS3cmd(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.putObject("source", "content")
	options := []func(*s3.Options){withHeader("X-Amz-Metadata-Directive", "COPY"), withHeader("X-Amz-Tagging-Count", "1")}
	f.requireSuccess(f.writer.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")}, options...))
	f.requireSuccess(f.writer.CopyObject(f.ctx, f.makeCopy("key", "source"), options...))
}
