package archive

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFramesOfAPrefixAreReused(t *testing.T) {
	t.Parallel()
	codec := NewCodec()
	var frames []frame
	for _, input := range []string{"first", "second"} {
		frames = append(frames, codec.makeFrame([]byte(input), codec.CompressFields([]byte(input))))
	}
	for fields, expectedCount := range map[string]int{
		"": 0, "firs": 0, "Firstsecond": 0, "second": 0, "first": 1, "firstSecond": 1, "firstsecond": 2, "firstsecondthird": 2,
	} {
		compressed := codec.compressWithFrames([]byte(fields), frames)
		decoded, err := codec.DecodePiece(nil, compressed)
		require.NoError(t, err)
		require.Equal(t, fields, string(decoded))
		for index, f := range frames {
			var isReused bool
			compressed, isReused = bytes.CutPrefix(compressed, f.compressed)
			require.Equal(t, index < expectedCount, isReused, "frame %d of %q", index, fields)
			if !isReused {
				break
			}
		}
	}
}
