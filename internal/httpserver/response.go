package httpserver

import (
	"errors"
	"net/http"
	"strconv"
)

// maxBufferedSize is the size up to which a response is copied, so that it leaves in one write.
const maxBufferedSize = 16 << 10

var errBodyTooLong = errors.New("response body exceeds its declared length")

// response implements ResponseWriter. A connection reuses it and its buffers.
type response struct {
	connection *connection
	fields     []byte
	// output holds bytes that are not sent yet.
	output []byte
	// remainingSize is the number of body bytes still to be written, or -1 before WriteHeader.
	remainingSize    int64
	discardsBody     bool
	closesConnection bool
	err              error
}

func (r *response) startResponse(discardsBody, closesConnection bool) {
	r.fields, r.output, r.remainingSize, r.err = r.fields[:0], r.output[:0], -1, nil
	r.discardsBody, r.closesConnection = discardsBody, closesConnection
}

func (r *response) AddHeader(name, value string) {
	r.fields = append(append(r.fields, name...), ": "...)
	start := len(r.fields)
	r.fields = append(append(r.fields, value...), "\r\n"...)
	for index := range len(value) {
		if character := value[index]; character < ' ' && character != '\t' || character == 0x7F {
			r.fields[start+index] = ' '
		}
	}
}

func (r *response) WriteHeader(status int, contentLength int64) {
	c := r.connection
	if c.body.awaitsContinue && c.request.ContentLength == 0 {
		// Some versions of botocore misread the next response if an empty upload gets no 100 Continue.
		r.output = append(r.output, continueResponse...)
	}
	r.output = strconv.AppendInt(append(r.output, "HTTP/1.1 "...), int64(status), 10)
	r.output = append(append(append(r.output, ' '), http.StatusText(status)...), "\r\n"...)
	r.output = append(r.output, r.fields...)
	if status == http.StatusNoContent || status == http.StatusNotModified {
		r.discardsBody = true
	} else {
		r.output = append(strconv.AppendInt(append(r.output, "Content-Length: "...), contentLength, 10), "\r\n"...)
	}
	if r.closesConnection = r.closesConnection || !c.body.canDiscardRest() || c.server.isStopping.Load(); r.closesConnection {
		r.output = append(r.output, "Connection: close\r\n"...)
	}
	r.output = append(r.output, "\r\n"...)
	if r.remainingSize = contentLength; r.discardsBody {
		r.remainingSize = 0
	}
}

func (r *response) Write(data []byte) (int, error) {
	switch {
	case r.discardsBody || r.err != nil:
	case int64(len(data)) > r.remainingSize:
		r.err = errBodyTooLong
	case len(r.output)+len(data) <= maxBufferedSize:
		r.remainingSize -= int64(len(data))
		r.output = append(r.output, data...)
	default:
		r.remainingSize -= int64(len(data))
		r.err = r.connection.writeBuffers(r.output, data)
		r.output = r.output[:0]
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// flushOutput sends the buffered bytes, and reports whether the client got a complete response.
func (r *response) flushOutput() bool {
	return r.err == nil && r.connection.writeBuffers(r.output, nil) == nil && r.remainingSize == 0
}
