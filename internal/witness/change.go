package witness

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// ExchangeState makes a witness sync the state of the request, and returns its own. It is of cluster version 5.
var ExchangeState = rpc.NewMethod[pb.WitnessExchange, pb.WitnessState](185, rpc.LaneBackground)

var errSystemRangeFenced = errors.New("a recovery has replaced the system range")

// Changer changes the witness set. It does no I/O of its own.
//
// Invariants:
//
//  1. A set is committed in the system range before any witness learns it. A change is never aborted, and a later controller
//     finishes it. So the sets form one sequence.
//  2. Responses count for a quorum only if none has a newer set than the caller; see FindNewerSet.
//  3. A majority of the members has synced the change before their tables are copied. So whatever a majority of them has
//     acknowledged without knowing the change is in the copy, and whatever is acknowledged later is on the next members too.
//  4. The change ends after a majority of the next members has synced the copy.
//  5. If the copy may lack a boot, because one of too few sources may be restored, the set proves no earlier boot current.
//  6. If the copy may lack an exemption, the set begins an exemption epoch, which every range has to log before it relies on the set.
type Changer struct {
	// SystemGeneration is that of the descriptor of the system range.
	SystemGeneration uint64
	Destroyed        Destroyed
	// Exchange calls ExchangeState on the members of quorum, and returns the responses by address.
	Exchange func(quorum Quorum, request *pb.WitnessExchange) map[string]*pb.WitnessState
	// Commit stores set in the system range, with the fences that witnesses have returned.
	Commit func(set *pb.WitnessSet, fences []*pb.Mark) error
}

// errNewerSet follows the commit of a set that the system range had lost.
var errNewerSet = errors.New("the witnesses know a newer set than the system range")

// ChangeSet replaces the members of current by next, or else finishes the change that current is in.
func (c Changer) ChangeSet(current *pb.WitnessSet, next []*pb.WitnessMember) error {
	if !IsChanging(current) {
		// A rebuilt system range may have lost a change, and one that begins must be able to end.
		responses, err := c.runRound(current, &pb.WitnessExchange{}, current.Members, next)
		if err != nil {
			return err
		}
		current = &pb.WitnessSet{Version: c.getNextVersion(current), Members: current.Members, NextMembers: next,
			MinProofVersion: current.MinProofVersion, ExemptionEpoch: current.ExemptionEpoch}
		if err := c.Commit(current, collectFences(responses)); err != nil {
			return err
		}
	}
	stamp := &pb.WitnessStamp{Set: current}
	sources, err := c.runRound(current, &pb.WitnessExchange{State: &pb.WitnessState{Stamp: stamp}, NeedsTable: true}, current.Members)
	if err != nil {
		return err
	}
	copied := mergeStates(sources)
	copied.Stamp = stamp
	if _, err := c.runRound(current, &pb.WitnessExchange{State: copied}, current.NextMembers); err != nil {
		return err
	}
	final := &pb.WitnessSet{Version: c.getNextVersion(current), Members: current.NextMembers, MinProofVersion: current.MinProofVersion,
		ExemptionEpoch: current.ExemptionEpoch}
	if final.ExemptionEpoch == 0 || !newGroupQuorum(current.Members).HasEveryExemption(CollectAnswers(sources).HasMember) {
		final.ExemptionEpoch = final.Version
	}
	if !isCopyProven(current.Members, sources, copied.Boots) {
		final.MinProofVersion = final.Version
	}
	// A serving quorum of the new set may have no witness with the copy.
	if err := c.Commit(final, collectFences(sources)); err != nil {
		return err
	}
	// Lease requests repeat this, but reach no former member.
	c.Exchange(NewQuorum(current), &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: final}}})
	return nil
}

// getNextVersion exceeds every version that a former system range can have committed.
func (c Changer) getNextVersion(set *pb.WitnessSet) uint64 {
	return max(set.Version, GetRebuildEpoch(c.SystemGeneration)) + 1
}

// runRound fails unless a majority of each group answers, and none knows a newer set than known or a fence of the system range.
func (c Changer) runRound(known *pb.WitnessSet, request *pb.WitnessExchange, groups ...[]*pb.WitnessMember) (map[string]*pb.WitnessState, error) {
	quorum := newGroupQuorum(groups...).WithDestroyed(c.Destroyed)
	responses := c.Exchange(quorum, request)
	fences, answers := collectFences(responses), CollectAnswers(responses)
	if c.SystemGeneration < findFenceEpoch(fences, keys.MakeSystemKey()) {
		return nil, errSystemRangeFenced
	}
	if newer := FindNewerSet(known, responses); newer != nil {
		return nil, errors.Join(errNewerSet, c.Commit(newer, fences))
	}
	if !quorum.IsMet(RuleMajority, answers.HasMember) {
		return nil, fmt.Errorf("no majority of the witnesses answers; these are absent or have lost their state: %s",
			strings.Join(quorum.ListAbsentAddresses(answers.HasMember), ", "))
	}
	return responses, nil
}

func collectFences(states map[string]*pb.WitnessState) []*pb.Mark {
	var marks []*pb.Mark
	for _, state := range states {
		marks = append(marks, state.Marks...)
	}
	return deriveFences(marks)
}

// mergeStates omits which boot each entry has replaced, because that holds for one witness only.
func mergeStates(states map[string]*pb.WitnessState) *pb.WitnessState {
	var table Table
	for _, address := range slices.Sorted(maps.Keys(states)) {
		table.MergeState(states[address])
	}
	merged := table.GetState()
	for index, entry := range merged.Boots {
		merged.Boots[index] = &pb.BootEntry{StoreId: entry.StoreId, Number: entry.Number, BootId: entry.BootId}
	}
	return merged
}

// isCopyProven reports whether boots has the last boot that has voted of each store, although one source may be restored.
// An entry that no majority holds may be that of an unregistered copy of the store, and hide a lower number that has voted.
func isCopyProven(members []*pb.WitnessMember, sources map[string]*pb.WitnessState, boots []*pb.BootEntry) bool {
	quorum, answers := newGroupQuorum(members), CollectAnswers(sources)
	isVersion4 := slices.ContainsFunc(members, func(member *pb.WitnessMember) bool { return member.Id == 0 })
	if isVersion4 || !quorum.IsMet(RuleShutdownProof, answers.HasMember) {
		return false
	}
	return !slices.ContainsFunc(boots, func(latest *pb.BootEntry) bool {
		return !quorum.IsMet(RuleMajority, func(member *pb.WitnessMember) bool {
			return answers.HasMember(member) && slices.ContainsFunc(sources[member.Address].Boots, func(entry *pb.BootEntry) bool {
				return entry.BootId == latest.BootId
			})
		})
	})
}
