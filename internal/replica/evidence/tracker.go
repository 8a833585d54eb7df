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
//  4. Answers count only for the newest witness set that any of them has; see witness.Changer. A boot that knew only a set below
//     that one's MinProofVersion is not proven. version4.go has the rules that apply before the first set,
//     and former_witnesses.go those for a store that has missed it.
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
	// They name the members that the store knows at that time, except those with RunningWitnessIDs.
	DestroyedAddresses []string
	RunningWitnessIDs  []uint64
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
	// set is the one that the round was planned for.
	set *pb.WitnessSet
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
	ProvenBootIDs []uint64
	// WitnessAddresses are those that the record names or will name.
	WitnessAddresses []string
	// UnreplacedAddresses is pb.NodeReport.UnreplacedWitnesses. The first set would forget them.
	UnreplacedAddresses []string
	// WitnessSet is the newest known set, or nil.
	WitnessSet *pb.WitnessSet
	// Destroyed are the members that an Override has named, and that have neither answered with their states nor left since.
	Destroyed witness.Destroyed
	// Floors has the highest witnessed mark of each range, by range ID.
	Floors map[uint64]*pb.Mark
}

// Tracker is the state machine of one boot. It does no I/O, and is not safe for concurrent use.
type Tracker struct {
	Start
	// override has addresses only until the store knows any witness. They are then resolved to destroyed.
	override  Override
	destroyed witness.Destroyed
	// hasMark and isClosed are the two forms of local evidence.
	hasMark, isClosed bool
	// needsNumber is set if an earlier boot may have been numbered.
	needsNumber                    bool
	isStale, wasStale, hasConflict bool
	// isChecked is set once majorities have answered, and isRegistered once they have synced this boot.
	isChecked, isRegistered bool

	// wasProven is set if the answers for an earlier set have proven the disk.
	wasProven bool

	// set is the newest known one. While it is nil, lists has the witnesses.
	set   *pb.WitnessSet
	lists addressLists
	// former is empty once the boot is registered.
	former formerWitnesses
	// highestNumber is the highest known number of another boot.
	highestNumber uint64
	// entry is nil until this boot is numbered, and record until that is durable.
	entry  *pb.BootEntry
	record *pb.BootRecord

	answered, confirmed, acknowledged witness.Answers
	// uninterrupted are the confirming witnesses whose process has run since the boot that they confirm, and so was not restored.
	uninterrupted witness.Answers
	floors        map[uint64]*pb.Mark
}

