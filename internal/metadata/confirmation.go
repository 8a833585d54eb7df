package metadata

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	replicaQueryTimeout = 3 * time.Second
	// minorityTimeout is how long the other voters can still object after a majority has answered.
	minorityTimeout = 100 * time.Millisecond
)

var queryReplica = rpc.NewMethod[pb.ReplicaQuery, pb.RangeResponse](180, rpc.LaneBackground)

// replicaAnswer is the encoded result of a query on one replica. A follower's records are at least as new as the leader's.
type replicaAnswer struct {
	storeID uint64
	address string
	result  []byte
	err     error
}

// runConfirmedQuery answers a query from the records of a majority, because a damaged replica may
// have lost or changed records without noticing.
func (s *service) runConfirmedQuery(ctx context.Context, key keys.RangeKey, query []byte) ([]byte, error) {
	identity, local := s.Store.GetIdentity(), make(chan replicaAnswer, 1)
	s.Store.Read(key, func(view statemachine.View, err error) {
		answer := replicaAnswer{storeID: identity.StoreId, address: identity.Address, err: err}
		if err == nil {
			answer.result, answer.err = runQuery(view, key, query)
		}
		local <- answer
	})
	leader := <-local
	if leader.err != nil {
		return nil, leader.err
	}
	voters, err := s.Store.GetVoters(key)
	if err != nil {
		return nil, err
	}
	answers, err := s.collectAnswers(ctx, voters, leader, key, query)
	if err != nil {
		return nil, err
	}
	if key.GetSpace() == keys.SpaceObject {
		return s.mergeObjectAnswers(voters, answers)
	}
	return s.mergeVolumeAnswers(voters, answers)
}

// collectAnswers returns the answers of at least a majority, with that of the leader first.
func (s *service) collectAnswers(ctx context.Context, voters *replica.Voters, leader replicaAnswer, key keys.RangeKey,
	query []byte,
) ([]replicaAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaQueryTimeout)
	defer cancel()
	received := make(chan replicaAnswer, len(voters.LivePeers))
	for _, peer := range voters.LivePeers {
		go func() {
			request := &pb.ReplicaQuery{StoreId: peer.StoreId, RangeId: voters.Range.RangeId, MinIndex: voters.AppliedIndex, Key: key, Body: query}
			response, err := queryReplica.Call(ctx, s.Client, peer.Address, request)
			received <- replicaAnswer{peer.StoreId, peer.Address, response.GetBody(), err}
		}()
	}
	answers, storeIDs := []replicaAnswer{leader}, []uint64{leader.storeID}
	for range voters.LivePeers {
		if answer := <-received; answer.err == nil {
			answers, storeIDs = append(answers, answer), append(storeIDs, answer.storeID)
			if voters.IsMajority(storeIDs) {
				defer time.AfterFunc(minorityTimeout, cancel).Stop()
			}
		}
	}
	if !voters.IsMajority(storeIDs) {
		return nil, object.NewError(object.ServiceUnavailable, "only %d voters of range %x have answered, which is no majority",
			len(answers), voters.Range.RangeId)
	}
	return answers, nil
}

func (s *service) answerReplicaQuery(ctx context.Context, request *pb.ReplicaQuery) (*pb.RangeResponse, error) {
	if storeID := s.Store.GetIdentity().StoreId; storeID != request.StoreId {
		return nil, object.NewError(object.NotFound, "this is store %x, expected %x", storeID, request.StoreId)
	}
	ctx, cancel := context.WithTimeout(ctx, replicaQueryTimeout)
	defer cancel()
	view, err := s.Store.ReadReplica(ctx, request.RangeId, request.MinIndex, request.Key)
	if err != nil {
		return nil, err
	}
	result, err := runQuery(view, request.Key, request.Body)
	return &pb.RangeResponse{Body: result}, err
}

