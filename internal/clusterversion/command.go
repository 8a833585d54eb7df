package clusterversion

import (
	"cmp"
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

// EncodeCommand marshals a command for the log. Unless the command names a version itself, it requires clusterVersion,
// the highest that the proposer knows the cluster to have. 0 stands for MinServing.
func EncodeCommand(command Command, clusterVersion Version) ([]byte, error) {
	_, encoded, err := AppendCommandField(nil, command, clusterVersion)
	return encoded, err
}

// AppendCommandField appends the result of EncodeCommand with a varint length, and also returns it as a part of extended.
func AppendCommandField(destination []byte, command Command, clusterVersion Version) (extended, encoded []byte, err error) {
	prefix := make([]byte, 0, MaxEncodingOverhead)
	if command.GetRequiredVersion() == 0 {
		prefix = protowire.AppendTag(prefix, requiredVersionField, protowire.VarintType)
		prefix = protowire.AppendVarint(prefix, uint64(cmp.Or(clusterVersion, MinServing)))
	}
	size := len(prefix) + command.SizeVT()
	extended = protowire.AppendVarint(slices.Grow(destination, protowire.SizeBytes(size)), uint64(size))
	encoded = extended[len(extended):][:size:size]
	_, err = command.MarshalToSizedBufferVT(encoded[copy(encoded, prefix):])
	return extended[:len(extended)+size], encoded, err
}
