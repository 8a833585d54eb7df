// Package client sends S3 requests through aws-sdk-go-v2 and records them.
//
// A request is retried with the same token, on the next endpoint, until it has
// a definitive response. A history therefore has no unknown outcomes unless the
// cluster stayed unavailable for the whole operation timeout.
package client

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"

	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	// endpointBackoff is how long new operations avoid an endpoint after a failed attempt.
	endpointBackoff = time.Second
	maxRetryDelay   = time.Second
)

// Options configures a Client.
type Options struct {
	Endpoints                    []string
	Region, AccessKey, SecretKey string
	// AttemptTimeout bounds one HTTP exchange.
	AttemptTimeout time.Duration
	// OperationTimeout bounds all attempts of a request. Exceeding it closes the client.
	OperationTimeout time.Duration
	// DropProbability is the share of mutation responses that are recorded, then
	// treated as lost. A fifth as many attempts are canceled in flight, so that
	// the retry runs concurrently with the original.
	DropProbability float64
	// ClockOffsets are tried as the signing time's offset after RequestTimeTooSkewed,
	// in addition to 0 and the offset of the response's Date header.
	ClockOffsets []time.Duration
}

// Client records its operations in one history. It is safe for concurrent use.
type Client struct {
	options          Options
	history          *history.History
	transport        *slowTransport
	endpoints        []*endpoint
	ctx              context.Context
	cancel           context.CancelCauseFunc
	clockOffset      atomic.Int64
	skewMutex        sync.Mutex
	skewCount        int
	successCount     atomic.Int64
	areDeletionsHeld atomic.Bool
	recoveryEnd      atomic.Int64 // history time
	uploads          sync.Map     // uploadKey to *uploadState
}

type endpoint struct {
	sdk        *s3.Client
	avoidUntil atomic.Int64 // history time
}

