package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// findOutcome returns neither an outcome nor an error if the token has no record.
func (g *Gateway) findOutcome(ctx context.Context, name ObjectName, token *pb.RequestToken) (*pb.Outcome, error) {
	if token.IsGenerated {
		return nil, nil
	}
	outcome, err := decodeFoundOutcome(g.queryObject(ctx, name, makeOutcomeQuery(token)))
	return g.replayWithoutBucket(ctx, name, token, outcome, err)
}

// ConfirmObjectACL returns the outcome of a PutObjectAcl, which changes nothing: the recorded one of its token, or else the
// result of findVersion.
func (g *Gateway) ConfirmObjectACL(ctx context.Context, caller Caller, name VersionName, findVersion func() error) error {
	if !caller.hasToken() || g.cluster.GetClusterVersion() < clusterversion.Version6 {
		return findVersion()
	}
	result := &pb.Command_RejectRequest{RejectRequest: &pb.Error{}}
	command := &pb.Command{Operation: result}
	token, err := g.newToken(&caller, 0, command, name.VersionID)
	if err != nil {
		return err
	}
	if err := findVersion(); err != nil && !isRejection(err) {
		return err
	} else if err != nil {
		result.RejectRequest = object.EncodeError(err)
	}
	command.Token = token
	_, err = g.proposeInBucket(ctx, &caller, name.ObjectName, command)
	return err
}

// replayWithoutBucket returns outcome and err, the result of a request. If that has found no bucket or no space, it returns instead
// the outcome that token has in the last bucket of that name, if it has one.
func (g *Gateway) replayWithoutBucket(
	ctx context.Context, name ObjectName, token *pb.RequestToken, outcome *pb.Outcome, err error,
) (*pb.Outcome, error) {
	return g.replayBodyWithoutBucket(ctx, name, token, outcome, err, nil)
}

// replayBodyWithoutBucket is replayWithoutBucket for a request with a body. checkBody, unless nil, gets the MD5 of the record, if it has one.
func (g *Gateway) replayBodyWithoutBucket(
	ctx context.Context, name ObjectName, token *pb.RequestToken, outcome *pb.Outcome, err error, checkBody func(recordedMD5 []byte) error,
) (*pb.Outcome, error) {
	if err == nil || token.IsGenerated || !errors.Is(err, object.NoSuchBucket) && !errors.Is(err, object.StorageFull) {
		return outcome, err
	}
	bucketIDs, lookupErr := g.findLastBucketIDs(ctx, name.Bucket)
	for _, bucketID := range bucketIDs {
		result, queryErr := g.metadata.Query(ctx, keys.MakeObjectKey(bucketID, name.Key), makeOutcomeQuery(token))
		outcome, queryErr := decodeFoundOutcome(result, clustercall.ConvertMetadataError(queryErr))
		if outcome == nil && (queryErr == nil || errors.Is(queryErr, object.NoSuchBucket)) {
			continue
		}
		if checkBody != nil && len(result.GetBodyMd5()) > 0 {
			if err := checkBody(result.BodyMd5); err != nil {
				return nil, err
			}
		}
		return outcome, queryErr
	}
	return nil, cmp.Or(lookupErr, err)
}

// checkReplayedBody fails unless body has recordedMD5. It is for a write that no range has compared with its record.
func (g *Gateway) checkReplayedBody(caller *Caller, name ObjectName, body *Body, recordedMD5 []byte) error {
	request := makeUploadRequest(caller, name, body)
	bodyMD5, err := g.uploads.ComputeStoredMD5(&request)
	if err == nil && !bytes.Equal(bodyMD5, recordedMD5) {
		return object.NewError(object.IdempotentParameterMismatch,
			"the request token was used for a request with another body")
	}
	return err
}

// findLastBucketIDs returns the ID of the bucket that has or last had a name, or none, followed by its predecessor_ids. It checks
// no grant: the IDs serve only to find the outcomes of the caller's own tokens.
func (g *Gateway) findLastBucketIDs(ctx context.Context, name string) ([]uint64, error) {
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: name}})
	switch {
	case err == nil:
		return append([]uint64{result.Buckets[0].Id}, result.Buckets[0].PredecessorIds...), nil
	case !errors.Is(err, object.NoSuchBucket):
		return nil, clustercall.ConvertMetadataError(err)
	case result.GetDeletedBucketId() == 0:
		return nil, nil
	default:
		return append([]uint64{result.DeletedBucketId}, result.DeletedPredecessorIds...), nil
	}
}

func makeOutcomeQuery(token *pb.RequestToken) *pb.Query {
	return &pb.Query{Operation: &pb.Query_FindOutcome{FindOutcome: token}}
}

func decodeFoundOutcome(result *pb.QueryResult, err error) (*pb.Outcome, error) {
	if err != nil || result.Outcome == nil {
		return nil, err
	}
	return result.Outcome, object.DecodeError(result.Outcome.Error)
}
