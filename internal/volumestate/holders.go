package volumestate

import "github.com/rangestore/rangestore/internal/pb"

// MinCopyCount is the lowest number of members with which a replicated volume opens.
const MinCopyCount = 2

// Membership holds the counts of a volume record.
type Membership struct {
	SlotCount, DataCount int
	// MemberCount is the number of slots that are not vacant.
	MemberCount, FormerCount int
	// InitialMemberCount is MemberCount of the open volume, or 0 if the record lacks it.
	InitialMemberCount int
	// MayBeAdopted means that a volume range has been recovered, so the record may name only the members that were found.
	MayBeAdopted bool
}

// GetMembership returns the counts of record.
func GetMembership(record *pb.Volume) Membership {
	result := Membership{
		SlotCount: len(record.Members), DataCount: int(record.Code.GetDataCount()),
		FormerCount: len(record.FormerMembers), InitialMemberCount: int(record.InitialMemberCount),
	}
	for _, member := range record.Members {
		if member.GetDiskId() != 0 {
			result.MemberCount++
		}
	}
	return result
}

// CountHolders returns a lower bound for the number of disks that have received each quarantined chunk of a volume.
// previousCount is the result for an earlier record in this controller term, or 0.
func CountHolders(record Membership, previousCount int) int {
	switch {
	case record.FormerCount == 0: // By MayFillWithoutSource, every member had a source.
		return max(previousCount, record.MemberCount)
	case previousCount > 0:
		return previousCount
	case record.InitialMemberCount > 0:
		return record.InitialMemberCount
	case record.MayBeAdopted:
		return record.DataCount
	case record.DataCount == 1:
		return MinCopyCount
	default:
		return record.SlotCount
	}
}

// MayFillWithoutSource reports whether a vacant slot of an unreferenced volume may get a member although no other one answers.
// An absent member must be replaced first, or CountHolders would count the empty one.
func MayFillWithoutSource(record Membership) bool {
	return record.FormerCount > 0 || record.MemberCount == 0
}
