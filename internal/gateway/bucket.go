package gateway

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetBucket reads the published record of a bucket linearizably, without its tags and lifecycle. Some ranges may
// already apply a newer configuration; see readEffectiveConfig.
func (g *Gateway) GetBucket(ctx context.Context, name string) (*pb.Bucket, error) {
	result, err := g.queryBucket(ctx, name, &pb.SystemQuery{})
	if err != nil {
		return nil, err
	}
	return result.Buckets[0], nil
}

// GetBucketTags returns the tags of a bucket.
func (g *Gateway) GetBucketTags(ctx context.Context, name string) ([]*pb.Attribute, error) {
	result, err := g.queryBucket(ctx, name, &pb.SystemQuery{IncludesTags: true})
	if err != nil {
		return nil, err
	}
	return result.Buckets[0].Tags, nil
}

// queryBucket returns a result with exactly one bucket, or an error.
func (g *Gateway) queryBucket(ctx context.Context, name string, query *pb.SystemQuery) (*pb.SystemResult, error) {
	query.Operation = &pb.SystemQuery_GetBucket{GetBucket: name}
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	if err != nil {
		if errors.Is(err, object.NoSuchBucket) {
			g.bucketIDs.removeID(name)
		}
		return nil, clustercall.ConvertMetadataError(err)
	}
	if len(result.Buckets) != 1 {
		return nil, object.NewError(object.InternalError, "lookup of bucket %q returned %d records", name, len(result.Buckets))
	}
	bucket := result.Buckets[0]
	g.inheritor.observeBucket(ctx, bucket)
	g.bucketIDs.setBucket(name, bucket)
	if err := checkNamedGrant(ctx, name, bucket); err != nil {
		return nil, err
	}
	return result, nil
}

// ListBuckets returns, in name order, the first maxCount of the buckets that selection selects and isVisible accepts.
func (g *Gateway) ListBuckets(
	ctx context.Context, selection *pb.ListBuckets, maxCount int, isVisible func(*pb.Bucket) bool,
) (buckets []*pb.Bucket, err error) {
	for page := selection.CloneVT(); len(buckets) < maxCount; {
		page.Limit = uint32(min(maxCount-len(buckets), MaxPageSize))
		query := &pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: page}}
		result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
		if err != nil {
			return nil, clustercall.ConvertMetadataError(err)
		}
		for _, bucket := range result.Buckets {
			if page.AfterName = bucket.Name; isVisible(bucket) {
				buckets = append(buckets, bucket)
			}
		}
		if len(result.Buckets) < int(page.Limit) {
			break
		}
	}
	return buckets, nil
}

// CreateBucket creates a bucket. Object lock implies versioning.
func (g *Gateway) CreateBucket(ctx context.Context, caller Caller, name string, create *pb.CreateBucket) error {
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_Create{Create: create}})
}

// DeleteBucket deletes a bucket that has no version or delete marker, and aborts its open uploads.
// If a write arrives meanwhile, it fails with BucketNotEmpty, and those uploads stay aborted.
func (g *Gateway) DeleteBucket(ctx context.Context, caller Caller, name string) error {
	defer g.bucketIDs.removeID(name)
	// These two refusals are left to the controller, which may have a recorded success for this request.
	requestID := caller.getTokenBuilder().DeriveChangeID(makeBucketDeletion(name))
	hasAborted, err := g.abortUploadsOfEmptyBucket(ctx, name, requestID)
	if err != nil && !errors.Is(err, object.NoSuchBucket) && !errors.Is(err, object.AccessDenied) {
		return err
	}
	err = g.changeBucket(ctx, &caller, makeBucketDeletion(name))
	if hasAborted && err != nil && isRejection(err) && !errors.Is(err, object.NoSuchBucket) {
		// A rejection would say that nothing has changed.
		return object.NewError(object.ServiceUnavailable, "the open uploads of bucket %q are aborted, but its deletion then failed: %v", name, err)
	}
	return err
}

func makeBucketDeletion(name string) *pb.BucketChange {
	return &pb.BucketChange{Name: name, Change: &pb.BucketChange_Delete{Delete: true}}
}

// ReplayDeleteBucket answers a DeleteBucket that the caller's grants do not allow, with its recorded outcome or else with
// denial. The first attempt of the same request may have ended those grants.
func (g *Gateway) ReplayDeleteBucket(ctx context.Context, caller Caller, name string, denial error) error {
	return g.replayChange(ctx, &caller, makeBucketDeletion(name), denial)
}

// ReplayPutBucketPolicy answers a PutBucketPolicy that a lookup has refused, with its recorded outcome or else with refusal. The
// bucket, or a user that document names, may have been deleted since the first attempt.
func (g *Gateway) ReplayPutBucketPolicy(ctx context.Context, caller Caller, name string, document []byte, refusal error) error {
	if len(document) == 0 || !isRejection(refusal) {
		return refusal
	}
	return g.replayChange(ctx, &caller, makePolicyRequest(name, document), refusal)
}

// makePolicyRequest returns what the client has sent of a policy change, which lacks the IDs of the users.
func makePolicyRequest(name string, document []byte) *pb.BucketChange {
	return &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetPolicy{SetPolicy: &pb.BucketPolicy{Document: document}}}
}

func (g *Gateway) replayChange(ctx context.Context, caller *Caller, change *pb.BucketChange, refusal error) error {
	if !caller.hasToken() {
		return refusal
	}
	if err := g.findChangeOutcome(ctx, caller.getTokenBuilder().DeriveChangeID(change)); !errors.Is(err, object.NotFound) {
		return err
	}
	return refusal
}

