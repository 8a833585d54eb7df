package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// A crash can leave MayBeOutdated in only one of a node's two witness files.
func TestMergedEntryMayBeOutdatedIfEitherCopyIs(t *testing.T) {
	for _, flags := range [][]bool{{false, true}, {true, false}} {
		var table Table
		for _, mayBeOutdated := range flags {
			table.MergeBoot(&pb.BootEntry{StoreId: 1, BootId: 1, Number: 1, MayBeOutdated: mayBeOutdated})
		}
		require.True(t, table.ListBoots()[0].MayBeOutdated, "MayBeOutdated of the copies: %v", flags)
	}
}
