package volumeplanner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// adoptUncheckedMembers makes the unchecked members and uncompared disks of record those of v, and queues the members' checks.
func (p *Planner) adoptUncheckedMembers(v *volume, record *pb.Volume) {
	delete(p.uncheckedDisks, v)
	if p.uncomparedDiskIDs[v] = slices.Clone(record.UncomparedDiskIds); len(record.UncomparedDiskIds) == 0 {
		delete(p.uncomparedDiskIDs, v)
	}
	for _, member := range record.FormerMembers {
		d := p.getOrAddDisk(member.DiskId, member.Address)
		p.uncheckedDisks[v] = append(p.uncheckedDisks[v], d)
		p.addStaleMember(d, v.id)
	}
}

// startRelease removes an unchecked member whose disk cannot return from the record of v.
func (p *Planner) startRelease(v *volume, member staleMember) {
	v.isBusy = true
	id := v.id
	p.startTask(func(ctx context.Context) func() {
		record, err := p.records.GetVolume(ctx, id)
		if err == nil {
			record.Generation++
			record.FormerMembers = slices.DeleteFunc(record.FormerMembers, func(listed *pb.VolumeMember) bool { return listed.DiskId == member.diskID })
			err = p.records.PutVolume(ctx, record)
		}
		return func() {
			if v.isBusy = false; err == nil {
				p.logger.Info("replaced volume member cannot be checked any more", "volume_id", id, "disk_id", member.diskID)
				p.applyRecord(record)
			}
			member.dueAt = p.now + staleMemberDelay
			p.staleMembers = append(p.staleMembers, member)
			p.evaluateVolume(v)
		}
	})
}

// mayLackReferencedChunks is false if every member of v is known to have the chunks of all stored versions and parts.
func (p *Planner) mayLackReferencedChunks(v *volume) bool {
	return p.countCompleteMembers(v) < len(v.disks)
}

// mayLackSources is false if the online members of v are known to suffice for every referenced chunk, and for a tombstone.
func (p *Planner) mayLackSources(v *volume) bool {
	return len(v.disks) > 0 && p.countCompleteMembers(v) < int(v.dataCount)
}

func (p *Planner) countCompleteMembers(v *volume) int {
	return (v.getUsableSlots() | p.skippedChunks[v].unreferencedSlots&v.getSlotsIn(conditionOnline)).GetCount()
}

// countPendingChecks returns the number of replaced members on n that may have the last copy of a chunk. An unchecked member
// that cannot be read is given up only after its volume is complete without it.
func (p *Planner) countPendingChecks(n *node) (pendingCount int) {
	for key := range p.isStale {
		d, v := p.disks[key.diskID], p.volumes[key.volumeID]
		if d.node != n || v == nil || !d.mayStillExist() {
			continue
		}
		_, isNeeded := p.keptMembers[key]
		if slices.Contains(p.uncheckedDisks[v], d) {
			isNeeded = isNeeded || d.condition == conditionOnline || p.mayLackReferencedChunks(v)
		}
		pendingCount += convertBool(isNeeded || p.mayNeedFormerMembers(v))
	}
	return pendingCount
}

// mayNeedFormerMembers reports whether a former member of v may have the last copy of a referenced chunk.
func (p *Planner) mayNeedFormerMembers(v *volume) bool {
	skipped := p.skippedChunks[v]
	return skipped.slots != skipped.unreferencedSlots || p.mayLackSources(v)
}

// describeUnknownMembers returns why a disk of n that may hold unknown former members must be kept, or "". No record lists such
// members, so any sealed volume may have one.
func (p *Planner) describeUnknownMembers(n *node) string {
	if cause := cmp.Or(p.describeUncomparedDisk(n), p.describeUntrackedRebuild(n)); cause != "" {
		return cause
	}
	if p.degradedCount == 0 || n.report != nil && !slices.ContainsFunc(n.disks, (*disk).mayHoldUnknownMembers) {
		return ""
	}
	var first *volume
	for _, v := range p.volumes {
		if v.isDegraded && v.isSealed && (first == nil || v.id < first.id) && p.mayNeedFormerMembers(v) {
			first = v
		}
	}
	if first == nil {
		return ""
	}
	remedy := "start that node with the disk, or with an empty directory to discard it"
	offline := first.getOfflineSlots() & first.selectSlots(func(d *disk) bool { return d != nil && !d.isPermanentlyLost() })
	if slots := slices.Collect(offline.ListSlots()); len(slots) > 0 {
		remedy = fmt.Sprintf("start storage node %s, which has a member of the volume; failing that, "+
			"start %s with the disk, or with an empty directory to discard it", first.disks[slots[0]].node.address, n.address)
	}
	return fmt.Sprintf("volume %d may lack chunks, and an unread disk of %s may hold their last copy; %s", first.id, n.address, remedy)
}

