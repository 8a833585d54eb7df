package repair

import (
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/storage"
)

// maxPassCount bounds how often a repair lists the members again because a shard that was listed
// could not be read, as happens when it is deleted meanwhile.
const maxPassCount = 4

// memberRepair makes one local disk the complete member of one slot.
type memberRepair struct {
	*Worker
	record  *pb.Volume
	slot    int
	target  *pb.MemberID
	members *memberStatusSet
	// completeBootIDs is pb.RepairMemberRequest.CompleteBootIds.
	completeBootIDs []uint64
	// unchecked members are unreachable, and may hold chunks that the others lack. It is set after the listing.
	unchecked slotset.Set
	// skippedCause is pb.VolumeTaskResult.SkippedCause.
	skippedCause string
	// writtenBytes counts the shards of finished passes.
	writtenBytes int64
}

func (w *Worker) repairMember(ctx context.Context, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
	if err := w.checkLocalDisk(request.Target.GetDiskId()); err != nil {
		return nil, err
	}
	unlock, err := w.lockVolume(ctx, request.Target.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	record, err := w.options.Metadata.GetVolume(ctx, request.Target.VolumeId)
	if err != nil {
		return nil, err
	}
	r := &memberRepair{Worker: w, record: record, slot: int(request.Slot), target: request.Target, completeBootIDs: request.CompleteBootIds}
	if err := r.checkRequest(request.Generation); err != nil {
		return nil, err
	}
	r.members = w.collectMemberStatuses(ctx, record, slotset.Set(request.OfflineSlots), rpc.SealMember)
	result := &pb.VolumeTaskResult{CompleteSlots: 1 << r.slot, MemberSize: r.members.getMemberSize()}
	if r.isInPlace() && r.members.unreachable.HasSlot(r.slot) {
		return nil, object.NewError(object.InternalError, "the member of volume %d on disk %x is unreadable", record.Id, r.target.DiskId)
	}
	if r.members.present == 0 {
		return nil, object.NewError(object.ServiceUnavailable, "none of the %d members answers, and %d are unreachable",
			len(record.Members), r.members.unreachable.GetCount())
	}
	if r.isInPlace() && r.members.present.HasSlot(r.slot) && !record.HasSkippedChunks &&
		r.members.countEqualInventories(r.members.infos[r.slot]) == r.members.present.GetCount() {
		result.CompleteSlots, r.unchecked = uint64(r.members.present), r.findUncheckedSlots(ctx)
	} else if err := r.completeTarget(ctx); err != nil {
		return nil, err
	}
	result.Volume, result.WrittenBytes, result.SkippedCause = r.record, r.writtenBytes, r.skippedCause
	if r.skippedCause != "" {
		result.CompleteSlots = 0
	}
	if result.UnreachableSlots = uint64(r.unchecked &^ (1 << r.slot)); result.UnreachableSlots != 0 || r.skippedCause != "" {
		w.withdrawComparison(r.target.DiskId)
	}
	return result, nil
}

func (r *memberRepair) checkRequest(generation uint64) error {
	if r.record.Generation != generation || r.slot >= len(r.record.Members) {
		return object.NewError(object.Conflict, "volume %d has generation %d and %d members; the request is for generation %d and slot %d",
			r.record.Id, r.record.Generation, len(r.record.Members), generation, r.slot)
	}
	for slot, member := range r.record.Members {
		if slot != r.slot && member.DiskId != 0 && member.Address == r.address {
			return object.NewError(object.Conflict, "node %s already holds slot %d of volume %d", r.address, slot, r.record.Id)
		}
	}
	return nil
}

// isInPlace reports whether the record already names the target.
func (r *memberRepair) isInPlace() bool { return r.record.Members[r.slot].DiskId == r.target.DiskId }

// countEqualInventories returns the number of present members with the same shards as reference, all intact.
func (s *memberStatusSet) countEqualInventories(reference *pb.MemberInfo) (equalCount int) {
	for slot, info := range s.infos {
		if s.present.HasSlot(slot) && !info.IsDamaged && !reference.IsDamaged &&
			info.InventoryDigest == reference.InventoryDigest && info.ShardCount == reference.ShardCount {
			equalCount++
		}
	}
	return equalCount
}

// openCursors is memberStatusSet.openCursors with the boots in which the members were complete.
func (r *memberRepair) openCursors() []*cursor {
	cursors := r.members.openCursors()
	for slot, c := range cursors {
		if c != nil && slot < len(r.completeBootIDs) {
			c.completeBootID = r.completeBootIDs[slot]
		}
	}
	return cursors
}

// findUncheckedSlots returns the unreachable slots, or none if a present member is known to be complete.
// It runs after the inventories were read: a member that is still in a complete boot was in it then too.
func (r *memberRepair) findUncheckedSlots(ctx context.Context) slotset.Set {
	if r.members.unreachable == 0 {
		return 0
	}
	for _, c := range r.openCursors() {
		if c != nil && c.isComplete && c.fetchPage(ctx, r.options.Client) == nil && c.isComplete {
			return 0
		}
	}
	return r.members.unreachable
}

// hasSources reports whether the present members can supply shards of the slot.
func (r *memberRepair) hasSources() bool {
	return r.members.present.HasSlot(r.slot) || r.members.present.GetCount() >= int(r.record.Code.GetDataCount())
}

// completeTarget rebuilds what the target lacks, and then puts it into the record. Chunks that cannot be
// rebuilt do not stop that, because all others would stay without their redundancy.
func (r *memberRepair) completeTarget(ctx context.Context) error {
	lossCount, err := r.prepareTarget(ctx)
	if err != nil {
		return err
	}
	var pass *rebuildPass
	for passCount := 1; pass == nil || pass.hasReadFailure && passCount <= maxPassCount; passCount++ {
		pass = &rebuildPass{memberRepair: r, isLast: passCount == maxPassCount}
		if err := pass.rebuildUnion(ctx); err != nil {
			return err
		}
		r.writtenBytes += pass.writtenBytes
	}
	if r.skippedCause = pass.describeSkippedChunks(); r.skippedCause == "" {
		request := &pb.ConfirmRepairRequest{Member: r.target, LossCount: lossCount}
		if _, err := storage.ConfirmRepair.Call(ctx, r.options.Client, r.address, request); err != nil {
			return err
		}
	} else if !r.hasSources() {
		return object.NewError(object.ShardDamaged, "%s", r.skippedCause)
	}
	r.unchecked = r.findUncheckedSlots(ctx)
	hasSkippedChunks := r.skippedCause != "" || r.record.HasSkippedChunks && (pass.hasUnreadableChunk || r.members.unreachable != 0)
	message := "rebuilt volume member"
	if !r.isInPlace() && r.record.Members[r.slot].GetDiskId() != 0 && (r.members.lost|r.members.unreachable)&(1<<r.slot) == 0 {
		message = "moved volume member"
	}
	if !r.isInPlace() || hasSkippedChunks != r.record.HasSkippedChunks {
		if err := r.changeRecord(ctx, hasSkippedChunks); err != nil {
			return err
		}
	}
	if r.writtenBytes > 0 {
		r.options.Logger.Info(message, "volume_id", r.record.Id, "slot", r.slot, "written_bytes", r.writtenBytes)
	}
	return nil
}

// changeRecord makes the target the slot's member, and has the volume swept again: a repair can copy a
// chunk just before its deletion, and an old disk brings deleted chunks back.
func (r *memberRepair) changeRecord(ctx context.Context, hasSkippedChunks bool) (err error) {
	mayBeNeeded := r.unchecked.HasSlot(r.slot) || r.skippedCause != "" && (r.members.present|r.members.unreachable).HasSlot(r.slot)
	isReplaced := !r.isInPlace()
	r.record, err = r.updateRecord(ctx, r.record, func(updated *pb.Volume) {
		if replaced := updated.Members[r.slot]; isReplaced && mayBeNeeded && !isUnchecked(updated, replaced.DiskId) {
			updated.UncheckedMembers = append(updated.UncheckedMembers, replaced)
		}
		updated.Members[r.slot] = &pb.VolumeMember{DiskId: r.target.DiskId, Address: r.address}
		updated.IsSealed, updated.IsSwept, updated.HasSkippedChunks = true, false, hasSkippedChunks
	})
	return err
}

// prepareTarget creates the target member, or reuses what an earlier attempt left. It returns the member's loss count.
func (r *memberRepair) prepareTarget(ctx context.Context) (lossCount uint64, err error) {
	if r.isInPlace() {
		if !r.hasSources() && r.members.getMemberSize() > 0 {
			// An empty member would replace a file that may become readable again.
			return 0, object.NewError(object.ShardDamaged, "%d members answer, and a rebuild needs %d",
				r.members.present.GetCount(), r.record.Code.GetDataCount())
		}
		if err := r.changeRecord(ctx, r.record.HasSkippedChunks); err != nil {
			return 0, err
		}
		r.withdrawComparison(r.target.DiskId)
	}
	info, err := rpc.SealMember.Call(ctx, r.options.Client, r.address, r.target)
	switch {
	case errors.Is(err, object.NoSuchMember):
	case err != nil:
		return 0, err
	case holdsSlot(r.record, r.slot, info):
		return info.LossCount, nil
	default:
		// The disk once held another slot, whose shards are surplus only if the present members have or can rebuild them.
		if _, err := r.restoreChunks(ctx, r.members, r.target, info, true); err != nil {
			return 0, err
		}
		if r.record, err = r.fenceAndDrop(ctx, r.record, r.target); err != nil {
			return 0, err
		}
	}
	_, err = rpc.OpenMember.Call(ctx, r.options.Client, r.address, &pb.OpenMemberRequest{Member: r.target, Slot: uint32(r.slot), IsSealed: true})
	return 0, err
}
