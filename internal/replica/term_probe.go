package replica

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// A read that Raft confirms takes a replica's worker and mutex three times, behind appends and apply. A term probe takes
// neither: the leader asks the voters for their published terms on a connection of its own, and serves its applied state once
// a quorum is still in its term. That is linearizable because
//
//   - a replica publishes a term before it votes in it, so no later leader existed when the read arrived;
//   - only a leader answers commands and reads, and only from applied state, so nothing unapplied has been observed;
//   - the leader has applied an entry of its own term, and with it everything that earlier leaders have answered;
//   - its log has no unapplied split or membership change, which it publishes before it sends one. Another replica
//     could apply that first, and answer commands for the right side or count another quorum.
//
// In every other case, and after a refusal or a timeout, the reads go through ReadIndex. See journal/decisions/term-probes.md.
//
// The argument needs only that each term is read after the read began. So the caller can ask the followers while its query travels
// to the leader, which saves a round trip. See journal/decisions/read-tail.md.

const probeTimeoutTicks = 3

// CallerProbe is a term probe that the caller of a read has sent, and evaluates.
type CallerProbe struct {
	Request *pb.CallerProbe
	// UnconfirmedTerm is set before the read gets a view. Unless it is 0, the caller must confirm that term before it uses the result.
	UnconfirmedTerm uint64
}

// trySkipProbe reports whether a majority of the caller's voters would confirm the leadership of r. p may be nil.
func (p *CallerProbe) trySkipProbe(r *replica) bool {
	if p == nil {
		return false
	}
	p.UnconfirmedTerm = 0
	current := r.getStatus()
	isSameVoter := func(listed *pb.ReplicaDescriptor, id uint64) bool {
		return listed.ReplicaId == id && listed.Role == roleVoter
	}
	if !current.canProbe || p.Request.RangeId != r.rangeID || p.Request.LeaderReplicaId != r.replicaID ||
		p.Request.Generation != current.descriptor.Generation || !slices.EqualFunc(current.descriptor.Replicas, p.Request.VoterIds, isSameVoter) {
		return false
	}
	p.UnconfirmedTerm = current.term
	return true
}

// GetFollowedTerm returns the term of a follower that may confirm a leader, or else 0. It takes no replica's mutex.
func (s *Store) GetFollowedTerm(storeID, rangeID, replicaID uint64) uint64 {
	if r := s.registry.findByID(rangeID); r != nil && r.replicaID == replicaID && s.storeID == storeID && !s.isStopped() {
		// A known leader proves that the term is not that of a restored disk.
		if current := r.getStatus(); current.leaderPeer != nil && !current.isRecovering {
			return current.term
		}
	}
	return 0
}

// probeTracker holds the reads of one range that wait for a term probe. One probe is in flight at a time.
type probeTracker struct {
	// isActive is set from a read until a tick finds nothing to expire or to count.
	isActive atomic.Bool

	mutex sync.Mutex
	// waiting arrived after the probe in flight began, and probed before.
	waiting, probed []read
	// These describe the probe in flight. voters are the replicas that have confirmed it.
	roundID, term, startTick uint64
	descriptor               *pb.RangeDescriptor
	voters                   []uint64
	// servedCount is the number of reads that the load does not include yet. sampledKeys has one key per readsPerCommand reads.
	servedCount, samplePhase int
	sampledKeys              []keys.RangeKey
}

// recordConfirmation reports whether a quorum has confirmed the probe in flight. It requires the mutex, as do the following methods.
func (t *probeTracker) recordConfirmation(replicaID uint64) bool {
	if !slices.Contains(t.voters, replicaID) {
		t.voters = append(t.voters, replicaID)
	}
	return hasQuorum(t.descriptor, func(voterID uint64) bool { return slices.Contains(t.voters, voterID) })
}

// finishProbe passes each confirmed read to serve.
func (t *probeTracker) finishProbe(serve func(read)) {
	for _, request := range t.probed {
		t.countRead(request.key)
		serve(request)
	}
	t.probed = recycleSlice(t.probed)
}

func (t *probeTracker) countRead(key keys.RangeKey) {
	if t.samplePhase = (t.samplePhase + 1) % readsPerCommand; t.samplePhase == 0 {
		t.sampledKeys = append(t.sampledKeys, bytes.Clone(key))
	}
	t.servedCount++
}

func (t *probeTracker) takeAllReads() []read {
	reads := slices.Concat(t.probed, t.waiting)
	t.probed, t.waiting = nil, nil
	return reads
}

// canProbe reports whether a leader's applied state is current for as long as its term is. It requires the replica's mutex.
func (r *replica) canProbe() bool {
	return r.isServing() && r.applied.Term == r.log.term && r.controlIndex <= r.applied.Index && r.hasLiveQuorum()
}

// termProber sends the probes of all ranges, in one batch per peer.
type termProber struct {
	store  *Store
	wakeup wakeup.Signal
	// lastRoundID belongs to sendProbes. It starts at the boot ID, so that no answer to an earlier boot matches.
	lastRoundID uint64

	mutex sync.Mutex
	// due are the replicas with waiting reads and no probe in flight.
	due []*replica
}

