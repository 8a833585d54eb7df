package s3_test

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestCompletionWithTheWrongChecksumTypeCommitsNothing(t *testing.T) {
	f, content := newFixture(t, versionedBucket), generateBytes(1, minPartSize)
	computeChecksum := func(algorithm pb.ChecksumAlgorithm, data []byte) []byte {
		sum := checksum.New(algorithm)
		sum.Write(data)
		return sum.Sum(nil)
	}
	// Each value is the one that the algorithm gives with its only type.
	for _, test := range []struct {
		algorithm            pb.ChecksumAlgorithm
		value                []byte
		suffix, declaredType string
	}{
		{checksum.SHA256, computeChecksum(checksum.SHA256, computeChecksum(checksum.SHA256, content)), "", "FULL_OBJECT"},
		{checksum.CRC64NVME, computeChecksum(checksum.CRC64NVME, content), "", "COMPOSITE"},
		{checksum.CRC64NVME, computeChecksum(checksum.CRC64NVME, content), "-1", ""},
	} {
		name, upload := checksum.GetAlgorithmName(test.algorithm), f.openUpload("key")
		part, err := f.writer.UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
			Body: bytes.NewReader(content), ChecksumAlgorithm: types.ChecksumAlgorithm(name),
		})
		require.NoError(t, err)
		upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}
		upload.ChecksumType = types.ChecksumType(test.declaredType)
		header := withHeader("x-amz-checksum-"+strings.ToLower(name), base64.StdEncoding.EncodeToString(test.value)+test.suffix)
		f.expectError(400, "BadDigest")(f.writer.CompleteMultipartUpload(f.ctx, upload, header))
		f.requireEntryCounts(0, 0)
		f.requireSuccess(f.writer.AbortMultipartUpload(f.ctx, makeAbort(upload)))
	}
}

func TestCompletionWithoutTheCustomerKeyRefusesAChecksumThatNoPartHas(t *testing.T) {
	f := newFixture(t, versionedBucket)
	upload := f.useCustomerKey(firstKey).openUpload("key", generateBytes(1, minPartSize))
	part := &upload.MultipartUpload.Parts[0]
	part.ChecksumCRC32, part.ChecksumSHA256 = nil, new(base64.StdEncoding.EncodeToString(make([]byte, 32)))
	f.expectError(400, "InvalidPart")(f.writer.CompleteMultipartUpload(f.ctx, upload))
	f.requireEntryCounts(0, 0)
}
