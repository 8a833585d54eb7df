// Package s3source reads the versions of a bucket at any S3 service, for an import. It sends only GET and HEAD requests, and
// takes no setting from the environment.
package s3source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/internal/site/importscan"
)

// maxAttemptCount bounds the attempts of one request. With the SDK's backoff they span at most 26 s.
const maxAttemptCount = 10

var (
	// ErrVersionGone means that the source has removed or replaced a version since its listing. The next pass finds the change.
	ErrVersionGone = errors.New("the source no longer has this version")
	// ErrUnsupported means that no retry can import a version, so it must be reported as skipped.
	ErrUnsupported = errors.New("it cannot be imported")

	errEmptyResponse = errors.New("the response has no document")
)

// Config names a bucket. Only MaxAttemptCount is optional.
type Config struct {
	Endpoint, Region, Bucket string
	Credentials              aws.CredentialsProvider
	HTTPClient               aws.HTTPClient
	// MaxAttemptCount bounds the attempts of one request.
	MaxAttemptCount int
}

// Source is safe for concurrent use. Only the context of a call limits its duration.
type Source struct {
	client *s3.Client
	bucket string
	config Config
	// bucketURL ends with a slash.
	bucketURL     url.URL
	signer        *v4.Signer
	retryer       *retry.Standard
	hasObjectLock bool
	// mayHaveUniqueETags is set only by OpenSource.
	mayHaveUniqueETags bool
	// Versioning is empty if it was never enabled.
	Versioning types.BucketVersioningStatus
	// ObjectLock is nil if the bucket had no object lock when it was opened. It can be enabled later, so open a Source for each pass.
	ObjectLock *types.ObjectLockConfiguration
}

// NewSource is OpenSource for a bucket whose configuration is known. It sends no request, and sets no exported field.
func NewSource(config Config, hasObjectLock bool) (*Source, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("endpoint %q is not an http or https URL", config.Endpoint)
	}
	source := &Source{config: config, bucket: config.Bucket, bucketURL: *endpoint, hasObjectLock: hasObjectLock}
	source.bucketURL.Path = strings.TrimSuffix(endpoint.Path, "/") + "/" + config.Bucket + "/"
	source.signer = v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	source.retryer = retry.NewStandard(func(options *retry.StandardOptions) {
		// The default quota of retries would fail all requests once the source has throttled for a while.
		options.MaxAttempts, options.RateLimiter = cmp.Or(config.MaxAttemptCount, maxAttemptCount), ratelimit.None
		options.Retryables = append(options.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}})
	})
	source.client = s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, Region: config.Region, Credentials: config.Credentials, HTTPClient: config.HTTPClient, UsePathStyle: true,
		Retryer: source.retryer,
	})
	return source, nil
}

// Close closes the idle connections of s.
func (s *Source) Close() {
	if client, isStandard := s.config.HTTPClient.(*http.Client); isStandard {
		client.CloseIdleConnections()
	}
}

// CheckBucket fails unless the source answers a request for the bucket at the first attempt.
func (s *Source) CheckBucket(ctx context.Context) error {
	_, err := s.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &s.bucket}, func(options *s3.Options) {
		options.Retryer = aws.NopRetryer{}
	})
	return err
}

// OpenSource reads the configuration of a bucket.
func OpenSource(ctx context.Context, config Config) (*Source, error) {
	source, err := NewSource(config, false)
	if err != nil {
		return nil, err
	}
	versioning, err := source.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &source.bucket})
	if err != nil {
		return nil, fmt.Errorf("read the versioning of bucket %q: %w", config.Bucket, err)
	}
	source.Versioning, source.mayHaveUniqueETags = versioning.Status, resemblesRangestore(getResponseHeader(versioning.ResultMetadata))
	lock, err := source.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: &source.bucket})
	if err == nil && lock.ObjectLockConfiguration == nil {
		err = errEmptyResponse
	}
	if err == nil {
		source.ObjectLock, source.hasObjectLock = lock.ObjectLockConfiguration, true
	} else if !hasErrorCode(err, "ObjectLockConfigurationNotFoundError", "NotImplemented") {
		return nil, fmt.Errorf("read the object lock configuration of bucket %q: %w", config.Bucket, err)
	}
	return source, nil
}

func hasErrorCode(err error, codes ...string) bool {
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	return isAPIError && slices.Contains(codes, apiError.ErrorCode())
}

// describeFailure names the version in err, which may be nil, and classifies the answers of the source.
func describeFailure(version importscan.Version, err error) error {
	switch {
	case err == nil:
		return nil
	// MethodNotAllowed is the answer for a delete marker, which can replace a null version.
	case hasErrorCode(err, "NoSuchKey", "NoSuchVersion", "NotFound", "PreconditionFailed", "MethodNotAllowed"):
		err = fmt.Errorf("%w: %w", ErrVersionGone, err)
	case hasErrorCode(err, "InvalidObjectState"):
		err = fmt.Errorf("%w: it is archived: %w", ErrUnsupported, err)
	}
	return versionError{version, err}
}

type versionError struct {
	version importscan.Version
	cause   error
}

func (e versionError) Error() string {
	return fmt.Sprintf("version %s of key %q: %v", e.version.ID, e.version.Key, e.cause)
}

func (e versionError) Unwrap() error { return e.cause }

// GetReason returns the message of err without the name of its version.
func GetReason(err error) string {
	if named, isNamed := errors.AsType[versionError](err); isNamed {
		err = named.cause
	}
	return err.Error()
}

// IsThrottled reports whether the source has asked for fewer requests.
func IsThrottled(err error) bool {
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	return hasResponse && response.HTTPStatusCode() == http.StatusTooManyRequests ||
		retry.ThrottleErrorCode{Codes: retry.DefaultThrottleErrorCodes}.IsErrorThrottle(err).Bool()
}
