// Package evidence decides whether a restarted store has lost no synced write, so that its replicas may skip restart recovery.
//
// Local evidence shows that the disk has every synced write of the boot that it names: either a Mark in host memory, or
// the record of a clean shutdown. The witnesses show that no later boot has voted.
//
// Invariants:
//
//  1. The successor of a numbered boot votes only after a majority of that boot's witnesses has synced a higher number.
//     An operator lowers that to half if the store has not changed hosts, and otherwise only by naming the witnesses that are destroyed.
//  2. A boot changes no evidence before it is numbered. Starting an old disk that cannot recover thus harms no newer one.
//  3. Evidence needs no objection, and two confirmations in every half of its witnesses, so that one may be restored. With a mark,
//     one in every half suffices from a witness that has not restarted since the confirmed boot. So do two in every majority,
//     once a boot on that host has been registered: no boot on another host then votes with only half.
//     A boot does not wait for decommissioned witnesses, so a proof must also hold in every majority of the others.
//  4. A record names other witnesses only after a majority of the former ones points to them.
//  5. A disk that is behind its mark or its witnesses is stale until all its replicas have recovered, across restarts.
//     It is stale again while one recovers that arrives later in that boot, since the image may have lacked it.
package evidence

import (
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// maxProvenBootCount bounds pb.BootRecord.ProvenBootIds. A replica that is older recovers.
const maxProvenBootCount = 4

// Start is what a store finds when it opens.
type Start struct {
	StoreID, BootID uint64
	// IsFormatted is set if this boot has created the store.
	IsFormatted bool
	// Previous is nil if no boot on this disk was numbered.
	Previous *pb.BootRecord
	Sequence uint64
	Mark     Mark
}

// Override holds the statements of an operator.
type Override struct {
	// IsConfirmed states that the disk was not restored. It has no effect on a stale disk.
	IsConfirmed bool
	// SkipsAbsentWitnesses lets half of the witnesses, with the destroyed ones, stand for a majority; see canAbsentWitnessesProve.
	SkipsAbsentWitnesses bool
	// DestroyedAddresses are witnesses that never answer from their disks again, and so count toward that half.
	DestroyedAddresses []string
}

// Progress summarizes the replicas of the store.
type Progress struct {
	// LacksWitnessedEntry is set while a range has a witnessed log position that no voter is known to have.
	LacksWitnessedEntry bool
	// MayHaveDiverged is set until every log is known to be a prefix or a continuation of the witnessed one.
	MayHaveDiverged bool
	// CanVote is set if any replica waits for nothing but the boot number, or if there is none.
	CanVote bool
	// IsRecovered is set if no replica is in recovery.
	IsRecovered bool
}

// Round is one request to several witnesses.
type Round struct {
	Addresses []string
	Entry     *pb.BootEntry
	// IsReadOnly asks for the stored entry. NeedsMarks also asks for the marks of the store's ranges.
	IsReadOnly, NeedsMarks bool
	// isForced is set if the round was planned after the operator had excused the absent witnesses.
	isForced bool
}

// Verdict is what the replicas of the store may do. It is immutable.
type Verdict struct {
	// MayVote lets replicas that have recovered handle Raft messages and snapshots.
	MayVote bool
	// IsNumbered is set once the disk records this boot.
	IsNumbered bool
	// DefersRecovery is set while the witnesses are asked about local evidence.
	DefersRecovery bool
	// IsTrusted exempts every replica from recovery.
	IsTrusted bool
	// WasStale is set if IsStale has been set in this boot.
	IsStale, WasStale bool
	// AwaitsWitnesses is set while too few witnesses have answered for the store to vote.
	AwaitsWitnesses bool
	// ProvenBootIDs are the preceding boots whose recovered replicas stay recovered, latest first.
	ProvenBootIDs    []uint64
	WitnessAddresses []string
	// DestroyedAddresses is that field of Override, without the witnesses that have answered since as registered nodes.
	DestroyedAddresses []string
	// Floors has the highest witnessed mark of each range, by range ID.
	Floors map[uint64]*pb.Mark
}

// Tracker is the state machine of one boot. It does no I/O, and is not safe for concurrent use.
type Tracker struct {
	Start
	override Override
	// hasMark and isClosed are the two forms of local evidence.
	hasMark, isClosed bool
	// needsNumber is set if an earlier boot may have been numbered.
	needsNumber                    bool
	isStale, wasStale, hasConflict bool
	// isChecked is set once majorities have answered, and isRegistered once they have synced this boot.
	isChecked, isRegistered bool

	// namedAddresses are the witnesses that the record names. requiredSets holds them, and those that entries point to.
	namedAddresses []string
	requiredSets   [][]string
	// listedAddresses are all storage nodes in rank order, or nil before the controller has listed them.
	listedAddresses []string
	// highestNumber is the highest known number of another boot.
	highestNumber uint64
	// entry is nil until this boot is numbered, and record until that is durable.
	entry  *pb.BootEntry
	record *pb.BootRecord

	answered, confirmed, acknowledged map[string]bool
	// uninterrupted are the confirming witnesses whose process has run since the boot that they confirm, and so was not restored.
	uninterrupted map[string]bool
	// departed are the witnesses that any answer before the registration has reported as decommissioned.
	departed map[string]bool
	floors   map[uint64]*pb.Mark
}

// NewTracker compares the disk with the mark.
func NewTracker(start Start) *Tracker {
	previous, mark := start.Previous, start.Mark
	t := &Tracker{Start: start, isClosed: previous.GetIsClosed(), highestNumber: max(previous.GetNumber(), mark.Number),
		answered: map[string]bool{}, confirmed: map[string]bool{}, acknowledged: map[string]bool{}, uninterrupted: map[string]bool{},
		departed: map[string]bool{}, floors: map[uint64]*pb.Mark{}}
	// The mark of an earlier boot proves nothing. That of the same boot may predate its last change of witnesses.
	if mark.BootID != 0 && (mark.BootID == previous.GetBootId() || mark.Number >= previous.GetNumber()) {
		t.hasMark = mark.BootID == previous.GetBootId() && start.Sequence >= mark.Sequence
		t.hasConflict = !t.hasMark
	}
	t.isStale = t.hasConflict || previous.GetIsStale()
	t.wasStale = t.isStale
	t.AdoptWitnesses(previous.GetWitnessAddresses())
	return t
}

// AdoptWitnesses takes the witnesses of a peer, unless the store knows some. The disk may be an image from before
// its first numbered boot. It reports whether the verdict has changed.
func (t *Tracker) AdoptWitnesses(addresses []string) bool {
	if t.IsFormatted || len(t.requiredSets) > 0 || len(addresses) == 0 {
		return false
	}
	t.needsNumber, t.namedAddresses, t.requiredSets = true, addresses, [][]string{addresses}
	return true
}

// SetWitnesses takes all storage nodes in rank order, and starts numbering. The boot is registered
// again after each call, because a witness may have lost its disk.
func (t *Tracker) SetWitnesses(addresses []string) {
	if len(addresses) > 0 {
		t.listedAddresses = addresses
		clear(t.acknowledged)
	}
}

// ApplyOverride adds statements, which last until the end of the boot.
func (t *Tracker) ApplyOverride(added Override) {
	o := &t.override
	o.SkipsAbsentWitnesses = o.SkipsAbsentWitnesses || added.SkipsAbsentWitnesses
	o.DestroyedAddresses = append(o.DestroyedAddresses, added.DestroyedAddresses...)
	o.IsConfirmed = o.IsConfirmed || added.IsConfirmed
}

// isForced reports whether absent witnesses are excused. A mark can be outdated only by a boot on another
// host, which a confirmation excludes.
func (t *Tracker) isForced() bool {
	return t.override.SkipsAbsentWitnesses || t.override.IsConfirmed && t.hasMark && !t.hasConflict
}

func (t *Tracker) hasLocalEvidence() bool { return (t.hasMark || t.isClosed) && !t.hasConflict }

// hasExclusiveMark reports whether the store has stayed on this host since a registered boot, which has outdated the marks on all others.
// A reboot erases the mark, and so is indistinguishable from a change of hosts.
func (t *Tracker) hasExclusiveMark() bool {
	return t.hasMark && !t.hasConflict && !t.Previous.MayHaveForeignMark
}

func (t *Tracker) isProven() bool {
	addresses := t.Previous.GetWitnessAddresses()
	proofCount, departedCount := getProofCount(addresses, t.hasExclusiveMark()), countMembers(addresses, t.departed)
	mayHaveMissedBoot := departedCount > 0 && departedCount+1 >= proofCount || t.canRemainingWitnessesHideBoot(t.confirmed, 1)
	hasUninterruptedMajority := countMembers(addresses, t.uninterrupted) >= getMajority(addresses) && !t.canRemainingWitnessesHideBoot(t.uninterrupted, 0)
	return t.hasLocalEvidence() && (countMembers(addresses, t.confirmed) >= proofCount && !mayHaveMissedBoot ||
		t.hasMark && (t.override.IsConfirmed || hasUninterruptedMajority))
}

// canRemainingWitnessesHideBoot reports whether a later boot could have had a majority without confirmers, of which restoredCount
// may have forgotten it, because it did not wait for the decommissioned ones.
func (t *Tracker) canRemainingWitnessesHideBoot(confirmers map[string]bool, restoredCount int) bool {
	addresses := t.Previous.GetWitnessAddresses()
	remaining := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return confirmers[address] && t.departed[address] })
	confirmerCount := countMembers(remaining, confirmers) - restoredCount
	return len(remaining) < len(addresses) && (confirmerCount <= 0 || len(remaining)-confirmerCount >= getMajority(remaining))
}

