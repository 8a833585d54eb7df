package systemstate

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// A published bucket has up to four records, so that a lookup or a listing never reads its tags, its policy or its lifecycle,
// which can have megabytes. Format 1 has only the kindBucket record. Since then only its lifecycle is read.
const (
	kindBucketHeader recordKind = 32 + iota // by name: pb.Bucket without tags and lifecycle
	kindBucketTags                          // by name: pb.AttributeList
	kindBucketAccess                        // by name: pb.BucketAccess, unless that is empty
)

// makeHeader returns a copy of bucket without tags, access settings and lifecycle.
func makeHeader(bucket *pb.Bucket) *pb.Bucket {
	tags, access, lifecycle := bucket.Tags, bucket.Access, bucket.Config.Lifecycle
	bucket.Tags, bucket.Access, bucket.Config.Lifecycle = nil, nil, nil
	header := bucket.CloneVT()
	bucket.Tags, bucket.Access, bucket.Config.Lifecycle = tags, access, lifecycle
	return header
}

// visitRecords calls visit with each record of a kind, one at a time. It does not see the writes of visit.
func visitRecords[Record any, Pointer messagePointer[Record]](t *transaction, kind recordKind, visit func(*Record)) {
	visitBounds[Record, Pointer](t, makeRecordKey(kind, ""), makeRecordKey(kind+1, ""), visit)
}

func visitBounds[Record any, Pointer messagePointer[Record]](t *transaction, lower, upper []byte, visit func(*Record)) {
	t.visitValues(lower, upper, func(_, value []byte) error {
		record := new(Record)
		err := Pointer(record).UnmarshalVT(value)
		if err == nil {
			visit(record)
		}
		return err
	})
}

// visitValues is visitBounds without decoding. The arguments of visit are valid only during its call.
func (t *transaction) visitValues(lower, upper []byte, visit func(key, value []byte) error) {
	iterator, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err == nil {
		err = errors.Join(visitIterator(iterator, visit), iterator.Close())
	}
	t.recordFailure("scan from", lower, err)
}

func visitIterator(iterator *pebble.Iterator, visit func(key, value []byte) error) error {
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			return fmt.Errorf("read record %x: %w", iterator.Key(), err)
		}
	}
	return iterator.Error()
}

// buildBucketHeaders converts the buckets of format 1. It copies no lifecycle, so the batch stays small.
func (t *transaction) buildBucketHeaders() {
	t.state.HasBucketHeaders = true
	t.putState()
	visitRecords(t, kindBucket, func(bucket *pb.Bucket) { t.putBucket(bucket, false) })
}

// getBucket returns a published bucket, or nil. Without needsLifecycle it may lack its lifecycle.
func (t *transaction) getBucket(name string, needsLifecycle bool) *pb.Bucket {
	bucket, whole, tags := &pb.Bucket{}, &pb.Bucket{}, &pb.AttributeList{}
	if !t.getRecord(makeRecordKey(getHeaderKind(t.state), name), bucket) {
		return nil
	}
	if t.getRecord(makeRecordKey(kindBucketTags, name), tags) {
		bucket.Tags = tags.Attributes
	}
	if access := (&pb.BucketAccess{}); t.getRecord(makeRecordKey(kindBucketAccess, name), access) {
		bucket.Access = access
	}
	if needsLifecycle && t.getRecord(makeRecordKey(kindBucket, name), whole) {
		bucket.Config.Lifecycle = whole.Config.GetLifecycle()
	}
	return bucket
}

// getHeaderKind returns the kind of record from which buckets are looked up and listed.
func getHeaderKind(state *pb.SystemState) recordKind {
	if state.HasBucketHeaders {
		return kindBucketHeader
	}
	return kindBucket
}

// putBucket keeps the stored lifecycle unless writesLifecycle is set.
func (t *transaction) putBucket(bucket *pb.Bucket, writesLifecycle bool) {
	key := makeRecordKey(kindBucket, bucket.Name)
	if !t.state.HasBucketHeaders {
		t.putRecord(key, bucket)
		return
	}
	t.putRecord(makeRecordKey(kindBucketHeader, bucket.Name), makeHeader(bucket))
	t.putRecord(makeRecordKey(kindBucketTags, bucket.Name), &pb.AttributeList{Attributes: bucket.Tags})
	t.putOrDeleteRecord(makeRecordKey(kindBucketAccess, bucket.Name), bucket.Access, bucket.Access == nil)
	if writesLifecycle {
		t.putRecord(key, &pb.Bucket{Config: &pb.BucketConfig{Lifecycle: bucket.Config.Lifecycle}})
	}
}

func (t *transaction) deleteBucket(bucket *pb.Bucket) {
	t.deleteRecord(makeRecordKey(kindBucket, bucket.Name))
	tombstone := &pb.Bucket{Id: bucket.Id, PredecessorIds: bucket.PredecessorIds}
	if t.state.HasBucketHeaders {
		t.deleteRecord(makeRecordKey(kindBucketHeader, bucket.Name))
		t.deleteRecord(makeRecordKey(kindBucketTags, bucket.Name))
		t.deleteRecord(makeRecordKey(kindBucketAccess, bucket.Name))
		t.deleteRecord(makeRecordKey(kindBucketHistory, bucket.Name))
		t.removeAccountBucket(bucket)
		tombstone.MinConfigVersion = t.endGrants(bucket.Name)
	}
	t.putRecord(makeRecordKey(kindDeletedBucket, bucket.Name), tombstone)
}