// describeUncomparedDisk returns why a failed disk of n must be kept although its volumes may count as complete, or "".
func (p *Planner) describeUncomparedDisk(n *node) string {
	if !n.hasFailedDisk {
		return ""
	}
	// A directory that has not opened reports a random ID, so it may hold any disk that this term does not know.
	mayHoldUnknownDisk := n.report == nil ||
		slices.ContainsFunc(n.disks, func(d *disk) bool { return d.report.GetIsFailed() && d.inspection == inspectionPending })
	mayBeFailedDisk := func(diskID uint64) bool {
		d := p.disks[diskID]
		return d == nil && mayHoldUnknownDisk || d != nil && d.node == n && (d.condition == conditionLost || n.report == nil)
	}
	var first *volume
	for v, diskIDs := range p.uncomparedDiskIDs {
		// An acknowledged chunk reached minCopyCount disks, so comparisons that omitted fewer included one of them.
		if len(diskIDs) >= minCopyCount && len(v.disks) > 0 && (first == nil || v.id < first.id) && slices.ContainsFunc(diskIDs, mayBeFailedDisk) {
			first = v
		}
	}
	if first == nil {
		return ""
	}
	remedy := fmt.Sprintf("start %s with the disk, or run `rangestore verify` and then start it with an empty directory to discard the disk", n.address)
	for _, d := range p.uncheckedDisks[first] {
		if d.node.condition != conditionOnline && !d.isPermanentlyLost() {
			remedy = fmt.Sprintf("start storage node %s, which has a member of the volume; failing that, %s", d.node.address, remedy)
			break
		}
	}
	return fmt.Sprintf("volume %d was rebuilt from members that may be old disk images, and an unread disk of %s may hold the last copy of a chunk; %s",
		first.id, n.address, remedy)
}

// describeUntrackedRebuild is describeUncomparedDisk for rebuilds before cluster version 4, which record no uncompared disks. One that
// left an unchecked member may also have omitted any failed disk. That member is the only evidence, so its node is kept too.
func (p *Planner) describeUntrackedRebuild(n *node) (cause string) {
	failedNodes := filterNodes(p.nodeList, func(other *node) bool {
		return other.hasFailedDisk && other.state != pb.NodeState_NODE_STATE_DECOMMISSIONED &&
			(other.report == nil || slices.ContainsFunc(other.disks, (*disk).mayHoldUnknownMembers))
	})
	var first *volume
	for _, failed := range failedNodes {
		for v, disks := range p.uncheckedDisks {
			for _, d := range disks {
				isUntracked := len(v.disks) > 0 && !slices.Contains(v.disks, d) && !slices.Contains(p.uncomparedDiskIDs[v], d.id)
				if !isUntracked || d.node == failed || n != failed && n != d.node || first != nil && first.id <= v.id {
					continue
				}
				first = v
				cause = fmt.Sprintf("volume %d was rebuilt from members that may be old disk images, and an unread disk of %s may hold the last copy "+
					"of a chunk; start storage node %s, which has a member of the volume; failing that, start %s with the disk, "+
					"or run `rangestore verify` and then start it with an empty directory to discard the disk",
					v.id, failed.address, d.node.address, failed.address)
			}
		}
	}
	return cause
}

func describeUncheckedMember(v *volume, d *disk) string {
	return fmt.Sprintf("volume %d may lack chunks of its replaced member on %s, because no other member was known to be complete; "+
		"start that node, or decommission it if it will not return", v.id, d.node.address)
}
