package replica

import (
	"errors"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/witness"
)

// checkRecipient reports whether replicaID is this replica. A store has at most one replica of a
// range, so a higher ID proves that this one has been removed.
func (r *replica) checkRecipient(replicaID uint64) bool {
	if replicaID > r.replicaID && r.removal == nil {
		r.removal = &pb.TombstoneRecord{ReplicaId: r.replicaID, Range: r.newest}
	}
	return replicaID == r.replicaID
}

// LearnDescriptors passes descriptors that other replicas have applied to the local replicas of their
// ranges. One that has been removed is destroyed, and one whose span has been rebuilt is fenced. The
// descriptors must not be modified afterward.
func (s *Store) LearnDescriptors(descriptors []*pb.RangeDescriptor) {
	for _, descriptor := range descriptors {
		s.learnFence(witness.MakeFence(getSpan(descriptor), descriptor.Generation))
		if r := s.registry.findByID(descriptor.RangeId); r != nil {
			r.postCall(func() { r.learnDescriptor(descriptor) })
		}
	}
}

// learnDescriptor records a descriptor that some replica has applied.
func (r *replica) learnDescriptor(descriptor *pb.RangeDescriptor) {
	if descriptor.Generation > r.newest.Generation {
		r.setNewestDescriptor(descriptor)
		if wasRemoved(descriptor, r.replicaID) && !r.isFenced {
			r.removal = &pb.TombstoneRecord{ReplicaId: r.replicaID, Range: descriptor}
		}
	}
}

func (r *replica) setNewestDescriptor(descriptor *pb.RangeDescriptor) {
	if r.newest != nil && !hasSameVoters(r.newest, descriptor) {
		r.recovery.restartRecoveryRound()
	}
	r.newest = descriptor
}

// queryDescriptor asks the other members for a newer descriptor, which is how a replica that missed
// its removal, or the commit of a membership change, learns of it. The members' stores answer without waking the range.
func (r *replica) queryDescriptor() {
	for _, listed := range r.newest.Replicas {
		if p := r.store.getPeer(listed); p != nil && !p.isUnresponsive() {
			r.sendDescriptorQuery(p)
		}
	}
}

func (r *replica) sendDescriptorQuery(recipient *peer) {
	query := &pb.DescriptorQuery{RangeId: r.rangeID, Generation: r.record.Range.Generation}
	recipient.addToOutbox(func(outbox *pb.RaftBatch) { outbox.DescriptorQueries = append(outbox.DescriptorQueries, query) })
}

// destroyReplica atomically replaces the replica and, unless it is fenced, its records by the tombstone r.removal.
func (r *replica) destroyReplica() error {
	s := r.store
	r.stopReplica()
	r.finishLogWrites()
	batch := s.db.NewBatch()
	defer batch.Close()
	var err error
	if r.isFenced {
		err = engine.PutRecord(batch, makeLocalKey(prefixFenced, r.rangeID), r.makeFencedRecord())
	} else {
		err = errors.Join(clearBounds(s.db, batch, getColumnBounds(r.span)...),
			s.logs.deleteEntries(batch, r.rangeID, r.applied.TruncatedIndex+1, r.log.last.index+1))
	}
	err = errors.Join(err,
		s.logs.deleteState(batch, r.rangeID),
		batch.Delete(makeLocalKey(prefixRange, r.rangeID), nil),
		batch.Delete(makeLocalKey(prefixApplied, r.rangeID), nil),
		engine.PutRecord(batch, makeLocalKey(prefixTombstone, r.rangeID), r.removal))
	if err != nil || s.isStopped() {
		return err
	}
	if err := s.syncs.commitSynced(batch); err != nil {
		return err
	}
	if r.isFenced {
		if s.fenced.putReplica(r.makeFencedRecord()); r.recovery.hasDiverged {
			s.boot.divergedLogCount.Add(-1)
		}
		for _, listed := range r.newest.Replicas {
			if p := s.getPeer(listed); p != nil {
				p.sendDescriptor(r.removal.Range)
			}
		}
		s.logger.Warn("a recovery has fenced the replica", "range", r.rangeID, "start_key", r.span.Start, "progress", r.applied.Progress)
	}
	s.registry.unregisterReplica(r, r.removal)
	s.logger.Debug("removed replica", "range", r.rangeID, "replica", r.replicaID)
	return nil
}

// finishLogWrites waits until the log writer holds nothing of this replica. Raft's local responses
// stay in the inbox.
func (r *replica) finishLogWrites() {
	if r.pendingWriteCount > 0 {
		r.store.logWriter.flushWrites()
	}
}
