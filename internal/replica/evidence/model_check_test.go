package evidence

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

var scheduleCount = flag.Uint64("evidence.schedules", 2000, "number of schedules for each number of witnesses")

// modelDisk is the disk of a store with one replica. Copying it takes an image.
type modelDisk struct {
	record          *pb.BootRecord
	sequence        uint64
	recoveredBootID uint64
	// lastWriteID is the last acknowledged write that the disk has.
	lastWriteID uint64
}

// bootModel runs the boots of one store against real witness tables.
type bootModel struct {
	addresses []string
	tables    map[string]*witness.Table
	destroyed []string
	// removed are the decommissioned witnesses that the answers report.
	removed []string
	disk    modelDisk
	// marks has the mark of each host.
	marks                   [2]Mark
	lastBootID, lastWriteID uint64
	// hasLostWrite is set if a boot has skipped recovery on a disk that lacks an acknowledged write.
	hasLostWrite bool
	provenCount  int
	setHistory
}

// modelBoot describes one boot.
type modelBoot struct {
	hostIndex int
	override  Override
	// listedAddresses are the storage nodes that a controller lists, if one runs.
	listedAddresses []string
	// set is the one that the peers or a controller supply, if any.
	set *pb.WitnessSet
	// rounds has the witnesses that each round reaches. The boot ends after the last one.
	rounds [][]string
	// canRecover is set if the other replicas answer.
	canRecover, isClosed bool
}

func newBootModel(witnessCount int) *bootModel {
	m := &bootModel{tables: map[string]*witness.Table{}}
	for index := range witnessCount {
		address := fmt.Sprint("witness-", index)
		m.addresses, m.tables[address] = append(m.addresses, address), &witness.Table{}
	}
	m.runBoot(modelBoot{rounds: repeatRounds(m.addresses), isClosed: true})
	return m
}

func repeatRounds(addresses []string) [][]string { return slices.Repeat([][]string{addresses}, 4) }

// reloadTable returns the table of a process that starts with the disks of table.
func reloadTable(table *witness.Table) *witness.Table {
	reloaded := &witness.Table{ID: table.ID}
	reloaded.MergeState(table.GetState())
	return reloaded
}

func (m *bootModel) syncDisk(hostIndex int) {
	m.disk.sequence++
	m.marks[hostIndex] = Mark{m.disk.record.BootId, m.disk.record.Number, m.disk.sequence}
}

// runBoot acknowledges a write whenever the boot may.
func (m *bootModel) runBoot(boot modelBoot) {
	m.lastBootID++
	tracker := NewTracker(Start{StoreID: 1, BootID: m.lastBootID, IsFormatted: m.lastBootID == 1, Previous: m.disk.record,
		Sequence: m.disk.sequence, Mark: m.marks[boot.hostIndex]})
	if tracker.ApplyOverride(boot.override); tracker.IsFormatted {
		tracker.SetWitnesses(m.addresses)
	}
	tracker.SetWitnesses(boot.listedAddresses)
	tracker.AdoptSet(boot.set)
	for _, reachable := range boot.rounds {
		record, round := tracker.PlanRound(Progress{CanVote: boot.canRecover, IsRecovered: m.disk.recoveredBootID == m.lastBootID})
		if record != nil {
			m.disk.record = record
			m.syncDisk(boot.hostIndex)
			tracker.SetSyncedRecord(record)
		}
		if round != nil {
			tracker.RecordAnswers(round, m.askWitnesses(round, reachable))
		}
		verdict := tracker.GetVerdict()
		isProven := slices.Contains(verdict.ProvenBootIDs, m.disk.recoveredBootID)
		if isProven {
			m.provenCount++
			m.hasLostWrite = m.hasLostWrite || m.disk.lastWriteID != m.lastWriteID
		}
		if verdict.MayVote && verdict.IsNumbered && (isProven || verdict.IsTrusted || boot.canRecover) {
			m.lastWriteID++
			m.disk.lastWriteID, m.disk.recoveredBootID = m.lastWriteID, m.lastBootID
			m.syncDisk(boot.hostIndex)
		}
	}
	if record := tracker.MakeClosedRecord(); record != nil && boot.isClosed {
		m.disk.record = record
	}
}

func (m *bootModel) askWitnesses(round *Round, reachable []string) map[string]*pb.BootResponse {
	answers := map[string]*pb.BootResponse{}
	for _, address := range round.Addresses {
		if slices.Contains(reachable, address) && !slices.Contains(m.destroyed, address) {
			answers[address], _ = m.tables[address].RegisterBoot(&pb.BootRequest{Entry: round.Entry, IsReadOnly: round.IsReadOnly})
			answers[address].RemovedAddresses = m.removed
			m.applySeededBug(address, answers[address].Stamp)
		}
	}
	return answers
}