// RecordsUnchangedSettings reports whether a request for a setting that a bucket has already must be sent as a change, so that
// its token gets an outcome.
func (g *Gateway) RecordsUnchangedSettings(caller Caller) bool {
	return caller.hasToken() && g.cluster.GetClusterVersion() >= clusterversion.Version5
}

// findChangeOutcome returns the recorded outcome of a bucket change, or NotFound.
func (g *Gateway) findChangeOutcome(ctx context.Context, requestID []byte) error {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_FindOutcome{FindOutcome: requestID}}
	_, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	return clustercall.ConvertMetadataError(err)
}

// abortUploadsOfEmptyBucket does nothing once it sees a version, or an outcome of requestID. S3 counts
// a bucket with only open uploads as empty, but a range that has one refuses to freeze.
func (g *Gateway) abortUploadsOfEmptyBucket(ctx context.Context, name string, requestID []byte) (hasAborted bool, _ error) {
	for request := (&ListRequest{Bucket: name, MaxEntries: MaxPageSize}); ; {
		uploads, err := g.ListUploads(ctx, request)
		if err != nil || len(uploads.Entries) == 0 {
			return hasAborted, err
		}
		versions, err := g.ListVersions(ctx, &ListRequest{Bucket: name, MaxEntries: 1})
		if err != nil || len(versions.Entries) > 0 {
			return hasAborted, err
		}
		// After the listing, which may show a bucket that was created since the first attempt.
		if err := g.findChangeOutcome(ctx, requestID); !errors.Is(err, object.NotFound) {
			return hasAborted, err
		}
		hasAborted = true
		var aborts errgroup.Group
		aborts.SetLimit(maxDeleteConcurrency)
		for _, entry := range uploads.Entries {
			aborts.Go(func() error {
				upload := UploadName{ObjectName: ObjectName{Bucket: name, Key: string(entry.Key)}, UploadID: string(AppendUploadID(nil, entry.UploadId))}
				if err := g.AbortUpload(ctx, Caller{}, upload); !errors.Is(err, object.NoSuchUpload) {
					return err
				}
				return nil
			})
		}
		if err := aborts.Wait(); err != nil || !uploads.IsTruncated {
			return hasAborted, err
		}
		request.KeyMarker, request.IDMarker = uploads.NextKeyMarker, uploads.NextIDMarker
	}
}

// PutBucketVersioning enables or suspends versioning.
func (g *Gateway) PutBucketVersioning(ctx context.Context, caller Caller, name string, versioning pb.Versioning) error {
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetVersioning{SetVersioning: versioning}})
}

// PutBucketLock enables object lock. A nil defaultRetention removes the default.
func (g *Gateway) PutBucketLock(ctx context.Context, caller Caller, name string, defaultRetention *pb.DefaultRetention) error {
	lock := &pb.SetObjectLock{DefaultRetention: defaultRetention}
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetObjectLock{SetObjectLock: lock}})
}

// PutBucketLifecycle replaces the lifecycle rules. No rules removes the configuration.
func (g *Gateway) PutBucketLifecycle(ctx context.Context, caller Caller, name string, lifecycle *pb.Lifecycle) error {
	makeChange := func(lifecycle *pb.Lifecycle) *pb.BucketChange {
		return &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}
	}
	if caller.hasToken() && lifecycle.HasTransitionSizeByClass {
		// An attempt before cluster version 3 lacked that field, and so had another request ID.
		formerID := caller.getTokenBuilder().DeriveChangeID(makeChange(&pb.Lifecycle{Rules: lifecycle.Rules}))
		if err := g.findChangeOutcome(ctx, formerID); !errors.Is(err, object.NotFound) {
			return err
		}
	}
	return g.changeBucket(ctx, &caller, makeChange(lifecycle))
}

// PutBucketTags replaces the bucket's tags.
func (g *Gateway) PutBucketTags(ctx context.Context, caller Caller, name string, tags []*pb.Attribute) error {
	list := &pb.AttributeList{Attributes: tags}
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetTags{SetTags: list}})
}

// PutBucketEncryption replaces the bucket's encryption configuration. It requires cluster version 3.
func (g *Gateway) PutBucketEncryption(ctx context.Context, caller Caller, name string, encryption *pb.BucketEncryption) error {
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetEncryption{SetEncryption: encryption}})
}

// changeBucket returns once every range of the bucket applies the change.
func (g *Gateway) changeBucket(ctx context.Context, caller *Caller, change *pb.BucketChange) error {
	// The system range would store the name, of any length, in the outcome.
	if object.CheckBucketName(change.Name) != nil {
		return object.NewError(object.NoSuchBucket, "no bucket is named %.64q", change.Name)
	}
	requestID := caller.getTokenBuilder().DeriveChangeID(change)
	if policy := change.GetSetPolicy(); caller.hasToken() && len(policy.GetUserIds()) > 0 && g.cluster.GetClusterVersion() >= clusterversion.Version6 {
		// Only an attempt before that version has an ID that depends on the users.
		if err := g.findChangeOutcome(ctx, requestID); !errors.Is(err, object.NotFound) {
			return err
		}
		requestID = caller.getTokenBuilder().DeriveChangeID(makePolicyRequest(change.Name, policy.Document))
	}
	change.RequestId = requestID
	change.TokenId = caller.getTokenBuilder().DeriveChangeTokenID(change)
	change.SignedAtUs = caller.SignedAt
	requester := &pb.BucketRequester{AccessKeyId: caller.AccessKeyID}
	if grant, found := FindNamedGrant(ctx, change.Name); found {
		change.ConfigVersion, requester.GrantedBucketId, requester.AccountId = grant.ConfigVersion, &grant.BucketID, grant.AccountID
	}
	_, err := g.metadata.CallController(ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}, BucketRequester: requester,
	})
	return clustercall.ConvertMetadataError(err)
}
