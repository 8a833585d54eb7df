package rpc

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxForeignClusterCount = 16
	maxForeignPeerCount    = 8
)

// foreignClusters remembers the peers whose frames carried a cluster ID that the node did not have.
type foreignClusters struct {
	mutex sync.Mutex
	// contactTimes has the time of the last frame, by cluster ID and peer.
	contactTimes map[uint64]map[string]time.Time
}

// recordPeer notes a frame that carries clusterID. peer is a host or an address.
func (c *Credentials) recordPeer(clusterID uint64, peer string) {
	if clusterID == 0 || clusterID == c.clusterID.Load() {
		return
	}
	c.foreign.mutex.Lock()
	defer c.foreign.mutex.Unlock()
	if c.foreign.contactTimes == nil {
		c.foreign.contactTimes = map[uint64]map[string]time.Time{}
	}
	peers := c.foreign.contactTimes[clusterID]
	if peers == nil {
		peers = map[string]time.Time{}
		putBounded(c.foreign.contactTimes, clusterID, peers, maxForeignClusterCount)
	}
	putBounded(peers, peer, time.Now(), maxForeignPeerCount)
}

// putBounded sets key, and evicts any other entry if the map then exceeds maxCount.
func putBounded[Key comparable, Value any](entries map[Key]Value, key Key, value Value, maxCount int) {
	entries[key] = value
	maps.DeleteFunc(entries, func(other Key, _ Value) bool { return other != key && len(entries) > maxCount })
}

// ListForeignClusters returns the other clusters whose nodes have exchanged a frame with this one within
// maxAge. For a node that belongs to no cluster, that is every cluster.
func (c *Credentials) ListForeignClusters(maxAge time.Duration) (clusters []*pb.ForeignCluster) {
	c.foreign.mutex.Lock()
	defer c.foreign.mutex.Unlock()
	for _, clusterID := range slices.Sorted(maps.Keys(c.foreign.contactTimes)) {
		contactTimes := c.foreign.contactTimes[clusterID]
		isExpired := func(peer string) bool { return time.Since(contactTimes[peer]) > maxAge }
		peers := slices.DeleteFunc(slices.Sorted(maps.Keys(contactTimes)), isExpired)
		if len(peers) > 0 && clusterID != c.clusterID.Load() {
			clusters = append(clusters, &pb.ForeignCluster{ClusterId: clusterID, Peers: peers})
		}
	}
	return clusters
}
