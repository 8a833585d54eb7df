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
// archive volume.
type adopter struct {
	recovery *pb.ClusterRecovery
	// candidates has, by volume ID, the disks of the stale members that have not been offered yet.
	candidates map[uint64][]*disk
}

// areComparisonsInvalid reports whether the comparisons that nodes remember may be with other members than the
// recorded ones.
func (a *adopter) areComparisonsInvalid() bool {
	return a.recovery.GetVolumeEpoch() > a.recovery.GetReconciledVolumeEpoch()
}

// addUnrecordedMember is addStaleMember for a member that this planner has not made stale itself.
func (p *Planner) addUnrecordedMember(d *disk, volumeID uint64) *staleMember {
	v := p.volumes[volumeID]
	isRetired := v != nil && len(v.disks) == 0 && object.IsArchiveVolume(volumeID)
	if (isRetired || p.recovery.GetVolumeEpoch() != 0) && !slices.Contains(p.candidates[volumeID], d) {
		p.candidates[volumeID] = append(p.candidates[volumeID], d)
	}
	return p.addStaleMember(d, volumeID)
}

func (p *Planner) removeCandidate(member *staleMember) {
	candidates, found := p.candidates[member.volumeID]
	if !found {
		return
	}
	candidates = slices.DeleteFunc(candidates, func(d *disk) bool { return d == member.disk })
	if p.candidates[member.volumeID] = candidates; len(candidates) == 0 {
		delete(p.candidates, member.volumeID)
	}
	if v := p.volumes[member.volumeID]; v != nil {
		p.evaluateVolume(v)
	}
}

// awaitsAdoption reports whether a repair of the volume might rebuild a member that exists.
func (p *Planner) awaitsAdoption(volumeID uint64) bool {
	return slices.ContainsFunc(p.candidates[volumeID], func(d *disk) bool { return d.condition == conditionOnline })
}

func (p *Planner) areMembersAdopted() bool {
	for volumeID := range p.candidates {
		if p.awaitsAdoption(volumeID) {
			return false
		}
	}
	for _, d := range p.disks {
		if d.isAwaitingInspection() {
			return false
		}
	}
	return p.isLoaded && p.countNodes(conditionUnknown) == 0
}

// dispatchCandidate starts the adoption of a member on the online disk d, or requeues it. v may be nil.
func (p *Planner) dispatchCandidate(d *disk, v *volume, member *staleMember) {
	if open := p.openVolumes[member.volumeID]; open != nil || p.now < member.dueAt || d.node.isSaturated() || v != nil && v.isBusy {
		if p.staleMembers = append(p.staleMembers, member); open != nil {
			p.removeCandidate(member) // It was opened after the recovery.
		}
		return
	}
	request := &pb.AdoptMemberRequest{
		Member:    &pb.MemberID{DiskId: d.id, VolumeId: member.volumeID},
		CopyCount: uint32(p.redundancy.copyCount), ParityCount: uint32(max(p.redundancy.parityCount, systemstate.MinParityCount)),
	}
	if v != nil {
		v.isBusy, request.OfflineSlots = true, uint64(v.getOfflineSlots())
	}
	// The comparison of d must not be recorded while the task may add a member to it.
	d.unprovenCount++
	p.startNodeTask(d.node, checkTaskLoad, func(ctx context.Context) func() {
		result, err := p.storage.AdoptMember(ctx, d.node.address, request)
		reloaded := p.reloadAfterError(ctx, member.volumeID, err)
		return func() {
			d.unprovenCount--
			d.withdrawComparison()
			if v != nil {
				v.isBusy = false
			}
			p.finishAdoption(member, err, result.GetVolume(), reloaded)
		}
	})
}

// finishAdoption leaves the member in the queue, where it is dropped if its record does not name it. Nil records are skipped.
func (p *Planner) finishAdoption(member *staleMember, err error, records ...*pb.Volume) {
	for _, record := range records {
		if record != nil {
			p.applyRecord(record)
		}
	}
	switch {
	case err == nil, errors.Is(err, object.ShardDamaged):
		p.removeCandidate(member)
	case !errors.Is(err, object.Conflict): // Another member has created the record.
		p.logger.Warn("volume member was not adopted", "volume_id", member.volumeID, "disk_id", member.disk.id, "error", err)
		member.dueAt = p.now + staleMemberDelay
	}
	p.staleMembers = append(p.staleMembers, member)
	if v := p.volumes[member.volumeID]; v != nil {
		p.evaluateVolume(v)
	}
}

// hasMember reports whether the record names the member that d lists. A disk can leave a coded volume and return in another slot.
func (v *volume) hasMember(d *disk, info *pb.MemberInfo) bool {
	slots := v.getSlotsOn(d)
	return slots != 0 && (v.dataCount == 1 || slots.HasSlot(int(info.Slot)))
}
