package volumestate

import (
	"fmt"

	"github.com/rangestore/rangestore/internal/slotset"
)

// Evidence is what one controller term knows of the members of a volume. The caller invalidates each member that it adds.
type Evidence struct {
	// unproven members are not known to be complete. compared and refuted are subsets of it.
	unproven slotset.Set
	// compared members have all chunks that the members that answered could supply.
	compared slotset.Set
	// refuted members lacked a referenced chunk in a scan. Only another scan ends that.
	refuted slotset.Set
	// verified members had every referenced chunk in a scan. They are neither unproven nor damaged.
	verified slotset.Set
	damaged  slotset.Set
	// keepingUnread members are complete, and report damage only for unread blocks that a quarantine keeps.
	keepingUnread slotset.Set
	// fullHistory members had run since the volume opened, in a scan of their current boot.
	fullHistory slotset.Set
	// scanning members have not been invalidated since the running scan began.
	scanning slotset.Set

	isTracked bool
	// isUnreferenced means that no chunk of the volume is or can become referenced.
	isUnreferenced bool
	// isQuarantined and isRecovered are those of the last scan. isQuarantineLossAccepted is the operator's answer to it.
	isQuarantined, isRecovered, isQuarantineLossAccepted bool
	// hasTooFewDisks and hasTooFewSources are those of the last scan.
	hasTooFewDisks, hasTooFewSources bool
	// hasInvalidatedLagging means that a scan has invalidated the lagging members since the last return or replacement of a member.
	// It limits that to one comparison, because the shards of an interrupted write can differ permanently.
	hasInvalidatedLagging bool
}

// ScanResult is the outcome of a reference scan for one sealed volume.
type ScanResult struct {
	// Complete members hold every referenced chunk intact, and Incomplete ones do not. The others did not answer.
	Complete, Incomplete slotset.Set
	// Damaged members have reported damage, which may concern unreferenced chunks only.
	Damaged slotset.Set
	// Lagging members lack shards that another member has. It is empty unless every member has answered.
	Lagging slotset.Set
	// FullHistory members have run since the volume opened, and so have every acknowledged chunk.
	FullHistory slotset.Set
	// IsUnreferenced means that no part record references the volume, and that no member accepts writes.
	IsUnreferenced bool
	// IsProvisional means that a recovery has lost references, or may yet restore some. Nothing is released then.
	IsProvisional bool
	// IsQuarantined means that the quarantine of some range may cover chunks of the volume.
	IsQuarantined bool
	// IsRecovered means that a recovery has rebuilt some range, so that quarantined chunks may hold acknowledged writes.
	IsRecovered bool
	// HasTooFewDisks means that fewer members and former members than a read needs still exist. One whose disk lacks its file does not.
	HasTooFewDisks bool
}

// GetUnprovenSlots returns the members that are not known to be complete.
func (e *Evidence) GetUnprovenSlots() slotset.Set { return e.unproven }

// GetDamagedSlots returns the members that have reported damage since their last repair.
func (e *Evidence) GetDamagedSlots() slotset.Set { return e.damaged }

// GetRefutedSlots returns the slots that only a scan can make complete. The caller stores them for the next term.
func (e *Evidence) GetRefutedSlots() slotset.Set { return e.refuted }

// GetScanningSlots returns the members for which the result of the running scan counts.
func (e *Evidence) GetScanningSlots() slotset.Set { return e.scanning }

// IsUnreferenced reports whether a scan has shown that no chunk of the volume is or can become referenced.
func (e *Evidence) IsUnreferenced() bool { return e.isUnreferenced }

// MayRebuildWithoutSource reports whether an empty member may replace one that does not answer.
func (e *Evidence) MayRebuildWithoutSource() bool {
	return e.isUnreferenced && (!e.isQuarantined || e.isQuarantineLossAccepted || e.hasTooFewDisks)
}

// AwaitsQuarantinedSource reports whether only a quarantine forbids a rebuild without a source.
// An online disk is no source if the last scan has found it without its member.
func (e *Evidence) AwaitsQuarantinedSource(isUnavailable bool) bool {
	return (isUnavailable || e.hasTooFewSources) && e.isUnreferenced && !e.MayRebuildWithoutSource()
}

// SetTracked records whether the record names every replaced disk that the volume may need.
func (e *Evidence) SetTracked(isTracked bool) { e.isTracked = isTracked }

// AcceptQuarantineLoss gives up the quarantined chunks that the members may lack.
func (e *Evidence) AcceptQuarantineLoss() { e.isQuarantineLossAccepted = true }

// InvalidateMembers forgets all proofs for members that have restarted, or may have lost chunks.
func (e *Evidence) InvalidateMembers(slots slotset.Set) {
	e.unproven |= slots
	e.compared &^= slots
	e.verified &^= slots
	e.scanning &^= slots
	e.fullHistory &^= slots
	e.keepingUnread &^= slots
}

// ReplaceMember records that slot has another disk, or none.
func (e *Evidence) ReplaceMember(slot int) {
	e.InvalidateMembers(1 << slot)
	e.damaged &^= 1 << slot
	e.RepeatComparisons()
}

// RepeatComparisons follows the return of a member, which may have chunks that the compared ones lack.
func (e *Evidence) RepeatComparisons() { e.compared, e.hasInvalidatedLagging = 0, false }

