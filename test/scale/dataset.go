// Package scale loads very large buckets and measures a cluster that holds them.
//
// Writes are ordinary object commands, sent straight to the range leaders in batches. Reads go
// through S3.
//
// Invariants:
//
//  1. Keys and versions are a function of their indexes, so answers are checked without a record.
//  2. A retry never adds a version, and leaves no token or fence: a PutObject repeats its write ID,
//     and a delete has the precondition If-Match: *.
//  3. A wrong answer ends a workload with an error that wraps ErrWrongAnswer.
package scale

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	// KeyPrefix starts every key of a Dataset.
	KeyPrefix = "archive/"
	// keysPerDirectory is one image a day for each host.
	keysPerDirectory = 1000
	maxKeyCount      = 10_000_000 * keysPerDirectory
	directoryLength  = len(KeyPrefix + "host-0000000/")
	// nightlyInfix marks the keys that the nightly job adds between two directories.
	nightlyInfix = ".nightly-"
)

// ErrWrongAnswer marks a response that contradicts the acknowledged writes.
var ErrWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, fmt.Sprintf(format, arguments...))
}

// Dataset describes the content of a bucket. Every version is an empty object. The tags define its
// command-line flags.
type Dataset struct {
	Bucket         string `default:"large" help:"Name of the bucket."`
	KeyCount       int    `name:"keys" default:"1000000" help:"Number of keys."`
	VersionsPerKey int    `default:"3" help:"Versions of each key."`
	// A synthetic MD5 identifies its version and is as incompressible as a real one, but it is not
	// the MD5 of the empty body, so `rangestore verify` reports it.
	IsPlain bool `name:"plain" help:"Store the true MD5 and no lock. The default is a synthetic MD5 and CRC per version, and a COMPLIANCE lock."`
}

// Validate is also called by the flag parser.
func (d Dataset) Validate() error {
	if d.KeyCount < 1 || d.KeyCount > maxKeyCount || d.VersionsPerKey < 1 {
		return fmt.Errorf("key count %d must be between 1 and %d, and versions per key (%d) at least 1", d.KeyCount, maxKeyCount, d.VersionsPerKey)
	}
	return nil
}

// dayNames is read-only.
var dayNames = func() (names [keysPerDirectory]string) {
	for index := range names {
		names[index] = time.Date(2024, time.January, 1+index, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	return names
}()

// mixBits is a bijection whose output looks random.
func mixBits(value uint64) uint64 {
	for range 3 {
		value = (value ^ value>>31 + 1) * 0x9e3779b97f4a7c15
	}
	return value ^ value>>32
}

func appendDirectory(destination []byte, keyIndex int) []byte {
	destination = append(destination, KeyPrefix+"host-0000000/"...)
	for host, index := keyIndex/keysPerDirectory, len(destination)-2; host > 0; host, index = host/10, index-1 {
		destination[index] = byte('0' + host%10)
	}
	return destination
}

// appendKey appends a key such as archive/host-0017421/2024-03-17-9f3a1c2b.img. Keys sort by index.
func appendKey(destination []byte, keyIndex int) []byte {
	var suffix [4]byte
	binary.BigEndian.PutUint32(suffix[:], uint32(mixBits(uint64(keyIndex))))
	destination = append(appendDirectory(destination, keyIndex), dayNames[keyIndex%keysPerDirectory]...)
	return append(hex.AppendEncode(append(destination, '-'), suffix[:]), ".img"...)
}

// FormatKey returns the key with an index.
func FormatKey(keyIndex int) string { return string(appendKey(nil, keyIndex)) }

// formatMarker returns the listing marker after which the key with an index is the first.
func formatMarker(keyIndex int) string { return strings.TrimSuffix(FormatKey(keyIndex), ".img") }

func isNightlyKey(key string) bool { return strings.Contains(key, nightlyInfix) }

// GetNightlyPrefixes returns count key prefixes that lie at even intervals between the directories.
func (d Dataset) GetNightlyPrefixes(count int) (prefixes []string) {
	for index := range count {
		directory := appendDirectory(nil, (2*index+1)*d.KeyCount/(2*count))
		prefixes = append(prefixes, string(directory[:directoryLength-1])+nightlyInfix)
	}
	return prefixes
}

// getDigest returns the MD5 that a version records. Version 0 is the oldest.
func (d Dataset) getDigest(keyIndex, versionIndex int) (digest [md5.Size]byte) {
	if d.IsPlain {
		return md5.Sum(nil)
	}
	high := mixBits(mixBits(uint64(keyIndex)) + uint64(versionIndex))
	binary.BigEndian.PutUint64(digest[:], high)
	binary.BigEndian.PutUint64(digest[8:], mixBits(high))
	return digest
}

func (d Dataset) getETag(keyIndex, versionIndex int) string {
	digest := d.getDigest(keyIndex, versionIndex)
	return `"` + hex.EncodeToString(digest[:]) + `"`
}

// getRetainUntil returns the end of a version's lock, which is on another day for each version.
func getRetainUntil(keyIndex, versionIndex int) time.Time {
	const start, secondsPerDay = 4_102_444_800, 86_400 // 2100-01-01
	return time.Unix(int64(start+(keyIndex+versionIndex)%keysPerDirectory*secondsPerDay), 0)
}
