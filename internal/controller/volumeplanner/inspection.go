package volumeplanner

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const (
	memberPageSize       = 512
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

// inspector lists the members of the disks.
type inspector struct {
	// dueDisks are those that the last tick found due, in order of urgency.
	dueDisks        []*disk
	inspectionCount int
}

// findDueDisks puts the first inspection of a boot first, because repairs wait for it.
func (s *scheduler) findDueDisks() {
	var urgent, others []*disk
	for _, n := range s.nodeList {
		for _, d := range n.disks {
			switch {
			case !s.needsInspection(d) && !d.mayRecordComparison():
			case d.isAwaitingInspection():
				urgent = append(urgent, d)
			default:
				others = append(others, d)
			}
		}
	}
	// One node's disks must not take all slots: after its restart they are slow.
	s.random.Shuffle(len(urgent), func(i, j int) { urgent[i], urgent[j] = urgent[j], urgent[i] })
	s.dueDisks = slices.Concat(urgent, others)
}

func (s *scheduler) needsInspection(d *disk) bool {
	return d.condition == conditionOnline && !d.isInspecting && s.now >= d.inspectAt
}

// mayRecordComparison is false during a repair, which may have withdrawn the comparison for a member that the planner does not
// know yet. In the backlog, unprovenCount may be too low.
func (d *disk) mayRecordComparison() bool {
	return d.condition == conditionOnline && !d.isInspecting && d.inspection == inspectionComparing &&
		d.unprovenCount == 0 && d.repairCount == 0 && !d.isInBacklog
}

// dispatchInspections inspects the disks that have appeared or restarted, and records finished comparisons.
func (s *scheduler) dispatchInspections() {
	for ; len(s.dueDisks) > 0 && s.inspectionCount < maxInspectionCount; s.dueDisks = s.dueDisks[1:] {
		if d := s.dueDisks[0]; s.needsInspection(d) {
			s.startInspection(d, s.inspectDisk)
		} else if d.mayRecordComparison() {
			s.startInspection(d, s.recordComparison)
		}
	}
}

// startInspection runs step for the current boot of d. After an error the inspection starts over.
func (s *scheduler) startInspection(d *disk, step func(ctx context.Context, d *disk, bootID uint64) error) {
	bootID := d.bootID
	d.isInspecting, d.inspectAt = true, s.now+inspectionInterval
	s.inspectionCount++
	s.startNodeTask(d.node, prioritySweep, 0, func(ctx context.Context) func() {
		err := step(ctx, d, bootID)
		return func() {
			d.isInspecting = false
			s.inspectionCount--
			if err != nil {
				s.logger.Debug("disk inspection failed", "address", d.node.address, "disk_id", d.id, "error", err)
				d.inspectAt = s.now + inspectionRetryDelay
				if d.isAwaitingInspection() {
					d.hasInspectionFailed = true
					s.backlog.addDisk(d)
				}
			}
		}
	})
}

func (s *scheduler) recordComparison(ctx context.Context, d *disk, bootID uint64) error {
	_, err := s.storage.ExchangeComparedBoot(ctx, d.node.address, &pb.ComparedBoot{DiskId: d.id, BootId: bootID})
	s.runLocked(func() {
		if err == nil && d.bootID == bootID {
			d.inspection = inspectionRecorded
		}
	})
	return err
}

// inspectDisk finds out whether the members of d must be compared, and which are missing or stale.
func (s *scheduler) inspectDisk(ctx context.Context, d *disk, bootID uint64) error {
	exchanged := &pb.ComparedBoot{DiskId: d.id}
	s.runLocked(func() {
		if s.areComparisonsInvalid() && d.inspection == inspectionPending {
			exchanged.BootId = repair.WithdrawnBootID
		}
	})
	compared, err := s.storage.ExchangeComparedBoot(ctx, d.node.address, exchanged)
	if err != nil {
		return err
	}
	var recorded []*volume
	s.runLocked(func() { recorded = slices.Clone(d.volumes) })
	unlisted := make(map[uint64]bool, len(recorded))
	for _, v := range recorded {
		unlisted[v.id] = true
	}
	for request := (&pb.ListMembersRequest{DiskId: d.id, Limit: memberPageSize}); ; {
		page, err := s.storage.ListMembers(ctx, d.node.address, request)
		if err != nil {
			return err
		}
		for _, member := range page.Members {
			delete(unlisted, member.VolumeId)
		}
		s.runLocked(func() {
			for _, member := range page.Members {
				if v := s.volumes.getVolume(member.VolumeId); v != nil && v.hasMember(d, member) {
					s.setMemberSize(v, member.StoredBytes)
				} else {
					stale := s.addUnrecordedMember(d, member.VolumeId)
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
	s.runLocked(func() {
		if d.bootID == bootID {
			s.finishInspection(d, compared.BootId == bootID, unlisted)
		}
	})
	return nil
}

func (s *scheduler) finishInspection(d *disk, wasCompared bool, missing map[uint64]bool) {
	isInherited := wasCompared && d.inspection == inspectionPending
	if d.inspection == inspectionPending {
		s.awaitSizeReport(d)
	}
	if d.inspection = inspectionComparing; wasCompared {
		d.inspection = inspectionRecorded
	}
	for _, v := range d.volumes {
		v.missing &^= v.getSlotsOn(d)
		if missing[v.id] {
			v.recordMissingMembers(v.getSlotsOn(d))
			s.allocator.closeVolume(v.id, 0)
		} else if isInherited {
			v.recordCompleteMembers(v.getSlotsOn(d))
		}
		s.evaluateVolume(v)
	}
	s.evaluateFormerVolumes(d)
}

// observeReports handles the heartbeats that have arrived since the last call.
func (s *scheduler) observeReports() {
	for _, n := range s.nodeList {
		if !s.isLoaded || n.condition != conditionOnline || n.observedReport == n.report {
			continue
		}
		n.observedReport = n.report
		for _, d := range n.disks {
			if d.condition == conditionOnline {
				s.observeReportedMembers(d)
			}
		}
	}
}

// observeReportedMembers handles the open and damaged members that a heartbeat lists.
func (s *scheduler) observeReportedMembers(d *disk) {
	for _, id := range d.report.OpenVolumeIds {
		if d.unprovenCount == 0 && !d.isInBacklog && slices.Contains(d.openRecordIDs, id) {
			continue
		}
		switch v := s.volumes.getVolume(id); {
		case v == nil || v.isSealed || !slices.Contains(v.disks, d):
			s.addStaleMember(d, id)
		case v.getEvidence().GetUnprovenSlots()&v.getSlotsOn(d) != 0:
			// A member is open only in the boot that created it, so it has every shard.
			v.recordCompleteMembers(v.getSlotsOn(d))
			s.backlog.addVolume(v)
		}
	}
	for _, id := range d.report.DamagedVolumeIds {
		v := s.volumes.getVolume(id)
		if v == nil {
			continue
		}
		slots := v.getSlotsOn(d) &^ v.getEvidence().GetDamagedSlots()
		if _, isUnreadOnly := slices.BinarySearch(d.report.UnreadOnlyVolumeIds, id); isUnreadOnly {
			slots &^= v.getEvidence().GetKeepingUnreadSlots()
		}
		if slots != 0 {
			v.getEvidence().RecordDamage(slots)
			v.retryAt = max(v.retryAt, v.repairedAt+damageReportLag)
			s.allocator.closeVolume(id, 0)
			s.evaluateVolume(v)
		}
	}
}
