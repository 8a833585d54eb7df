package volumeplanner

import (
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// adopter offers the members that no record names to their records before they can be dropped. It does so permanently once a
// volume range has been recovered, because a node that was down then can return at any time. It always does so for a retired
// volume.
type adopter struct {
	// candidates has, by volume ID, the disks of the stale members that have not been offered yet.
	candidates map[uint64][]*disk
}

// addUnrecordedMember is addStaleMember for a member that this planner has not made stale itself.
func (s *scheduler) addUnrecordedMember(d *disk, volumeID uint64) *staleMember {
	v := s.volumes.getVolume(volumeID)
	isRetired := v != nil && len(v.disks) == 0 && object.IsArchiveVolume(volumeID)
	member := s.addStaleMember(d, volumeID)
	if isRetired || s.recovery.GetVolumeEpoch() != 0 {
		s.addCandidate(member)
	}
	return member
}

func (s *scheduler) addCandidate(member *staleMember) {
	if candidates := s.candidates[member.volumeID]; !slices.Contains(candidates, member.disk) {
		s.candidates[member.volumeID] = append(candidates, member.disk)
	}
}

func (s *scheduler) removeCandidate(member *staleMember) {
	candidates, found := s.candidates[member.volumeID]
	if !found {
		return
	}
	candidates = slices.DeleteFunc(candidates, func(d *disk) bool { return d == member.disk })
	if s.candidates[member.volumeID] = candidates; len(candidates) == 0 {
		delete(s.candidates, member.volumeID)
	}
	if v := s.volumes.getVolume(member.volumeID); v != nil {
		s.evaluateVolume(v)
	}
}

// awaitsAdoption reports whether a repair of the volume might rebuild a member that exists.
func (s *scheduler) awaitsAdoption(volumeID uint64) bool {
	return slices.ContainsFunc(s.candidates[volumeID], func(d *disk) bool { return d.condition == conditionOnline })
}

func (s *scheduler) areMembersAdopted() bool {
	for volumeID := range s.candidates {
		if s.awaitsAdoption(volumeID) {
			return false
		}
	}
	for _, d := range s.disks {
		if d.isAwaitingInspection() {
			return false
		}
	}
	return s.isLoaded && s.countNodes(conditionUnknown) == 0
}

// dispatchCandidate starts the adoption of a member on the online disk d, or requeues it. v may be nil.
func (s *scheduler) dispatchCandidate(d *disk, v *volume, member *staleMember) {
	if open := s.allocator.openVolumes[member.volumeID]; open != nil || s.now < member.dueAt || !s.canStartTask(d.node, priorityMove) || v != nil && v.isBusy {
		if s.staleMembers = append(s.staleMembers, member); open != nil {
			s.removeCandidate(member) // It was opened after the recovery.
		}
		return
	}
	request := &pb.AdoptMemberRequest{
		Member:    &pb.MemberID{DiskId: d.id, VolumeId: member.volumeID},
		CopyCount: uint32(s.redundancy.copyCount), ParityCount: uint32(max(s.redundancy.parityCount, systemstate.MinParityCount)),
	}
	if v != nil {
		v.isBusy, request.OfflineSlots = true, uint64(v.getOfflineSlots())
	}
	// The comparison of d must not be recorded while the task may add a member to it.
	d.unprovenCount++
	s.startNodeTask(d.node, priorityMove, checkTaskLoad, func(ctx context.Context) func() {
		result, err := s.storage.AdoptMember(ctx, d.node.address, request)
		reloaded := s.reloadAfterError(ctx, member.volumeID, err)
		return func() {
			d.unprovenCount--
			d.withdrawComparison()
			if v != nil {
				v.isBusy = false
			}
			s.finishAdoption(member, err, result.GetVolume(), reloaded)
		}
	})
}

// finishAdoption leaves the member in the queue, where it is dropped if its record does not name it. Nil records are skipped.
func (s *scheduler) finishAdoption(member *staleMember, err error, records ...*pb.Volume) {
	for _, record := range records {
		if record != nil {
			s.allocator.applyRecord(record)
		}
	}
	switch {
	case err == nil, errors.Is(err, object.ShardDamaged):
		s.removeCandidate(member)
	case !errors.Is(err, object.Conflict): // Another member has created the record.
		s.logger.Warn("volume member was not adopted", "volume_id", member.volumeID, "disk_id", member.disk.id, "error", err)
		member.dueAt = s.now + staleMemberDelay
	}
	s.staleMembers = append(s.staleMembers, member)
	if v := s.volumes.getVolume(member.volumeID); v != nil {
		s.evaluateVolume(v)
	}
}

// hasMember reports whether the record names the member that d lists. A disk can leave a coded volume and return in another slot.
func (v *volume) hasMember(d *disk, info *pb.MemberInfo) bool {
	slots := v.getSlotsOn(d)
	return slots != 0 && (v.dataCount == 1 || slots.HasSlot(int(info.Slot)))
}
