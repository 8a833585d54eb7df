package systemstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// recordKind is the first byte of a system record's key suffix. The values are part of the on-disk format.
type recordKind byte

const (
	kindState            recordKind = 1 + iota // pb.SystemState
	kindAccessKey                              // by ID: pb.AccessKey
	kindNode                                   // by name: pb.NodeRecord
	kindBucket                                 // by name: pb.Bucket; see bucket_record.go
	kindPendingChange                          // by bucket name: pb.PendingBucketChange
	kindUsedBucketID                           // by ID: empty
	kindOutcome                                // by epoch and request ID: pb.SystemResult
	kindDeletedAccessKey                       // by ID: empty
	kindDeletedBucket                          // by name, until the name is used again: pb.Bucket with only its ID, predecessor_ids and min_config_version
)

// outcomeEpochDuration groups outcomes, so that one range deletion expires a whole epoch. An
// outcome is kept during its own epoch and the next, so an epoch exceeds the 24 hours of a client token.
const outcomeEpochDuration = 25 * time.Hour

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func makeRecordKey(kind recordKind, name string) []byte {
	return append(append(keys.AppendRecordKey(nil, keys.ColumnSystem, keys.MakeSystemKey()), byte(kind)), name...)
}

func makeNumberedKey(kind recordKind, number uint64) []byte {
	return binary.BigEndian.AppendUint64(makeRecordKey(kind, ""), number)
}

// transaction is the access of one command to the batch. It keeps the first storage failure in
// err, so that the error results of its operations are rejections only.
type transaction struct {
	batch *pebble.Batch
	state *pb.SystemState
	err   error
}

func (t *transaction) recordFailure(operation string, key []byte, err error) {
	if err != nil && t.err == nil {
		t.err = fmt.Errorf("%s record %x: %w", operation, key, err)
	}
}

func (t *transaction) getRecord(key []byte, record message) (isFound bool) {
	value, closer, err := t.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	if err == nil {
		err = errors.Join(record.UnmarshalVT(value), closer.Close())
	}
	t.recordFailure("read", key, err)
	return err == nil
}

func (t *transaction) putRecord(key []byte, record message) {
	value, err := record.MarshalVT()
	if err == nil {
		err = t.batch.Set(key, value, nil)
	}
	t.recordFailure("write", key, err)
}

func (t *transaction) deleteRecord(key []byte) {
	t.recordFailure("delete", key, t.batch.Delete(key, nil))
}

// getOutcomeEpoch counts from 1, so that there always is a previous epoch.
func getOutcomeEpoch(state *pb.SystemState) uint64 {
	return 1 + uint64(state.GetSample().GetUptimeUs()/outcomeEpochDuration.Microseconds())
}

func makeOutcomeKey(epoch uint64, requestID []byte) []byte {
	return append(makeNumberedKey(kindOutcome, epoch), requestID...)
}

func (t *transaction) getOutcome(requestID []byte) *pb.SystemResult {
	if len(requestID) == 0 {
		return nil
	}
	outcome, epoch := &pb.SystemResult{}, getOutcomeEpoch(t.state)
	if t.getRecord(makeOutcomeKey(epoch, requestID), outcome) || t.getRecord(makeOutcomeKey(epoch-1, requestID), outcome) {
		return outcome
	}
	return nil
}

func (t *transaction) putOutcome(requestID []byte, outcome *pb.SystemResult) {
	if len(requestID) > 0 {
		t.putRecord(makeOutcomeKey(getOutcomeEpoch(t.state), requestID), outcome)
	}
}

func (t *transaction) expireOutcomes(previousEpoch uint64) {
	if epoch := getOutcomeEpoch(t.state); epoch > previousEpoch {
		end := makeNumberedKey(kindOutcome, epoch-1)
		t.recordFailure("expire outcomes before", end, t.batch.DeleteRange(makeRecordKey(kindOutcome, ""), end, nil))
	}
}
