package s3_test

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/pb"
)

var checksumAlgorithms = map[types.ChecksumAlgorithm]pb.ChecksumAlgorithm{
	types.ChecksumAlgorithmCrc32: checksum.CRC32, types.ChecksumAlgorithmCrc32c: checksum.CRC32C, types.ChecksumAlgorithmCrc64nvme: checksum.CRC64NVME,
	types.ChecksumAlgorithmSha1: checksum.SHA1, types.ChecksumAlgorithmSha256: checksum.SHA256,
}

func computeDigest(algorithm types.ChecksumAlgorithm, data []byte) []byte {
	hasher := checksum.New(checksumAlgorithms[algorithm])
	hasher.Write(data)
	return hasher.Sum(nil)
}

func computeChecksum(algorithm types.ChecksumAlgorithm, data []byte) string {
	return base64.StdEncoding.EncodeToString(computeDigest(algorithm, data))
}

func (f *fixture) getChecksum(key string) (string, types.ChecksumType) {
	f.Helper()
	head := f.headObject(key)
	return *cmp.Or(head.ChecksumCRC32, head.ChecksumCRC32C, head.ChecksumCRC64NVME, head.ChecksumSHA1, head.ChecksumSHA256, new("")), head.ChecksumType
}

// checkPutChecksums sends checksums in headers over HTTP, and in trailers over HTTPS.
func checkPutChecksums(f *fixture) {
	data := generateBytes(1, 200_000)
	for algorithm := range checksumAlgorithms {
		put := f.makePut("key", string(data))
		put.ChecksumAlgorithm = algorithm
		output, err := f.writer.PutObject(f.ctx, put)
		require.NoError(f, err)
		value, checksumType := f.getChecksum("key")
		require.Equal(f, computeChecksum(algorithm, data), value, algorithm)
		require.Equal(f, types.ChecksumTypeFullObject, checksumType)
		require.Nil(f, f.requireBytes(f.makeGet("key", nil), data).ContentEncoding)

		// The SDK would reject the range if it came with the checksum of the whole object.
		get := f.makeGet("key", output.VersionId)
		get.Range = new("bytes=1-")
		f.requireBytes(get, data[1:])
	}
}

func TestPutStoresEachChecksum(t *testing.T) { checkPutChecksums(newFixture(t, unversionedBucket)) }

func TestMultipartChecksums(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	parts := [][]byte{generateBytes(1, 70_001), generateBytes(2, minPartSize), []byte("last")}
	content := slices.Concat(parts...)
	for algorithm, internal := range checksumAlgorithms {
		var partDigests []byte
		for _, part := range parts {
			partDigests = append(partDigests, computeDigest(algorithm, part)...)
		}
		expectedByType := map[types.ChecksumType]string{}
		if checksum.IsCRC(internal) {
			expectedByType[types.ChecksumTypeFullObject] = computeChecksum(algorithm, content)
		}
		if internal != checksum.CRC64NVME {
			expectedByType[types.ChecksumTypeComposite] = computeChecksum(algorithm, partDigests) + "-3"
		}
		for expectedType, expected := range expectedByType {
			upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: algorithm, ChecksumType: expectedType}, parts...)
			header := "X-Amz-Checksum-" + string(algorithm)
			f.expectError(400, "BadDigest")(f.writer.CompleteMultipartUpload(f.ctx, upload, withHeader(header, computeChecksum(algorithm, nil))))
			f.completeUpload(upload, withHeader(header, expected))
			value, checksumType := f.getChecksum("key")
			require.Equal(t, expected, value, algorithm)
			require.Equal(t, expectedType, checksumType, algorithm)
			get := f.makeGet("key", nil)
			f.requireBytes(get, content)
			get.PartNumber = new(int32(2))
			f.requireBytes(get, parts[1])
		}
	}
}

// The SDK computes none of these algorithms, so the requests carry them as headers.
func TestNewerChecksumAlgorithmsAreVerified(t *testing.T) {
	plain := newFixture(t, unversionedBucket)
	for _, f := range []*fixture{plain, plain.useCustomerKey(firstKey)} {
		for _, algorithm := range []pb.ChecksumAlgorithm{checksum.SHA512, checksum.MD5, checksum.XXHash64, checksum.XXHash3, checksum.XXHash128} {
			name := checksum.GetAlgorithmName(algorithm)
			hashBytes := func(data []byte) []byte {
				hasher := checksum.New(algorithm)
				hasher.Write(data)
				return hasher.Sum(nil)
			}
			encodeChecksum := func(data []byte) string { return base64.StdEncoding.EncodeToString(hashBytes(data)) }
			getStoredChecksum := func() string {
				head := f.headObject("key")
				return *cmp.Or(head.ChecksumSHA512, head.ChecksumMD5, head.ChecksumXXHASH64, head.ChecksumXXHASH3, head.ChecksumXXHASH128, new(""))
			}
			header, content := "X-Amz-Checksum-"+name, []byte("content")
			f.expectError(400, "BadDigest")(f.writer.PutObject(f.ctx, f.makePut("key", "other"), withHeader(header, encodeChecksum(content))))
			f.requireSuccess(f.writer.PutObject(f.ctx, f.makePut("key", "content"), withHeader(header, encodeChecksum(content))))
			require.Equal(t, encodeChecksum(content), getStoredChecksum(), name)

			created, err := f.writer.CreateMultipartUpload(f.ctx,
				&s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key"), ChecksumAlgorithm: types.ChecksumAlgorithm(name)})
			require.NoError(t, err)
			part, err := f.writer.UploadPart(f.ctx, &s3.UploadPartInput{Bucket: f.bucket, Key: created.Key, UploadId: created.UploadId,
				PartNumber: new(int32(1)), Body: strings.NewReader("content")}, withHeader(header, encodeChecksum(content)))
			require.NoError(t, err)
			composite := encodeChecksum(hashBytes(content)) + "-1"
			f.completeUpload(&s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: created.Key, UploadId: created.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
			}, withHeader(header, composite))
			require.Equal(t, composite, getStoredChecksum(), name)
			listing, err := f.reader.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket})
			require.NoError(t, err)
			require.Equal(t, []types.ChecksumAlgorithm{types.ChecksumAlgorithm(name)}, listing.Contents[0].ChecksumAlgorithm)
		}
	}
}

