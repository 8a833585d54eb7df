package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"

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

// replayWithoutBucket returns outcome and err, the result of a request. If that has found no bucket, it returns instead the
// outcome that token has in the last bucket of that name, if it has one.
func (g *Gateway) replayWithoutBucket(
	ctx context.Context, name ObjectName, token *pb.RequestToken, outcome *pb.Outcome, err error,
) (*pb.Outcome, error) {
	return g.replayBodyWithoutBucket(ctx, name, token, outcome, err, nil)
}

// replayBodyWithoutBucket is replayWithoutBucket for a request with a body. checkBody, unless nil, gets the MD5 of the record, if it has one.
func (g *Gateway) replayBodyWithoutBucket(
	ctx context.Context, name ObjectName, token *pb.RequestToken, outcome *pb.Outcome, err error, checkBody func(recordedMD5 []byte) error,
) (*pb.Outcome, error) {
	if !errors.Is(err, object.NoSuchBucket) || token.IsGenerated {
		return outcome, err
	}
	bucketID, lookupErr := g.findLastBucketID(ctx, name.Bucket)
	if bucketID == 0 {
		return nil, cmp.Or(lookupErr, err)
	}
	result, queryErr := g.metadata.Query(ctx, keys.MakeObjectKey(bucketID, name.Key), makeOutcomeQuery(token))
	if outcome, queryErr = decodeFoundOutcome(result, clustercall.ConvertMetadataError(queryErr)); outcome == nil {
		return nil, cmp.Or(queryErr, err)
	}
	if checkBody != nil && len(result.BodyMd5) > 0 {
		if err := checkBody(result.BodyMd5); err != nil {
			return nil, err
		}
	}
	return outcome, queryErr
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

// findLastBucketID returns the ID of the bucket that has or last had a name, or 0. It checks no grant: the ID serves only to find
// the outcomes of the caller's own tokens.
func (g *Gateway) findLastBucketID(ctx context.Context, name string) (uint64, error) {
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: name}})
	if errors.Is(err, object.NoSuchBucket) {
		return result.GetDeletedBucketId(), nil
	} else if err != nil {
		return 0, clustercall.ConvertMetadataError(err)
	}
	return result.Buckets[0].Id, nil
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