// endGrants removes the grants on a name from the keys that may not create it, and returns the first version of the
// cluster configuration without them. It raises the version only if a key changes, because every node fetches each one.
func (t *transaction) endGrants(name string) (configVersion uint64) {
	var changedKeys []accesscache.Subject
	t.visitGrantees(name, func(key *pb.AccessKey) {
		if isEnded := func(grant *pb.Grant) bool { return grant.Bucket == name }; slices.ContainsFunc(key.Grants, isEnded) &&
			!object.MayCreateBucket(key, name) {
			key.Grants, changedKeys = slices.DeleteFunc(key.Grants, isEnded), append(changedKeys, accesscache.GetKeySubject(key.Id))
			t.updateGrantIndex(key.Id, key.Grants)
			t.putRecord(makeRecordKey(kindAccessKey, key.Id), key)
		}
	})
	if len(changedKeys) > 0 {
		t.raiseConfigVersion(changedKeys...)
		t.putState()
	}
	return t.state.ConfigVersion
}

// endFormat1Grants ends the grants that format 1 kept when it deleted the bucket with this name. It runs before the
// name gets a new bucket or a new grant.
func (t *transaction) endFormat1Grants(name string) {
	key, tombstone := makeRecordKey(kindDeletedBucket, name), &pb.Bucket{}
	if t.state.HasBucketHeaders && t.getRecord(key, tombstone) && tombstone.MinConfigVersion == 0 {
		tombstone.MinConfigVersion = t.endGrants(name)
		t.putRecord(key, tombstone)
	}
}

// readRecord returns nil if the view has no such record.
func readRecord[Record any, Pointer messagePointer[Record]](view statemachine.View, key []byte) (*Record, error) {
	records, err := scanRecords[Record, Pointer](view, key, append(slices.Clip(key), 0), 1)
	if len(records) == 0 {
		return nil, err
	}
	return records[0], err
}

// readBucket answers a get_bucket query. It returns nil if the bucket does not exist.
func readBucket(view statemachine.View, query *pb.SystemQuery) (*pb.Bucket, error) {
	state, err := ReadState(view)
	if err != nil {
		return nil, err
	}
	name := query.GetGetBucket()
	bucket, err := readRecord[pb.Bucket](view, makeRecordKey(getHeaderKind(state), name))
	if bucket == nil || !state.HasBucketHeaders {
		return bucket, err
	}
	if query.IncludesTags {
		tags, err := readRecord[pb.AttributeList](view, makeRecordKey(kindBucketTags, name))
		if bucket.Tags = tags.GetAttributes(); err != nil {
			return nil, err
		}
	}
	if query.IncludesAccess {
		if bucket.Access, err = readRecord[pb.BucketAccess](view, makeRecordKey(kindBucketAccess, name)); err != nil {
			return nil, err
		}
	}
	if query.IncludesLifecycle {
		whole, err := readRecord[pb.Bucket](view, makeRecordKey(kindBucket, name))
		if bucket.Config.Lifecycle = whole.GetConfig().GetLifecycle(); err != nil {
			return nil, err
		}
	}
	return bucket, nil
}

// readDeletedBucket returns the ID of the last deleted bucket of a name that has no published bucket, or 0, and its predecessor_ids.
func readDeletedBucket(view statemachine.View, name string) (id uint64, predecessorIDs []uint64, _ error) {
	tombstone, err := readRecord[pb.Bucket](view, makeRecordKey(kindDeletedBucket, name))
	if tombstone != nil || err != nil {
		return tombstone.GetId(), tombstone.GetPredecessorIds(), err
	}
	creation, err := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, name))
	if ids := creation.GetTarget().GetPredecessorIds(); len(ids) > 0 {
		predecessorIDs = ids[1:]
	}
	return creation.GetPredecessorId(), predecessorIDs, err
}

// readPendingConfig returns nil, or the pending change of the queried bucket with only the configuration of its target.
func readPendingConfig(view statemachine.View, query *pb.SystemQuery) (*pb.PendingBucketChange, error) {
	pending, err := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, query.GetGetBucket()))
	if pending == nil {
		return nil, err
	}
	if !query.IncludesLifecycle {
		pending.Target.Config.Lifecycle = nil
	}
	return &pb.PendingBucketChange{Target: &pb.Bucket{Config: pending.Target.Config}}, nil
}

// listBuckets reads only the records that it returns.
func listBuckets(view statemachine.View, list *pb.ListBuckets) (buckets []*pb.Bucket, err error) {
	state, err := ReadState(view)
	if err != nil {
		return nil, err
	}
	kind, limit := getHeaderKind(state), int(list.Limit)
	if limit == 0 {
		limit = math.MaxInt
	}
	names := list.Names
	if list.AccountId != "" {
		if names, err = listAccountBucketNames(view, list.AccountId); err != nil {
			return nil, err
		}
	} else if len(names) == 0 {
		firstName := max(list.Prefix, list.AfterName+"\x00")
		if !strings.HasPrefix(firstName, list.Prefix) {
			return nil, nil
		}
		return scanRecords[pb.Bucket](view, makeRecordKey(kind, firstName), keys.GetPrefixEnd(makeRecordKey(kind, list.Prefix)), limit)
	}
	for _, name := range names {
		if name <= list.AfterName || !strings.HasPrefix(name, list.Prefix) || len(buckets) == limit {
			continue
		}
		if bucket, err := readRecord[pb.Bucket](view, makeRecordKey(kind, name)); err != nil {
			return nil, err
		} else if bucket != nil && (list.AccountId == "" || bucket.AccountId == list.AccountId) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets, nil
}
