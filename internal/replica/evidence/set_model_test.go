package evidence

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const modelNodeCount = 9

// setHistory is the part of a bootModel that has a witness set.
type setHistory struct {
	// set is the one that the system range has committed.
	set *pb.WitnessSet
	// seededBug names a rule to omit.
	seededBug   string
	changeCount int
}

// newSetModel has modelNodeCount storage nodes. The first memberCount are the witnesses, by a change from cluster version 4.
func newSetModel(memberCount int, seededBug string) *bootModel {
	m := newBootModel(memberCount)
	m.set, m.seededBug = &pb.WitnessSet{}, seededBug
	for _, address := range m.addresses {
		m.set.Members = append(m.set.Members, &pb.WitnessMember{Address: address})
	}
	for index := memberCount; index < modelNodeCount; index++ {
		address := fmt.Sprint("witness-", index)
		m.addresses, m.tables[address] = append(m.addresses, address), &witness.Table{}
	}
	for index, address := range m.addresses {
		m.tables[address].ID = uint64(index + 1)
	}
	if err := m.changeSet(m.addresses[:memberCount], func() []string { return m.addresses }); err != nil {
		panic(err)
	}
	m.runBoot(modelBoot{set: m.set, rounds: repeatRounds(m.addresses), canRecover: true, isClosed: true})
	return m
}

func (m *bootModel) applySeededBug(address string, stamp *pb.WitnessStamp) {
	switch m.seededBug {
	case "ignored newer set":
		stamp.Set = nil
	case "empty host as member":
		stamp.WitnessId = uint64(slices.Index(m.addresses, address) + 1)
	}
}

// changeSet calls listReachable before each round.
func (m *bootModel) changeSet(nextAddresses []string, listReachable func() []string) error {
	var next []*pb.WitnessMember
	for _, address := range nextAddresses {
		next = append(next, &pb.WitnessMember{Address: address, Id: m.tables[address].ID})
	}
	changer := witness.Changer{Destroyed: witness.NewQuorum(&pb.WitnessSet{Members: m.set.Members,
		NextMembers: slices.Concat(m.set.NextMembers, next)}).ListMembersAt(m.destroyed)}
	changer.Exchange = func(quorum witness.Quorum, request *pb.WitnessExchange) map[string]*pb.WitnessState {
		reachable, responses := listReachable(), map[string]*pb.WitnessState{}
		if request = request.CloneVT(); m.seededBug == "no copy" && request.State != nil {
			request.State.Boots = nil
		} else if m.seededBug == "unannounced change" && request.State != nil {
			request.State.Stamp = nil
		}
		for _, address := range quorum.ListAllAddresses() {
			if slices.Contains(reachable, address) && !slices.Contains(m.destroyed, address) {
				responses[address] = m.tables[address].ExchangeState(request)
			}
		}
		return responses
	}
	changer.Commit = func(set *pb.WitnessSet, _ []*pb.Mark) error {
		if m.set = set; m.seededBug == "every copy proves" {
			set.MinProofVersion = 0
		}
		return nil
	}
	err := changer.ChangeSet(m.set, next)
	if err == nil {
		m.changeCount++
	}
	return err
}

// setSchedule restores any earlier image of the disk, and of one witness, at any time. The operator's statements are true.
type setSchedule struct {
	*bootModel
	random        *rand.Rand
	images        []modelDisk
	witnessImages []*witness.Table
}

// chooseReachable is all nodes, a random subset, or those that have missed the last boot with the unreliable witness.
func (s *setSchedule) chooseReachable() []string {
	mode, probability := s.random.IntN(4), 0.4+s.random.Float64()/2
	var lastNumber uint64
	getNumber := func(address string) uint64 { return append(s.tables[address].ListBoots(), nil)[0].GetNumber() }
	for _, address := range s.addresses {
		lastNumber = max(lastNumber, getNumber(address))
	}
	return slices.DeleteFunc(slices.Clone(s.addresses), func(address string) bool {
		return mode == 1 && getNumber(address) == lastNumber && address != s.addresses[0] || mode > 1 && s.random.Float64() > probability
	})
}