// getProofCount returns how many of addresses must confirm a boot if they may have restarted.
func getProofCount(addresses []string, hasExclusiveMark bool) int {
	if hasExclusiveMark {
		return min(len(addresses), len(addresses)-getMajority(addresses)+2)
	}
	return min(len(addresses), len(addresses)/2+2)
}

// listAbsentWitnesses returns those of addresses that lack this boot and may return with their disks. Until the boot is
// numbered, an answer suffices.
func (t *Tracker) listAbsentWitnesses(addresses []string) []string {
	present := t.acknowledged
	if t.entry == nil {
		present = t.answered
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return present[address] || !t.answered[address] && slices.Contains(t.override.DestroyedAddresses, address)
	})
}

// canAbsentWitnessesProve reports whether the witnesses that lack this boot, with one that is restored, suffice to prove an
// image of an earlier one. This boot overwrites the mark of its own host, but an image may still find one on another.
func (t *Tracker) canAbsentWitnessesProve() bool {
	return slices.ContainsFunc(t.requiredSets, func(addresses []string) bool {
		absentCount := len(t.listAbsentWitnesses(addresses))
		return absentCount > 0 && absentCount+1 >= getProofCount(addresses, !t.hasExclusiveMark())
	})
}

// ListAwaitedWitnesses returns the witnesses that keep the store from voting.
func (t *Tracker) ListAwaitedWitnesses() []string {
	// A boot whose check has skipped witnesses is about to await them again for its registration.
	if verdict := t.GetVerdict(); !verdict.AwaitsWitnesses && (verdict.MayVote || t.hasMajorities(t.answered) || !t.canAbsentWitnessesProve()) {
		return nil
	}
	return t.listAbsentWitnesses(t.listAddresses())
}

