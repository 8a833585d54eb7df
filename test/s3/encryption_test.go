package s3_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
)

var firstKey, secondKey = generateBytes(1, 32), generateBytes(2, 32)

// useCustomerKey returns a fixture for the same bucket whose requests all supply key.
func (f *fixture) useCustomerKey(key []byte) *fixture {
	keyed := *f
	keyed.writer, keyed.reader = s3.New(f.writer.Options(), devtest.WithCustomerKey(key)),
		s3.New(f.reader.Options(), devtest.WithCustomerKey(key))
	return &keyed
}

func (f *fixture) putWithCRC32(key string, content []byte) *s3.PutObjectOutput {
	output, err := f.writer.PutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content),
		ChecksumAlgorithm: "CRC32"})
	require.NoError(f, err)
	return output
}

func TestManagedEncryptionIsReported(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	const aes256 = types.ServerSideEncryptionAes256
	for _, mode := range []types.ServerSideEncryption{"", aes256} {
		for _, content := range []string{"", "content"} {
			input := f.makePut("key", content)
			input.ServerSideEncryption = mode
			put, err := f.writer.PutObject(f.ctx, input)
			require.NoError(t, err)
			require.Equal(t, aes256, put.ServerSideEncryption)
			require.Equal(t, computeETag([]byte(content)), *put.ETag)
			require.Equal(t, aes256, f.headObject("key").ServerSideEncryption)
			require.Equal(t, aes256, f.requireContent("key", nil, content).ServerSideEncryption)
		}
		upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("parts"), ServerSideEncryption: mode}, generateBytes(1, minPartSize), nil)
		require.Equal(t, aes256, f.completeUpload(upload).ServerSideEncryption)
		require.Equal(t, aes256, f.headObject("parts").ServerSideEncryption)
	}
	copied, err := f.writer.CopyObject(f.ctx, &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key"), ServerSideEncryption: aes256,
	})
	require.NoError(t, err)
	require.Equal(t, aes256, copied.ServerSideEncryption)
	f.expectError(400, "InvalidRequest")(f.reader.GetObject(f.ctx, f.makeGet("key", nil), devtest.WithCustomerKey(firstKey)))
}

