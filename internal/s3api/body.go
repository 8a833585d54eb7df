package s3api

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"strings"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxDocumentSize = 4 << 20
	// A body above smallDocumentSize is received like an upload.
	smallDocumentSize = 64 << 10
	// minDeferredSize is the size from which an upload costs much more than a check of its target.
	minDeferredSize = 1 << 20
)

// parseBody describes the request body and the digests that it must have.
func (c *call) parseBody() (gateway.Body, error) {
	body, err := c.parseBodyWithoutChecksum()
	if err != nil {
		return body, err
	}
	kind, value, err := c.findChecksumHeader()
	if err != nil {
		return body, err
	}
	switch trailerName := c.identity.Payload.TrailerName; {
	case trailerName != "" && kind != nil:
		return body, object.NewError(object.InvalidRequest, "The request has both %s and the trailer %s.", kind.header, trailerName)
	case trailerName != "":
		if kind = findChecksumByHeader(trailerName); kind == nil {
			return body, object.NewError(object.NotImplemented, "The trailer %q is not implemented.", trailerName)
		}
		body.Trailer = (*checksumTrailer)(&c.identity.Payload)
	case kind != nil && c.isPlaceholderChecksum(kind, value):
	case kind != nil:
		if body.ExpectedChecksum, err = kind.decodeValue(value); err != nil {
			return body, err
		}
	default:
		body.ChecksumAlgorithm, err = c.parseChecksumAlgorithm()
		return body, err
	}
	body.ChecksumAlgorithm = kind.algorithm
	return body, c.checkAlgorithmEnabled(kind.algorithm)
}

func (c *call) parseBodyWithoutChecksum() (gateway.Body, error) {
	body := gateway.Body{Reader: &c.identity.Payload, Size: c.identity.Payload.Size}
	if text, found := c.Header.Lookup("content-md5"); found {
		var err error
		if body.ExpectedMD5, err = base64.StdEncoding.DecodeString(text); err != nil || len(body.ExpectedMD5) != md5.Size {
			return body, object.NewError(invalidDigest, "Content-MD5 must be the base64 encoding of %d bytes, not %.64q.", md5.Size, text)
		}
	}
	return body, nil
}

// parseObjectBody is parseBody for the bytes of an object or part.
func (c *call) parseObjectBody() (gateway.Body, error) {
	if c.ContentLength == 0 && !c.Header.HasField("content-length") {
		return gateway.Body{}, object.NewError(auth.MissingContentLength, "An upload requires Content-Length or chunked transfer encoding.")
	}
	body, err := c.parseBody()
	body.Reader = c.meterUpload(body.Size)
	body.IsDeferred = (body.Size >= minDeferredSize || body.Size == gateway.UnknownSize) && c.Header.HasField("expect")
	if payloadHash := c.Header.Get("x-amz-content-sha256"); len(payloadHash) == 2*sha256.Size {
		body.DeclaredSHA256 = strings.ToLower(payloadHash)
	}
	return body, err
}

type checksumTrailer auth.Payload

// GetChecksum returns an empty value, which matches no checksum, for a trailer that is not base64.
func (t *checksumTrailer) GetChecksum() []byte {
	value, err := base64.StdEncoding.DecodeString((*auth.Payload)(t).GetTrailer())
	if err != nil {
		return []byte{}
	}
	return value
}

// readDocument reads and verifies an XML body, and returns its root element.
func (c *call) readDocument(rootNames ...string) (*xmlElement, error) {
	content, err := c.readDocumentBytes()
	if err != nil {
		return nil, err
	}
	return parseXML(content, rootNames...)
}

func (c *call) readDocumentBytes() ([]byte, error) {
	body, err := c.parseBody()
	if err != nil {
		return nil, err
	}
	return c.readVerifiedBody(body)
}

// readVerifiedBody reads an XML body, checks its digests, and authorizes the operation again.
func (c *call) readVerifiedBody(body gateway.Body) ([]byte, error) {
	content, err := c.readBoundedBody(body)
	if err == nil {
		err = verifyDigests(body, content)
	}
	if err != nil {
		return nil, err
	}
	return content, c.repeatAuthorization()
}

// readBoundedBody reads an XML body within the memory limits.
func (c *call) readBoundedBody(body gateway.Body) ([]byte, error) {
	if body.Size > maxDocumentSize {
		return nil, newDocumentSizeError()
	}
	if body.Size > maxUnchargedSize || body.Size == gateway.UnknownSize {
		if err := c.chargeDocumentMemory(smallDocumentSize); err != nil {
			return nil, err
		}
	}
	var buffer bytes.Buffer
	if body.Size <= smallDocumentSize {
		buffer.Grow(int(max(body.Size, 0)) + bytes.MinRead)
		if _, err := buffer.ReadFrom(io.LimitReader(body.Reader, smallDocumentSize+1)); err != nil {
			return nil, err
		}
		if buffer.Len() <= smallDocumentSize {
			return buffer.Bytes(), nil
		}
	}
	return c.readLargeDocument(io.MultiReader(bytes.NewReader(buffer.Bytes()), body.Reader), body.Size)
}

// readLargeDocument receives the body like an upload, and charges its memory only when it is complete.
func (c *call) readLargeDocument(reader io.Reader, size int64) (content []byte, err error) {
	if size == gateway.UnknownSize {
		size = maxDocumentSize
	}
	err = c.server.gateway.ReceiveDocument(c.Context, reader, int(size)+1, func(received []byte) error {
		if len(received) > maxDocumentSize {
			return newDocumentSizeError()
		}
		if err := c.waitForDocumentMemory(estimateParsedSize(received)); err != nil {
			return err
		}
		content = bytes.Clone(received)
		return nil
	})
	return content, err
}

func newDocumentSizeError() error {
	return object.NewError(maxMessageLengthExceeded, "An XML body may have at most %d bytes.", maxDocumentSize)
}

func verifyDigests(body gateway.Body, content []byte) error {
	if body.ExpectedMD5 != nil && md5.Sum(content) != [md5.Size]byte(body.ExpectedMD5) {
		return object.NewError(object.BadDigest, "Content-MD5 does not match the body.")
	}
	expected := body.ExpectedChecksum
	if body.Trailer != nil {
		expected = body.Trailer.GetChecksum()
	}
	if expected == nil || body.ChecksumAlgorithm == pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_NONE {
		return nil
	}
	digest := checksum.New(body.ChecksumAlgorithm)
	digest.Write(content)
	if !bytes.Equal(digest.Sum(nil), expected) {
		return object.NewError(object.BadDigest, "%s does not match the body.", getChecksumKind(body.ChecksumAlgorithm).header)
	}
	return nil
}
