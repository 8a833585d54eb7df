package objectstate

import (
	"bytes"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	maxExpiryScanCount = 4096
	// maxSurvivorsPerExpired bounds the records that are rewritten to drop one expired record.
	maxSurvivorsPerExpired = 2
	// outcomeExpiryField is the field number of OutcomeRecord.expiry_uptime_us.
	outcomeExpiryField = 1
)

// Step is the result of one bounded step of a maintenance scan.
type Step struct {
	// Command is nil if the scanned records need no change. Otherwise the caller proposes it for Key.
	Command *pb.Command
	Key     keys.RangeKey
	// NextCursor continues the scan; nil at the end of the range.
	NextCursor []byte
	// PlannedEffects are the lifecycle actions that Command is expected to execute. Each names the version on which it acts.
	PlannedEffects []*pb.LifecycleEffect
	// requiredUptimes is empty unless the bucket has a secondary. It has the lifecycleAction.contentUptime of each effect.
	requiredUptimes []int64
}

// expiryWindow is a bounded run of records in the token or the trace column.
type expiryWindow struct {
	start, end []byte
	nextCursor []byte
	// The record keys of the expired records, and the other records.
	expired, survivors recordList
	// The earliest uptime at which a surviving record expires.
	survivorExpiry int64
}

// parseTokenExpiry reads the first field of an encoded OutcomeRecord without decoding the outcome.
func parseTokenExpiry(value []byte) int64 {
	number, _, size := protowire.ConsumeTag(value)
	if number != outcomeExpiryField {
		return 0
	}
	expiry, _ := protowire.ConsumeVarint(value[size:])
	return int64(expiry)
}

func selectExpiryColumn(cursor []byte) keys.Column {
	if len(cursor) > 0 && keys.Column(cursor[0]) == keys.ColumnTrace {
		return keys.ColumnTrace
	}
	return keys.ColumnToken
}

// scanExpiryWindow classifies records by the range state, whose floor trails its uptime by floorLag.
func (r *reader) scanExpiryWindow(cursor []byte, floorLag int64) *expiryWindow {
	lower, upper := r.span.GetBounds(selectExpiryColumn(cursor))
	window := &expiryWindow{start: selectGreater(lower, cursor), end: upper, survivorExpiry: math.MaxInt64}
	var key keys.RangeKey
	var suffix []byte
	for recordKey, value := range r.scanRecords(window.start, upper) {
		if window.expired.getCount()+window.survivors.getCount() == maxExpiryScanCount {
			window.nextCursor = bytes.Clone(recordKey)
			window.end = window.nextCursor
			break
		}
		expiry := parseTokenExpiry(value)
		isExpired := expiry < r.state.UptimeUs
		if key, suffix = r.parseRecordKey(key, recordKey); len(suffix) == 1+object.IDSize && suffix[0] == kindFence {
			writeID := object.WriteID(suffix[1:])
			expiry, isExpired = writeID.GetStartUptime()+floorLag, r.isBehindFloor(writeID)
		}
		if isExpired {
			window.expired.addRecord(recordKey, nil)
		} else {
			window.survivors.addRecord(recordKey, value)
			window.survivorExpiry = min(window.survivorExpiry, expiry)
		}
	}
	return window
}

func (t *transaction) expireRecords(request *pb.ExpireRecords) error {
	if err := t.advanceFloor(request.FloorLagUs); err != nil {
		return err
	}
	window := t.scanExpiryWindow(request.Cursor, request.FloorLagUs)
	if window.expired.getCount() >= minRangeDeleteCount {
		t.recordFailure(replaceSpan(t.batch, window.start, window.end, &window.survivors))
		return nil
	}
	for recordKey := range window.expired.iterateRecords {
		t.deleteRecordKey(recordKey)
	}
	return nil
}

// ScanExpiredRecords examines a bounded number of request tokens and fences from cursor, which is
// nil at first. nextUptime is the uptime after which those that the step leaves should be examined
// again, or math.MaxInt64 if it leaves none.
func ScanExpiredRecords(view statemachine.View, cursor []byte, now *pb.CommandTime, floorLag int64) (step Step, nextUptime int64, err error) {
	r, err := newViewReader(view)
	if err != nil {
		return Step{}, 0, err
	}
	r.state.FloorUptimeUs = max(r.state.FloorUptimeUs, observeTime(r.state, now).uptime-floorLag)
	window := r.scanExpiryWindow(cursor, floorLag)
	step.NextCursor = window.nextCursor
	if expiredCount := window.expired.getCount(); expiredCount > 0 && expiredCount*maxSurvivorsPerExpired >= window.survivors.getCount() {
		step.Key, _ = r.parseRecordKey(nil, window.start)
		step.Command = &pb.Command{Time: now, Operation: &pb.Command_ExpireRecords{ExpireRecords: &pb.ExpireRecords{Cursor: window.start, FloorLagUs: floorLag}}}
	}
	return step, window.survivorExpiry, r.releaseView()
}

// ScanExpiredTraces is ScanExpiredRecords for the traces of deleted versions.
func ScanExpiredTraces(view statemachine.View, cursor []byte, now *pb.CommandTime, floorLag int64) (Step, int64, error) {
	return ScanExpiredRecords(view, selectGreater([]byte{byte(keys.ColumnTrace)}, cursor), now, floorLag)
}