func TestBucketEncryptionConfiguration(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	keyed := f.useCustomerKey(firstKey)
	requireRule := func(expected types.ServerSideEncryptionRule) {
		output, err := f.reader.GetBucketEncryption(f.ctx, &s3.GetBucketEncryptionInput{Bucket: f.bucket})
		require.NoError(t, err)
		require.Equal(t, []types.ServerSideEncryptionRule{expected}, output.ServerSideEncryptionConfiguration.Rules)
	}
	putRule := func(rule types.ServerSideEncryptionRule) (any, error) {
		return f.writer.PutBucketEncryption(f.ctx, &s3.PutBucketEncryptionInput{
			Bucket: f.bucket, ServerSideEncryptionConfiguration: &types.ServerSideEncryptionConfiguration{Rules: []types.ServerSideEncryptionRule{rule}},
		})
	}
	makeRule := func(mode types.ServerSideEncryption, keyID *string) types.ServerSideEncryptionRule {
		return types.ServerSideEncryptionRule{BucketKeyEnabled: new(false),
			ApplyServerSideEncryptionByDefault: &types.ServerSideEncryptionByDefault{SSEAlgorithm: mode, KMSMasterKeyID: keyID}}
	}
	requireRule(makeRule("AES256", nil))
	f.expectError(501, "NotImplemented")(putRule(makeRule("aws:kms", new("key"))))
	f.expectError(400, "InvalidArgument")(putRule(makeRule("AES256", new("key"))))
	f.expectError(400, "InvalidArgument")(putRule(makeRule("AES", nil)))
	keyed.putObject("existing", "content")

	blocking := makeRule("AES256", nil)
	blocking.BucketKeyEnabled = new(true)
	blocking.BlockedEncryptionTypes = &types.BlockedEncryptionTypes{EncryptionType: []types.EncryptionType{"SSE-C"}}
	f.requireSuccess(putRule(blocking))
	requireRule(blocking)
	f.expectError(403, "AccessDenied")(keyed.writer.PutObject(f.ctx, f.makePut("key", "content")))
	f.expectError(403, "AccessDenied")(keyed.writer.CreateMultipartUpload(f.ctx,
		&s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")}))
	keyed.requireContent("existing", nil, "content")
	f.putObject("key", "content")

	f.requireSuccess(f.writer.DeleteBucketEncryption(f.ctx, &s3.DeleteBucketEncryptionInput{Bucket: f.bucket}))
	requireRule(makeRule("AES256", nil))
	keyed.putObject("key", "content")
}

func TestCustomerKeyIsRequiredForEveryRead(t *testing.T) {
	f := newFixture(t, versionedBucket)
	keyed, keyMD5 := f.useCustomerKey(firstKey), md5.Sum(firstKey)
	for _, size := range []int{0, 100, 200_000, object.ChunkSize + 100} {
		content, key := generateBytes(size, size), fmt.Sprint(size)
		plain, put := f.putWithCRC32(key, content), keyed.putWithCRC32(key, content)
		require.NotEqual(t, *plain.ETag, *put.ETag)
		require.Equal(t, *plain.ChecksumCRC32, *put.ChecksumCRC32)
		require.Equal(t, base64.StdEncoding.EncodeToString(keyMD5[:]), *put.SSECustomerKeyMD5)
		head, get := keyed.headObject(key), keyed.requireBytes(f.makeGet(key, nil), content)
		expected := []*string{put.ETag, plain.ChecksumCRC32, new("AES256"), put.SSECustomerKeyMD5}
		require.Equal(t, expected, []*string{head.ETag, head.ChecksumCRC32, head.SSECustomerAlgorithm, head.SSECustomerKeyMD5})
		require.Equal(t, expected, []*string{get.ETag, get.ChecksumCRC32, get.SSECustomerAlgorithm, get.SSECustomerKeyMD5})
		require.Empty(t, put.ServerSideEncryption+head.ServerSideEncryption+get.ServerSideEncryption)
		if size > 0 {
			keyed.requireBytes(&s3.GetObjectInput{Bucket: f.bucket, Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", size/3, size-2))},
				content[size/3:size-1])
		}

		for _, client := range []*s3.Client{f.reader, f.useCustomerKey(secondKey).reader} {
			f.expectError(400, "InvalidRequest")(client.GetObject(f.ctx, f.makeGet(key, nil)))
			f.expectError(400, "InvalidRequest")(client.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: &key, IfNoneMatch: put.ETag}))
			f.expectError(400, "BadRequest")(client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: &key}))
			f.expectError(400, "InvalidRequest")(client.GetObjectAttributes(f.ctx, &s3.GetObjectAttributesInput{
				Bucket: f.bucket, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesChecksum},
			}))
		}
		f.requireSuccess(f.writer.DeleteObjectTagging(f.ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: &key}))
		f.requireSuccess(f.reader.GetObjectTagging(f.ctx, &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: &key}))
		keyed.requireBytes(f.makeGet(key, put.VersionId), content)
		f.requireBytes(f.makeGet(key, plain.VersionId), content)
	}
}

// The reads share the gateway's cache, its fetches and its metadata queries.
func TestConcurrentReadsEachNeedTheCustomerKey(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.useCustomerKey(firstKey).putObject("key", "content")
	clients := []*s3.Client{f.useCustomerKey(firstKey).reader, f.useCustomerKey(secondKey).reader, f.reader}
	f.runConcurrently(600, func(index int) error {
		_, content, err := readObject(f.ctx, clients[index%3], f.makeGet("key", nil))
		if actual := string(content) + describeError(err); actual != []string{"content", "400 InvalidRequest"}[min(index%3, 1)] {
			return fmt.Errorf("client %d received %q", index%3, actual)
		}
		return nil
	})
}

