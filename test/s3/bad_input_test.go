package s3_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// signRequest builds a request that the SDK would refuse to send. The signature covers signedBody.
func (f *fixture) signRequest(method, keyAndQuery, body, signedBody string) *http.Request {
	request, err := http.NewRequestWithContext(f.ctx, method, f.cluster.Endpoints[0]+"/"+*f.bucket+"/"+keyAndQuery, strings.NewReader(body))
	require.NoError(f, err)
	payloadHash, bodyMD5 := fmt.Sprintf("%x", sha256.Sum256([]byte(signedBody))), md5.Sum([]byte(body))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	request.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(bodyMD5[:]))
	keys := aws.Credentials{AccessKeyID: f.cluster.AccessKey, SecretAccessKey: f.cluster.SecretKey}
	require.NoError(f, v4.NewSigner().SignHTTP(f.ctx, keys, request, payloadHash, "s3", f.cluster.Region, time.Now()))
	return request
}

func (f *fixture) requireRawError(expected string, request *http.Request) {
	f.Helper()
	response, err := f.writer.Options().HTTPClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	var failure struct{ Code, Message string }
	_ = xml.NewDecoder(response.Body).Decode(&failure)
	require.Equal(f, expected, fmt.Sprint(response.StatusCode, " ", failure.Code), "%s %s: %s", request.Method, request.URL, failure.Message)
}

// sendTruncated sends all but the last byte of request, and returns the raw response.
func (f *fixture) sendTruncated(request *http.Request) string {
	encoded, err := httputil.DumpRequestOut(request, true)
	require.NoError(f, err)
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(f, err)
	defer connection.Close()
	_, err = connection.Write(encoded[:len(encoded)-1])
	require.NoError(f, err)
	require.NoError(f, connection.(*net.TCPConn).CloseWrite())
	response, _ := io.ReadAll(connection)
	return string(response)
}

func TestBadBodyChangesNeitherObjectNorPart(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.putObject("key", "original")
	upload := f.openUpload("key", []byte("part"))
	for _, size := range []int{100, 1 << 20, object.ChunkSize + 1} {
		body := string(generateBytes(size, size))
		put := f.makePut("key", body)
		put.ContentMD5 = new(base64.StdEncoding.EncodeToString(make([]byte, md5.Size)))
		f.expectError(400, "BadDigest")(f.writer.PutObject(f.ctx, put))
		put = f.makePut("key", body)
		put.ChecksumCRC32 = new("AAAAAA==")
		f.expectError(400, "BadDigest")(f.writer.PutObject(f.ctx, put))
		for _, target := range []string{"key", "key?partNumber=1&uploadId=" + *upload.UploadId} {
			f.requireRawError("400 XAmzContentSHA256Mismatch", f.signRequest(http.MethodPut, target, body, "another body"))
			require.Contains(t, f.sendTruncated(f.signRequest(http.MethodPut, target, body, body)), "<Code>IncompleteBody</Code>")
		}
	}
	f.requireEntryCounts(1, 0)
	f.requireContent("key", nil, "original")
	f.requireContent("key", f.completeUpload(upload).VersionId, "part")
}

func TestBadRequestNamesItsCauseAndChangesNothing(t *testing.T) {
	f := newFixture(t, lockedBucket)
	f.putObject("key", "original")
	upload := f.openUpload("key", []byte("part"))
	for target, method := range map[string]string{
		"?delete": http.MethodPost, "?versioning": http.MethodPut, "?object-lock": http.MethodPut, "?lifecycle": http.MethodPut,
		"key?retention": http.MethodPut, "key?legal-hold": http.MethodPut, "key?tagging": http.MethodPut, "key?uploadId=" + *upload.UploadId: http.MethodPost,
	} {
		const body = "<Delete><Object><Key>key</Key></Object>"
		f.requireRawError("400 MalformedXML", f.signRequest(method, target, body, body))
	}
	f.requireRawError("501 NotImplemented", f.signRequest(http.MethodPut, "key?torrent", "a", "a"))

	f.expectError(400, "KeyTooLongError")(f.writer.PutObject(f.ctx, f.makePut(strings.Repeat("k", object.MaxKeySize+1), "a")))
	for expected, change := range map[string]func(*s3.PutObjectInput){
		"400 InvalidDigest":    func(put *s3.PutObjectInput) { put.ContentMD5 = new("short") },
		"400 MetadataTooLarge": func(put *s3.PutObjectInput) { put.Metadata = map[string]string{"a": strings.Repeat("a", 10_000)} },
		"400 InvalidArgument":  func(put *s3.PutObjectInput) { put.ObjectLockMode = types.ObjectLockModeCompliance },
		"501 NotImplemented":   func(put *s3.PutObjectInput) { put.ServerSideEncryption = types.ServerSideEncryptionAwsKms },
	} {
		put := f.makePut("key", "a")
		change(put)
		_, err := f.writer.PutObject(f.ctx, put)
		require.Equal(t, expected, describeError(err), "error: %v", err)
	}
	// A client caches its signing key by access key ID, so another secret needs another client.
	putWithKeys := func(accessKey, secretKey string) (any, error) {
		return f.cluster.NewS3Client(0, disableRetries, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(accessKey, secretKey, "")
		}).PutObject(f.ctx, f.makePut("key", "a"))
	}
	f.expectError(403, "SignatureDoesNotMatch")(putWithKeys(f.cluster.AccessKey, "mistyped"))
	f.expectError(403, "InvalidAccessKeyId")(putWithKeys("MISTYPED", f.cluster.SecretKey))
	f.expectError(400, "InvalidBucketName")(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new("Upper_Case")}))

	f.requireEntryCounts(1, 0)
	require.Empty(t, f.requireContent("key", nil, "original").ObjectLockMode)
	f.completeUpload(upload)
}
