package metadataclient

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// route is the cached location of one range.
type route struct {
	descriptor *pb.RangeDescriptor
	// span is the part of the descriptor's span that no newer descriptor covers.
	span keys.Span
	term uint64
	// leaderIndex is the replica to try first.
	leaderIndex *atomic.Int32
}

func (r *route) getAddress(index int) string {
	return r.descriptor.Replicas[index%len(r.descriptor.Replicas)].Address
}

// findReplica returns the index of the replica at address, or -1.
func (r *route) findReplica(address string) int {
	return slices.IndexFunc(r.descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool { return replica.Address == address })
}

// rangeCache holds routes with disjoint spans in key order. Readers take no lock.
type rangeCache struct {
	routes atomic.Pointer[[]*route]
	mutex  sync.Mutex
	// removedGeneration is the highest argument of removeRoutesBelow so far.
	removedGeneration uint64
}

func (c *rangeCache) getRoutes() []*route {
	if routes := c.routes.Load(); routes != nil {
		return *routes
	}
	return nil
}

// searchRoutes returns the index of the first route that ends after key.
func searchRoutes(routes []*route, key keys.RangeKey) int {
	return sort.Search(len(routes), func(index int) bool { return bytes.Compare(routes[index].span.End, key) > 0 })
}

func (c *rangeCache) findRoute(key keys.RangeKey) *route {
	routes := c.getRoutes()
	if index := searchRoutes(routes, key); index < len(routes) && routes[index].span.Contains(key) {
		return routes[index]
	}
	return nil
}

// addLocations merges hints into the cache. An older route keeps the keys that the hint does not
// cover: after a split, the parent's replicas are the best guess for the other side.
func (c *rangeCache) addLocations(locations []*pb.RangeLocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, location := range locations {
		if len(location.GetRange().GetReplicas()) > 0 {
			c.addLocation(location, false)
		}
	}
}

// replaceLocation adds a location that is known to be current, whatever the cached generation is.
func (c *rangeCache) replaceLocation(location *pb.RangeLocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(location.GetRange().GetReplicas()) > 0 {
		c.addLocation(location, true)
	}
}

// removeRoutesBelow keeps the route of the system range, which the contacts replace.
func (c *rangeCache) removeRoutesBelow(generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation <= c.removedGeneration {
		return
	}
	c.removedGeneration = generation
	c.routes.Store(new(slices.DeleteFunc(slices.Clone(c.getRoutes()), func(cached *route) bool {
		return cached.descriptor.Generation < generation && cached.span.Start.GetSpace() != keys.SpaceSystem
	})))
}

func (c *rangeCache) addLocation(location *pb.RangeLocation, isCurrent bool) {
	descriptor, routes := location.Range, c.getRoutes()
	added := &route{descriptor: descriptor, span: keys.Span{Start: descriptor.StartKey, End: descriptor.EndKey},
		term: location.Term, leaderIndex: new(atomic.Int32)}
	leaderIndex := slices.IndexFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool { return replica.StoreId == location.LeaderStoreId })
	added.leaderIndex.Store(int32(max(leaderIndex, 0)))
	first := searchRoutes(routes, added.span.Start)
	end := first
	for ; end < len(routes) && routes[end].span.Overlaps(added.span); end++ {
		cached := routes[end]
		if isCurrent && !cached.descriptor.EqualVT(descriptor) {
			continue
		}
		if cached.descriptor.Generation > descriptor.Generation {
			return
		}
		if cached.descriptor.Generation == descriptor.Generation && (leaderIndex < 0 || location.Term <= cached.term) {
			if leaderIndex >= 0 && location.Term == cached.term {
				cached.leaderIndex.Store(int32(leaderIndex))
			}
			return
		}
	}
	replacement := []*route{added}
	if end > first {
		if left := *routes[first]; bytes.Compare(left.span.Start, added.span.Start) < 0 {
			left.span.End = added.span.Start
			replacement = append([]*route{&left}, added)
		}
		if right := *routes[end-1]; bytes.Compare(right.span.End, added.span.End) > 0 {
			right.span.Start = added.span.End
			replacement = append(replacement, &right)
		}
	}
	c.routes.Store(new(slices.Concat(routes[:first], replacement, routes[end:])))
}