// New returns a client with an empty history.
func New(options Options) *Client {
	c := &Client{options: options, history: history.New(), transport: newSlowTransport(options.AttemptTimeout)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	for _, url := range options.Endpoints {
		c.endpoints = append(c.endpoints, &endpoint{sdk: s3.New(s3.Options{
			BaseEndpoint:               aws.String(url),
			Region:                     options.Region,
			Credentials:                credentials.NewStaticCredentialsProvider(options.AccessKey, options.SecretKey, ""),
			UsePathStyle:               true,
			Retryer:                    aws.NopRetryer{},
			HTTPClient:                 &http.Client{Transport: c.transport},
			HTTPSignerV4:               offsetSigner{signer, c},
			Logger:                     logging.Nop{},
			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
			ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		})})
	}
	return c
}

// Close cancels all current and future operations.
func (c *Client) Close() {
	c.cancel(nil)
	c.transport.CloseIdleConnections()
}

// GetError returns why the client is closed, or nil if it is open.
func (c *Client) GetError() error { return context.Cause(c.ctx) }

// GetHistory returns the history that the client records to.
func (c *Client) GetHistory() *history.History { return c.history }

// GetWriteCount returns the number of versions that were acknowledged so far.
func (c *Client) GetWriteCount() int64 { return c.successCount.Load() }

// GetServerTime returns the client's estimate of the cluster's wall clock.
func (c *Client) GetServerTime() time.Time {
	return c.history.GetWallTime(c.history.GetTime()).Add(time.Duration(c.clockOffset.Load()))
}

// Send performs and records a request. affinity selects the first endpoint to
// try and the header that carries the token.
func (c *Client) Send(affinity int, request history.Request) *history.Operation {
	operation := &history.Operation{Request: request}
	if c.GetError() != nil {
		operation.Error = c.GetError().Error()
		return operation
	}
	operation.MayBeHeld = c.evaluateHold(&request)
	call := newCall(operation, affinity)
	if request.Kind == history.PutObject || request.Kind == history.UploadPart {
		call.body = selectRange(request.Content.Generate(), &request)
	}
	isDroppable := request.Kind.HasToken() || request.Kind == history.UploadPart
	start := c.history.GetTime()
	index := c.selectEndpoint(affinity)
	for retryDelay := 5 * time.Millisecond; ; index = c.selectEndpoint(index + 1) {
		timeout := c.options.AttemptTimeout
		isCanceled := isDroppable && mathrand.Float64() < c.options.DropProbability/5
		if isCanceled {
			timeout = mathrand.N(10 * time.Millisecond)
		}
		attempt := c.sendAttempt(c.ctx, index, call, timeout)
		recordAttempt(operation, attempt)
		if attempt.Response.IsDefinitive() {
			if !isDroppable || mathrand.Float64() >= c.options.DropProbability {
				break
			}
			// Some retries are late enough to reach another leader.
			if mathrand.IntN(10) == 0 {
				time.Sleep(mathrand.N(2 * time.Second))
			}
			continue
		}
		if c.history.GetTime()-start > c.options.OperationTimeout {
			operation.IsTimedOut = true
			c.cancel(fmt.Errorf("no definitive response within %v: %v", c.options.OperationTimeout, operation))
		}
		if c.GetError() != nil {
			break
		}
		if !isCanceled {
			c.endpoints[index].avoidUntil.Store(int64(c.history.GetTime() + endpointBackoff))
			time.Sleep(retryDelay/2 + mathrand.N(retryDelay/2))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
	}
	if !request.Kind.IsRead() {
		operation.Call = start
	}
	c.recordUpload(operation)
	c.recordOperation(operation)
	return operation
}

// SendOnce performs and records a single attempt of a write with an unsigned
// payload. Concurrent calls may share body, the bytes of request.Content.
func (c *Client) SendOnce(ctx context.Context, affinity int, request history.Request, body []byte) *history.Operation {
	operation := &history.Operation{Request: request}
	call := newCall(operation, affinity)
	call.body, call.isPayloadUnsigned = body, true
	operation.Attempt = c.sendAttempt(ctx, affinity%len(c.endpoints), call, c.options.AttemptTimeout)
	c.recordOperation(operation)
	return operation
}

// ResendWrite repeats a recorded PutObject with its token, as after a lost response, and adds the attempt to operation.
func (c *Client) ResendWrite(affinity int, operation *history.Operation) history.Response {
	call := newCall(&history.Operation{Request: operation.Request}, affinity)
	call.token, call.body = operation.Token, operation.Request.Content.Generate()
	attempt := c.sendAttempt(c.ctx, c.selectEndpoint(affinity), call, c.options.AttemptTimeout)
	operation.OtherAttempts = append(operation.OtherAttempts, attempt)
	return attempt.Response
}

func newCall(operation *history.Operation, affinity int) *call {
	if operation.Request.Kind.HasToken() {
		operation.Token = rand.Text()
	}
	token := operation.Token
	if operation.Request.Kind == history.UploadPart && operation.Request.PartNumber%2 == 0 {
		token = rand.Text() // SDKs send one, and other clients do not. The checker relies on neither.
	}
	tokenHeaders := [...]string{"X-Amz-Client-Token", "Amz-Sdk-Invocation-Id"}
	return &call{Request: &operation.Request, token: token, tokenHeader: tokenHeaders[affinity%2]}
}

func (c *Client) recordOperation(operation *history.Operation) {
	if operation.Request.Kind.CreatesVersion() && operation.Response.IsSuccess() {
		c.successCount.Add(1)
	}
	c.history.Append(operation)
}

func recordAttempt(operation *history.Operation, attempt history.Attempt) {
	if !operation.Response.IsDefinitive() {
		operation.Attempt, attempt = attempt, operation.Attempt
	}
	if attempt.Return != 0 {
		operation.OtherAttempts = append(operation.OtherAttempts, attempt)
	}
}

func (c *Client) selectEndpoint(preferredIndex int) int {
	now := int64(c.history.GetTime())
	for distance := range c.endpoints {
		if index := (preferredIndex + distance) % len(c.endpoints); c.endpoints[index].avoidUntil.Load() <= now {
			return index
		}
	}
	return preferredIndex % len(c.endpoints)
}

func (c *Client) sendAttempt(ctx context.Context, index int, call *call, timeout time.Duration) history.Attempt {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	usedOffset := c.clockOffset.Load()
	attempt := history.Attempt{Endpoint: index, Call: c.history.GetTime()}
	response, err := call.invokeOperation(ctx, c.endpoints[index].sdk)
	attempt.Return = c.history.GetTime()
	if err != nil {
		var serverTime time.Time
		if response, serverTime = convertError(err); response.Code == "RequestTimeTooSkewed" {
			c.adjustClockOffset(usedOffset, serverTime)
		}
		if response.Status != http.StatusNotFound && response.Status != http.StatusPreconditionFailed {
			attempt.Error = err.Error()
		}
	}
	attempt.Response = response
	return attempt
}

// adjustClockOffset replaces a rejected signing offset with the next candidate.
func (c *Client) adjustClockOffset(rejectedOffset int64, serverTime time.Time) {
	c.skewMutex.Lock()
	defer c.skewMutex.Unlock()
	candidates := append([]time.Duration{0}, c.options.ClockOffsets...)
	if !serverTime.IsZero() {
		// Rounding removes the Date header's truncation and the response's latency.
		candidates = append(candidates, serverTime.Sub(c.history.GetWallTime(c.history.GetTime())).Round(time.Minute))
	}
	if c.clockOffset.CompareAndSwap(rejectedOffset, int64(candidates[c.skewCount%len(candidates)])) {
		c.skewCount++
	}
}

// offsetSigner signs with the client's estimate of the cluster's wall clock.
type offsetSigner struct {
	signer *v4.Signer
	client *Client
}

func (s offsetSigner) SignHTTP(ctx context.Context, keys aws.Credentials, request *http.Request,
	payloadHash, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	return s.signer.SignHTTP(ctx, keys, request, payloadHash, service, region, s.client.GetServerTime(), options...)
}
