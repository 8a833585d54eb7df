package volumestate

import "github.com/rangestore/rangestore/internal/pb"

// MinCopyCount is the lowest number of members with which a replicated volume opens.
const MinCopyCount = 2

// CountMembers returns the number of slots of record that are not vacant.
func CountMembers(record *pb.Volume) (memberCount int) {
	for _, member := range record.Members {
		if member.GetDiskId() != 0 {
			memberCount++
		}
	}
	return memberCount
}

// CountHolders returns a lower bound for the number of disks that have received each quarantined chunk of a volume: the members
// with which it opened. A slot that was filled later may have had no source.
func CountHolders(record *pb.Volume) int {
	switch {
	case record.InitialMemberCount > 0:
		return int(record.InitialMemberCount)
	case record.Code.GetDataCount() == 1:
		return MinCopyCount
	default:
		return len(record.Members)
	}
}