func TestCompletionVerifiesAnUnannouncedCRC64NVME(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	const algorithm, header = types.ChecksumAlgorithmCrc64nvme, "X-Amz-Checksum-Crc64nvme"
	parts := [][]byte{generateBytes(1, minPartSize), []byte("last")}
	upload, expected := f.openUpload("key", parts...), computeChecksum(algorithm, slices.Concat(parts...))
	require.Nil(t, upload.MultipartUpload.Parts[0].ChecksumCRC64NVME)
	f.expectError(400, "BadDigest")(f.writer.CompleteMultipartUpload(f.ctx, upload, withHeader(header, computeChecksum(algorithm, nil))))
	require.Equal(t, &expected, f.completeUpload(upload, withHeader(header, expected)).ChecksumCRC64NVME)
	require.Nil(t, f.completeUpload(f.openUpload("key", parts...)).ChecksumCRC64NVME)
}

func TestCompleteVerifiesEveryDeclaration(t *testing.T) {
	f := newFixture(t, versionedBucket)
	const algorithm, header = types.ChecksumAlgorithmCrc32, "X-Amz-Checksum-Crc32"
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: algorithm}, []byte("content"))
	composite := computeChecksum(algorithm, computeDigest(algorithm, []byte("content")))
	requireRefusals := func() {
		f.expectError(400, "BadDigest")(f.writer.CompleteMultipartUpload(f.ctx, upload, withHeader(header, composite+"-7")))
		f.expectError(400, "BadDigest")(f.writer.CompleteMultipartUpload(f.ctx, upload, withHeader(header, computeChecksum(algorithm, nil))))
		f.expectError(400, "BadDigest")(f.writer.CompleteMultipartUpload(f.ctx, upload, withHeader("X-Amz-Checksum-Type", "FULL_OBJECT")))
		f.expectError(400, "InvalidRequest")(f.writer.CompleteMultipartUpload(f.ctx, upload, withHeader("X-Amz-Mp-Object-Size", "6")))
	}
	requireRefusals()
	f.requireEntryCounts(0, 0)
	for range 2 {
		f.completeUpload(upload, withHeader(header, composite+"-1"), withHeader("X-Amz-Checksum-Type", "COMPOSITE"), withHeader("X-Amz-Mp-Object-Size", "7"))
		requireRefusals()
	}
	f.requireEntryCounts(1, 0)
}

func TestPartChecksumFollowsItsUpload(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256}, []byte("a"))
	part := &s3.UploadPartInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c}
	f.expectError(400, "InvalidRequest")(f.writer.UploadPart(f.ctx, part))
	upload.MultipartUpload.Parts[0].ChecksumSHA256 = new(computeChecksum(types.ChecksumAlgorithmSha256, []byte("b")))
	f.expectError(400, "InvalidPart")(f.writer.CompleteMultipartUpload(f.ctx, upload))
	f.requireEntryCounts(0, 0)
}

func TestObjectAttributesPageThroughParts(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	parts := [][]byte{generateBytes(1, minPartSize), generateBytes(2, 2*minPartSize), []byte("last")}
	completed := f.completeUpload(f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256}, parts...))
	output, err := f.reader.GetObjectAttributes(f.ctx, &s3.GetObjectAttributesInput{
		Bucket: f.bucket, Key: new("key"), ObjectAttributes: types.ObjectAttributes("").Values(), MaxParts: new(int32(1)), PartNumberMarker: new("1"),
	})
	require.NoError(t, err)
	require.Equal(t, strings.Trim(*completed.ETag, `"`), *output.ETag)
	require.Equal(t, strings.TrimSuffix(*completed.ChecksumSHA256, "-3"), strings.TrimSuffix(*output.Checksum.ChecksumSHA256, "-3"))
	require.Equal(t, []any{int64(3*minPartSize + 4), int32(3), true},
		[]any{*output.ObjectSize, *output.ObjectParts.TotalPartsCount, *output.ObjectParts.IsTruncated})
	require.Equal(t, []types.ObjectPart{{
		PartNumber: new(int32(2)), Size: new(int64(2 * minPartSize)), ChecksumSHA256: new(computeChecksum(types.ChecksumAlgorithmSha256, parts[1])),
	}}, output.ObjectParts.Parts)
}