// tryAddRead fails if the store has stopped. caller may be nil.
func (p *termProber) tryAddRead(r *replica, request read, caller *CallerProbe) bool {
	t := &r.probes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Checked under the mutex, so that stopReplica sees every read that passes.
	if p.store.isStopped() {
		return false
	}
	if caller.trySkipProbe(r) {
		t.isActive.Store(true)
		t.countRead(request.key)
		p.store.queueRead(confirmedRead{read: request, replica: r})
	} else if t.waiting = append(t.waiting, request); len(t.waiting) == 1 && len(t.probed) == 0 {
		t.isActive.Store(true)
		p.scheduleProbe(r)
	}
	return true
}

func (p *termProber) scheduleProbe(r *replica) {
	p.mutex.Lock()
	p.due = append(p.due, r)
	p.mutex.Unlock()
	p.wakeup.NotifyWaiter()
}

// sendProbes reports whether any range was due.
func (p *termProber) sendProbes() bool {
	p.mutex.Lock()
	due := p.due
	p.due = nil
	p.mutex.Unlock()
	var batches []probeBatch
	for _, r := range due {
		p.startProbe(r, func(recipient *peer, probe *pb.TermProbe) {
			index := slices.IndexFunc(batches, func(batch probeBatch) bool { return batch.recipient == recipient })
			if index < 0 {
				index, batches = len(batches), append(batches, probeBatch{recipient: recipient})
			}
			batches[index].probes = append(batches[index].probes, probe)
		})
	}
	for _, batch := range batches {
		p.sendBatch(batch.recipient.storeID, batch.recipient.address, &pb.RaftBatch{TermProbes: batch.probes})
	}
	return len(due) > 0
}

type probeBatch struct {
	recipient *peer
	probes    []*pb.TermProbe
}

// sendBatch ignores a failure, after which the probes time out.
func (p *termProber) sendBatch(storeID uint64, address string, batch *pb.RaftBatch) {
	s := p.store
	batch.ClusterId, batch.FromStoreId, batch.FromAddress, batch.ToStoreId = s.clusterID.Load(), s.storeID, s.options.Address, storeID
	_ = s.network.sendBatch(address, batch)
}

func (p *termProber) startProbe(r *replica, send func(*peer, *pb.TermProbe)) {
	t := &r.probes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.waiting) == 0 || len(t.probed) > 0 {
		return
	}
	// Read under the mutex, so that it is no older than any of the reads.
	current := r.getStatus()
	if !current.canProbe || p.store.isStopped() {
		r.abandonProbe()
		return
	}
	p.lastRoundID++
	t.waiting, t.probed, t.voters = t.probed, t.waiting, t.voters[:0]
	t.roundID, t.term, t.startTick, t.descriptor = p.lastRoundID, current.term, p.store.getTick(), current.descriptor
	for _, listed := range t.descriptor.Replicas {
		if recipient := p.store.getPeer(listed); recipient != nil && listed.Role != roleLearner && !recipient.isUnresponsive() {
			send(recipient, &pb.TermProbe{RangeId: r.rangeID, ReplicaId: listed.ReplicaId, Term: t.term, RoundId: t.roundID})
		}
	}
	p.recordConfirmation(r, r.replicaID)
}

// recordConfirmation requires the mutex of r.probes.
func (p *termProber) recordConfirmation(r *replica, replicaID uint64) {
	if t := &r.probes; t.recordConfirmation(replicaID) {
		t.finishProbe(func(request read) { p.store.queueRead(confirmedRead{read: request, replica: r}) })
		if len(t.waiting) > 0 {
			p.scheduleProbe(r)
		}
	}
}

// abandonProbe leaves the reads to ReadIndex. It requires the mutex of r.probes.
func (r *replica) abandonProbe() {
	r.postToInbox(func(in *inbox) { in.reads = append(in.reads, r.probes.takeAllReads()...) })
}

func hasProbes(batch *pb.RaftBatch) bool { return len(batch.TermProbes)+len(batch.TermAnswers) > 0 }

// receiveBatch runs on a connection's reader, and takes no replica's mutex.
func (p *termProber) receiveBatch(batch *pb.RaftBatch) {
	if len(batch.TermProbes) > 0 {
		answers := make([]*pb.TermProbe, len(batch.TermProbes))
		for index, probe := range batch.TermProbes {
			answers[index] = probe.CloneVT()
			answers[index].IsConfirmed = p.store.GetFollowedTerm(p.store.storeID, probe.RangeId, probe.ReplicaId) == probe.Term
		}
		p.sendBatch(batch.FromStoreId, batch.FromAddress, &pb.RaftBatch{TermAnswers: answers})
	}
	for _, answer := range batch.TermAnswers {
		if r := p.store.registry.findByID(answer.RangeId); r != nil {
			p.recordAnswer(r, answer)
		}
	}
}

func (p *termProber) recordAnswer(r *replica, answer *pb.TermProbe) {
	t := &r.probes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.probed) == 0 || answer.RoundId != t.roundID || answer.Term != t.term:
	case answer.IsConfirmed:
		p.recordConfirmation(r, answer.ReplicaId)
	default:
		r.abandonProbe()
	}
}

// tickProbes abandons an overdue probe, and adds the served reads to the range's load.
func (r *replica) tickProbes(tick uint64) {
	t := &r.probes
	if !t.isActive.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.probed) > 0 && tick >= t.startTick+probeTimeoutTicks {
		r.abandonProbe()
	}
	if count, sampledKeys := t.servedCount, t.sampledKeys; count > 0 {
		t.servedCount, t.sampledKeys = 0, nil
		r.postCall(func() { r.recordProbedLoad(count, sampledKeys) })
	}
	t.isActive.Store(len(t.probed)+len(t.waiting) > 0)
}
