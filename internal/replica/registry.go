package replica

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

type route struct {
	span    keys.Span
	replica *replica
}

// registry finds a store's replicas by key and by range ID, and remembers the absent ones.
type registry struct {
	// routes is sorted by key and replaced as a whole, so lookups take no lock.
	routes atomic.Pointer[[]route]

	mutex      sync.RWMutex
	replicas   map[uint64]*replica
	tombstones map[uint64]*pb.TombstoneRecord
	// termFloors holds the terms promised to recovering peers for replicas that did not exist.
	termFloors map[uint64]uint64
	// earlyMessages wait briefly for the split that creates their replica.
	earlyMessages     map[uint64][]message
	earlyMessageCount int
	earlyMessageSize  int64
}

func (g *registry) listRoutes() []route {
	if routes := g.routes.Load(); routes != nil {
		return *routes
	}
	return nil
}

// findRoutesFrom returns the routes from the first one that ends after key.
func (g *registry) findRoutesFrom(key keys.RangeKey) []route {
	routes := g.listRoutes()
	return routes[sort.Search(len(routes), func(index int) bool { return bytes.Compare(key, routes[index].span.End) < 0 }):]
}

// findRoute returns the zero value if no replica contains key.
func (g *registry) findRoute(key keys.RangeKey) route {
	if routes := g.findRoutesFrom(key); len(routes) > 0 && bytes.Compare(routes[0].span.Start, key) <= 0 {
		return routes[0]
	}
	return route{}
}

func (g *registry) findByKey(key keys.RangeKey) *replica { return g.findRoute(key).replica }

// findOverlap returns a replica that overlaps span, or nil.
func (g *registry) findOverlap(span keys.Span) *replica {
	if routes := g.findRoutesFrom(span.Start); len(routes) > 0 && routes[0].span.Overlaps(span) {
		return routes[0].replica
	}
	return nil
}

func (g *registry) findByID(rangeID uint64) *replica {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.replicas[rangeID]
}

func (g *registry) isTombstoned(rangeID, replicaID uint64) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return replicaID <= g.tombstones[rangeID].GetReplicaId()
}

// registerReplicas atomically narrows the route of resized, which may be nil and whose mutex the caller
// holds, and adds replicas that no other goroutine knows yet.
func (g *registry) registerReplicas(resized *replica, added ...*replica) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	routes := slices.Clone(g.listRoutes())
	if resized != nil {
		routes[slices.IndexFunc(routes, func(entry route) bool { return entry.replica == resized })].span = resized.span
	}
	for _, r := range added {
		routes = append(routes, route{r.span, r})
		// Under the registry's mutex, so that no promise made for the absent replica is missed.
		r.raiseTerm(g.termFloors[r.rangeID])
		r.inbox.messages = g.earlyMessages[r.rangeID]
		r.store.inboxSize.Add(getMessageDataSize(r.inbox.messages))
		delete(g.earlyMessages, r.rangeID)
		g.replicas[r.rangeID] = r
	}
	slices.SortFunc(routes, func(left, right route) int { return bytes.Compare(left.span.Start, right.span.Start) })
	g.routes.Store(&routes)
	for _, r := range added {
		r.scheduleWakeup()
	}
}

func (g *registry) unregisterReplica(r *replica, tombstone *pb.TombstoneRecord) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	routes := slices.DeleteFunc(slices.Clone(g.listRoutes()), func(entry route) bool { return entry.replica == r })
	g.routes.Store(&routes)
	delete(g.replicas, r.rangeID)
	delete(g.termFloors, r.rangeID)
	g.tombstones[r.rangeID] = tombstone
}

func (g *registry) dropEarlyMessages() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.earlyMessages)
	g.earlyMessageCount, g.earlyMessageSize = 0, 0
}

func getMessageDataSize(messages []message) (size int64) {
	for _, m := range messages {
		size += getDataSize(m.Entries)
	}
	return size
}
