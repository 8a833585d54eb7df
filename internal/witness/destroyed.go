package witness

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// Destroyed holds the members that an operator has named as destroyed. The operator names addresses, which later members can
// reuse, so a statement is resolved to members once, when it is made.
type Destroyed []*pb.WitnessMember

// HasMember is a Presence. It is false for a member with another state at the same address.
func (d Destroyed) HasMember(member *pb.WitnessMember) bool {
	return slices.ContainsFunc(d, func(named *pb.WitnessMember) bool {
		return named.Address == member.Address && (member.Id == 0 || member.Id == named.Id)
	})
}

// ListAddresses returns the sorted addresses of the members.
func (d Destroyed) ListAddresses() []string { return newGroupQuorum(d).ListAllAddresses() }

// ListMembersAt returns the members at addresses. During a change, an address can have a member and then its successor.
func (q Quorum) ListMembersAt(addresses []string) []*pb.WitnessMember {
	return slices.DeleteFunc(slices.Concat(q.groups...), func(member *pb.WitnessMember) bool { return !slices.Contains(addresses, member.Address) })
}
