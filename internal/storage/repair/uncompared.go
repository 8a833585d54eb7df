package repair

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// mayHoldUnknownChunks reports whether the member on diskID may have chunks that even a compared member lacks.
func mayHoldUnknownChunks(record *pb.Volume, diskID uint64) bool {
	return isUnchecked(record, diskID) || slices.Contains(record.UncomparedDiskIds, diskID)
}

// mayBeUncompared is mayHoldUnknownChunks, and true for every disk of a volume that may have been compared before cluster version 4.
// From that version, the latter ends when the commit floor passes chunk, so that a missed deletion withdraws no comparison.
func (w *Worker) mayBeUncompared(record *pb.Volume, diskID uint64, chunk *listedChunk) bool {
	if w.options.Cluster.GetClusterVersion() < clusterversion.Version4 || mayHoldUnknownChunks(record, diskID) {
		return true
	}
	floor, err := w.getCommitFloor()
	return !record.TracksUncomparedDisks && (err != nil || max(chunk.getStartUptime(), record.ReencodingUptimeUs) >= floor.uptime)
}

// isFullComparison reports whether the finished pass has listed every member of the record, and none had known damage.
func (p *rebuildPass) isFullComparison() bool {
	return p.members.present.GetCount() == len(p.record.Members) && len(p.record.FormerMembers) == 0 && !p.hasReadFailure &&
		p.members.unread == 0 && !slices.ContainsFunc(p.members.infos, (*pb.MemberInfo).GetIsDamaged)
}

// hasUncomparedHolder reports whether a member with chunk may have been omitted from the comparisons of the others.
func (p *rebuildPass) hasUncomparedHolder(chunk *listedChunk) bool {
	for slot := range (chunk.present & p.members.present).ListSlots() {
		if p.mayBeUncompared(p.record, p.record.Members[slot].DiskId, chunk) {
			return true
		}
	}
	return false
}

// addUncomparedDisk returns diskIDs with diskID, if the cluster version has pb.Volume.UncomparedDiskIds. The record can show
// that version before this node has received it.
func (r *memberRepair) addUncomparedDisk(diskIDs []uint64, diskID uint64) []uint64 {
	if !r.record.TracksUncomparedDisks && r.options.Cluster.GetClusterVersion() < clusterversion.Version4 || slices.Contains(diskIDs, diskID) {
		return diskIDs
	}
	return append(diskIDs, diskID)
}

// recordUncomparedDisks adds the failed disks to the record before the target can count as complete without them, unless a
// complete member answers and hasOmittedChunk is false. It removes the disks of the recorded members once all of those are equal.
func (r *memberRepair) recordUncomparedDisks(ctx context.Context, hasOmittedChunk bool) (err error) {
	diskIDs := slices.Clone(r.record.UncomparedDiskIds)
	if r.members.failed != 0 && (hasOmittedChunk || !r.hasCompleteMember(ctx)) {
		for slot := range r.members.failed.ListSlots() {
			diskIDs = r.addUncomparedDisk(diskIDs, r.record.Members[slot].DiskId)
		}
	} else if r.members.present.HasSlot(r.slot) && r.members.countEqualInventories(r.members.infos[r.slot]) == len(r.record.Members) {
		diskIDs = slices.DeleteFunc(diskIDs, func(diskID uint64) bool { return findSlot(r.record, diskID) >= 0 })
	}
	if !slices.Equal(diskIDs, r.record.UncomparedDiskIds) {
		r.record, err = r.updateRecord(ctx, r.record, func(updated *pb.Volume) { updated.UncomparedDiskIds = diskIDs })
	}
	return err
}
