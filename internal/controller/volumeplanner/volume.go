package volumeplanner

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// volume is the compact form of a record, with the planner's knowledge of its members.
type volume struct {
	id, generation uint64
	// disks has nil for a vacant slot. It is empty for a tombstone: an ID that was never used, or a retired volume.
	disks             []*disk
	dataCount         uint8
	isSealed, isSwept bool
	// wasSwept means that a record of this term had isSwept. hasNoOrphans means that a scan of the current record has then found
	// only referenced chunks, which is all that another sweep could show.
	wasSwept, hasNoOrphans bool
	// isProvenEmpty means that a scan of the current record has found no reference to the volume, and no shard in it.
	isProvenEmpty bool

	// formers are the disks of pb.Volume.FormerMembers.
	formers                              []*disk
	hasUncomparedFormer, hasTrackingFlag bool
	// storedRefutedSlots is pb.Volume.RefutedSlots.
	storedRefutedSlots slotset.Set

	// These three are those of the last volumestate.Assessment.
	isDegraded, isUnavailable, mayLackChunks bool
	// isMisplaced is false while isDegraded is set, because repair comes first.
	dependsOnOneDomain, isMisplaced, hasLowParity bool
	// lacksCopies means that the only defect is to have fewer copies than a new volume.
	lacksCopies bool
	risk        volumeRisk
	// isConverted means that the last scan of a conversion has found no referenced chunk.
	isConverted bool
	// isBusy is set while the volume's one task runs.
	isBusy       bool
	failureCount uint8
	// executorOffset moves sweeping and re-encoding to the next member's node after each failure.
	executorOffset uint8
	// queuedPriority is the highest priority at which the volume is in the scheduler's queue.
	queuedPriority priority

	queuedScan volumestate.ScanNeed
	isScanning bool

	// evidence is accessed through getEvidence, and changes inside changeMembers whenever its unproven slots can. It includes the
	// changes of the disks up to the topology.changeCount of appliedChange.
	evidence      volumestate.Evidence
	appliedChange uint64
	// missing members are unproven, and their files were absent at the last inspection of their disks or after a failed repair.
	missing slotset.Set
	// The members of repairFailedSlots have failed to take rebuilt shards, so they may move instead.
	repairFailedSlots slotset.Set
	// memberSize is the last known number of bytes in one member.
	memberSize int64
	// emptySince is when the sealed volume was first measured as empty, or 0.
	emptySince time.Duration
	// partialTarget holds the shards that a failed repair has already rebuilt.
	partialTarget    *disk
	checkedDigest    uint64
	quarantinedBytes int64
	// reencodingUptime is pb.Volume.ReencodingUptimeUs.
	reencodingUptime int64

	retryAt, repairedAt, sweepAt, widenAt, releaseAt, timerAt time.Duration
}

func (v *volume) hasCodedObjects() bool { return v.dataCount > 1 && !object.IsArchiveVolume(v.id) }

// setMemberSize takes a measurement of one member.
func (s *state) setMemberSize(v *volume, size int64) {
	if v.memberSize = size; size > 0 || !v.isSealed {
		v.emptySince = 0
	} else if v.emptySince == 0 {
		v.emptySince = max(s.now, 1)
	}
}

func (v *volume) selectSlots(isSelected func(*disk) bool) (slots slotset.Set) {
	for slot, d := range v.disks {
		if isSelected(d) {
			slots |= 1 << slot
		}
	}
	return slots
}

func (v *volume) getSlotsOn(target *disk) slotset.Set {
	return v.selectSlots(func(d *disk) bool { return d == target })
}

func (v *volume) getSlotsIn(expected condition) slotset.Set {
	return v.selectSlots(func(d *disk) bool { return d != nil && d.condition == expected })
}

func (v *volume) getOfflineSlots() slotset.Set {
	return v.getSlotsIn(conditionOffline) | v.getSlotsIn(conditionOverdue)
}

// chooseExecutor returns the disk whose node sweeps or re-encodes v, which has an online member.
func (v *volume) chooseExecutor() *disk {
	online := slices.Collect(v.getSlotsIn(conditionOnline).ListSlots())
	return v.disks[online[(v.id+uint64(v.executorOffset))%uint64(len(online))]]
}

