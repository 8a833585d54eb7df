package object

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// BucketNotPrimary is the code of a write to a secondary or a fenced bucket.
const BucketNotPrimary Code = "BucketNotPrimary"

// SecondaryReportLifetime is how long a gateway relies on what the controller has told it of a secondary.
const SecondaryReportLifetime = 3 * time.Second

const (
	// The sequence of a version is its epoch << epochShift | a sequence of its range.
	epochShift = 54
	// MaxEpoch keeps sequences below 1 << 63.
	MaxEpoch = 511
)

// MakeVersionSequence returns the sequence of a version that a bucket creates under link, which may be nil.
func MakeVersionSequence(link *pb.Link, rangeSequence uint64) uint64 {
	return uint64(link.GetEpoch())<<epochShift | rangeSequence
}

// SplitVersionSequence reverses MakeVersionSequence.
func SplitVersionSequence(sequence uint64) (epoch uint32, rangeSequence uint64) {
	return uint32(sequence >> epochShift), sequence & (1<<epochShift - 1)
}

// IsLinked reports whether link, which may be nil, has a peer or the source of an import.
func IsLinked(link *pb.Link) bool { return link.GetRole() != pb.LinkRole_LINK_ROLE_NONE }

// IsReplica reports whether the versions of a bucket with link, which may be nil, come from its peer.
func IsReplica(link *pb.Link) bool {
	return link.GetRole() == pb.LinkRole_LINK_ROLE_SECONDARY || link.GetRole() == pb.LinkRole_LINK_ROLE_PROMOTING
}

// IsFenced reports whether a bucket with link, which may be nil, knows that its peer has replaced it as the primary.
func IsFenced(link *pb.Link) bool { return link.GetRole() == pb.LinkRole_LINK_ROLE_FENCED }

// DigestVersionName identifies a version, by its key and the text of its ID, among the few that a secondary has skipped.
func DigestVersionName(objectKey []byte, versionID string) uint64 {
	digest := sha256.Sum256(slices.Concat([]byte(versionID), []byte{0}, objectKey))
	return binary.BigEndian.Uint64(digest[:])
}

// GetConfirmedTime returns a wall time before which cut, which may be nil, has every write, by the clocks of either site.
func GetConfirmedTime(cut *pb.FeedCut) int64 {
	return max(0, cut.GetResolvedTimeUs()-cut.GetClockLeadUs())
}

// CheckPrimary fails unless a bucket with link, which may be nil, accepts the writes of clients.
func CheckPrimary(link *pb.Link) error {
	switch role := link.GetRole(); {
	case role == pb.LinkRole_LINK_ROLE_NONE, role == pb.LinkRole_LINK_ROLE_PRIMARY:
		return nil
	case role == pb.LinkRole_LINK_ROLE_FENCED:
		return NewError(BucketNotPrimary, "the bucket is fenced, because site %q has been promoted; use that site", link.Peer)
	case HasActiveImport(link):
		return NewError(BucketNotPrimary, "the bucket is being imported; write to its source, or run `rangestore import finish`")
	default:
		return NewError(BucketNotPrimary, "the bucket is a secondary; write to site %q, or run `rangestore site promote`", link.Peer)
	}
}

// HasContent reports whether change adds a version with bytes.
func HasContent(change *pb.Change) bool {
	return AddsVersion(change) && !change.Version.GetIsDeleteMarker()
}

// AddsVersion reports whether change describes a whole version or delete marker.
func AddsVersion(change *pb.Change) bool {
	return change.Type == pb.ChangeType_CHANGE_TYPE_CREATED || change.Type == pb.ChangeType_CHANGE_TYPE_EXISTING
}

// GetCipherWriteID returns the write ID from which the key of a part with SSE-C derives.
func GetCipherWriteID(part *pb.Part) []byte {
	if len(part.CipherWriteId) > 0 {
		return part.CipherWriteId
	}
	return part.WriteId
}
