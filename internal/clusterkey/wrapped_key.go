package clusterkey

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	digestSize  = 8
	trailerSize = 3
	// MaxWrappedSize keeps a wrapped key, in base 64, within one block of a state file.
	MaxWrappedSize = 3000
	// maxPredecessorCount bounds the digests, for which many data keys leave less space.
	maxPredecessorCount = 256
	// MaxDataKeyCount leaves space for the digests of the last 16 rotations.
	MaxDataKeyCount = 80
)

// DataKeyState says whether a former cluster secret reveals the data key of new data.
type DataKeyState int

// A rotation of the secret leads through DataKeyOutdated and DataKeyPending to DataKeyCurrent.
const (
	// DataKeyCurrent means that only the present secret has wrapped the active data key.
	DataKeyCurrent DataKeyState = iota
	// DataKeyOutdated means that a former secret has wrapped every data key. The next step is AddDataKey.
	DataKeyOutdated
	// DataKeyPending means that the newest data key is not active yet. The next step is ActivateDataKey.
	DataKeyPending
	// DataKeysExhausted is DataKeyOutdated with MaxDataKeyCount keys.
	DataKeysExhausted
)

// DataKeyList describes the data keys of a wrapped key. It is read without the secret, and unwrapping authenticates it.
type DataKeyList struct {
	Count, ActiveIndex int
	// isOutdated means that the secret has been rotated since the newest key was added.
	isOutdated bool
}

// GetState returns the next step of a rotation.
func (l DataKeyList) GetState() DataKeyState {
	switch {
	case l.isOutdated && l.Count >= MaxDataKeyCount:
		return DataKeysExhausted
	case l.isOutdated:
		return DataKeyOutdated
	case l.ActiveIndex < l.Count-1:
		return DataKeyPending
	default:
		return DataKeyCurrent
	}
}

// encodeTrailer returns nothing for one key, which keeps the format of cluster version 3.
func (l DataKeyList) encodeTrailer() []byte {
	if l.Count == 1 {
		return nil
	}
	trailer := []byte{byte(l.Count), byte(l.ActiveIndex), 0}
	if l.isOutdated {
		trailer[2] = 1
	}
	return trailer
}

// getMaxDigestsSize returns the space for the digests of the predecessors.
func (l DataKeyList) getMaxDigestsSize() int {
	freeSize := MaxWrappedSize - saltSize - sealOverhead - l.Count*keySize - len(l.encodeTrailer())
	return min(maxPredecessorCount, freeSize/digestSize) * digestSize
}

// wrappedKey is the parsed form of
//
//	salt (16 bytes) | digests (8 bytes each) | nonce | encrypted data keys (32 bytes each) | tag | trailer
//
// A key of cluster version 2 has no salt. The digests are those of the predecessors, newest first. They extend the
// salt, and so are authenticated, and identify an earlier wrap without its secret. The trailer, from cluster version 5,
// is the count, the active index and the outdated flag of several data keys. Its presence shows in the length modulo 8.
type wrappedKey struct {
	DataKeyList
	// salt includes the digests.
	salt, sealed, trailer []byte
}

// parseWrappedKey reads a malformed key as one that no secret unwraps.
func parseWrappedKey(wrapped []byte) wrappedKey {
	parsed := wrappedKey{DataKeyList: DataKeyList{Count: 1}}
	if len(wrapped)%digestSize == (sealOverhead+trailerSize)%digestSize {
		wrapped, parsed.trailer = wrapped[:len(wrapped)-trailerSize], wrapped[len(wrapped)-trailerSize:]
		parsed.DataKeyList = DataKeyList{int(parsed.trailer[0]), int(parsed.trailer[1]), parsed.trailer[2] != 0}
	}
	sealedOffset := max(0, len(wrapped)-sealOverhead-parsed.Count*keySize)
	parsed.salt, parsed.sealed = wrapped[:sealedOffset], wrapped[sealedOffset:]
	if parsed.trailer == nil {
		parsed.isOutdated = len(parsed.getDigests()) > 0
	}
	return parsed
}

func (w wrappedKey) getDigests() []byte { return w.salt[min(saltSize, len(w.salt)):] }

// openDataKeys returns the concatenated data keys.
func (s Secret) openDataKeys(parsed wrappedKey) ([]byte, error) {
	material, err := s.newWrapper(parsed.salt).openValue(string(parsed.trailer), parsed.sealed)
	if err != nil {
		return nil, ErrWrongSecret
	}
	return material, nil
}

// wrapSuccessor wraps the data keys in material as a successor of newest. Equal arguments give equal results.
func (s Secret) wrapSuccessor(newest, material []byte, list DataKeyList) []byte {
	trailer := list.encodeTrailer()
	digests := append(binary.BigEndian.AppendUint64(nil, ComputeDigest(newest)), parseWrappedKey(newest).getDigests()...)
	digests = digests[:min(len(digests), list.getMaxDigestsSize())]
	salt := slices.Concat(deriveKey(material, "rangestore salt "+string(digests), saltSize), digests)
	return slices.Concat(salt, s.newWrapper(salt).sealValue(string(trailer), material), trailer)
}

// DescribeDataKeys needs no secret.
func DescribeDataKeys(wrapped []byte) DataKeyList { return parseWrappedKey(wrapped).DataKeyList }

// ComputeDigest identifies a wrapped key. It permits no guess of the secret.
func ComputeDigest(wrapped []byte) uint64 {
	digest := sha256.Sum256(wrapped)
	return binary.BigEndian.Uint64(digest[:])
}
