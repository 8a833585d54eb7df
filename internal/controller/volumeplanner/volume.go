package volumeplanner

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// volume is the compact form of a record, with the planner's knowledge of its members.
type volume struct {
	id, generation uint64
	// disks has nil for a vacant slot. It is empty for a tombstone: an ID that was never used, or a retired archive volume.
	disks             []*disk
	dataCount         uint8
	isSealed, isSwept bool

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
	// isBusy is set while the volume's one task runs.
	isBusy       bool
	failureCount uint8
	// executorOffset moves sweeping and re-encoding to the next member's node after each failure.
	executorOffset uint8
	// queuedPriority is the highest priority at which the volume is in the scheduler's queue.
	queuedPriority priority

	queuedScan volumestate.ScanNeed
	isScanning bool

	// evidence changes inside changeMembers whenever its unproven slots can.
	evidence volumestate.Evidence
	// missing members are unproven, and their files were absent at the last inspection of their disks or after a failed repair.
	missing slotset.Set
	// The members of repairFailedSlots have failed to take rebuilt shards, so they may move instead.
	repairFailedSlots slotset.Set
	// memberSize is the last known number of bytes in one member.
	memberSize int64
	// partialTarget holds the shards that a failed repair has already rebuilt.
	partialTarget    *disk
	checkedDigest    uint64
	quarantinedBytes int64
	// reencodingUptime is pb.Volume.ReencodingUptimeUs.
	reencodingUptime int64

	retryAt, repairedAt, sweepAt, widenAt, releaseAt, timerAt time.Duration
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
	return volumestate.AssessVolume(&volumestate.Volume{
		SlotCount: len(v.disks), DataCount: int(v.dataCount), IsSealed: v.isSealed, IsArchive: object.IsArchiveVolume(v.id),
		FormerCount: len(v.formers), HasUncomparedFormer: v.hasUncomparedFormer,
		Online: v.getSlotsIn(conditionOnline), Unreported: v.getSlotsIn(conditionUnknown),
		IsRepairBlocked: v.failureCount > 0, Evidence: v.evidence,
	})
}

// changeMembers keeps disk.unprovenCount in step with a change of v.disks or v.evidence.
func (v *volume) changeMembers(change func()) {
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
	added := stored &^ v.storedRefutedSlots &^ v.evidence.GetRefutedSlots()
	v.changeMembers(func() { v.evidence.RecordRefutedMembers(added) })
	v.storedRefutedSlots = stored
}

func (v *volume) recordMissingMembers(slots slotset.Set) {
	v.invalidateMembers(slots)
	v.missing |= slots
}

// makeRecord leaves the slots after disks vacant.
func makeRecord(id, generation uint64, dataCount, slotCount int, disks []*disk) *pb.Volume {
	record := &pb.Volume{
		Id:         id,
		Generation: generation,
		Code:       &pb.RedundancyCode{DataCount: uint32(dataCount), ParityCount: uint32(slotCount - dataCount)},
		Members:    make([]*pb.VolumeMember, slotCount),
	}
	for slot := range record.Members {
		record.Members[slot] = &pb.VolumeMember{}
		if slot < len(disks) && disks[slot] != nil {
			record.Members[slot].DiskId, record.Members[slot].Address = disks[slot].id, disks[slot].node.address
		}
	}
	return record
}

// applyRecord adopts a record unless the planner has a newer one. New members start unproven.
// The caller evaluates the returned volume.
func (p *Planner) applyRecord(record *pb.Volume) *volume {
	v := p.volumes[record.Id]
	if v == nil {
		v = &volume{id: record.Id, dataCount: uint8(record.Code.GetDataCount()), reencodingUptime: record.ReencodingUptimeUs}
		// A recovery may have lost the entries of replaced disks.
		v.evidence.SetTracked(record.TracksFormerMembers && !p.areComparisonsInvalid() || !record.IsSealed)
		p.volumes[v.id] = v
		p.reserveVolumeID(v.id)
		if len(record.Members) == 0 {
			p.tombstoneCount++
		}
	}
	if record.Generation <= v.generation {
		return v
	}
	if v.generation != 0 && len(v.disks) == 0 && len(record.Members) > 0 {
		// An adoption has replaced the tombstone.
		v.dataCount, v.reencodingUptime = uint8(record.Code.GetDataCount()), record.ReencodingUptimeUs
		p.tombstoneCount--
	}
	if v.isSwept && !record.IsSwept || object.IsArchiveVolume(v.id) && !v.isSealed && record.IsSealed {
		v.sweepAt = 0
	}
	if record.HasLargeCopies {
		p.addCopiedVolume(v)
	}
	if record.IsSwept {
		p.setQuarantinedBytes(v, record.QuarantinedBytes)
	}
	v.generation, v.isSealed, v.isSwept = record.Generation, record.IsSealed, record.IsSwept
	v.hasTrackingFlag = record.TracksFormerMembers
	p.adoptFormerMembers(v, record)
	if len(record.Members) == 0 && len(v.disks) > 0 {
		p.retireVolume(v)
	}
	if addedCount := len(record.Members) - len(v.disks); addedCount > 0 {
		v.disks = slices.Concat(v.disks, make([]*disk, addedCount))
	}
	for slot, member := range record.Members {
		var d *disk
		if member.GetDiskId() != 0 {
			d = p.getOrAddDisk(member.DiskId, member.Address)
		}
		if d != v.disks[slot] {
			p.replaceMember(v, slot, d)
		}
	}
	v.adoptRefutedSlots(slotset.Set(record.RefutedSlots))
	if v.isSealed {
		p.removeOpenVolume(v.id)
	} else if open := p.openVolumes[v.id]; open == nil || open.record == nil {
		p.adoptOpenVolume(v, record)
	}
	return v
}

func (p *Planner) setQuarantinedBytes(v *volume, size int64) {
	p.quarantinedBytes, v.quarantinedBytes = p.quarantinedBytes+size-v.quarantinedBytes, size
}

// replaceMember gives slot to replacement, which may be nil, and makes its previous member stale.
func (p *Planner) replaceMember(v *volume, slot int, replacement *disk) {
	if previous := v.disks[slot]; previous != nil {
		index := slices.Index(previous.volumes, v)
		previous.volumes = slices.Delete(previous.volumes, index, index+1)
		p.addStaleMember(previous, v.id).setContent(slot, v.memberSize)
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
	}
	v.missing &^= 1 << slot
	v.repairFailedSlots &^= 1 << slot
	p.setFailedScan(v, nil)
}
