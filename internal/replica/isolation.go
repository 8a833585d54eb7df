package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// clientTimeoutTicks is how long a contact with a client counts.
	clientTimeoutTicks = 11
	// isolationTicks is for how long a peer must have more clients. It covers the delay of the peer's count.
	isolationTicks = 4
	// partialIsolationTicks applies instead to a smaller difference, which each start or stop of a client causes for a moment.
	partialIsolationTicks = 25
	// isolationGraceTicks lets the clients find a store that has started.
	isolationGraceTicks = 4 * ticksPerSecond
)

// clientTable finds out whether the store is cut off from its clients, the storage nodes and gateways, while it reaches its peers.
// Raft sees no failure then, and the controller may be the node that is cut off, so the stores compare their counts themselves.
type clientTable struct {
	count, storageNodeCount atomic.Uint32
	// isolation is nil unless a peer has more clients or storage nodes, or the controller is unreachable.
	isolation atomic.Pointer[pb.Isolation]
	// isEvacuated is the value of SetEvacuated.
	isEvacuated atomic.Bool
	// deficitTickCount belongs to updateIsolation.
	deficitTickCount int

	mutex        sync.Mutex
	contactTicks map[clientIdentity]uint64
}

type clientIdentity struct {
	name          string
	isStorageNode bool
}

// RecordClientContact notes that the storage node or gateway with this name and the store reach each other. It does not block.
func (s *Store) RecordClientContact(name string, isStorageNode bool) {
	c := &s.clients
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.contactTicks == nil {
		c.contactTicks = map[clientIdentity]uint64{}
	}
	c.contactTicks[clientIdentity{name, isStorageNode}] = s.getTick()
}

// GetIsolation returns nil unless the store is cut off from its clients or the controller. The result must not be modified.
func (s *Store) GetIsolation() *pb.Isolation { return s.clients.isolation.Load() }

// SetEvacuated states whether the controller moves leaderships off this store, because it is full or leaving. Partially
// isolated peers then keep theirs, however many clients this store has.
func (s *Store) SetEvacuated(isEvacuated bool) { s.clients.isEvacuated.Store(isEvacuated) }

// isIsolated is false for a partial isolation.
func (s *Store) isIsolated() bool {
	isolation := s.GetIsolation()
	return isolation != nil && !isolation.IsPartial
}

// updateIsolation runs once per tick, and reports whether the isolation has begun, ended or changed its degree.
func (s *Store) updateIsolation(tick uint64) (hasChanged bool) {
	c := &s.clients
	c.updateCounts(tick)
	next := s.findClientDeficit()
	if c.deficitTickCount++; next == nil || tick < isolationGraceTicks {
		c.deficitTickCount = 0
	}
	if c.deficitTickCount < isolationTicks {
		next = nil
	}
	if s.updateControllerLink() && next == nil {
		next = &pb.Isolation{IsControllerUnreachable: true}
	}
	if partial := s.updatePartialIsolation(tick); next == nil {
		next = partial
	}
	previous := c.isolation.Swap(next)
	if hasChanged = (previous == nil) != (next == nil) || previous.GetIsPartial() != next.GetIsPartial(); hasChanged {
		s.logger.Info("contact with the cluster changed", "is_isolated", next != nil, "client_count", c.count.Load(),
			"storage_node_count", c.storageNodeCount.Load(), "peer_client_count", next.GetPeerClientCount(),
			"is_controller_unreachable", next.GetIsControllerUnreachable())
	}
	return hasChanged
}

func (c *clientTable) updateCounts(tick uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var storageNodeCount uint32
	for client, contactTick := range c.contactTicks {
		if tick > contactTick+clientTimeoutTicks {
			delete(c.contactTicks, client)
		} else if client.isStorageNode {
			storageNodeCount++
		}
	}
	c.count.Store(uint32(len(c.contactTicks)))
	c.storageNodeCount.Store(storageNodeCount)
}

// findClientDeficit compares the storage nodes first, which a leader needs however many gateways reach it. The gateways of a peer
// that lacks storage nodes do not count, or every store could have a deficit.
func (s *Store) findClientDeficit() *pb.Isolation {
	peers := slices.DeleteFunc(slices.Clone(s.transport.listPeers()), func(p *peer) bool { return p.referenceCount.Load() == 0 || p.isSuspect() })
	count, storageNodeCount := s.clients.count.Load(), s.clients.storageNodeCount.Load()
	maxCount, maxStorageNodeCount := count, storageNodeCount
	for _, p := range peers {
		maxStorageNodeCount = max(maxStorageNodeCount, p.storageNodeCount.Load())
	}
	if hasDeficit(storageNodeCount, maxStorageNodeCount) {
		return &pb.Isolation{ClientCount: storageNodeCount, PeerClientCount: maxStorageNodeCount, ExcludesGateways: true}
	}
	for _, p := range peers {
		if !hasDeficit(p.storageNodeCount.Load(), maxStorageNodeCount) {
			maxCount = max(maxCount, p.clientCount.Load())
		}
	}
	if hasDeficit(count, maxCount) {
		return &pb.Isolation{ClientCount: count, PeerClientCount: maxCount}
	}
	return nil
}

// updatePartialIsolation returns nil unless one peer has had more storage nodes, or as many and more gateways, for partialIsolationTicks.
// An isolated peer does not count, so the best usable store has no penalty. Nor does a starved one, whose contacts expire late.
func (s *Store) updatePartialIsolation(tick uint64) (isolation *pb.Isolation) {
	for _, p := range s.transport.listPeers() {
		count, peerCount := s.clients.storageNodeCount.Load(), p.storageNodeCount.Load()
		excludesGateways := count != peerCount
		if !excludesGateways {
			count, peerCount = s.clients.count.Load(), p.clientCount.Load()
		}
		isComparable := p.referenceCount.Load() > 0 && !p.isSuspect() && !p.isIsolated.Load() && p.getTimeoutFactor() == 1
		if p.surplusTickCount++; !isComparable || peerCount <= count || tick < isolationGraceTicks {
			p.surplusTickCount = 0
		}
		if p.surplusTickCount >= partialIsolationTicks {
			isolation = &pb.Isolation{ClientCount: count, PeerClientCount: peerCount, ExcludesGateways: excludesGateways, IsPartial: true}
		}
	}
	return isolation
}

func hasDeficit(count, maxCount uint32) bool { return maxCount > 0 && 2*count <= maxCount }
