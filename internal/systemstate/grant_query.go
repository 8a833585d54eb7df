package systemstate

import (
	"slices"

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

// CheckGrant returns the rejection that cluster version 3 would give to a new grant. err is a storage failure.
func CheckGrant(view statemachine.View, keyID string, grant *pb.Grant) (rejection, err error) {
	key, err := readRecord[pb.AccessKey](view, makeRecordKey(kindAccessKey, keyID))
	if key == nil {
		return nil, err
	}
	bucket, err := ReadBucketHeader(view, grant.Bucket)
	if err != nil {
		return nil, err
	}
	return addBoundGrant(key, grant, bucket), nil
}

// ListForeignGrants returns the revocations of the grants through which other keys would reach the bucket that creation is about to
// create, before cluster version 3. An empty creatorKeyID is unknown, and could be any key that may create the bucket.
func ListForeignGrants(view statemachine.View, creation *pb.BucketChange, creatorKeyID string) ([]*pb.AccessKeyChange, error) {
	if outcome, err := readOutcome(view, creation.RequestId); err != nil || outcome != nil {
		return nil, err
	}
	if bucket, err := ReadBucketHeader(view, creation.Name); err != nil || bucket != nil {
		return nil, err
	}
	accessKeys, err := ReadAccessKeys(view)
	accessKeys = slices.DeleteFunc(accessKeys, func(key *pb.AccessKey) bool {
		return key.Id == creatorKeyID || creatorKeyID == "" && object.MayCreateBucket(key, creation.Name)
	})
	var revocations []*pb.AccessKeyChange
	for _, key := range accessKeys {
		for _, grant := range key.Grants {
			if grant.Bucket == creation.Name {
				revocation := &pb.AccessKeyChange_Revoke{Revoke: &pb.Grant{Bucket: grant.Bucket, Prefix: grant.Prefix}}
				revocations = append(revocations, &pb.AccessKeyChange{Id: key.Id, Change: revocation})
			}
		}
	}
	return revocations, err
}
