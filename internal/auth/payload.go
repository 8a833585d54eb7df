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
	// mayExceedSize means that Size is not the Content-Length, at which source would end.
	mayExceedSize bool
	// digest is nil unless the request declares a digest of the whole body.
	digest         hash.Hash
	expectedDigest []byte
	err            error
}

func (p *Payload) openBody(request *httpserver.Request, payloadHash string, verifier chunkVerifier) error {
	payloadHash, err := selectPayloadHash(request.Header, payloadHash)
	if err != nil {
		return err
	}
	*p = Payload{Size: request.ContentLength, source: request.Body, TrailerName: strings.ToLower(request.Header.Join("x-amz-trailer"))}
	if p.TrailerName != "" && payloadHash != streamingUnsignedTrailer && payloadHash != streamingSignedTrailer {
		return object.NewError(object.InvalidRequest, "x-amz-trailer requires x-amz-content-sha256 to be %s or %s.", streamingUnsignedTrailer, streamingSignedTrailer)
	}
	isSignedStream := payloadHash == streamingSigned || payloadHash == streamingSignedTrailer
	if isSignedStream && verifier.key == nil {
		return object.NewError(object.InvalidRequest, "x-amz-content-sha256 %s requires Signature Version 4.", payloadHash)
	}
	isStream := isSignedStream || payloadHash == streamingUnsignedTrailer
	if err := p.parseDecodedLength(request.Header, isStream); err != nil {
		return err
	}
	if isStream {
		p.chunks = newChunkReader(request.Body, payloadHash, p.TrailerName, verifier)
		p.source = p.chunks
	}
	if isStream || payloadHash == unsignedPayload {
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

// selectPayloadHash returns the form of the body. The signature of a URL has UNSIGNED-PAYLOAD, but its user may declare a form.
func selectPayloadHash(header httpserver.Fields, signedHash string) (string, error) {
	selected := signedHash
	for _, field := range header {
		if field.Name != "x-amz-content-sha256" || field.Value == selected || field.Value == unsignedPayload {
			continue
		}
		if selected != unsignedPayload {
			return "", object.NewError(object.InvalidArgument, "x-amz-content-sha256 is both %.64q and %.64q.", selected, field.Value)
		}
		selected = field.Value
	}
	return selected, nil
}

// parseDecodedLength sets Size to x-amz-decoded-content-length, which only an aws-chunked body requires.
func (p *Payload) parseDecodedLength(header httpserver.Fields, isStream bool) error {
	text, found := header.Lookup("x-amz-decoded-content-length")
	if !found && !isStream {
		return nil
	}
	size, err := strconv.ParseUint(text, 10, 63)
	switch {
	case err != nil:
		return object.NewError(MissingContentLength, "x-amz-decoded-content-length must be a number of bytes, not %.32q.", text)
	case isStream || p.Size < 0:
		p.Size, p.mayExceedSize = int64(size), true
	case p.Size != int64(size):
		return object.NewError(object.InvalidRequest,
			"x-amz-decoded-content-length is %d, but Content-Length is %d, and x-amz-content-sha256 declares no aws-chunked body.", size, p.Size)
	}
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
	if !p.mayExceedSize {
		return io.EOF
	}
	if _, err := io.ReadFull(p.source, make([]byte, 1)); err != nil {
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