// RecordDamage notes members that have reported damage.
func (e *Evidence) RecordDamage(slots slotset.Set) {
	e.damaged |= slots
	e.keepingUnread &^= slots
	e.fullHistory &^= slots
	e.verified &^= slots
}

// BeginRepair precedes the repair of slot in place, which may leave it partial. That of a member in GetKeepingUnreadSlots is a
// periodic check, and changes nothing before EndRepair.
func (e *Evidence) BeginRepair(slot int) {
	if !(e.unproven | e.keepingUnread).HasSlot(slot) {
		e.InvalidateMembers(1 << slot)
	}
}

// EndRepair follows every repair of slot in place, before its result is recorded.
func (e *Evidence) EndRepair(slot int, keepsUnreadBlocks bool) {
	if e.keepingUnread.HasSlot(slot) && !keepsUnreadBlocks {
		e.InvalidateMembers(1 << slot)
	}
}

// RecordKeptUnreadBlocks follows RecordCompleteMembers for a member whose only damage is unread blocks that a quarantine keeps.
func (e *Evidence) RecordKeptUnreadBlocks(slots slotset.Set) { e.keepingUnread |= slots &^ e.unproven }

// GetKeepingUnreadSlots returns the members whose reports of unread blocks the caller ignores. It repairs them periodically instead.
func (e *Evidence) GetKeepingUnreadSlots() slotset.Set { return e.keepingUnread }

// ClearDamage follows a repair of slot. The member reports any damage that remains.
func (e *Evidence) ClearDamage(slot int) { e.damaged &^= 1 << slot }

// RecordCompleteMembers notes members that were opened in their current boot, or were compared with a complete member.
func (e *Evidence) RecordCompleteMembers(slots slotset.Set) {
	e.RecordComparedMembers(slots)
	e.unproven &^= slots &^ e.refuted
	e.compared &= e.unproven
	e.assertInvariants()
}

// RecordComparedMembers notes members whose comparison had no complete member, or skipped chunks.
func (e *Evidence) RecordComparedMembers(slots slotset.Set) { e.compared |= slots & e.unproven }

// RecordRefutedMembers notes slots that lacked a referenced chunk in a scan.
func (e *Evidence) RecordRefutedMembers(slots slotset.Set) {
	e.InvalidateMembers(slots)
	e.refuted |= slots
}

// BeginScan precedes the first request of a scan of the slotCount members. Those that await their comparison get no
// verdict, because only the comparison copies quarantined chunks.
func (e *Evidence) BeginScan(slotCount int) {
	e.scanning = getAllSlots(slotCount) &^ (e.unproven &^ e.compared)
}

// RecordScan applies the result of the scan that BeginScan has announced. dataCount members suffice for a read.
func (e *Evidence) RecordScan(result ScanResult, dataCount int) {
	if result.Complete&result.Incomplete != 0 {
		panic(fmt.Sprintf("volumestate: scan result %+v has a slot that is both complete and incomplete", result))
	}
	complete, incomplete := result.Complete&e.scanning, result.Incomplete&e.scanning
	if !e.isTracked {
		// The proofs of the members that did not answer may come from a release that trusted any full comparison.
		e.InvalidateMembers(e.scanning &^ complete &^ e.unproven)
	}
	e.RecordRefutedMembers(incomplete)
	e.refuted &^= complete
	proven := complete &^ (e.damaged | result.Damaged&^e.keepingUnread)
	e.RecordCompleteMembers(proven)
	if proven != 0 { // A comparison with a complete member spares the members without a verdict another scan.
		e.compared &= complete | e.refuted
	}
	e.fullHistory, e.hasTooFewDisks = result.FullHistory&proven, result.HasTooFewDisks
	e.hasTooFewSources = result.Incomplete != 0 && result.Complete.GetCount() < dataCount
	e.scanning, e.isQuarantined, e.isRecovered = 0, result.IsQuarantined, result.IsRecovered
	if result.IsProvisional {
		e.verified, e.isTracked, e.isUnreferenced = 0, false, false
		return
	}
	e.verified |= proven
	e.isUnreferenced = result.IsUnreferenced
	e.isTracked = e.isTracked || result.IsUnreferenced || complete.GetCount() >= dataCount
	if result.IsQuarantined && result.IsUnreferenced {
		e.verified = proven // A member may have been rebuilt without a source, which only a scan of all members shows.
		e.invalidateLaggingMembers(result.Lagging)
	}
	e.assertInvariants()
}

// invalidateLaggingMembers causes a comparison of slots. It clears isUnreferenced, so that the comparison needs its sources.
func (e *Evidence) invalidateLaggingMembers(slots slotset.Set) {
	if slots != 0 && !e.hasInvalidatedLagging {
		e.InvalidateMembers(slots)
		e.hasInvalidatedLagging, e.isUnreferenced = true, false
	}
}

func (e *Evidence) assertInvariants() {
	if (e.compared|e.refuted)&^e.unproven != 0 || e.verified&(e.unproven|e.damaged) != 0 {
		panic(fmt.Sprintf("volumestate: inconsistent evidence %+v", *e))
	}
}

func getAllSlots(slotCount int) slotset.Set { return 1<<slotCount - 1 }
