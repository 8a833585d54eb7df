package archivestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const listPageSize = 4096

// inventoryCache holds the shards of undamaged members of one volume. Equal keys mean equal inventories, so a listing usually reads
// one member of each volume that has changed.
type inventoryCache map[inventoryKey][]*pb.ShardInfo

type inventoryKey struct{ digest, shardCount uint64 }

// listingPass is the state of one ListBlobs call.
type listingPass struct {
	*DiskReader
	mutex   sync.Mutex
	listing Listing
	// failedNodes holds the addresses of the nodes that may have members that were not listed.
	failedNodes map[string]bool
	// stalledDisks holds the IDs of the disks on which a request has timed out.
	stalledDisks sync.Map
}

// ListBlobs implements Reader. It asks every storage node.
func (r *DiskReader) ListBlobs(ctx context.Context) (Listing, error) {
	locations, err := r.locateMembers(ctx)
	if err != nil {
		return Listing{}, err
	}
	pass := &listingPass{DiskReader: r, failedNodes: map[string]bool{}}
	erasedCount, toleratedCount := pass.recordNodeFailures(locations.Discovery), math.MaxInt
	if len(locations.members) == 0 {
		toleratedCount = systemstate.MinParityCount
	}
	var group errgroup.Group
	group.SetLimit(maxVolumeConcurrency)
	for volumeID, members := range locations.members {
		toleratedCount = min(toleratedCount, int(getCode(volumeID).ParityCount))
		group.Go(func() error { pass.listVolume(ctx, volumeID, members); return context.Cause(ctx) })
	}
	if err := group.Wait(); err != nil {
		return Listing{}, err
	}
	for volumeID := range r.inventories.Range {
		if locations.members[volumeID.(uint64)] == nil {
			r.inventories.Delete(volumeID)
		}
	}
	// A volume that opened during an outage has as few as 2 members, unless a majority of the nodes was reachable.
	failedCount, nodeCount := len(pass.failedNodes), len(locations.Nodes)+len(locations.Unreachable)
	listing := pass.listing
	listing.IsComplete = failedCount+erasedCount <= toleratedCount && (failedCount < 2 || 2*failedCount < nodeCount)
	for index, blob := range listing.Blobs {
		if blob.State == Partial && !listing.IsComplete || blob.State == Lost && failedCount > 0 {
			listing.Blobs[index].State = Unavailable
		}
	}
	slices.SortFunc(listing.Blobs, func(a, b ListedBlob) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Address.WriteId, b.Address.WriteId),
			cmp.Compare(a.Address.VolumeId, b.Address.VolumeId))
	})
	slices.Sort(listing.Failures)
	return listing, nil
}

func (p *listingPass) recordFailure(address string, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failedNodes[address] = true
	p.listing.Failures = append(p.listing.Failures, fmt.Sprintf("storage node %s: %v", address, cause))
}

func (p *listingPass) recordNodeFailures(discovery *Discovery) (erasedCount int) {
	for address, err := range discovery.Unreachable {
		p.recordFailure(address, err)
	}
	for _, node := range discovery.Nodes {
		for _, disk := range node.Disks {
			if disk.Failure != "" {
				p.recordFailure(node.Address, fmt.Errorf("disk %q: %s", disk.Path, disk.Failure))
			}
		}
		if node.ClusterId == 0 && !p.failedNodes[node.Address] {
			erasedCount++
			p.listing.Failures = append(p.listing.Failures, fmt.Sprintf("storage node %s: its disks are empty", node.Address))
		}
	}
	return erasedCount
}

// blobShards is what the members of a volume have of one blob.
type blobShards struct {
	header      *pb.ShardHeader
	intactSlots slotset.Set
	// undamagedHolderCount counts the members that have the blob and have lost no records.
	undamagedHolderCount int
}