func (s *setSchedule) runRandomBoot() {
	boot := modelBoot{hostIndex: s.random.IntN(2), canRecover: s.random.IntN(2) == 0, isClosed: s.random.IntN(4) > 0}
	if s.random.IntN(4) == 0 {
		s.marks[boot.hostIndex] = Mark{}
	}
	if s.disk.lastWriteID == s.lastWriteID && s.random.IntN(4) == 0 {
		boot.override = Override{IsConfirmed: true, SkipsAbsentWitnesses: s.random.IntN(2) == 0, DestroyedAddresses: slices.Clone(s.destroyed)}
	}
	// A store that recovers, or that an operator has confirmed, has heard from its peers.
	if boot.canRecover || boot.override.IsConfirmed || s.random.IntN(4) == 0 {
		boot.set = s.set
	}
	boot.rounds = slices.Repeat([][]string{s.chooseReachable()}, 6)
	if s.random.IntN(6) == 0 {
		boot.rounds = [][]string{s.addresses, {s.addresses[s.random.IntN(modelNodeCount)]}}
	}
	// An empty host may take an address during the boot, while its witness is behind a partition.
	address := s.addresses[s.random.IntN(modelNodeCount)]
	if partitioned := s.tables[address]; s.random.IntN(3) == 0 {
		s.tables[address] = &witness.Table{ID: 100}
		defer func() { s.tables[address] = partitioned }()
	}
	s.runBoot(boot)
	s.images = append(s.images, s.disk)
}

func (s *setSchedule) runRandomChange() {
	var next []string
	order := s.random.Perm(modelNodeCount)
	if s.random.IntN(2) == 0 {
		order = []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
	}
	for _, index := range order[:3+s.random.IntN(4)] {
		next = append(next, s.addresses[index])
	}
	reachable := s.chooseReachable()
	_ = s.changeSet(next, func() []string { // A later change finishes one that has failed.
		if s.random.IntN(8) == 0 {
			s.runRandomBoot()
		}
		return reachable
	})
}

// runSteps takes images, lets boots and changes outdate them, and then starts an image.
func (s *setSchedule) runSteps() {
	unreliable := s.addresses[0]
	restoreWitness := func() {
		s.tables[unreliable] = reloadTable(s.witnessImages[max(0, len(s.witnessImages)-1-s.random.IntN(4)/3)])
	}
	restartOrDestroyWitness := func() {
		address := s.addresses[s.random.IntN(modelNodeCount)]
		if s.tables[address] = reloadTable(s.tables[address]); s.random.IntN(4) == 0 {
			s.destroyed = append(s.destroyed, address)
		}
	}
	for range 3 {
		s.runBoot(modelBoot{hostIndex: s.random.IntN(2), set: s.set, rounds: repeatRounds(s.addresses), canRecover: true, isClosed: true})
		s.images, s.witnessImages = append(s.images, s.disk), append(s.witnessImages, reloadTable(s.tables[unreliable]))
		image := s.disk
		for _, step := range []func(){s.runRandomChange, s.runRandomBoot, restartOrDestroyWitness, s.runRandomBoot, restoreWitness,
			s.runRandomChange, s.runRandomChange, restoreWitness} {
			if s.random.IntN(2) == 0 {
				step()
			}
		}
		for s.disk = image; ; s.disk = s.images[max(0, len(s.images)-1-s.random.IntN(4))] {
			if s.runRandomBoot(); s.random.IntN(2) == 0 {
				break
			}
		}
	}
}