func TestMultipartUploadWithCustomerKeyHasTheSameChecksums(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	parts := [][]byte{generateBytes(1, minPartSize), generateBytes(2, 200_000), generateBytes(3, minPartSize), generateBytes(4, 5)}
	describeUpload := func(f *fixture, create s3.CreateMultipartUploadInput) (described []any) {
		create.Key = new("key")
		upload := f.uploadParts(&create, parts...)
		listed, err := f.reader.ListParts(f.ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
		require.NoError(t, err)
		for index, part := range upload.MultipartUpload.Parts {
			require.Equal(t, part.ETag, listed.Parts[index].ETag)
			part.ETag, listed.Parts[index].ETag, listed.Parts[index].LastModified = nil, nil, nil
			described = append(described, part, listed.Parts[index])
		}
		upload.MultipartUpload.Parts = slices.Delete(upload.MultipartUpload.Parts, 2, 3)
		for range 2 {
			completed := f.completeUpload(upload)
			described = append(described, completed.ChecksumCRC32, completed.ChecksumCRC64NVME, completed.ChecksumSHA256)
		}
		f.requireBytes(f.makeGet("key", nil), slices.Concat(parts[0], parts[1], parts[3]))
		secondPart := f.makeGet("key", nil)
		secondPart.PartNumber = new(int32(2))
		attributes, err := f.reader.GetObjectAttributes(f.ctx, &s3.GetObjectAttributesInput{
			Bucket: f.bucket, Key: upload.Key, ObjectAttributes: []types.ObjectAttributes{"Checksum", "ObjectParts"},
		})
		require.NoError(t, err)
		return append(described, f.requireBytes(secondPart, parts[1]).ChecksumCRC32, attributes.Checksum, attributes.ObjectParts)
	}
	for _, create := range []s3.CreateMultipartUploadInput{
		{}, {ChecksumAlgorithm: "CRC32"}, {ChecksumAlgorithm: "CRC32", ChecksumType: "FULL_OBJECT"},
		{ChecksumAlgorithm: "CRC64NVME"}, {ChecksumAlgorithm: "SHA256"},
	} {
		require.Equal(t, describeUpload(f, create), describeUpload(f.useCustomerKey(firstKey), create), create.ChecksumAlgorithm)
	}
}

func TestMultipartUploadChecksTheCustomerKey(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	keyed, other, content := f.useCustomerKey(firstKey), f.useCustomerKey(secondKey), []byte("content")
	requireRefusal := f.expectError(400, "InvalidRequest")
	uploadPart := func(f *fixture, upload *s3.CompleteMultipartUploadInput) (*s3.UploadPartOutput, error) {
		return f.writer.UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(content),
		})
	}
	requireRefusal(uploadPart(keyed, f.openUpload("plain")))
	requireRefusal(keyed.writer.CompleteMultipartUpload(f.ctx, f.openUpload("plain", content)))

	upload := keyed.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "CRC32",
		ChecksumType: "FULL_OBJECT"}, content)
	for _, refused := range []*fixture{f, other} {
		requireRefusal(uploadPart(refused, upload))
		requireRefusal(refused.writer.CompleteMultipartUpload(f.ctx, upload))
	}
	listing := &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId}
	requireRefusal(other.reader.ListParts(f.ctx, listing))
	listed, err := f.reader.ListParts(f.ctx, listing)
	require.NoError(t, err)
	require.Nil(t, listed.Parts[0].ChecksumCRC32)
	f.requireSuccess(uploadPart(keyed, upload))
	upload.ChecksumCRC32 = new("AAAAAA==")
	f.expectError(400, "BadDigest")(keyed.writer.CompleteMultipartUpload(f.ctx, upload))
	upload.ChecksumCRC32 = upload.MultipartUpload.Parts[0].ChecksumCRC32
	for range 2 {
		require.Equal(t, upload.ChecksumCRC32, keyed.completeUpload(upload, withToken("complete")).ChecksumCRC32)
	}
	requireRefusal(other.writer.CompleteMultipartUpload(f.ctx, upload))

	require.Empty(t, f.completeUpload(keyed.openUpload("without checksum", content)).ServerSideEncryption)
	keyed.requireBytes(f.makeGet("without checksum", nil), content)
}

