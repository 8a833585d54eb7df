package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	maxIncomingSnapshots = 8
	snapshotIdleTicks    = 100
	// smallSnapshotSize may use the space above exhaustedSpaceSize, so that a full disk does not cost small ranges a replica.
	smallSnapshotSize = 16 << 20
	// snapshotSpaceRetryTicks separates the attempts at a snapshot that has not fit.
	snapshotSpaceRetryTicks = 600
)

// snapshotReceiver holds the transfers in progress.
type snapshotReceiver struct {
	store     *Store
	mutex     sync.Mutex
	transfers map[uint64]*incomingSnapshot
	// spaceRetryTicks has, by range ID, the tick of the next attempt after a lack of space.
	spaceRetryTicks map[uint64]uint64
}

// incomingSnapshot is one transfer. A snapshot of one chunk becomes a batch; a larger one is staged
// in tables and ingested.
type incomingSnapshot struct {
	id           uint64
	header       *pb.SnapshotHeader
	activityTick atomic.Uint64
	// replica is the replica to be replaced, or nil. span is what the snapshot overwrites: a
	// replica that has missed splits is wider than the snapshot.
	replica *replica
	span    keys.Span

	mutex       sync.Mutex
	sequence    uint64
	tables      *engine.TableWriter
	stagedSize  int64
	isDiscarded bool
}

func (v *snapshotReceiver) handleRequest(request *pb.SnapshotRequest) (*pb.SnapshotResponse, error) {
	s := v.store
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	if request.ToStoreId != s.storeID || request.ClusterId != s.clusterID.Load() {
		return nil, object.NewError(object.NotFound, "store %x of cluster %x is not at %s", request.ToStoreId, request.ClusterId, s.options.Address)
	}
	if !s.boot.getVerdict().MayVote {
		return nil, object.NewError(object.ServiceUnavailable, "the boot of store %x is not registered at its witnesses yet", s.storeID)
	}
	if request.Header != nil {
		isComplete, err := v.beginTransfer(request)
		return &pb.SnapshotResponse{IsComplete: isComplete}, err
	}
	v.mutex.Lock()
	transfer := v.transfers[request.TransferId]
	v.mutex.Unlock()
	if transfer == nil {
		return nil, object.NewError(object.NotFound, "snapshot transfer %x has expired", request.TransferId)
	}
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	if transfer.isDiscarded || request.Sequence != transfer.sequence+1 {
		return nil, object.NewError(object.Conflict, "snapshot transfer %x: unexpected chunk %d", request.TransferId, request.Sequence)
	}
	transfer.sequence++
	err := v.receiveChunk(transfer, request)
	transfer.activityTick.Store(s.getTick())
	if err != nil || request.IsLast {
		v.discardTransfer(transfer)
	}
	return &pb.SnapshotResponse{IsComplete: request.IsLast}, err
}

// beginTransfer refuses an unusable snapshot before any record is sent.
func (v *snapshotReceiver) beginTransfer(request *pb.SnapshotRequest) (isComplete bool, err error) {
	s, header := v.store, request.Header
	descriptor := header.GetRecord().GetRange()
	if header.Applied == nil || header.ReplicaId == 0 || findStoreReplica(descriptor, s.storeID).GetReplicaId() != header.ReplicaId ||
		len(header.Record.CreationBootIds) != len(descriptor.Replicas) {
		return false, object.NewError(object.InvalidArgument, "the snapshot header does not describe replica %d on store %x", header.ReplicaId, s.storeID)
	}
	transfer := &incomingSnapshot{id: request.TransferId, header: header, span: getSpan(descriptor)}
	transfer.activityTick.Store(s.getTick())
	if r := s.registry.findByID(descriptor.RangeId); r != nil {
		r.updateUnderMutex(func() {
			if r.checkRecipient(header.ReplicaId) {
				transfer.replica, transfer.span = r, r.span
				isComplete, err = r.hasDurableEntry(header)
				isComplete = isComplete && !r.canRepairFrom(header)
			}
		})
	}
	switch {
	case err != nil || isComplete:
		return isComplete, err
	case transfer.replica == nil:
		err = s.checkCreation(header)
	case header.OnlyIfMissing:
		err = object.NewError(object.Conflict, "the replica of range %x exists", descriptor.RangeId)
	}
	if err != nil {
		return false, err
	}
	// The size is an estimate before compression, so it only decides whether another attempt may be early.
	spaceErr := s.checkSnapshotSpace(header.Applied.Size, header.Applied.Size)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.transfers[transfer.id] != nil {
		return false, nil
	} else if spaceErr != nil && s.getTick() < v.spaceRetryTicks[descriptor.RangeId] {
		return false, spaceErr
	}
	for _, other := range v.transfers {
		// The first replicas of a rebuilt range offer their snapshots while the builder still sends its own.
		if transfer.replica == nil && witness.IsRebuilt(other.header.Applied.History) && other.header.Record.Range.RangeId == descriptor.RangeId {
			return false, object.NewError(object.SlowDown, "store %x is already receiving range %x", s.storeID, descriptor.RangeId)
		}
	}
	if len(v.transfers) >= maxIncomingSnapshots {
		return false, object.NewError(object.SlowDown, "store %x is receiving %d snapshots", s.storeID, len(v.transfers))
	}
	v.transfers[transfer.id] = transfer
	return false, nil
}

