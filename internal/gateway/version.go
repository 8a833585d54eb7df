package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxDeleteConcurrency lets the items of one DeleteObjects call share a few Raft batches.
	maxDeleteConcurrency = 128
	// deletionWorkerSize is the memory of one goroutine of such a call, with its command.
	deletionWorkerSize = 16 << 10
	// deletionPoolSize lets 16 large DeleteObjects calls run. More would all finish later, and then time out together.
	deletionPoolSize = 16 * maxDeleteConcurrency * deletionWorkerSize
)

// GetDeletionWorkerSize returns the memory of the goroutines of a DeleteObjects call with itemCount items.
func GetDeletionWorkerSize(itemCount int) int {
	return deletionWorkerSize * min(itemCount, maxDeleteConcurrency)
}

// ReserveDeletions waits until a DeleteObjects call of up to itemCount items may run, and fails with SlowDown.
// The caller calls release after that call.
func (g *Gateway) ReserveDeletions(ctx context.Context, itemCount int) (release func(), err error) {
	request := memorybudget.Request{Size: deletionWorkerSize, BufferCount: min(itemCount, maxDeleteConcurrency)}
	memory, err := g.budget.Deletions.ReserveMemory(ctx, request)
	return memory.ReleaseMemory, err
}

// DeleteObject removes the named version or, without one, follows the bucket's versioning state.
// Version.IsDeleteMarker in the result says whether a marker was created or removed.
func (g *Gateway) DeleteObject(ctx context.Context, request *DeleteObjectRequest) (VersionResult, error) {
	item := DeleteItem{
		Key: request.Key, VersionID: request.VersionID, Precondition: request.Precondition,
		BypassGovernance: request.BypassGovernance, KeepsNullVersion: request.KeepsNullVersion,
	}
	return g.deleteItem(ctx, &request.Caller, request.Bucket, deleteScope{}, &item)
}

// DeleteObjects applies the items in no particular order and returns one result for each. If any
// outcome is unknown, the whole call fails, so that the client retries it under the same token.
// It then returns the results of the first items, which are all that were started, with the error.
func (g *Gateway) DeleteObjects(ctx context.Context, caller Caller, bucket string, items []DeleteItem) ([]DeleteResult, error) {
	_, bucketErr := g.resolveBucket(ctx, bucket)
	if caller.hasToken() && errors.Is(bucketErr, object.NoSuchBucket) {
		// The items may have outcomes in a deleted bucket.
		if lastIDs, err := g.findLastBucketIDs(ctx, bucket); len(lastIDs) == 0 {
			return nil, cmp.Or(err, bucketErr)
		}
	} else if bucketErr != nil {
		return nil, bucketErr
	}
	results, scopes := make([]DeleteResult, len(items)), listDeleteScopes(items)
	var startedCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for range min(len(items), maxDeleteConcurrency) {
		workers.Go(func() error {
			for {
				index := int(startedCount.Add(1)) - 1
				if index >= len(items) {
					return nil
				}
				result := &results[index]
				if result.Err = items[index].Refusal; result.Err != nil {
					continue
				}
				result.VersionResult, result.Err = g.deleteItem(ctx, &caller, bucket, scopes[index], &items[index])
				if report := items[index].ReportProgress; report != nil {
					report()
				}
				// A critical metadata disk refuses only the items that remove no version. The others free its space.
				if result.Err != nil && !isRejection(result.Err) && !errors.Is(result.Err, object.StorageFull) {
					return result.Err
				}
			}
		})
	}
	if err := workers.Wait(); err != nil {
		return results[:min(int(startedCount.Load()), len(results))], err
	}
	// A 404 means that nothing has changed. If the bucket was deleted after some items, only the others report that.
	if slices.ContainsFunc(results, func(result DeleteResult) bool { return result.Err == nil }) {
		return results, nil
	}
	if index := slices.IndexFunc(results, func(result DeleteResult) bool { return errors.Is(result.Err, object.StorageFull) }); index >= 0 {
		return results, results[index].Err
	}
	if index := slices.IndexFunc(results, func(result DeleteResult) bool { return errors.Is(result.Err, object.NoSuchBucket) }); index >= 0 {
		return nil, results[index].Err
	}
	return results, nil
}

