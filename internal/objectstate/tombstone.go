package objectstate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
)

// A scan steps over every point tombstone and the values below it, but seeks past a range tombstone.
// So after enough deletes in a column, a pass walks the span that they touched, counts the dead LSM
// entries between the live records, and replaces each dense run by a range tombstone and its live
// records. The pass measures density itself, so it also finds tombstones from before a restart.
const (
	// A pass starts after a quarter as many deletes as the last pass saw live records, within these limits.
	minPassDeleteCount   = 2048
	maxPassDeleteCount   = 65536
	liveRecordsPerDelete = 4

	// Deletes in key order leave almost no live record in the span of a pass, and each range tombstone
	// then costs a listing one seek. So the passes of such a stream grow, up to maxStreamDeleteCount.
	streamDeletesPerLive = 64
	streamGrowthDivisor  = 8
	maxStreamDeleteCount = 16384

	// Density is judged per window of live records.
	windowLiveCount   = 256
	minDeadPerLive    = 8
	minWindowDeadSize = 256

	// A step of a pass visits this many LSM entries, and more after a batch of many deletes, so that
	// the pass ends before the next one is due.
	minStepEntryCount    = 16384
	stepEntriesPerDelete = 64

	// A range tombstone does not let a scan skip the entries of its own memtable. A flush drops them.
	flushDeadCount = 40_000
)

// tombstoneTracker schedules the rewrites of one replica. Its zero value is ready for use.
type tombstoneTracker struct {
	columns []*columnTombstones
	// unflushedDeadCount counts the entries that were rewritten away since the last flush.
	unflushedDeadCount int
}

type columnTombstones struct {
	column keys.Column
	// The deletes since the last pass began, and their lowest and highest record key.
	deleteCount     int
	lowest, highest []byte
	// passDeleteCount is the deleteCount at which the next pass starts.
	passDeleteCount int
	// stepDeleteCount counts the deletes since the last call of OptimizeRecords.
	stepDeleteCount int
	// The remainder of the running pass; cursor is nil if none runs.
	cursor, end   []byte
	passLiveCount int
}

func (t *tombstoneTracker) countDelete(recordKey []byte) {
	column := keys.Column(recordKey[0])
	if column == keys.ColumnPart || column == keys.ColumnETag || column == keys.ColumnPartLog || column == keys.ColumnUsage ||
		column == keys.ColumnShare {
		// No scan of these columns crosses from one content ID or key to the next, or starts before the part log.
		// A usage total is deleted only with its bucket.
		return
	}
	c := t.getColumn(column)
	if c.deleteCount == 0 || bytes.Compare(recordKey, c.lowest) < 0 {
		c.lowest = append(c.lowest[:0], recordKey...)
	}
	if c.deleteCount == 0 || bytes.Compare(recordKey, c.highest) > 0 {
		c.highest = append(c.highest[:0], recordKey...)
	}
	c.deleteCount++
	c.stepDeleteCount++
}

func (t *tombstoneTracker) getColumn(column keys.Column) *columnTombstones {
	for _, c := range t.columns {
		if c.column == column {
			return c
		}
	}
	c := &columnTombstones{column: column, passDeleteCount: minPassDeleteCount}
	t.columns = append(t.columns, c)
	return c
}

// rewriteDenseSpans runs one bounded step in each column that has a pass running or due.
func (t *tombstoneTracker) rewriteDenseSpans(db *pebble.DB) error {
	for _, c := range t.columns {
		maxEntryCount := max(minStepEntryCount, c.stepDeleteCount*stepEntriesPerDelete)
		c.stepDeleteCount = 0
		if c.cursor == nil {
			if c.deleteCount < c.passDeleteCount {
				continue
			}
			c.cursor, c.end = c.lowest, slices.Concat(c.highest, []byte{0})
			c.lowest, c.highest, c.deleteCount, c.passLiveCount = nil, nil, 0, 0
		}
		deadCount, err := c.runStep(db, maxEntryCount)
		if err != nil {
			return fmt.Errorf("rewrite tombstones in column %#x: %w", c.column, err)
		}
		t.unflushedDeadCount += deadCount
		if c.cursor == nil {
			c.end, c.passDeleteCount = nil, c.computeNextPassDeleteCount()
		}
	}
	if t.unflushedDeadCount < flushDeadCount {
		return nil
	}
	t.unflushedDeadCount = 0
	_, err := db.AsyncFlush()
	return err
}

func (c *columnTombstones) computeNextPassDeleteCount() int {
	if c.passLiveCount*streamDeletesPerLive < c.passDeleteCount {
		return min(c.passDeleteCount+c.passDeleteCount/streamGrowthDivisor, maxStreamDeleteCount)
	}
	return min(max(c.passLiveCount/liveRecordsPerDelete, minPassDeleteCount), maxPassDeleteCount)
}

// countEntries returns the LSM entries that iterator has visited, and those of them that no range
// tombstone covers.
func countEntries(iterator *pebble.Iterator) (visitedCount, uncoveredCount int) {
	stats := iterator.Stats().InternalStats
	return int(stats.PointCount), int(stats.PointCount - stats.PointsCoveredByRangeTombstones)
}

// runStep advances the pass by whole windows, and returns the count of dead entries that it covered.
func (c *columnTombstones) runStep(db *pebble.DB, maxEntryCount int) (coveredCount int, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: c.cursor, UpperBound: c.end})
	if err != nil {
		return 0, err
	}
	batch := db.NewBatch()
	defer func() { err = errors.Join(err, iterator.Close(), batch.Close()) }()

	// Adjacent dense windows form one run, from runStart to c.cursor, whose live records are survivors.
	var runStart []byte
	var survivors recordList
	endRun := func() error {
		if runStart == nil {
			return nil
		}
		return replaceSpan(batch, runStart, c.cursor, &survivors)
	}
	isValid := iterator.First()
	for visitedCount, previousCount := 0, 0; visitedCount < maxEntryCount; {
		runLiveCount := survivors.getCount()
		for ; isValid && survivors.getCount()-runLiveCount < windowLiveCount; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return 0, err
			}
			survivors.addRecord(iterator.Key(), value)
		}
		if err := iterator.Error(); err != nil {
			return 0, err
		}
		var uncoveredCount int
		visitedCount, uncoveredCount = countEntries(iterator)
		liveCount := survivors.getCount() - runLiveCount
		deadCount := uncoveredCount - previousCount - liveCount
		previousCount, c.passLiveCount = uncoveredCount, c.passLiveCount+liveCount

		if deadCount >= max(minWindowDeadSize, liveCount*minDeadPerLive) {
			if coveredCount += deadCount; runStart == nil {
				runStart = c.cursor
			}
		} else {
			survivors.truncateRecords(runLiveCount)
			if err := endRun(); err != nil {
				return 0, err
			}
			runStart = nil
			survivors.truncateRecords(0)
		}
		if !isValid {
			c.cursor = c.end
			break
		}
		c.cursor = bytes.Clone(iterator.Key())
	}
	if err := endRun(); err != nil {
		return 0, err
	}
	if !isValid {
		c.cursor = nil
	}
	if batch.Empty() {
		return 0, nil
	}
	// The rewrite changes no logical content, so a crash may lose it.
	return coveredCount, batch.Commit(pebble.NoSync)
}
