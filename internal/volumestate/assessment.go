package volumestate

import "github.com/rangestore/rangestore/internal/slotset"

// Volume is the record of a volume, with the conditions of its disks and the evidence for its members.
type Volume struct {
	// SlotCount is 0 for a tombstone.
	SlotCount, DataCount int
	IsSealed, IsArchive  bool
	// FormerCount is the number of former members in the record.
	FormerCount int
	// UnreadFormerCount is the number of those that are not online.
	UnreadFormerCount int
	// HasUncomparedFormer means that one of them was replaced without a complete member, under the rule for archive volumes.
	HasUncomparedFormer bool
	// Online slots have a working disk on a live node. The nodes of Unreported slots have not had the time to report.
	Online, Unreported slotset.Set
	// IsRepairBlocked means that the last repair has failed.
	IsRepairBlocked bool
	Evidence        Evidence
}

// MemberState is what is known of the member of one slot, in ascending order of trust.
type MemberState uint8

// The values of MemberState.
const (
	// MemberAbsent is a vacant slot, or a disk that is not online.
	MemberAbsent MemberState = iota
	// MemberUncompared needs a repair in place: it is new, has restarted, has reported damage, or lacked a chunk in a scan.
	MemberUncompared
	// MemberCompared has what the other members can supply, and needs a scan.
	MemberCompared
	// MemberComplete has each chunk that is or can become referenced.
	MemberComplete
	// MemberVerified is complete, and a scan has confirmed that.
	MemberVerified
)

// GetMemberState returns the state of the member of slot.
func (v *Volume) GetMemberState(slot int) MemberState {
	switch e := &v.Evidence; {
	case !v.Online.HasSlot(slot):
		return MemberAbsent
	case (e.damaged | e.unproven&^e.compared).HasSlot(slot):
		return MemberUncompared
	case e.compared.HasSlot(slot):
		return MemberCompared
	case e.verified.HasSlot(slot):
		return MemberVerified
	default:
		return MemberComplete
	}
}

// ScanNeed is the reason for a reference scan of a volume.
type ScanNeed uint8

// The values of ScanNeed.
const (
	ScanNotNeeded ScanNeed = iota
	// ScanForRetirement may show that the volume is empty. AssessVolume never asks for it.
	ScanForRetirement
	// ScanForTracking is needed only before a disk that cannot be read is released.
	ScanForTracking
	// ScanRequired is needed for health, or to release former members.
	ScanRequired
)

// Assessment is the result of AssessVolume.
type Assessment struct {
	// Usable members are complete or verified. Uncompared ones need a repair in place.
	Usable, Uncompared slotset.Set
	IsDegraded         bool
	// IsUnavailable means that too few members can serve reads. Members in any state but MemberAbsent do.
	IsUnavailable bool
	// MayLackChunks means that any disk that has held the volume may have the last copy of a referenced chunk.
	MayLackChunks bool
	// NeedsFormerMembers means that the former members are to be searched for chunks that the current ones lack.
	NeedsFormerMembers bool
	// MayReleaseFormerMembers means that the former members may leave the record, and be deleted.
	MayReleaseFormerMembers bool
	// MayLackQuarantinedChunks means that the disks that are not online stay in the record nevertheless.
	MayLackQuarantinedChunks bool
	Scan                     ScanNeed
}

// AssessVolume returns the health of v, and what may be done with its former members.
func AssessVolume(v *Volume) Assessment {
	var slots [MemberVerified + 1]slotset.Set
	for slot := range v.SlotCount {
		slots[v.GetMemberState(slot)] |= 1 << slot
	}
	all, usable := getAllSlots(v.SlotCount), slots[MemberComplete]|slots[MemberVerified]
	result := Assessment{
		Usable:        usable,
		Uncompared:    slots[MemberUncompared],
		IsDegraded:    usable != all || v.HasUncomparedFormer,
		IsUnavailable: (v.Online | v.Unreported).GetCount() < v.DataCount,
	}
	if !v.IsSealed || v.SlotCount == 0 {
		return result // A repair seals its volume before it replaces a member.
	}
	if v.IsArchive {
		compared := usable | slots[MemberCompared]
		result.MayLackChunks = compared.GetCount() < v.DataCount
		result.NeedsFormerMembers = v.FormerCount > 0 || result.MayLackChunks
		result.MayReleaseFormerMembers = compared == all
		return result
	}
	lacksSources := usable.GetCount() < v.DataCount && !v.Evidence.MayRebuildWithoutSource()
	awaitsProof := v.Online&(v.Evidence.compared|v.Evidence.refuted) != 0
	result.MayLackChunks = lacksSources || !v.Evidence.isTracked
	result.NeedsFormerMembers = lacksSources || awaitsProof
	result.MayReleaseFormerMembers = slots[MemberVerified] == all
	mayBeOldImages := v.Evidence.isRecovered && (v.Evidence.fullHistory&v.Online).GetCount() < v.DataCount
	// An online former member counts too, because it can fail before its comparison has removed it from the record.
	mayBeEmpty := v.Evidence.isUnreferenced && v.FormerCount > v.Online.GetCount()-v.DataCount
	result.MayLackQuarantinedChunks = v.Evidence.isQuarantined && !v.Evidence.isQuarantineLossAccepted && v.UnreadFormerCount > 0 &&
		(mayBeOldImages || mayBeEmpty)
	switch {
	case v.Unreported != 0:
	case v.Online&v.Evidence.compared != 0,
		lacksSources && (result.IsUnavailable || v.IsRepairBlocked),
		v.FormerCount > 0 && usable == all && !result.MayReleaseFormerMembers:
		result.Scan = ScanRequired
	case !v.Evidence.isTracked && !lacksSources:
		result.Scan = ScanForTracking
	}
	return result
}
