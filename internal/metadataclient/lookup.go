package metadataclient

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// lookupPrefetchCount is how many ranges one lookup adds to the cache.
	lookupPrefetchCount = 32
	lookupTimeout       = 2 * time.Second
	maxLookupCount      = 16
)

// LookupRanges returns the cached spans, at most limit, that follow each other from the one that
// contains key. They are hints for issuing requests in parallel, and may be stale or missing.
func (c *Client) LookupRanges(key keys.RangeKey, limit int) (spans []keys.Span) {
	routes := c.cache.getRoutes()
	for index := searchRoutes(routes, key); len(spans) < limit; index++ {
		if index == len(routes) || !routes[index].span.Contains(key) {
			if key.GetSpace() == keys.SpaceObject {
				c.startLookup(key)
			}
			break
		}
		spans = append(spans, routes[index].span)
		key = routes[index].span.End
	}
	return spans
}

// GetLeaderAddress returns the cached address of the leader of key's range, or "". It is a hint for
// callers that start many requests at once; any typed request for key refreshes it.
func (c *Client) GetLeaderAddress(key keys.RangeKey) string {
	if cached := c.cache.findRoute(key); cached != nil {
		return cached.getAddress(int(cached.leaderIndex.Load()))
	}
	return ""
}

// GetSystemLocation returns the cached location of the system range, or nil.
func (c *Client) GetSystemLocation() *pb.RangeLocation {
	cached := c.cache.findRoute(keys.MakeSystemKey())
	if cached == nil {
		return nil
	}
	return &pb.RangeLocation{Range: cached.descriptor, Term: cached.term,
		LeaderStoreId: cached.descriptor.Replicas[cached.leaderIndex.Load()].StoreId}
}

// SetRebuildEpoch discards the routes from before a recovery, once per epoch. A replaced range on paused nodes would answer
// from its old records between their resumption and their discovery of the fence.
func (c *Client) SetRebuildEpoch(epoch uint64) { c.cache.removeRoutesBelow(epoch) }

// lookupGroup bounds and coalesces the directory lookups in progress.
type lookupGroup struct {
	mutex   sync.Mutex
	running map[string]chan struct{}
}

// startLookup asks the controller for the ranges at key, in the background. The channel closes when
// that lookup has ended or, if too many are running, when another one has.
func (c *Client) startLookup(key keys.RangeKey) <-chan struct{} {
	group := &c.lookups
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for runningKey, finished := range group.running {
		if runningKey == string(key) || len(group.running) >= maxLookupCount {
			return finished
		}
	}
	if group.running == nil {
		group.running = map[string]chan struct{}{}
	}
	finished := make(chan struct{})
	key = bytes.Clone(key)
	group.running[string(key)] = finished
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		// After a failure, the waiting requests ask the seed nodes and start another lookup.
		response, _ := c.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_LookupRanges{
			LookupRanges: &pb.LookupRanges{Key: key, Limit: lookupPrefetchCount}}})
		if locations := response.GetRanges(); len(locations) > 0 {
			// The caller's route has failed, so the directory's replaces it even if its generation is lower.
			c.cache.replaceLocation(locations[0])
			c.cache.addLocations(locations[1:])
		}
		group.mutex.Lock()
		delete(group.running, string(key))
		group.mutex.Unlock()
		close(finished)
	}()
	return finished
}
