package volumeplanner

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// volume is the compact form of a record, with the planner's knowledge of its members.
type volume struct {
	id, generation uint64
	// disks has nil for a vacant slot. It is empty for a tombstone: an ID that was never used, or a retired archive volume.
	disks             []*disk
	dataCount         uint8
	isSealed, isSwept bool

	isDegraded, isUnavailable bool
	// isMisplaced is false while isDegraded is set, because repair comes first.
	isExposed, isMisplaced, isWeak bool
	// isNarrow means that the only defect is to have fewer copies than a new volume.
	isNarrow bool
	risk     volumeRisk
	// isBusy is set while the volume's one task runs.
	isBusy       bool
	failureCount uint8
	// executorOffset moves sweeping and re-encoding to the next member's node after each failure.
	executorOffset uint8
	// queuedPriority is the highest priority at which the volume is in the scheduler's queue.
	queuedPriority priority

	uncompared, damaged slotset.Set
	// provisional members are uncompared, but equal to the union of the members that answered. If those
	// were all old disks, the union lacks chunks, so the comparison is repeated once no member is offline.
	provisional slotset.Set
	// missing members are uncompared, and their files were absent at the last inspection of their disks or after a failed repair.
	missing slotset.Set
	// unhealable members have failed to take rebuilt shards, so they may move instead.
	unhealable slotset.Set
	// memberSize is the last known number of bytes in one member.
	memberSize int64
	// partialTarget holds the shards that a failed repair has already rebuilt.
	partialTarget    *disk
	checkedDigest    uint64
	quarantinedBytes int64
	// reencodingUptime is pb.Volume.ReencodingUptimeUs.
	reencodingUptime int64

	retryAt, repairedAt, sweepAt, widenAt, timerAt time.Duration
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

// setUncompared keeps disk.uncomparedCount in step with v.uncompared.
func (v *volume) setUncompared(slots slotset.Set) {
	slots &= v.selectSlots(func(d *disk) bool { return d != nil })
	for slot := range (v.uncompared &^ slots).ListSlots() {
		v.disks[slot].uncomparedCount--
	}
	for slot := range (slots &^ v.uncompared).ListSlots() {
		v.disks[slot].uncomparedCount++
	}
	v.uncompared = slots
	v.provisional &= slots
	v.missing &= slots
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

// applyRecord adopts a record unless the planner has a newer one. New members start uncompared.
// The caller evaluates the returned volume.
func (p *Planner) applyRecord(record *pb.Volume) *volume {
	v := p.volumes[record.Id]
	if v == nil {
		v = &volume{id: record.Id, dataCount: uint8(record.Code.GetDataCount()), reencodingUptime: record.ReencodingUptimeUs}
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
	if len(record.Members) == 0 && len(v.disks) > 0 {
		p.retireVolume(v)
	}
	if addedCount := len(record.Members) - len(v.disks); addedCount > 0 {
		v.disks = slices.Concat(v.disks, make([]*disk, addedCount))
	}
	for slot, member := range record.Members {
		if member.GetDiskId() == 0 {
			p.removeMember(v, slot)
			v.disks[slot] = nil
			continue
		}
		if d := p.getOrAddDisk(member.DiskId, member.Address); d != v.disks[slot] {
			p.replaceMember(v, slot, d)
		}
	}
	p.adoptUncheckedMembers(v, record)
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

// removeMember makes the member of a slot stale. The caller changes v.disks.
func (p *Planner) removeMember(v *volume, slot int) {
	v.setUncompared(v.uncompared &^ (1 << slot))
	if former := v.disks[slot]; former != nil {
		index := slices.Index(former.volumes, v)
		former.volumes = slices.Delete(former.volumes, index, index+1)
		p.addStaleMember(former, v.id)
		p.addFormerMember(former, v.id, slot)
	}
}

func (p *Planner) replaceMember(v *volume, slot int, replacement *disk) {
	p.removeMember(v, slot)
	v.disks[slot] = replacement
	replacement.volumes = append(replacement.volumes, v)
	v.damaged &^= 1 << slot
	v.unhealable &^= 1 << slot
	v.setUncompared(v.uncompared | 1<<slot)
}
