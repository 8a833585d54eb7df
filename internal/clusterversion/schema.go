package clusterversion

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Schema holds the fields and enum values of a message type that the release of one cluster version knows.
type Schema struct {
	name    protoreflect.FullName
	version Version
	// fields is indexed by field number, and has nil for the unknown ones.
	fields []*fieldSchema
	// shortFields is indexed by a tag of one byte.
	shortFields [0x80]shortKind
}

// shortKind is nonzero for a field whose value needs no check.
type shortKind uint8

const (
	shortVarint shortKind = 1 + iota
	shortBytes
)

type fieldSchema struct {
	wireType                    protowire.Type
	isPacked, isRequiredVersion bool
	message                     *Schema
	// enumValues is nil unless the field is an enum.
	enumValues []int32
}

// NewSchema returns this build's schema of the type of message, which must not be recursive.
func NewSchema(message protoreflect.ProtoMessage) *Schema {
	return buildSchema(message.ProtoReflect().Descriptor(), Latest, listNumbers)
}

// listNumbers returns the field numbers of a message type, or the values of an enum type.
func listNumbers(descriptor protoreflect.Descriptor) []int32 {
	numbers := []int32{}
	switch descriptor := descriptor.(type) {
	case protoreflect.MessageDescriptor:
		for index := range descriptor.Fields().Len() {
			numbers = append(numbers, int32(descriptor.Fields().Get(index).Number()))
		}
	case protoreflect.EnumDescriptor:
		for index := range descriptor.Values().Len() {
			numbers = append(numbers, int32(descriptor.Values().Get(index).Number()))
		}
	}
	return numbers
}

func buildSchema(descriptor protoreflect.MessageDescriptor, version Version, listKnown func(protoreflect.Descriptor) []int32) *Schema {
	schema, knownNumbers := &Schema{name: descriptor.FullName(), version: version}, listKnown(descriptor)
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		if !slices.Contains(knownNumbers, int32(field.Number())) {
			continue
		}
		entry := &fieldSchema{isPacked: field.IsPacked(), isRequiredVersion: field.Name() == "required_version"}
		switch field.Kind() {
		case protoreflect.MessageKind:
			entry.wireType, entry.message = protowire.BytesType, buildSchema(field.Message(), version, listKnown)
		case protoreflect.BytesKind, protoreflect.StringKind:
			entry.wireType = protowire.BytesType
		case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
			entry.wireType = protowire.Fixed64Type
		case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
			entry.wireType = protowire.Fixed32Type
		case protoreflect.EnumKind:
			entry.enumValues = listKnown(field.Enum())
		}
		schema.fields = append(schema.fields, make([]*fieldSchema, max(0, int(field.Number())+1-len(schema.fields)))...)
		schema.fields[field.Number()] = entry
		if tag := protowire.EncodeTag(field.Number(), entry.wireType); tag < uint64(len(schema.shortFields)) {
			schema.shortFields[tag] = entry.getShortKind()
		}
	}
	return schema
}

func (f *fieldSchema) getShortKind() shortKind {
	switch {
	case f.message != nil || f.enumValues != nil || f.isRequiredVersion:
	case f.wireType == protowire.VarintType:
		return shortVarint
	case f.wireType == protowire.BytesType:
		return shortBytes
	}
	return 0
}

// CheckMessage returns ErrUnsupported unless the release knows every field and enum value of an encoded message, and
// supports its required_version. It reads the wire format, because reflection would cost as much as applying a command.
func (s *Schema) CheckMessage(encoded []byte) error {
	for len(encoded) > 0 {
		if size := s.measureShortField(encoded); size > 0 {
			encoded = encoded[size:]
			continue
		}
		number, wireType, size := protowire.ConsumeTag(encoded)
		if size < 0 || int(number) >= len(s.fields) || s.fields[number] == nil {
			return fmt.Errorf("%w: %s has the unknown field %d", ErrUnsupported, s.name, number)
		}
		var err error
		if encoded, err = s.fields[number].consumeField(wireType, encoded[size:], s.version); err != nil {
			return fmt.Errorf("field %d of %s: %w", number, s.name, err)
		}
	}
	return nil
}

// measureShortField returns the size of the first field if that is valid, has a tag of one byte, and is an unconstrained varint
// or a short byte string. Most fields are such. Otherwise it returns 0.
func (s *Schema) measureShortField(encoded []byte) int {
	if len(encoded) < 2 || encoded[0] >= 0x80 {
		return 0
	}
	switch tag := encoded[0]; s.shortFields[tag] {
	case shortVarint:
		for index := 1; index < min(len(encoded), binary.MaxVarintLen64); index++ {
			if encoded[index] < 0x80 {
				return index + 1
			}
		}
	case shortBytes:
		if end := 2 + int(encoded[1]); encoded[1] < 0x80 && end <= len(encoded) {
			return end
		}
	}
	return 0
}

var errMalformed = fmt.Errorf("%w: the encoding is unknown", ErrUnsupported)

// consumeField checks the value at the start of encoded, and returns the bytes after it.
func (f *fieldSchema) consumeField(wireType protowire.Type, encoded []byte, version Version) (_ []byte, err error) {
	if wireType == f.wireType && wireType != protowire.BytesType {
		return f.consumeScalar(encoded, version)
	}
	value, size := protowire.ConsumeBytes(encoded)
	if size < 0 || wireType != protowire.BytesType || f.wireType != wireType && !f.isPacked {
		return nil, errMalformed
	}
	if f.message != nil {
		err = f.message.CheckMessage(value)
	}
	for f.isPacked && len(value) > 0 && err == nil {
		value, err = f.consumeScalar(value, version)
	}
	return encoded[size:], err
}

func (f *fieldSchema) consumeScalar(encoded []byte, version Version) ([]byte, error) {
	var value uint64
	var size int
	if f.wireType == protowire.VarintType {
		value, size = protowire.ConsumeVarint(encoded)
	} else {
		size = protowire.ConsumeFieldValue(0, f.wireType, encoded)
	}
	switch {
	case size < 0:
		return nil, errMalformed
	case f.isRequiredVersion && value > uint64(version):
		return nil, fmt.Errorf("%w: cluster version %d is required, and this build supports up to %d", ErrUnsupported, value, version)
	case f.enumValues != nil && !slices.Contains(f.enumValues, int32(value)):
		return nil, fmt.Errorf("%w: the enum value %d is unknown", ErrUnsupported, value)
	}
	return encoded[size:], nil
}

// DecodeCommand checks encoded against the schema and unmarshals it into command.
func (s *Schema) DecodeCommand(encoded []byte, command interface{ UnmarshalVT([]byte) error }) error {
	if err := s.CheckMessage(encoded); err != nil {
		return err
	}
	return command.UnmarshalVT(encoded)
}
