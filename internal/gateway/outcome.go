package gateway

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// findOutcome returns neither an outcome nor an error if the token has no record.
func (g *Gateway) findOutcome(ctx context.Context, name ObjectName, token *pb.RequestToken) (*pb.Outcome, error) {
	if token.IsGenerated {
		return nil, nil
	}
	return decodeFoundOutcome(g.queryObject(ctx, name, makeOutcomeQuery(token)))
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
