package witness

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// Rule says which members of a group are a quorum. TestQuorumIntersections checks the intersections that each one promises.
type Rule uint8

const (
	// RuleServing grants the tier lease and stores an exemption: half, or at least 2 members and all that are outside one failure domain.
	// Two such quorums can be disjoint, so a recovery fences a member of each; see ListUnfencedQuorum.
	RuleServing Rule = iota
	// RuleHalf shares a member with every majority.
	RuleHalf
	// RuleMajority registers a boot, resumes a range, takes an epoch and changes the set.
	RuleMajority
	// RuleMarkProof shares two members with every majority, so that one may be restored. A group of one has no such margin.
	RuleMarkProof
	// RuleShutdownProof shares two members with every half. A group of one or two has no such margin.
	RuleShutdownProof
)

// minOutsideCount is how many members RuleServing needs without one failure domain.
const minOutsideCount = 2

// GetMinCount returns how many of memberCount members satisfy the rule in any failure domains.
func (r Rule) GetMinCount(memberCount int) int {
	switch r {
	case RuleServing, RuleHalf:
		return (memberCount + 1) / 2
	case RuleMajority:
		return min(memberCount, memberCount/2+1)
	case RuleMarkProof:
		return min(memberCount, (memberCount+1)/2+1)
	case RuleShutdownProof:
		return min(memberCount, memberCount/2+2)
	default:
		panic("unknown quorum rule")
	}
}

// Presence reports whether a member has answered, or does whatever else is being counted.
type Presence func(*pb.WitnessMember) bool

// Answers holds the witness ID of each address that has answered.
type Answers map[string]uint64

// HasMember is a Presence. It is false for an answer from another state at the member's address.
func (a Answers) HasMember(member *pb.WitnessMember) bool {
	id, hasAnswered := a[member.Address]
	return hasAnswered && (member.Id == 0 || member.Id == id)
}

// Quorum is the groups of witnesses in each of which a rule must hold. It is immutable.
type Quorum struct {
	groups    [][]*pb.WitnessMember
	destroyed Destroyed
}

// NewQuorum returns the Quorum of set: its members and, during a change, its next members.
func NewQuorum(set *pb.WitnessSet) Quorum {
	return newGroupQuorum(set.GetMembers(), set.GetNextMembers())
}

func newGroupQuorum(groups ...[]*pb.WitnessMember) Quorum { return Quorum{groups: groups} }

// WithDestroyed returns q with the members that an operator has named as destroyed. They never answer from their states again.
// So all other members of a group share one with every quorum that can still form, and satisfy every rule but the proofs.
func (q Quorum) WithDestroyed(destroyed Destroyed) Quorum {
	q.destroyed = destroyed
	return q
}

// IsMet reports whether the present members satisfy rule in every group.
func (q Quorum) IsMet(rule Rule, isPresent Presence) bool {
	return !slices.ContainsFunc(q.groups, func(group []*pb.WitnessMember) bool {
		return !q.isMetInGroup(group, rule, isPresent)
	})
}

func (q Quorum) isMetInGroup(group []*pb.WitnessMember, rule Rule, isPresent Presence) bool {
	absent := slices.DeleteFunc(slices.Clone(group), isPresent)
	presentCount := len(group) - len(absent)
	switch {
	case presentCount >= rule.GetMinCount(len(group)):
		return true
	case rule == RuleMarkProof || rule == RuleShutdownProof:
		return false
	case rule == RuleServing && presentCount >= minOutsideCount && isOneFailureDomain(absent):
		return true
	default:
		return len(slices.DeleteFunc(absent, q.destroyed.HasMember)) == 0
	}
}

// CountToleratedFailures returns how many of the present members may fail, in any failure domains, while rule holds.
func (q Quorum) CountToleratedFailures(rule Rule, isPresent Presence) int {
	toleratedCount := len(q.ListAllAddresses())
	for _, group := range q.groups {
		if len(group) > 0 {
			toleratedCount = min(toleratedCount, len(newGroupQuorum(group).ListAddresses(isPresent))-rule.GetMinCount(len(group)))
		}
	}
	return max(0, toleratedCount)
}

func isOneFailureDomain(members []*pb.WitnessMember) bool {
	return !slices.ContainsFunc(members, func(member *pb.WitnessMember) bool {
		return member.FailureDomain == "" || member.FailureDomain != members[0].FailureDomain
	})
}

// Margin is how many present members may forget their answer, by being restored from an image.
type Margin uint8

// The margins.
const (
	MarginNone Margin = iota
	MarginOneRestored
)

// ListAbsentQuorum returns the absent members of a group in which they satisfy rule together with the margin, or nil.
// Destroyed members are not absent. A group without absent members needs no margin, because no answer could add one.
func (q Quorum) ListAbsentQuorum(rule Rule, isPresent Presence, margin Margin) []string {
	isAbsent := func(member *pb.WitnessMember) bool { return !isPresent(member) && !q.destroyed.HasMember(member) }
	for _, group := range q.groups {
		isMetWith := func(restored *pb.WitnessMember) bool {
			return q.isMetInGroup(group, rule, func(member *pb.WitnessMember) bool { return member == restored || isAbsent(member) })
		}
		addresses := newGroupQuorum(group).ListAddresses(isAbsent)
		if len(addresses) > 0 && (isMetWith(nil) || margin == MarginOneRestored && slices.ContainsFunc(group, isMetWith)) {
			return addresses
		}
	}
	return nil
}

// ListAddresses returns the sorted addresses of the members for which isSelected is true.
func (q Quorum) ListAddresses(isSelected Presence) (addresses []string) {
	for _, member := range slices.Concat(q.groups...) {
		if isSelected(member) {
			addresses = append(addresses, member.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// ListAllAddresses returns the sorted addresses of all members.
func (q Quorum) ListAllAddresses() []string {
	return q.ListAddresses(func(*pb.WitnessMember) bool { return true })
}

// ListAbsentAddresses returns the sorted addresses of the members that are neither present nor destroyed.
func (q Quorum) ListAbsentAddresses(isPresent Presence) []string {
	return q.ListAddresses(func(member *pb.WitnessMember) bool { return !isPresent(member) && !q.destroyed.HasMember(member) })
}
