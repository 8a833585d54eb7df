package widequorum

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// A tick throughout which an entry was withheld adds to the delay score: stalledTickScore if nothing was committed in it, and
	// otherwise 1. Any other tick subtracts 1. So a silent follower costs 2 to 3 ticks, and a slow one about 10.
	maxDelayScore    = 10
	stalledTickScore = 5
	// revocationTicks is how long a wide quorum must keep up before the leader revokes an exemption.
	revocationTicks = 10
	// RetryTicks is the period at which a replica repeats a request that the witnesses have not answered.
	RetryTicks = 3
	// blockedTicks is how long the witnesses may take before IsBlocked holds.
	blockedTicks = 10

	// confirmationContextSize differs from the 8 bytes of Raft's own heartbeat contexts.
	confirmationContextSize = 9
)

// Host is the replica that leads. Leader calls it only from its own methods.
type Host interface {
	// StepAcknowledgment tells Raft that a replica has synced the log up to index.
	StepAcknowledgment(replicaID, index uint64)
	// GetDelayRank returns 0 for a replica that is expected to keep up, and otherwise the more the longer it has been absent.
	GetDelayRank(replicaID uint64) uint64
	// GetTimeoutFactor returns how many ticks count as one for a replica.
	GetTimeoutFactor(replicaID uint64) int
	// GetCoveringPosition returns an entry of the log that is not before any committed one.
	GetCoveringPosition() (term, index uint64)
	// SendExemption queues exemption for the witnesses. Their answer, if any, goes to RecordAnswer.
	SendExemption(exemption *pb.Exemption)
	// SendConfirmationRequests sends the voters a heartbeat with context. Their responses go to RecordConfirmation.
	SendConfirmationRequests(context []byte)
}

type phase uint8

const (
	// phaseWide means that the witnesses have no exemption of this term that names a replica.
	phaseWide phase = iota
	// phaseSending waits for the witnesses, and phaseConfirming for the voters.
	phaseSending
	phaseConfirming
	phaseExempt
)

// Leader decides what one leader may commit in one term. It is not safe for concurrent use.
type Leader struct {
	host          Host
	rangeID, term uint64
	gate          gate
	// epoch is the highest exemption epoch in the log. While it is 0, a majority commits.
	epoch uint64

	phase phase
	// exemption is the last one that was sent, or nil. grantedEpoch is that of the witnesses that have synced it.
	exemption    *pb.Exemption
	grantedEpoch uint64
	confirmedIDs []uint64

	// These are the gate's values at the last tick.
	previousMajorityIndex, previousLimit             uint64
	delayScore, keptUpTickCount, unansweredTickCount int
}

// NewLeader returns the state of a replica that has just won term, and whose log has epoch.
func NewLeader(host Host, descriptor *pb.RangeDescriptor, replicaID, term, commitIndex, epoch uint64) *Leader {
	l := &Leader{host: host, rangeID: descriptor.RangeId, term: term, gate: gate{leaderID: replicaID, limit: commitIndex}, epoch: epoch}
	l.gate.setDescriptor(descriptor)
	return l
}

// SetDescriptor follows the application of a membership change.
func (l *Leader) SetDescriptor(descriptor *pb.RangeDescriptor) { l.gate.setDescriptor(descriptor) }

// GetEpoch returns the highest exemption epoch in the log.
func (l *Leader) GetEpoch() uint64 { return l.epoch }

// RaiseEpoch follows the proposal of epoch, before any acknowledgment of that entry.
func (l *Leader) RaiseEpoch(epoch uint64) {
	if l.epoch == 0 {
		l.gate.limit = max(l.gate.limit, l.gate.getMajorityIndex())
	}
	if l.epoch = epoch; l.phase > phaseSending && l.grantedEpoch < epoch {
		l.sendExemption(l.exemption.ReplicaIds)
	}
}

// RecordAcknowledgment takes the place of Raft's handling of a successful append.
func (l *Leader) RecordAcknowledgment(replicaID, index uint64) {
	sender := l.gate.findMember(replicaID)
	switch {
	case sender == nil: // Raft does not know it either.
	case index <= sender.releasedIndex:
		l.host.StepAcknowledgment(replicaID, index) // This commits nothing, but may end a probe.
	case l.epoch == 0:
		sender.syncedIndex, sender.releasedIndex = index, index
		l.host.StepAcknowledgment(replicaID, index)
	default:
		sender.syncedIndex = max(sender.syncedIndex, index)
		l.gate.releaseAcknowledgments(l.host)
	}
}

// RunStep requests an exemption if one is due, and reports whether it stepped Raft.
func (l *Leader) RunStep() (hasStepped bool) {
	if l.epoch == 0 {
		return false
	}
	hasStepped = l.gate.releaseAcknowledgments(l.host)
	majorityIndex := l.gate.getMajorityIndex()
	if l.gate.limit >= majorityIndex || l.isAwaitingExemption() {
		return hasStepped
	}
	isPrompt := func(replicaID uint64) bool {
		return slices.Contains(l.gate.exemptIDs, replicaID) || l.isPrompt(replicaID)
	}
	needsSlowVoter := !l.gate.hasQuorum(getWideCount, isPrompt)
	if !needsSlowVoter && l.delayScore < maxDelayScore {
		return hasStepped
	}
	replicaIDs := l.gate.chooseExemptIDs(majorityIndex, l.host.GetDelayRank)
	isOverdue := func(replicaID uint64) bool {
		isDelayed := needsSlowVoter && !l.isPrompt(replicaID) || l.delayScore >= maxDelayScore*l.host.GetTimeoutFactor(replicaID)
		return isDelayed && !slices.Contains(l.gate.exemptIDs, replicaID)
	}
	if slices.ContainsFunc(replicaIDs, isOverdue) {
		l.sendExemption(replicaIDs)
	}
	return hasStepped
}

