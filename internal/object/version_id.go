package object

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetContentTag returns the last 8 bytes of a write ID or an upload ID, which have at least 56 random bits. A version
// whose tag is that of its content ID needs no space for it.
func GetContentTag(contentID [IDSize]byte) uint64 {
	return binary.BigEndian.Uint64(contentID[IDSize-8:])
}

// AssignVersionTag gives a command that can add versions the random part of their IDs, from cluster version 5.
// command has its required version and its content ID. A command that is proposed again keeps its tag.
func AssignVersionTag(command *pb.Command) {
	if command.RequiredVersion < clusterversion.Version5 {
		return
	}
	needsRandomTag := false
	switch operation := command.Operation.(type) {
	case *pb.Command_PutObject:
		command.VersionTag = GetContentTag([IDSize]byte(operation.PutObject.Part.WriteId))
	case *pb.Command_CompleteUpload:
		command.VersionTag = GetContentTag([IDSize]byte(operation.CompleteUpload.UploadId))
	case *pb.Command_DeleteObject:
		needsRandomTag = operation.DeleteObject.Version == nil
	case *pb.Command_ApplyLifecycle, *pb.Command_RollBackKeys:
		needsRandomTag = true
	}
	if needsRandomTag && command.VersionTag == 0 {
		command.VersionTag = NewRandomID()
	}
}

// NullVersionID is the text of the ID of a null version.
const NullVersionID = "null"

func appendVersionField(destination []byte, value uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], value)
	return hex.AppendEncode(destination, encoded[:])
}

// AppendVersionID appends NullVersionID, or the sequence and then the tag, if there is one, in 16 hexadecimal digits each.
func AppendVersionID(destination []byte, sequence, tag uint64, isNull bool) []byte {
	if isNull {
		return append(destination, NullVersionID...)
	}
	destination = appendVersionField(destination, sequence)
	if tag == 0 {
		return destination
	}
	return appendVersionField(destination, tag)
}

// FormatVersionID returns the text of id.
func FormatVersionID(id *pb.VersionID) string {
	return string(AppendVersionID(make([]byte, 0, 32), id.GetSequence(), id.GetTag(), id.GetIsNull()))
}
