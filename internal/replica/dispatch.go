package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxInboxCount = 4096
	// maxUnwrittenSize limits the entry data in inboxes and in the log writer. Appends beyond it
	// are dropped, and the leader sends them again.
	maxUnwrittenSize = 128 << 20

	maxEarlyMessageCount = 4096
	maxEarlyMessageSize  = 8 << 20
)

// receiveBatch distributes a batch to the replicas. It does no I/O and does not block.
func (s *Store) receiveBatch(batch *pb.RaftBatch) {
	if s.isStopped() || s.handleReplacement(batch) || batch.ClusterId != s.clusterID.Load() {
		return
	}
	if hasProbes(batch) {
		s.prober.receiveBatch(batch)
		return
	}
	sender := s.transport.getPeer(batch.FromStoreId, batch.FromAddress)
	if !sender.recordBatch(batch) {
		return
	}
	for input := (packed.Decoder{Data: batch.Messages}); len(input.Data) > 0; {
		m := readMessage(&input)
		if input.IsMalformed {
			s.logger.Error("dropped a malformed Raft message", "peer", sender.address)
			break
		}
		m.peer, m.senderBootID = sender, batch.FromBootId
		s.dispatchMessage(m)
	}
	for _, request := range batch.RecoveryRequests {
		s.dispatchRecoveryRequest(sender, request)
	}
	s.boot.adoptWitnesses(batch.WitnessAddresses)
	s.boot.exchangeWitnessSets(sender, batch)
	for _, report := range batch.RecoveryReports {
		if r := s.registry.findByID(report.RangeId); r != nil {
			r.postCall(func() { r.handleRecoveryReport(report) })
		}
	}
	for _, report := range batch.IntegrityReports {
		if r := s.registry.findByID(report.RangeId); r != nil {
			r.postCall(func() { r.handleIntegrityReport(report) })
		}
	}
	for _, query := range batch.DescriptorQueries {
		s.answerDescriptorQuery(sender, query)
	}
	s.LearnDescriptors(batch.Descriptors)
	for _, report := range batch.ContradictionReports {
		if r := s.registry.findByID(report.RangeId); r != nil {
			r.postCall(func() { r.handleContradictionReport(report) })
		}
	}
	for _, report := range batch.CommitReports {
		if r := s.registry.findByID(report.RangeId); r != nil {
			r.postCall(func() { r.learnCommittedEntry(position{report.Term, report.Index}) })
		}
	}
}

func (s *Store) dispatchMessage(m message) {
	size := getDataSize(m.Entries)
	if size > 0 && s.inboxSize.Load()+s.logWriter.queuedSize.Load() > maxUnwrittenSize {
		return
	}
	r := s.registry.findByID(m.rangeID)
	if r == nil {
		if r = s.handleMessageWithoutReplica(m); r == nil {
			return
		}
	}
	r.postToInbox(func(in *inbox) {
		if len(in.messages) < maxInboxCount {
			in.messages = append(in.messages, m)
			s.inboxSize.Add(size)
		}
	})
}

// handleMessageWithoutReplica keeps m for a split that is about to be applied, and tells the sender
// that a snapshot may be needed. It returns the replica instead if that exists by now.
func (s *Store) handleMessageWithoutReplica(m message) *replica {
	g := &s.registry
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if r := g.replicas[m.rangeID]; r != nil || m.flags&flagMissing != 0 {
		return r
	}
	if tombstone := g.tombstones[m.rangeID]; m.GetTo() <= tombstone.GetReplicaId() {
		m.peer.sendDescriptor(tombstone.GetRange())
		return nil
	}
	if size := getDataSize(m.Entries); g.earlyMessageCount < maxEarlyMessageCount && g.earlyMessageSize+size <= maxEarlyMessageSize {
		g.earlyMessages[m.rangeID] = append(g.earlyMessages[m.rangeID], m)
		g.earlyMessageCount++
		g.earlyMessageSize += size
	}
	if m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgPreVote {
		notice := newRaftMessage(raftpb.MsgHeartbeatResp, m.GetTo(), m.GetFrom(), m.GetTerm())
		m.peer.sendMessage(message{Message: notice, rangeID: m.rangeID, flags: flagMissing})
	}
	return nil
}

// dispatchRecoveryRequest answers for a replica that does not exist, and will start at the promised
// term or above. It has acknowledged nothing, unless the disk was restored to a time before its creation.
func (s *Store) dispatchRecoveryRequest(sender *peer, request *pb.RecoveryRequest) {
	g := &s.registry
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if r := g.replicas[request.RangeId]; r != nil {
		r.postCall(func() { r.handleRecoveryRequest(sender, request) })
		return
	}
	if tombstone := g.tombstones[request.RangeId]; request.ReplicaId <= tombstone.GetReplicaId() {
		sender.sendDescriptor(tombstone.GetRange())
		return
	}
	var write *logWrite
	if request.FenceTerm > g.termFloors[request.RangeId] {
		g.termFloors[request.RangeId] = request.FenceTerm
		write = &logWrite{rangeID: request.RangeId, state: logState{term: request.FenceTerm}, isTermFloor: true}
	}
	s.logWriter.enqueueWrite(write, logCompletion{reportPeer: sender, report: &pb.RecoveryReport{
		RangeId: request.RangeId, ReplicaId: request.ReplicaId, Nonce: request.Nonce, Term: g.termFloors[request.RangeId],
		BootId: s.bootID, IsRecovered: s.boot.getVerdict().IsTrusted,
	}})
}

// answerDescriptorQuery sends the descriptor of a local or removed replica if it is newer, with the entry that proves it committed.
func (s *Store) answerDescriptorQuery(sender *peer, query *pb.DescriptorQuery) {
	descriptor, applied := s.getKnownDescriptor(query.RangeId)
	if descriptor.GetGeneration() <= query.Generation {
		return
	}
	sender.addToOutbox(func(outbox *pb.RaftBatch) {
		outbox.Descriptors = append(outbox.Descriptors, descriptor)
		// An unregistered boot may hold another history than the witnesses.
		if applied.index != 0 && s.boot.getVerdict().MayVote {
			outbox.CommitReports = append(outbox.CommitReports, &pb.CommitReport{RangeId: query.RangeId, Term: applied.term, Index: applied.index})
		}
	})
}

// getKnownDescriptor returns the descriptor of a local or removed replica, or nil, and the last applied entry of a local one.
func (s *Store) getKnownDescriptor(rangeID uint64) (descriptor *pb.RangeDescriptor, applied position) {
	s.registry.mutex.RLock()
	defer s.registry.mutex.RUnlock()
	if r := s.registry.replicas[rangeID]; r != nil {
		current := r.getStatus()
		return current.descriptor, current.applied
	}
	return s.registry.tombstones[rangeID].GetRange(), position{}
}
