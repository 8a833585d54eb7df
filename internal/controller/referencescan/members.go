package referencescan

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	memberTimeout = 30 * time.Second
	// A disk whose request has failed after minSlowFailure or more is skipped for skipFactor times that duration. So one
	// that has stalled does not cost a timeout for each of its members.
	minSlowFailure = time.Second
	skipFactor     = 10

	listingPageSize = 4096
)

var errSkipped = errors.New("the disk has recently failed to answer")

// Members sends requests to the storage node at address.
type Members interface {
	SealMember(ctx context.Context, address string, member *pb.MemberID) (*pb.MemberInfo, error)
	FindShards(ctx context.Context, address string, request *pb.FindShardsRequest) (*pb.FindShardsResponse, error)
}

// NewMemberClient returns the Members of a real cluster.
func NewMemberClient(client *rpc.Client) Members { return memberClient{client} }

type memberClient struct{ client *rpc.Client }

func (c memberClient) SealMember(ctx context.Context, address string, member *pb.MemberID) (*pb.MemberInfo, error) {
	return rpc.SealMember.WithLane(rpc.LaneBackground).Call(ctx, c.client, address, member)
}

func (c memberClient) FindShards(ctx context.Context, address string, request *pb.FindShardsRequest,
) (*pb.FindShardsResponse, error) {
	response, err := rpc.FindShards.Call(ctx, c.client, address, request)
	if errors.Is(err, object.ServiceUnavailable) {
		return c.findShardsByListing(ctx, address, request)
	}
	return response, err
}

// findShardsByListing is for a node of cluster version 4, which does not serve FindShards.
func (c memberClient) findShardsByListing(ctx context.Context, address string, request *pb.FindShardsRequest,
) (*pb.FindShardsResponse, error) {
	type chunkKey struct {
		writeID string
		index   uint32
	}
	isIntact := make(map[chunkKey]bool, len(request.Chunks))
	for _, id := range request.Chunks {
		isIntact[chunkKey{string(id.WriteId), id.Index}] = false
	}
	listing := &pb.ListShardsRequest{Member: request.Member, Limit: listingPageSize}
	for hasMore := true; hasMore; {
		page, err := rpc.ListShards.Call(ctx, c.client, address, listing)
		if err != nil {
			return nil, err
		}
		for _, shard := range page.Shards {
			chunk := shard.Header.GetChunk()
			listing.After = &pb.ChunkID{WriteId: chunk.GetWriteId(), Index: chunk.GetChunkIndex()}
			key := chunkKey{string(listing.After.WriteId), listing.After.Index}
			if _, isRequested := isIntact[key]; isRequested {
				isIntact[key] = !shard.IsDamaged
			}
		}
		hasMore = page.HasMore
	}
	response := &pb.FindShardsResponse{IsIntact: make([]bool, len(request.Chunks))}
	for index, id := range request.Chunks {
		response.IsIntact[index] = isIntact[chunkKey{string(id.WriteId), id.Index}]
	}
	return response, nil
}

// memberCaller bounds the time that a scan spends on disks that do not answer.
type memberCaller struct {
	members Members
	mutex   sync.Mutex
	// skippedUntil is keyed by disk ID.
	skippedUntil map[uint64]time.Time
}

func isAbsent(err error) bool {
	return errors.Is(err, object.NoSuchMember) || errors.Is(err, object.NoSuchDisk)
}

// callSlots runs call for the slots in parallel, and returns those for which it has succeeded or found no member.
func (c *memberCaller) callSlots(ctx context.Context, record *pb.Volume, slots slotset.Set,
	call func(ctx context.Context, slot int, address string, member *pb.MemberID) error,
) (answered, absent slotset.Set) {
	errs := make([]error, len(record.Members))
	var calls sync.WaitGroup
	for slot := range slots.ListSlots() {
		member := record.Members[slot]
		calls.Go(func() {
			errs[slot] = c.callDisk(ctx, member.DiskId, func(ctx context.Context) error {
				return call(ctx, slot, member.Address, &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id})
			})
		})
	}
	calls.Wait()
	for slot := range slots.ListSlots() {
		if errs[slot] == nil {
			answered |= 1 << slot
		} else if isAbsent(errs[slot]) {
			absent |= 1 << slot
		}
	}
	return answered, absent
}

