package delegation

import (
	"crypto/md5"
	"encoding/binary"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MaxPartCount is the number of write IDs of a delegation. It is part of the format.
	MaxPartCount = 64
	// MaxSize bounds the bytes that a recall reads from one member, and that a range's usage lacks for one upload.
	MaxSize = 1 << 20
	// MaxVolumeCount bounds the volumes that a recall asks.
	MaxVolumeCount = 16
	// Lifetime is how long after its request the holder uses a delegation. A part's listed date is early by as much.
	Lifetime = 2 * time.Second
	// RecallAge is the age at which the leader recalls a delegation unasked.
	RecallAge = 5 * time.Second

	// IDSize leaves the last byte of a write ID for the index of the part in its delegation.
	IDSize = object.IDSize - 1
)

// ID is the common prefix of the write IDs of a delegation.
type ID [IDSize]byte

// NewID returns the ID of a delegation that begins at uptime.
func NewID(uptime int64) ID { return GetID(object.NewWriteID(uptime)) }

// GetID returns the ID of the only delegation that can have writeID.
func GetID(writeID object.WriteID) ID { return ID(writeID[:IDSize]) }

// MakeWriteID returns the write ID with index, which is below MaxPartCount.
func (id ID) MakeWriteID(index int) (writeID object.WriteID) {
	copy(writeID[:], id[:])
	writeID[IDSize] = byte(index)
	return writeID
}

// GetStartUptime returns that of all its write IDs.
func (id ID) GetStartUptime() int64 { return id.MakeWriteID(0).GetStartUptime() }

// HasReadQuorum reports whether a recall has read an intact copy of every acknowledged chunk, if only a minority of a volume's
// initial members has failed. The record lists listedCount current and former members, of which readCount have been read.
//
// A restarted member may be an old image, and a repair may have copied that to other disks. So it is the unread disks that count:
// without them, at least half of the initial members remain, which is more than any minority.
func HasReadQuorum(initialMemberCount, listedCount, readCount int) bool {
	return max(listedCount, initialMemberCount)-readCount <= initialMemberCount/2
}

// AppendRecord encodes a part of one chunk under the cluster key, without its address. token is nil or packable.
//
// The fields are the number, size, MD5, checksum algorithm, checksum, data key index and token ID, and with a token its
// fingerprint, declared body, window and start. Integers are varints, and all strings but the MD5 have their length.
func AppendRecord(destination []byte, part *pb.Part, token *pb.RequestToken) []byte {
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(part.Number)), uint64(part.Size))
	destination = binary.AppendUvarint(append(destination, part.Md5...), uint64(part.Checksum.GetAlgorithm()))
	destination = binary.AppendUvarint(packed.AppendField(destination, part.Checksum.GetValue()), uint64(part.DataKeyIndex))
	if destination = packed.AppendField(destination, token.GetId()); token == nil {
		return destination
	}
	destination = packed.AppendField(packed.AppendField(destination, token.Fingerprint), token.DeclaredBody)
	return binary.AppendUvarint(binary.AppendUvarint(destination, uint64(token.WindowUs)), uint64(token.StartedUptimeUs))
}

// AppendListedPart adds a record to pb.DelegationChange.parts, after the last byte of its write ID and its volume ID.
func AppendListedPart(list []byte, writeID object.WriteID, volumeID uint64, record []byte) []byte {
	return append(binary.AppendUvarint(append(list, writeID[IDSize]), volumeID), record...)
}

// VisitListedParts reports whether list is well-formed. The arguments of visit are valid until it returns, and token may be nil.
func VisitListedParts(id ID, list []byte, visit func(part *pb.Part, token *pb.RequestToken)) (isValid bool) {
	var scratch struct {
		part     pb.Part
		checksum pb.Checksum
		token    pb.RequestToken
		writeID  object.WriteID
		volumeID [1]uint64
	}
	part := &scratch.part
	part.WriteId, part.VolumeIds, part.Checksum = scratch.writeID[:], scratch.volumeID[:], &scratch.checksum
	part.Encryption = pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY
	for d := (packed.Decoder{Data: list}); len(d.Data) > 0; {
		scratch.writeID, scratch.volumeID[0] = id.MakeWriteID(int(d.ReadBytes(1)[0])), d.ReadVarint()
		part.Number, part.Size, part.Md5 = uint32(d.ReadVarint()), int64(d.ReadVarint()), d.ReadBytes(md5.Size)
		part.Checksum.Algorithm, part.Checksum.Value = pb.ChecksumAlgorithm(d.ReadVarint()), d.ReadField()
		part.DataKeyIndex = uint32(d.ReadVarint())
		token := &scratch.token
		if token.Id = d.ReadField(); token.Id == nil {
			token = nil
		} else {
			token.Fingerprint, token.DeclaredBody = d.ReadField(), d.ReadField()
			token.WindowUs, token.StartedUptimeUs = int64(d.ReadVarint()), int64(d.ReadVarint())
		}
		if d.IsMalformed {
			return false
		}
		visit(part, token)
	}
	return true
}
