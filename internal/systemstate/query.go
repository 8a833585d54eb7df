package systemstate

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// RunQuery answers a marshaled pb.SystemQuery with a marshaled pb.SystemResult. An error is a
// storage failure. It does not close the view.
func RunQuery(view statemachine.View, key keys.RangeKey, encoded []byte) ([]byte, error) {
	query, result := &pb.SystemQuery{}, &pb.SystemResult{RangeEndKey: view.Span.End}
	if err := query.UnmarshalVT(encoded); err != nil {
		return makeResult(result, object.NewError(object.InvalidArgument, "decode system query: %v", err)).MarshalVT()
	}
	var err, rejection error
	_, isVolumeQuery := query.Operation.(*pb.SystemQuery_ScanVolumes)
	switch list := query.GetListBuckets(); {
	case query.GetGetRecoveryEpoch() != nil:
		result.RecoveryEpoch = DecodeRecoveryEpoch(view.State)
	case query.Operation == nil || isVolumeQuery != (key.GetSpace() == keys.SpaceVolume):
		rejection = object.NewError(object.InvalidArgument, "the range of key %v does not answer query %T", key, query.Operation)
	case isVolumeQuery:
		lower, upper := keys.Span{Start: key, End: view.Span.End}.GetBounds(keys.ColumnVolume)
		result.Volumes, err = scanRecords[pb.Volume](view, lower, upper, int(query.GetScanVolumes()))
	case query.GetFindOutcome() != nil:
		var outcome *pb.SystemResult
		if outcome, err = readOutcome(view, query.GetFindOutcome()); outcome == nil {
			rejection = object.NewError(object.NotFound, "request %x has no outcome", query.GetFindOutcome())
		}
		result.Error = outcome.GetError()
		result.TokenSignedAtUs, result.TokenClockOffsetUs = outcome.GetTokenSignedAtUs(), outcome.GetTokenClockOffsetUs()
	case query.GetGetWrappedClusterKey() != nil:
		var state *pb.SystemState
		state, err = ReadState(view)
		result.State = &pb.SystemState{WrappedClusterKey: state.GetWrappedClusterKey()}
	case query.GetGetClusterVersion() != nil:
		var state *pb.SystemState
		state, err = ReadState(view)
		result.State = &pb.SystemState{ClusterVersion: state.GetClusterVersion()}
	case query.GetQueryAccount() != nil:
		if result.AccountRecords, err = queryAccount(view, query.GetQueryAccount()); result.AccountRecords == nil {
			rejection = newMissingAccountError(query.GetQueryAccount().AccountId)
		}
	case query.GetListBucketHistories() != nil:
		result.BucketHistories, err = listBucketHistories(view, query.GetListBucketHistories())
	case list != nil:
		result.Buckets, err = listBuckets(view, list)
	default:
		var bucket *pb.Bucket
		if bucket, err = readBucket(view, query); bucket == nil {
			if err == nil {
				result.DeletedBucketId, result.DeletedPredecessorIds, err = readDeletedBucket(view, query.GetGetBucket())
			}
			rejection = object.NewError(object.NoSuchBucket, "no bucket is named %.64q", query.GetGetBucket())
		} else {
			result.Buckets = []*pb.Bucket{bucket}
			if err == nil && query.IncludesPendingChange {
				result.PendingChange, err = readPendingConfig(view, query)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return makeResult(result, rejection).MarshalVT()
}

// readOutcome returns nil if the request has no outcome.
func readOutcome(view statemachine.View, requestID []byte) (*pb.SystemResult, error) {
	state, err := ReadState(view)
	if err != nil {
		return nil, err
	}
	for _, epoch := range []uint64{getOutcomeEpoch(state), getOutcomeEpoch(state) - 1} {
		if outcome, err := readRecord[pb.SystemResult](view, makeOutcomeKey(epoch, requestID)); err != nil || outcome != nil {
			return outcome, err
		}
	}
	return nil, nil
}

// ReadState returns the state record in a view of the system range. It is empty in a new cluster.
func ReadState(view statemachine.View) (*pb.SystemState, error) {
	states, err := scanRecords[pb.SystemState](view, makeRecordKey(kindState, ""), makeRecordKey(kindState+1, ""), 1)
	if len(states) == 0 {
		return &pb.SystemState{}, err
	}
	return states[0], err
}

// ReadAccessKeys returns all access keys, with their sealed secrets, in ID order.
func ReadAccessKeys(view statemachine.View) ([]*pb.AccessKey, error) {
	return scanKind[pb.AccessKey](view, kindAccessKey)
}

// ReadAccessKeyPage returns the keys whose ID follows page.AfterName, until they are page.Limit or have maxKeyPageSize bytes.
// hasMore reports whether another key follows.
func ReadAccessKeyPage(view statemachine.View, page *pb.NamePage) (accessKeys []*pb.AccessKey, hasMore bool, _ error) {
	const maxKeyPageSize = 1 << 20
	iterator := view.Iterator
	iterator.SetBounds(makeRecordKey(kindAccessKey, page.AfterName+"\x00"), makeRecordKey(kindAccessKey+1, ""))
	hasMore = iterator.First()
	for size := 0; hasMore && len(accessKeys) < int(page.Limit) && size < maxKeyPageSize; hasMore = iterator.Next() {
		key, err := decodeRecord[pb.AccessKey](iterator)
		if err != nil {
			return nil, false, err
		}
		accessKeys, size = append(accessKeys, key), size+key.SizeVT()
	}
	return accessKeys, hasMore, iterator.Error()
}

// ReadEarliestCreation returns the earliest creation date of an access key or bucket, or limit if that is earlier.
func ReadEarliestCreation(view statemachine.View, limit int64) (int64, error) {
	accessKeys, err := ReadAccessKeys(view)
	if err != nil {
		return 0, err
	}
	for _, key := range accessKeys {
		limit = min(limit, key.CreatedAtUs)
	}
	buckets, err := scanKind[pb.Bucket](view, kindBucketHeader)
	for _, bucket := range buckets {
		limit = min(limit, bucket.CreatedAtUs)
	}
	return limit, err
}

// ReadNodes returns all node registrations in name order.
func ReadNodes(view statemachine.View) ([]*pb.NodeRecord, error) {
	return scanKind[pb.NodeRecord](view, kindNode)
}

// ReadPendingChanges returns the bucket changes that have begun and are not published.
func ReadPendingChanges(view statemachine.View) ([]*pb.PendingBucketChange, error) {
	return scanKind[pb.PendingBucketChange](view, kindPendingChange)
}

type messagePointer[Record any] interface {
	*Record
	message
}

func scanKind[Record any, Pointer messagePointer[Record]](view statemachine.View, kind recordKind) ([]*Record, error) {
	return scanRecords[Record, Pointer](view, makeRecordKey(kind, ""), makeRecordKey(kind+1, ""), math.MaxInt)
}

func scanRecords[Record any, Pointer messagePointer[Record]](view statemachine.View, lower, upper []byte, limit int) ([]*Record, error) {
	var records []*Record
	iterator := view.Iterator
	iterator.SetBounds(lower, upper)
	for isValid := limit > 0 && iterator.First(); isValid; isValid = len(records) < limit && iterator.Next() {
		record, err := decodeRecord[Record, Pointer](iterator)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, iterator.Error()
}

func decodeRecord[Record any, Pointer messagePointer[Record]](iterator *pebble.Iterator) (*Record, error) {
	record := new(Record)
	value, err := iterator.ValueAndErr()
	if err == nil {
		err = Pointer(record).UnmarshalVT(value)
	}
	if err != nil {
		return nil, fmt.Errorf("read record %x: %w", iterator.Key(), err)
	}
	return record, nil
}

// ReadBuckets returns all published buckets in name order.
func ReadBuckets(view statemachine.View) ([]*pb.Bucket, error) {
	return listBuckets(view, &pb.ListBuckets{})
}
