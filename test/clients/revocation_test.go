package clients_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// heldBody calls beforeRead before its first read.
type heldBody struct {
	io.ReadCloser
	beforeRead func()
}

func (b *heldBody) Read(destination []byte) (int, error) {
	if b.beforeRead != nil {
		b.beforeRead()
		b.beforeRead = nil
	}
	return b.ReadCloser.Read(destination)
}

// sendWithHeldBody runs duringRequest after the gateway has authorized the request of send and before the client sends its
// body. It returns the result of send.
func sendWithHeldBody(t *testing.T, send func(func(*s3.Options)) string, duringRequest func()) string {
	isAuthorized, result := make(chan struct{}), make(chan string, 1)
	held, resume := context.WithCancel(t.Context())
	defer resume()
	go func() {
		result <- send(func(options *s3.Options) {
			options.RetryMaxAttempts = 1
			options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
				request.Header.Set("Expect", "100-continue")
				request.Body = &heldBody{request.Body, func() {
					close(isAuthorized)
					<-held.Done()
				}}
				return (&http.Transport{ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}).RoundTrip(request)
			})
		})
	}()
	select {
	case <-isAuthorized:
	case code := <-result:
		require.FailNow(t, "the request ended before its body was sent", code)
	}
	duringRequest()
	resume()
	return <-result
}

func TestUploadIsRefusedAfterARevocation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		command      []string
		size         int
		expectedCode string
	}{
		"deleted key":       {[]string{"delete"}, 10, "InvalidAccessKeyId"},
		"disabled key":      {[]string{"disable"}, 2 << 20, "InvalidAccessKeyId"},
		"shortened expiry":  {[]string{"set", "--expires", "1ms"}, 10, "InvalidAccessKeyId"},
		"revoked write":     {[]string{"revoke", "--actions", "write"}, 10, "AccessDenied"},
		"revoked exemption": {[]string{"revoke", "--actions", "write-bucket-config"}, 10, "AccessDenied"},
		"unrelated right":   {[]string{"revoke", "--actions", "delete"}, 10, "OK"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRetentionFixture(t)
			key := createKey(t, *f.bucket, "", "read-write", "write-bucket-config")
			waitUntilGranted(t, key.newClient(0), *f.bucket)
			input := f.makePut(compliance, 50)
			input.Body = strings.NewReader(strings.Repeat("a", test.size))
			code := sendWithHeldBody(t, func(option func(*s3.Options)) string {
				return getErrorCode(key.newClient(0).PutObject(t.Context(), input, option))
			}, func() {
				arguments := append([]string{"key", test.command[0], key.ID}, test.command[1:]...)
				if test.command[0] == "revoke" {
					arguments = append(arguments, "--bucket", *f.bucket)
				}
				cluster.RunCommand(t, arguments...)
				time.Sleep(propagationLimit)
			})
			require.Equal(t, test.expectedCode, code)
			require.Equal(t, code == "OK", countVersions(t, f.root, f.bucket, *f.key) == 1)
		})
	}
}

func TestCompletionLosesARevokedExemption(t *testing.T) {
	f := newRetentionFixture(t)
	key := createKey(t, *f.bucket, "", "read-write", "write-bucket-config")
	client := key.newClient(0)
	waitUntilGranted(t, client, *f.bucket)
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: f.key, ObjectLockMode: compliance, ObjectLockRetainUntilDate: f.getDate(50),
	})
	require.NoError(t, err)
	part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: f.bucket, Key: f.key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
	})
	require.NoError(t, err)
	require.Equal(t, "AccessDenied", sendWithHeldBody(t, func(option func(*s3.Options)) string {
		return getErrorCode(client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: f.key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
		}, option))
	}, func() {
		cluster.RunCommand(t, "key", "revoke", key.ID, "--bucket", *f.bucket, "--actions", "write-bucket-config")
		time.Sleep(propagationLimit)
	}))
}

func TestUploadKeepsNoRevokedExemptionFromTheMinimum(t *testing.T) {
	f := newRetentionFixture(t)
	f.setDefault(governance, 1)
	cluster.RunCommand(t, "bucket", "set", *f.bucket, "--min-retention", "2y")
	key := createKey(t, *f.bucket, "", "read-write", "write-bucket-config")
	client := key.newClient(0)
	waitUntilGranted(t, client, *f.bucket)
	require.Equal(t, "AccessDenied", sendWithHeldBody(t, func(option func(*s3.Options)) string {
		return getErrorCode(client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: f.key, Body: strings.NewReader("content")}, option))
	}, func() {
		cluster.RunCommand(t, "key", "revoke", key.ID, "--bucket", *f.bucket, "--actions", "write-bucket-config")
		time.Sleep(propagationLimit)
	}))
	putText(t, client, f.bucket, *f.key, "content")
	f.requireLock(compliance, 2)
}