// No image passes for the current disk across changes of the set, which may be interrupted and may overlap with boots.
func TestModelCheckProvesNoImageAcrossChangesOfTheSet(t *testing.T) {
	for _, seededBug := range []string{"", "no copy", "unannounced change", "ignored newer set", "every copy proves",
		"empty host as member"} {
		t.Run(seededBug, func(t *testing.T) {
			t.Parallel()
			var seed uint64
			hasViolation, provenCount, changeCount := false, 0, 0
			for ; seed < 2**scheduleCount && !hasViolation; seed++ {
				s := &setSchedule{bootModel: newSetModel(3+int(seed%4), seededBug), random: rand.New(rand.NewPCG(seed, 0))}
				s.runSteps()
				hasViolation, provenCount, changeCount = s.hasLostWrite, provenCount+s.provenCount, changeCount+s.changeCount-1
			}
			t.Logf("%d schedules, %d rounds of proven boots, %d changes", seed, provenCount, changeCount)
			require.Equal(t, seededBug != "", hasViolation, "seed %d", seed-1)
			require.Positive(t, min(provenCount, changeCount))
		})
	}
}

// Three of five witnesses are partitioned and keep running. The others cannot remove them, so a boot on another host does not vote.
func TestWitnessesBehindAPartitionStayInTheSetAndProveNoImage(t *testing.T) {
	m := newSetModel(5, "")
	image, remaining := m.disk, m.addresses[3:]
	require.Error(t, m.changeSet(remaining[:3], func() []string { return remaining }))
	m.runBoot(modelBoot{hostIndex: 1, set: m.set, rounds: repeatRounds(remaining), canRecover: true})
	require.Equal(t, image.lastWriteID, m.lastWriteID)

	// With one of them, the change succeeds. That one then points the image to the later boot.
	require.NoError(t, m.changeSet(remaining[:3], func() []string { return m.addresses[2:] }))
	m.runBoot(modelBoot{hostIndex: 1, set: m.set, rounds: repeatRounds(remaining), canRecover: true})
	require.Greater(t, m.lastWriteID, image.lastWriteID)
	m.disk = image
	m.runBoot(modelBoot{rounds: repeatRounds(m.addresses[:3])})
	require.False(t, m.hasLostWrite)
}

// The image finds a majority of its set that hides the change. Had it voted there, the newer disk would still be proven.
func TestImageWithAnOutdatedSetRegistersAtTheSetOfItsPeers(t *testing.T) {
	for _, hasPeers := range []bool{true, false} {
		m := newSetModel(3, "")
		image, witnessImage := m.disk, reloadTable(m.tables[m.addresses[0]])
		require.NoError(t, m.changeSet(m.addresses[3:6], func() []string { return slices.Concat(m.addresses[:2], m.addresses[3:]) }))
		m.runBoot(modelBoot{set: m.set, rounds: repeatRounds(m.addresses[3:]), canRecover: true, isClosed: true})
		newer := m.disk
		m.disk, m.tables[m.addresses[0]] = image, witnessImage
		boot := modelBoot{hostIndex: 1, rounds: repeatRounds([]string{m.addresses[0], m.addresses[2]})}
		m.runBoot(boot)
		require.Same(t, image.record, m.disk.record, "the image takes no number before it has recovered")
		if boot.canRecover = true; hasPeers {
			boot.set = m.set
		}
		m.runBoot(boot)
		m.disk = newer
		m.runBoot(modelBoot{rounds: repeatRounds(m.addresses)})
		require.Equal(t, !hasPeers, m.hasLostWrite, "hasPeers=%t", hasPeers)
	}
}

func TestStoppedStoreIsProvenAfterAllItsWitnessesWereReplaced(t *testing.T) {
	m := newSetModel(4, "")
	for first := 1; first <= 4; first++ {
		require.NoError(t, m.changeSet(m.addresses[first:first+4], func() []string { return m.addresses }))
	}
	m.marks, m.provenCount = [2]Mark{}, 0
	m.runBoot(modelBoot{set: m.set, rounds: repeatRounds(m.addresses[4:])})
	require.Positive(t, m.provenCount)
}

