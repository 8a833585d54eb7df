package recovery

import (
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
)

// rebuildsPerNode is the number of ranges that one node builds at a time.
const rebuildsPerNode = 4

// rebuildQueue assigns a request only when a node has capacity for it, so that faster nodes build more ranges.
type rebuildQueue struct {
	mutex    sync.Mutex
	requests []*pb.RebuildRequest
}

// startRebuilds calls execute once for each of requests, in the background. stores must include every target and surviving source.
func startRebuilds(stores []*pb.StoreInventory, requests []*pb.RebuildRequest, execute func(address string, _ *pb.RebuildRequest) error) {
	queue := &rebuildQueue{requests: slices.Clone(requests)}
	// The first requests are assigned round-robin, so that a few large ranges are built on different nodes.
	for range rebuildsPerNode {
		for _, store := range stores {
			address := store.Identity.Address
			request := queue.takeRequest(address, false)
			go func() {
				for request != nil {
					// Only a success qualifies a worker for the ranges of other nodes: a stopped node would fail all of them at once.
					request = queue.takeRequest(address, execute(address, request) == nil)
				}
			}()
		}
	}
}

// takeRequest removes the first request that address can execute, or returns nil. It prefers one that has address as a target,
// which saves one copy over the network, and returns another only if allowsNonTarget is set.
func (q *rebuildQueue) takeRequest(address string, allowsNonTarget bool) *pb.RebuildRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.requests, func(request *pb.RebuildRequest) bool {
		if source := request.Plan.Source.GetAddress(); source != "" {
			return source == address
		}
		return slices.ContainsFunc(request.Targets, func(target *pb.StoreInventory) bool { return target.Identity.Address == address })
	})
	if index < 0 && allowsNonTarget {
		index = slices.IndexFunc(q.requests, func(request *pb.RebuildRequest) bool { return request.Plan.Source.GetAddress() == "" })
	}
	if index < 0 {
		return nil
	}
	request := q.requests[index]
	q.requests = slices.Delete(q.requests, index, index+1)
	return request
}
