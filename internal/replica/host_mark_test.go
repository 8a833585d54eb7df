package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestBootIsFoundOnlyOnItsHost(t *testing.T) {
	requireScriptPasses(t, 3, 3, withNumbering(func(s *simulation, _ keys.RangeKey) {
		node, other := s.nodes[0], s.nodes[1]
		number := node.syncs.page.ReadMark().Number
		earlier := []*pb.BootEntry{{StoreId: node.storeID, Number: number - 1, BootId: node.bootID + 1}}
		require.Equal(t, earlier, node.SelectLocalBoots(earlier))
		entries := []*pb.BootEntry{
			{StoreId: node.storeID, Number: number, BootId: node.bootID},
			{StoreId: node.storeID, Number: number, BootId: node.bootID + 1},
			{StoreId: other.storeID, Number: 1, BootId: other.bootID},
		}
		require.Equal(t, entries[:1], node.SelectLocalBoots(entries))

		// Another store runs on that host, as after the loss of a disk.
		other.host = node.host
		require.Equal(t, entries[:1], other.SelectLocalBoots(entries[:2]))
		other.host = simulatedHost{}
		require.Empty(t, other.SelectLocalBoots(entries[:2]))
	}))
}
