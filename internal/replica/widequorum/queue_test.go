package widequorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func makeResponse(witnessID uint64, stored ...*pb.Exemption) *pb.ExemptionResponse {
	return &pb.ExemptionResponse{Stamp: &pb.WitnessStamp{WitnessId: witnessID}, Exemptions: stored}
}

// The set is replacing the destroyed witness at b by another one at b.
func TestSuccessorOfADestroyedWitnessCountsOnlyWithItsAnswer(t *testing.T) {
	members := []*pb.WitnessMember{{Address: "a", Id: 1}, {Address: "b", Id: 2}, {Address: "c", Id: 3}}
	set := &pb.WitnessSet{Members: members, NextMembers: []*pb.WitnessMember{members[0], {Address: "b", Id: 4}, members[2]}}
	queue := NewQueue()
	queue.AddRequest(&pb.Exemption{RangeId: 1, Term: 1, Serial: 1}, func(Answer) {})
	round := queue.TakeRound(Witnesses{Set: set, Destroyed: members[1:2]})
	require.False(t, round.HasQuorum(map[string]*pb.ExemptionResponse{"a": makeResponse(1)}))
	require.True(t, round.HasQuorum(map[string]*pb.ExemptionResponse{"a": makeResponse(1), "b": makeResponse(4)}))
}

func TestAnswerHasTheHighestJumpTermWithoutAConflict(t *testing.T) {
	var answer Answer
	queue := NewQueue()
	queue.AddRequest(&pb.Exemption{RangeId: 1, Term: 9, Serial: 1}, func(received Answer) { answer = received })
	round := queue.TakeRound(Witnesses{Set: &pb.WitnessSet{Members: []*pb.WitnessMember{{Address: "a", Id: 1}, {Address: "b", Id: 2}}}})
	round.FinishRound(map[string]*pb.ExemptionResponse{
		"a": makeResponse(1, &pb.Exemption{RangeId: 1, Term: 9, Serial: 1, JumpTerm: 5}),
		"b": makeResponse(2, &pb.Exemption{RangeId: 1, Term: 9, Serial: 1, JumpTerm: 7}),
	})
	require.EqualValues(t, 7, answer.Latest.JumpTerm)
	require.False(t, answer.HasConflict)
}
