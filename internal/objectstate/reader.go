package objectstate

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// reader reads the records of one range, from an apply batch or from a View. The first storage or
// decoding failure is kept in err and invalidates the whole operation, so callers check it once at the end.
type reader struct {
	span  keys.Span
	state *pb.ObjectRangeState
	// batch is nil for a View. With a batch, iterator is opened on demand.
	batch     *pebble.Batch
	iterator  *pebble.Iterator
	isBounded bool
	err       error
	// partLog is nil until getPartLog. A transaction keeps it from one command to the next.
	partLog *partLog
	// filters is nil for a View.
	filters *recordFilters

	keyBuffer, valueBuffer []byte
}

func newViewReader(view statemachine.View) (*reader, error) {
	state, err := DecodeState(view.State)
	if err != nil {
		return nil, err
	}
	return &reader{span: view.Span, state: state, iterator: view.Iterator}, nil
}

// releaseView restores the unbounded iterator of a View and returns the first failure.
func (r *reader) releaseView() error {
	r.clearBounds()
	return r.err
}

func (r *reader) clearBounds() {
	if r.isBounded {
		r.iterator.SetBounds(nil, nil)
		r.isBounded = false
	}
}

func (r *reader) recordFailure(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *reader) checkDecoded(isValid bool, recordType string, value []byte) {
	if !isValid {
		r.recordFailure(fmt.Errorf("range at %s has a corrupt %s record %.64x", r.span.Start, recordType, value))
	}
}

func (r *reader) decodeMessage(message interface{ UnmarshalVT([]byte) error }, value []byte) {
	if err := message.UnmarshalVT(value); err != nil {
		r.recordFailure(fmt.Errorf("range at %s has a corrupt %T record: %w", r.span.Start, message, err))
	}
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// appendMessage appends the encoding of message, whose SizeVT is size.
func (r *reader) appendMessage(destination []byte, message marshaler, size int) []byte {
	start := len(destination)
	destination = slices.Grow(destination, size)[:start+size]
	_, err := message.MarshalToSizedBufferVT(destination[start:])
	r.recordFailure(err)
	return destination
}

func makeRecordKey(column keys.Column, key keys.RangeKey, suffix []byte) []byte {
	// The spare capacity covers the column, the terminator and a few escapes.
	return append(keys.AppendRecordKey(make([]byte, 0, len(key)+len(suffix)+8), column, key), suffix...)
}

// getKeyBounds returns the bounds of all records of key in column.
func getKeyBounds(column keys.Column, key keys.RangeKey) (lower, upper []byte) {
	lower = makeRecordKey(column, key, nil)
	return lower, keys.GetPrefixEnd(lower)
}

// bufferRecordKey returns a record key that is valid until the next call.
func (r *reader) bufferRecordKey(column keys.Column, key keys.RangeKey, suffix []byte) []byte {
	r.keyBuffer = append(keys.AppendRecordKey(r.keyBuffer[:0], column, key), suffix...)
	return r.keyBuffer
}

func (r *reader) parseRecordKey(destination keys.RangeKey, recordKey []byte) (key keys.RangeKey, suffix []byte) {
	key, suffix, err := keys.ParseRecordKey(destination[:0], recordKey)
	r.recordFailure(err)
	return key, suffix
}

// getRecord returns a value that is valid until the next read. It must not be called during a scan.
func (r *reader) getRecord(column keys.Column, key keys.RangeKey, suffix []byte) (value []byte, found bool) {
	recordKey := r.bufferRecordKey(column, key, suffix)
	if r.batch == nil {
		r.clearBounds()
		if !r.iterator.SeekPrefixGE(recordKey) || !bytes.Equal(r.iterator.Key(), recordKey) {
			r.recordFailure(r.iterator.Error())
			return nil, false
		}
		return r.getValue(), r.err == nil
	}
	if r.filters.getFilter(column).excludesRecord(recordKey) {
		return nil, false
	}
	value, closer, err := r.batch.Get(recordKey)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.recordFailure(err)
		}
		return nil, false
	}
	r.valueBuffer = append(r.valueBuffer[:0], value...)
	r.recordFailure(closer.Close())
	return r.valueBuffer, true
}

func (r *reader) hasRecord(column keys.Column, key keys.RangeKey, suffix []byte) bool {
	_, found := r.getRecord(column, key, suffix)
	return found
}

// hasAnyRecord reports whether key has a record in column, with any suffix.
func (r *reader) hasAnyRecord(column keys.Column, key keys.RangeKey) bool {
	return !r.filters.getFilter(column).excludesRecord(r.bufferRecordKey(column, key, nil)) &&
		r.findFirstRecordKey(getKeyBounds(column, key)) != nil
}

// getValue returns the value at the iterator's position.
func (r *reader) getValue() []byte {
	value, err := r.iterator.ValueAndErr()
	r.recordFailure(err)
	return value
}

// setBounds prepares the iterator, which then includes the batch's latest writes. It returns false
// if no record can be read.
func (r *reader) setBounds(lower, upper []byte) bool {
	switch {
	case r.err != nil || bytes.Compare(lower, upper) >= 0:
		return false
	case r.batch == nil:
		r.iterator.SetBounds(lower, upper)
		r.isBounded = true
	case r.iterator == nil:
		r.iterator, r.err = r.batch.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	default:
		r.iterator.SetOptions(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	}
	return r.err == nil
}

// scanRecords yields record keys and values in ascending order. Both are valid for one iteration.
func (r *reader) scanRecords(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return r.iterateRecords(lower, upper, (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

// scanRecordsBackward is scanRecords in descending order.
func (r *reader) scanRecordsBackward(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return r.iterateRecords(lower, upper, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (r *reader) iterateRecords(lower, upper []byte, start, advance func(*pebble.Iterator) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(recordKey, value []byte) bool) {
		if !r.setBounds(lower, upper) {
			return
		}
		for isValid := start(r.iterator); isValid; isValid = advance(r.iterator) {
			if value := r.getValue(); r.err != nil || !yield(r.iterator.Key(), value) {
				return
			}
		}
		r.recordFailure(r.iterator.Error())
	}
}

// findFirstRecordKey returns a copy of the lowest record key within the bounds, or nil.
func (r *reader) findFirstRecordKey(lower, upper []byte) []byte {
	for recordKey := range r.scanRecords(lower, upper) {
		return bytes.Clone(recordKey)
	}
	return nil
}

func selectGreater[Key ~[]byte](left, right Key) Key {
	if bytes.Compare(left, right) >= 0 {
		return left
	}
	return right
}

func selectLesser[Key ~[]byte](left, right Key) Key {
	if bytes.Compare(left, right) <= 0 {
		return left
	}
	return right
}
