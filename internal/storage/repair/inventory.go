package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	// requestTimeout bounds one request to a disk that has stalled on a live node.
	requestTimeout = time.Minute
	// Pages start small, because a sweep often needs only the first chunk.
	minPageSize = 16
	maxPageSize = 4096
	// maxListedShardCount bounds the entries in the pages of all tasks of a node, each about 420 bytes, unless the pages have minPageSize.
	maxListedShardCount = 1 << 17
)

// memberStatusSet is what the members of a volume answered. A vacant slot is in none of the sets.
type memberStatusSet struct {
	record *pb.Volume
	// infos has an entry for each slot in present.
	infos   []*pb.MemberInfo
	present slotset.Set
	// lost members supply no shards of their slot: their node answered that it lacks them.
	lost slotset.Set
	// failed members are the lost ones whose disk has failed or is missing. It may return.
	failed slotset.Set
	// unreachable members may hold any shard.
	unreachable slotset.Set
	// unread members have answered that read errors hide records, which may be any shard. They are also present or unreachable.
	unread slotset.Set
}

func getMemberID(record *pb.Volume, slot int) *pb.MemberID {
	return &pb.MemberID{DiskId: record.Members[slot].DiskId, VolumeId: record.Id}
}

// holdsSlot reports whether a member's shards are those of slot. An old disk image can bring back a
// member from a time when the disk had another slot. Copies are the same in every slot.
func holdsSlot(record *pb.Volume, slot int, info *pb.MemberInfo) bool {
	return record.Code.GetDataCount() == 1 || int(info.Slot) == slot
}

// collectMemberStatuses calls method, SealMember or GetMember, on every member that is not in offline.
func (w *Worker) collectMemberStatuses(ctx context.Context, record *pb.Volume, offline slotset.Set,
	method rpc.Method[*pb.MemberID, *pb.MemberInfo]) *memberStatusSet {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result := &memberStatusSet{record: record, infos: make([]*pb.MemberInfo, len(record.Members))}
	memberErrors := make([]error, len(record.Members))
	var group sync.WaitGroup
	for slot, member := range record.Members {
		if member.DiskId != 0 && !offline.HasSlot(slot) {
			group.Go(func() {
				id := getMemberID(record, slot)
				info, err := method.Call(ctx, w.options.Client, member.Address, id)
				if info.GetIsDamaged() { // A member that cannot be listed must not fail the task for the others.
					_, err = rpc.ListShards.Call(ctx, w.options.Client, member.Address, &pb.ListShardsRequest{Member: id, Limit: 1})
				}
				result.infos[slot], memberErrors[slot] = info, err
			})
		}
	}
	group.Wait()
	for slot, err := range memberErrors {
		switch {
		case record.Members[slot].DiskId == 0:
		case errors.Is(err, object.NoSuchDisk):
			result.lost, result.failed = result.lost|1<<slot, result.failed|1<<slot
		case errors.Is(err, object.NoSuchMember):
			result.lost |= 1 << slot
		case err != nil || offline.HasSlot(slot):
			result.unreachable |= 1 << slot
		case !holdsSlot(record, slot, result.infos[slot]):
			result.lost |= 1 << slot
		default:
			result.present |= 1 << slot
		}
		if result.infos[slot].GetHasUnreadRecords() && !result.lost.HasSlot(slot) {
			result.unread |= 1 << slot
		}
	}
	return result
}

func mayHaveLostRecords(info *pb.MemberInfo) bool {
	return info.GetLossCount() > 0 && info.GetIsDamaged()
}

// getWholeSlots returns the present members that know of no lost record. Their shards may be damaged.
func (s *memberStatusSet) getWholeSlots() slotset.Set {
	whole := s.present
	for slot, info := range s.infos {
		if mayHaveLostRecords(info) {
			whole &^= 1 << slot
		}
	}
	return whole
}

func (s *memberStatusSet) getMemberSize() (size int64) {
	for _, info := range s.infos {
		size = max(size, info.GetStoredBytes())
	}
	return size
}

// cursor pages through the shards of one member.
type cursor struct {
	address string
	request *pb.ListShardsRequest
	page    *pb.ListShardsResponse
	// info is the status on which the task relies, or nil for a member that supplies no evidence.
	info *pb.MemberInfo
	// completeBootID is a boot in which the member was compared and found complete, or 0.
	completeBootID uint64
	// isComplete is true while every page has come from that boot, or from the process that created the
	// member for client writes. Such a member lists each chunk that is or can become referenced.
	isComplete bool
}

func newCursor(address string, member *pb.MemberID, info *pb.MemberInfo) *cursor {
	return &cursor{
		address:    address,
		request:    &pb.ListShardsRequest{Member: member, Limit: minPageSize},
		page:       &pb.ListShardsResponse{HasMore: true},
		info:       info,
		isComplete: info != nil && !info.IsDamaged,
	}
}

// openCursors returns a cursor for each present member, and nil for the other slots.
func (s *memberStatusSet) openCursors() []*cursor {
	cursors := make([]*cursor, len(s.infos))
	for slot, member := range s.record.Members {
		if s.present.HasSlot(slot) {
			cursors[slot] = newCursor(member.Address, getMemberID(s.record, slot), s.infos[slot])
			cursors[slot].isComplete = cursors[slot].isComplete && !slotset.Set(s.record.RefutedSlots).HasSlot(slot)
		}
	}
	return cursors
}

