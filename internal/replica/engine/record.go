package engine

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// PutRecord encodes record directly into batch.
func PutRecord(batch *pebble.Batch, key []byte, record encodable) error {
	operation := batch.SetDeferred(len(key), record.SizeVT())
	copy(operation.Key, key)
	if _, err := record.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// GetRecord decodes the value at key into record. A value that cannot be decoded is ErrCorrupt.
func GetRecord(reader pebble.Reader, key []byte, record interface{ UnmarshalVT([]byte) error }) (isFound bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read record %x: %w", key, err)
	}
	defer closer.Close()
	if err := record.UnmarshalVT(value); err != nil {
		return false, fmt.Errorf("%w: record %x: %w", ErrCorrupt, key, err)
	}
	return true, nil
}

// ErrStopScan ends ScanRecords without an error.
var ErrStopScan = errors.New("scan stopped")

// ScanRecords visits the records in [lower, upper). key and value are valid only during the visit.
func ScanRecords(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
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
	if errors.Is(err, ErrStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}
