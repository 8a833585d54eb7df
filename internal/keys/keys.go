// Package keys defines the logical key space that ranges partition, and its encoding in Pebble.
//
// Invariants:
//
//  1. A record key is a column, an escaped range key, a terminator and a suffix. Record keys of one
//     column sort by range key first, for any bytes, so a range is one span in each column.
//  2. All records of one range key are in one range.
//  3. The system, volume and object key spaces never share a range.
package keys

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// RangeKey is a position in the logical key space. Range keys compare bytewise.
type RangeKey []byte

// Space is the first byte of a range key.
type Space byte

// The key spaces, in key order.
const (
	SpaceSystem Space = 1 + iota
	SpaceVolume
	SpaceObject
)

const objectKeyOffset = 1 + 8

// GetSpan returns the span of all keys in the space.
func (s Space) GetSpan() Span { return Span{Start: RangeKey{byte(s)}, End: RangeKey{byte(s) + 1}} }

// MakeSystemKey returns the range key that routes to the system range.
func MakeSystemKey() RangeKey { return RangeKey{byte(SpaceSystem)} }

// MakeVolumeKey returns the range key of a volume record.
func MakeVolumeKey(volumeID uint64) RangeKey {
	return binary.BigEndian.AppendUint64(RangeKey{byte(SpaceVolume)}, volumeID)
}

// MakeObjectKey returns the range key of an object. The empty objectKey gives the bucket's first key.
func MakeObjectKey[Text ~string | ~[]byte](bucketID uint64, objectKey Text) RangeKey {
	key := append(make(RangeKey, 0, objectKeyOffset+len(objectKey)), byte(SpaceObject))
	return append(binary.BigEndian.AppendUint64(key, bucketID), objectKey...)
}

// GetBucketSpan returns the span of all object keys of a bucket.
func GetBucketSpan(bucketID uint64) Span {
	start := MakeObjectKey(bucketID, "")
	return Span{Start: start, End: GetPrefixEnd(start)}
}

// GetSpace returns the key space of k, or 0 for the empty key.
func (k RangeKey) GetSpace() Space {
	if len(k) == 0 {
		return 0
	}
	return Space(k[0])
}

// ParseObjectKey splits a key made by MakeObjectKey. objectKey aliases k.
func (k RangeKey) ParseObjectKey() (bucketID uint64, objectKey []byte, ok bool) {
	if len(k) < objectKeyOffset || k.GetSpace() != SpaceObject {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(k[1:]), k[objectKeyOffset:], true
}

// String formats k for logs and operators.
func (k RangeKey) String() string {
	if bucketID, objectKey, ok := k.ParseObjectKey(); ok {
		return fmt.Sprintf("object/%016x/%q", bucketID, objectKey)
	}
	return fmt.Sprintf("%x", []byte(k))
}

// GetPrefixEnd returns the smallest key above every key with the prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}

// Span is the range keys from Start, inclusive, to End, exclusive.
type Span struct{ Start, End RangeKey }

// Contains reports whether key is in s.
func (s Span) Contains(key RangeKey) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool {
	return bytes.Compare(s.Start, other.End) < 0 && bytes.Compare(other.Start, s.End) < 0
}

// GetFullSpan returns the span of all key spaces.
func GetFullSpan() Span {
	return Span{Start: SpaceSystem.GetSpan().Start, End: SpaceObject.GetSpan().End}
}