// runSchedule takes images of the disk and of one witness, runs boots, and restores the images. The operator's statements are true.
func (m *bootModel) runSchedule(random *rand.Rand) {
	hostCount := 1 + random.IntN(2)
	for range 2 {
		m.runBoot(modelBoot{hostIndex: random.IntN(hostCount), rounds: repeatRounds(m.addresses), canRecover: true, isClosed: true})
		image, witnessImage := m.disk, reloadTable(m.tables[m.addresses[0]])
		if random.IntN(4) == 0 {
			// The image is that of a boot that stops before its registration, and the disk does not descend from it.
			m.runBoot(modelBoot{hostIndex: random.IntN(hostCount), rounds: [][]string{m.addresses, nil}})
			image, m.disk = m.disk, image
		}
		// The boots after the restore tend to reach the witnesses that those before it have missed.
		before, after := slices.Clone(m.addresses), slices.Clone(m.addresses)
		slices.Reverse(after[1:])
		m.runRandomBoots(random, hostCount, before)
		if m.disk = image; random.IntN(4) > 0 {
			m.tables[m.addresses[0]] = witnessImage
		}
		m.runRandomBoots(random, hostCount, after)
	}
}

// runRandomBoots runs up to 3 boots, which reach the first few of addresses.
func (m *bootModel) runRandomBoots(random *rand.Rand, hostCount int, addresses []string) {
	for range 1 + random.IntN(2)*random.IntN(3) {
		boot := modelBoot{hostIndex: random.IntN(hostCount), canRecover: random.IntN(2) == 0, isClosed: random.IntN(2) == 0}
		if random.IntN(3) == 0 {
			m.marks[boot.hostIndex] = Mark{}
		}
		switch address := addresses[random.IntN(len(addresses))]; random.IntN(12) {
		case 0, 1:
			m.tables[address] = reloadTable(m.tables[address])
		case 2:
			m.destroyed = append(m.destroyed, address)
		}
		if m.disk.lastWriteID == m.lastWriteID && random.IntN(2) == 0 {
			boot.override = Override{IsConfirmed: true, SkipsAbsentWitnesses: random.IntN(2) == 0, DestroyedAddresses: m.destroyed}
		}
		reachable := addresses[random.IntN(4)/3:]
		reachable = reachable[:1+random.IntN(len(reachable))]
		if boot.rounds = repeatRounds(reachable); random.IntN(6) == 0 {
			boot.rounds = [][]string{addresses, reachable[:random.IntN(2)]}
		}
		m.runBoot(boot)
	}
}

// No image passes for the current disk, through confirmations, crashes during a registration, and absent, restarted or destroyed
// witnesses, of which one may be restored. A single witness would have to be reliable.
func TestModelCheckProvesNoOutdatedImage(t *testing.T) {
	for witnessCount := 2; witnessCount <= 7; witnessCount++ {
		provenCount := 0
		for seed := range *scheduleCount {
			m := newBootModel(witnessCount)
			m.runSchedule(rand.New(rand.NewPCG(seed, 0)))
			require.False(t, m.hasLostWrite, "%d witnesses, seed %d", witnessCount, seed)
			provenCount += m.provenCount
		}
		require.Positive(t, provenCount)
	}
}

// restoreImage starts image on a host while the first witness is down and the second has the disks of witnessImage.
func (m *bootModel) restoreImage(image modelDisk, witnessImage *witness.Table, hostIndex int) {
	m.disk, m.tables[m.addresses[1]] = image, witnessImage
	m.runBoot(modelBoot{hostIndex: hostIndex, rounds: repeatRounds(m.addresses[1:])})
}

func (m *bootModel) runBootWithHalf(hostIndex int) {
	m.runBoot(modelBoot{hostIndex: hostIndex, override: Override{IsConfirmed: true, SkipsAbsentWitnesses: true}, rounds: repeatRounds(m.addresses[:2])})
}

// The second boot on the new host has a mark, but the first one was not registered.
func TestSkippedHalfOfTheWitnessesProvesNoImageOnItsFormerHost(t *testing.T) {
	for bootCount := 1; bootCount <= 3; bootCount++ {
		m := newBootModel(4)
		image, witnessImage := m.disk, reloadTable(m.tables[m.addresses[1]])
		for range bootCount {
			m.runBootWithHalf(1)
		}
		m.restoreImage(image, witnessImage, 0)
		require.False(t, m.hasLostWrite, "%d boots", bootCount)
	}
}

