package packed

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeSample() []byte {
	return AppendField(AppendField(append(binary.AppendUvarint(nil, math.MaxUint64), "id"...), nil), []byte("field"))
}

func TestDecoderReversesEncoding(t *testing.T) {
	encoded := encodeSample()
	var (
		d                Decoder
		varint           uint64
		id, empty, field []byte
	)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		d = Decoder{Data: encoded}
		varint, id, empty, field = d.ReadVarint(), d.ReadBytes(2), d.ReadField(), d.ReadField()
	}))
	require.Equal(t, []any{uint64(math.MaxUint64), "id", []byte(nil), "field"}, []any{varint, string(id), empty, string(field)})
	require.Empty(t, d.Data)
	require.False(t, d.IsMalformed)
}

func TestTruncatedInputIsMalformed(t *testing.T) {
	encoded := encodeSample()
	for size := range encoded {
		d := Decoder{Data: encoded[:size]}
		d.ReadVarint()
		require.Len(t, d.ReadBytes(2), 2)
		require.Nil(t, d.ReadField())
		require.Nil(t, d.ReadField())
		require.Equal(t, Decoder{IsMalformed: true}, d, "size %d", size)
	}
}
