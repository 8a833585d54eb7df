package clusterkey

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// The salt of a rewrapped key continues with the digests of its predecessors, newest first. They are therefore authenticated,
// and identify an earlier wrap of the same key without the secret of that wrap.
const (
	digestSize = 8
	// maxPredecessorCount keeps a wrapped key within one block of a state file.
	maxPredecessorCount = 256
)

// ComputeDigest identifies a wrapped key. It permits no guess of the secret.
func ComputeDigest(wrapped []byte) uint64 {
	digest := sha256.Sum256(wrapped)
	return binary.BigEndian.Uint64(digest[:])
}

// IsRewrapped reports whether wrapped is a result of RewrapKey.
func IsRewrapped(wrapped []byte) bool { return len(wrapped) > saltSize+sealedKeySize }

func getPredecessorDigests(wrapped []byte) []byte {
	if !IsRewrapped(wrapped) {
		return nil
	}
	return wrapped[saltSize : len(wrapped)-sealedKeySize]
}

// IsSuperseded reports whether one or more calls of RewrapKey have made newer from older.
func IsSuperseded(older, newer []byte) bool {
	expected := ComputeDigest(older)
	for digests := getPredecessorDigests(newer); len(digests) >= digestSize; digests = digests[digestSize:] {
		if binary.BigEndian.Uint64(digests) == expected {
			return true
		}
	}
	return false
}

// RewrapKey returns the key in wrapped, which s unwraps, wrapped by successor. Equal arguments give equal results, so a
// rotation that is repeated after a loss of metadata agrees with the disks that stored the first one.
func (s Secret) RewrapKey(wrapped []byte, successor Secret) ([]byte, error) {
	return s.RewrapKeyAfter(wrapped, wrapped, successor)
}

// RewrapKeyAfter is RewrapKey with a result that also supersedes newest, which is wrapped or a successor of it under any secret.
func (s Secret) RewrapKeyAfter(wrapped, newest []byte, successor Secret) ([]byte, error) {
	key, err := s.openKey(wrapped)
	if err != nil {
		return nil, err
	}
	digests := append(binary.BigEndian.AppendUint64(nil, ComputeDigest(newest)), getPredecessorDigests(newest)...)
	digests = digests[:min(len(digests), maxPredecessorCount*digestSize)]
	salt := slices.Concat(deriveKey(key, "rangestore salt "+string(digests), saltSize), digests)
	return slices.Concat(salt, successor.newWrapper(salt).sealValue("", key)), nil
}