// A copy is numbered on another host, and stops before its registration. The original disk then votes with half of the witnesses.
func TestMarkOfAnUnregisteredBootProvesNoImage(t *testing.T) {
	m := newBootModel(4)
	original, witnessImage := m.disk, reloadTable(m.tables[m.addresses[1]])
	m.runBoot(modelBoot{hostIndex: 1, rounds: [][]string{m.addresses, nil}})
	image, previousWriteID := m.disk, m.lastWriteID
	m.disk = original
	m.runBootWithHalf(0)
	require.Greater(t, m.lastWriteID, previousWriteID)
	m.restoreImage(image, witnessImage, 1)
	require.False(t, m.hasLostWrite)
}

func TestHalfOfTheWitnessesSufficesAfterARegisteredBootOnTheNewHost(t *testing.T) {
	m := newBootModel(4)
	m.runBoot(modelBoot{hostIndex: 1, rounds: repeatRounds(m.addresses[:3]), canRecover: true})
	for range 2 {
		previousWriteID := m.lastWriteID
		m.runBootWithHalf(1)
		require.Greater(t, m.lastWriteID, previousWriteID)
	}
}

func TestErasedWitnessStaysDestroyedUntilItHasJoined(t *testing.T) {
	tracker, addresses := NewTracker(Start{StoreID: 1, BootID: 1, IsFormatted: true}), []string{"erased"}
	tracker.SetWitnesses(addresses)
	runRounds := func(isUnregistered bool) {
		for range 3 {
			if _, round := tracker.PlanRound(Progress{}); round != nil {
				tracker.RecordAnswers(round, map[string]*pb.BootResponse{"erased": {Entry: round.Entry, IsUnregistered: isUnregistered}})
			}
		}
	}
	runRounds(true)
	tracker.ApplyOverride(Override{DestroyedAddresses: addresses})
	runRounds(true)
	require.Equal(t, addresses, tracker.GetVerdict().Destroyed.ListAddresses())
	runRounds(false)
	require.Empty(t, tracker.GetVerdict().Destroyed)
}

// runBootAfterDecommission runs a boot on the second host, which reaches a bare majority of the witnesses that remain after the
// first removedCount. The image from before it then starts on the first host, and reaches the other witnesses.
func (m *bootModel) runBootAfterDecommission(removedCount int, hasMark, restoresWitness bool) {
	last := m.addresses[len(m.addresses)-1]
	image, witnessImage, remaining := m.disk, reloadTable(m.tables[last]), m.addresses[removedCount:]
	missedCount := len(m.addresses) - min(len(remaining), witness.RuleMajority.GetMinCount(len(remaining)))
	m.tables["added"] = &witness.Table{}
	if len(m.removed) > 0 {
		// The previous release does not wait for decommissioned witnesses.
		m.disk.record = m.disk.record.CloneVT()
		m.disk.record.WitnessAddresses = remaining
	}
	m.runBoot(modelBoot{hostIndex: 1, listedAddresses: append([]string{"added"}, remaining...), canRecover: true,
		rounds: repeatRounds(append([]string{"added"}, m.addresses[missedCount:]...))})
	reachable := slices.Clone(m.addresses[:missedCount])
	if restoresWitness {
		m.tables[last], reachable = witnessImage, append(reachable, last)
	}
	if m.disk = image; !hasMark {
		m.marks[0] = Mark{}
	}
	m.runBoot(modelBoot{rounds: repeatRounds(reachable)})
}

func TestModelCheckProvesNoImageAfterKnownDecommissions(t *testing.T) {
	for witnessCount := 2; witnessCount <= 9; witnessCount++ {
		for variant := range 4 * (witnessCount + 1) {
			m, removedCount, hasMark, restoresWitness := newBootModel(witnessCount), variant/4, variant&1 != 0, variant&2 != 0
			m.removed = m.addresses[:removedCount]
			m.runBootAfterDecommission(removedCount, hasMark, restoresWitness)
			require.Greater(t, m.lastWriteID, uint64(1), "the boot on the second host has not written")
			assert.False(t, m.hasLostWrite, "%d of %d removed, hasMark %v, restoresWitness %v", removedCount, witnessCount, hasMark, restoresWitness)
		}
	}
}

// At cluster version 4, witnesses are decommissioned behind a partition, and keep running.
func TestModelCheckProvesNoImageAfterUnknownDecommissions(t *testing.T) {
	for witnessCount := 2; witnessCount <= 9; witnessCount++ {
		for variant := range 4 * (witnessCount + 1) {
			m, removedCount, hasMark, restoresWitness := newBootModel(witnessCount), variant/4, variant&1 != 0, variant&2 != 0
			m.runBootAfterDecommission(removedCount, hasMark, restoresWitness)
			assert.False(t, m.hasLostWrite, "%d of %d removed, hasMark %v, restoresWitness %v", removedCount, witnessCount, hasMark, restoresWitness)
		}
	}
}

