package volumeplanner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const (
	memberPageSize = 512
	// The records are read again soon after the term starts, to find the changes that tasks of the
	// previous controller made late, and from then on rarely.
	secondScanDelay = time.Minute
	scanInterval    = time.Hour
	scanRetryDelay  = 200 * time.Millisecond

	maxInspectionCount   = 64
	inspectionInterval   = 24 * time.Hour
	inspectionRetryDelay = time.Second

	// staleMemberDelay lets reads that use the former record finish. It is also the retry interval.
	staleMemberDelay = time.Second
	// failedDropDelay is the time between attempts to drop a member.
	failedDropDelay = 10 * time.Second
)

// inspectionState is the progress of a disk's inventory comparison in its current boot.
type inspectionState uint8

const (
	// inspectionPending means that the planner has not asked whether a predecessor compared the disk.
	inspectionPending inspectionState = iota
	inspectionComparing
	// inspectionRecorded means that the node holds a ComparedBoot for this boot.
	inspectionRecorded
)

type memberKey struct{ diskID, volumeID uint64 }

// staleMember is a member that its record does not name, or that is open while its record is sealed.
type staleMember struct {
	memberKey
	dueAt time.Duration
}

type inventory struct {
	volumes        map[uint64]*volume
	tombstoneCount int
	isScanning     bool
	scanAt         time.Duration

	inspectionCount int
	staleMembers    []staleMember
	isStale         map[memberKey]bool
	// formerMembers holds, by volume ID, the stale members that were recorded or have shards.
	formerMembers map[uint64][]formerMember
	// keptMembers holds the cause for each stale member with a referenced shard that a recorded member lacks.
	keptMembers map[memberKey]string
	// uncheckedDisks holds the disks of pb.Volume.FormerMembers, for the volumes that have any.
	uncheckedDisks map[*volume][]*disk
	// uncomparedDiskIDs holds pb.Volume.UncomparedDiskIds, for the volumes that have any.
	uncomparedDiskIDs map[*volume][]uint64
	// tracksUncomparedDisks means that the cluster version has pb.Volume.TracksUncomparedDisks.
	tracksUncomparedDisks bool
}

// startRecordScan reads all volume records if that is due.
func (p *Planner) startRecordScan() {
	if p.isScanning || p.now < p.scanAt {
		return
	}
	p.isScanning = true
	p.startTask(func(ctx context.Context) func() {
		err := p.records.ScanVolumes(ctx, 0, p.mergeRecord)
		return func() {
			p.isScanning = false
			switch {
			case err != nil:
				p.logger.Warn("volume records were not loaded", "error", err)
				p.scanAt = p.now + scanRetryDelay
			case !p.isLoaded:
				p.isLoaded, p.isPoolStale, p.scanAt = true, true, p.now+secondScanDelay
			default:
				p.scanAt = p.now + scanInterval
			}
		}
	})
}

func (p *Planner) mergeRecord(record *pb.Volume) {
	p.runLocked(func() {
		if known := p.volumes[record.Id]; known == nil || known.generation < record.Generation {
			p.evaluateVolume(p.applyRecord(record))
		}
	})
}

// checkDisks inspects the disks that have appeared or restarted, and records finished comparisons. The first inspection of a boot
// has priority, because repairs wait for it.
func (p *Planner) checkDisks() {
	canStartStep := func(d *disk) bool {
		return d.condition == conditionOnline && !d.isInspecting && p.inspectionCount < maxInspectionCount
	}
	for _, d := range p.disks {
		if canStartStep(d) && p.now >= d.inspectAt && d.isAwaitingInspection() {
			p.startInspection(d, p.inspectDisk)
		}
	}
	for _, d := range p.disks {
		if !canStartStep(d) {
			continue
		}
		if p.now >= d.inspectAt {
			p.startInspection(d, p.inspectDisk)
		} else if d.inspection == inspectionComparing && d.uncomparedCount == 0 && d.repairCount == 0 {
			// A running repair may have withdrawn the comparison for a member that the planner does not know yet.
			p.startInspection(d, p.recordComparison)
		}
	}
}

