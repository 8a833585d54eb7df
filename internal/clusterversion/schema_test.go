package clusterversion

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

func makeCommitPart() *pb.Command {
	id := bytes.Repeat([]byte{7}, 16)
	part := &pb.Part{Number: 300, WriteId: id, Size: 4096, Md5: id, VolumeIds: []uint64{1 << 40}, LastModifiedUs: -1}
	return &pb.Command{Operation: &pb.Command_CommitPart{CommitPart: &pb.CommitPart{UploadId: id, Part: part}}}
}

func removeShortFields(schema *Schema) *Schema {
	clear(schema.shortFields[:])
	for _, field := range schema.fields {
		if field != nil && field.message != nil {
			removeShortFields(field.message)
		}
	}
	return schema
}

func TestShortFieldsChangeNoVerdict(t *testing.T) {
	schema, reference := NewSchema(&pb.Command{}), removeShortFields(NewSchema(&pb.Command{}))
	valid, err := EncodeCommand(makeCommitPart(), Latest)
	require.NoError(t, err)
	require.NoError(t, schema.CheckMessage(valid))
	random, acceptedCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 20_000 {
		mutated := bytes.Clone(valid[:len(valid)-random.IntN(2)*random.IntN(len(valid))])
		mutated[random.IntN(len(mutated))] = byte(random.Uint32())
		isAccepted := schema.CheckMessage(mutated) == nil
		require.Equal(t, reference.CheckMessage(mutated) == nil, isAccepted, "command %x", mutated)
		if isAccepted {
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, 1000)
}

func TestAppendedCommandNamesItsVersion(t *testing.T) {
	for _, test := range []struct{ named, clusterVersion, expected Version }{
		{0, 0, MinServing}, {0, Version2, Version2}, {0, Latest, Latest}, {Version3, Latest, Version3},
	} {
		command, decoded := makeCommitPart(), new(pb.Command)
		command.RequiredVersion = test.named
		extended, encoded, err := AppendCommandField([]byte{9}, command, test.clusterVersion)
		require.NoError(t, err)
		require.Equal(t, packed.AppendField([]byte{9}, encoded), extended)
		require.LessOrEqual(t, len(encoded), command.SizeVT()+MaxEncodingOverhead)
		require.NoError(t, decoded.UnmarshalVT(encoded))
		command.RequiredVersion = test.expected
		require.True(t, command.EqualVT(decoded))
	}
}

func BenchmarkCheckMessage(b *testing.B) {
	encoded, err := EncodeCommand(makeCommitPart(), Latest)
	require.NoError(b, err)
	for name, schema := range map[string]*Schema{"table": NewSchema(&pb.Command{}), "general": removeShortFields(NewSchema(&pb.Command{}))} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = schema.CheckMessage(encoded)
			}
		})
	}
}
