package archivestore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxListedShardCount bounds the shards per member of the volumes that a listing reads at once. A larger volume is read alone.
const maxListedShardCount = 1 << 17

// listingPass is the state of one ScanBlobs call.
type listingPass struct {
	*DiskReader
	shardBudget *semaphore.Weighted
	mutex       sync.Mutex
	failures    []string
	// failedNodes holds the addresses of the nodes that may have members that were not listed.
	failedNodes map[string]bool
	// stalledDisks holds the IDs of the disks on which a request has timed out.
	stalledDisks sync.Map
}

// ListBlobs implements Reader.
func (r *DiskReader) ListBlobs(ctx context.Context) (Listing, error) {
	scan, err := r.ScanBlobs(ctx)
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{Failures: scan.Failures, IsComplete: scan.IsComplete}
	for blob, err := range scan.Blobs {
		if err != nil {
			return Listing{}, err
		}
		listing.Blobs = append(listing.Blobs, blob)
	}
	return listing, nil
}

// ScanBlobs implements Store. It asks every storage node.
func (r *DiskReader) ScanBlobs(ctx context.Context) (Scan, error) {
	locations, err := r.locateMembers(ctx)
	if err != nil {
		return Scan{}, err
	}
	pass := &listingPass{DiskReader: r, shardBudget: semaphore.NewWeighted(maxListedShardCount), failedNodes: map[string]bool{}}
	erasedCount, toleratedCount := pass.recordNodeFailures(locations.Discovery), math.MaxInt
	if len(locations.members) == 0 {
		toleratedCount = systemstate.MinParityCount
	}
	var group errgroup.Group
	group.SetLimit(maxVolumeConcurrency)
	volumeIDs := slices.Collect(maps.Keys(locations.members))
	runs := make([]*sortedRun, len(volumeIDs))
	for index, volumeID := range volumeIDs {
		toleratedCount = min(toleratedCount, int(getCode(volumeID).ParityCount))
		group.Go(func() (err error) {
			runs[index], err = pass.listVolume(ctx, volumeID, locations.members[volumeID])
			return cmp.Or(context.Cause(ctx), err)
		})
	}
	if err := group.Wait(); err != nil {
		return Scan{}, err
	}
	for volumeID := range r.runs.Range {
		if locations.members[volumeID.(uint64)] == nil {
			r.runs.Delete(volumeID)
		}
	}
	// A volume that opened during an outage has as few as 2 members, unless a majority of the nodes was reachable.
	failedCount, nodeCount := len(pass.failedNodes), len(locations.Nodes)+len(locations.Unreachable)
	isComplete := failedCount+erasedCount <= toleratedCount && (failedCount < 2 || 2*failedCount < nodeCount)
	slices.Sort(pass.failures)
	return Scan{Failures: pass.failures, IsComplete: isComplete, Blobs: func(yield func(ListedBlob, error) bool) {
		for blob, err := range mergeRuns(runs) {
			if err != nil {
				r.runs.Clear()
			} else if blob.State == Partial && !isComplete || blob.State == Lost && failedCount > 0 {
				blob.State = Unavailable
			}
			if !yield(blob, err) {
				return
			}
		}
	}}, nil
}

func (p *listingPass) addFailure(description string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failures = append(p.failures, description)
}

// recordFailure is addFailure for a node that may have members that were not listed.
func (p *listingPass) recordFailure(address string, cause error) {
	p.addFailure(fmt.Sprintf("storage node %s: %v", address, cause))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failedNodes[address] = true
}

func (p *listingPass) recordNodeFailures(discovery *Discovery) (erasedCount int) {
	for address, err := range discovery.Unreachable {
		p.recordFailure(address, err)
	}
	for _, node := range discovery.Nodes {
		for _, disk := range node.Disks {
			if mayHideMembers(disk) {
				p.recordFailure(node.Address, fmt.Errorf("disk %q: %s", disk.Path, disk.Failure))
			}
		}
		if node.ClusterId == 0 && !p.failedNodes[node.Address] {
			erasedCount++
			p.addFailure(fmt.Sprintf("storage node %s: its disks are empty", node.Address))
		}
	}
	return erasedCount
}

func callMember[Request, Response rpc.Message](
	ctx context.Context, client *rpc.Client, target member, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	return method.Call(ctx, client, target.address, request)
}