// startInspection runs step for the current boot of d. After an error the inspection starts over.
func (p *Planner) startInspection(d *disk, step func(ctx context.Context, d *disk, bootID uint64) error) {
	bootID := d.bootID
	d.isInspecting, d.inspectAt = true, p.now+inspectionInterval
	p.inspectionCount++
	p.startNodeTask(d.node, 0, func(ctx context.Context) func() {
		err := step(ctx, d, bootID)
		return func() {
			d.isInspecting = false
			p.inspectionCount--
			if err != nil {
				p.logger.Debug("disk inspection failed", "address", d.node.address, "disk_id", d.id, "error", err)
				d.inspectAt = p.now + inspectionRetryDelay
				if d.isAwaitingInspection() {
					d.hasInspectionFailed = true
					for _, v := range d.volumes {
						p.evaluateVolume(v)
					}
				}
			}
		}
	})
}

func (p *Planner) recordComparison(ctx context.Context, d *disk, bootID uint64) error {
	_, err := p.storage.ExchangeComparedBoot(ctx, d.node.address, &pb.ComparedBoot{DiskId: d.id, BootId: bootID})
	p.runLocked(func() {
		if err == nil && d.bootID == bootID {
			d.inspection = inspectionRecorded
		}
	})
	return err
}

// inspectDisk finds out whether the members of d must be compared, and which are missing or stale.
func (p *Planner) inspectDisk(ctx context.Context, d *disk, bootID uint64) error {
	exchanged := &pb.ComparedBoot{DiskId: d.id}
	p.runLocked(func() {
		if p.distrustsComparisons() && d.inspection == inspectionPending {
			exchanged.BootId = repair.WithdrawnBootID
		}
	})
	compared, err := p.storage.ExchangeComparedBoot(ctx, d.node.address, exchanged)
	if err != nil {
		return err
	}
	unlisted := map[uint64]bool{}
	p.runLocked(func() {
		for _, v := range d.volumes {
			unlisted[v.id] = true
		}
	})
	for request := (&pb.ListMembersRequest{DiskId: d.id, Limit: memberPageSize}); ; {
		page, err := p.storage.ListMembers(ctx, d.node.address, request)
		if err != nil {
			return err
		}
		p.runLocked(func() {
			for _, member := range page.Members {
				delete(unlisted, member.VolumeId)
				if v := p.volumes[member.VolumeId]; v != nil && v.hasMember(d, member) {
					v.memberSize = member.StoredBytes
				} else {
					p.addUnrecordedMember(d, member.VolumeId)
					if member.ShardCount > 0 || member.IsDamaged {
						p.addFormerMember(d, member.VolumeId, int(member.Slot))
					}
				}
			}
		})
		if !page.HasMore {
			break
		}
		request.FirstVolumeId = page.Members[len(page.Members)-1].VolumeId + 1
	}
	p.runLocked(func() {
		if d.bootID == bootID {
			p.finishInspection(d, compared.BootId == bootID, unlisted)
		}
	})
	return nil
}

func (p *Planner) finishInspection(d *disk, wasCompared bool, missing map[uint64]bool) {
	isInherited := wasCompared && d.inspection == inspectionPending
	if d.inspection = inspectionComparing; wasCompared {
		d.inspection = inspectionRecorded
	}
	d.hasUntrackedMembers = false
	for _, v := range d.volumes {
		v.missing &^= v.getSlotsOn(d)
		if missing[v.id] {
			v.setUncompared(v.uncompared | v.getSlotsOn(d))
			v.missing |= v.getSlotsOn(d)
			v.provisional &^= v.getSlotsOn(d)
			p.closeVolume(v.id, 0)
		} else if isInherited {
			v.setUncompared(v.uncompared &^ v.getSlotsOn(d))
		}
		p.evaluateVolume(v)
	}
	p.evaluateFormerVolumes(d)
}

func (p *Planner) addStaleMember(d *disk, volumeID uint64) {
	p.reserveVolumeID(volumeID)
	if key := (memberKey{d.id, volumeID}); !p.isStale[key] {
		p.isStale[key] = true
		p.staleMembers = append(p.staleMembers, staleMember{memberKey: key, dueAt: p.now + staleMemberDelay})
	}
}

