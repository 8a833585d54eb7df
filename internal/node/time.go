package node

import (
	"slices"

	"github.com/rangestore/rangestore/internal/metadata"
)

// startTimeSource gives stamper the node's time, or that of another node.
func (n *Node) startTimeSource(stamper *metadata.CommitStamper) {
	source := metadata.NewTimeSource(metadata.TimeSourceOptions{
		Clock: n.options.Clock, Client: n.client, GetOwnTime: n.member.GetCommitTime, ListPeers: n.listTimePeers,
	})
	stamper.GetTime, stamper.GetClusterVersion = source.GetTime, n.member.GetClusterVersion
	n.startWorker(source.Run)
}

// listTimePeers includes the storage nodes, half of which reach the controller whenever a gateway serves.
func (n *Node) listTimePeers() []string {
	description := n.describeNode()
	addresses := description.MetadataAddresses
	for _, node := range description.StorageNodes {
		addresses = append(addresses, node.Address)
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == n.address })
}
