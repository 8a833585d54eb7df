package evidence

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// formerWitnesses are those of a store that has missed the first witness set. Most of them can have missed it too, and would
// confirm an image of the store. So a boot that learns of a set is registered only once a majority of them refutes that image:
// each has synced the boot, or has a set. The zero value awaits none.
type formerWitnesses struct {
	groups [][]string
	// answered have answered in this boot, and refuting refute an image. destroyed are those that an operator has named.
	answered, refuting, destroyed []string
}

func loadFormerWitnesses(previous *pb.BootRecord) (f formerWitnesses) {
	if previous.GetWitnessSet() == nil && len(previous.GetWitnessAddresses()) > 0 {
		f.groups = [][]string{previous.WitnessAddresses}
	}
	for _, group := range previous.GetFormerWitnesses() {
		f.groups = append(f.groups, group.Addresses)
	}
	return f
}

// followEntry adds the witnesses of a later boot without a set.
func (f *formerWitnesses) followEntry(stored *pb.BootEntry) {
	isKnown := func(group []string) bool { return slices.Equal(group, stored.WitnessAddresses) }
	if len(f.groups) > 0 && len(stored.WitnessAddresses) > 0 && !slices.ContainsFunc(f.groups, isKnown) {
		f.groups = append(f.groups, stored.WitnessAddresses)
	}
}

func (f *formerWitnesses) countAnswer(address string, answer *pb.BootResponse, hasSyncedBoot bool) {
	if len(f.groups) > 0 && !slices.Contains(f.answered, address) {
		f.answered = append(f.answered, address)
	}
	if len(f.groups) > 0 && (hasSyncedBoot || answer.Stamp.GetSet() != nil) && !slices.Contains(f.refuting, address) {
		f.refuting = append(f.refuting, address)
	}
}

func (f *formerWitnesses) getQuorum() witness.Quorum {
	quorum := witness.NewAddressQuorum(f.groups...)
	return quorum.WithDestroyed(slices.DeleteFunc(quorum.ListMembersAt(f.destroyed), makePresence(f.answered)))
}

func (f *formerWitnesses) encodeGroups() (encoded []*pb.FormerWitnesses) {
	for _, group := range f.groups {
		encoded = append(encoded, &pb.FormerWitnesses{Addresses: group})
	}
	return encoded
}

func makePresence(addresses []string) witness.Presence {
	return func(member *pb.WitnessMember) bool { return slices.Contains(addresses, member.Address) }
}
