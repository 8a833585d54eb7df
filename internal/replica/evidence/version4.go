package evidence

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// addressLists are the witnesses of a boot before the cluster has its first witness set. These rules are those of cluster
// version 4, whose records the previous release reads and writes:
//
//  1. A record names other witnesses only after a majority of the former ones points to them.
//  2. A boot of the previous release does not wait for decommissioned witnesses, so a proof must also hold in every majority of
//     the others. A boot of this release does wait, because they may run on without knowing of their decommission.
type addressLists struct {
	// named are the witnesses that the record names. required holds them, and those that entries point to.
	named    []string
	required [][]string
	// listed are all storage nodes in rank order, or nil before the controller has listed them.
	listed []string
	// removed are the witnesses that any answer before the registration has reported as decommissioned.
	removed []string
}

// adoptAddresses reports whether addresses are the first witnesses that the record names.
func (l *addressLists) adoptAddresses(addresses []string) bool {
	if len(l.named) > 0 || len(addresses) == 0 {
		return false
	}
	l.named = addresses
	l.requireAddresses(addresses)
	return true
}

func (l *addressLists) requireAddresses(addresses []string) {
	if !slices.ContainsFunc(l.required, func(known []string) bool { return slices.Equal(known, addresses) }) {
		l.required = append(l.required, addresses)
	}
}

func (l *addressLists) replaceNamed(addresses []string) {
	l.named, l.required = addresses, [][]string{addresses}
}

// getTarget returns the witnesses that the boot should name, or nil.
func (l *addressLists) getTarget() []string {
	if l.listed != nil || len(l.required) == 0 {
		return l.listed[:min(len(l.listed), witness.MaxCount)]
	}
	return l.required[len(l.required)-1]
}

func (l *addressLists) listGroups() [][]string {
	return append(slices.Clone(l.required), l.getTarget())
}

// listUnreplacedAddresses returns the decommissioned witnesses among the required ones, unless the others are a majority.
func (l *addressLists) listUnreplacedAddresses() []string {
	isListed := func(member *pb.WitnessMember) bool {
		return l.listed == nil || slices.Contains(l.listed, member.Address)
	}
	if quorum := witness.NewAddressQuorum(l.required...); !quorum.IsMet(witness.RuleMajority, isListed) {
		return quorum.ListAbsentAddresses(isListed)
	}
	return nil
}

func (l *addressLists) isConfirmed(named []string, rule witness.Rule, confirmed witness.Answers) bool {
	removedCount := len(slices.DeleteFunc(slices.Clone(named), func(address string) bool { return !slices.Contains(l.removed, address) }))
	mayHaveMissedBoot := removedCount > 0 && removedCount+1 >= rule.GetMinCount(len(named)) || l.canRemainingWitnessesHideBoot(named, confirmed, 1)
	return witness.NewAddressQuorum(named).IsMet(rule, confirmed.HasMember) && !mayHaveMissedBoot
}

func (l *addressLists) hasUninterruptedMajority(named []string, uninterrupted witness.Answers) bool {
	return witness.NewAddressQuorum(named).IsMet(witness.RuleMajority, uninterrupted.HasMember) &&
		!l.canRemainingWitnessesHideBoot(named, uninterrupted, 0)
}

// canRemainingWitnessesHideBoot reports whether a later boot could have had a majority without confirmers, of which restoredCount
// may have forgotten it, because it did not wait for the decommissioned ones.
func (l *addressLists) canRemainingWitnessesHideBoot(named []string, confirmers witness.Answers, restoredCount int) bool {
	remaining := slices.DeleteFunc(slices.Clone(named), func(address string) bool {
		_, hasConfirmed := confirmers[address]
		return hasConfirmed && slices.Contains(l.removed, address)
	})
	confirmerCount := countAnswers(remaining, confirmers) - restoredCount
	return len(remaining) < len(named) &&
		(confirmerCount <= 0 || len(remaining)-confirmerCount >= witness.RuleMajority.GetMinCount(len(remaining)))
}

func countAnswers(addresses []string, answers witness.Answers) int {
	return len(witness.NewAddressQuorum(addresses).ListAddresses(answers.HasMember))
}
