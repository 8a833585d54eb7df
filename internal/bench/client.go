package bench

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	connectTimeout = 5 * time.Second
	attemptTimeout = 60 * time.Second
	// maxAttemptCount attempts with doubling delays span about 10 seconds.
	maxAttemptCount = 10
	firstRetryDelay = 20 * time.Millisecond
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// client is one worker's connection. Workers share no transport and no signer, and so no lock.
type client struct {
	workload      *workload
	transport     *http.Transport
	signer        *v4.Signer
	endpointIndex uint64
	responseBody  bytes.Buffer
}

type request struct {
	// operation labels errors.
	operation, method string
	// key needs no escaping; query is escaped.
	bucket, key, query string
	header             http.Header
	body               []byte
	// expectsRefusal keeps a 4xx out of the error counts.
	expectsRefusal bool
}

type response struct {
	// status is 0 if no answer arrived.
	status    int
	errorCode string
	header    http.Header
	// body is valid until the client's next request.
	body       []byte
	requestMD5 [md5.Size]byte
	// wasRetried means that an earlier attempt may have taken effect.
	wasRetried bool
}

// isRefusal reports whether the server definitely rejected the last attempt.
func (r *response) isRefusal() bool {
	return r.status >= 300 && r.status < 500 && r.status != http.StatusTooManyRequests && r.errorCode != "RequestTimeout"
}

func (r *response) getETag() string { return strings.Trim(r.header.Get("Etag"), `"`) }

func (w *workload) newClient() *client {
	return &client{
		workload:      w,
		endpointIndex: w.clientCount.Add(1),
		signer:        v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }),
		transport: &http.Transport{
			DialContext:        (&net.Dialer{Timeout: connectTimeout}).DialContext,
			TLSClientConfig:    w.tlsConfig,
			DisableCompression: true,
			// The header and a small part leave in one system call.
			WriteBufferSize: 16 << 10,
		},
	}
}

func (c *client) closeConnections() { c.transport.CloseIdleConnections() }

// sendRequest retries on the next endpoint, under one invocation ID, until it has a success or a refusal.
func (c *client) sendRequest(ctx context.Context, r *request) (answer response, err error) {
	if r.header == nil {
		r.header = make(http.Header, 6)
	}
	requestMD5 := md5.Sum(r.body)
	if len(r.body) > 0 {
		r.header["Content-Md5"] = []string{base64.StdEncoding.EncodeToString(requestMD5[:])}
	}
	r.header["X-Amz-Content-Sha256"] = []string{unsignedPayload}
	r.header["Amz-Sdk-Invocation-Id"] = []string{strconv.FormatUint(rand.Uint64(), 16)}
	for attempt := 0; ; attempt++ {
		answer, err = c.sendAttempt(ctx, r)
		answer.requestMD5, answer.wasRetried = requestMD5, attempt > 0
		if err == nil || ctx.Err() != nil || answer.isRefusal() && r.expectsRefusal {
			return answer, err
		}
		c.workload.statistics.requestErrors.addEvent(r.operation+":"+answer.errorCode, err.Error())
		if answer.isRefusal() || attempt+1 == maxAttemptCount {
			return answer, err
		}
		c.endpointIndex++
		if !sleepFor(ctx, firstRetryDelay<<attempt) {
			return answer, err
		}
	}
}

func (c *client) sendAttempt(ctx context.Context, r *request) (response, error) {
	options := &c.workload.options
	endpoint := c.workload.endpoints[c.endpointIndex%uint64(len(c.workload.endpoints))]
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	outgoing, err := http.NewRequestWithContext(ctx, r.method, "", bytes.NewReader(r.body))
	if err != nil {
		return describeTransportError(err)
	}
	outgoing.URL = &url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host, Path: "/" + r.bucket + "/" + r.key, RawQuery: r.query}
	// The transport may still read the header of a failed attempt.
	outgoing.Header = r.header.Clone()
	credentials := aws.Credentials{AccessKeyID: options.AccessKey, SecretAccessKey: options.SecretKey}
	if err := c.signer.SignHTTP(ctx, credentials, outgoing, unsignedPayload, "s3", options.Region, time.Now()); err != nil {
		return describeTransportError(err)
	}
	incoming, err := c.transport.RoundTrip(outgoing)
	if err != nil {
		return describeTransportError(err)
	}
	defer incoming.Body.Close()
	c.responseBody.Reset()
	if _, err := c.responseBody.ReadFrom(incoming.Body); err != nil {
		return describeTransportError(err)
	}
	answer := response{status: incoming.StatusCode, header: incoming.Header, body: c.responseBody.Bytes()}
	// CompleteMultipartUpload may fail after it has sent status 200.
	if answer.status < 300 && (r.method != http.MethodPost || !bytes.Contains(answer.body, []byte("<Error>"))) {
		return answer, nil
	}
	var failure struct{ Code, Message string }
	if xml.Unmarshal(answer.body, &failure) != nil || failure.Code == "" {
		failure.Code = "HTTP" + strconv.Itoa(answer.status)
	}
	answer.errorCode = failure.Code
	return answer, fmt.Errorf("%s answered %d %s: %s", endpoint.Host, answer.status, failure.Code, failure.Message)
}

func describeTransportError(err error) (response, error) {
	if errors.Is(err, context.DeadlineExceeded) {
		return response{errorCode: "Timeout"}, err
	}
	return response{errorCode: "ConnectionError"}, err
}
