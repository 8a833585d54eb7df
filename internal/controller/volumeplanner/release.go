package volumeplanner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// lossKey is the disk of node for which an operator has accepted a loss, or all its disks if diskID is 0.
type lossKey struct {
	node   *node
	diskID uint64
}

func (d *disk) getAccess() volumestate.DiskAccess {
	switch {
	case !d.mayStillExist():
		return volumestate.DiskRemoved
	case d.condition == conditionUnknown || d.isAwaitingInspection():
		return volumestate.DiskInspecting
	case d.condition == conditionOnline && d.inspection != inspectionPending:
		return volumestate.DiskInspected
	default:
		return volumestate.DiskUnread
	}
}

// countTasks returns volumestate.Disk.TaskCount.
func (d *disk) countTasks() int {
	taskCount := d.repairCount
	for _, open := range d.openVolumes {
		taskCount += convertBool(open.record == nil)
	}
	return taskCount
}

// checkRelease returns what keeps d in use, and the cause unless that is the ordinary progress of moves and drops.
func (s *scheduler) checkRelease(d *disk) (blocker volumestate.Blocker, cause string) {
	state := volumestate.Disk{
		Access: d.getAccess(), MemberCount: len(d.volumes), FormerCount: d.formerCount,
		StaleCount: len(d.staleMembers), TaskCount: d.countTasks(),
	}
	incompleteCount := s.incompleteCount + s.backlog.countVolumes()
	for v := range s.acceptedLosses {
		if v.mayLackChunks && s.isLossAccepted(v, d) {
			incompleteCount--
		}
	}
	blocker = volumestate.CheckRelease(state, incompleteCount)
	return blocker, s.describeBlocker(d, blocker)
}

func (s *scheduler) describeBlocker(d *disk, blocker volumestate.Blocker) string {
	if blocker == volumestate.BlockerNone {
		return ""
	}
	lost := s.findFirstLoss(func(v *volume) bool {
		isUnrebuildable := v.isUnavailable && d.condition != conditionOnline && slices.Contains(v.disks, d)
		isRelated := blocker == volumestate.BlockerIncompleteVolumes || isUnrebuildable || slices.Contains(v.formers, d)
		return isRelated && !s.isLossAccepted(v, d)
	})
	if lost != nil {
		return fmt.Sprintf("%s; %s is kept until they are restored or deleted, or until the command is repeated with "+
			"--accept-loss", s.describeLoss(lost), d.node.address)
	}
	for _, member := range d.staleMembers {
		if cause, isKept := s.keptMembers[member]; isKept {
			return cause
		}
	}
	for _, v := range slices.Concat(d.volumes, s.listFormerVolumes(d)) {
		if v.lacksQuarantinedSource() {
			return describeQuarantinedCopy(v, d)
		}
		if v.failureCount > 0 {
			return fmt.Sprintf("volume %d is blocked: %s", v.id, s.blockingCauses[v])
		}
		if assessment := v.assessState(); assessment.MayReleaseFormerMembers && assessment.MayLackQuarantinedChunks && d.condition != conditionOnline {
			if index := slices.IndexFunc(v.formers, func(former *disk) bool { return former.condition == conditionOnline }); index >= 0 {
				return fmt.Sprintf("volume %d may lack a quarantined chunk, so an absent disk of %s is kept until the replaced member on %s "+
					"has been compared", v.id, d.node.address, v.formers[index].node.address)
			}
			return describeQuarantinedCopy(v, d)
		}
	}
	switch delay := s.describeVerification(d, blocker); {
	case s.isNeededForWrites(d):
		return fmt.Sprintf("new writes use %s, because fewer than %d other storage nodes have free space; add a node or disks",
			d.node.address, s.redundancy.copyCount)
	case delay != "" && blocker == volumestate.BlockerFormerMembers:
		return fmt.Sprintf("%d volumes keep a replaced member on %s until their other members are verified; %s",
			d.formerCount, d.node.address, delay)
	case delay != "" && blocker == volumestate.BlockerIncompleteVolumes:
		return fmt.Sprintf("%d volumes may lack chunks, and an unread disk of %s may hold their last copy; %s",
			s.incompleteCount, d.node.address, delay)
	default:
		return ""
	}
}

