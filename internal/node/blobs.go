package node

import "github.com/rangestore/rangestore/internal/archivestore"

func (n *Node) startBlobClient(spillDirectory string) {
	n.blobs = archivestore.NewClient(archivestore.Options{Volumes: n.makeVolumeOptions(), GetKey: n.clusterKey.Load,
		ListAddresses: n.listStorageAddresses, SpillDirectory: spillDirectory})
	n.closeOnStop(n.blobs.Close)
	n.slowNodes.AddListener(n.blobs.Volumes.SetExclusions)
}

func (n *Node) listStorageAddresses() (addresses []string) {
	for _, node := range n.listStorageNodes() {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
