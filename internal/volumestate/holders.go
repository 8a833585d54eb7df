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