// checkCreation returns why a snapshot cannot create its replica. An overlapping replica either has
// a split to apply, which creates this replica without a snapshot, or has missed its removal or a rebuild.
func (s *Store) checkCreation(header *pb.SnapshotHeader) error {
	descriptor := header.Record.Range
	if err := s.checkFence(descriptor); err != nil {
		return err
	}
	if overlapping := s.registry.findOverlap(getSpan(descriptor)); overlapping != nil {
		s.learnFence(witness.MakeFence(getSpan(descriptor), descriptor.Generation))
		overlapping.postToInbox(func(in *inbox) { in.isQueryDue = true })
		return object.NewError(object.Conflict, "range %x overlaps the local replica of range %x", descriptor.RangeId, overlapping.rangeID)
	}
	if s.registry.isTombstoned(descriptor.RangeId, header.ReplicaId) {
		return object.NewError(object.Conflict, "replica %d of range %x has been removed", header.ReplicaId, descriptor.RangeId)
	}
	return nil
}

// hasDurableEntry reports whether the log makes the snapshot unnecessary. Such a log must be kept:
// it may hold later entries that the replica has acknowledged.
func (r *replica) hasDurableEntry(header *pb.SnapshotHeader) (bool, error) {
	r.finishLogWrites()
	index := header.Applied.Index
	switch {
	case r.store.isStopped():
		return false, &RedirectError{}
	case r.isContradictingSnapshot(header):
		return false, r.checkContradictingSnapshot(header)
	case index <= r.applied.Index:
		return true, r.store.syncs.syncEarlierWrites(r.store.db) // The replica may come from an unsynced split.
	case index > r.log.last.index:
		return false, nil
	}
	term, err := r.log.Term(index)
	return term == header.Applied.Term, err
}

func (v *snapshotReceiver) receiveChunk(transfer *incomingSnapshot, request *pb.SnapshotRequest) error {
	s := v.store
	batch := s.db.NewBatch()
	defer batch.Close()
	put := func(key, value []byte) error { return batch.Set(key, value, nil) }
	// Only tables overwrite the records of a fenced replica.
	if transfer.tables == nil && (!request.IsLast || len(s.fenced.listOverlappingReplicas(transfer.span)) > 0) {
		transfer.tables = engine.NewTableWriter(s.engine, fmt.Sprintf("%016x", transfer.id), getColumnBounds(transfer.span))
	}
	if transfer.tables != nil {
		transfer.stagedSize += int64(len(request.Records))
		if err := s.checkSnapshotSpace(transfer.stagedSize, int64(len(request.Records))); err != nil {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.spaceRetryTicks[transfer.header.Record.Range.RangeId] = s.getTick() + snapshotSpaceRetryTicks
			return err
		}
		put = transfer.tables.PutRecord
	} else if transfer.replica != nil {
		put = nil // The deletions must precede the records, and are known only under the replica's mutex.
	}
	if put != nil {
		if err := decodeSnapshotChunk(transfer.header, request.Records, put); err != nil {
			return err
		}
	}
	if !request.IsLast {
		return nil
	}
	if transfer.tables != nil {
		if err := transfer.tables.FinishBounds(); err != nil {
			return err
		}
	}

	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if transfer.replica == nil {
		return s.createFromSnapshot(transfer, batch)
	}
	var err error = object.NewError(object.Conflict, "the replica was removed during the snapshot")
	transfer.replica.updateUnderMutex(func() { err = transfer.replica.replaceFromSnapshot(transfer, batch, request.Records) })
	return err
}

