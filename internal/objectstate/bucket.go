package objectstate

import (
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// getBucketSpan returns the keys of the bucket in this range. Its start keys the bucket record.
func (r *reader) getBucketSpan(bucketID uint64) keys.Span {
	bucket := keys.GetBucketSpan(bucketID)
	return keys.Span{Start: selectGreater(bucket.Start, r.span.Start), End: selectLesser(bucket.End, r.span.End)}
}

// A bucket has one record for its configuration and, after it, one for each lifecycle rule, so that no request
// reads the rules. A record that a command of format 1 has written holds the rules itself.

// getBucketKey returns the range key of the records of the bucket of key.
func (r *reader) getBucketKey(key keys.RangeKey) (bucketKey keys.RangeKey, ok bool) {
	_, objectKey, ok := key.ParseObjectKey()
	return selectGreater(key[:len(key)-len(objectKey)], r.span.Start), ok
}

var lifecycleFieldNumber = (&pb.BucketConfig{}).ProtoReflect().Descriptor().Fields().ByName("lifecycle").Number()

// readBucket returns the range's copy of the configuration of the bucket of key, without its lifecycle, or nil.
func (r *reader) readBucket(key keys.RangeKey) *pb.BucketConfig {
	bucketKey, ok := r.getBucketKey(key)
	if !ok {
		return nil
	}
	value, found := r.getRecord(keys.ColumnBucket, bucketKey, nil)
	if !found {
		return nil
	}
	bucket := &pb.BucketConfig{}
	for len(value) > 0 && r.err == nil {
		number, _, size := protowire.ConsumeField(value)
		if r.checkDecoded(size > 0, "bucket", value); size > 0 && number != lifecycleFieldNumber {
			r.decodeMessage(bucket, value[:size])
		}
		value = value[max(size, 0):]
	}
	return bucket
}

// readLifecycleRules returns the range's copy of the rules of the bucket of key.
func (r *reader) readLifecycleRules(key keys.RangeKey) (rules []*pb.LifecycleRule) {
	bucketKey, ok := r.getBucketKey(key)
	if !ok {
		return nil
	}
	lower, upper := getKeyBounds(keys.ColumnBucket, bucketKey)
	for recordKey, value := range r.scanRecords(lower, upper) {
		if len(recordKey) == len(lower) {
			config := &pb.BucketConfig{}
			r.decodeMessage(config, value)
			rules = config.Lifecycle.GetRules()
		} else {
			rules = append(rules, &pb.LifecycleRule{})
			r.decodeMessage(rules[len(rules)-1], value)
		}
	}
	return rules
}

func (t *transaction) saveLifecycleRules(bucketKey keys.RangeKey, rules []*pb.LifecycleRule) {
	_, upper := getKeyBounds(keys.ColumnBucket, bucketKey)
	t.deleteRecords(makeRecordKey(keys.ColumnBucket, bucketKey, []byte{0}), upper)
	for index, rule := range rules {
		t.setMessage(keys.ColumnBucket, bucketKey, binary.BigEndian.AppendUint32(nil, uint32(index)), rule)
	}
}

func (t *transaction) hasLifecycleRules(rules []*pb.LifecycleRule) bool {
	return slices.EqualFunc(t.readLifecycleRules(t.key), rules, (*pb.LifecycleRule).EqualVT)
}

// copyBucket copies the records of the bucket that the transaction's key divides to that key.
func (t *transaction) copyBucket() {
	bucketKey, _ := t.getBucketKey(t.key)
	lower, upper := getKeyBounds(keys.ColumnBucket, bucketKey)
	// The iterator does not see these writes.
	for recordKey, value := range t.scanRecords(lower, upper) {
		t.setRecord(keys.ColumnBucket, t.key, recordKey[len(lower):], value)
	}
	if bucket := t.readBucket(bucketKey); bucket.GetAppliedChangeCount() != 0 {
		bucket.AppliedChangeCount = 0
		t.setMessage(keys.ColumnBucket, t.key, nil, bucket)
	}
}

// getBucket is readBucket for the command's key, through the cache.
func (t *transaction) getBucket() *pb.BucketConfig {
	bucketID, _, ok := t.key.ParseObjectKey()
	if !ok {
		return nil
	}
	bucket := t.cache.buckets[bucketID]
	if bucket == nil {
		if bucket = t.readBucket(t.key); bucket != nil {
			insertBounded(t.cache.buckets, maxCachedBuckets, bucketID, bucket)
		}
	}
	return bucket
}

func checkBucketExists(bucket *pb.BucketConfig) error {
	if bucket == nil || bucket.State == pb.BucketState_BUCKET_STATE_DELETED {
		return object.NewError(object.NoSuchBucket, "the bucket does not exist")
	}
	return nil
}

func (r *reader) checkBucketWritable(bucket *pb.BucketConfig) error {
	if err := r.checkReconciled(); err != nil {
		return err
	}
	if bucket.GetState() == pb.BucketState_BUCKET_STATE_FROZEN {
		return object.NewError(object.SlowDown, "DeleteBucket is in progress")
	}
	return cmp.Or(checkBucketExists(bucket), object.CheckPrimary(bucket.GetLink()))
}

func (t *transaction) configureBucket(config *pb.BucketConfig) *pb.Outcome {
	outcome := &pb.Outcome{Error: object.EncodeError(t.replaceBucket(config)), RangeEndKey: t.span.End}
	if bucketID, _, _ := t.key.ParseObjectKey(); outcome.Error == nil && !allowsDelegation(config) {
		outcome.Delegations = t.listDelegations(t.getBucketSpan(bucketID), false)
	}
	return outcome
}

func (t *transaction) replaceBucket(config *pb.BucketConfig) error {
	bucketID, _, ok := t.key.ParseObjectKey()
	if !ok {
		return object.NewError(object.InvalidArgument, "key %s is not in a bucket", t.key)
	}
	lifecycle, rules := config.Lifecycle, config.Lifecycle.GetRules()
	config.Lifecycle, config.VersionedSinceUs = nil, t.getVersionedSince(t.getBucket(), config)
	config.AppliedPage, config.AppliedChangeCount = t.getBucket().GetAppliedPage(), t.getBucket().GetAppliedChangeCount()
	if config.UnconfirmedSequence = 0; hasPeerInbox(config.Link) {
		config.UnconfirmedSequence = t.getBucket().GetUnconfirmedSequence()
	}
	if stored := t.getBucket(); stored.EqualVT(config) && t.hasLifecycleRules(rules) {
		return nil
	} else if stored != nil && config.Generation <= stored.Generation {
		return object.NewError(object.Conflict, "bucket configuration has generation %d, but the range has generation %d", config.Generation, stored.Generation)
	}
	span := t.getBucketSpan(bucketID)
	if config.State != pb.BucketState_BUCKET_STATE_ACTIVE {
		// The live column would miss the versions under a delete marker.
		if t.findFirstRecordKey(span.GetBounds(keys.ColumnVersion)) != nil {
			return object.NewError(object.BucketNotEmpty, "the bucket has object versions or delete markers")
		}
		if t.findFirstRecordKey(span.GetBounds(keys.ColumnUpload)) != nil {
			return object.NewError(object.BucketNotEmpty, "the bucket has multipart uploads in progress")
		}
	}
	if config.State == pb.BucketState_BUCKET_STATE_DELETED {
		t.deleteRecords(span.GetBounds(keys.ColumnETag))
		t.deleteRecords(span.GetBounds(keys.ColumnTrace))
		t.deleteUsage(span.Start)
	}
	t.replaceLink(span, t.getBucket(), config)
	if config.FeedId != t.getBucket().GetFeedId() {
		t.replaceFeed(span, config.FeedId)
	} else if secondary := pb.LinkRole_LINK_ROLE_SECONDARY; config.FeedId != 0 &&
		t.getBucket().Link.GetRole() == secondary && config.Link.GetRole() != secondary {
		t.recordGap(span) // The changes that a secondary has applied are not in its feed.
	}
	t.configureDeliveries(span.Start, config)
	t.state.HasExceededQuotas = t.state.HasExceededQuotas || object.GetExceededQuota(config) != nil
	if len(rules) > 0 {
		t.state.LifecycleWriteCount++
	}
	if t.isFormat1Command() {
		config.Lifecycle = lifecycle
	}
	if t.setMessage(keys.ColumnBucket, span.Start, nil, config); !t.hasLifecycleRules(rules) {
		t.saveLifecycleRules(span.Start, rules)
	}
	delete(t.cache.buckets, bucketID)
	return nil
}
