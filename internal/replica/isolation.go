package replica

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// clientTimeoutTicks is how long a contact with a client counts.
	clientTimeoutTicks = 11
	// isolationTicks is for how long a peer must have more clients. It covers the delay of the peer's count.
	isolationTicks = 4
	// isolationGraceTicks lets the clients find a store that has started.
	isolationGraceTicks = 4 * ticksPerSecond
)

// clientTable finds out whether the store is cut off from its clients, the storage nodes and gateways, while it reaches its peers.
// Raft sees no failure then, and the controller may be the node that is cut off, so the stores compare their counts themselves.
type clientTable struct {
	count atomic.Uint32
	// isolation is nil unless a peer has at least twice as many clients.
	isolation atomic.Pointer[pb.Isolation]
	// deficitTickCount belongs to updateIsolation.
	deficitTickCount int

	mutex        sync.Mutex
	contactTicks map[string]uint64
}

// RecordClientContact notes that the storage node or gateway with this name and the store reach each other. It does not block.
func (s *Store) RecordClientContact(name string) {
	c := &s.clients
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.contactTicks == nil {
		c.contactTicks = map[string]uint64{}
	}
	c.contactTicks[name] = s.getTick()
}

// GetIsolation returns nil unless the store is cut off from its clients. The result must not be modified.
func (s *Store) GetIsolation() *pb.Isolation { return s.clients.isolation.Load() }

// updateIsolation runs once per tick, and reports whether the isolation has begun or ended.
func (s *Store) updateIsolation(tick uint64) (hasChanged bool) {
	c := &s.clients
	c.mutex.Lock()
	maps.DeleteFunc(c.contactTicks, func(_ string, contactTick uint64) bool { return tick > contactTick+clientTimeoutTicks })
	count, peerCount := uint32(len(c.contactTicks)), uint32(0)
	c.mutex.Unlock()
	c.count.Store(count)
	for _, p := range s.transport.listPeers() {
		if p.referenceCount.Load() > 0 && !p.isSuspect() {
			peerCount = max(peerCount, p.clientCount.Load())
		}
	}
	if c.deficitTickCount++; peerCount == 0 || 2*count > peerCount || tick < isolationGraceTicks {
		c.deficitTickCount = 0
	}
	var next *pb.Isolation
	if c.deficitTickCount >= isolationTicks {
		next = &pb.Isolation{ClientCount: count, PeerClientCount: peerCount}
	}
	if hasChanged = (c.isolation.Swap(next) == nil) != (next == nil); hasChanged {
		s.logger.Info("contact with the storage nodes changed", "is_isolated", next != nil, "client_count", count, "peer_client_count", peerCount)
	}
	return hasChanged
}
