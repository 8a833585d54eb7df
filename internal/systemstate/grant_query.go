package systemstate

import (
	"errors"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// ReadBucketHeader returns the record that has the ID of the named bucket.
func ReadBucketHeader(view statemachine.View, name string) (*pb.Bucket, error) {
	return readBucket(view, &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: name}})
}

// MarkInactiveGrants sets is_inactive in each grant of accessKeys that covers no existing bucket.
func MarkInactiveGrants(view statemachine.View, accessKeys []*pb.AccessKey) error {
	for _, key := range accessKeys {
		for _, grant := range key.Grants {
			bucket, err := ReadBucketHeader(view, grant.Bucket)
			if err != nil {
				return err
			}
			grant.IsInactive = grant.Bucket != object.GrantWildcard && !object.GetNamedGrant(key, grant.Bucket).CoversBucket(bucket)
		}
	}
	return nil
}

// ListAmbiguousGrants returns the grants without a bucket ID whose key is older than their bucket, if that name may
// have been reused. Each is in a key that has only its ID and name besides.
// Format 2 kept only the grants of the keys that may create the bucket. Format 1 kept all, and did not record which name it reused.
func ListAmbiguousGrants(view statemachine.View) (ambiguous []*pb.AccessKey, err error) {
	buckets, err := ReadBuckets(view)
	if err != nil {
		return nil, err
	}
	hasUnrecordedReuse, err := hasUnrecordedNameReuse(view, buckets)
	if err != nil {
		return nil, err
	}
	bucketsWithoutCreator := map[string]*pb.Bucket{}
	for _, bucket := range buckets {
		if bucket.CreatorKeyId == "" {
			bucketsWithoutCreator[bucket.Name] = bucket
		}
	}
	accessKeys, err := ReadAccessKeys(view)
	for _, key := range accessKeys {
		listed := &pb.AccessKey{Id: key.Id, Name: key.Name}
		for _, grant := range key.Grants {
			bucket := bucketsWithoutCreator[grant.Bucket]
			if bucket == nil || grant.BucketId != 0 || key.CreatedAtUs > bucket.CreatedAtUs {
				continue
			}
			isKept := bucket.MinConfigVersion == 0 && hasUnrecordedReuse || bucket.MinConfigVersion != 0 && object.MayCreateBucket(key, bucket.Name)
			if isKept {
				listed.Grants = append(listed.Grants, grant)
			}
		}
		if len(listed.Grants) > 0 {
			ambiguous = append(ambiguous, listed)
		}
	}
	return ambiguous, err
}

// hasUnrecordedNameReuse reports whether more bucket IDs were used than buckets, their recorded predecessors and the tombstones
// of unused names account for. A pending creation counts as a reuse.
func hasUnrecordedNameReuse(view statemachine.View, buckets []*pb.Bucket) (bool, error) {
	usedIDs, usedErr := scanKind[pb.Empty](view, kindUsedBucketID)
	tombstones, tombstoneErr := scanKind[pb.Bucket](view, kindDeletedBucket)
	recordedCount := len(buckets) + len(tombstones)
	for _, bucket := range buckets {
		if bucket.MinConfigVersion != 0 {
			recordedCount++
		}
	}
	return len(usedIDs) > recordedCount, errors.Join(usedErr, tombstoneErr)
}
