package objectstate

import (
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// getBucketSpan returns the keys of the bucket in this range. Its start keys the bucket record.
func (r *reader) getBucketSpan(bucketID uint64) keys.Span {
	bucket := keys.GetBucketSpan(bucketID)
	return keys.Span{Start: selectGreater(bucket.Start, r.span.Start), End: selectLesser(bucket.End, r.span.End)}
}

// readBucket returns the range's copy of the configuration of the bucket of key, or nil.
func (r *reader) readBucket(key keys.RangeKey) *pb.BucketConfig {
	_, objectKey, ok := key.ParseObjectKey()
	if !ok {
		return nil
	}
	value, found := r.getRecord(keys.ColumnBucket, selectGreater(key[:len(key)-len(objectKey)], r.span.Start), nil)
	if !found {
		return nil
	}
	bucket := &pb.BucketConfig{}
	r.decodeMessage(bucket, value)
	return bucket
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

func checkBucketWritable(bucket *pb.BucketConfig) error {
	if bucket.GetState() == pb.BucketState_BUCKET_STATE_FROZEN {
		return object.NewError(object.SlowDown, "DeleteBucket is in progress")
	}
	return checkBucketExists(bucket)
}

func (t *transaction) configureBucket(config *pb.BucketConfig) *pb.Outcome {
	return &pb.Outcome{Error: object.EncodeError(t.replaceBucket(config)), RangeEndKey: t.span.End}
}

func (t *transaction) replaceBucket(config *pb.BucketConfig) error {
	bucketID, _, ok := t.key.ParseObjectKey()
	if !ok {
		return object.NewError(object.InvalidArgument, "key %s is not in a bucket", t.key)
	}
	if stored := t.getBucket(); stored.EqualVT(config) {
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
	}
	if len(config.Lifecycle.GetRules()) > 0 {
		t.state.LifecycleWriteCount++
	}
	t.setMessage(keys.ColumnBucket, span.Start, nil, config)
	delete(t.cache.buckets, bucketID)
	return nil
}
