package auth

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	// maxLineSize limits a chunk header and a trailer line.
	maxLineSize = 1024
	// maxTrailerLineCount allows for the checksum, its signature and the blank lines around them.
	maxTrailerLineCount = 8
	emptySHA256         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// chunkVerifier checks the chain of signatures that starts with that of the request.
type chunkVerifier struct {
	key                          *signingKey
	timestamp, previousSignature string
}

func (v *chunkVerifier) verifyNext(signature string, digest hash.Hash, isTrailer bool) error {
	s := v.key.signers.Get().(*signer)
	defer v.key.signers.Put(s)
	if isTrailer {
		s.text = appendLines(s.text[:0], algorithmV4+"-TRAILER", v.timestamp, v.key.scope, v.previousSignature)
	} else {
		s.text = appendLines(s.text[:0], algorithmV4+"-PAYLOAD", v.timestamp, v.key.scope, v.previousSignature, emptySHA256)
	}
	s.text = hex.AppendEncode(s.text, digest.Sum(nil))
	digest.Reset()
	if !s.verifyText(signature) {
		return object.NewError(SignatureDoesNotMatch, "The signature of a chunk or of the trailer does not match its content.")
	}
	v.previousSignature = signature
	return nil
}

// chunkReader decodes an aws-chunked body in constant memory. It returns a chunk's bytes before it
// has verified them, and io.EOF only after it has verified all chunks and the trailer.
type chunkReader struct {
	source   *bufio.Reader
	verifier chunkVerifier
	// digest is nil if the chunks are unsigned.
	digest           hash.Hash
	hasSignedTrailer bool
	trailerName      string
	trailerValue     string

	isInChunk      bool
	remainingSize  uint64
	chunkSignature string
}

func newChunkReader(body io.Reader, payloadHash, trailerName string, verifier chunkVerifier) *chunkReader {
	r := &chunkReader{
		source: bufio.NewReaderSize(body, maxLineSize), verifier: verifier,
		trailerName: trailerName, hasSignedTrailer: payloadHash == streamingSignedTrailer,
	}
	if payloadHash != streamingUnsignedTrailer {
		r.digest = sha256.New()
	}
	return r
}

func (r *chunkReader) Read(destination []byte) (int, error) {
	if r.remainingSize == 0 {
		if err := r.startChunk(); err != nil {
			return 0, err
		}
	}
	count, err := r.source.Read(destination[:min(uint64(len(destination)), r.remainingSize)])
	r.remainingSize -= uint64(count)
	if r.digest != nil {
		r.digest.Write(destination[:count])
	}
	return count, rejectEOF(err)
}

// startChunk ends the current chunk and reads the next header. After the last chunk it returns io.EOF.
func (r *chunkReader) startChunk() error {
	if r.isInChunk {
		line, err := r.readLine()
		if err != nil {
			return rejectEOF(err)
		}
		if line != "" {
			return object.NewError(object.IncompleteBody, "A chunk of the aws-chunked body is longer than its header declares.")
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	sizeText, extension, _ := strings.Cut(line, ";")
	if r.remainingSize, err = strconv.ParseUint(sizeText, 16, 63); err != nil {
		return object.NewError(object.IncompleteBody, "The aws-chunked body has the invalid chunk size %.32q.", sizeText)
	}
	r.isInChunk, r.chunkSignature = true, strings.TrimPrefix(extension, "chunk-signature=")
	if r.remainingSize > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return r.readTrailer()
}

func (r *chunkReader) verifyChunk() error {
	if r.digest == nil {
		return nil
	}
	return r.verifier.verifyNext(r.chunkSignature, r.digest, false)
}

// readTrailer reads to the end of the body, because clients differ in where they put blank lines.
func (r *chunkReader) readTrailer() error {
	var signature string
	for lineCount, isEnd := 0, false; !isEnd; lineCount++ {
		line, err := r.readLine()
		if isEnd = errors.Is(err, io.EOF); err != nil && !isEnd {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case lineCount == maxTrailerLineCount:
			return object.NewError(MalformedTrailer, "The trailer has more than %d lines.", maxTrailerLineCount)
		case line == "":
		case name == "x-amz-trailer-signature" && r.hasSignedTrailer:
			signature = value
		case name != "" && name == r.trailerName && r.trailerValue == "":
			r.trailerValue = value
		default:
			return object.NewError(MalformedTrailer, "The trailer %.64q is repeated, or not declared in x-amz-trailer.", name)
		}
	}
	if r.trailerName == "" {
		return io.EOF
	}
	if r.trailerValue == "" {
		return object.NewError(MalformedTrailer, "The declared trailer %s is missing.", r.trailerName)
	}
	if r.hasSignedTrailer {
		r.digest.Write([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
		if err := r.verifier.verifyNext(signature, r.digest, true); err != nil {
			return err
		}
	}
	return io.EOF
}

func (r *chunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", object.NewError(object.IncompleteBody, "A framing line of the aws-chunked body exceeds %d bytes.", maxLineSize)
	}
	return strings.TrimRight(string(line), "\r\n"), err
}

// rejectEOF marks an end of input inside the framing as a truncation.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
