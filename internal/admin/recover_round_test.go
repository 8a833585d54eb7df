package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestErasedStorageNodesHoldNoFence(t *testing.T) {
	r := &recovery{}
	for index, address := range []string{"erased-0", "erased-1", "intact-0", "intact-1"} {
		r.nodes = append(r.nodes, foundNode{NodeDescription: &pb.NodeDescription{Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: address,
			ClusterId: uint64(index / 2), StorageNodes: []*pb.NamedAddress{{Address: address}}}})
	}
	_, err := r.listFenceHolders()
	require.ErrorContains(t, err, "--accept-loss")
	r.AcceptsLoss = true
	addresses, err := r.listFenceHolders()
	require.NoError(t, err)
	require.Equal(t, []string{"intact-0", "intact-1"}, addresses)
}
