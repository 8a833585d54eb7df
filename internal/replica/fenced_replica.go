package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/witness"
)

// A fenced replica has left the registry. Its records and its log may be the last copy, so they remain until other
// ranges have replaced all of its span. Store.installMutex guards every change to one after its creation.

func (r *replica) makeFencedRecord() *pb.FencedReplicaRecord {
	fenced := &pb.FencedReplicaRecord{Range: r.record.Range, Applied: r.applied.CloneVT(),
		LastIndex: r.log.last.index, LastTerm: r.log.last.term, FenceEpoch: r.removal.GetRange().GetGeneration()}
	if r.getCondition() == conditionBlocked {
		fenced.Applied = fenced.Applied.Intact
	}
	return fenced
}

func (t *fenceTable) putReplica(fenced *pb.FencedReplicaRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replicas[fenced.Range.RangeId] = fenced
}

func (t *fenceTable) findReplica(rangeID uint64) *pb.FencedReplicaRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.replicas[rangeID]
}

// listReplicas returns the fenced replicas in the order of their range IDs.
func (t *fenceTable) listReplicas() []*pb.FencedReplicaRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.SortedFunc(maps.Values(t.replicas), func(left, right *pb.FencedReplicaRecord) int {
		return cmp.Compare(left.Range.RangeId, right.Range.RangeId)
	})
}

// listOverlappingReplicas returns the fenced replicas that have records in the columns of span.
func (t *fenceTable) listOverlappingReplicas(span keys.Span) []*pb.FencedReplicaRecord {
	return slices.DeleteFunc(t.listReplicas(), func(fenced *pb.FencedReplicaRecord) bool {
		return fenced.IsRelocated || !getSpan(fenced.Range).Overlaps(span)
	})
}

// getFencedBounds returns where the records of a fenced replica are, and the size of the prefix of their keys.
func getFencedBounds(fenced *pb.FencedReplicaRecord) (bounds []pebble.KeyRange, prefixSize int) {
	if !fenced.IsRelocated {
		return getColumnBounds(getSpan(fenced.Range)), 0
	}
	prefix := makeLocalKey(prefixRelocated, fenced.Range.RangeId)
	return []pebble.KeyRange{{Start: prefix, End: keys.GetPrefixEnd(prefix)}}, len(prefix)
}

// listFencedReplicaBounds returns the keys of the local record, the log and the replicated records of a fenced replica, in order.
func listFencedReplicaBounds(fenced *pb.FencedReplicaRecord) []pebble.KeyRange {
	bounds, _ := getFencedBounds(fenced)
	rangeID := fenced.Range.RangeId
	recordKey := makeLocalKey(prefixFenced, rangeID)
	bounds = append(bounds, pebble.KeyRange{Start: recordKey, End: keys.GetPrefixEnd(recordKey)},
		pebble.KeyRange{Start: makeEntryKey(rangeID, 0), End: makeEntryKey(rangeID, math.MaxUint64)})
	slices.SortFunc(bounds, func(left, right pebble.KeyRange) int { return bytes.Compare(left.Start, right.Start) })
	return bounds
}

// openFencedView returns a fenced replica and a view of it, which the caller closes. Both are nil if it does not exist.
func (s *Store) openFencedView(rangeID uint64) (*pb.FencedReplicaRecord, *pebble.EventuallyFileOnlySnapshot) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if fenced := s.fenced.findReplica(rangeID); fenced != nil {
		return fenced, s.db.NewEventuallyFileOnlySnapshot(listFencedReplicaBounds(fenced))
	}
	return nil, nil
}

// ListFencedRanges returns the last descriptors of the fenced replicas. They must not be modified.
func (s *Store) ListFencedRanges() (descriptors []*pb.RangeDescriptor) {
	for _, fenced := range s.fenced.listReplicas() {
		descriptors = append(descriptors, fenced.Range)
	}
	return descriptors
}

// DeleteFencedReplica deletes the records and the log of a fenced replica, if it exists.
func (s *Store) DeleteFencedReplica(rangeID uint64) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	fenced, view := s.openFencedView(rangeID)
	if fenced == nil {
		return nil
	}
	if err := errors.Join(s.exportFencedReplica(fenced, view), view.Close()); err != nil {
		return err
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if fenced := s.fenced.findReplica(rangeID); fenced != nil {
		return s.deleteFencedRecords(fenced)
	}
	return nil
}

