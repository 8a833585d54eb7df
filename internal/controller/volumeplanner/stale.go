package volumeplanner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	// staleMemberDelay lets reads that use the former record finish. It is also the retry interval.
	staleMemberDelay = time.Second
	// failedDropDelay is the time between attempts to drop a member, and between searches of a former one.
	failedDropDelay = 10 * time.Second
	unknownSlot     = -1
)

// staleMember is a member that holds no slot of its record, or that is open while its record is sealed.
// Every former member has one.
type staleMember struct {
	disk     *disk
	volumeID uint64
	dueAt    time.Duration
	// slot is the slot whose shards the member has, or unknownSlot. size is an estimate of their bytes.
	slot int
	size int64
}

func (s *state) addStaleMember(d *disk, volumeID uint64) *staleMember {
	s.reserveVolumeID(volumeID)
	member := d.staleMembers[volumeID]
	if member == nil {
		member = &staleMember{disk: d, volumeID: volumeID, dueAt: s.now + staleMemberDelay, slot: unknownSlot}
		d.staleMembers[volumeID] = member
		s.staleMembers = append(s.staleMembers, member)
	}
	return member
}

func (m *staleMember) setContent(slot int, size int64) {
	m.disk.staleBytes += size - m.size
	m.slot, m.size = slot, size
}

// removeStaleMember forgets a member that the caller has taken from the queue.
func (s *scheduler) removeStaleMember(member *staleMember) {
	member.setContent(unknownSlot, 0)
	delete(member.disk.staleMembers, member.volumeID)
	delete(s.keptMembers, member)
	s.removeCandidate(member)
}

// adoptFormerMembers makes the former members of record those of v.
func (s *state) adoptFormerMembers(v *volume, record *pb.Volume) {
	for _, d := range v.formers {
		d.formerCount--
	}
	v.formers, v.hasUncomparedFormer = nil, false
	for _, member := range record.FormerMembers {
		d := s.getOrAddDisk(member.DiskId, member.Address)
		d.formerCount++
		v.formers = append(v.formers, d)
		if object.IsArchiveVolume(v.id) || slices.Contains(record.UncomparedDiskIds, d.id) {
			v.hasUncomparedFormer = true
		}
		s.addStaleMember(d, v.id)
	}
}

// listFormerVolumes returns the volumes that have a former member on d.
func (s *state) listFormerVolumes(d *disk) (volumes []*volume) {
	for id := range d.staleMembers {
		if v := s.volumes.getVolume(id); v != nil && slices.Contains(v.formers, d) {
			volumes = append(volumes, v)
		}
	}
	return volumes
}

func (s *scheduler) evaluateFormerVolumes(d *disk) {
	for _, v := range s.listFormerVolumes(d) {
		s.evaluateVolume(v)
	}
}

// dispatchStaleMembers rotates through the stale members, and has the nodes search, drop or seal them.
func (s *scheduler) dispatchStaleMembers() {
	for range min(len(s.staleMembers), maxDispatchCount) {
		member := s.staleMembers[0]
		s.staleMembers = s.staleMembers[1:]
		d, v := member.disk, s.volumes.getVolume(member.volumeID)
		if d.condition == conditionOnline && slices.Contains(s.candidates[member.volumeID], d) {
			s.dispatchCandidate(d, v, member)
		} else if s.isSettled(member, v) {
			s.removeStaleMember(member)
			if d.condition != conditionOnline { // The disk may return with the member, and without a new boot.
				d.inspection, d.inspectAt = inspectionPending, 0
			}
		} else if action, isDue := s.planStaleMember(member, v); isDue {
			s.startStaleMemberTask(member, v, action)
		} else {
			s.staleMembers = append(s.staleMembers, member)
		}
	}
}

// isSettled reports whether member needs no task. v is nil if the planner knows no record.
func (s *scheduler) isSettled(member *staleMember, v *volume) bool {
	d := member.disk
	switch {
	case v != nil && slices.Contains(v.formers, d):
		return false
	case v != nil && slices.Contains(v.disks, d):
		return !v.isSealed || d.condition == conditionLost || !slices.Contains(d.report.GetOpenVolumeIds(), v.id)
	case d.condition == conditionOnline:
		return v != nil && s.isLossAccepted(v, d)
	default: // The inspection of a disk that returns finds the member again.
		return d.condition == conditionLost || d.node.state == pb.NodeState_NODE_STATE_DECOMMISSIONED
	}
}

