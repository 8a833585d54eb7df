package archive

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
)

func TestNamesHaveTheStoredFormat(t *testing.T) {
	position := Position{RangeID: 0xa1, Epoch: 2, EraID: 4, Progress: 6}
	for text, expected := range map[string]Name{
		"base1-a1-2-3-4-6-7-8":  {Kind: KindBase, Position: position, PreviousEraID: 3, WriterID: 7, Index: 8},
		"piece1-a1-2-3-4-6-7-0": {Kind: KindPiece, Position: position, PreviousEraID: 3, WriterID: 7},
		"log1-a1-2-3-4-5-6-7-8-9": {Kind: KindLog, Position: position, PreviousEraID: 3, StartProgress: 5,
			RightRangeID: 7, WallUs: 8, UptimeUs: 9},
		"tail1-ff-10": {Kind: KindTail, WriterID: 255, Index: 16},
	} {
		name, err := ParseName(text)
		require.NoError(t, err)
		require.Equal(t, expected, name)
		require.Equal(t, text, name.String())
		for _, field := range name.listFields() {
			*field = math.MaxUint64
		}
		require.NoError(t, archivestore.ValidateBlob(name.String(), 0))
	}
	for _, text := range []string{"", "tail2-1-1", "tail1-1", "tail1-1-1-1", "tail1-1-x"} {
		_, err := ParseName(text)
		require.Error(t, err, text)
	}
}
