package objectstatetest

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
)

var objectColumns = keys.SpaceObject.GetColumns()

// The Store asserts these invariants for every test, and the machine does not: apply is deterministic, so an assertion that
// failed there would stop all replicas of the range, and again at each replay of the log.

// assertWritesInRanges requires that batch sets only records that a snapshot, a split or a removal of one of ranges covers.
func (s *Store) assertWritesInRanges(batch *pebble.Batch, ranges []*objectRange) {
	var key keys.RangeKey
	for reader := batch.Reader(); ; {
		kind, recordKey, _, isValid, err := reader.Next()
		if err != nil {
			s.t.Fatal(err)
		}
		if !isValid {
			return
		}
		if kind != pebble.InternalKeyKindSet {
			continue
		}
		key, _, err = keys.ParseRecordKey(key[:0], recordKey)
		isCovered := slices.ContainsFunc(ranges, func(r *objectRange) bool { return r.span.Contains(key) })
		if err != nil || !isCovered || !slices.Contains(objectColumns, keys.Column(recordKey[0])) {
			s.t.Fatalf("record %x is outside the spans or the columns of the ranges that have applied a command", recordKey)
		}
	}
}

// assertMonotonicState requires that no sequence can be reused, that no refused write ID becomes acceptable again, and that
// no older release can open newer records.
func (s *Store) assertMonotonicState(encodedPrevious, encodedNext []byte) {
	previous, previousErr := objectstate.DecodeState(encodedPrevious)
	next, nextErr := objectstate.DecodeState(encodedNext)
	if err := cmp.Or(previousErr, nextErr); err != nil {
		s.t.Fatal(err)
	}
	if next.Sequence < previous.Sequence || next.FloorUptimeUs < previous.FloorUptimeUs || next.FormatVersion < previous.FormatVersion {
		s.t.Fatalf("the sequence, the commit floor or the format version has decreased from range state {%v} to {%v}", previous, next)
	}
}