// lacksQuarantinedSource reports whether v could be rebuilt empty, if no quarantine covered it.
func (v *volume) lacksQuarantinedSource() bool {
	return v.getEvidence().AwaitsQuarantinedSource(v.isUnavailable)
}

func describeQuarantinedCopy(v *volume, d *disk) string {
	return fmt.Sprintf("too few members of volume %d are known to be complete, so an absent disk of %s may have the last copy of a "+
		"quarantined chunk; restore its disks, run `rangestore range end-quarantine`, or repeat the command with --accept-loss", v.id, d.node.address)
}

// isNeededForWrites reports whether d is on a decommissioning node, and has an open volume because other nodes are full.
func (s *state) isNeededForWrites(d *disk) bool {
	return d.node.isEvacuating() && s.space.fullNodeCount > 0 &&
		slices.ContainsFunc(d.openVolumes, func(open *openVolume) bool { return !open.isClosing }) &&
		len(filterNodes(s.listWritableNodes(nil), (*node).isInService)) < s.redundancy.copyCount
}

// describeVerification returns what delays the verification of the volumes that keep leaving in use, apart from its node, or "".
func (s *scheduler) describeVerification(leaving *disk, blocker volumestate.Blocker) string {
	if blocker != volumestate.BlockerFormerMembers && blocker != volumestate.BlockerIncompleteVolumes {
		return ""
	}
	hasBlockingVolume := func(d *disk) bool {
		return slices.ContainsFunc(d.volumes, func(v *volume) bool {
			return slices.Contains(v.formers, leaving) || blocker == volumestate.BlockerIncompleteVolumes && v.mayLackChunks
		})
	}
	scan := s.describeScan()
	for _, n := range s.nodeList {
		isAbsent := n.condition == conditionOffline || n.condition == conditionOverdue
		if isAbsent && n != leaving.node && !n.isEvacuating() && slices.ContainsFunc(n.disks, hasBlockingVolume) {
			advice := fmt.Sprintf("start storage node %s, or wait until its members are rebuilt", n.address)
			if scan != "" {
				advice += "; " + scan
			}
			return advice
		}
	}
	return scan
}

// listReleasedDisks returns the disks that the planner removes from the record of v. An online former member is left to
// its node, which compares it first.
func (s *state) listReleasedDisks(v *volume, assessment volumestate.Assessment) (disks []*disk) {
	for _, d := range v.formers {
		isAbsent := d.condition != conditionOnline && d.condition != conditionUnknown
		if object.IsArchiveVolume(v.id) { // No scan has shown that the volume can do without the disk.
			isAbsent = isAbsent && (d.condition == conditionLost || d.node.isEvacuating())
		}
		if isAbsent && assessment.MayReleaseFormerMembers && !assessment.MayLackQuarantinedChunks || s.isLossAccepted(v, d) {
			disks = append(disks, d)
		}
	}
	for _, d := range v.disks {
		if assessment.IsUnavailable && d != nil && d.condition != conditionOnline && s.isLossAccepted(v, d) {
			disks = append(disks, d)
		}
	}
	return disks
}

// needsTrackingFlag reports whether the record of v can get pb.Volume.TracksFormerMembers now.
func (s *state) needsTrackingFlag(v *volume, assessment volumestate.Assessment) bool {
	return !v.hasTrackingFlag && s.version >= clusterversion.Version5 &&
		assessment.MayReleaseFormerMembers && !object.IsArchiveVolume(v.id)
}

// getStorableRefutedSlots returns the value that pb.Volume.RefutedSlots should have for v.
func (s *state) getStorableRefutedSlots(v *volume) slotset.Set {
	if s.version < clusterversion.Version5 {
		return v.storedRefutedSlots
	}
	return v.getEvidence().GetRefutedSlots()
}