func getMajority(addresses []string) int { return len(addresses)/2 + 1 }

func countMembers(addresses []string, members map[string]bool) (count int) {
	for _, address := range addresses {
		if members[address] {
			count++
		}
	}
	return count
}

// getTarget returns the witnesses that this boot should name, or nil.
func (t *Tracker) getTarget() []string {
	if t.listedAddresses != nil || len(t.requiredSets) == 0 {
		return t.listedAddresses[:min(len(t.listedAddresses), witness.MaxCount)]
	}
	return t.requiredSets[len(t.requiredSets)-1]
}

func (t *Tracker) listSets() [][]string { return append(slices.Clone(t.requiredSets), t.getTarget()) }

func (t *Tracker) listAddresses() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.listSets()...))))
}

// hasMajorities reports whether members has a majority of every set. Decommissioned nodes do not count.
func (t *Tracker) hasMajorities(members map[string]bool) bool {
	return !slices.ContainsFunc(t.listSets(), func(addresses []string) bool {
		remaining := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
			return t.listedAddresses != nil && !slices.Contains(t.listedAddresses, address)
		})
		return len(remaining) > 0 && countMembers(remaining, members) < getMajority(remaining)
	})
}

// mayBeNumbered delays the loss of the newer disk's evidence until this disk can be of use.
func (t *Tracker) mayBeNumbered(progress Progress) bool {
	switch {
	case !t.isChecked:
		return false
	case !t.needsNumber:
		return true
	case progress.MayHaveDiverged:
		return false
	case t.isProven():
		return true
	case t.isStale:
		return !progress.LacksWitnessedEntry && progress.CanVote
	default:
		return !progress.LacksWitnessedEntry || t.override.IsConfirmed
	}
}