func (l *Leader) isPrompt(replicaID uint64) bool { return l.host.GetDelayRank(replicaID) == 0 }

// HasExemption reports whether the witnesses may have an exemption of this term that names a replica, and is not being revoked.
func (l *Leader) HasExemption() bool { return len(l.exemption.GetReplicaIds()) > 0 }

func (l *Leader) isAwaitingExemption() bool { return l.HasExemption() && l.phase != phaseExempt }

// sendExemption ends the current exemption. Without replicaIDs it sends a revocation.
func (l *Leader) sendExemption(replicaIDs []uint64) {
	l.exemption = &pb.Exemption{RangeId: l.rangeID, Term: l.term, Serial: l.exemption.GetSerial() + 1, ReplicaIds: replicaIDs}
	l.exemption.LogTerm, l.exemption.LogIndex = l.host.GetCoveringPosition()
	l.phase, l.gate.exemptIDs, l.keptUpTickCount, l.unansweredTickCount = phaseSending, nil, 0, 0
	l.host.SendExemption(l.exemption)
}

// RecordAnswer takes the answer to sent. It returns a term if the witnesses have a later exemption, which no leader below that
// term can replace. Otherwise it returns 0.
func (l *Leader) RecordAnswer(sent *pb.Exemption, answer Answer) (requiredTerm uint64) {
	switch {
	case sent != l.exemption || l.phase != phaseSending || answer.Epoch < l.epoch:
	case witness.CompareExemptions(answer.Latest, sent) > 0 || answer.HasConflict:
		return max(answer.Latest.Term, l.term+1)
	case l.HasExemption():
		l.phase, l.grantedEpoch, l.confirmedIDs = phaseConfirming, answer.Epoch, []uint64{l.gate.leaderID}
		l.host.SendConfirmationRequests(l.makeConfirmationContext())
	default:
		l.phase = phaseWide
	}
	return 0
}

func (l *Leader) makeConfirmationContext() []byte {
	context := make([]byte, confirmationContextSize)
	binary.LittleEndian.PutUint64(context, l.exemption.GetSerial())
	return context
}

// IsConfirmationContext reports whether a heartbeat response with context belongs to RecordConfirmation, and not to Raft.
func IsConfirmationContext(context []byte) bool { return len(context) == confirmationContextSize }

// RecordConfirmation takes a heartbeat response in the leader's term. RunStep then commits what it allows.
func (l *Leader) RecordConfirmation(replicaID uint64, context []byte) {
	if l.phase != phaseConfirming || !bytes.Equal(context, l.makeConfirmationContext()) || slices.Contains(l.confirmedIDs, replicaID) {
		return
	}
	l.confirmedIDs = append(l.confirmedIDs, replicaID)
	if l.gate.hasQuorum(getMajorityCount, func(voterID uint64) bool { return slices.Contains(l.confirmedIDs, voterID) }) {
		l.phase, l.gate.exemptIDs, l.delayScore = phaseExempt, l.exemption.ReplicaIds, 0
	}
}

// RunTick measures the delay of the wide quorum, revokes an exemption that is no longer needed, and repeats lost requests.
func (l *Leader) RunTick() {
	if l.epoch == 0 {
		return
	}
	switch limit := l.gate.limit; {
	case limit >= l.previousMajorityIndex:
		l.delayScore = max(0, min(l.delayScore, maxDelayScore)-1)
	case limit == l.previousLimit:
		l.delayScore += stalledTickScore
	default:
		l.delayScore++
	}
	majorityIndex := l.gate.getMajorityIndex()
	// A slow voter would be exempted again at once, unless the range is idle.
	isKeepingUp := l.gate.getWideIndex() >= l.previousMajorityIndex &&
		(majorityIndex == l.previousMajorityIndex || l.gate.hasQuorum(getWideCount, l.isPrompt))
	if l.keptUpTickCount++; !isKeepingUp {
		l.keptUpTickCount = 0
	}
	l.previousMajorityIndex, l.previousLimit = majorityIndex, l.gate.limit

	switch l.unansweredTickCount++; {
	case l.HasExemption() && l.keptUpTickCount >= revocationTicks:
		l.sendExemption(nil)
	case l.phase == phaseSending && l.unansweredTickCount%RetryTicks == 0:
		l.host.SendExemption(l.exemption)
	case l.phase == phaseConfirming:
		l.host.SendConfirmationRequests(l.makeConfirmationContext())
	}
}

// IsBlocked reports whether the leader commits nothing because too few witnesses answer.
func (l *Leader) IsBlocked() bool {
	return l.phase == phaseSending && l.unansweredTickCount >= blockedTicks && l.gate.limit < l.gate.getMajorityIndex()
}

// IsIdle reports whether RunTick has nothing to do until the next acknowledgment.
func (l *Leader) IsIdle() bool {
	return l.phase == phaseWide || l.phase == phaseExempt && l.gate.getWideIndex() < l.gate.getMajorityIndex()
}