// startRelease stores what a scan has shown in the record of v.
func (s *scheduler) startRelease(v *volume, executor *node, level priority) {
	v.isBusy = true
	assessment, generation, hasNoOrphans := v.assessState(), v.generation, v.hasNoOrphans
	refutedSlots := s.getStorableRefutedSlots(v)
	setsFlag, released := s.needsTrackingFlag(v, assessment), map[uint64]bool{}
	for _, d := range s.listReleasedDisks(v, assessment) {
		released[d.id] = true
	}
	s.startRecordTask(executor, level, func(ctx context.Context) func() {
		record, err := s.records.GetVolume(ctx, v.id)
		if err == nil && record.Generation == generation {
			record = removeDisks(record, released)
			record.RefutedSlots = uint64(refutedSlots)
			if hasNoOrphans {
				record.IsSwept, record.QuarantinedBytes = true, 0
			}
			if setsFlag {
				record.TracksFormerMembers, record.UncomparedDiskIds = true, nil
			}
			err = s.records.PutVolume(ctx, record)
		}
		return func() {
			if err != nil {
				s.logger.Debug("the result of a scan was not stored", "volume_id", v.id, "error", err)
				record, v.releaseAt = nil, s.now+staleMemberDelay
			}
			s.finishTask(v, record)
			s.evaluateVolume(v)
		}
	})
}

// removeDisks returns the next generation of record, which names none of diskIDs.
func removeDisks(record *pb.Volume, diskIDs map[uint64]bool) *pb.Volume {
	updated := record.CloneVT()
	updated.Generation++
	updated.FormerMembers = slices.DeleteFunc(updated.FormerMembers,
		func(member *pb.VolumeMember) bool { return diskIDs[member.DiskId] })
	updated.UncomparedDiskIds = slices.DeleteFunc(updated.UncomparedDiskIds, func(id uint64) bool { return diskIDs[id] })
	for slot, member := range updated.Members {
		if diskIDs[member.DiskId] {
			updated.Members[slot] = &pb.VolumeMember{}
		}
	}
	return updated
}

// isLossAccepted reports whether d is leaving, and an operator has accepted the chunks whose loss the last scan of v found.
// A change of a scanned member suspends that until the next scan.
func (s *state) isLossAccepted(v *volume, d *disk) bool {
	failed := s.losses[v]
	if failed == nil || failed.mayHaveLostMore() {
		return false
	}
	_, isNodeAccepted := s.acceptedLosses[v][lossKey{d.node, 0}]
	_, isDiskAccepted := s.acceptedLosses[v][lossKey{d.node, d.id}]
	return (isNodeAccepted || isDiskAccepted) && d.isLeaving()
}

// limitAcceptedLosses narrows the acceptances for v to the loss that a scan has found, and ends those that do not cover it.
func (s *state) limitAcceptedLosses(v *volume, loss referencescan.Loss) {
	for key, accepted := range s.acceptedLosses[v] {
		if loss.Count == 0 || !loss.IsSubsetOf(accepted) {
			delete(s.acceptedLosses[v], key)
		} else if loss.Count < accepted.Count {
			s.acceptedLosses[v][key] = loss
		}
	}
	if len(s.acceptedLosses[v]) == 0 {
		delete(s.acceptedLosses, v)
	}
}

// isLeaving reports whether the node of d is to be decommissioned, or drains a directory that may hold d.
func (d *disk) isLeaving() bool {
	return d.isEvacuating() || d.report == nil && slices.ContainsFunc(d.node.disks, (*disk).isEvacuating)
}

func (d *disk) isOnDeadLeavingNode() bool {
	return d.node.isEvacuating() && (d.condition == conditionOffline || d.condition == conditionOverdue)
}