func (p *listingPass) listVolume(ctx context.Context, volumeID uint64, members []member) {
	stored, _ := p.inventories.Load(volumeID)
	previous, _ := stored.(inventoryCache)
	current, blobs := inventoryCache{}, map[string]*blobShards{}
	var listedSlots slotset.Set
	undamagedCount := 0
	for _, source := range members {
		shards, isDamaged, err := p.listMember(ctx, source, previous, current)
		if err != nil {
			if !errors.Is(err, object.NoSuchMember) {
				p.recordFailure(source.address, fmt.Errorf("volume %d: %w", volumeID, err))
			}
			continue
		}
		if listedSlots |= 1 << source.slot; !isDamaged {
			undamagedCount++
		}
		addShards(blobs, shards, source.slot, isDamaged)
	}
	p.inventories.Store(volumeID, current)
	memberCount, dataCount := p.countMembers(ctx, volumeID, listedSlots), int(getCode(volumeID).DataCount)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	for writeID, blob := range blobs {
		if blob.header.BlobName == "" {
			p.listing.Failures = append(p.listing.Failures, fmt.Sprintf("volume %d: the name of blob %x is unreadable", volumeID, writeID))
			continue
		}
		listed := ListedBlob{State: Lost, IsFullyStored: blob.intactSlots.GetCount() >= memberCount, Blob: Blob{
			Name: blob.header.BlobName, Size: int(blob.header.ChunkSize) - cipherOverhead,
			Address: &pb.BlobAddress{VolumeId: volumeID, WriteId: []byte(writeID)},
		}}
		if blob.intactSlots.GetCount() >= dataCount {
			listed.State = Readable
		} else if blob.undamagedHolderCount < undamagedCount {
			listed.State = Partial
		}
		p.listing.Blobs = append(p.listing.Blobs, listed)
	}
}

func addShards(blobs map[string]*blobShards, shards []*pb.ShardInfo, slot int, isMemberDamaged bool) {
	for _, shard := range shards {
		writeID := string(shard.Header.GetChunk().GetWriteId())
		blob := blobs[writeID]
		if blob == nil {
			blob = &blobShards{}
			blobs[writeID] = blob
		}
		if blob.header.GetBlobName() == "" {
			blob.header = shard.Header
		}
		if !shard.IsDamaged {
			blob.intactSlots |= 1 << slot
		}
		if !isMemberDamaged {
			blob.undamagedHolderCount++
		}
	}
}

// countMembers returns the number of slots, less those that the record shows to be vacant.
func (p *listingPass) countMembers(ctx context.Context, volumeID uint64, listedSlots slotset.Set) int {
	code := getCode(volumeID)
	slotCount := int(code.DataCount + code.ParityCount)
	if listedSlots.GetCount() < slotCount && p.listRecordedMembers != nil {
		if members, _ := p.listRecordedMembers(ctx, volumeID); len(members) > 0 {
			return len(members)
		}
	}
	return slotCount
}

// listMember takes the inventory from one of the caches if it can, and adds it to current.
func (p *listingPass) listMember(
	ctx context.Context, source member, previous, current inventoryCache,
) (_ []*pb.ShardInfo, isDamaged bool, err error) {
	if _, isStalled := p.stalledDisks.Load(source.diskID); isStalled {
		return nil, false, context.DeadlineExceeded
	}
	defer func() {
		if errors.Is(err, context.DeadlineExceeded) {
			p.stalledDisks.Store(source.diskID, true)
		}
	}()
	info, err := callMember(ctx, p.client, source, rpc.GetMember, source.getID())
	if err != nil {
		return nil, false, err
	}
	key := inventoryKey{info.InventoryDigest, info.ShardCount}
	for _, cache := range []inventoryCache{current, previous} {
		if shards, isCached := cache[key]; isCached && !info.IsDamaged {
			current[key] = shards
			return shards, false, nil
		}
	}
	shards, err := p.listShards(ctx, source)
	if err != nil {
		return nil, false, err
	}
	latest, err := callMember(ctx, p.client, source, rpc.GetMember, source.getID())
	if latest.EqualVT(info) && !info.IsDamaged && uint64(len(shards)) == info.ShardCount {
		current[key] = shards
	}
	return shards, latest.GetIsDamaged(), err
}

func (p *listingPass) listShards(ctx context.Context, source member) (shards []*pb.ShardInfo, err error) {
	for request := (&pb.ListShardsRequest{Member: source.getID(), Limit: listPageSize}); ; {
		page, err := callMember(ctx, p.client, source, rpc.ListShards, request)
		if shards = append(shards, page.GetShards()...); !page.GetHasMore() {
			return shards, err
		}
		if len(shards) > 0 {
			request.After = &pb.ChunkID{WriteId: shards[len(shards)-1].Header.GetChunk().GetWriteId()}
		}
	}
}

func callMember[Request, Response rpc.Message](
	ctx context.Context, client *rpc.Client, target member, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	return method.Call(ctx, client, target.address, request)
}
