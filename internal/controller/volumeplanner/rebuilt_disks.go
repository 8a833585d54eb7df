package volumeplanner

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// isDiskRebuilt reports whether the directory has failed, and no blob of the archive depends on a disk of its node that is not online.
// A directory that does not open may hold any of those.
func (p *Planner) isDiskRebuilt(query *pb.FailedDirectory) (isRebuilt bool, _ error) {
	err := p.checkNode(query.Address, func(n *node) error {
		isFailed := slices.ContainsFunc(n.report.GetDisks(), func(report *pb.DiskReport) bool { return report.IsFailed && report.Path == query.Path })
		isUnread := func(d *disk) bool { return d != nil && d.node == n && d.condition != conditionOnline }
		unread, incompleteCount := volumestate.Disk{Access: volumestate.DiskUnread}, 0
		for _, d := range n.disks {
			if isUnread(d) {
				unread.TaskCount += d.countTasks()
				unread.FormerCount += convertBool(d.hasLostBlobs)
			}
		}
		for _, v := range p.volumes.archiveVolumes {
			unread.MemberCount += convertBool(slices.ContainsFunc(v.disks, isUnread))
			unread.FormerCount += convertBool(slices.ContainsFunc(v.formers, isUnread))
			incompleteCount += convertBool(len(v.disks) > 0 && v.assessState().MayLackChunks)
		}
		isRebuilt = isFailed && volumestate.CheckRelease(unread, incompleteCount) == volumestate.BlockerNone
		return nil
	})
	return isRebuilt, err
}
