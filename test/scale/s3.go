package scale

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/rangestore/rangestore/internal/bench"
)

// Endpoints locate a cluster's S3 API. The tags define their command-line flags.
type Endpoints struct {
	URLs      []string `name:"endpoints" placeholder:"URL" help:"S3 endpoints, separated by commas."`
	AccessKey string   `env:"AWS_ACCESS_KEY_ID" help:"Access key ID."`
	SecretKey string   `env:"AWS_SECRET_ACCESS_KEY" help:"Secret access key."`
	Region    string   `default:"us-east-1" help:"Region to sign for."`
}

// S3Clients uses its endpoints in rotation.
type S3Clients struct {
	clients   []*s3.Client
	callCount atomic.Uint64
}

// NewS3Clients returns AWS SDK clients with default retries.
func NewS3Clients(endpoints Endpoints) (*S3Clients, error) {
	if len(endpoints.URLs) == 0 || endpoints.AccessKey == "" || endpoints.SecretKey == "" {
		return nil, errors.New("endpoints, an access key and a secret key are required")
	}
	result := new(S3Clients)
	transport := timedTransport{&http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}}
	for _, url := range endpoints.URLs {
		result.clients = append(result.clients, s3.New(s3.Options{Region: endpoints.Region, BaseEndpoint: aws.String(url), UsePathStyle: true,
			// A synthetic CRC is not that of the empty body.
			ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
			Credentials:                credentials.NewStaticCredentialsProvider(endpoints.AccessKey, endpoints.SecretKey, ""),
			HTTPClient:                 &http.Client{Transport: transport}}))
	}
	return result, nil
}

func (c *S3Clients) getClient() *s3.Client {
	return c.clients[c.callCount.Add(1)%uint64(len(c.clients))]
}

// CreateBucket creates a bucket with versioning and object lock, unless it exists.
func (c *S3Clients) CreateBucket(ctx context.Context, name string) error {
	_, err := c.getClient().CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name, ObjectLockEnabledForBucket: aws.Bool(true)})
	if _, exists := errors.AsType[*types.BucketAlreadyOwnedByYou](err); exists {
		return nil
	}
	return err
}

type receiveTimeKey struct{}

// timedTransport notes when the last byte of a response has arrived, because the SDK takes longer to
// decode a listing than the cluster takes to serve it.
type timedTransport struct{ http.RoundTripper }

func (t timedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	receivedAt, isTimed := request.Context().Value(receiveTimeKey{}).(*time.Time)
	if err != nil || !isTimed {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	*receivedAt, response.Body = time.Now(), io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// timeCall records the time from the start of an SDK call to the last byte of its last attempt.
func timeCall[Input, Output any](ctx context.Context, latency *bench.Histogram,
	call func(context.Context, *Input, ...func(*s3.Options)) (*Output, error), input *Input,
) (*Output, error) {
	start, receivedAt := time.Now(), new(time.Time)
	output, err := call(context.WithValue(ctx, receiveTimeKey{}, receivedAt), input)
	if err == nil {
		latency.AddSample(receivedAt.Sub(start))
	}
	return output, err
}
