package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

// Values of x-amz-content-sha256 other than a digest.
const (
	unsignedPayload          = "UNSIGNED-PAYLOAD"
	streamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	streamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	streamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// Payload reads a request body without its framing. Its errors, other than io.EOF, are *object.Error.
// The read that would deliver the last byte fails instead if the body is not authentic.
type Payload struct {
	// Size is the decoded length, or -1 if the client did not declare it.
	Size int64
	// TrailerName is the header that the client announced to follow the body, if any.
	TrailerName string

	source    io.Reader
	chunks    *chunkReader
	readCount int64
	// digest is nil unless the signature covers a digest of the whole body.
	digest         hash.Hash
	expectedDigest []byte
	err            error
}

func (p *Payload) openBody(request *httpserver.Request, payloadHash string, verifier chunkVerifier) error {
	*p = Payload{Size: request.ContentLength, source: request.Body, TrailerName: strings.ToLower(request.Header.Join("x-amz-trailer"))}
	if p.TrailerName != "" && payloadHash != streamingUnsignedTrailer && payloadHash != streamingSignedTrailer {
		return object.NewError(object.InvalidRequest, "x-amz-trailer requires x-amz-content-sha256 to be %s or %s.", streamingUnsignedTrailer, streamingSignedTrailer)
	}
	switch payloadHash {
	case unsignedPayload:
		return nil
	case streamingUnsignedTrailer, streamingSigned, streamingSignedTrailer:
		size, err := strconv.ParseUint(request.Header.Get("x-amz-decoded-content-length"), 10, 63)
		if err != nil {
			return object.NewError(MissingContentLength, "An aws-chunked body requires a valid x-amz-decoded-content-length.")
		}
		p.chunks = newChunkReader(request.Body, payloadHash, p.TrailerName, verifier)
		p.Size, p.source = int64(size), p.chunks
		return nil
	}
	expectedDigest, err := hex.DecodeString(payloadHash)
	if err != nil || len(expectedDigest) != sha256.Size {
		return object.NewError(object.InvalidArgument, "x-amz-content-sha256 must be a hexadecimal SHA-256, %s, %s, %s or %s.",
			unsignedPayload, streamingUnsignedTrailer, streamingSigned, streamingSignedTrailer)
	}
	p.digest, p.expectedDigest = sha256.New(), expectedDigest
	return nil
}

// GetTrailer returns the value of the header TrailerName, once the whole body has been read.
func (p *Payload) GetTrailer() string {
	if p.chunks == nil {
		return ""
	}
	return p.chunks.trailerValue
}

func (p *Payload) Read(destination []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	if p.Size >= 0 {
		destination = destination[:min(int64(len(destination)), p.Size-p.readCount)]
	}
	var count int
	var err error
	if len(destination) > 0 {
		count, err = p.source.Read(destination)
	}
	p.readCount += int64(count)
	if p.digest != nil {
		p.digest.Write(destination[:count])
	}
	if err == nil && p.readCount == p.Size {
		err = p.readEnd()
	}
	if err == nil {
		return count, nil
	}
	if p.err = p.convertEnd(err); !errors.Is(p.err, io.EOF) {
		return 0, p.err
	}
	return count, io.EOF
}

// readEnd consumes the framing after the last byte, and returns io.EOF if the body ends there.
func (p *Payload) readEnd() error {
	if p.chunks == nil {
		return io.EOF
	}
	if _, err := io.ReadFull(p.chunks, make([]byte, 1)); err != nil {
		return err
	}
	return object.NewError(object.IncompleteBody, "The body is longer than x-amz-decoded-content-length %d.", p.Size)
}

// convertEnd maps the error that ended the source to io.EOF for an authentic body, or to an S3 error.
func (p *Payload) convertEnd(err error) error {
	isEnd := errors.Is(err, io.EOF)
	switch {
	case isEnd && p.readCount < p.Size:
		return object.NewError(object.IncompleteBody, "The body ended after %d of %d bytes.", p.readCount, p.Size)
	case isEnd && p.digest != nil && !bytes.Equal(p.digest.Sum(nil), p.expectedDigest):
		return object.NewError(ContentSHA256Mismatch, "The SHA-256 of the body is %x, but x-amz-content-sha256 is %x.", p.digest.Sum(nil), p.expectedDigest)
	case isEnd:
		return io.EOF
	case errors.Is(err, httpserver.ErrBodyTimeout):
		return object.NewError(RequestTimeout, "The body stalled after %d bytes, and timed out.", p.readCount)
	case object.GetCode(err) != object.InternalError:
		return err
	}
	return object.NewError(object.IncompleteBody, "The body ended after %d bytes: %v.", p.readCount, err)
}
