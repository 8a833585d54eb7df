package objectstate

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// This file applies a CommitPart that adds a new part number to an open upload, with a packed request token or none, in one
// pass over its encoding and without allocation. Any other command, encoding or outcome is left to the general path.

// The field numbers of pb.Command that such a command has. Those of the nested messages are consecutive from 1.
const (
	timeField             = 1
	tokenField            = 2
	commitPartField       = 6
	retentionBoundedField = 25
	requiredVersionField  = 31
)

// fieldReader reads the fields of a message in the order of their encoding. An absent field is zero.
type fieldReader struct{ packed.Decoder }

func newFieldReader(encoded []byte) fieldReader { return fieldReader{packed.Decoder{Data: encoded}} }

// skipTag reports whether the next field is the given one, whose number is below 16.
func (f *fieldReader) skipTag(number protowire.Number, wireType protowire.Type) bool {
	if len(f.Data) == 0 || f.Data[0] != byte(protowire.EncodeTag(number, wireType)) {
		return false
	}
	f.ReadBytes(1)
	return true
}

func (f *fieldReader) readInteger(number protowire.Number) int64 {
	if !f.skipTag(number, protowire.VarintType) {
		return 0
	}
	return int64(f.ReadVarint())
}

func (f *fieldReader) readBytes(number protowire.Number) []byte {
	if !f.skipTag(number, protowire.BytesType) {
		return nil
	}
	return f.ReadField()
}

func (f *fieldReader) isExhausted() bool { return len(f.Data) == 0 && !f.IsMalformed }

// splitCommitPart returns the encoded time, token and operation of a command that has only those, flags and a supported
// version. token may be nil.
func splitCommitPart(command []byte) (time, token, operation []byte, version clusterversion.Version, ok bool) {
	f := newFieldReader(command)
	for len(f.Data) > 0 {
		switch tag := f.ReadVarint(); {
		case tag == protowire.EncodeTag(timeField, protowire.BytesType) && time == nil:
			time = f.ReadField()
		case tag == protowire.EncodeTag(tokenField, protowire.BytesType) && token == nil:
			token = f.ReadField()
		case tag == protowire.EncodeTag(commitPartField, protowire.BytesType) && operation == nil:
			operation = f.ReadField()
		case tag == protowire.EncodeTag(retentionBoundedField, protowire.VarintType):
			f.ReadVarint()
		case tag == protowire.EncodeTag(requiredVersionField, protowire.VarintType):
			required := f.ReadVarint()
			if version = clusterversion.Version(required); required > uint64(clusterversion.Latest) {
				return nil, nil, nil, 0, false
			}
		default:
			return nil, nil, nil, 0, false
		}
	}
	return time, token, operation, version, time != nil && operation != nil && version >= clusterversion.Version2 && !f.IsMalformed
}

// tryCommitNewPart applies command if it adds a new part number to an open upload, and otherwise changes nothing.
// It decodes a private copy into local variables, so a callee that retained one would only move it to the heap.
func (t *transaction) tryCommitNewPart(command []byte) (isApplied bool) {
	var storage [320]byte
	if len(command) > len(storage) {
		return false
	}
	time, encodedToken, operation, version, ok := splitCommitPart(append(storage[:0], command...))
	if !ok {
		return false
	}
	timeFields, operationFields := newFieldReader(time), newFieldReader(operation)
	sample := pb.CommandTime{
		WallUs: timeFields.readInteger(1), UptimeUs: timeFields.readInteger(2), ElapsedUs: timeFields.readInteger(3),
		SignedAtUs: timeFields.readInteger(4), UnverifiedOffsetUs: timeFields.readInteger(5),
	}
	uploadID, partFields := operationFields.readBytes(1), newFieldReader(operationFields.readBytes(2))
	part := pb.Part{
		Number: uint32(partFields.readInteger(1)), WriteId: partFields.readBytes(2),
		Size: partFields.readInteger(3), Md5: partFields.readBytes(4), VolumeIds: make([]uint64, 0, 16),
	}
	checksumFields, volumeIDs := newFieldReader(partFields.readBytes(5)), newFieldReader(partFields.readBytes(6))
	part.Checksum = &pb.Checksum{Algorithm: pb.ChecksumAlgorithm(checksumFields.readInteger(1)), Value: checksumFields.readBytes(2)}
	part.Encryption = pb.PartEncryption(partFields.readInteger(8))
	part.DataKeyIndex = uint32(partFields.readInteger(10))
	for len(volumeIDs.Data) > 0 {
		part.VolumeIds = append(part.VolumeIds, volumeIDs.ReadVarint())
	}
	tokenFields := newFieldReader(encodedToken)
	token := &pb.RequestToken{
		Id: tokenFields.readBytes(1), Fingerprint: tokenFields.readBytes(2), WindowUs: tokenFields.readInteger(3),
		StartedUptimeUs: tokenFields.readInteger(4), DeclaredBody: tokenFields.readBytes(7),
	}
	isDecoded := tokenFields.isExhausted() && timeFields.isExhausted() && operationFields.isExhausted() && partFields.isExhausted() &&
		checksumFields.isExhausted() && volumeIDs.isExhausted() &&
		uint32(part.Encryption) <= uint32(pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY)
	if encodedToken == nil {
		token = nil
	}
	if !isDecoded || validatePart(&part) != nil || len(uploadID) != object.IDSize || t.getDelegation(t.key) != nil {
		return false
	}
	upload := t.getOpenUpload(identifier(uploadID))
	if !t.isCertainlyNewPart(upload, &part, token, max(t.state.UptimeUs, sample.UptimeUs)) {
		return false
	}
	t.beginCommand(version, &sample)
	t.saveUploadPart(upload, &part, token)
	return true
}

// isCertainlyNewPart reports whether the only effect of a valid part is saveUploadPart. upload and token may be nil.
func (t *transaction) isCertainlyNewPart(upload *openUpload, part *pb.Part, token *pb.RequestToken, uptime int64) bool {
	writeID := object.WriteID(part.WriteId)
	if t.checkFloor(writeID) != nil || checkPartAccepted(upload, part) != nil || upload.mayHavePart(part.Number) ||
		t.checkPartRole(upload.id[:]) != nil || t.checkPartQuota() != nil || t.mayHaveQuotaFence(writeID) {
		return false
	}
	// The cache decides whether this holds, so it repeats every check of executeOnce.
	return token == nil || upload.acceptsPackedToken(token) && getCommitDeadline(token) >= uptime &&
		t.isCertainlyNewToken(upload, token.Id, part.WriteId) && t.checkBucketWritable(t.getBucket()) == nil
}
