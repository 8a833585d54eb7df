package metadata

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
)

func decodeReferencePage(answer replicaAnswer) *pb.ReferencePage {
	result := &pb.QueryResult{}
	if result.UnmarshalVT(answer.result) != nil {
		return nil
	}
	return result.ReferencePage
}

// scanReferences lets the leader's records decide where the page ends, and merges the pages of a majority up to there.
func (s *service) scanReferences(ctx context.Context, voters *replica.Voters, key keys.RangeKey, query *pb.Query) ([]byte, error) {
	encoded, err := query.MarshalVT()
	if err != nil {
		return nil, err
	}
	leader, err := s.readLeaderAnswer(ctx, voters, key, encoded)
	if err != nil {
		return nil, err
	}
	leaderPage := decodeReferencePage(leader)
	request := objectstate.MakeFollowerScan(query.GetScanReferences(), leaderPage)
	encoded, err = (&pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}}).MarshalVT()
	if err != nil {
		return nil, err
	}
	answers, err := s.collectAnswers(ctx, voters, leader, key, encoded)
	if err != nil {
		return nil, err
	}
	// Decoding and merging equal pages would cost as much as reading them.
	if !slices.ContainsFunc(answers, func(answer replicaAnswer) bool { return !bytes.Equal(answer.result, leader.result) }) && leaderPage != nil {
		return leader.result, nil
	}
	var pages []*pb.ReferencePage
	var storeIDs []uint64
	var supporting []replicaAnswer
	for _, answer := range answers {
		page := decodeReferencePage(answer)
		if page == nil {
			continue // The replica's release does not know the query.
		}
		supporting = append(supporting, answer)
		// A follower that has applied a later split covers less.
		if bytes.Equal(page.End, leaderPage.End) {
			pages, storeIDs = append(pages, page), append(storeIDs, answer.storeID)
		}
	}
	s.reportDisagreement(voters.Range.RangeId, supporting)
	if !voters.IsMajority(storeIDs) {
		// As a result, because callers retry errors without naming them.
		refusal := object.NewError(object.ServiceUnavailable,
			"%d voters of range %x support the reference scan and %d have covered its page, which is no majority",
			len(supporting), voters.Range.RangeId, len(pages))
		return (&pb.QueryResult{Error: object.EncodeError(refusal)}).MarshalVT()
	}
	return (&pb.QueryResult{ReferencePage: objectstate.MergeReferencePages(pages)}).MarshalVT()
}

// raiseFloor builds its command from the leader's current state. A command from the caller could be delayed or retried for
// seconds, and would then raise the floor past writes that began after the requested one.
func (s *service) raiseFloor(key keys.RangeKey, body []byte, reply rangeReply) {
	request := new(pb.RaiseFloor)
	if err := request.UnmarshalVT(body); err != nil || key.GetSpace() != keys.SpaceObject {
		reply.Send(nil, object.NewError(object.InvalidArgument, "RaiseFloor %x is invalid for key %s", body, key))
		return
	}
	respond := func(result []byte, err error) { reply.Send(s.makeResponse(key, result, err)) }
	s.Store.Read(key, func(view statemachine.View, err error) {
		var command []byte
		if err == nil {
			command, err = encodeFloorCommand(view.State, request)
			err = errors.Join(err, view.Iterator.Close())
		}
		if err != nil {
			respond(nil, err)
			return
		}
		s.startCommand(reply.GetLabel(), key, command, replica.ResultFunc(respond))
	})
}

func encodeFloorCommand(state []byte, request *pb.RaiseFloor) ([]byte, error) {
	command, err := objectstate.MakeFloorCommand(state, request)
	if err != nil {
		return nil, err
	}
	return clusterversion.EncodeCommand(command, clusterversion.MinServing)
}
