package clusterversion

import (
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

// EncodeCommand marshals a command for the log. It requires version Base unless it names a version itself.
func EncodeCommand(command Command) ([]byte, error) {
	size := command.SizeVT()
	encoded := make([]byte, 0, size+4)
	if command.GetRequiredVersion() == 0 {
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, requiredVersionField, protowire.VarintType), uint64(Base))
	}
	start := len(encoded)
	encoded = encoded[:start+size]
	_, err := command.MarshalToSizedBufferVT(encoded[start:])
	return encoded, err
}
