package httpserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// UnknownLength is the content length of a response that ends when its handler returns.
const UnknownLength = -1

// maxBufferedSize is the size up to which a response is copied, so that it leaves in one write.
const maxBufferedSize = 16 << 10

var (
	errBodyTooLong = errors.New("response body exceeds its declared length")
	errAborted     = errors.New("the handler aborted the response")
)

// responseBuffers are held only from the first field of a response to its end, so they stay in the CPU cache.
type responseBuffers struct {
	fields []byte
	// output holds bytes that are not sent yet.
	output []byte
}

var responseBufferPool = sync.Pool{New: func() any { return new(responseBuffers) }}

// response implements ResponseWriter. A connection reuses it.
type response struct {
	connection *connection
	// responseBuffers is nil before acquireBuffers.
	*responseBuffers
	// remainingSize is the number of body bytes still to be written, or -1 before WriteHeader.
	remainingSize int64
	sentSize      int64
	// A body of unknown length is chunked, so that its abort is visible through a TCP proxy. For HTTP/1.0 it ends with the connection.
	hasUnknownLength, isChunked bool
	discardsBody                bool
	closesConnection            bool
	err                         error
}

func (r *response) startResponse(discardsBody, closesConnection bool) {
	r.remainingSize, r.sentSize, r.err = -1, 0, nil
	r.discardsBody, r.closesConnection, r.hasUnknownLength = discardsBody, closesConnection, false
	// Only a successful request, which is authenticated, gets the download timeout.
	r.connection.socket.limitWrites(r.connection.server.options.Timeouts.Header)
}

func (r *response) acquireBuffers() {
	if r.responseBuffers == nil {
		r.connection.prefetchForResponse()
		r.responseBuffers = responseBufferPool.Get().(*responseBuffers)
	}
}

func (r *response) AddHeader(name, value string) {
	r.acquireBuffers()
	r.fields = append(append(append(r.fields, name...), ": "...), value...)
	for rest := r.fields[len(r.fields)-len(value):]; ; {
		index := findControlCharacter(rest)
		if index < 0 {
			break
		}
		rest[index], rest = ' ', rest[index+1:]
	}
	r.fields = append(r.fields, "\r\n"...)
}

func (r *response) AddFields(lines []byte) {
	r.acquireBuffers()
	r.fields = append(r.fields, lines...)
}

func (r *response) WriteHeader(status int, contentLength int64) {
	r.acquireBuffers()
	c := r.connection
	if status < http.StatusBadRequest {
		c.socket.limitWrites(c.server.options.Timeouts.Download)
	} else if status == http.StatusServiceUnavailable {
		c.recordRefusal()
	}
	if c.body.awaitsContinue && c.request.ContentLength == 0 {
		// Some versions of botocore misread the next response if an empty upload gets no 100 Continue.
		r.output = append(r.output, continueResponse...)
	}
	if status == http.StatusOK {
		r.output = append(r.output, "HTTP/1.1 200 OK\r\n"...)
	} else {
		r.output = strconv.AppendInt(append(r.output, "HTTP/1.1 "...), int64(status), 10)
		r.output = append(append(append(r.output, ' '), http.StatusText(status)...), "\r\n"...)
	}
	r.output = append(r.output, r.fields...)
	if r.closesConnection = r.closesConnection || !c.body.canDiscardRest() || c.server.isKeepAliveDisabled.Load(); r.closesConnection {
		r.output = append(r.output, "Connection: close\r\n"...)
	}
	r.isChunked = contentLength == UnknownLength && !c.request.IsHTTP10
	switch {
	case status == http.StatusNoContent || status == http.StatusNotModified:
		r.discardsBody = true
	case contentLength != UnknownLength:
		r.output = append(strconv.AppendInt(append(r.output, "Content-Length: "...), contentLength, 10), "\r\n"...)
	case r.isChunked:
		r.output = append(r.output, "Transfer-Encoding: chunked\r\n"...)
	default:
		// A FIN would complete this body, so until finishResponse any close must send a RST, even that of a crash.
		c.socket.setResetOnClose(true)
	}
	r.output = append(r.output, "\r\n"...)
	r.hasUnknownLength = contentLength == UnknownLength && !r.discardsBody
	if r.remainingSize = contentLength; r.discardsBody || r.hasUnknownLength {
		r.remainingSize = 0
	}
}

func (r *response) Write(data []byte) (int, error) { return r.WriteWithin(data, 0) }

// WriteWithin has no timeout if that is 0.
func (r *response) WriteWithin(data []byte, timeout time.Duration) (int, error) {
	count := len(data)
	switch {
	case r.discardsBody || r.err != nil || count == 0:
	case r.hasUnknownLength && !r.isChunked:
		r.output = append(r.output, data...)
		r.flushOutput()
	case r.hasUnknownLength:
		r.output = fmt.Appendf(r.output, "%x\r\n%s\r\n", count, data)
		r.flushOutput()
	case int64(count) > r.remainingSize:
		r.err = errBodyTooLong
	case len(r.output)+count <= maxBufferedSize:
		r.remainingSize -= int64(count)
		r.output = append(r.output, data...)
	default:
		var deadline time.Time
		if timeout > 0 {
			deadline = time.Now().Add(timeout)
		}
		count, r.err = r.connection.writeUntil(r.output, data, deadline)
		outputCount := min(count, len(r.output))
		r.output, count = append(r.output[:0], r.output[outputCount:]...), count-outputCount
		r.remainingSize -= int64(count)
	}
	if r.err != nil {
		return 0, r.err
	}
	if !r.discardsBody {
		r.sentSize += int64(count)
	}
	return count, nil
}

func (r *response) WaitUntilWritable() (size int, _ error) {
	if r.flushOutput(); r.err == nil {
		size, r.err = r.connection.socket.waitUntilWritable()
	}
	return size, r.err
}

func (r *response) AbortResponse() { r.err = errAborted }

func (r *response) GetTransfer() Transfer {
	body := &r.connection.body
	hasWriteFailed := r.err != nil && !errors.Is(r.err, errAborted) && !errors.Is(r.err, errBodyTooLong)
	hasReadFailed := body.err != nil && !errors.Is(body.err, io.EOF)
	return Transfer{ReceivedSize: body.receivedSize, SentSize: r.sentSize, IsInterrupted: hasWriteFailed || hasReadFailed}
}

func (r *response) flushOutput() {
	if r.err == nil {
		r.err = r.connection.writeBuffers(r.output, nil)
	}
	r.output = r.output[:0]
}

// finishResponse sends the buffered bytes, and reports whether the client got a complete response.
func (r *response) finishResponse() bool {
	r.acquireBuffers()
	if r.hasUnknownLength && r.isChunked {
		r.output = append(r.output, "0\r\n\r\n"...)
	} else if r.hasUnknownLength && r.err == nil {
		r.connection.socket.setResetOnClose(false)
	}
	r.flushOutput()
	r.fields = r.fields[:0]
	responseBufferPool.Put(r.responseBuffers)
	r.responseBuffers = nil
	return r.err == nil && r.remainingSize == 0
}
