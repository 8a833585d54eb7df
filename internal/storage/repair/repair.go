package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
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
	members *survey
	// completeBootIDs is pb.RepairMemberRequest.CompleteBootIds.
	completeBootIDs []uint64
	// unchecked members are unreachable, and may hold chunks that the others lack. It is set after the listing.
	unchecked slotSet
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
	r.members = w.surveyMembers(ctx, record, slotSet(request.OfflineSlots), rpc.SealMember)
	result := &pb.VolumeTaskResult{CompleteSlots: 1 << r.slot, MemberSize: r.members.getMemberSize()}
	if r.isInPlace() && r.members.unreachable.hasSlot(r.slot) {
		return nil, object.NewError(object.InternalError, "the member of volume %d on disk %x is unreadable", record.Id, r.target.DiskId)
	}
	if r.isInPlace() && r.members.present.hasSlot(r.slot) && r.members.hasQuorum() &&
		r.members.countEqualInventories(r.members.infos[r.slot]) == r.members.present.getCount() {
		result.CompleteSlots, r.unchecked = uint64(r.members.present), r.findUncheckedSlots(ctx)
	} else if err := r.completeTarget(ctx); err != nil {
		return nil, err
	}
	result.Volume, result.WrittenBytes = r.record, r.writtenBytes
	if result.UnreachableSlots = uint64(r.unchecked &^ (1 << r.slot)); result.UnreachableSlots != 0 {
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

// hasQuorum reports whether the present members are a majority, of which at least one has not been
// rolled back, or all that remain.
func (s *survey) hasQuorum() bool {
	return s.present.getCount() > (s.lost|s.unreachable).getCount() || s.present != 0 && s.unreachable == 0
}

// countEqualInventories returns the number of present members with the same shards as reference, all intact.
func (s *survey) countEqualInventories(reference *pb.MemberInfo) (equalCount int) {
	for slot, info := range s.infos {
		if s.present.hasSlot(slot) && !info.IsDamaged && !reference.IsDamaged &&
			info.InventoryDigest == reference.InventoryDigest && info.ShardCount == reference.ShardCount {
			equalCount++
		}
	}
	return equalCount
}

// checkCoverage returns an error unless the union of the sealed inventories that cursors list holds
// every chunk that is or can become referenced. One member with a full history is enough for that.
func (r *memberRepair) checkCoverage(cursors []*cursor) error {
	if r.members.hasQuorum() || slices.ContainsFunc(cursors, func(c *cursor) bool { return c != nil && c.hasFullHistory }) {
		return nil
	}
	return object.NewError(object.ServiceUnavailable, "%d of %d members answer and %d are unreachable; repair needs a majority or all that remain",
		r.members.present.getCount(), len(r.record.Members), r.members.unreachable.getCount())
}

// findUncheckedSlots returns the unreachable slots, or none if a present member is known to be complete.
// It runs after the inventories were read: a member that is still in a complete boot was in it then too.
func (r *memberRepair) findUncheckedSlots(ctx context.Context) slotSet {
	if r.members.unreachable == 0 {
		return 0
	}
	for slot, c := range r.members.openCursors() {
		if c == nil || r.members.infos[slot].IsDamaged || c.fetchPage(ctx, r.options.Client) != nil {
			continue
		}
		if c.hasFullHistory || slot < len(r.completeBootIDs) && r.completeBootIDs[slot] == c.page.BootId {
			return 0
		}
	}
	return r.members.unreachable
}

// completeTarget rebuilds what the target lacks, and then puts it into the record.
func (r *memberRepair) completeTarget(ctx context.Context) error {
	probes := r.members.openCursors()
	if !r.members.hasQuorum() {
		if err := r.fetchPages(ctx, probes); err != nil {
			return err
		}
	}
	if err := r.checkCoverage(probes); err != nil {
		return err
	}
	if err := r.prepareTarget(ctx); err != nil {
		return err
	}
	for passCount := 1; ; passCount++ {
		pass := rebuildPass{memberRepair: r}
		if err := pass.rebuildUnion(ctx); err != nil {
			return err
		}
		r.writtenBytes += pass.writtenBytes
		if pass.readError == nil || passCount == maxPassCount {
			if err := pass.getBlockingError(); err != nil {
				return err
			}
			break
		}
	}
	if _, err := storage.ConfirmRepair.Call(ctx, r.options.Client, r.address, r.target); err != nil {
		return err
	}
	if r.unchecked = r.findUncheckedSlots(ctx); !r.isInPlace() {
		err := r.changeRecord(ctx, &pb.VolumeMember{DiskId: r.target.DiskId, Address: r.address})
		if err != nil {
			return err
		}
	}
	if r.writtenBytes > 0 {
		r.options.Logger.Info("rebuilt volume member", "volume_id", r.record.Id, "slot", r.slot, "written_bytes", r.writtenBytes)
	}
	return nil
}

// changeRecord sets the slot's member, and has the volume swept again: a repair can copy a chunk
// just before its deletion, and an old disk brings deleted chunks back.
func (r *memberRepair) changeRecord(ctx context.Context, member *pb.VolumeMember) (err error) {
	r.record, err = r.updateRecord(ctx, r.record, func(updated *pb.Volume) {
		if replaced := updated.Members[r.slot]; r.unchecked.hasSlot(r.slot) && !isUnchecked(updated, replaced.DiskId) {
			updated.UncheckedMembers = append(updated.UncheckedMembers, replaced)
		}
		updated.Members[r.slot], updated.IsSealed, updated.IsSwept = member, true, false
	})
	return err
}

// prepareTarget creates the target member, or reuses what an earlier attempt left.
func (r *memberRepair) prepareTarget(ctx context.Context) error {
	if r.isInPlace() {
		if err := r.changeRecord(ctx, r.record.Members[r.slot]); err != nil {
			return err
		}
		r.withdrawComparison(r.target.DiskId)
	}
	info, err := rpc.SealMember.Call(ctx, r.options.Client, r.address, r.target)
	switch {
	case errors.Is(err, object.NoSuchMember):
	case err != nil:
		return err
	case holdsSlot(r.record, r.slot, info):
		return nil
	default:
		// The disk once held another slot, whose shards are surplus only while the present members can rebuild them.
		requiredCount := int(r.record.Code.GetDataCount())
		if isUnchecked(r.record, r.target.DiskId) {
			requiredCount = max(requiredCount, r.members.present.getCount())
		}
		if _, err := r.restoreChunks(ctx, r.members, r.target, info, requiredCount); err != nil {
			return err
		}
		if r.record, err = r.fenceAndDrop(ctx, r.record, r.target); err != nil {
			return err
		}
	}
	_, err = rpc.OpenMember.Call(ctx, r.options.Client, r.address, &pb.OpenMemberRequest{Member: r.target, Slot: uint32(r.slot), IsSealed: true})
	return err
}