// newSkippedModel has a store that names namedCount witnesses, and is down while the cluster grows and gets its first set.
// The first missedCount of those witnesses miss that set.
func newSkippedModel(t *testing.T, namedCount, missedCount int) *bootModel {
	m := newBootModel(namedCount)
	m.set = &pb.WitnessSet{}
	for index := range 2*namedCount + 1 {
		address := fmt.Sprint("witness-", index)
		if m.tables[address] == nil {
			m.addresses, m.tables[address] = append(m.addresses, address), &witness.Table{}
		}
		m.tables[address].ID, m.set.Members = uint64(index+1), append(m.set.Members, &pb.WitnessMember{Address: address})
	}
	reachable := m.addresses[missedCount:]
	require.NoError(t, m.changeSet(reachable, func() []string { return reachable }))
	return m
}

// The store boots twice on another host, and reaches a part of those that have missed the set. Its image then reaches the others.
func TestModelCheckProvesNoImageOfAStoreThatMissedTheFirstSet(t *testing.T) {
	for namedCount := 2; namedCount <= 5; namedCount++ {
		for variant := range 8 * (namedCount + 1) * (namedCount + 1) {
			missedCount, absentCount := variant/8/(namedCount+1), variant/8%(namedCount+1)
			isForced, hasMark, restoresWitness := variant&1 != 0, variant&2 != 0, variant&4 != 0
			m := newSkippedModel(t, namedCount, missedCount)
			last := m.addresses[namedCount-1]
			image, witnessImage := m.disk, reloadTable(newBootModel(namedCount).tables[last])
			for range 2 {
				m.runBoot(modelBoot{hostIndex: 1, set: m.set, rounds: repeatRounds(m.addresses[absentCount:]), canRecover: true,
					override: Override{SkipsAbsentWitnesses: isForced}})
			}
			if absentCount < witness.RuleHalf.GetMinCount(namedCount) {
				require.Greater(t, m.lastWriteID, image.lastWriteID, "%d named, variant %d: a majority has not sufficed", namedCount, variant)
				require.Empty(t, m.disk.record.FormerWitnesses)
			}
			reachable := slices.Clone(m.addresses[:absentCount])
			if restoresWitness {
				m.tables[last], reachable = witnessImage, append(reachable, last)
			}
			if m.disk = image; !hasMark {
				m.marks[0] = Mark{}
			}
			m.runBoot(modelBoot{rounds: repeatRounds(reachable)})
			assert.False(t, m.hasLostWrite, "%d named, %d missed, %d absent, isForced %v, hasMark %v, restoresWitness %v",
				namedCount, missedCount, absentCount, isForced, hasMark, restoresWitness)
		}
	}
}

func TestStoreThatMissedTheFirstSetAwaitsItsFormerWitnessesUnlessTheyAreDestroyed(t *testing.T) {
	m := newSkippedModel(t, 3, 2)
	tracker := NewTracker(Start{StoreID: 1, BootID: 9, Previous: m.disk.record})
	tracker.AdoptSet(m.set)
	runRounds := func() {
		for range 4 {
			if _, round := tracker.PlanRound(Progress{CanVote: true}); round != nil {
				tracker.RecordAnswers(round, m.askWitnesses(round, m.addresses[2:]))
			}
		}
	}
	runRounds()
	require.Equal(t, m.addresses[:2], tracker.ListAwaitedWitnesses())
	tracker.ApplyOverride(Override{DestroyedAddresses: m.addresses[:2]})
	runRounds()
	require.True(t, tracker.GetVerdict().MayVote)
}

// Two witnesses of the previous release start with disks that had failed before the second boot, which the third has missed.
func TestWitnessesWithReturnedDisksProveNoImage(t *testing.T) {
	m := newBootModel(3)
	image, outdated := m.disk, m.tables[m.addresses[0]].ListBoots()[0].CloneVT()
	m.runBoot(modelBoot{hostIndex: 1, rounds: repeatRounds(m.addresses[:2]), canRecover: true})
	outdated.MayBeOutdated = true
	for _, address := range m.addresses[:2] {
		m.tables[address] = &witness.Table{}
		m.tables[address].MergeBoot(outdated)
	}
	m.disk = image
	m.runBoot(modelBoot{rounds: [][]string{m.addresses, nil}})
	require.Empty(t, m.disk.record.ProvenBootIds)
}