func (v *volume) assessState() volumestate.Assessment {
	unreadFormerCount := 0
	for _, d := range v.formers {
		unreadFormerCount += convertBool(d.condition != conditionOnline)
	}
	return volumestate.AssessVolume(&volumestate.Volume{
		SlotCount: len(v.disks), DataCount: int(v.dataCount), IsSealed: v.isSealed, IsArchive: object.IsArchiveVolume(v.id),
		FormerCount: len(v.formers), UnreadFormerCount: unreadFormerCount, HasUncomparedFormer: v.hasUncomparedFormer,
		Online: v.getSlotsIn(conditionOnline), Unreported: v.getSlotsIn(conditionUnknown),
		IsRepairBlocked: v.failureCount > 0, Evidence: *v.getEvidence(),
	})
}

// getEvidence first applies the restarts and returns of the disks, so that no decision depends on the progress of the backlog.
func (v *volume) getEvidence() *volumestate.Evidence {
	var restarted slotset.Set
	hasReturned, previousChange := false, v.appliedChange
	for slot, d := range v.disks {
		if d != nil && max(d.bootChange, d.returnChange) > previousChange {
			restarted |= slotset.Set(convertBool(d.bootChange > previousChange)) << slot
			hasReturned = hasReturned || d.returnChange > previousChange
			v.appliedChange = max(v.appliedChange, d.bootChange, d.returnChange)
		}
	}
	if restarted != 0 {
		v.invalidateMembers(restarted)
	}
	if hasReturned {
		v.evidence.RepeatComparisons()
	}
	return &v.evidence
}

// changeMembers keeps disk.unprovenCount in step with a change of v.disks or v.evidence.
func (v *volume) changeMembers(change func()) {
	v.getEvidence()
	addUnprovenCount := func(difference int) {
		for slot := range v.evidence.GetUnprovenSlots().ListSlots() {
			if slot < len(v.disks) && v.disks[slot] != nil {
				v.disks[slot].unprovenCount += difference
			}
		}
	}
	addUnprovenCount(-1)
	change()
	addUnprovenCount(1)
	v.missing &= v.evidence.GetUnprovenSlots()
}

func (v *volume) invalidateMembers(slots slotset.Set) {
	v.changeMembers(func() { v.evidence.InvalidateMembers(slots) })
}

func (v *volume) recordCompleteMembers(slots slotset.Set) {
	v.changeMembers(func() { v.evidence.RecordCompleteMembers(slots) })
}

// adoptRefutedSlots takes over the refutations that an earlier term has stored.
func (v *volume) adoptRefutedSlots(stored slotset.Set) {
	if added := stored &^ v.storedRefutedSlots &^ v.evidence.GetRefutedSlots(); added != 0 {
		v.changeMembers(func() { v.evidence.RecordRefutedMembers(added) })
	}
	v.storedRefutedSlots = stored
}

func (v *volume) recordMissingMembers(slots slotset.Set) {
	v.invalidateMembers(slots)
	v.missing |= slots
}

// makeRecord leaves the slots after disks vacant. Records share their entries of disks.
func makeRecord(id, generation uint64, dataCount, slotCount int, disks []*disk) *pb.Volume {
	record := &pb.Volume{
		Id:         id,
		Generation: generation,
		Code:       &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(slotCount - dataCount)},
		Members:    make([]*pb.VolumeMember, slotCount),
	}
	for slot := range record.Members {
		if slot < len(disks) && disks[slot] != nil {
			record.Members[slot] = disks[slot].member
		} else {
			record.Members[slot] = &pb.VolumeMember{}
		}
	}
	return record
}

// setInitialMemberCount completes a record whose members are those of the open volume.
func (s *state) setInitialMemberCount(record *pb.Volume) {
	if s.version >= clusterversion.Version6 && !object.IsArchiveVolume(record.Id) {
		record.InitialMemberCount = uint32(volumestate.CountMembers(record))
	}
}

