package requesttoken

import (
	"strconv"

	"github.com/rangestore/rangestore/internal/pb"
)

// DigestKind is the first byte of RequestToken.declared_body. The values are stored, and so must never change.
type DigestKind byte

// The digests that the headers of a request can declare.
const (
	DigestNone DigestKind = 1 + iota
	DigestMD5
	DigestSHA256
	// digestChecksum is added to the checksum algorithm.
	digestChecksum
)

// GetChecksumKind returns the kind of a checksum header.
func GetChecksumKind(algorithm pb.ChecksumAlgorithm) DigestKind {
	return digestChecksum + DigestKind(algorithm)
}

// EncodeDeclaredBody returns RequestToken.declared_body. digest is empty with DigestNone.
func EncodeDeclaredBody(size int64, kind DigestKind, digest string) []byte {
	var digits [20]byte
	sum := sumFields(string(strconv.AppendInt(digits[:0], size, 10)), digest)
	return append(append(make([]byte, 0, 1+fingerprintSize), byte(kind)), sum[:fingerprintSize]...)
}