// mergeVolumeAnswers returns the leader's records if a majority has the same. Otherwise the caller
// retries, because a record may just have changed.
func (s *service) mergeVolumeAnswers(voters *replica.Voters, answers []replicaAnswer) ([]byte, error) {
	var storeIDs []uint64
	for _, answer := range answers {
		if bytes.Equal(answer.result, answers[0].result) {
			storeIDs = append(storeIDs, answer.storeID)
		}
	}
	isConfirmed := voters.IsMajority(storeIDs)
	if len(storeIDs) < len(answers) {
		// Unless the leader has applied an entry meanwhile, the answers are from the same log index.
		current, err := s.Store.GetVoters(voters.Range.StartKey)
		if err == nil && current.AppliedIndex == voters.AppliedIndex {
			s.logDisagreement(voters, answers, "volume", len(answers)-len(storeIDs))
		}
	}
	if !isConfirmed {
		return nil, object.NewError(object.ServiceUnavailable, "no majority of range %x has the volume records of its leader",
			voters.Range.RangeId)
	}
	return answers[0].result, nil
}

// mergeObjectAnswers withdraws each chunk state and garbage digest of the leader that lacks a majority or meets an objection.
func (s *service) mergeObjectAnswers(voters *replica.Voters, answers []replicaAnswer) ([]byte, error) {
	results := make([]*pb.QueryResult, len(answers))
	coveredCount := 0
	for index, answer := range answers {
		results[index] = &pb.QueryResult{}
		if err := results[index].UnmarshalVT(answer.result); err != nil {
			return nil, err
		}
		// A follower that has applied a later split covers fewer items.
		if count := len(results[index].ChunkStates) + len(results[index].GarbageDigests); index == 0 || count < coveredCount {
			coveredCount = count
		}
	}
	if coveredCount == 0 {
		return (&pb.QueryResult{Error: object.EncodeError(object.NewError(object.InvalidArgument,
			"the query checks no chunk or garbage record of range %x", voters.Range.RangeId))}).MarshalVT()
	}
	merged, disputedCount := &pb.QueryResult{}, 0
	for index := range coveredCount {
		var isDisputed bool
		if len(results[0].ChunkStates) > 0 {
			var state pb.ChunkState
			state, isDisputed = mergeChunkStates(results, index)
			merged.ChunkStates = append(merged.ChunkStates, state)
		} else {
			digest := results[0].GarbageDigests[index]
			isDisputed = slices.ContainsFunc(results, func(other *pb.QueryResult) bool { return !bytes.Equal(other.GarbageDigests[index], digest) })
			if isDisputed {
				digest = nil
			}
			merged.GarbageDigests = append(merged.GarbageDigests, digest)
		}
		if isDisputed {
			disputedCount++
		}
	}
	if disputedCount > 0 {
		s.logDisagreement(voters, answers, "object", disputedCount)
	}
	return merged.MarshalVT()
}

// mergeChunkStates returns the state of one chunk: referenced if any replica says so, and undecided
// unless all agree. Only a reclaimable chunk is disputed, since the other states change legitimately.
func mergeChunkStates(results []*pb.QueryResult, index int) (merged pb.ChunkState, isDisputed bool) {
	leaderState := results[0].ChunkStates[index]
	merged = leaderState
	for _, result := range results {
		if state := result.ChunkStates[index]; state == pb.ChunkState_CHUNK_STATE_REFERENCED {
			merged = state
			break
		} else if state != leaderState {
			merged = pb.ChunkState_CHUNK_STATE_UNDECIDED
		}
	}
	return merged, leaderState == pb.ChunkState_CHUNK_STATE_RECLAIMABLE && merged != leaderState
}

func (s *service) logDisagreement(voters *replica.Voters, answers []replicaAnswer, recordKind string, count int) {
	addresses := make([]string, len(answers))
	for index, answer := range answers {
		addresses[index] = answer.address
	}
	s.Logger.Error("replicas disagree on records that allow deleting bytes", "range", voters.Range.RangeId,
		"record_kind", recordKind, "disagreement_count", count, "replicas", addresses)
}