// AcceptLoss lets the drain of a disk of the storage node at address end although the chunks that the scans have not found
// are missing. For diskID 0 it does so for the node's decommission. It returns those of the chunks that the scans have
// named, and the number of all. The acceptance covers no other chunks, and ends with the term.
func (p *Planner) AcceptLoss(address string, diskID uint64) (lost []referencescan.LostChunk, lostCount uint64, err error) {
	err = p.checkNode(address, func(n *node) error {
		byID := func(a, b *volume) int { return cmp.Compare(a.id, b.id) }
		for _, v := range slices.SortedFunc(maps.Keys(p.losses), byID) {
			failed := p.losses[v]
			if p.acceptedLosses[v] == nil {
				p.acceptedLosses[v] = map[lossKey]referencescan.Loss{}
			}
			p.acceptedLosses[v][lossKey{n, diskID}] = failed.loss
			for _, d := range n.disks {
				if d.report == nil && p.disks[diskID] != nil && p.disks[diskID].report.GetIsFailed() {
					p.acceptedLosses[v][lossKey{n, d.id}] = failed.loss
				}
			}
			lost, lostCount = append(lost, failed.loss.NamedChunks...), lostCount+failed.loss.Count
			p.scheduler.evaluateVolume(v)
		}
		for _, d := range n.disks {
			if d.isLeaving() && (diskID == 0 || d.id == diskID || d.report == nil) {
				p.scheduler.acceptQuarantineLoss(d)
			}
		}
		return nil
	})
	return lost, lostCount, err
}

// acceptQuarantineLoss gives up the quarantined chunks for which volumes keep d.
func (s *scheduler) acceptQuarantineLoss(d *disk) {
	for _, v := range slices.Concat(d.volumes, s.listFormerVolumes(d)) {
		if v.lacksQuarantinedSource() || v.assessState().MayLackQuarantinedChunks {
			s.logger.Warn("the operator has accepted that a volume may lack quarantined chunks", "volume_id", v.id, "node", d.node.address)
			v.getEvidence().AcceptQuarantineLoss()
			v.retryAt = 0
			s.evaluateVolume(v)
		}
	}
}

// CheckRemoval returns nil once no volume needs the storage node at address, so that it can be marked DECOMMISSIONED and
// its disks erased. Otherwise the error gives the progress and any blocking cause. It is ShardDamaged if that cause is
// specific to the node.
func (p *Planner) CheckRemoval(address string) error {
	return p.checkNode(address, func(n *node) error {
		disks := n.disks
		if n.mayHaveUnknownDisks() {
			unknown := &disk{node: n, condition: conditionOffline}
			if n.condition == conditionUnknown {
				unknown.condition = conditionUnknown
			}
			disks = append(slices.Clone(disks), unknown)
		}
		isBlocked, firstCause, memberCount := n.taskLoads.sumFrom(priorityNone) > 0, "", 0
		for _, d := range disks {
			blocker, cause := p.scheduler.checkRelease(d)
			isBlocked = isBlocked || blocker != volumestate.BlockerNone
			firstCause, memberCount = cmp.Or(firstCause, cause), memberCount+d.countRemainingMembers()
		}
		switch {
		case !isBlocked:
			return nil
		case firstCause == "":
			return object.NewError(object.Conflict, "%d volume members remain on %s", memberCount, address)
		default:
			return object.NewError(object.ShardDamaged, "%d volume members remain on %s; %s", memberCount, address, firstCause)
		}
	})
}

// mayHaveUnknownDisks reports whether n has not reported in this term, or has a directory that it has never opened.
func (n *node) mayHaveUnknownDisks() bool {
	return n.report == nil || slices.ContainsFunc(n.report.Disks, func(d *pb.DiskReport) bool { return d.DiskId == 0 })
}

func (d *disk) countRemainingMembers() int {
	if d.condition == conditionOnline {
		return len(d.volumes) + len(d.staleMembers)
	}
	return len(d.volumes) + d.formerCount
}
