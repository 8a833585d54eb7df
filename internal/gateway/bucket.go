package gateway

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetBucket reads the published record of a bucket linearizably.
func (g *Gateway) GetBucket(ctx context.Context, name string) (*pb.Bucket, error) {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: name}}
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	if err != nil {
		if errors.Is(err, object.NoSuchBucket) {
			g.bucketIDs.removeID(name)
		}
		return nil, convertMetadataError(err)
	}
	if len(result.Buckets) != 1 {
		return nil, object.NewError(object.InternalError, "lookup of bucket %q returned %d records", name, len(result.Buckets))
	}
	g.bucketIDs.setID(name, result.Buckets[0].Id)
	return result.Buckets[0], nil
}

// ListBuckets returns all buckets in name order.
func (g *Gateway) ListBuckets(ctx context.Context) ([]*pb.Bucket, error) {
	var buckets []*pb.Bucket
	page := &pb.ListBuckets{Limit: MaxPageSize}
	for {
		query := &pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: page}}
		result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
		if err != nil {
			return nil, convertMetadataError(err)
		}
		buckets = append(buckets, result.Buckets...)
		if len(result.Buckets) < MaxPageSize {
			return buckets, nil
		}
		page.AfterName = buckets[len(buckets)-1].Name
	}
}

// CreateBucket creates a bucket. Object lock implies versioning.
func (g *Gateway) CreateBucket(ctx context.Context, caller Caller, name string, isLockEnabled bool) error {
	create := &pb.CreateBucket{IsLockEnabled: isLockEnabled}
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_Create{Create: create}})
}

// DeleteBucket deletes a bucket that has no version or delete marker, and aborts its open uploads.
// If a write arrives meanwhile, it fails with BucketNotEmpty, and those uploads stay aborted.
func (g *Gateway) DeleteBucket(ctx context.Context, caller Caller, name string) error {
	defer g.bucketIDs.removeID(name)
	change := &pb.BucketChange{Name: name, Change: &pb.BucketChange_Delete{Delete: true}}
	// NoSuchBucket is left to the controller, which may have a recorded success for this request.
	if err := g.abortUploadsOfEmptyBucket(ctx, name, deriveChangeID(&caller, change)); err != nil && !errors.Is(err, object.NoSuchBucket) {
		return err
	}
	return g.changeBucket(ctx, &caller, change)
}

// abortUploadsOfEmptyBucket does nothing once it sees a version, or an outcome of requestID. S3 counts
// a bucket with only open uploads as empty, but a range that has one refuses to freeze.
func (g *Gateway) abortUploadsOfEmptyBucket(ctx context.Context, name string, requestID []byte) error {
	for request := (&ListRequest{Bucket: name, MaxEntries: MaxPageSize}); ; {
		uploads, err := g.ListUploads(ctx, request)
		if err != nil || len(uploads.Entries) == 0 {
			return err
		}
		versions, err := g.ListVersions(ctx, &ListRequest{Bucket: name, MaxEntries: 1})
		if err != nil || len(versions.Entries) > 0 {
			return err
		}
		// After the listing, which may show a bucket that was created since the first attempt.
		_, err = g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_FindOutcome{FindOutcome: requestID}})
		if !errors.Is(err, object.NotFound) {
			return convertMetadataError(err)
		}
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
			return err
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
func (g *Gateway) PutBucketLifecycle(ctx context.Context, caller Caller, name string, rules []*pb.LifecycleRule) error {
	lifecycle := &pb.Lifecycle{Rules: rules}
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}})
}

// PutBucketTags replaces the bucket's tags.
func (g *Gateway) PutBucketTags(ctx context.Context, caller Caller, name string, tags []*pb.Attribute) error {
	list := &pb.AttributeList{Attributes: tags}
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetTags{SetTags: list}})
}

// changeBucket returns once every range of the bucket applies the change.
func (g *Gateway) changeBucket(ctx context.Context, caller *Caller, change *pb.BucketChange) error {
	change.RequestId = deriveChangeID(caller, change)
	change.SignedAtUs = caller.SignedAt
	_, err := g.metadata.Control(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	return convertMetadataError(err)
}
