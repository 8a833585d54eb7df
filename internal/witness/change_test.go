package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// fenceModel runs a former tier, which renews its lease and changes its set, beside a recovery that skips it.
// At most one witness is restored or destroyed. Each call reaches a random subset of the witnesses.
type fenceModel struct {
	random *rand.Rand
	// seededBug names a rule to omit.
	seededBug string
	members   []*pb.WitnessMember
	tables    map[string]*Table
	// set and storedFences are in the former tier's system range.
	set                *pb.WitnessSet
	storedFences       []*pb.Mark
	destroyedAddresses []string
	fence              *pb.Mark
	// isRecovered is set once a recovery has accepted its fence.
	isRecovered bool
	changeCount int
}

func cloneTable(table *Table) *Table {
	clone := &Table{ID: table.ID}
	clone.MergeState(table.GetState())
	return clone
}

func newFenceModel(seed uint64, seededBug string) *fenceModel {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &fenceModel{random: random, seededBug: seededBug, members: makeMembers(9, random.IntN(5)), tables: map[string]*Table{}}
	m.set = &pb.WitnessSet{Version: 1, Members: m.chooseMembers()}
	for _, member := range m.members {
		m.tables[member.Address] = &Table{ID: member.Id, set: m.set}
	}
	m.fence = MakeFence([]keys.Span{keys.GetFullSpan(), keys.SpaceObject.GetSpan()}[random.IntN(2)], GetNextRebuildEpoch(0))
	return m
}

func (m *fenceModel) chooseMembers() (members []*pb.WitnessMember) {
	for _, index := range m.random.Perm(len(m.members))[:3+m.random.IntN(3)] {
		members = append(members, m.members[index])
	}
	return members
}

// callTables calls the tables of a random subset of addresses. With prefersUnfenced, those with a fence are behind a partition.
func callTables[R Response](m *fenceModel, addresses []string, prefersUnfenced bool, call func(*Table) R) map[string]R {
	responses, reachProbability := map[string]R{}, 0.5+m.random.Float64()/2
	for _, address := range addresses {
		table := m.tables[address]
		if m.random.Float64() > reachProbability || slices.Contains(m.destroyedAddresses, address) {
			continue
		}
		if prefersUnfenced && len(table.ListMarks()) > 0 {
			// An empty host has taken the address on this side.
			if table = (&Table{ID: 100}); m.seededBug == "empty host as member" {
				table.ID = m.tables[address].ID
			}
		}
		responses[address] = call(table)
	}
	return responses
}

// obtainsUnfencedLease runs one renewal of a new controller.
func (m *fenceModel) obtainsUnfencedLease() bool {
	quorum := NewQuorum(m.set).WithDestroyed(NewQuorum(m.set).ListMembersAt(m.destroyedAddresses))
	grants := callTables(m, quorum.ListAllAddresses(), m.random.IntN(2) == 0, func(table *Table) *pb.TierLease {
		table.AdoptSet(m.set)
		return NewGrantor(&manualClock{}).GrantLease(&pb.TierLeaseRequest{}, table)
	})
	var combiner GrantCombiner
	if m.seededBug != "unstored fences" {
		combiner.AddFences(m.storedFences)
	}
	for _, grant := range grants {
		combiner.AddFences(grant.Fences)
	}
	return quorum.IsMet(RuleServing, CollectAnswers(grants).HasMember) && len(combiner.GetFences()) == 0
}

// changeSet lets a recovery run between any two rounds.
func (m *fenceModel) changeSet() {
	changer := Changer{SystemGeneration: 1, Destroyed: newGroupQuorum(m.members).ListMembersAt(m.destroyedAddresses)}
	if m.seededBug == "change without the old majority" {
		changer.Destroyed = newGroupQuorum(m.members).ListMembersAt(NewQuorum(m.set).ListAllAddresses()[1:])
	}
	changer.Exchange = func(quorum Quorum, request *pb.WitnessExchange) map[string]*pb.WitnessState {
		if m.random.IntN(8) == 0 {
			m.runRecovery()
		}
		if m.seededBug == "unannounced change" && request.NeedsTable {
			request = &pb.WitnessExchange{NeedsTable: true}
		}
		return callTables(m, quorum.ListAllAddresses(), m.random.IntN(4) == 0, func(table *Table) *pb.WitnessState { return table.ExchangeState(request) })
	}
	changer.Commit = func(set *pb.WitnessSet, fences []*pb.Mark) error {
		m.set, m.storedFences = set, deriveFences(slices.Concat(m.storedFences, fences))
		return nil
	}
	if changer.ChangeSet(m.set, m.chooseMembers()) == nil {
		m.changeCount++
	}
}

