package replica

import (
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/evidence"
	"github.com/rangestore/rangestore/internal/witness"
)

// witnessedFloor is the last entry that raised the progress, as the witnesses knew it when the store started. The replica votes
// for no log behind it. So a rolled-back majority elects nobody and appends nothing, and the newest log wins whenever it returns.
type witnessedFloor struct {
	position position
	// mark is the source of position, or nil.
	mark *pb.Mark
	// reported has the log positions of the other voters, by replica ID, from the queries with nonce.
	reported         map[uint64]position
	nonce, queryTick uint64
}

type floorStatus uint8

const (
	// floorAbsent means that the replica has seen no mark.
	floorAbsent floorStatus = iota
	// floorUnknown means that too few voters have answered.
	floorUnknown
	floorReached
	// floorLost means that a majority of the voters answers, and is behind.
	floorLost
)

// updateFloor adopts the mark of verdict.
func (f *witnessedFloor) updateFloor(verdict *evidence.Verdict, rangeID, epoch uint64) {
	mark := verdict.Floors[rangeID]
	f.mark, f.position = mark, position{}
	if mark.GetEpoch() >= epoch {
		f.position.term, f.position.index = witness.GetRequiredPosition(mark)
	}
}

func (f *witnessedFloor) recordReport(report *pb.RecoveryReport) {
	if f.nonce != 0 && report.Nonce == f.nonce {
		f.reported[report.ReplicaId] = position{report.LastTerm, report.LastIndex}
	}
}

// contradictsFloor reports whether the log lacks the entry of the floor although it is not behind that.
func (r *replica) contradictsFloor() bool {
	floor := r.recovery.floor.position
	switch {
	case floor.index == 0 || r.log.last.isBehind(floor) || floor.index < r.applied.TruncatedIndex:
		return false
	case r.log.last.index < floor.index:
		return true
	}
	term, err := r.log.Term(floor.index)
	return err == nil && term != floor.term
}

// hasSupersededTail reports whether only uncommitted entries contradict the floor. An intact disk has such entries if a later
// leader has committed the entry of an earlier term, as in figure 8 of the Raft paper. That leader's entry is the mark's last
// applied one, and every log of the same history that is not behind it has the floor.
func (r *replica) hasSupersededTail() bool {
	f := &r.recovery.floor
	if r.log.commit >= f.position.index || !r.log.last.isBehind(position{f.mark.Term, f.mark.Index}) || !r.contradictsFloor() {
		return false
	}
	committedTerm, err := r.log.Term(r.log.commit)
	return err == nil && committedTerm <= f.position.term
}

// getCreditedPosition returns the end of the log, or zero while it has a superseded tail. Such a log must not pass for one that
// has the floor. No recovery needs it: the majority that has committed the floor has every earlier entry too.
func (r *replica) getCreditedPosition() position {
	if r.hasSupersededTail() {
		return position{}
	}
	return r.log.last
}

// hasDivergedFromFloor reports whether the replica belongs to another history than the witnessed one.
func (r *replica) hasDivergedFromFloor() bool {
	f := &r.recovery.floor
	return f.position.index != 0 &&
		(witness.HasDiverged(r.applied.History, r.applied.Progress, f.mark) || r.contradictsFloor() && !r.hasSupersededTail())
}

// needsFloorQuery reports whether the replica has to find out if any voter can be elected.
func (r *replica) needsFloorQuery() bool {
	return r.getCreditedPosition().isBehind(r.recovery.floor.position) && !r.isLeader() && !r.hasUsableLeader()
}

func (r *replica) queryFloor() {
	f, tick := &r.recovery.floor, r.store.getTick()
	if !r.needsFloorQuery() {
		f.nonce, f.reported = 0, nil
		return
	}
	if f.nonce == 0 {
		f.nonce, f.reported, f.queryTick = r.store.newID(), map[uint64]position{}, 0
	}
	if tick >= f.queryTick {
		f.queryTick = tick + recoveryRetryTicks
		for _, listed := range r.newest.Replicas {
			r.sendRecoveryRequest(listed, f.nonce, 0)
		}
	}
}

func (r *replica) getFloorStatus() floorStatus {
	f := &r.recovery.floor
	switch {
	case f.mark == nil:
		return floorAbsent
	case !r.needsFloorQuery():
		return floorReached
	}
	isReached := false
	hasAnswers := hasQuorum(r.newest, func(replicaID uint64) bool {
		reported, hasReported := f.reported[replicaID]
		hasReported = hasReported && !r.store.getPeer(r.newest.Replicas[findReplicaIndex(r.newest, replicaID)]).isUnresponsive()
		isReached = isReached || hasReported && !reported.isBehind(f.position)
		return hasReported || replicaID == r.replicaID
	})
	switch {
	case isReached:
		return floorReached
	case hasAnswers:
		return floorLost
	default:
		return floorUnknown
	}
}
