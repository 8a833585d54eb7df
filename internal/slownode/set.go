package slownode

import "github.com/rangestore/rangestore/internal/pb"

// Set is an immutable index of exclusions. A nil Set is empty.
type Set struct {
	byAddress map[string][]*pb.Exclusion
}

// NewSet indexes exclusions.
func NewSet(exclusions []*pb.Exclusion) *Set {
	set := &Set{byAddress: map[string][]*pb.Exclusion{}}
	for _, exclusion := range exclusions {
		set.byAddress[exclusion.Address] = append(set.byAddress[exclusion.Address], exclusion)
	}
	return set
}

// ListExclusions returns the exclusions of the node at address and of its disks.
func (s *Set) ListExclusions(address string) []*pb.Exclusion {
	if s == nil {
		return nil
	}
	return s.byAddress[address]
}

// HasNode reports whether the whole node at address is excluded.
func (s *Set) HasNode(address string) bool { return s.HasDisk(address, 0) }

// HasDisk reports whether a disk, or its node, is excluded.
func (s *Set) HasDisk(address string, diskID uint64) bool {
	return CoversDisk(s.ListExclusions(address), diskID)
}

// CoversDisk reports whether one of a node's exclusions applies to its disk diskID.
func CoversDisk(exclusions []*pb.Exclusion, diskID uint64) bool {
	for _, exclusion := range exclusions {
		if exclusion.DiskId == 0 || exclusion.DiskId == diskID {
			return true
		}
	}
	return false
}