// NewTracker compares the disk with the mark.
func NewTracker(start Start) *Tracker {
	previous, mark := start.Previous, start.Mark
	t := &Tracker{Start: start, isClosed: previous.GetIsClosed(), highestNumber: max(previous.GetNumber(), mark.Number),
		answered: witness.Answers{}, confirmed: witness.Answers{}, acknowledged: witness.Answers{}, uninterrupted: witness.Answers{},
		set: previous.GetWitnessSet(), former: loadFormerWitnesses(previous), floors: map[uint64]*pb.Mark{}}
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

// AdoptWitnesses takes the witnesses of a numbered peer, unless the store knows some. The disk may be an image from before
// its first numbered boot.
func (t *Tracker) AdoptWitnesses(addresses []string) {
	if !t.IsFormatted && t.entry == nil && t.lists.adoptAddresses(addresses) {
		t.needsNumber = true
		t.resolveDestroyedAddresses()
	}
}

// AdoptSet takes a set from any source, and starts numbering. set may be nil, and must not be modified afterward.
func (t *Tracker) AdoptSet(set *pb.WitnessSet) {
	if !witness.IsNewerSet(set, t.set) {
		return
	}
	t.wasProven, t.set = t.isProven(), set
	t.resolveDestroyedAddresses()
	// An earlier answer may precede the copy of a boot to that witness.
	for _, answers := range []witness.Answers{t.answered, t.confirmed, t.acknowledged, t.uninterrupted} {
		clear(answers)
	}
}

// SetWitnesses takes all storage nodes in rank order, and starts numbering. The boot is registered again after each call,
// because a restarted witness may have lost it.
func (t *Tracker) SetWitnesses(addresses []string) {
	if len(addresses) > 0 {
		t.lists.listed = addresses
		clear(t.acknowledged)
		t.resolveDestroyedAddresses()
	}
}

// ApplyOverride adds statements, which last until the end of the boot.
func (t *Tracker) ApplyOverride(added Override) {
	o := &t.override
	o.SkipsAbsentWitnesses = o.SkipsAbsentWitnesses || added.SkipsAbsentWitnesses
	o.DestroyedAddresses = append(o.DestroyedAddresses, added.DestroyedAddresses...)
	t.former.destroyed = append(t.former.destroyed, added.DestroyedAddresses...)
	o.RunningWitnessIDs = append(o.RunningWitnessIDs, added.RunningWitnessIDs...)
	o.IsConfirmed = o.IsConfirmed || added.IsConfirmed
	t.resolveDestroyedAddresses()
}

// resolveDestroyedAddresses follows every change of the known witnesses. An address names one member: the successor at that
// address only if an earlier statement has named its predecessor. An address without a member is dropped.
func (t *Tracker) resolveDestroyedAddresses() {
	known := witness.NewQuorum(t.set)
	if t.set == nil {
		known = witness.NewAddressQuorum(append(t.lists.listGroups(), t.lists.listed)...)
	}
	if len(known.ListAllAddresses()) == 0 {
		return
	}
	previous := t.destroyed
	t.destroyed = slices.DeleteFunc(known.ListMembersAt(previous.ListAddresses()), func(member *pb.WitnessMember) bool { return !previous.HasMember(member) })
	for _, address := range slices.Compact(slices.Sorted(slices.Values(t.override.DestroyedAddresses))) {
		for _, member := range known.ListMembersAt([]string{address}) {
			if !t.destroyed.HasMember(member) && !slices.Contains(t.override.RunningWitnessIDs, member.Id) {
				t.destroyed = append(t.destroyed, member)
				break
			}
		}
	}
	t.override.DestroyedAddresses, t.override.RunningWitnessIDs = nil, nil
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

// getProofRule returns how many witnesses must confirm a boot if they may have restarted.
func getProofRule(hasExclusiveMark bool) witness.Rule {
	if hasExclusiveMark {
		return witness.RuleMarkProof
	}
	return witness.RuleShutdownProof
}

func (t *Tracker) isProven() bool {
	return t.hasLocalEvidence() && (t.wasProven || t.hasMark && t.override.IsConfirmed || t.isConfirmedByWitnesses())
}

func (t *Tracker) isConfirmedByWitnesses() bool {
	rule := getProofRule(t.hasExclusiveMark())
	if t.set == nil {
		named := t.Previous.GetWitnessAddresses()
		return t.lists.isConfirmed(named, rule, t.confirmed) || t.hasMark && t.lists.hasUninterruptedMajority(named, t.uninterrupted)
	}
	if known := t.Previous.GetWitnessSet(); known == nil || known.Version < t.set.MinProofVersion {
		return false
	}
	quorum := witness.NewQuorum(t.set)
	return quorum.IsMet(rule, t.confirmed.HasMember) || t.hasMark && quorum.IsMet(witness.RuleMajority, t.uninterrupted.HasMember)
}

// getQuorum returns the witnesses that the boot asks. It has none before the numbering starts.
func (t *Tracker) getQuorum() witness.Quorum {
	if t.set == nil {
		return witness.NewAddressQuorum(t.lists.listGroups()...)
	}
	return witness.NewQuorum(t.set)
}

func (t *Tracker) hasMajorities(answers witness.Answers) bool {
	return t.getQuorum().WithDestroyed(t.destroyed).IsMet(witness.RuleMajority, answers.HasMember) && t.hasFormerMajorities()
}

// getFormerWitnesses returns none without a set, because t.lists then requires them. Until the boot is numbered, an answer suffices.
func (t *Tracker) getFormerWitnesses() (former *formerWitnesses, accountedAddresses []string) {
	switch {
	case t.set == nil:
		return &formerWitnesses{}, nil
	case t.entry == nil:
		return &t.former, t.former.answered
	}
	return &t.former, t.former.refuting
}

func (t *Tracker) hasFormerMajorities() bool {
	former, accounted := t.getFormerWitnesses()
	return former.getQuorum().IsMet(witness.RuleMajority, makePresence(accounted))
}

func (t *Tracker) listAbsentFormerWitnesses() []string {
	former, accounted := t.getFormerWitnesses()
	return former.getQuorum().ListAbsentAddresses(makePresence(accounted))
}

func joinAddresses(left, right []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// isAccountedFor reports whether member has this boot, or never returns with its state. Until the boot is numbered, an answer suffices.
func (t *Tracker) isAccountedFor(member *pb.WitnessMember) bool {
	present := t.acknowledged
	if t.entry == nil {
		present = t.answered
	}
	return present.HasMember(member) || !t.answered.HasMember(member) && t.destroyed.HasMember(member)
}

// canAbsentWitnessesProve reports whether the witnesses that lack this boot, with one that is restored, suffice to prove an
// image of an earlier one. This boot overwrites the mark of its own host, but an image may still find one on another.
func (t *Tracker) canAbsentWitnessesProve() bool {
	quorum := t.getQuorum()
	if t.set == nil {
		quorum = witness.NewAddressQuorum(t.lists.required...)
	}
	rule := getProofRule(!t.hasExclusiveMark())
	former, accounted := t.getFormerWitnesses()
	return quorum.ListAbsentQuorum(rule, t.isAccountedFor, witness.MarginOneRestored) != nil ||
		!t.hasFormerMajorities() && former.getQuorum().ListAbsentQuorum(rule, makePresence(accounted), witness.MarginOneRestored) != nil
}

// ListAwaitedWitnesses returns the witnesses that keep the store from voting.
func (t *Tracker) ListAwaitedWitnesses() []string {
	// A boot whose check has skipped witnesses is about to await them again for its registration.
	if verdict := t.GetVerdict(); !verdict.AwaitsWitnesses && (verdict.MayVote || t.hasMajorities(t.answered) || !t.canAbsentWitnessesProve()) {
		return nil
	}
	return joinAddresses(t.getQuorum().ListAbsentAddresses(t.isAccountedFor), t.listAbsentFormerWitnesses())
}

// getTarget returns the witnesses that the boot's entry points to. A witness with a set points to that instead.
func (t *Tracker) getTarget() []string {
	if t.set == nil {
		return t.lists.getTarget()
	}
	return nil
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
	case t.override.IsConfirmed:
		return true
	default:
		// The recovery brings the peers' witness set. A majority of an outdated one may hide its change, if one member is restored.
		return !progress.LacksWitnessedEntry && (progress.CanVote || t.set == nil)
	}
}

// PlanRound returns the next round, or nil. If record is not nil, the caller first syncs it and calls SetSyncedRecord.
func (t *Tracker) PlanRound(progress Progress) (record *pb.BootRecord, round *Round) {
	target := t.getTarget()
	if len(target) == 0 && t.set == nil {
		return nil, nil
	}
	round, finished := &Round{Entry: t.entry, isForced: t.isForced(), set: t.set}, t.acknowledged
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
	round.Addresses = t.getQuorum().ListAddresses(func(member *pb.WitnessMember) bool {
		return !finished.HasMember(member) || t.destroyed.HasMember(member)
	})
	round.Addresses = joinAddresses(round.Addresses, t.listAbsentFormerWitnesses())
	if len(round.Addresses) == 0 && t.isChecked && (t.entry == nil || t.isRegistered) {
		round = nil
	}
	return record, round
}

func (t *Tracker) makeRecord() *pb.BootRecord {
	if t.set == nil {
		t.lists.adoptAddresses(t.entry.WitnessAddresses)
	}
	record := &pb.BootRecord{Number: t.entry.Number, BootId: t.BootID, IsStale: t.isStale,
		WitnessAddresses: t.listNamedAddresses(), WitnessSet: t.set,
		MayHaveForeignMark: t.needsNumber && !t.isRegistered && !t.hasExclusiveMark()}
	former, _ := t.getFormerWitnesses()
	if record.FormerWitnesses = former.encodeGroups(); t.isProven() {
		earlier := t.Previous.ProvenBootIds
		record.ProvenBootIds = append([]uint64{t.Previous.BootId}, earlier[:min(len(earlier), maxProvenBootCount-1)]...)
	}
	return record
}

// listNamedAddresses returns nil until the store has needed a number or has taken one.
func (t *Tracker) listNamedAddresses() []string {
	if t.set != nil && (t.needsNumber || t.entry != nil) {
		return t.getQuorum().ListAllAddresses()
	}
	return t.lists.named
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
// It reports whether the next round should follow at once.
func (t *Tracker) RecordAnswers(round *Round, answers map[string]*pb.BootResponse) (hasAdvanced bool) {
	t.AdoptSet(witness.FindNewerSet(t.set, answers))
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		t.recordConflicts(answers[address])
		if round.set == t.set {
			hasAdvanced = t.countAnswer(address, answers[address]) || hasAdvanced
		}
	}
	if round.set != t.set {
		return true
	}
	// An entry may have pointed to witnesses that were not asked yet.
	unaskedAddresses := t.getQuorum().ListAbsentAddresses(func(member *pb.WitnessMember) bool {
		return t.answered.HasMember(member) || slices.Contains(round.Addresses, member.Address)
	})
	isUnasked := func(address string) bool { return !slices.Contains(round.Addresses, address) }
	isExempt := round.isForced && len(unaskedAddresses) == 0 && !slices.ContainsFunc(t.listAbsentFormerWitnesses(), isUnasked)
	switch {
	case round.IsReadOnly:
		t.isChecked = t.isChecked || isExempt || t.hasMajorities(t.answered)
	case t.entry.Number <= t.highestNumber || !slices.Equal(t.entry.WitnessAddresses, t.getTarget()):
	case t.hasMajorities(t.acknowledged):
		t.isRegistered = true
		if t.set == nil {
			t.lists.replaceNamed(t.entry.WitnessAddresses)
		}
	case isExempt && !t.canAbsentWitnessesProve():
		t.isRegistered = true
	}
	if t.isRegistered {
		t.former = formerWitnesses{}
	}
	return hasAdvanced
}

// countAnswer reports whether the answer is from a member that the next round need not ask.
func (t *Tracker) countAnswer(address string, answer *pb.BootResponse) bool {
	id, stored := answer.Stamp.GetWitnessId(), answer.Entry
	t.answered[address] = id
	hasSyncedBoot := stored.GetBootId() == t.BootID && stored.Number == t.entry.GetNumber()
	if t.former.countAnswer(address, answer, hasSyncedBoot); hasSyncedBoot {
		t.acknowledged[address] = id
	}
	if t.isConfirmation(stored) {
		t.confirmed[address] = id
		if slices.ContainsFunc(answer.ObservedBootIds, t.isDiskBoot) {
			t.uninterrupted[address] = id
		}
	}
	if !t.isRegistered {
		t.lists.removed = append(t.lists.removed, answer.RemovedAddresses...)
	}
	isMember := !slices.Contains(t.getQuorum().ListAbsentAddresses(t.answered.HasMember), address)
	// Without a set, an erased node needs the statement for its registration.
	if id != 0 && t.set != nil || !answer.IsUnregistered {
		t.destroyed = slices.DeleteFunc(t.destroyed, witness.Answers{address: id}.HasMember)
	}
	return isMember && !slices.Contains(t.destroyed.ListAddresses(), address)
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

// recordConflicts takes the marks and the later boot of any answer, whether or not that counts for a quorum.
func (t *Tracker) recordConflicts(answer *pb.BootResponse) {
	for _, mark := range answer.Marks {
		if known := t.floors[mark.RangeId]; known == nil || witness.CompareMarks(mark, known) > 0 {
			t.floors[mark.RangeId] = mark
		}
	}
	stored := answer.Entry
	if stored == nil || stored.BootId == t.BootID || stored.Number < t.Previous.GetNumber() {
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
	if t.former.followEntry(stored); t.set == nil {
		t.lists.requireAddresses(stored.WitnessAddresses)
	}
}

// GetAcknowledgedCount returns how many of the witnesses that the synced record names have synced the boot's current number.
// It returns 0 until that record lets the next boot rely on the mark.
func (t *Tracker) GetAcknowledgedCount() int {
	if t.record.GetMayHaveForeignMark() || witness.IsChanging(t.set) || t.record.GetWitnessSet() != t.set {
		return 0
	}
	return countAnswers(t.record.GetWitnessAddresses(), t.acknowledged)
}

// GetVerdict returns the current verdict.
func (t *Tracker) GetVerdict() *Verdict {
	verdict := &Verdict{MayVote: t.isRegistered || !t.needsNumber, IsNumbered: t.record != nil, IsStale: t.isStale, WasStale: t.wasStale,
		DefersRecovery:   t.hasLocalEvidence() && (!t.isChecked || t.isProven() && !t.isRegistered),
		WitnessAddresses: t.listNamedAddresses(), WitnessSet: t.set}
	verdict.IsTrusted = verdict.MayVote && (t.IsFormatted || t.override.IsConfirmed && !t.wasStale)
	verdict.AwaitsWitnesses = !verdict.MayVote && (!t.isChecked || t.entry != nil)
	if verdict.Destroyed = slices.Clone(t.destroyed); t.set == nil {
		verdict.UnreplacedAddresses = t.lists.listUnreplacedAddresses()
	}
	if verdict.MayVote {
		verdict.ProvenBootIDs = t.record.GetProvenBootIds()
	}
	if t.isChecked {
		verdict.Floors = t.floors
	}
	return verdict
}