func TestWitnessWithAnotherStateStaysDestroyedUntilItIsAMember(t *testing.T) {
	tracker := NewTracker(Start{StoreID: 1, BootID: 1, IsFormatted: true})
	former, successor := &pb.WitnessMember{Address: "erased", Id: 1}, &pb.WitnessMember{Address: "erased", Id: 2}
	tracker.ApplyOverride(Override{DestroyedAddresses: []string{"erased"}})
	for index, set := range []*pb.WitnessSet{{Members: []*pb.WitnessMember{former}},
		{Members: []*pb.WitnessMember{former}, NextMembers: []*pb.WitnessMember{successor}}, {Members: []*pb.WitnessMember{successor}}} {
		set.Version = uint64(index + 1)
		tracker.AdoptSet(set)
		_, round := tracker.PlanRound(Progress{})
		tracker.RecordAnswers(round, map[string]*pb.BootResponse{"erased": {Entry: round.Entry, Stamp: &pb.WitnessStamp{WitnessId: 2}}})
		require.Equal(t, set.Members[0] == former, tracker.GetVerdict().Destroyed.HasMember(former))
	}
	require.Empty(t, tracker.GetVerdict().Destroyed)
}

// Two of three witnesses are destroyed, leave the set, and get successors at their addresses, which the store never reaches.
// The check covers every time of one statement and of its repetition, and every subset of the sets that the store learns.
func TestModelCheckCountsNoSuccessorAsDestroyed(t *testing.T) {
	survivor, addresses := &pb.WitnessMember{Address: "a", Id: 1}, []string{"b", "c"}
	former := []*pb.WitnessMember{survivor, {Address: "b", Id: 2}, {Address: "c", Id: 3}}
	successors := []*pb.WitnessMember{survivor, {Address: "b", Id: 4}, {Address: "c", Id: 5}}
	for _, groups := range [][][]*pb.WitnessMember{{former, former[:1], successors}, {former, successors}} {
		sets := []*pb.WitnessSet{{Version: 1, Members: former}}
		for index, next := range groups[1:] {
			sets = append(sets, &pb.WitnessSet{Version: uint64(2*index + 2), Members: groups[index], NextMembers: next},
				&pb.WitnessSet{Version: uint64(2*index + 3), Members: next})
		}
		for schedule := range 1 << (2 * len(sets)) {
			tracker := NewTracker(Start{StoreID: 1, BootID: 1, IsFormatted: true})
			for index, set := range sets {
				if index == 0 || schedule>>(2*index)&1 == 1 {
					tracker.AdoptSet(set)
				}
				if schedule>>(2*index)&2 == 2 {
					statement := Override{DestroyedAddresses: addresses}
					if slices.Contains(slices.Concat(set.Members, set.NextMembers), successors[1]) {
						statement.RunningWitnessIDs = []uint64{4, 5}
					}
					tracker.ApplyOverride(statement)
				}
				destroyed := tracker.GetVerdict().Destroyed
				require.False(t, slices.ContainsFunc(successors, destroyed.HasMember), "schedule %b", schedule)
				if slices.Contains(slices.Concat(tracker.set.Members, tracker.set.NextMembers), successors[1]) {
					require.False(t, tracker.hasMajorities(witness.Answers{"a": 1}), "schedule %b", schedule)
				}
			}
		}
	}
}

func TestStatementBeforeTheFirstSetEndsWithTheListedNode(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		tracker := NewTracker(Start{StoreID: 1, BootID: 1, IsFormatted: true})
		if tracker.SetWitnesses([]string{"a"}); isListed {
			tracker.SetWitnesses([]string{"a", "b"})
		}
		tracker.ApplyOverride(Override{DestroyedAddresses: []string{"b"}})
		require.Equal(t, isListed, len(tracker.GetVerdict().Destroyed) > 0)
		tracker.SetWitnesses([]string{"a"})
		tracker.SetWitnesses([]string{"a", "b"})
		require.Empty(t, tracker.GetVerdict().Destroyed)
	}
}
