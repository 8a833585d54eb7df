package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

// The first bytes of a store's local records, all below keys.FirstColumn. A big-endian range ID
// follows, except after prefixStore.
const (
	prefixStore     byte = 1 + iota // pb.StoreRecord
	prefixTombstone                 // pb.TombstoneRecord
	prefixTermFloor                 // pb.LogRecord with only a term, for a replica that does not exist yet
	prefixRange                     // pb.RangeRecord
	prefixApplied                   // pb.AppliedRecord
	prefixLog                       // pb.LogRecord
	prefixEntry                     // followed by a big-endian index: term, type and data of an entry
	prefixRecovered                 // pb.RecoveredRecord
	prefixFenced                    // pb.FencedReplicaRecord
	prefixRelocated                 // followed by a record key: a record of a fenced replica
)

// maxPointDeletes is the number of records above which one range tombstone is cheaper, although it
// slows every new iterator until the memtable is flushed.
const maxPointDeletes = 2048

func makeLocalKey(prefix byte, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), prefix), rangeID)
}

func makeEntryKey(rangeID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeLocalKey(prefixEntry, rangeID), index)
}

// scanBounds is engine.ScanRecords for each of bounds.
func scanBounds(reader pebble.Reader, bounds []pebble.KeyRange, visit func(key, value []byte) error) error {
	for _, bound := range bounds {
		if err := engine.ScanRecords(reader, bound.Start, bound.End, visit); err != nil {
			return err
		}
	}
	return nil
}

// loadLocalRecords decodes every record with the prefix, by range ID.
func loadLocalRecords[Record any, Pointer interface {
	*Record
	UnmarshalVT([]byte) error
}](reader pebble.Reader, prefix byte) (map[uint64]*Record, error) {
	records := map[uint64]*Record{}
	return records, engine.ScanRecords(reader, []byte{prefix}, []byte{prefix + 1}, func(key, value []byte) error {
		record := new(Record)
		if len(key) != 9 || Pointer(record).UnmarshalVT(value) != nil {
			return fmt.Errorf("%w: record %x cannot be decoded", engine.ErrCorrupt, key)
		}
		records[binary.BigEndian.Uint64(key[1:])] = record
		return nil
	})
}

// getColumnBounds returns the record keys of span in each of its columns, in key order.
func getColumnBounds(span keys.Span) (bounds []pebble.KeyRange) {
	for _, column := range span.Start.GetSpace().GetColumns() {
		lower, upper := span.GetBounds(column)
		bounds = append(bounds, pebble.KeyRange{Start: lower, End: upper})
	}
	return bounds
}

// clearBounds adds the deletion of every record that reader has in bounds to batch.
func clearBounds(reader pebble.Reader, batch *pebble.Batch, bounds ...pebble.KeyRange) error {
	for _, bound := range bounds {
		count := 0
		err := engine.ScanRecords(reader, bound.Start, bound.End, func(key, _ []byte) error {
			if count++; count <= maxPointDeletes {
				return batch.Delete(key, nil)
			}
			if err := batch.DeleteRange(key, bound.End, nil); err != nil {
				return err
			}
			return engine.ErrStopScan
		})
		if pebble.IsCorruptionError(err) {
			err = batch.DeleteRange(bound.Start, bound.End, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRangeRecords returns engine.ErrCorrupt unless the local records describe whole, disjoint replicas of the store.
func checkRangeRecords(storeID uint64, records map[uint64]*pb.RangeRecord, appliedRecords map[uint64]*pb.AppliedRecord) error {
	if len(appliedRecords) != len(records) {
		return fmt.Errorf("%w: %d ranges have %d applied records", engine.ErrCorrupt, len(records), len(appliedRecords))
	}
	var descriptors []*pb.RangeDescriptor
	for rangeID, record := range records {
		if appliedRecords[rangeID] == nil || findStoreReplica(record.Range, storeID) == nil {
			return fmt.Errorf("%w: the records of range %x are incomplete", engine.ErrCorrupt, rangeID)
		}
		descriptors = append(descriptors, record.Range)
	}
	slices.SortFunc(descriptors, func(left, right *pb.RangeDescriptor) int { return slices.Compare(left.StartKey, right.StartKey) })
	for index := 1; index < len(descriptors); index++ {
		if left, right := descriptors[index-1], descriptors[index]; getSpan(left).Overlaps(getSpan(right)) {
			return fmt.Errorf("%w: ranges %x and %x overlap", engine.ErrCorrupt, left.RangeId, right.RangeId)
		}
	}
	return nil
}
