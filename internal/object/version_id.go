package object

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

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

// These prefixes start a version-id-marker that names a null or an imported version by its sequence. The version's ID would
// lose its position once that version is deleted or replaced.
const (
	NullMarkerPrefix    = "null."
	ForeignMarkerPrefix = "imported."
)

// maxForeignIDSize is the limit of a version ID at AWS.
const maxForeignIDSize = 1024

// IsForeignID reports whether an imported version can have text as its ID. Such a text needs no escaping in a header or in XML.
func IsForeignID(text string) bool {
	isExcluded := func(character rune) bool {
		return character <= ' ' || character > '~' || strings.ContainsRune(`<>&"'`, character)
	}
	return text != "" && text != NullVersionID && len(text) <= maxForeignIDSize && !strings.ContainsFunc(text, isExcluded) &&
		!strings.HasPrefix(text, NullMarkerPrefix) && !strings.HasPrefix(text, ForeignMarkerPrefix)
}

// NewMalformedIDError returns the answer to a version ID that no version of its bucket can have.
func NewMalformedIDError(text string) error {
	return NewError(InvalidArgument, "version ID %.64q is neither null nor one or two nonzero numbers of 16 hexadecimal digits", text)
}

// parseVersionField returns 0 unless text has 16 hexadecimal digits.
func parseVersionField(text string) uint64 {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != versionFieldWidth {
		return 0
	}
	return value
}

// ParseLocalID reverses AppendVersionID for a version that is not null. The sequence is 0 for any other text.
func ParseLocalID(text string) (sequence, tag uint64) {
	tagOffset := min(len(text), versionFieldWidth)
	if tagOffset < len(text) {
		if tag = parseVersionField(text[tagOffset:]); tag == 0 {
			return 0, 0
		}
	}
	if sequence = parseVersionField(text[:tagOffset]); sequence == 0 {
		return 0, 0
	}
	return sequence, tag
}

const versionFieldWidth = 16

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
	if len(id.GetForeignId()) > 0 {
		return string(id.ForeignId)
	}
	return string(AppendVersionID(make([]byte, 0, 32), id.GetSequence(), id.GetTag(), id.GetIsNull()))
}
