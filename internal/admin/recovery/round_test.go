package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestErasedStorageNodesHoldNoFence(t *testing.T) {
	r := &coordinator{}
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

func TestRebuildTargetsOmitDecommissionedNodes(t *testing.T) {
	for name, testCase := range map[string]struct{ addresses, decommissioned, source, expected string }{
		"enough active nodes":       {addresses: "a b c d e f", decommissioned: "a c e", expected: "b d f"},
		"too few active nodes":      {addresses: "a b c d e", decommissioned: "a b c", expected: "a d e"},
		"only decommissioned nodes": {addresses: "a b", decommissioned: "a b", expected: "a b"},
		"decommissioned source":     {addresses: "a b c d e", decommissioned: "a b c", source: "b", expected: "b d e"},
	} {
		t.Run(name, func(t *testing.T) {
			r, round := &coordinator{}, &rebuild.Round{}
			for _, address := range strings.Fields(testCase.addresses) {
				r.nodes = append(r.nodes, foundNode{NodeDescription: &pb.NodeDescription{Address: address,
					IsDecommissioned: strings.Contains(testCase.decommissioned, address)}})
				round.Stores = append(round.Stores, &pb.StoreInventory{Identity: &pb.StoreIdentity{Address: address}})
			}
			for firstIndex := range round.Stores {
				var addresses []string
				for _, target := range r.placeRange(round, &pb.RangePlan{Source: &pb.RebuildSource{Address: testCase.source}}, firstIndex).Targets {
					addresses = append(addresses, target.Identity.Address)
				}
				require.ElementsMatch(t, strings.Fields(testCase.expected), addresses)
			}
		})
	}
}
