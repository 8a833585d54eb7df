package widequorum

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// The absent voter may have led terms of which only restored disks knew. A resumption has all others persist their highest term, and
// then TermJumpCount more, each TermJump above the last and only after all have persisted that. So no term exceeds one that they
// report by more than one unfinished jump plus the elections since, and the last jump is above every term.
//
// That needs an intact voter in any two resumptions. Of 3 voters they may share only the restored one. So each jump is preceded by a
// query of the witnesses, and then by their record of its term, from which a later resumption starts.
//
// A change of the witness set can lose that record, but then begins an epoch. The query has shown the former set to be current after
// all reporting voters had persisted the term before the jump. So the entry of the epoch is committed in at least that term, and a
// later resumption, which needs a voter that has applied it, starts at most one jump below the lost record.
const (
	// TermJump exceeds the number of elections that a bare majority can hold in 10 years.
	TermJump      = 1 << 32
	TermJumpCount = 2
)

// Reports summarizes the reports of all voters but one.
type Reports struct {
	// Range is the newest descriptor.
	Range    *pb.RangeDescriptor
	AbsentID uint64
	// RecoveredIDs are the replicas that have reported as recovered, and so have forgotten no commit.
	RecoveredIDs []uint64
	// BestTerm and BestIndex are the end of the best log.
	BestTerm, BestIndex uint64
	// Epoch is the highest exemption epoch that one of them has applied.
	Epoch uint64
}

// HasEveryCommit reports whether the best log has every committed entry, if at most a minority of the disks is restored.
// answer must be to a query that began after the reports were complete.
func (r Reports) HasEveryCommit(answer Answer) bool {
	latest := answer.Latest
	switch {
	case r.Epoch == 0 || r.Epoch != answer.Epoch:
		return false
	case r.BestTerm > latest.GetTerm():
		return true // A later leader had every entry that was committed under an exemption.
	case r.BestTerm < latest.GetLogTerm() || r.BestTerm == latest.GetLogTerm() && r.BestIndex < latest.GetLogIndex():
		return false
	}
	isPresentVoterExempt := slices.ContainsFunc(r.Range.Replicas, func(listed *pb.ReplicaDescriptor) bool {
		return getHalves(listed.Role) != 0 && listed.ReplicaId != r.AbsentID && slices.Contains(latest.GetReplicaIds(), listed.ReplicaId)
	})
	return !isPresentVoterExempt || r.hasRecoveredCopy(latest.GetReplicaIds())
}

// hasRecoveredCopy reports whether, in each half, every wide quorum has a recovered voter that is not exempt. That voter has synced
// each commit, however many other disks are restored or lost.
func (r Reports) hasRecoveredCopy(exemptIDs []uint64) bool {
	var g gate
	g.setDescriptor(r.Range)
	getCount := func(voterCount int) int { return voterCount - getWideCount(voterCount) + 1 }
	return g.hasQuorum(getCount, func(replicaID uint64) bool {
		return slices.Contains(r.RecoveredIDs, replicaID) && !slices.Contains(exemptIDs, replicaID)
	})
}
