package s3_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// withUserAgent replaces the header, which is not signed, after the SDK has set its own.
func withUserAgent(userAgent string) func(*s3.Options) {
	return func(options *s3.Options) {
		client := options.HTTPClient
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			request.Header.Set("User-Agent", userAgent)
			return client.Do(request)
		})
	}
}

func TestEqualCallsOfForkedProcessesEachTakeEffect(t *testing.T) {
	for _, userAgent := range []string{
		"aws-sdk-cpp/1.11.833", "aws-sdk-cpp/1.11.833 CRTS3NativeClient/0.1.x", "aws-sdk-rust/1.3.0",
	} {
		t.Run(userAgent, func(t *testing.T) {
			f := newFixture(t, versionedBucket)
			options := []func(*s3.Options){withUserAgent(userAgent), withHeader("Amz-Sdk-Invocation-Id", "repeated")}
			uploadIDs := map[string]bool{}
			for range 2 {
				f.putObject("key", "other")
				f.requireSuccess(f.writer.PutObject(f.ctx, f.makePut("key", "equal"), options...))
				f.requireContent("key", nil, "equal")

				deletion := &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}
				f.requireSuccess(f.writer.DeleteObject(f.ctx, deletion, options...))
				f.expectError(404, "NoSuchKey")(f.reader.GetObject(f.ctx, f.makeGet("key", nil)))

				creation := &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")}
				created, err := f.writer.CreateMultipartUpload(f.ctx, creation, options...)
				require.NoError(t, err)
				uploadIDs[*created.UploadId] = true
			}
			require.Len(t, uploadIDs, 2)

			// Two equal conditional writes have one winner, and a client token still gives a retry its outcome.
			etag := f.putObject("conditional", "a").ETag
			putConditionally := func(options ...func(*s3.Options)) (*s3.PutObjectOutput, error) {
				input := f.makePut("conditional", "b")
				input.IfMatch = etag
				return f.writer.PutObject(f.ctx, input, options...)
			}
			for range 2 {
				f.requireSuccess(putConditionally(append(options, withToken("token"))...))
			}
			f.expectError(412, "PreconditionFailed")(putConditionally(options...))
		})
	}
}