func TestCopyChangesTheCustomerKey(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	first, second, content := f.useCustomerKey(firstKey), f.useCustomerKey(secondKey), generateBytes(1, 200_000)
	put, requireRefusal := first.putWithCRC32("key", content), f.expectError(400, "InvalidRequest")
	input := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key")}

	upload := second.uploadParts(&s3.CreateMultipartUploadInput{Key: new("parts"), ChecksumAlgorithm: "CRC32"})
	partInput := &s3.UploadPartCopyInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		CopySource: input.CopySource}
	requireRefusal(second.writer.UploadPartCopy(f.ctx, partInput))
	requireRefusal(first.writer.UploadPartCopy(f.ctx, partInput, devtest.WithSourceKey(firstKey)))
	requireRefusal(f.writer.UploadPartCopy(f.ctx, partInput, devtest.WithSourceKey(firstKey)))
	part, err := second.writer.UploadPartCopy(f.ctx, partInput, devtest.WithSourceKey(firstKey))
	require.NoError(t, err)
	require.Equal(t, put.ChecksumCRC32, part.CopyPartResult.ChecksumCRC32)
	upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag,
		ChecksumCRC32: put.ChecksumCRC32}}
	second.completeUpload(upload)
	second.requireBytes(f.makeGet("parts", nil), content)

	requireRefusal(first.writer.CopyObject(f.ctx, input))
	requireRefusal(second.writer.CopyObject(f.ctx, input, devtest.WithSourceKey(secondKey)))
	for range 2 {
		copied, err := second.writer.CopyObject(f.ctx, input, devtest.WithSourceKey(firstKey), withToken("rotation"))
		require.NoError(t, err)
		require.Equal(t, put.ChecksumCRC32, copied.CopyObjectResult.ChecksumCRC32)
	}
	second.requireBytes(f.makeGet("key", nil), content)
	f.requireSuccess(f.writer.CopyObject(f.ctx, input, devtest.WithSourceKey(secondKey)))
	require.Equal(t, computeETag(content), *f.requireBytes(f.makeGet("key", nil), content).ETag)
}

func TestRequestTokenCoversTheCustomerKey(t *testing.T) {
	f := newFixture(t, versionedBucket)
	keyed, requireMismatch := f.useCustomerKey(firstKey), f.expectError(400, "IdempotentParameterMismatch")
	create, uploadIDs := &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")}, map[string]bool{}
	for _, client := range []*s3.Client{keyed.writer, keyed.reader} {
		f.requireSuccess(client.PutObject(f.ctx, f.makePut("key", "content"), withToken("token")))
		upload, err := client.CreateMultipartUpload(f.ctx, create, withToken("token"))
		require.NoError(t, err)
		uploadIDs[*upload.UploadId] = true
	}
	require.Len(t, uploadIDs, 1)
	requireMismatch(keyed.writer.PutObject(f.ctx, f.makePut("key", "other content"), withToken("token")))
	for _, client := range []*s3.Client{f.writer, f.useCustomerKey(secondKey).writer} {
		requireMismatch(client.PutObject(f.ctx, f.makePut("key", "content"), withToken("token")))
		requireMismatch(client.CreateMultipartUpload(f.ctx, create, withToken("token")))
	}
	f.requireEntryCounts(1, 0)
}

func TestPresignedURLAdmitsACustomerKeyOnlyWithASignedAlgorithm(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	for algorithm, expectedStatus := range map[*string]int{nil: http.StatusForbidden, new("AES256"): http.StatusOK} {
		presigned, err := s3.NewPresignClient(f.writer).
			PresignPutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), SSECustomerAlgorithm: algorithm})
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(f.ctx, presigned.Method, presigned.URL, bytes.NewReader([]byte("content")))
		require.NoError(t, err)
		for name, value := range devtest.MakeKeyHeaders("x-amz-", firstKey) {
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
	}
	f.useCustomerKey(firstKey).requireContent("key", nil, "content")
}