// isRejection reports whether err is a definite refusal that a retry would not change.
func isRejection(err error) bool {
	switch object.GetCode(err) {
	case object.ServiceUnavailable, object.SlowDown, object.InternalError, object.StorageFull:
		return false
	default:
		return true
	}
}

func (g *Gateway) deleteItem(ctx context.Context, caller *Caller, bucket string, scope deleteScope, item *DeleteItem) (VersionResult, error) {
	versionID, err := g.resolveVersionID(ctx, item.VersionID)
	if err != nil {
		return VersionResult{}, err
	}
	outcome, err := g.proposeDeletion(ctx, caller, bucket, scope, item, versionID)
	if err != nil {
		return VersionResult{}, err
	}
	if versionID != nil {
		return VersionResult{Version: outcome.Version, VersionID: item.VersionID}, nil
	}
	return describeVersion(outcome.Version, outcome.Versioning), nil
}

func (g *Gateway) proposeDeletion(ctx context.Context, caller *Caller, bucket string, scope deleteScope, item *DeleteItem,
	versionID *pb.VersionID,
) (outcome *pb.Outcome, err error) {
	command := &pb.Command{
		Precondition: item.Precondition, KeepsNullVersion: item.KeepsNullVersion,
		Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: versionID, BypassGovernance: item.BypassGovernance}},
	}
	if err := g.prepareMutation(caller, scope.position, command); err != nil {
		return nil, err
	}
	token := command.Token
	if scope.rank != 0 && !token.IsGenerated && token.FormerId == nil {
		// The sign keeps a rank from having the ID of a position.
		token.Id, token.FormerId = caller.getTokenBuilder().DeriveID(-scope.rank, command), token.Id
	}
	return g.proposeInBucket(ctx, caller, ObjectName{Bucket: bucket, Key: item.Key}, command)
}

// PutRetention sets the retention of a version, or removes it if retention is nil.
func (g *Gateway) PutRetention(ctx context.Context, caller Caller, name VersionName, retention *pb.Retention, bypassGovernance bool) (VersionResult, error) {
	operation := &pb.PutRetention{Retention: retention, BypassGovernance: bypassGovernance}
	command := &pb.Command{Operation: &pb.Command_PutRetention{PutRetention: operation}}
	return g.updateVersion(ctx, &caller, name, &operation.Version, command)
}

// PutLegalHold sets the legal hold of a version. A hold that is on succeeds only once it is archived.
func (g *Gateway) PutLegalHold(ctx context.Context, caller Caller, name VersionName, legalHold pb.LegalHold) (VersionResult, error) {
	operation := &pb.PutLegalHold{LegalHold: legalHold}
	return g.updateVersion(ctx, &caller, name, &operation.Version, &pb.Command{Operation: &pb.Command_PutLegalHold{PutLegalHold: operation}})
}

// PutTags replaces the tags of a version.
func (g *Gateway) PutTags(ctx context.Context, caller Caller, name VersionName, tags []*pb.Attribute) (VersionResult, error) {
	operation := &pb.PutTags{Tags: tags}
	return g.updateVersion(ctx, &caller, name, &operation.Version, &pb.Command{Operation: &pb.Command_PutTags{PutTags: operation}})
}

// updateVersion parses the version ID into versionField, a field of command, and proposes command.
func (g *Gateway) updateVersion(ctx context.Context, caller *Caller, name VersionName, versionField **pb.VersionID,
	command *pb.Command) (result VersionResult, err error) {
	if *versionField, err = g.resolveVersionID(ctx, name.VersionID); err != nil {
		return VersionResult{}, err
	}
	outcome, err := g.mutateObject(ctx, caller, name.ObjectName, command)
	return describeVersion(outcome.GetVersion(), outcome.GetVersioning()), err
}