// runRecovery starts from the set of any witness.
func (m *fenceModel) runRecovery() {
	set, margin := m.tables[m.members[m.random.IntN(len(m.members))].Address].GetSet(), MarginOneRestored
	if m.seededBug == "no margin" {
		margin = MarginNone
	}
	for !m.isRecovered {
		responses := callTables(m, NewQuorum(set).ListAllAddresses(), false, func(table *Table) *pb.WitnessFenceResponse {
			response, _ := table.StoreFences(&pb.FenceRequest{})
			return response
		})
		if newer := FindNewerSet(set, responses); newer != nil && m.seededBug != "ignored newer set" {
			set = newer
			continue
		}
		if ListUnfencedQuorum(set, responses, m.destroyedAddresses, margin) != nil {
			return
		}
		for address := range responses {
			m.tables[address].StoreFences(&pb.FenceRequest{Fences: []*pb.Mark{m.fence}})
		}
		m.isRecovered = true
	}
}

// runSchedule reports whether the former tier obtains a lease without the fence after the recovery.
func (m *fenceModel) runSchedule() bool {
	unreliableAddress := m.set.Members[0].Address
	images, isDestroyed := []*Table{cloneTable(m.tables[unreliableAddress])}, m.random.IntN(4) == 0
	for range 30 {
		switch m.random.IntN(6) {
		case 0, 1:
			m.changeSet()
		case 2:
			m.runRecovery()
		case 3:
			if isDestroyed {
				m.destroyedAddresses = []string{unreliableAddress}
				continue
			}
			images = append(images, m.tables[unreliableAddress])
			m.tables[unreliableAddress] = cloneTable(images[m.random.IntN(len(images))])
		default:
			if m.obtainsUnfencedLease() && m.isRecovered {
				return true
			}
		}
	}
	return false
}

func TestModelCheckRevivesNoReplacedTierAcrossChanges(t *testing.T) {
	for _, seededBug := range []string{"", "no margin", "empty host as member", "unstored fences", "change without the old majority",
		"unannounced change", "ignored newer set"} {
		var seed uint64
		hasViolation, recoveryCount, changeCount := false, 0, 0
		for ; seed < 10_000 && !hasViolation; seed++ {
			m := newFenceModel(seed, seededBug)
			if hasViolation = m.runSchedule(); m.isRecovered {
				recoveryCount, changeCount = recoveryCount+1, changeCount+m.changeCount
			}
		}
		t.Logf("seeded bug %q: %d schedules, %d with a recovery, %d changes in those", seededBug, seed, recoveryCount, changeCount)
		require.Equal(t, seededBug != "", hasViolation, "seeded bug %q, seed %d", seededBug, seed-1)
		require.True(t, hasViolation || min(recoveryCount, changeCount) > 1000)
	}
}

// testWitnesses are tables that a Changer reaches unless they are in downAddresses.
type testWitnesses struct {
	tables        map[string]*Table
	downAddresses []string
	committed     *pb.WitnessSet
}

func newTestWitnesses(members []*pb.WitnessMember, set *pb.WitnessSet) *testWitnesses {
	w := &testWitnesses{tables: map[string]*Table{}, committed: set}
	for _, member := range members {
		w.tables[member.Address] = &Table{ID: member.Id}
	}
	return w
}

func (w *testWitnesses) makeChanger(systemGeneration uint64, destroyedAddresses ...string) Changer {
	return Changer{SystemGeneration: systemGeneration, Destroyed: NewQuorum(w.committed).ListMembersAt(destroyedAddresses),
		Commit: func(set *pb.WitnessSet, _ []*pb.Mark) error { w.committed = set; return nil },
		Exchange: func(quorum Quorum, request *pb.WitnessExchange) map[string]*pb.WitnessState {
			responses := map[string]*pb.WitnessState{}
			for _, address := range quorum.ListAllAddresses() {
				if !slices.Contains(w.downAddresses, address) {
					responses[address] = w.tables[address].ExchangeState(request)
				}
			}
			return responses
		}}
}