func (s *Store) deleteFencedRecords(fenced *pb.FencedReplicaRecord) error {
	rangeID, batch := fenced.Range.RangeId, s.db.NewBatch()
	defer batch.Close()
	bounds, _ := getFencedBounds(fenced)
	err := errors.Join(clearBounds(s.db, batch, bounds...), batch.Delete(makeLocalKey(prefixFenced, rangeID), nil),
		s.logs.deleteEntries(batch, rangeID, fenced.Applied.TruncatedIndex+1, fenced.LastIndex+1))
	if err == nil {
		err = s.syncs.commitSynced(batch)
	}
	if err == nil {
		s.fenced.mutex.Lock()
		defer s.fenced.mutex.Unlock()
		delete(s.fenced.replicas, rangeID)
	}
	return err
}

// vacateSpan prepares the creation of a replica. It moves the fenced replicas that the new one does not replace out of
// its span. It returns the others as they will be once it has overwritten them: without records.
func (s *Store) vacateSpan(created *pb.RangeDescriptor) (replaced []*pb.FencedReplicaRecord, err error) {
	span := getSpan(created)
	for _, fenced := range s.fenced.listOverlappingReplicas(span) {
		switch {
		case isFencedBy(fenced.Range, witness.MakeFence(span, created.Generation)) && bytes.Compare(fenced.Range.EndKey, span.End) <= 0:
			err = s.exportFencedReplica(fenced, s.db)
			fenced = fenced.CloneVT()
			fenced.IsRelocated, fenced.Applied.IsDamaged = true, true
			replaced = append(replaced, fenced)
		case fenced.Applied.IsDamaged:
			err = s.deleteFencedRecords(fenced)
		default:
			err = s.relocateRecords(fenced)
		}
		if err != nil {
			return nil, err
		}
	}
	return replaced, nil
}

// relocateRecords moves the records of a fenced replica under a local prefix, in one ingestion.
func (s *Store) relocateRecords(fenced *pb.FencedReplicaRecord) error {
	relocated, rangeID := fenced.CloneVT(), fenced.Range.RangeId
	relocated.IsRelocated = true
	sources, _ := getFencedBounds(fenced)
	destinations, prefixSize := getFencedBounds(relocated)
	tables := engine.NewTableWriter(s.engine, fmt.Sprintf("%016x", s.newID()), slices.Concat(destinations, sources))
	defer tables.RemoveFiles()
	prefixed := bytes.Clone(destinations[0].Start)
	err := scanBounds(s.db, sources, func(key, value []byte) error {
		prefixed = append(prefixed[:prefixSize], key...)
		return tables.PutRecord(prefixed, value)
	})
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(tables.FinishBounds(), engine.PutRecord(batch, makeLocalKey(prefixFenced, rangeID), relocated)); err != nil {
		return err
	}
	if err := s.ingestDurably(tables, batch); err != nil {
		return err
	}
	s.fenced.putReplica(relocated)
	return nil
}

// invalidateFencedReplicas follows a failed read in span, and lets the monitor excise the damaged tables there.
func (s *Store) invalidateFencedReplicas(span keys.Span) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, fenced := range s.fenced.listOverlappingReplicas(span) {
		if len(s.monitor.current.Load().intersectSpan(getSpan(fenced.Range))) > 0 {
			fenced = fenced.CloneVT()
			fenced.Applied.IsDamaged = true
			s.fenced.putReplica(fenced)
			if err := engine.PutRecord(batch, makeLocalKey(prefixFenced, fenced.Range.RangeId), fenced); err != nil {
				return err
			}
		}
	}
	if batch.Empty() {
		return nil
	}
	return s.syncs.commitSynced(batch)
}

// hasUsableReplica reports whether a rebuild may need records within damage or, if that is nil, anywhere in the store.
func (t *fenceTable) hasUsableReplica(damage *damageMap) bool {
	return slices.ContainsFunc(t.listReplicas(), func(fenced *pb.FencedReplicaRecord) bool {
		return !fenced.Applied.IsDamaged && (damage == nil || !fenced.IsRelocated && len(damage.intersectSpan(getSpan(fenced.Range))) > 0)
	})
}
