package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func makeAttempt(number uint32, signedAt int64) Caller {
	return Caller{AccessKeyID: "agent", InvocationID: "repeated", AttemptNumber: number, SignedAt: signedAt}
}

func TestCallsWithOneInvocationIDEachTakeEffectOnce(t *testing.T) {
	cluster, g := newFakeCluster(t)
	now := cluster.GetTime().WallUs
	for _, step := range []struct {
		description   string
		caller        Caller
		content       string
		expectedCount int
	}{
		{"first call", makeAttempt(1, now), "a", 1},
		{"its retry", makeAttempt(2, now), "a", 1},
		{"equal call in the same second", makeAttempt(1, now), "a", 2},
		{"retry of a call with other content", makeAttempt(2, now+2), "b", 3},
		{"its delayed first attempt", makeAttempt(1, now+1), "b", 3},
		{"later call with that content", makeAttempt(1, now+3), "b", 4},
	} {
		_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: step.caller, ObjectName: testName, Body: makeBody([]byte(step.content))})
		require.NoError(t, err, step.description)
		require.Equal(t, step.expectedCount, countVersions(t, g), step.description)
	}
}

func TestDuplicateCommandFindsItsOutcomeAfterAnotherCall(t *testing.T) {
	cluster, g := newFakeCluster(t)
	deleteOnce := func() (*pb.Command, *pb.Outcome) {
		command := &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}
		outcome, err := g.mutateObject(t.Context(), new(makeAttempt(1, 0)), testName, command)
		require.NoError(t, err)
		return command, outcome
	}
	first, firstOutcome := deleteOnce()
	second, secondOutcome := deleteOnce()
	require.True(t, firstOutcome.EqualVT(cluster.store.ApplyCommand(cluster.makeKey(testName.Key), first)))
	require.True(t, secondOutcome.EqualVT(cluster.store.ApplyCommand(cluster.makeKey(testName.Key), second)))
	require.Equal(t, 2, countVersions(t, g))
}

func TestFirstAttemptOfABucketChangeGetsNoEarlierOutcome(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.publishedChangeID = deriveChangeID(new(makeAttempt(1, 0)), makeBucketDeletion(testBucket))
	for number, expectsReplay := range map[uint32]bool{1: false, 2: true} {
		caller := makeAttempt(number, 0)
		require.Equal(t, expectsReplay, g.ReplayDeleteBucket(t.Context(), caller, testBucket, object.AccessDenied) == nil)
		require.NoError(t, g.dropRepeatedToken(t.Context(), &caller, makeBucketDeletion(testBucket)))
		require.Equal(t, expectsReplay, caller.InvocationID != "")
	}
}