func TestChangeCopiesBootsMarksAndFencesToDisjointMembers(t *testing.T) {
	members := makeMembers(6, 0)
	w := newTestWitnesses(members, &pb.WitnessSet{Version: 1, Members: members[:3], ExemptionEpoch: 1})
	span := keys.SpaceObject.GetSpan()
	expected := &pb.WitnessState{Boots: []*pb.BootEntry{{StoreId: 1, Number: 2, BootId: 3}}, Exemptions: []*pb.Exemption{{RangeId: 4, Term: 5}},
		Marks: []*pb.Mark{{StartKey: span.Start, EndKey: span.End, Progress: 5}, MakeFence(span, GetNextRebuildEpoch(0))}}
	w.tables["witness-0"].MergeState(expected)
	w.tables["witness-1"].MergeState(expected)
	require.NoError(t, w.makeChanger(1).ChangeSet(w.committed, members[3:]))
	require.True(t, w.committed.EqualVT(&pb.WitnessSet{Version: 3, Members: members[3:], ExemptionEpoch: 1}), "%v", w.committed)
	for _, member := range members {
		require.Same(t, w.committed, w.tables[member.Address].GetSet())
	}
	for _, member := range members[3:] {
		expected.Stamp = &pb.WitnessStamp{WitnessId: member.Id, Set: w.committed}
		require.True(t, expected.EqualVT(w.tables[member.Address].GetState()), member.Address)
	}
}

func TestChangeNeedsTheOldMajorityUnlessAllAbsentMembersAreDestroyed(t *testing.T) {
	members := makeMembers(5, 3)
	w := newTestWitnesses(members, &pb.WitnessSet{Version: 1, Members: members, ExemptionEpoch: 1})
	w.downAddresses = []string{"witness-0", "witness-1", "witness-2"}
	require.ErrorContains(t, w.makeChanger(1).ChangeSet(w.committed, members[3:]), "witness-0, witness-1, witness-2")
	require.ErrorContains(t, w.makeChanger(1, "witness-0", "witness-1").ChangeSet(w.committed, members[3:]), ": witness-2")
	require.EqualValues(t, 1, w.committed.Version)
	require.NoError(t, w.makeChanger(1, w.downAddresses...).ChangeSet(w.committed, members[3:]))
	require.Equal(t, w.committed.Version, w.committed.MinProofVersion)
	require.Equal(t, w.committed.Version, w.committed.ExemptionEpoch)
}

// The system range is rebuilt from an archive that ends before a change, at each of its commits.
func TestRebuiltSystemRangeContinuesTheChangeThatItHasLost(t *testing.T) {
	for lastCommit := 1; lastCommit <= 2; lastCommit++ {
		t.Run(fmt.Sprint(lastCommit), func(t *testing.T) {
			members := makeMembers(9, 0)
			archived := &pb.WitnessSet{Version: 1, Members: members[:3]}
			w := newTestWitnesses(members, archived)
			former, commitCount := w.makeChanger(1), 0
			former.Commit = func(*pb.WitnessSet, []*pb.Mark) error {
				if commitCount++; commitCount > lastCommit {
					return errors.New("the tier is lost")
				}
				return nil
			}
			_ = former.ChangeSet(archived, members[3:6]) // It fails if the tier is lost first.

			rebuilt := w.makeChanger(GetNextRebuildEpoch(0))
			require.ErrorIs(t, rebuilt.ChangeSet(archived, members[6:]), errNewerSet)
			if IsChanging(w.committed) {
				require.NoError(t, rebuilt.ChangeSet(w.committed, members[6:]))
			}
			require.Equal(t, members[3:6], w.committed.Members)
			require.NoError(t, rebuilt.ChangeSet(w.committed, members[6:]))
			require.Greater(t, w.committed.Version, GetNextRebuildEpoch(0))
		})
	}
}
