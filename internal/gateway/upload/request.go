package upload

import (
	"crypto/cipher"
	"crypto/md5"
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// UnknownSize is the Size of a Body whose length is known only at its end.
const UnknownSize = -1

// Request is one body to store under an object key.
type Request struct {
	Bucket, Key string
	// Body records how far a failed write has read it, for ComputeStoredMD5.
	Body Body
	// SignedAt is the SigV4 date in microseconds.
	SignedAt int64
	// ArrivedAt, unless zero, precedes every wait of the request.
	ArrivedAt time.Time
	// CustomerKey is nil without SSE-C.
	CustomerKey CustomerKey
	// Token may be nil for a part.
	Token *pb.RequestToken
	// SourceVersionID is that of a copy.
	SourceVersionID string
	// PartSource is CommitPart.expected_source.
	PartSource *pb.ExpectedSource
}

// Object is what a PutObject commits besides its bytes.
type Object struct {
	Attributes         *pb.ObjectAttributes
	Precondition       *pb.Precondition
	ExpectedSource     *pb.ExpectedSource
	IsRetentionBounded bool
	// Copy, unless nil, makes the body a copy in a secondary instead of a version.
	Copy        *pb.CopyTarget
	AccessKeyID string
}

// CustomerKey is the key of a request with SSE-C.
type CustomerKey interface {
	NewPartCipher(writeID []byte) cipher.AEAD
	// MaskDigests replaces the digests of a part by their stored form.
	MaskDigests(part *pb.Part, objectKey string)
}

// Body is the payload of a write. A Writer reads it to io.EOF before it commits anything, on the
// caller's goroutine, and returns any other error of Reader unchanged.
type Body struct {
	Reader io.Reader
	// Size is the declared length, or UnknownSize.
	Size int64
	// IsDeferred means that the client sends nothing before the first read, so that an earlier refusal saves a large
	// transfer.
	IsDeferred bool
	// ExpectedMD5 is the decoded Content-MD5, or nil.
	ExpectedMD5 []byte
	// DeclaredSHA256 is the hexadecimal payload hash that Reader verifies, or "".
	DeclaredSHA256 string
	// ChecksumAlgorithm selects the checksum to compute and store.
	ChecksumAlgorithm pb.ChecksumAlgorithm
	// ExpectedChecksum is the decoded checksum header, or nil.
	ExpectedChecksum []byte
	// Trailer, unless nil, supplies the expected checksum in place of ExpectedChecksum.
	Trailer ChecksumTrailer

	// These are the state of a failed write: the MD5 of its part, or nil if it has failed earlier, and how far it has read.
	storedMD5 []byte
	progress  *bodyProgress
}

// ChecksumTrailer is a checksum that follows the body.
type ChecksumTrailer interface {
	// GetChecksum returns the decoded value. It is called only after io.EOF.
	GetChecksum() []byte
}

// CopySource is a Body.Reader whose bytes come from the cluster, so that it needs neither the spool nor token renewals.
type CopySource interface {
	io.Reader
	// StartChunk precedes the reads of the next size bytes, once the write holds their buffer.
	StartChunk(size int)
}

// CommitChecker is a Body.Reader that can refuse its write.
type CommitChecker interface {
	// CheckCommit follows the last read and, for a body above MaxGroupedChunkSize, the last chunk write. For a smaller one it is
	// repeated after a slow chunk write. It fails if the write must not be committed.
	CheckCommit() error
}

// StoredPart is the result of PutPart. MD5 is its ETag, which with SSE-C is a MAC.
type StoredPart struct {
	Size, LastModifiedUs int64
	MD5                  [md5.Size]byte
	// Checksum is nil if the part has none.
	Checksum *pb.Checksum
}
