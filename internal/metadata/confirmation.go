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
	archiveTimeout  = 2 * time.Second
)

var queryReplica = rpc.NewMethod[pb.ReplicaQuery, pb.ReplicaResult](180, rpc.LaneBackground)

// replicaAnswer is the encoded result of a query on one replica. A follower's records are at least as new as the leader's,
// and may be newer: it can apply a committed entry first.
type replicaAnswer struct {
	storeID      uint64
	address      string
	result       []byte
	appliedIndex uint64
	err          error
}

// readVoters returns the voters of the range of key after a read barrier.
func (s *service) readVoters(key keys.RangeKey) (*replica.Voters, error) {
	barrier := make(chan error, 1)
	s.Store.Read(key, func(view statemachine.View, err error) {
		if err == nil {
			err = view.Iterator.Close()
		}
		barrier <- err
	})
	if err := <-barrier; err != nil {
		return nil, err
	}
	return s.Store.GetVoters(key)
}

func (s *service) runArchiveBarrier(ctx context.Context, key keys.RangeKey) ([]byte, error) {
	voters, err := s.readVoters(key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if err := s.WaitUntilArchived(ctx, voters.Range); err != nil {
		return nil, err
	}
	return (&pb.Outcome{RangeEndKey: voters.Range.EndKey}).MarshalVT()
}

// runConfirmedQuery answers a query from the records of a majority, because a damaged replica may
// have lost or changed records without noticing.
func (s *service) runConfirmedQuery(ctx context.Context, key keys.RangeKey, query []byte) ([]byte, error) {
	voters, err := s.readVoters(key)
	if err != nil {
		return nil, err
	}
	if key.GetSpace() == keys.SpaceObject {
		if decoded := new(pb.Query); decoded.UnmarshalVT(query) == nil && decoded.GetScanReferences() != nil {
			return s.scanReferences(ctx, voters, key, decoded)
		}
	}
	leader, err := s.readLeaderAnswer(ctx, voters, key, query)
	if err != nil {
		return nil, err
	}
	answers, err := s.collectAnswers(ctx, voters, leader, key, query)
	if err != nil {
		return nil, err
	}
	s.reportDisagreement(voters.Range.RangeId, answers)
	if key.GetSpace() != keys.SpaceObject {
		return mergeVolumeAnswers(voters, answers)
	}
	result, err := mergeObjectAnswers(voters, answers)
	if err != nil {
		return nil, err
	}
	s.withholdUnarchivedDeletions(ctx, voters.Range, result)
	return result.MarshalVT()
}

// withholdUnarchivedDeletions lets result permit a deletion only if the records behind it are archived. Otherwise a recovery could
// restore a reference to deleted bytes.
func (s *service) withholdUnarchivedDeletions(ctx context.Context, descriptor *pb.RangeDescriptor, result *pb.QueryResult) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	permitsDeletion := len(result.GarbageDigests) > 0 || slices.Contains(result.ChunkStates, pb.ChunkState_CHUNK_STATE_RECLAIMABLE)
	if !permitsDeletion || s.WaitUntilArchived(ctx, descriptor) == nil {
		return
	}
	clear(result.GarbageDigests)
	for index, state := range result.ChunkStates {
		if state == pb.ChunkState_CHUNK_STATE_RECLAIMABLE {
			result.ChunkStates[index] = pb.ChunkState_CHUNK_STATE_UNDECIDED
		}
	}
}

func (s *service) readLeaderAnswer(ctx context.Context, voters *replica.Voters, key keys.RangeKey, query []byte,
) (replicaAnswer, error) {
	identity := s.Store.GetIdentity()
	local, err := s.answerReplicaQuery(ctx, &pb.ReplicaQuery{
		StoreId: identity.StoreId, RangeId: voters.Range.RangeId, MinIndex: voters.AppliedIndex, Key: key, Body: query,
	})
	return replicaAnswer{identity.StoreId, identity.Address, local.GetBody(), local.GetAppliedIndex(), err}, err
}

