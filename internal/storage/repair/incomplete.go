package repair

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/volume"
)

// WithdrawnBootID replaces the ComparedBoot of a disk that must be compared again.
const WithdrawnBootID = 1

// findDisputedSlots returns the other members that lack chunk, although the planner takes them for complete. A release of
// cluster version 4 trusted any comparison of all members, and no scan proves anything about quarantined chunks.
func (p *rebuildPass) findDisputedSlots(chunk *listedChunk) (slots slotset.Set) {
	for slot := range (p.members.present &^ chunk.present &^ p.incomplete &^ (1 << p.slot)).ListSlots() {
		if slot < len(p.request.CompleteBootIds) && p.request.CompleteBootIds[slot] != 0 && !p.cursors[slot].page.HasFullHistory {
			slots |= 1 << slot
		}
	}
	return slots
}

// checkOtherMembers adds to p.incomplete the members that lack a chunk that is or may be needed. It takes each
// chunk of the union, and then nil.
func (p *rebuildPass) checkOtherMembers(ctx context.Context, chunk *listedChunk) {
	if chunk != nil && chunk.hasHeader() && !object.IsArchiveVolume(p.record.Id) && p.findDisputedSlots(chunk) != 0 {
		p.disputed = append(p.disputed, new(*chunk))
	}
	if len(p.disputed) == 0 || chunk != nil && len(p.disputed) < checkBatchSize {
		return
	}
	states, err := p.checkChunks(ctx, p.record, p.disputed)
	for index, disputed := range p.disputed {
		// The repair of such a member rebuilds or skips the chunk. Any other would make the members dispute each other repeatedly.
		isDisputed := err != nil
		if err == nil {
			isDisputed = states[index] == pb.ChunkState_CHUNK_STATE_REFERENCED ||
				states[index] == pb.ChunkState_CHUNK_STATE_QUARANTINED && p.hasEnoughShards(disputed.intact) && !disputed.isAbsentFromFullHistory
		}
		if isDisputed {
			p.incomplete |= p.findDisputedSlots(disputed)
		}
	}
	p.disputed = nil
}

// withdrawIncompleteComparisons keeps the next planner from taking the members in r.incomplete for complete.
func (r *memberRepair) withdrawIncompleteComparisons(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for slot := range r.incomplete.ListSlots() {
		member := r.record.Members[slot]
		if _, err := ExchangeComparedBoot.Call(ctx, r.options.Client, member.Address, &pb.ComparedBoot{DiskId: member.DiskId, BootId: WithdrawnBootID}); err != nil {
			return object.NewError(object.ServiceUnavailable, "withdraw the comparison of the incomplete member on %s: %v", member.Address, err)
		}
	}
	return nil
}

// hasTooFewShards reports whether every slot has a fully listed member, and too few of them hold chunk for a read.
// A volume in any other state is repaired or swept again.
func (s *memberStatusSet) hasTooFewShards(chunk *listedChunk) bool {
	return chunk.present.GetCount() < int(s.record.Code.GetDataCount()) && (s.present&^s.unread).GetCount() == len(s.infos)
}

// reportUnreadableChunks has the members that lack one of the referenced chunks record it as damaged. No scan
// is due for a volume whose members count as complete.
func (w *Worker) reportUnreadableChunks(ctx context.Context, members *memberStatusSet, chunks []*listedChunk) error {
	for _, chunk := range chunks {
		for slot := range (members.present &^ chunk.present).ListSlots() {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			request := &pb.WriteShardRequest{Member: getMemberID(members.record, slot), Header: chunk.header}
			_, err := volume.CheckMissingShard.Call(ctx, w.options.Client, members.record.Members[slot].Address, request)
			cancel()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkMissingShard makes a loss that only a reader or a sweep has seen the damage of a member. Repair then restores the chunk, or keeps the
// volume degraded until it is deleted.
func (w *Worker) checkMissingShard(ctx context.Context, request *pb.WriteShardRequest) (*pb.Empty, error) {
	if request.Member == nil || request.Header.GetChunk().GetOwner() == nil || object.IsArchiveVolume(request.Member.VolumeId) {
		return nil, object.NewError(object.InvalidArgument, "the request needs a member of an object volume, and a chunk with its owner")
	}
	record, err := w.options.Metadata.GetVolume(ctx, request.Member.VolumeId)
	if err != nil || findSlot(record, request.Member.DiskId) < 0 {
		return &pb.Empty{}, err
	}
	states, err := w.checkChunks(ctx, record, []*listedChunk{{header: request.Header}})
	if err != nil || states[0] != pb.ChunkState_CHUNK_STATE_REFERENCED {
		return &pb.Empty{}, err
	}
	return callLocal(ctx, w, storage.AddMissingShard, &pb.WriteShardRequest{Member: request.Member, Header: w.sealHeader(request.Header)})
}