// PlanRound returns the next round, or nil. If record is not nil, the caller first syncs it and calls SetSyncedRecord.
func (t *Tracker) PlanRound(progress Progress) (record *pb.BootRecord, round *Round) {
	target := t.getTarget()
	if len(target) == 0 {
		return nil, nil
	}
	round, finished := &Round{Entry: t.entry, isForced: t.isForced()}, t.acknowledged
	if t.entry == nil && !t.mayBeNumbered(progress) {
		round.Entry, round.IsReadOnly, round.NeedsMarks = &pb.BootEntry{StoreId: t.StoreID}, true, t.needsNumber && !t.isChecked
		finished = t.answered
	} else {
		if t.entry.GetNumber() <= t.highestNumber || !slices.Equal(t.entry.WitnessAddresses, target) {
			number := max(t.entry.GetNumber(), t.highestNumber) + 1
			t.entry = &pb.BootEntry{StoreId: t.StoreID, Number: number, BootId: t.BootID, WitnessAddresses: target}
			round.Entry = t.entry
			clear(t.acknowledged)
		}
		t.isStale = t.wasStale && (!t.isRegistered || !progress.IsRecovered)
		if record = t.makeRecord(); record.EqualVT(t.record) {
			record = nil
		}
	}
	round.Addresses = slices.DeleteFunc(t.listAddresses(), func(address string) bool {
		return finished[address] && !slices.Contains(t.override.DestroyedAddresses, address)
	})
	if len(round.Addresses) == 0 && t.isChecked && (t.entry == nil || t.isRegistered) {
		round = nil
	}
	return record, round
}

func (t *Tracker) makeRecord() *pb.BootRecord {
	if t.namedAddresses == nil {
		t.namedAddresses, t.requiredSets = t.entry.WitnessAddresses, append(t.requiredSets, t.entry.WitnessAddresses)
	}
	record := &pb.BootRecord{Number: t.entry.Number, BootId: t.BootID, WitnessAddresses: t.namedAddresses, IsStale: t.isStale,
		MayHaveForeignMark: t.needsNumber && !t.isRegistered && !t.hasExclusiveMark()}
	if t.isProven() {
		earlier := t.Previous.ProvenBootIds
		record.ProvenBootIds = append([]uint64{t.Previous.BootId}, earlier[:min(len(earlier), maxProvenBootCount-1)]...)
	}
	return record
}

// SetSyncedRecord reports that a record from PlanRound is durable.
func (t *Tracker) SetSyncedRecord(record *pb.BootRecord) { t.record = record }

// MakeClosedRecord returns the record of a clean shutdown, or nil if the boot is not numbered.
func (t *Tracker) MakeClosedRecord() *pb.BootRecord {
	record := t.record.CloneVT()
	if record != nil {
		record.IsClosed = true
	}
	return record
}

