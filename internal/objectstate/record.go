package objectstate

import (
	"crypto/md5"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// Packed records store times in milliseconds, the resolution of S3 responses.
const microsecondsPerMillisecond = 1000

// Bits of the first byte of a head or version record.
const (
	flagNull = 1 << iota
	flagDeleteMarker
	flagUniqueETag
	flagConsumedETags // Head records only.
	flagRemovedDate   // Head records only, from cluster version 3.
	flagListedDetails // Head records only, from cluster version 3.
	flagCommitTime    // Version records only, from cluster version 4.
	flagVersionTag    // Version records only, from cluster version 5.
)

// From cluster version 4, a version record has its pb.DateUniqueness in the two bits of flagRemovedDate and flagListedDetails.
const (
	dateUniquenessShift = 4
	dateUniquenessMask  = flagRemovedDate | flagListedDetails
)

// flagContentTag replaces flagVersionTag if the tag is that of the content ID. Version records only.
const flagContentTag = flagConsumedETags

// identifier is a write ID, a content ID or an upload ID.
type identifier = [object.IDSize]byte

type etag struct {
	digest    [md5.Size]byte
	partCount uint32
}

// summary is what a listing shows of a version. Head and version records both begin with it.
type summary struct {
	sequence       uint64
	isNull         bool
	isDeleteMarker bool
	// hasUniqueETag means that etag replaces a consumed one and is not a digest of the content.
	hasUniqueETag bool
	lastModified  int64
	size          int64
	etag          etag
}

// head is the state of one key that does not belong to a single version. It is stored in the live
// column while the current version is an object, and otherwise in the ETag column.
type head struct {
	key keys.RangeKey
	// current has sequence 0 if the key has no version.
	current summary
	// listedDetails are those of current; 0 if that became current before cluster version 3.
	listedDetails listedDetails
	// nullSequence locates the null version; 0 if there is none.
	nullSequence     uint64
	hasConsumedETags bool
	// removedDate, until the next write, is the LastModified of a removed current version or, if that is later and an older
	// version has become current, the time of the removal. Below cluster version 4 it is only a date that was ahead. It may be 0.
	removedDate int64
	// column is where the record was read from; 0 if there was none.
	column keys.Column
	// unrecordedETag is one that the command has consumed, until its change is in the outbox. It is not stored.
	unrecordedETag etag
}

type version struct {
	summary
	// tag is pb.VersionID.tag.
	tag            uint64
	createdUptime  int64
	commit         commitTime
	dateUniqueness pb.DateUniqueness
	contentID      identifier
	// partCount is 0 for the content of a PutObject.
	partCount uint32
	details   *pb.VersionDetails
	// replacesObject is not stored; see pb.Version.
	replacesObject bool
	// initiatedAt, for a new version, is the wall time at which its upload began. promotedAt, for a read of the current
	// version, is the removedDate of its head. Neither is stored, and either may be 0.
	initiatedAt, promotedAt int64
}

func (h *head) hasObject() bool { return h.current.sequence != 0 && !h.current.isDeleteMarker }

func readTime(d *packed.Decoder) int64 { return int64(d.ReadVarint()) * microsecondsPerMillisecond }

func appendTime(destination []byte, microseconds int64) []byte {
	return binary.AppendUvarint(destination, uint64(microseconds/microsecondsPerMillisecond))
}

func roundUpToMillisecond(microseconds int64) int64 {
	return (microseconds + microsecondsPerMillisecond - 1) / microsecondsPerMillisecond * microsecondsPerMillisecond
}

func roundDownToMillisecond(microseconds int64) int64 {
	return microseconds / microsecondsPerMillisecond * microsecondsPerMillisecond
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// appendSummary leaves out the sequence, which a version has in its record key.
func appendSummary(destination []byte, s *summary, flags byte) []byte {
	flags |= selectFlag(s.isNull, flagNull) | selectFlag(s.isDeleteMarker, flagDeleteMarker) | selectFlag(s.hasUniqueETag, flagUniqueETag)
	destination = appendTime(append(destination, flags), s.lastModified)
	if s.isDeleteMarker {
		return destination
	}
	destination = binary.AppendUvarint(destination, uint64(s.size))
	destination = binary.AppendUvarint(destination, uint64(s.etag.partCount))
	return append(destination, s.etag.digest[:]...)
}

func readSummary(d *packed.Decoder, s *summary) (flags byte) {
	flags = d.ReadBytes(1)[0]
	*s = summary{
		isNull:         flags&flagNull != 0,
		isDeleteMarker: flags&flagDeleteMarker != 0,
		hasUniqueETag:  flags&flagUniqueETag != 0,
		lastModified:   readTime(d),
	}
	if !s.isDeleteMarker {
		s.size = int64(d.ReadVarint())
		s.etag.partCount = uint32(d.ReadVarint())
		copy(s.etag.digest[:], d.ReadBytes(md5.Size))
	}
	return flags
}

func appendHead(destination []byte, h *head) []byte {
	flags := selectFlag(h.hasConsumedETags, flagConsumedETags) | selectFlag(h.removedDate != 0, flagRemovedDate) |
		selectFlag(h.listedDetails != 0, flagListedDetails)
	if destination = appendSummary(destination, &h.current, flags); h.removedDate != 0 {
		destination = appendTime(destination, h.removedDate)
	}
	if h.listedDetails != 0 {
		destination = binary.AppendUvarint(destination, uint64(h.listedDetails))
	}
	destination = binary.AppendUvarint(destination, h.current.sequence)
	if h.current.isNull {
		return destination
	}
	return binary.AppendUvarint(destination, h.nullSequence)
}

func readHead(d *packed.Decoder, h *head) {
	flags := readSummary(d, &h.current)
	if h.hasConsumedETags, h.removedDate = flags&flagConsumedETags != 0, 0; flags&flagRemovedDate != 0 {
		h.removedDate = readTime(d)
	}
	if h.listedDetails = 0; flags&flagListedDetails != 0 {
		h.listedDetails = listedDetails(d.ReadVarint())
	}
	h.current.sequence = d.ReadVarint()
	h.nullSequence = h.current.sequence
	if !h.current.isNull {
		h.nullSequence = d.ReadVarint()
	}
}

// appendVersionFields appends everything but the details, which follow as a protobuf message.
func appendVersionFields(destination []byte, v *version) []byte {
	flags := selectFlag(v.commit.isKnown(), flagCommitTime) | byte(v.dateUniqueness)<<dateUniquenessShift
	if v.tag != 0 && !v.isDeleteMarker && v.tag == object.GetContentTag(v.contentID) {
		flags |= flagContentTag
	} else if v.tag != 0 {
		flags |= flagVersionTag
	}
	if destination = appendTime(appendSummary(destination, &v.summary, flags), v.createdUptime); v.commit.isKnown() {
		destination = appendCommitTime(destination, v)
	}
	if flags&flagVersionTag != 0 {
		destination = binary.BigEndian.AppendUint64(destination, v.tag)
	}
	if v.isDeleteMarker {
		return destination
	}
	return append(binary.AppendUvarint(destination, uint64(v.partCount)), v.contentID[:]...)
}

// readVersionFields leaves the encoded details in d.Data.
func readVersionFields(d *packed.Decoder, v *version, suffix []byte) {
	*v = version{}
	flags := readSummary(d, &v.summary)
	v.createdUptime, v.dateUniqueness = readTime(d), pb.DateUniqueness(flags&dateUniquenessMask>>dateUniquenessShift)
	if flags&flagCommitTime != 0 {
		readCommitTime(d, v)
	}
	if flags&flagVersionTag != 0 {
		v.tag = binary.BigEndian.Uint64(d.ReadBytes(versionTagSize))
	}
	if !v.isDeleteMarker {
		v.partCount = uint32(d.ReadVarint())
		copy(v.contentID[:], d.ReadBytes(object.IDSize))
	}
	if flags&flagContentTag != 0 {
		v.tag = object.GetContentTag(v.contentID)
	}
	if len(suffix) != versionSuffixSize {
		d.IsMalformed = true
		return
	}
	v.sequence = ^binary.BigEndian.Uint64(suffix)
}

const (
	versionSuffixSize = 8
	versionTagSize    = 8
)

// makeVersionSuffix orders the versions of a key newest first.
func makeVersionSuffix(sequence uint64) (suffix [versionSuffixSize]byte) {
	binary.BigEndian.PutUint64(suffix[:], ^sequence)
	return suffix
}

func (v *version) describeID() *pb.VersionID {
	return &pb.VersionID{Sequence: v.sequence, IsNull: v.isNull, Tag: v.tag, ForeignId: v.details.GetForeignId()}
}

// describeVersion converts v for a query result.
func (v *version) describeVersion() *pb.Version {
	described := v.describeOutcome()
	if !v.isDeleteMarker {
		described.Attributes = v.details.GetAttributes()
		described.ContentId = v.contentID[:]
	}
	return described
}

// describeOutcome converts v without headers, tags and content ID, which keeps token records small.
func (v *version) describeOutcome() *pb.Version {
	described := &pb.Version{
		Id:             v.describeID(),
		IsDeleteMarker: v.isDeleteMarker,
		LastModifiedUs: v.lastModified,
		ReplacesObject: v.replacesObject,
	}
	if v.isDeleteMarker {
		return described
	}
	described.Size, described.PartCount, described.Checksum = v.size, v.partCount, v.details.GetChecksum()
	described.Etag = &pb.ETag{Digest: v.etag.digest[:], PartCount: v.etag.partCount}
	if attributes := v.details.GetAttributes(); hasLockAttributes(attributes) || hasCustomerKey(attributes) {
		described.Attributes = &pb.ObjectAttributes{Retention: attributes.Retention, LegalHold: attributes.LegalHold,
			CustomerKeyVerifier: attributes.CustomerKeyVerifier}
	}
	return described
}

func hasCustomerKey(attributes *pb.ObjectAttributes) bool {
	return len(attributes.GetCustomerKeyVerifier()) > 0
}
