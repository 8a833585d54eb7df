package volumeplanner

import (
	"context"
	"time"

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

type inventory struct {
	volumes        map[uint64]*volume
	tombstoneCount int
	isScanning     bool
	scanAt         time.Duration

	inspectionCount int
	// staleMembers is the queue of those of disk.staleMembers that have no running task.
	staleMembers []*staleMember
	// keptMembers holds the cause for each stale member with a needed shard that a recorded member lacks.
	keptMembers map[*staleMember]string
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
		} else if d.inspection == inspectionComparing && d.unprovenCount == 0 && d.repairCount == 0 {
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
		if p.areComparisonsInvalid() && d.inspection == inspectionPending {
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
					stale := p.addUnrecordedMember(d, member.VolumeId)
					if member.ShardCount > 0 || member.IsDamaged {
						stale.setContent(int(member.Slot), member.StoredBytes)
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
	for _, v := range d.volumes {
		v.missing &^= v.getSlotsOn(d)
		if missing[v.id] {
			v.recordMissingMembers(v.getSlotsOn(d))
			p.closeVolume(v.id, 0)
		} else if isInherited {
			v.recordCompleteMembers(v.getSlotsOn(d))
		}
		p.evaluateVolume(v)
	}
	p.evaluateFormerVolumes(d)
}
