package objectstate

import (
	"bytes"
	"hash/maphash"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
)

// Most lookups of apply find nothing: the head of a new key, the token of a first attempt, the uploads of a deleted key, and
// the copy and the alias of a version that arrives. Each still walks the skip list of every memtable. A busy range therefore
// keeps a Bloom filter of those columns in its cache. See journal/decisions/record-filters.md.

const (
	// A word of a filter serves recordsPerWord records, so about 1 in 200 absent ones is read.
	recordsPerWord     = 4
	minFilterCapacity  = 1 << 13
	filterGrowthFactor = 4
	// A filter exists only while each filterWindow has a lookup for every capacityPerLookup of its capacity. So the memory
	// of all filters of a node is bounded by its rate, at 64 bytes for each lookup of a window.
	capacityPerLookup = 32
	filterWindow      = int64(10 * time.Second / time.Microsecond)
	// A filter is filled at about the cost of the lookups that happen meanwhile.
	scannedCountPerLookup = 64
	maxFilterStepCount    = 8192
)

var filteredColumns = [...]keys.Column{keys.ColumnLive, keys.ColumnToken, keys.ColumnETag, keys.ColumnUpload, keys.ColumnCopy, keys.ColumnAlias}

// recordFilters is indexed like filteredColumns.
type recordFilters [len(filteredColumns)]recordFilter

// getFilter returns nil if column has none, or if f is nil.
func (f *recordFilters) getFilter(column keys.Column) *recordFilter {
	if index := slices.Index(filteredColumns[:], column); f != nil && index >= 0 {
		return &f[index]
	}
	return nil
}

// recordFilter holds the record keys of one column of a range, and their prefixes without the suffix.
type recordFilter struct {
	// words is nil while there is no filter. Every write enters it from then on, and the scan adds the earlier records.
	words      []uint64
	seed       maphash.Seed
	isComplete bool
	// cursor is the record key at which the scan continues, or nil at first.
	cursor []byte
	// capacity is that of words, or of the next ones. addedCount includes the records that have been deleted since.
	capacity, addedCount int

	windowStart                         int64
	windowLookupCount, entryLookupCount int
}

func (f *recordFilter) locateBits(recordKey []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, recordKey)
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
	return &f.words[(hash>>32)*uint64(len(f.words))>>32], mask
}

// excludesRecord reports whether the range certainly has no record with recordKey, nor with that as its prefix before the
// suffix. f may be nil.
func (f *recordFilter) excludesRecord(recordKey []byte) bool {
	if f == nil {
		return false
	}
	if f.entryLookupCount++; !f.isComplete {
		return false
	}
	word, mask := f.locateBits(recordKey)
	return *word&mask != mask
}

// addRecord does nothing if f is nil.
func (f *recordFilter) addRecord(recordKey []byte, suffixSize int) {
	if f == nil || f.words == nil {
		return
	}
	f.addHash(recordKey)
	if suffixSize > 0 {
		f.addHash(recordKey[:len(recordKey)-suffixSize])
	}
}

func (f *recordFilter) addHash(recordKey []byte) {
	if word, mask := f.locateBits(recordKey); *word&mask != mask {
		*word |= mask
		f.addedCount++
	}
}

func (f *recordFilter) dropWords(nextCapacity int) {
	*f = recordFilter{capacity: nextCapacity, windowStart: f.windowStart, windowLookupCount: f.windowLookupCount}
}

// finishEntry starts, drops or resizes the filter, and returns the number of records that its scan may read now.
func (f *recordFilter) finishEntry(uptime int64) (stepCount int) {
	lookupCount := f.entryLookupCount
	f.capacity, f.windowLookupCount, f.entryLookupCount = max(f.capacity, minFilterCapacity), f.windowLookupCount+lookupCount, 0
	if f.addedCount > f.capacity {
		f.dropWords(filterGrowthFactor * f.capacity)
	}
	isBusy := f.windowLookupCount*capacityPerLookup >= f.capacity
	if uptime >= f.windowStart+filterWindow {
		if f.windowStart, f.windowLookupCount = uptime, 0; !isBusy {
			f.dropWords(f.capacity / filterGrowthFactor) // The column may have shrunk.
		}
	}
	if f.words == nil && isBusy {
		f.words, f.seed = make([]uint64, f.capacity/recordsPerWord), maphash.MakeSeed()
	}
	if f.words == nil || f.isComplete {
		return 0
	}
	return min(lookupCount*scannedCountPerLookup, maxFilterStepCount)
}

// updateFilters ends an entry.
func (t *transaction) updateFilters() {
	for index, column := range filteredColumns {
		if stepCount := t.filters[index].finishEntry(t.state.UptimeUs); stepCount > 0 {
			t.fillFilter(&t.filters[index], column, stepCount)
		}
	}
}

// fillFilter scans up to stepCount further records. A failed read drops the filter instead of failing the entry.
func (t *transaction) fillFilter(f *recordFilter, column keys.Column, stepCount int) {
	r := &reader{span: t.span, batch: t.batch}
	lower, upper := t.span.GetBounds(column)
	var key keys.RangeKey
	var suffix, nextCursor []byte
	for recordKey := range r.scanRecords(selectGreater(lower, f.cursor), upper) {
		if stepCount--; stepCount < 0 {
			nextCursor = bytes.Clone(recordKey)
			break
		}
		key, suffix = r.parseRecordKey(key, recordKey)
		f.addRecord(recordKey, len(suffix))
	}
	if r.iterator != nil {
		r.recordFailure(r.iterator.Close())
	}
	f.cursor, f.isComplete = nextCursor, nextCursor == nil
	if r.err != nil {
		f.windowLookupCount = 0
		f.dropWords(f.capacity)
	}
}