// hasCompleteCursors reports whether requiredCount of the unused cursors list a complete member. After the inventories were
// read, a member that is still in a complete boot was in it then too.
func (w *Worker) hasCompleteCursors(ctx context.Context, cursors []*cursor, requiredCount int) bool {
	completeCount := 0
	for _, c := range cursors {
		if c == nil || !c.isComplete {
			continue
		}
		c.request.Limit = 1
		if c.fetchPage(ctx, w.options.Client) != nil || !c.isComplete {
			continue
		}
		if completeCount++; completeCount >= requiredCount {
			return true
		}
	}
	return false
}

func (c *cursor) needsPage() bool { return c != nil && len(c.page.Shards) == 0 && c.page.HasMore }

func (c *cursor) fetchPage(ctx context.Context, client *rpc.Client) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	page, err := rpc.ListShards.Call(ctx, client, c.address, c.request)
	if err != nil {
		return object.NewError(object.ServiceUnavailable, "list volume %d on %s: %v", c.request.Member.VolumeId, c.address, err)
	}
	// The listing itself can find the loss. A repeated task begins with a status that has it.
	if c.info != nil && (page.HasLostRecords && !mayHaveLostRecords(c.info) || page.HasUnreadRecords && !c.info.HasUnreadRecords) {
		return object.NewError(object.ServiceUnavailable, "the member of volume %d on %s lost records during its listing", c.request.Member.VolumeId, c.address)
	}
	c.page = page
	c.isComplete = c.isComplete && (page.HasFullHistory || page.BootId == c.completeBootID && !page.HasLostRecords)
	if count := len(page.Shards); count > 0 {
		c.request.After = getChunkID(page.Shards[count-1].Header.GetChunk())
		c.request.Limit = min(4*c.request.Limit, maxPageSize)
	}
	return nil
}

func getChunkID(chunk *pb.ChunkReference) *pb.ChunkID {
	return &pb.ChunkID{WriteId: chunk.GetWriteId(), Index: chunk.GetChunkIndex()}
}

func compareChunks(a, b *pb.ChunkReference) int {
	return cmp.Or(bytes.Compare(a.GetWriteId(), b.GetWriteId()), cmp.Compare(a.GetChunkIndex(), b.GetChunkIndex()))
}

// listedChunk is one chunk in the union of several inventories. The sets index the cursors.
type listedChunk struct {
	// header has no owner if every stored copy of it is unreadable.
	header *pb.ShardHeader
	// reference is header.Chunk with its owner in plain text. checkChunks sets it, unless the owner fails authentication.
	reference       *pb.ChunkReference
	present, intact slotset.Set
	// isUnacknowledged means that a complete member lacks the chunk. If that member is
	// sealed, the chunk is either deleted already or can never be committed.
	isUnacknowledged bool
	// isAbsentFromFullHistory is isUnacknowledged without the members that are complete only by a comparison.
	isAbsentFromFullHistory bool
	// hasReadError means that no header was read, and that a later attempt may read one.
	hasReadError bool
}

func (c *listedChunk) hasHeader() bool {
	return c.header.Chunk.GetOwner() != nil || c.header.BlobName != ""
}

func (c *listedChunk) getStartUptime() int64 {
	var writeID object.WriteID
	copy(writeID[:], c.header.Chunk.GetWriteId())
	return writeID.GetStartUptime()
}

// readNextChunk returns the lowest chunk that any cursor has left, or nil at the end.
func (w *Worker) readNextChunk(ctx context.Context, cursors []*cursor) (*listedChunk, error) {
	if err := w.fetchPages(ctx, cursors); err != nil {
		return nil, err
	}
	var lowest *pb.ShardHeader
	for _, c := range cursors {
		if c != nil && len(c.page.Shards) > 0 && (lowest == nil || compareChunks(c.page.Shards[0].Header.GetChunk(), lowest.Chunk) < 0) {
			lowest = c.page.Shards[0].Header
		}
	}
	if lowest == nil {
		return nil, nil
	}
	chunk := &listedChunk{header: lowest}
	for index, c := range cursors {
		if c == nil {
			continue
		}
		if len(c.page.Shards) == 0 || compareChunks(c.page.Shards[0].Header.GetChunk(), lowest.Chunk) != 0 {
			chunk.isUnacknowledged = chunk.isUnacknowledged || c.isComplete
			chunk.isAbsentFromFullHistory = chunk.isAbsentFromFullHistory || c.isComplete && c.page.HasFullHistory
			continue
		}
		shard := c.page.Shards[0]
		c.page.Shards = c.page.Shards[1:]
		chunk.present |= 1 << index
		if !shard.IsDamaged {
			chunk.intact |= 1 << index
		}
		if !chunk.hasHeader() {
			chunk.header = shard.Header
		}
		chunk.hasReadError = (chunk.hasReadError || shard.HasReadError) && !chunk.hasHeader()
	}
	if chunk.hasReadError {
		// Without the header, no owner range can tell whether the chunk is quarantined.
		chunk.isUnacknowledged = chunk.isAbsentFromFullHistory
	}
	return chunk, nil
}

// fetchPages refills the exhausted cursors in parallel.
func (w *Worker) fetchPages(ctx context.Context, cursors []*cursor) error {
	for slices.ContainsFunc(cursors, (*cursor).needsPage) {
		var group errgroup.Group
		pageSize := max(minPageSize, maxListedShardCount/len(cursors)/int(max(1, w.runningTaskCount.Load())))
		for _, c := range cursors {
			if c.needsPage() {
				c.request.Limit = min(c.request.Limit, uint32(pageSize))
				group.Go(func() error { return c.fetchPage(ctx, w.options.Client) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
