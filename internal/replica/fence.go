package replica

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/witness"
)

var fenceRecordKey = []byte{prefixStore, 10}

// fenceTable holds what a store knows of rebuilds. A fence ends every range of an earlier rebuild epoch whose first key
// is in its span. A range keeps that key for life, so a replica that is behind a split is not taken for its right side.
type fenceTable struct {
	mutex  sync.Mutex
	fences witness.MarkMap
	// replicas holds immutable records, by range ID.
	replicas map[uint64]*pb.FencedReplicaRecord
	// keptFiles is the last result of ListKeptFiles, or nil.
	keptFiles atomic.Pointer[pb.IntegrityStatus]
}

func isFencedBy(descriptor *pb.RangeDescriptor, fence *pb.Mark) bool {
	return descriptor.Generation < fence.Epoch && witness.GetSpan(fence).Contains(descriptor.StartKey)
}

func (s *Store) loadFences() (err error) {
	record := &pb.FenceRecord{}
	if _, err := engine.GetRecord(s.db, fenceRecordKey, record); err != nil {
		return err
	}
	s.fenced.mergeFences(record.Fences)
	s.fenced.replicas, err = loadLocalRecords[pb.FencedReplicaRecord](s.db, prefixFenced)
	return err
}

func (t *fenceTable) mergeFences(added []*pb.Mark) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, fence := range added {
		hasChanged = t.fences.MergeMark(witness.MakeFence(witness.GetSpan(fence), fence.Epoch)) || hasChanged
	}
	return hasChanged
}

func (t *fenceTable) listFences(span keys.Span) []*pb.Mark {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.fences.ListOverlapping(span)
}

// findFence returns the fence that has ended a range, or nil.
func (t *fenceTable) findFence(descriptor *pb.RangeDescriptor) *pb.Mark {
	if fences := t.listFences(getSpan(descriptor)); len(fences) > 0 && isFencedBy(descriptor, fences[0]) {
		return fences[0]
	}
	return nil
}

// IsFenced reports whether the store knows that a rebuild has ended the range.
func (s *Store) IsFenced(descriptor *pb.RangeDescriptor) bool {
	return s.fenced.findFence(descriptor) != nil
}

// FenceSpans returns once the replicas that fences end have durably stopped, and none can be created again.
func (s *Store) FenceSpans(fences []*pb.Mark) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if s.fenced.mergeFences(fences) {
		record, batch := &pb.FenceRecord{Fences: s.fenced.listFences(keys.GetFullSpan())}, s.db.NewBatch()
		defer batch.Close()
		if err := errors.Join(engine.PutRecord(batch, fenceRecordKey, record), s.syncs.commitSynced(batch)); err != nil {
			s.failStore(fmt.Errorf("record the fences: %w", err))
		}
	}
	s.updateReplicas(func(span keys.Span) bool { return len(s.fenced.listFences(span)) > 0 },
		func(r *replica) { r.applyFence(s.fenced.findFence(r.record.Range)) })
	if s.isStopped() {
		return s.makeStoppedError()
	}
	return nil
}

// GetGeneration returns the generation of the local replica for key, or 0. Callers compare it with the fences that they know.
func (s *Store) GetGeneration(key keys.RangeKey) uint64 {
	if r := s.registry.findByKey(key); r != nil {
		return r.getStatus().descriptor.GetGeneration()
	}
	return 0
}

// LearnFences calls learnFence for each element.
func (s *Store) LearnFences(fences []*pb.Mark) {
	for _, fence := range fences {
		s.learnFence(fence)
	}
}

// learnFence is FenceSpans for the existing replicas. It does not block, and may have to be repeated.
func (s *Store) learnFence(fence *pb.Mark) {
	for _, entry := range s.registry.findRoutesFrom(fence.StartKey) {
		if !entry.span.Overlaps(witness.GetSpan(fence)) {
			return
		}
		if r := entry.replica; isFencedBy(r.getStatus().descriptor, fence) {
			r.postCall(func() { r.applyFence(fence) })
		}
	}
}

// applyFence removes the replica if fence, which may be nil, ends it. The tombstone passes the fence on to the other
// members, as a descriptor without an ID.
func (r *replica) applyFence(fence *pb.Mark) {
	if fence != nil && isFencedBy(r.record.Range, fence) {
		r.isFenced, r.removal = true, &pb.TombstoneRecord{ReplicaId: math.MaxUint64,
			Range: &pb.RangeDescriptor{StartKey: fence.StartKey, EndKey: fence.EndKey, Generation: fence.Epoch}}
	}
}