func (p *Planner) removeStaleMember(key memberKey) {
	delete(p.isStale, key)
	delete(p.keptMembers, key)
	p.removeFormerMember(key)
	p.removeCandidate(key)
}

// dispatchStaleMembers rotates through the stale members, and has the nodes drop or seal them.
func (p *Planner) dispatchStaleMembers() {
	for range min(len(p.staleMembers), maxDispatchCount) {
		member := p.staleMembers[0]
		p.staleMembers = p.staleMembers[1:]
		d, v, open := p.disks[member.diskID], p.volumes[member.volumeID], p.openVolumes[member.volumeID]
		isNamed := v != nil && slices.Contains(v.disks, d)
		isReportedOpen := slices.Contains(d.report.GetOpenVolumeIds(), member.volumeID)
		isGone := d.condition == conditionLost || d.condition != conditionOnline && d.node.state == pb.NodeState_NODE_STATE_DECOMMISSIONED
		isCandidate := slices.Contains(p.candidates[member.volumeID], d)
		isUnchecked := slices.Contains(p.uncheckedDisks[v], d)
		// The empty member of a failed repair must not block a removal. The node keeps a member that has shards.
		blocksRemoval := v != nil && v.isUnavailable && !isUnchecked && d.isEvacuating()
		// An uncompared disk may have the only online copy of a chunk that no repair has listed. Its node copies that, and keeps the member.
		mayRestoreChunks := !isNamed && slices.Contains(p.uncomparedDiskIDs[v], d.id) && !v.isUnavailable && v.getOfflineSlots() != 0
		switch {
		case d.condition == conditionOnline && isCandidate:
			p.dispatchCandidate(d, v, member)
		case !isUnchecked && (isGone || isNamed && (!v.isSealed || !isReportedOpen)):
			d.hasUntrackedMembers = d.hasUntrackedMembers || isGone
			p.removeStaleMember(member.memberKey)
		case isGone && p.now >= member.dueAt && !v.isBusy && !p.mayLackReferencedChunks(v):
			p.startRelease(v, member)
		case p.now < member.dueAt, d.condition != conditionOnline, d.node.isSaturated(),
			p.recovery.GetVolumeEpoch() != 0 && d.isAwaitingInspection(),
			open != nil && open.record == nil,
			v != nil && (v.isBusy || v.isDegraded && (!isNamed || isUnchecked) && p.skippedChunks[v].slots == 0 && !blocksRemoval && !mayRestoreChunks):
			p.staleMembers = append(p.staleMembers, member)
		default:
			p.startDrop(d, v, member)
		}
	}
}

// startDrop has a node reconcile a member with its record. v is nil if the planner knows no record.
func (p *Planner) startDrop(d *disk, v *volume, member staleMember) {
	if v != nil {
		v.isBusy = true
	}
	p.startNodeTask(d.node, checkTaskLoad, func(ctx context.Context) func() {
		result, err := p.storage.DropStaleMember(ctx, d.node.address, &pb.MemberID{DiskId: d.id, VolumeId: member.volumeID})
		record := result.GetVolume()
		if err != nil && v != nil { // A drop that keeps its member may have restored chunks, which changes the record.
			record = p.reloadAfterError(ctx, member.volumeID, err)
		}
		return func() {
			if err != nil {
				p.logger.Debug("stale member was not dropped", "address", d.node.address, "volume_id", member.volumeID, "error", err)
				if errors.Is(err, object.ShardDamaged) {
					p.keptMembers[member.memberKey] = err.Error()
				}
				member.dueAt = p.now + failedDropDelay
				p.staleMembers = append(p.staleMembers, member)
			} else {
				p.removeStaleMember(member.memberKey)
				p.postponeMoves()
			}
			if v != nil {
				v.isBusy = false
			}
			if record != nil {
				v = p.applyRecord(record)
			}
			if v != nil {
				p.evaluateVolume(v)
			}
		}
	})
}
