package clusterversion

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// requiredVersionField is the number of required_version in every command message.
const requiredVersionField = 31

// Command is a message that a state machine applies.
type Command interface {
	GetRequiredVersion() Version
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// MaxEncodingOverhead is how much longer than its SizeVT an encoded command can be.
const MaxEncodingOverhead = 3

// EncodeCommand marshals a command for the log. It requires version Version2 unless it names a version itself.
func EncodeCommand(command Command) ([]byte, error) {
	_, encoded, err := AppendCommandField(nil, command)
	return encoded, err
}

// AppendCommandField appends the result of EncodeCommand with a varint length, and also returns it as a part of extended.
func AppendCommandField(destination []byte, command Command) (extended, encoded []byte, err error) {
	prefix := make([]byte, 0, MaxEncodingOverhead)
	if command.GetRequiredVersion() == 0 {
		prefix = protowire.AppendVarint(protowire.AppendTag(prefix, requiredVersionField, protowire.VarintType), uint64(Version2))
	}
	size := len(prefix) + command.SizeVT()
	extended = protowire.AppendVarint(slices.Grow(destination, protowire.SizeBytes(size)), uint64(size))
	encoded = extended[len(extended):][:size:size]
	_, err = command.MarshalToSizedBufferVT(encoded[copy(encoded, prefix):])
	return extended[:len(extended)+size], encoded, err
}
