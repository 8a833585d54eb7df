package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
	request *pb.RepairMemberRequest
	record  *pb.Volume
	slot    int
	target  *pb.MemberID
	members *memberStatusSet
	owner   bufferOwner
	// unchecked members are unreachable, have failed or have unread records, and may hold chunks that the others lack.
	unchecked slotset.Set
	// hasFormerShards means that the target already had shards of the slot.
	hasFormerShards bool
	// These four are the fields of pb.VolumeTaskResult.
	keepsUnreadBlocks bool
	incomplete        slotset.Set
	skippedCause      string
	needsScan         bool
	// writtenBytes counts the shards of finished passes.
	writtenBytes int64
}

func (w *Worker) repairMember(ctx context.Context, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
	if err := w.options.CheckDisk(request.Target.GetDiskId()); err != nil {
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
	r := &memberRepair{Worker: w, request: request, record: record, slot: int(request.Slot), target: request.Target}
	r.owner = bufferOwner{diskID: r.target.DiskId, spareCount: lowestUrgency, taskSequence: w.startedTaskCount.Add(1)}
	if request.SpareCount != nil {
		r.owner.spareCount = *request.SpareCount
	}
	if err := r.checkRequest(request.Generation); err != nil {
		return nil, err
	}
	targetInfo, err := w.rereadMember(ctx, r.target)
	if err != nil && !errors.Is(err, object.NoSuchMember) {
		return nil, err
	}
	r.members = w.collectMemberStatuses(ctx, record, slotset.Set(request.OfflineSlots), rpc.SealMember)
	result := &pb.VolumeTaskResult{CompleteSlots: 1 << r.slot, MemberSize: r.members.getMemberSize()}
	if r.isInPlace() && (r.members.unreachable &^ r.members.unread).HasSlot(r.slot) {
		return nil, object.NewError(object.InternalError, "the member of volume %d on disk %x is unreadable", record.Id, r.target.DiskId)
	}
	r.hasFormerShards = targetInfo.GetShardCount() > 0 && !targetInfo.IsUnreadable && holdsSlot(record, r.slot, targetInfo)
	if r.members.present == 0 && !r.hasFormerShards && !request.IsUnreferenced {
		return nil, object.NewError(object.ServiceUnavailable, "none of the %d members answers, and %d are unreachable",
			len(record.Members), r.members.unreachable.GetCount())
	}
	if r.isInPlace() && r.members.present.HasSlot(r.slot) && !record.HasSkippedChunks &&
		r.members.countEqualInventories(r.members.infos[r.slot]) == r.members.present.GetCount() {
		result.CompleteSlots = uint64(r.members.present)
		r.assessSources(ctx)
	} else if err := r.completeTarget(ctx); err != nil {
		return nil, err
	} else if err := r.recheckUnreadRecords(ctx, slotset.Set(request.OfflineSlots)); err != nil {
		return nil, err
	}
	// Read errors can last. As a skip, the comparison is repeated after all other repairs, and the status names the disk.
	for slot := range (r.unchecked & r.members.unread &^ (1 << r.slot)).ListSlots() {
		r.unchecked, r.keepsUnreadBlocks = r.unchecked&^(1<<slot), false
		r.skippedCause = cmp.Or(r.skippedCause, describeUnreadRecords(record.Members[slot].Address, getMemberID(record, slot)))
	}
	result.Volume, result.WrittenBytes, result.SkippedCause = r.record, r.writtenBytes, r.skippedCause
	result.IncompleteSlots, result.NeedsScan = uint64(r.incomplete), r.needsScan
	result.HasUnreadRecords, result.KeepsUnreadBlocks = r.members.unread != 0, r.keepsUnreadBlocks
	if r.skippedCause != "" {
		result.CompleteSlots = 0
	}
	result.UnreachableSlots = uint64(r.unchecked &^ (1 << r.slot))
	if result.UnreachableSlots != 0 || r.needsScan || r.skippedCause != "" {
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
		if c != nil && slot < len(r.request.CompleteBootIds) {
			c.completeBootID = r.request.CompleteBootIds[slot]
		}
	}
	return cursors
}

// assessSources sets r.unchecked and r.needsScan. Members that agree prove nothing, because an old disk image knows of no loss.
func (r *memberRepair) assessSources(ctx context.Context) {
	r.unchecked = r.members.unreachable | r.members.unread | r.members.failed
	r.needsScan = r.request.ReliesOnScan
	if (r.unchecked != 0 || r.needsScan) && (r.isTargetVerified(ctx) || r.hasCompleteSource(ctx)) {
		r.unchecked, r.needsScan = 0, false
	}
}

// isTargetVerified reports whether a scan has found every referenced chunk among those that the target has intact now.
func (r *memberRepair) isTargetVerified(ctx context.Context) bool {
	if r.request.IsUnreferenced || r.request.VerifiedDigest == nil {
		return r.request.IsUnreferenced
	}
	info, err := callLocal(ctx, r.Worker, rpc.GetMember, r.target)
	return err == nil && info.InventoryDigest == *r.request.VerifiedDigest
}

// openUndisputedCursors is openCursors without the members that this repair has found to be incomplete.
func (r *memberRepair) openUndisputedCursors() []*cursor {
	cursors := r.openCursors()
	for slot := range r.incomplete.ListSlots() {
		cursors[slot] = nil
	}
	return cursors
}

// hasCompleteSource reports whether a present member is known to be complete. It loads none, because every member of a restarted
// node asks this.
func (r *memberRepair) hasCompleteSource(ctx context.Context) bool {
	cursors := r.openUndisputedCursors()
	for _, c := range cursors {
		if c != nil {
			c.request.OmitsShards = true
		}
	}
	return r.hasCompleteCursors(ctx, cursors, 1)
}

// checkUnreadTarget returns nil if every chunk that the target could hide is known to be on requiredCount members,
// or to be neither referenced nor quarantined.
func (r *memberRepair) checkUnreadTarget(ctx context.Context, requiredCount int) error {
	return r.checkUnreadRecords(ctx, r.members, r.target, r.isTargetVerified(ctx) ||
		!mayHoldUnknownChunks(r.record, r.target.DiskId) && r.hasCompleteCursors(ctx, r.openUndisputedCursors(), requiredCount))
}

// hasSources reports whether the present members can supply the needed shards of the slot.
func (r *memberRepair) hasSources() bool {
	return r.request.IsUnreferenced ||
		r.members.present.HasSlot(r.slot) || r.members.present.GetCount() >= int(r.record.Code.GetDataCount())
}

// completeTarget rebuilds what the target lacks, and then puts it into the record. Chunks that cannot be
// rebuilt do not stop that, because all others would stay without their redundancy.
func (r *memberRepair) completeTarget(ctx context.Context) error {
	info, err := r.prepareTarget(ctx)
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
	if err := r.withdrawIncompleteComparisons(ctx); err != nil {
		return err
	}
	r.skippedCause, r.keepsUnreadBlocks = pass.describeSkippedChunks(), false
	// One complete member lists every needed chunk, so the pass has rebuilt or skipped each.
	if info.HasUnreadRecords {
		if err := r.checkUnreadTarget(ctx, 1); err != nil {
			r.keepsUnreadBlocks = r.skippedCause == "" && info.MayLackNoRecord && errors.Is(err, errMayBeQuarantined)
			r.skippedCause = err.Error()
		}
	}
	if !r.hasSources() && !r.hasFormerShards && (r.skippedCause != "" || pass.hasOmittedChunk && r.request.ReliesOnScan) {
		return object.NewError(object.ShardDamaged, "%s", cmp.Or(r.skippedCause, "a chunk with too few shards may still be committed"))
	}
	if r.skippedCause == "" {
		request := &pb.ConfirmRepairRequest{Member: r.target, LossCount: info.LossCount}
		if _, err := callLocal(ctx, r.Worker, storage.ConfirmRepair, request); err != nil {
			return err
		}
	}
	r.assessSources(ctx)
	r.needsScan = r.needsScan || pass.hasOmittedChunk && r.request.ReliesOnScan
	// Unread records can hide a chunk that was skipped before.
	hasSkippedChunks := pass.skippedCount > 0 || r.record.HasSkippedChunks && (pass.hasUnreadableChunk || r.members.unreachable|r.unchecked != 0)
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

// recheckUnreadRecords completes the target again if the rebuilt shards have ended its unread records. A later repair may come
// after a deletion, when the member can no longer prove that.
func (r *memberRepair) recheckUnreadRecords(ctx context.Context, offline slotset.Set) error {
	wasInPlace := r.members.record.Members[r.slot].DiskId == r.target.DiskId
	if !wasInPlace || !(r.members.present & r.members.unread).HasSlot(r.slot) || r.skippedCause == "" || r.writtenBytes == 0 {
		return nil
	}
	if info, err := r.rereadMember(ctx, r.target); err != nil || info.HasUnreadRecords {
		return err
	}
	r.members = r.collectMemberStatuses(ctx, r.record, offline, rpc.SealMember)
	return r.completeTarget(ctx)
}

// changeRecord makes the target the slot's member, and has the volume swept again: a repair can copy a
// chunk just before its deletion, and an old disk brings deleted chunks back.
func (r *memberRepair) changeRecord(ctx context.Context, hasSkippedChunks bool) (err error) {
	r.record, err = r.updateRecord(ctx, r.record, func(updated *pb.Volume) {
		if !r.request.ReliesOnScan {
			r.addUncomparedMembers(updated)
		} else if !r.isInPlace() {
			addFormerMember(updated, updated.Members[r.slot])
			removeFormerMember(updated, r.target.DiskId)
		}
		updated.Members[r.slot] = &pb.VolumeMember{DiskId: r.target.DiskId, Address: r.address}
		updated.IsSealed, updated.IsSwept, updated.HasSkippedChunks = true, false, hasSkippedChunks
	})
	return err
}

// addUncomparedMembers adds to the former members of record those that may have chunks that the comparison has missed.
func (r *memberRepair) addUncomparedMembers(record *pb.Volume) {
	var slots slotset.Set
	if !r.isInPlace() || !r.members.getWholeSlots().HasSlot(r.slot) {
		// The target will pass for whole, although it may lack what the unread records of the others hide.
		slots = r.unchecked & r.members.unread &^ (1 << r.slot)
	}
	if !r.isInPlace() && (r.unchecked.HasSlot(r.slot) || r.skippedCause != "") {
		slots |= 1 << r.slot
	}
	for slot := range slots.ListSlots() {
		member := record.Members[slot]
		addFormerMember(record, member)
		if member.DiskId != 0 && !slices.Contains(record.UncomparedDiskIds, member.DiskId) {
			record.UncomparedDiskIds = append(record.UncomparedDiskIds, member.DiskId)
		}
	}
}

// prepareTarget creates the target member, or reuses what an earlier attempt left.
func (r *memberRepair) prepareTarget(ctx context.Context) (*pb.MemberInfo, error) {
	if r.isInPlace() {
		// An empty member would replace a file that may become readable again.
		if !r.hasSources() && r.members.getMemberSize() > 0 {
			return nil, object.NewError(object.ShardDamaged, "%d members answer, and a rebuild needs %d",
				r.members.present.GetCount(), r.record.Code.GetDataCount())
		}
		if r.members.infos[r.slot].GetIsUnreadable() && r.members.getWholeSlots() == 0 && !r.request.IsUnreferenced {
			return nil, object.NewError(object.ShardDamaged, "%s", describeUnreadRecords(r.address, r.target))
		}
		if r.members.unread != 0 {
			r.assessSources(ctx)
		}
		if err := r.changeRecord(ctx, r.record.HasSkippedChunks); err != nil {
			return nil, err
		}
		r.withdrawComparison(r.target.DiskId)
	}
	info, err := callLocal(ctx, r.Worker, rpc.SealMember, r.target)
	switch {
	case errors.Is(err, object.NoSuchMember):
	case err != nil:
		return nil, err
	case holdsSlot(r.record, r.slot, info) && !info.IsUnreadable:
		return info, nil
	case !holdsSlot(r.record, r.slot, info):
		if err := r.dropOtherSlot(ctx, info); err != nil {
			return nil, err
		}
	}
	request := &pb.OpenMemberRequest{Member: r.target, Slot: uint32(r.slot), IsSealed: true}
	if info != nil && holdsSlot(r.record, r.slot, info) {
		request.Slot = info.Slot // The checksums of the unreadable file depend on it.
	}
	if _, err = callLocal(ctx, r.Worker, rpc.OpenMember, request); err != nil {
		return nil, err
	}
	return callLocal(ctx, r.Worker, rpc.GetMember, r.target)
}

// dropOtherSlot drops the member with info, from a time when the target's disk held another slot. Its shards are surplus only if the
// present members have or can rebuild them.
func (r *memberRepair) dropOtherSlot(ctx context.Context, info *pb.MemberInfo) (err error) {
	if !info.IsUnreadable {
		pass := r.newRestorePass(r.members, r.target, info)
		pass.isRepairTarget = true
		if r.request.ReliesOnScan {
			pass.cursors = append(r.openCursors(), pass.cursors[pass.staleIndex])
		}
		if err := pass.restoreChunks(ctx); err != nil {
			return err
		}
	}
	if info.HasUnreadRecords {
		if r.record.HasSkippedChunks {
			return object.NewError(object.InternalError, "%s", describeUnreadRecords(r.address, r.target))
		}
		if err := r.checkUnreadTarget(ctx, int(r.record.Code.GetDataCount())); err != nil {
			return object.NewError(object.InternalError, "%v", err)
		}
	}
	r.record, err = r.fenceAndDrop(ctx, r.record, r.target)
	return err
}
