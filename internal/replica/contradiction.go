package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// A leader lacks a committed entry only if a majority has lost it. Raft does not compare committed entries, so a follower that
// still has the entry does, acknowledges nothing, and reports its history like a witness:
//
//   - If the leader's history contains it, the lost entries raised no progress, and a snapshot replaces the follower.
//   - Otherwise the range is suspended as rolled back, and the follower keeps what may be the last copy of acknowledged writes.

// refuseContradictingLeader reports whether Raft must not step m, which is from a leader of the current term or a later one.
func (r *replica) refuseContradictingLeader(m message) bool {
	if r.contradictsCommittedEntry(m.Message) {
		r.recordContradiction(m.GetTerm())
	}
	if r.contradictingTerm != m.GetTerm() {
		return false
	}
	if r.applied.Index == r.log.commit {
		report := &pb.ContradictionReport{RangeId: r.rangeID, ReplicaId: r.replicaID, Term: m.GetTerm(), Mark: r.makeAppliedMark()}
		m.peer.addToOutbox(func(outbox *pb.RaftBatch) {
			outbox.ContradictionReports = append(outbox.ContradictionReports, report)
		})
	}
	// Heartbeats keep the follower from campaigning, and commit nothing that it has not acknowledged.
	return m.GetType() == raftpb.MsgApp
}

// contradictsCommittedEntry reports whether an append comes from another continuation of the log.
func (r *replica) contradictsCommittedEntry(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || m.GetIndex() >= r.log.commit {
		return false
	}
	compared := position{m.GetLogTerm(), m.GetIndex()}
	if count := min(uint64(len(m.Entries)), r.log.commit-m.GetIndex()); count > 0 {
		compared = position{m.Entries[count-1].GetTerm(), m.GetIndex() + count}
	}
	return r.contradictsPosition(compared)
}

// contradictsPosition requires that the replica has committed the index of entry.
func (r *replica) contradictsPosition(entry position) bool {
	if entry.index < r.applied.TruncatedIndex {
		return entry.term > r.applied.TruncatedTerm
	}
	term, err := r.log.Term(entry.index)
	return err == nil && term != entry.term
}

func (r *replica) recordContradiction(leaderTerm uint64) {
	if r.contradictingTerm < leaderTerm {
		r.contradictingTerm = leaderTerm
		r.store.logger.Warn("the leader lacks entries that this replica has committed; most disks of the range were restored",
			"range", r.rangeID, "leader_term", leaderTerm, "commit_index", r.log.commit, "progress", r.applied.Progress)
	}
}

func (r *replica) makeAppliedMark() *pb.Mark {
	return witness.MakeMark(makeAppliedClaim(r.span, r.applied))
}

func (r *replica) handleContradictionReport(report *pb.ContradictionReport) {
	sender := r.findMember(report.ReplicaId)
	switch {
	case sender == nil || !r.isLeader() || report.Term != r.log.term:
	case r.hasForgotten(report.Mark):
		r.suspendIfForgotten(report.Mark)
	default:
		r.requestSnapshot(sender, false)
	}
}

// isContradictingSnapshot reports whether header comes from another continuation of the log. A sender that is only behind does not.
func (r *replica) isContradictingSnapshot(header *pb.SnapshotHeader) bool {
	if header.SenderTerm < r.log.term || header.OnlyIfMissing {
		return false
	}
	last := position{header.Applied.Term, header.Applied.Index}
	if last.index <= r.log.commit && r.contradictsPosition(last) || last.index >= r.applied.Index && r.lacksAppliedProgress(header) {
		r.recordContradiction(header.SenderTerm)
	}
	return r.contradictingTerm != 0 && r.contradictingTerm == header.SenderTerm
}

func (r *replica) lacksAppliedProgress(header *pb.SnapshotHeader) bool {
	return witness.IsConflict(makeAppliedClaim(r.span, header.Applied), r.makeAppliedMark())
}

// checkContradictingSnapshot returns nil if the snapshot may replace the replica and its whole log.
func (r *replica) checkContradictingSnapshot(header *pb.SnapshotHeader) error {
	if r.applied.Index < r.log.commit || r.lacksAppliedProgress(header) {
		return object.NewError(object.Conflict, "the snapshot of range %x at progress %d may lack writes of the replica at progress %d",
			r.rangeID, header.Applied.Progress, r.applied.Progress)
	}
	return nil
}
