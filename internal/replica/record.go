package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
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

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func makeLocalKey(prefix byte, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), prefix), rangeID)
}

func makeEntryKey(rangeID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeLocalKey(prefixEntry, rangeID), index)
}

// putRecord encodes record directly into batch.
func putRecord(batch *pebble.Batch, key []byte, record encodable) error {
	operation := batch.SetDeferred(len(key), record.SizeVT())
	copy(operation.Key, key)
	if _, err := record.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

func getRecord(reader pebble.Reader, key []byte, record interface{ UnmarshalVT([]byte) error }) (isFound bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read record %x: %w", key, err)
	}
	defer closer.Close()
	if err := record.UnmarshalVT(value); err != nil {
		return false, fmt.Errorf("%w: record %x: %w", errCorrupt, key, err)
	}
	return true, nil
}

// errStopScan ends scanRecords without an error.
var errStopScan = errors.New("scan stopped")

// scanRecords visits the records in [lower, upper). key and value are valid only during the visit.
func scanRecords(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

// scanBounds is scanRecords for each of bounds.
func scanBounds(reader pebble.Reader, bounds []pebble.KeyRange, visit func(key, value []byte) error) error {
	for _, bound := range bounds {
		if err := scanRecords(reader, bound.Start, bound.End, visit); err != nil {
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
	return records, scanRecords(reader, []byte{prefix}, []byte{prefix + 1}, func(key, value []byte) error {
		record := new(Record)
		if len(key) != 9 || Pointer(record).UnmarshalVT(value) != nil {
			return fmt.Errorf("%w: record %x cannot be decoded", errCorrupt, key)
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
		err := scanRecords(reader, bound.Start, bound.End, func(key, _ []byte) error {
			if count++; count <= maxPointDeletes {
				return batch.Delete(key, nil)
			}
			if err := batch.DeleteRange(key, bound.End, nil); err != nil {
				return err
			}
			return errStopScan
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
