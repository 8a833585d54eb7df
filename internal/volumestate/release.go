package volumestate

import "github.com/rangestore/rangestore/internal/slotset"

// DiskAccess is how much the controller can know of the content of a disk.
type DiskAccess uint8

// The values of DiskAccess.
const (
	// DiskUnread has failed, or its node is silent. It may hold any member.
	DiskUnread DiskAccess = iota
	// DiskInspecting is about to be listed.
	DiskInspecting
	// DiskInspected is online, and its members have been listed in its current boot.
	DiskInspected
	// DiskRemoved is not in its node, all of whose directories work.
	DiskRemoved
)

// Disk is a disk that is to be drained, or whose node is to be decommissioned.
type Disk struct {
	Access DiskAccess
	// MemberCount and FormerCount are the numbers of volumes that have the disk as a member and as a former member.
	MemberCount, FormerCount int
	// StaleCount is the number of its member files that are to be checked and deleted.
	StaleCount int
	// TaskCount is the number of running tasks that may put the disk into a record.
	TaskCount int
}

// Blocker is the reason for which a disk may not be released.
type Blocker uint8

// The values of Blocker.
const (
	BlockerNone Blocker = iota
	// BlockerMembers lasts until the members have moved.
	BlockerMembers
	// BlockerFormerMembers lasts until a scan has verified their successors.
	BlockerFormerMembers
	// BlockerCleanup lasts until the disk has been listed, and its stale members have been deleted.
	BlockerCleanup
	// BlockerIncompleteVolumes lasts while any volume may lack chunks.
	BlockerIncompleteVolumes
)

// CheckRelease returns BlockerNone if no referenced chunk depends on d, so that it may be erased. incompleteVolumeCount is
// the number of volumes in the cluster with Assessment.MayLackChunks.
func CheckRelease(d Disk, incompleteVolumeCount int) Blocker {
	switch {
	case d.MemberCount > 0 || d.TaskCount > 0:
		return BlockerMembers
	case d.FormerCount > 0:
		return BlockerFormerMembers
	case d.Access == DiskInspecting, d.Access == DiskInspected && d.StaleCount > 0:
		return BlockerCleanup
	case d.Access == DiskUnread && incompleteVolumeCount > 0:
		return BlockerIncompleteVolumes
	default:
		return BlockerNone
	}
}

// MayStopMembers reports whether the members in slots may stop for a while. A volume that needs requiredCount members, and
// dataCount for a read, would lack at most one, or would lack only those and keep a spare member.
func (a Assessment) MayStopMembers(slots slotset.Set, requiredCount, dataCount int) bool {
	remainingCount := (a.Usable &^ slots).GetCount()
	return remainingCount >= requiredCount-1 || remainingCount >= requiredCount-slots.GetCount() && remainingCount > dataCount
}

// MayStopFormerMembers reports whether the volume can do without its former members for a while.
func (a Assessment) MayStopFormerMembers() bool { return !a.NeedsFormerMembers }
