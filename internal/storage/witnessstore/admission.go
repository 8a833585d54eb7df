package witnessstore

import (
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// AwaitsAdmission reports whether the controller has yet to add the witness to the set, so that the cluster still depends on the
// former members alone. It is false for a witness that abstains, and stays false once the set has needed no more of this one.
func (s *Store) AwaitsAdmission() bool {
	if s.isAdmitted.Load() {
		return false
	}
	report := &pb.NodeReport{}
	if s.DescribeWitness(report); report.IsWitnessUnavailable {
		return false
	}
	set := s.GetWitnessSet()
	if published := s.options.GetContacts().GetWitnessSet(); witness.IsNewerSet(published, set) {
		set = published
	}
	isComplete := func(members []*pb.WitnessMember) bool {
		return len(members) == witness.MaxCount || slices.ContainsFunc(members, func(member *pb.WitnessMember) bool {
			return member.Address == s.options.Address && member.Id != 0 && member.Id == report.WitnessId
		})
	}
	isAdmitted := isComplete(set.GetMembers()) && (!witness.IsChanging(set) || isComplete(set.NextMembers))
	if version := s.getClusterVersion(); set == nil && version != 0 {
		// Without a set all storage nodes count. Only a new node could be omitted from a first set that is being planned.
		isAdmitted = version < clusterversion.Version5 || s.hadJoinedAtStart
	}
	if isAdmitted {
		s.isAdmitted.Store(true)
	}
	return !isAdmitted
}