// RecordAnswers ends the round that PlanRound has returned last. answers has the responses by address.
func (t *Tracker) RecordAnswers(round *Round, answers map[string]*pb.BootResponse) {
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		t.answered[address] = true
		// An erased node may need the statement for its registration.
		if !answers[address].IsUnregistered {
			t.override.DestroyedAddresses = slices.DeleteFunc(t.override.DestroyedAddresses, func(named string) bool { return named == address })
		}
		t.recordEntry(address, answers[address].Entry)
		if t.isConfirmation(answers[address].Entry) {
			t.confirmed[address] = true
			t.uninterrupted[address] = t.uninterrupted[address] || slices.ContainsFunc(answers[address].ObservedBootIds, t.isDiskBoot)
		}
		for _, departed := range answers[address].DepartedAddresses {
			t.departed[departed] = t.departed[departed] || !t.isRegistered
		}
		for _, mark := range answers[address].Marks {
			if known := t.floors[mark.RangeId]; known == nil || witness.CompareMarks(mark, known) > 0 {
				t.floors[mark.RangeId] = mark
			}
		}
	}
	// An entry may have pointed to witnesses that were not asked yet.
	isExempt := round.isForced && !slices.ContainsFunc(t.listAddresses(), func(address string) bool {
		return !t.answered[address] && !slices.Contains(round.Addresses, address)
	})
	switch {
	case round.IsReadOnly:
		t.isChecked = t.isChecked || isExempt || t.hasMajorities(t.answered)
	case t.entry.Number <= t.highestNumber || !slices.Equal(t.entry.WitnessAddresses, t.getTarget()):
	case t.hasMajorities(t.acknowledged):
		t.isRegistered, t.namedAddresses, t.requiredSets = true, t.entry.WitnessAddresses, [][]string{t.entry.WitnessAddresses}
	case isExempt && !t.canAbsentWitnessesProve():
		t.isRegistered = true
	}
}

// isDiskBoot reports whether bootID is the last numbered boot of the disk, or one of which that has lost nothing.
func (t *Tracker) isDiskBoot(bootID uint64) bool {
	return t.Previous != nil && (bootID == t.Previous.BootId || slices.Contains(t.Previous.ProvenBootIds, bootID))
}

// isConfirmation reports whether a witness knows of no boot between the disk's and this one. It may lack the disk's last boot,
// which can have ended before its registration.
func (t *Tracker) isConfirmation(stored *pb.BootEntry) bool {
	if stored.GetMayBeOutdated() {
		return false
	}
	if stored.GetBootId() == t.BootID {
		return t.isDiskBoot(stored.GetReplacedBootId())
	}
	return t.isDiskBoot(stored.GetBootId())
}

func (t *Tracker) recordEntry(address string, stored *pb.BootEntry) {
	if stored == nil {
		return
	}
	if stored.BootId == t.BootID {
		t.acknowledged[address] = stored.Number == t.entry.GetNumber()
		return
	}
	if stored.Number < t.Previous.GetNumber() {
		return
	}
	switch hasVoted := t.isRegistered || !t.needsNumber; {
	case stored.BootId == t.Previous.GetBootId():
	case !hasVoted:
		t.hasConflict, t.isStale, t.wasStale = true, true, true
	case len(t.record.GetProvenBootIds()) == 0:
		t.hasConflict = true
	}
	t.highestNumber = max(t.highestNumber, stored.Number)
	if !slices.ContainsFunc(t.requiredSets, func(set []string) bool { return slices.Equal(set, stored.WitnessAddresses) }) {
		t.requiredSets = append(t.requiredSets, stored.WitnessAddresses)
	}
}

// GetAcknowledgedCount returns how many of the witnesses that the synced record names have synced the boot's current number.
// It returns 0 until that record lets the next boot rely on the mark.
func (t *Tracker) GetAcknowledgedCount() int {
	if t.record.GetMayHaveForeignMark() {
		return 0
	}
	return countMembers(t.record.GetWitnessAddresses(), t.acknowledged)
}

// GetVerdict returns the current verdict.
func (t *Tracker) GetVerdict() *Verdict {
	verdict := &Verdict{MayVote: t.isRegistered || !t.needsNumber, IsNumbered: t.record != nil, IsStale: t.isStale, WasStale: t.wasStale,
		DefersRecovery: t.hasLocalEvidence() && (!t.isChecked || t.isProven() && !t.isRegistered), WitnessAddresses: t.namedAddresses}
	verdict.IsTrusted = verdict.MayVote && (t.IsFormatted || t.override.IsConfirmed && !t.wasStale)
	verdict.AwaitsWitnesses = !verdict.MayVote && (!t.isChecked || t.entry != nil)
	verdict.DestroyedAddresses = slices.Clone(t.override.DestroyedAddresses)
	if verdict.MayVote {
		verdict.ProvenBootIDs = t.record.GetProvenBootIds()
	}
	if t.isChecked {
		verdict.Floors = t.floors
	}
	return verdict
}
