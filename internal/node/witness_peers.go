package node

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/metadataclient"
)

// witnessPeers implements witnessstore.Peers.
type witnessPeers struct {
	node *Node
	// clusterID is set by the witness or by the first heartbeat, whichever is earlier.
	clusterID atomic.Uint64
}

// claimCluster reports false if another cluster has been claimed.
func (p *witnessPeers) claimCluster(clusterID uint64) bool {
	p.clusterID.CompareAndSwap(0, clusterID)
	return p.clusterID.Load() == clusterID
}

func (p *witnessPeers) GetClusterID() uint64 { return p.node.metadata.GetContacts().ClusterId }

func (p *witnessPeers) RestrictToCluster(clusterID uint64) bool {
	isClaimed := p.claimCluster(clusterID)
	if isClaimed {
		p.node.credentials.SetClusterID(clusterID)
	}
	return isClaimed
}

func (p *witnessPeers) FetchKey(ctx context.Context, addresses []string) {
	p.node.keyring.FetchKey(ctx, slices.Concat(metadataclient.ListAddresses(p.node.metadata.GetContacts()), addresses))
}