// planStaleMember returns the request that is due for member, if any. v is nil if the planner knows no record.
func (s *scheduler) planStaleMember(member *staleMember, v *volume) (action pb.StaleMemberAction, isDue bool) {
	d, open := member.disk, s.allocator.openVolumes[member.volumeID]
	if s.now < member.dueAt || d.condition != conditionOnline || !s.canStartTask(d.node, priorityMove) || v != nil && (v.isBusy || v.hasNoOrphans) ||
		open != nil && open.record == nil || s.recovery.GetVolumeEpoch() != 0 && d.isAwaitingInspection() {
		return 0, false
	}
	if v != nil && len(v.disks) == 0 && s.recovery.GetVolumeEpoch() == 0 { // No record was lost, so nothing refers to a tombstone.
		return pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE, true
	}
	if v == nil || len(v.disks) == 0 {
		return pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP, true
	}
	assessment, isArchive := v.assessState(), object.IsArchiveVolume(v.id)
	switch {
	case assessment.MayReleaseFormerMembers && isArchive:
		return pb.StaleMemberAction_STALE_MEMBER_ACTION_COMPARE, true
	case assessment.MayReleaseFormerMembers:
		return pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE, true
	case slices.Contains(v.formers, d) || isArchive && member.slot != unknownSlot:
		return pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP, assessment.NeedsFormerMembers
	default:
		return pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP, true
	}
}

// startStaleMemberTask has a node reconcile member with its record. v is nil if the planner knows no record.
func (s *scheduler) startStaleMemberTask(member *staleMember, v *volume, action pb.StaleMemberAction) {
	d := member.disk
	request := &pb.StaleMemberRequest{DiskId: d.id, VolumeId: member.volumeID, Action: action}
	if v != nil {
		v.isBusy, request.Generation = true, v.generation
	}
	s.startNodeTask(d.node, priorityMove, checkTaskLoad, func(ctx context.Context) func() {
		result, err := s.storage.DropStaleMember(ctx, d.node.address, request)
		record := result.GetVolume()
		if err != nil && v != nil { // A task that keeps its member may have restored chunks, which changes the record.
			record = s.reloadAfterError(ctx, member.volumeID, err)
		}
		return func() {
			if v != nil {
				v.isBusy = false
			}
			if record != nil {
				v = s.allocator.applyRecord(record)
			}
			s.finishStaleMemberTask(member, v, request, err)
		}
	})
}

func (s *scheduler) finishStaleMemberTask(member *staleMember, v *volume, request *pb.StaleMemberRequest, err error) {
	isSearch := request.Action == pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP
	if err == nil && (v == nil || !slices.Contains(v.formers, member.disk)) {
		s.removeStaleMember(member)
		s.awaitSizeReport(member.disk)
	} else {
		s.logger.Debug("stale member is kept", "disk_id", member.disk.id, "volume_id", member.volumeID, "error", err)
		if errors.Is(err, object.ShardDamaged) {
			s.keptMembers[member] = err.Error()
		} else if err == nil {
			delete(s.keptMembers, member)
		}
		if v != nil && len(v.disks) == 0 && errors.Is(err, object.ServiceUnavailable) {
			s.addCandidate(member) // The member of a tombstone has shards, which only a sweep may delete.
		}
		member.dueAt = s.now + failedDropDelay
		s.staleMembers = append(s.staleMembers, member)
	}
	if v == nil {
		return
	}
	if isSearch && v.generation != request.Generation {
		s.retryProof(v) // The members may have received chunks.
	}
	s.evaluateVolume(v)
}

// listReinstatements returns the replacements that put former members back into the record of v, if too few of its member files
// are online and they would end that. They need no space, and disregard placement and evacuation, which later moves restore.
func (v *volume) listReinstatements() (repairs []action) {
	online := v.getSlotsIn(conditionOnline) &^ v.missing
	if (online | v.getSlotsIn(conditionUnknown)).GetCount() >= int(v.dataCount) {
		return nil
	}
	var restored slotset.Set
	for _, d := range v.formers {
		formerSlot := d.staleMembers[v.id].slot
		if formerSlot == unknownSlot || !d.isReachable() {
			continue
		}
		for slot := range v.disks {
			if online.HasSlot(slot) || v.dataCount > 1 && slot != formerSlot {
				continue
			}
			if _, hasMember := countConflicts(d.node, v.getOtherMembers(slot)); !hasMember {
				repairs = append(repairs, action{kind: actionReplace, priority: priorityHighestRepair, slot: slot, target: d})
				restored |= 1 << slot
				break
			}
		}
	}
	if (online | restored).GetCount() < int(v.dataCount) {
		return nil
	}
	return repairs
}
