package bench

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// maxAttemptCount attempts with doubling delays span about 10 seconds.
	maxAttemptCount = 10
	firstRetryDelay = 20 * time.Millisecond
	// largeBodySize is the size from which hashing a body needs one of workload.hashSlots.
	largeBodySize = 1 << 20
)

// bodyConsumer receives consecutive slices of a response body. A retry starts again at offset 0.
type bodyConsumer func(offset int64, data []byte)

// client belongs to one worker, and shares no lock with other clients.
type client struct {
	workload      *workload
	signer        signer
	endpointIndex uint64
	// connection is nil or open to the current endpoint.
	connection   *connection
	requestHead  []byte
	responseBody bytes.Buffer
	link         link
	// requestErrors belongs to the client's tenant.
	requestErrors *eventCounter
}

type request struct {
	// operation labels errors.
	operation, method string
	// key needs no escaping; query is escaped and sorted by name.
	bucket, key, query string
	headers            []header
	body               []byte
	// expectsRefusal keeps a 4xx out of the error counts.
	expectsRefusal bool
	// consumeBody, unless nil, receives the body of a response with status 200.
	consumeBody bodyConsumer
}

type response struct {
	// status is 0 if no answer arrived.
	status    int
	errorCode string
	header    http.Header
	// body is valid until the client's next request.
	body       []byte
	requestMD5 [md5.Size]byte
	// streamedSize counts the bytes passed to request.consumeBody.
	streamedSize int64
	// sentAt is the start of the first attempt, after the body was hashed.
	sentAt time.Time
	// wasRetried means that an earlier attempt may have taken effect.
	wasRetried bool
}

// isRefusal reports whether the server definitely rejected the last attempt.
func (r *response) isRefusal() bool {
	return r.status >= 300 && r.status < 500 && r.status != http.StatusTooManyRequests && r.errorCode != "RequestTimeout"
}

func (r *response) getETag() string { return strings.Trim(r.header.Get("Etag"), `"`) }

func (w *workload) newClient() *client {
	return &client{workload: w, signer: signer{options: &w.options}, endpointIndex: w.clientCount.Add(1),
		requestErrors: &w.statistics.requestErrors}
}

func (c *client) closeConnection() {
	if c.connection != nil {
		c.connection.closeSocket()
		c.connection = nil
	}
}

// hashBody bounds the number of large bodies that are hashed at once. Thousands of runnable agents
// would otherwise add seconds of scheduling delay to every measured latency.
func (w *workload) hashBody(body []byte) (digest [md5.Size]byte, crc uint32) {
	if len(body) >= largeBodySize {
		w.hashSlots <- struct{}{}
		defer func() { <-w.hashSlots }()
	}
	return md5.Sum(body), crc32.ChecksumIEEE(body)
}

// newInvocationID returns a random ID in the form of a UUID.
func newInvocationID() string {
	high, low := rand.Uint64(), rand.Uint64()
	return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", high>>32, uint16(high>>16), uint16(high), low>>48, low<<16>>16)
}

// sendRequest adds the headers of current AWS SDKs. It retries on the next endpoint, under one invocation ID, until it has a
// success or a refusal.
func (c *client) sendRequest(ctx context.Context, r *request) (answer response, err error) {
	requestMD5, requestCRC := c.workload.hashBody(r.body)
	sentAt := time.Now()
	if len(r.body) > 0 && r.method == http.MethodPut && r.key != "" {
		checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, requestCRC))
		r.headers = append(r.headers, header{"x-amz-checksum-crc32", checksum}, header{"x-amz-sdk-checksum-algorithm", "CRC32"})
	}
	r.headers = append(r.headers, header{"amz-sdk-invocation-id", newInvocationID()}, header{name: "amz-sdk-request"})
	for attempt := 0; ; attempt++ {
		r.headers[len(r.headers)-1].value = fmt.Sprintf("attempt=%d; max=%d", attempt+1, maxAttemptCount)
		answer, err = c.sendAttempt(ctx, r)
		answer.requestMD5, answer.sentAt, answer.wasRetried = requestMD5, sentAt, attempt > 0
		if err == nil || ctx.Err() != nil || answer.isRefusal() && r.expectsRefusal {
			return answer, err
		}
		c.requestErrors.addEvent(r.operation+":"+answer.errorCode, err.Error())
		if answer.isRefusal() || attempt+1 == maxAttemptCount {
			return answer, err
		}
		c.closeConnection()
		c.endpointIndex++
		if !sleepFor(ctx, firstRetryDelay<<attempt) {
			return answer, err
		}
	}
}

func (c *client) sendAttempt(ctx context.Context, r *request) (_ response, err error) {
	endpoint, now := c.workload.endpoints[c.endpointIndex%uint64(len(c.workload.endpoints))], time.Now()
	if c.connection == nil || now.Sub(c.connection.lastUsedAt) > maxIdleTime {
		c.closeConnection()
		if c.connection, err = openConnection(ctx, endpoint, c.workload.tlsConfig, &c.link); err != nil {
			return describeTransportError(err)
		}
	}
	body := r.body
	if c.requestHead = c.signer.appendRequestHead(c.requestHead[:0], r, endpoint.Host, now); c.link.rate == 0 && len(body) <= maxInlineBodySize {
		c.requestHead, body = append(c.requestHead, body...), nil
	}
	answer, isReusable, err := c.connection.exchangeMessages(ctx, c.requestHead, body, &c.responseBody, r.consumeBody)
	if !isReusable {
		c.closeConnection()
	}
	if err != nil {
		return describeTransportError(err)
	}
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
	if os.IsTimeout(err) {
		return response{errorCode: "Timeout"}, err
	}
	return response{errorCode: "ConnectionError"}, err
}
