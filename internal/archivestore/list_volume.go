package archivestore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
)

const listPageSize = 4096

// inventoryKey is equal for undamaged members with equal shards, so a listing usually reads one member of each volume that has changed.
type inventoryKey struct{ digest, shardCount uint64 }

// describedMember is a member that has answered.
type describedMember struct {
	member
	inventoryKey
	isDamaged bool
}

// cachedRun is valid while the volume has the same members, with the same inventories.
type cachedRun struct {
	members     []describedMember
	memberCount int
	run         *sortedRun
}

// listedShard has an empty name if its header is unreadable.
type listedShard struct {
	writeID   [object.IDSize]byte
	name      string
	chunkSize uint32
	isDamaged bool
}

// blobShards is what the members of a volume have of one blob.
type blobShards struct {
	name        string
	chunkSize   uint32
	intactSlots slotset.Set
	// undamagedHolderCount counts the members that have the blob and have lost no records.
	undamagedHolderCount int
}

// listVolume returns the blobs of a volume, whose states disregard the failures of nodes. It records those of members.
func (p *listingPass) listVolume(ctx context.Context, volumeID uint64, members []member) (*sortedRun, error) {
	current, shardCount := &cachedRun{}, int64(0)
	for _, source := range members {
		if described, err := p.describeMember(ctx, source); p.checkMemberAnswer(source, err) {
			current.members, shardCount = append(current.members, described), max(shardCount, int64(described.shardCount))
		}
	}
	current.memberCount = p.countMembers(ctx, volumeID, current.members)
	if stored, isStored := p.runs.Load(volumeID); isStored {
		if cached := stored.(*cachedRun); cached.memberCount == current.memberCount && slices.Equal(cached.members, current.members) {
			return cached.run, nil
		}
	}
	weight := min(shardCount, maxListedShardCount)
	if err := p.shardBudget.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer p.shardBudget.Release(weight)

	blobs, undamagedCount, isCacheable := p.readMembers(ctx, current.members)
	listed, dataCount := make([]ListedBlob, 0, len(blobs)), int(getCode(volumeID).DataCount)
	for writeID, blob := range blobs {
		if blob.name == "" {
			p.addFailure(fmt.Sprintf("volume %d: the name of blob %x is unreadable", volumeID, writeID))
			isCacheable = false
			continue
		}
		state := Lost
		if blob.intactSlots.GetCount() >= dataCount {
			state = Readable
		} else if blob.undamagedHolderCount < undamagedCount {
			state = Partial
		}
		listed = append(listed, ListedBlob{State: state, IsFullyStored: blob.intactSlots.GetCount() >= current.memberCount, Blob: Blob{
			Name: blob.name, Size: int(blob.chunkSize) - cipherOverhead, Address: &pb.BlobAddress{VolumeId: volumeID, WriteId: writeID[:]},
		}})
	}
	var err error
	if current.run, err = newSortedRun(volumeID, listed, p.spillDirectory); err == nil && isCacheable {
		p.runs.Store(volumeID, current)
	}
	return current.run, err
}

// readMembers returns the blobs by write ID. isStable is set if every member was read, is undamaged and has not changed meanwhile.
func (p *listingPass) readMembers(ctx context.Context, members []describedMember,
) (blobs map[[object.IDSize]byte]blobShards, undamagedCount int, isStable bool) {
	blobs, isStable = map[[object.IDSize]byte]blobShards{}, true
	inventories := map[inventoryKey][]listedShard{}
	for _, source := range members {
		shards, isKnown := inventories[source.inventoryKey]
		if !isKnown || source.isDamaged {
			var latest describedMember
			var err error
			if shards, err = p.listShards(ctx, source.member); err == nil {
				latest, err = p.describeMember(ctx, source.member)
			}
			if latest == source && !source.isDamaged && uint64(len(shards)) == source.shardCount {
				inventories[source.inventoryKey] = shards
			} else {
				isStable = false
			}
			if source.isDamaged = latest.isDamaged; !p.checkMemberAnswer(source.member, err) {
				continue
			}
		}
		if !source.isDamaged {
			undamagedCount++
		}
		for _, shard := range shards {
			blob := blobs[shard.writeID]
			if blob.name == "" {
				blob.name, blob.chunkSize = shard.name, shard.chunkSize
			}
			if !shard.isDamaged {
				blob.intactSlots |= 1 << source.slot
			}
			if !source.isDamaged {
				blob.undamagedHolderCount++
			}
			blobs[shard.writeID] = blob
		}
	}
	return blobs, undamagedCount, isStable
}

// checkMemberAnswer reports whether err is nil, and otherwise records the failure.
func (p *listingPass) checkMemberAnswer(source member, err error) bool {
	if errors.Is(err, context.DeadlineExceeded) {
		p.stalledDisks.Store(source.diskID, true)
	}
	if err != nil && !errors.Is(err, object.NoSuchMember) {
		p.recordFailure(source.address, fmt.Errorf("volume %d: %w", source.volumeID, err))
	}
	return err == nil
}

// countMembers returns the number of slots, less those that the record shows to be vacant.
func (p *listingPass) countMembers(ctx context.Context, volumeID uint64, answering []describedMember) int {
	var listedSlots slotset.Set
	for _, source := range answering {
		listedSlots |= 1 << source.slot
	}
	code := getCode(volumeID)
	slotCount := int(code.DataCount + code.ParityCount)
	if listedSlots.GetCount() < slotCount && p.listRecordedMembers != nil {
		if members, _ := p.listRecordedMembers(ctx, volumeID); len(members) > 0 {
			return len(members)
		}
	}
	return slotCount
}

func (p *listingPass) describeMember(ctx context.Context, source member) (describedMember, error) {
	if _, isStalled := p.stalledDisks.Load(source.diskID); isStalled {
		return describedMember{}, context.DeadlineExceeded
	}
	info, err := callMember(ctx, p.client, source, rpc.GetMember, source.getID())
	return describedMember{source, inventoryKey{info.GetInventoryDigest(), info.GetShardCount()}, info.GetIsDamaged()}, err
}

func (p *listingPass) listShards(ctx context.Context, source member) (shards []listedShard, _ error) {
	if _, isStalled := p.stalledDisks.Load(source.diskID); isStalled {
		return nil, context.DeadlineExceeded
	}
	for request := (&pb.ListShardsRequest{Member: source.getID(), Limit: listPageSize}); ; {
		page, err := callMember(ctx, p.client, source, rpc.ListShards, request)
		for _, info := range page.GetShards() {
			shard := listedShard{name: info.Header.GetBlobName(), chunkSize: info.Header.GetChunkSize(), isDamaged: info.IsDamaged}
			copy(shard.writeID[:], info.Header.GetChunk().GetWriteId())
			shards = append(shards, shard)
		}
		if !page.GetHasMore() {
			return shards, err
		}
		if len(shards) > 0 {
			request.After = &pb.ChunkID{WriteId: shards[len(shards)-1].writeID[:]}
		}
	}
}