// updateVolume adopts a record unless the planner has the same or a newer one. New members start unproven.
func (s *state) updateVolume(record *pb.Volume) (_ *volume, isChanged bool) {
	v := s.volumes.getVolume(record.Id)
	if v == nil {
		v = &volume{id: record.Id, dataCount: uint8(record.Code.GetDataCount()), reencodingUptime: record.ReencodingUptimeUs}
		// A recovery may have lost the entries of replaced disks.
		v.evidence.SetTracked(record.TracksFormerMembers && !s.areComparisonsInvalid() || !record.IsSealed)
		s.volumes.addVolume(v)
		s.reserveVolumeID(v.id)
		if len(record.Members) == 0 {
			s.tombstoneCount++
		}
		s.codedCount += convertBool(v.hasCodedObjects())
	}
	if record.Generation <= v.generation {
		return v, false
	}
	if v.generation != 0 && len(v.disks) == 0 && len(record.Members) > 0 {
		// An adoption has replaced the tombstone.
		v.dataCount, v.reencodingUptime = uint8(record.Code.GetDataCount()), record.ReencodingUptimeUs
		s.tombstoneCount, s.codedCount = s.tombstoneCount-1, s.codedCount+convertBool(v.hasCodedObjects())
	}
	if v.isSwept && !record.IsSwept || object.IsArchiveVolume(v.id) && !v.isSealed && record.IsSealed {
		v.sweepAt = 0
	}
	if record.HasLargeCopies {
		s.addCopiedVolume(v)
	}
	if record.IsSwept {
		s.setQuarantinedBytes(v, record.QuarantinedBytes)
	}
	v.generation, v.isSealed, v.isSwept = record.Generation, record.IsSealed, record.IsSwept
	v.wasSwept, v.hasNoOrphans, v.isProvenEmpty = v.wasSwept || v.isSwept, false, false
	v.hasTrackingFlag = record.TracksFormerMembers
	s.adoptFormerMembers(v, record)
	if len(record.Members) == 0 && len(v.disks) > 0 {
		s.retireVolume(v)
	}
	if addedCount := len(record.Members) - len(v.disks); addedCount > 0 {
		v.disks = slices.Concat(v.disks, make([]*disk, addedCount))
	}
	for slot, member := range record.Members {
		var d *disk
		if member.GetDiskId() != 0 {
			d = s.getOrAddDisk(member.DiskId, member.Address)
		}
		if d != v.disks[slot] {
			s.replaceMember(v, slot, d)
		}
	}
	v.adoptRefutedSlots(slotset.Set(record.RefutedSlots))
	return v, true
}

func (s *state) setQuarantinedBytes(v *volume, size int64) {
	s.quarantinedBytes, v.quarantinedBytes = s.quarantinedBytes+size-v.quarantinedBytes, size
}

// replaceMember gives slot to replacement, which may be nil, and makes its previous member stale.
func (s *state) replaceMember(v *volume, slot int, replacement *disk) {
	if previous := v.disks[slot]; previous != nil {
		index := slices.Index(previous.volumes, v)
		previous.volumes = slices.Delete(previous.volumes, index, index+1)
		s.addStaleMember(previous, v.id).setContent(slot, v.memberSize)
		if !slices.Contains(v.formers, previous) { // A node of cluster version 4 has replaced it.
			v.evidence.SetTracked(false)
		}
	}
	v.changeMembers(func() {
		v.disks[slot] = replacement
		v.evidence.ReplaceMember(slot)
	})
	if replacement != nil {
		replacement.volumes = append(replacement.volumes, v)
		v.appliedChange = max(v.appliedChange, replacement.bootChange, replacement.returnChange)
	}
	v.missing &^= 1 << slot
	v.repairFailedSlots &^= 1 << slot
	s.setFailedScan(v, nil)
}

// retireVolume turns v into a tombstone, as its record has become.
func (s *state) retireVolume(v *volume) {
	for slot := range v.disks {
		s.replaceMember(v, slot, nil)
	}
	s.tombstoneCount, s.codedCount = s.tombstoneCount+1, s.codedCount-convertBool(v.hasCodedObjects())
	v.disks, v.dataCount, v.evidence, v.emptySince, v.wasSwept = nil, 0, volumestate.Evidence{}, 0, false
}

func getBootIDs(disks []*disk) []uint64 {
	bootIDs := make([]uint64, len(disks))
	for slot, d := range disks {
		if d != nil {
			bootIDs[slot] = d.bootID
		}
	}
	return bootIDs
}

// getUnchangedSlots returns the slots that are still on disks, in the boots bootIDs.
func (v *volume) getUnchangedSlots(disks []*disk, bootIDs []uint64) (slots slotset.Set) {
	for slot, d := range disks {
		if d != nil && slot < len(v.disks) && d == v.disks[slot] && d.bootID == bootIDs[slot] {
			slots |= 1 << slot
		}
	}
	return slots
}
