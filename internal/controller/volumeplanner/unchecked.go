package volumeplanner

import (
	"context"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// adoptUncheckedMembers makes the unchecked members of record those of v, and queues their checks.
func (p *Planner) adoptUncheckedMembers(v *volume, record *pb.Volume) {
	delete(p.uncheckedDisks, v)
	for _, member := range record.UncheckedMembers {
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
			record.UncheckedMembers = slices.DeleteFunc(record.UncheckedMembers, func(listed *pb.VolumeMember) bool { return listed.DiskId == member.diskID })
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

// needsUncheckedMember reports whether the degraded volume v may be waiting for shards that only d has.
func (p *Planner) needsUncheckedMember(v *volume, d *disk) bool {
	_, hasSkippedChunks := p.skippedChunks[v]
	return hasSkippedChunks && v.getSlotsIn(conditionOnline).GetCount() == len(v.disks) && slices.Contains(p.uncheckedDisks[v], d)
}

// countPendingChecks returns the number of unchecked members on the online disks of n whose shards are not copied yet.
func (p *Planner) countPendingChecks(n *node) (pendingCount int) {
	for v, disks := range p.uncheckedDisks {
		for _, d := range disks {
			if _, isCopied := p.keptMembers[memberKey{d.id, v.id}]; d.node == n && d.condition == conditionOnline && !isCopied {
				pendingCount++
			}
		}
	}
	return pendingCount
}

func describeUncheckedMember(v *volume, d *disk) string {
	return fmt.Sprintf("volume %d may lack chunks of its replaced member on %s, because no other member was known to be complete; "+
		"start that node, or decommission it if it will not return", v.id, d.node.address)
}