// checkSnapshotSpace fails if addedSize further bytes of a snapshot of totalSize would use the reserve of the disk.
func (s *Store) checkSnapshotSpace(totalSize, addedSize int64) error {
	reserveSize := int64(lowSpaceSize)
	if totalSize <= smallSnapshotSize {
		reserveSize = exhaustedSpaceSize
	}
	if disk := s.DescribeDisk(); disk.CapacityBytes > 0 && disk.AvailableBytes-addedSize <= reserveSize {
		return object.NewError(object.StorageFull, "the metadata disk of %s has %d bytes available, and a snapshot of %d bytes or more must leave %d",
			s.options.Address, disk.AvailableBytes, totalSize, reserveSize)
	}
	return nil
}

func decodeSnapshotChunk(header *pb.SnapshotHeader, records []byte, put func(key, value []byte) error) error {
	bounds := getColumnBounds(getSpan(header.Record.Range))
	for input := (packed.Decoder{Data: records}); len(input.Data) > 0; {
		key, value := input.ReadField(), input.ReadField()
		for len(bounds) > 0 && bytes.Compare(key, bounds[0].End) >= 0 {
			bounds = bounds[1:]
		}
		if input.IsMalformed || len(bounds) == 0 || bytes.Compare(key, bounds[0].Start) < 0 {
			return object.NewError(object.InvalidArgument, "snapshot record %x is malformed or outside range %x", key, header.Record.Range.RangeId)
		}
		if err := put(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) createFromSnapshot(transfer *incomingSnapshot, batch *pebble.Batch) error {
	if err := s.checkCreation(transfer.header); err != nil {
		return err
	}
	applied, state := makeSnapshotState(transfer.header, logState{})
	replaced, err := s.vacateSpan(transfer.header.Record.Range)
	if len(replaced) > 0 && transfer.tables == nil {
		return object.NewError(object.Conflict, "range %x was fenced during the snapshot", replaced[0].Range.RangeId)
	} else if err == nil {
		err = s.commitSnapshot(transfer, batch, applied, state, replaced...)
	}
	if pebble.IsCorruptionError(err) {
		// The ingestion could not read a table, and has changed nothing.
		return errors.Join(err, s.invalidateFencedReplicas(transfer.span))
	}
	for _, fenced := range replaced {
		if err == nil {
			err = s.deleteFencedRecords(fenced)
		}
	}
	if err == nil {
		var r *replica
		if r, err = newReplica(s, transfer.header.Record, applied, state); err == nil {
			if s.isSplitOff(r.record.Range) {
				r.skipRecovery()
			}
			s.registry.registerReplicas(nil, r)
			return nil
		}
	}
	s.failStore(fmt.Errorf("create range %x from a snapshot: %w", transfer.header.Record.Range.RangeId, err))
	return err
}

func (r *replica) replaceFromSnapshot(transfer *incomingSnapshot, batch *pebble.Batch, lastChunk []byte) error {
	s := r.store
	keepsLog, err := r.hasDurableEntry(transfer.header)
	if err != nil || keepsLog && !r.canRepairFrom(transfer.header) {
		return err
	}
	if !bytes.Equal(r.span.End, transfer.span.End) {
		return object.NewError(object.Conflict, "range %x split during the snapshot", r.rangeID)
	}
	if transfer.tables == nil {
		err := errors.Join(clearBounds(s.db, batch, getColumnBounds(r.span)...),
			decodeSnapshotChunk(transfer.header, lastChunk, func(key, value []byte) error { return batch.Set(key, value, nil) }))
		if err != nil {
			return err
		}
	}
	hardState := r.node.BasicStatus().HardState
	applied, state := makeSnapshotState(transfer.header, logState{term: hardState.GetTerm(), vote: hardState.GetVote()})
	oldLow, oldHigh := r.applied.TruncatedIndex+1, r.log.last.index+1
	if keepsLog {
		state.commit, state.last, oldHigh = max(state.commit, r.log.commit), r.log.last, applied.Index+1
	}
	r.recordSplitOffSpan(transfer.header.Record.Range)
	r.detachRaftNode()

	err = s.commitSnapshot(transfer, batch, applied, state)
	if pebble.IsCorruptionError(err) {
		// The ingestion could not read a table, and has changed nothing.
		if resetErr := r.resetRaftNode(r.record, r.applied, r.log.logState); resetErr == nil {
			return err
		}
	} else if err == nil {
		r.recordReplacement()
		r.contradictingTerm = 0
		err = errors.Join(r.resetRaftNode(transfer.header.Record, applied, state), s.deleteObsoleteEntries(r.rangeID, oldLow, oldHigh))
	}
	if err != nil {
		s.failStore(fmt.Errorf("replace range %x by a snapshot: %w", r.rangeID, err))
		return err
	}
	r.publishStatus()
	s.registry.registerReplicas(r)
	return nil
}

// deleteObsoleteEntries need not be atomic with the snapshot: entries outside the log's bounds are
// never read, and are overwritten if the log reaches them.
func (s *Store) deleteObsoleteEntries(rangeID, low, high uint64) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := s.logs.deleteEntries(batch, rangeID, low, high); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// makeSnapshotState returns the local state after a snapshot. The replica takes the sender's term,
// or it could acknowledge the snapshot's index to an older leader that has another entry there.
func makeSnapshotState(header *pb.SnapshotHeader, state logState) (*pb.AppliedRecord, logState) {
	applied := header.Applied.CloneVT()
	applied.TruncatedIndex, applied.TruncatedTerm = applied.Index, applied.Term
	if header.SenderTerm > state.term {
		state = logState{term: header.SenderTerm}
	}
	state.commit, state.last = applied.Index, position{applied.Term, applied.Index}
	return applied, state
}

// commitSnapshot makes the records and the local state durable in one atomic step.
func (s *Store) commitSnapshot(transfer *incomingSnapshot, batch *pebble.Batch, applied *pb.AppliedRecord, state logState,
	replaced ...*pb.FencedReplicaRecord,
) error {
	record := transfer.header.Record
	if err := errors.Join(putRangeRecords(batch, record, applied), s.logs.putState(batch, record.Range.RangeId, state)); err != nil {
		return err
	}
	for _, fenced := range replaced {
		if err := engine.PutRecord(batch, makeLocalKey(prefixFenced, fenced.Range.RangeId), fenced); err != nil {
			return err
		}
	}
	if transfer.tables == nil {
		return s.syncs.commitSynced(batch)
	}
	return s.ingestDurably(transfer.tables, batch)
}

// ingestDurably adds tables and the local records in batch to the store in one atomic step.
func (s *Store) ingestDurably(tables *engine.TableWriter, batch *pebble.Batch) error {
	// An ingestion can become durable before earlier unsynced batches, such as the split that made room for it.
	if err := errors.Join(tables.PutBatch(batch), s.db.LogData(nil, pebble.Sync)); err != nil {
		return err
	}
	if err := tables.IngestTables(); err != nil {
		return err
	}
	return s.syncs.syncEarlierWrites(s.db)
}

// discardTransfer requires the transfer's mutex.
func (v *snapshotReceiver) discardTransfer(transfer *incomingSnapshot) {
	if transfer.tables != nil && !transfer.isDiscarded {
		transfer.tables.RemoveFiles()
	}
	transfer.isDiscarded = true
	v.mutex.Lock()
	delete(v.transfers, transfer.id)
	v.mutex.Unlock()
}

// expireTransfers discards the transfers that were idle for snapshotIdleTicks before tick.
func (v *snapshotReceiver) expireTransfers(tick uint64) {
	var expired []*incomingSnapshot
	v.mutex.Lock()
	maps.DeleteFunc(v.spaceRetryTicks, func(_, retryTick uint64) bool { return retryTick <= tick })
	for _, transfer := range v.transfers {
		if tick > transfer.activityTick.Load()+snapshotIdleTicks {
			expired = append(expired, transfer)
		}
	}
	v.mutex.Unlock()
	for _, transfer := range expired {
		if transfer.mutex.TryLock() {
			v.discardTransfer(transfer)
			transfer.mutex.Unlock()
		}
	}
}

func (v *snapshotReceiver) discardAllTransfers() { v.expireTransfers(^uint64(0)) }