func (c *memberCaller) callDisk(ctx context.Context, diskID uint64, call func(context.Context) error) error {
	startedAt := time.Now()
	c.mutex.Lock()
	isSkipped := startedAt.Before(c.skippedUntil[diskID])
	c.mutex.Unlock()
	if isSkipped {
		return errSkipped
	}
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	err := call(ctx)
	if duration := time.Since(startedAt); err != nil && !isAbsent(err) && duration >= minSlowFailure {
		c.mutex.Lock()
		c.skippedUntil[diskID] = time.Now().Add(skipFactor * duration)
		c.mutex.Unlock()
	}
	return err
}

// sealMembers returns the status of each member that has the shards of its slot, and the slots that certainly have none.
func (c *memberCaller) sealMembers(ctx context.Context, request Request) (infos []*pb.MemberInfo, absent slotset.Set) {
	record := request.Volume
	var slots slotset.Set
	for slot, member := range record.Members {
		if member.DiskId != 0 && !request.OfflineSlots.HasSlot(slot) {
			slots |= 1 << slot
		}
	}
	infos = make([]*pb.MemberInfo, len(record.Members))
	_, absent = c.callSlots(ctx, record, slots, func(ctx context.Context, slot int, address string, member *pb.MemberID) error {
		info, err := c.members.SealMember(ctx, address, member)
		if err != nil {
			return err
		}
		// An old disk image can have a member from when the disk had another slot. Copies are the same in every slot.
		if record.Code.GetDataCount() > 1 && int(info.Slot) != slot {
			return object.NoSuchMember
		}
		infos[slot] = info
		return nil
	})
	return infos, absent
}

// sealVolumes needs one answer for each volume, because a write needs every member.
func (s *scan) sealVolumes(ctx context.Context) error {
	return s.runStep(ctx, "sealing the volumes", len(s.requests), s.callCount, func(ctx context.Context, index int) error {
		infos, absent := s.members.sealMembers(ctx, s.requests[index])
		isSealed := absent != 0
		for _, info := range infos {
			isSealed = isSealed || info != nil
		}
		s.report.Results[index].IsSealed = isSealed
		return ctx.Err()
	})
}

// compareDigests asks the members again, so that the statuses are recent and need no memory during the first pass.
func (s *scan) compareDigests(ctx context.Context) error {
	return s.runStep(ctx, "comparing the volumes", len(s.requests), s.callCount, func(ctx context.Context, index int) error {
		infos, absent := s.members.sealMembers(ctx, s.requests[index])
		v, result := &s.volumes[index], &s.report.Results[index]
		for slot, info := range infos {
			if info.GetHasFullHistory() && !info.IsDamaged {
				result.FullHistorySlots |= 1 << slot
			}
			switch {
			case info == nil:
			case v.isMatchedBy(info):
				v.matchingSlots |= 1 << slot
				// The chunks of a checkpoint may have been deleted, and become orphans, before this controller's term.
				if info.ShardCount == v.referenced.count && (!s.isResumed || info.ShardCount == 0) {
					result.ExactSlots |= 1 << slot
				}
			default:
				v.lookupSlots |= 1 << slot
			}
		}
		mayHaveReferences := v.referenced.count > 0 || v.isDisputed
		mayHaveLoss := mayHaveReferences && v.matchingSlots.GetCount() < int(s.requests[index].Volume.Code.GetDataCount())
		v.isListed = mayHaveLoss || mayHaveReferences && v.lookupSlots != 0
		result.IncompleteSlots = absent
		if v.lookupSlots != 0 || v.isListed {
			result.Infos = infos
		}
		if !v.isListed {
			result.ReferencedCount = v.referenced.count
		}
		return ctx.Err()
	})
}

// isMatchedBy reports whether a member's digest proves that it has the referenced chunks. The totals of a damaged member
// may be from before the damage.
func (v *volumeState) isMatchedBy(info *pb.MemberInfo) bool {
	if v.isDisputed || info.IsDamaged || info.HasUnreadRecords {
		return false
	}
	stored := digest{info.ShardCount, info.InventoryDigest}
	return stored == v.referenced || stored == v.referenced.addDigest(v.garbage)
}
