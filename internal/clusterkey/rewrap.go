package clusterkey

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// IsRewrapped reports whether wrapped has a predecessor.
func IsRewrapped(wrapped []byte) bool { return len(parseWrappedKey(wrapped).getDigests()) > 0 }

// IsSuperseded reports whether the functions of this file have made newer from older, which is then redundant.
func IsSuperseded(older, newer []byte) bool {
	olderList, parsed := DescribeDataKeys(older), parseWrappedKey(newer)
	if parsed.Count < olderList.Count || parsed.ActiveIndex < olderList.ActiveIndex {
		return false
	}
	expected := ComputeDigest(older)
	for digests := parsed.getDigests(); len(digests) >= digestSize; digests = digests[digestSize:] {
		if binary.BigEndian.Uint64(digests) == expected {
			return true
		}
	}
	return false
}

// MayBeSuperseded is IsSuperseded, or that newer has had no space for the digests of its oldest predecessors, and older may be one.
// That permits no deletion of older.
func MayBeSuperseded(older, newer []byte) bool {
	parsed := parseWrappedKey(newer)
	isTruncated := len(parsed.getDigests()) >= parsed.getMaxDigestsSize()
	return IsSuperseded(older, newer) || isTruncated && DescribeDataKeys(older).Count <= parsed.Count && !IsSuperseded(newer, older)
}

// RewrapKey returns the key in wrapped, which s unwraps, wrapped by successor. Equal arguments give equal results, so a
// rotation that is repeated after a loss of metadata agrees with the disks that stored the first one.
func (s Secret) RewrapKey(wrapped []byte, successor Secret) ([]byte, error) {
	return s.RewrapKeyAfter(wrapped, wrapped, successor)
}

// RewrapKeyAfter is RewrapKey with a result that also supersedes newest, which is wrapped or a successor of it under
// any secret. It fails if newest has a data key that wrapped lacks.
func (s Secret) RewrapKeyAfter(wrapped, newest []byte, successor Secret) ([]byte, error) {
	parsed, list := parseWrappedKey(wrapped), DescribeDataKeys(newest)
	if list.Count != parsed.Count {
		return nil, fmt.Errorf("the cluster key has %d data keys, and the secret unwraps only %d: %w",
			list.Count, parsed.Count, ErrWrongSecret)
	}
	material, err := s.openDataKeys(parsed)
	if err != nil {
		return nil, err
	}
	list.isOutdated = true
	return successor.wrapSuccessor(newest, material, list), nil
}

// AddDataKey returns a successor of wrapped, which is in DataKeyOutdated, with a random data key that is not active.
func (s Secret) AddDataKey(wrapped []byte) ([]byte, error) {
	material, list, err := s.openInState(wrapped, DataKeyOutdated)
	if err != nil {
		return nil, err
	}
	list.Count, list.isOutdated = list.Count+1, false
	return s.wrapSuccessor(wrapped, slices.Concat(material, generateBytes(keySize)), list), nil
}

// ActivateDataKey returns a successor of wrapped, which is in DataKeyPending, whose newest data key is active.
func (s Secret) ActivateDataKey(wrapped []byte) ([]byte, error) {
	material, list, err := s.openInState(wrapped, DataKeyPending)
	if err != nil {
		return nil, err
	}
	list.ActiveIndex = list.Count - 1
	return s.wrapSuccessor(wrapped, material, list), nil
}

func (s Secret) openInState(wrapped []byte, expected DataKeyState) (material []byte, _ DataKeyList, err error) {
	parsed := parseWrappedKey(wrapped)
	if state := parsed.GetState(); state != expected {
		return nil, DataKeyList{}, fmt.Errorf("the data keys have state %d, expected %d", state, expected)
	}
	material, err = s.openDataKeys(parsed)
	return material, parsed.DataKeyList, err
}