// collectAnswers returns the answers of at least a majority: that of leader, and then those of the other voters to query.
func (s *service) collectAnswers(ctx context.Context, voters *replica.Voters, leader replicaAnswer, key keys.RangeKey,
	query []byte,
) ([]replicaAnswer, error) {
	rangeID := voters.Range.RangeId
	ctx, cancel := context.WithTimeout(ctx, replicaQueryTimeout)
	defer cancel()
	received := make(chan replicaAnswer, len(voters.LivePeers))
	for _, peer := range voters.LivePeers {
		go func() {
			request := &pb.ReplicaQuery{StoreId: peer.StoreId, RangeId: rangeID, MinIndex: leader.appliedIndex, Key: key, Body: query}
			response, err := queryReplica.Call(ctx, s.Client, peer.Address, request)
			received <- replicaAnswer{peer.StoreId, peer.Address, response.GetBody(), response.GetAppliedIndex(), err}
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

func (s *service) answerReplicaQuery(ctx context.Context, request *pb.ReplicaQuery) (*pb.ReplicaResult, error) {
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
	return &pb.ReplicaResult{Body: result, AppliedIndex: view.AppliedIndex}, err
}

// mergeVolumeAnswers returns the leader's records if a majority has the same. Otherwise the caller
// retries, because a record may just have changed.
func mergeVolumeAnswers(voters *replica.Voters, answers []replicaAnswer) ([]byte, error) {
	var storeIDs []uint64
	for _, answer := range answers {
		if bytes.Equal(answer.result, answers[0].result) {
			storeIDs = append(storeIDs, answer.storeID)
		}
	}
	if !voters.IsMajority(storeIDs) {
		return nil, object.NewError(object.ServiceUnavailable, "no majority of range %x has the volume records of its leader",
			voters.Range.RangeId)
	}
	return answers[0].result, nil
}

// mergeObjectAnswers withdraws each chunk state and garbage digest of the leader that lacks a majority or meets an objection.
func mergeObjectAnswers(voters *replica.Voters, answers []replicaAnswer) (*pb.QueryResult, error) {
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
		return &pb.QueryResult{Error: object.EncodeError(object.NewError(object.InvalidArgument,
			"the query checks no chunk or garbage record of range %x", voters.Range.RangeId))}, nil
	}
	merged := &pb.QueryResult{}
	for index := range coveredCount {
		if len(results[0].ChunkStates) > 0 {
			merged.ChunkStates = append(merged.ChunkStates, mergeChunkStates(results, index))
			continue
		}
		digest := results[0].GarbageDigests[index]
		if slices.ContainsFunc(results, func(other *pb.QueryResult) bool { return !bytes.Equal(other.GarbageDigests[index], digest) }) {
			digest = nil
		}
		merged.GarbageDigests = append(merged.GarbageDigests, digest)
	}
	return merged, nil
}

// mergeChunkStates returns the state of one chunk: referenced if any replica says so, and undecided unless all agree.
func mergeChunkStates(results []*pb.QueryResult, index int) pb.ChunkState {
	merged := results[0].ChunkStates[index]
	for _, result := range results {
		if state := result.ChunkStates[index]; state == pb.ChunkState_CHUNK_STATE_REFERENCED {
			return state
		} else if state != merged {
			merged = pb.ChunkState_CHUNK_STATE_UNDECIDED
		}
	}
	return merged
}

// reportDisagreement starts a comparison of the replicas if two answers from one log index differ. Answers
// from different indexes prove no damage.
func (s *service) reportDisagreement(rangeID uint64, answers []replicaAnswer) {
	for index, left := range answers {
		for _, right := range answers[index+1:] {
			if left.appliedIndex == right.appliedIndex && !bytes.Equal(left.result, right.result) {
				s.Logger.Error("replicas disagree on records that allow deleting bytes", "range", rangeID,
					"index", left.appliedIndex, "replicas", []string{left.address, right.address})
				s.Store.RequestComparison(rangeID)
				return
			}
		}
	}
}
