package httpserver

import (
	"bufio"
	"errors"
	"io"
	"net/http/httputil"
	"os"
	"slices"
	"strconv"
)

const continueResponse = "HTTP/1.1 100 Continue\r\n\r\n"

type requestBody struct {
	connection *connection
	// chunks is nil unless the body has chunked transfer encoding, and reads from encoded.
	chunks  io.Reader
	encoded *bufio.Reader
	// remainingSize is negative for a chunked body, whose client may announce announcedSize bytes of content.
	remainingSize, announcedSize int64
	receivedSize                 int64
	// awaitsContinue means that the client does not send the body before it gets 100 Continue.
	awaitsContinue bool
	// err is io.EOF once the body has been read to its end.
	err error
}

func (b *requestBody) startBody(c *connection, expectsContinue bool) {
	*b = requestBody{connection: c, remainingSize: c.request.ContentLength, awaitsContinue: expectsContinue}
	if b.remainingSize == 0 {
		b.err = io.EOF
	} else if b.remainingSize < 0 {
		size, _ := c.request.Header.Lookup("x-amz-decoded-content-length")
		b.announcedSize, _ = strconv.ParseInt(size, 10, 64) // A wrong value delays only this body.
		b.encoded = bufio.NewReader(&c.input)
		b.chunks = httputil.NewChunkedReader(b.encoded)
	}
}

func (b *requestBody) Read(destination []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.awaitsContinue {
		b.awaitsContinue = false
		if b.err = b.connection.writeBuffers([]byte(continueResponse), nil); b.err != nil {
			return 0, b.err
		}
		b.connection.probe.allowProbe()
	}
	if b.chunks != nil {
		b.connection.socket.batchInput(b.announcedSize - b.receivedSize - int64(len(destination)))
		if count, err = b.chunks.Read(destination); errors.Is(err, io.EOF) {
			err = b.skipTrailer()
		}
	} else {
		b.connection.socket.batchInput(b.remainingSize)
		count, err = b.connection.input.Read(destination[:min(int64(len(destination)), b.remainingSize)])
		if b.remainingSize -= int64(count); b.remainingSize == 0 {
			err = io.EOF
		} else if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}
	b.receivedSize += int64(count)
	if b.err = err; err != nil && isTimeout(err) {
		b.err = ErrBodyTimeout
	}
	return count, b.err
}

// skipTrailer reads the blank line that ends a chunked body, and returns io.EOF. S3 has its trailers
// inside the body, so a field here is refused rather than ignored.
func (b *requestBody) skipTrailer() error {
	line, err := b.encoded.ReadSlice('\n')
	switch {
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	case err != nil:
		return err
	case string(line) != "\r\n":
		return newSyntaxError("HTTP trailer fields are not supported")
	}
	// These bytes belong to the next request.
	if excess, _ := b.encoded.Peek(b.encoded.Buffered()); len(excess) > 0 {
		b.connection.input.replaceUnread(slices.Concat(excess, b.connection.input.unread))
	}
	return io.EOF
}

func isTimeout(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }
