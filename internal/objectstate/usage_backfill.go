package objectstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The usage counters include exactly the records whose keys are below the range state's usage cursor. Both sides of a split
// inherit the cursor, and so count each record once.

const (
	// maxBackfillScanCount bounds the records and parts of one BackfillUsage command, and so its apply time.
	maxBackfillScanCount = 4096
	// finalUsageCursor is above every record key.
	finalUsageCursor = "\xff"
)

// countedColumns ascend.
var countedColumns = [...]keys.Column{keys.ColumnLive, keys.ColumnVersion, keys.ColumnUpload}

// NeedsUsageBackfill reports whether a range may have records that its usage counters omit.
func NeedsUsageBackfill(state *pb.ObjectRangeState) bool {
	return state.Sequence != 0 && string(state.UsageCursor) != finalUsageCursor
}

// startUsageIfEmpty spares a range that has never had a version or an upload the backfill.
func (t *transaction) startUsageIfEmpty() {
	if t.state.Sequence == 0 && !t.predatesVersion3() {
		t.state.UsageCursor = []byte(finalUsageCursor)
	}
}

func (t *transaction) recountUsage(epoch uint64) *pb.Outcome {
	if epoch > t.state.UsageEpoch {
		t.writeOutUsageLog()
		t.deleteRecords(t.span.GetBounds(keys.ColumnUsage))
		t.state.UsageEpoch, t.state.UsageCursor = epoch, nil
	}
	return &pb.Outcome{RangeEndKey: t.span.End}
}

func (t *transaction) isCounted(column keys.Column, key keys.RangeKey, suffix []byte) bool {
	cursor := t.state.UsageCursor
	return string(cursor) == finalUsageCursor || len(cursor) > 0 && bytes.Compare(t.bufferRecordKey(column, key, suffix), cursor) < 0
}

// backfillUsage counts a bounded number of records from the cursor, and advances it.
func (t *transaction) backfillUsage() {
	var records recordList
	nextCursor := []byte(finalUsageCursor)
scan:
	for _, column := range countedColumns {
		lower, upper := t.span.GetBounds(column)
		for recordKey, value := range t.scanRecords(selectGreater(lower, t.state.UsageCursor), upper) {
			if records.getCount() == maxBackfillScanCount {
				nextCursor = bytes.Clone(recordKey)
				break scan
			}
			records.addRecord(recordKey, value)
		}
	}
	var key keys.RangeKey
	var suffix []byte
	scannedPartCount := 0
	for recordKey, value := range records.iterateRecords {
		if scannedPartCount >= maxBackfillScanCount {
			nextCursor = bytes.Clone(recordKey)
			break
		}
		key, suffix = t.parseRecordKey(key, recordKey)
		switch usage := t.getUsageChange(key); keys.Column(recordKey[0]) {
		case keys.ColumnLive:
			usage.ObjectCount++
		case keys.ColumnVersion:
			var v version
			t.decodeVersionFields(&v, suffix, value)
			addVersionUsage(usage, &v, 1)
		default:
			if t.checkDecoded(len(suffix) == object.IDSize, "upload", recordKey); t.err != nil {
				return
			}
			partCount, size := t.openParts(key, identifier(suffix)).sumParts()
			usage.UploadCount, usage.UploadBytes, scannedPartCount = usage.UploadCount+1, usage.UploadBytes+size, scannedPartCount+partCount
		}
	}
	t.state.UsageCursor = nextCursor
}
