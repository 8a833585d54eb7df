package witness

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestTableKeepsTheHighestMarkOfEveryKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var marks Table
	var expected [32]uint64
	for step := range uint64(2000) {
		start := random.IntN(len(expected))
		end, progress, isRaised := start+1+random.IntN(len(expected)-start), 1+step/10+random.Uint64N(20), false
		for key := start; key < end; key++ {
			isRaised, expected[key] = isRaised || expected[key] < progress, max(expected[key], progress)
		}
		require.Equal(t, isRaised, marks.MergeMark(&pb.Mark{StartKey: []byte{byte(start)}, EndKey: []byte{byte(end)}, Progress: progress}))
		var actual [len(expected)]uint64
		for _, mark := range marks.ListMarks() {
			for key := mark.StartKey[0]; key < mark.EndKey[0]; key++ {
				actual[key] += mark.Progress
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestArchivedProgressOutlastsAFailoverAndASplitButNoRebuild(t *testing.T) {
	var table Table
	submitClaim := func(startKey string, epoch, term, archivedProgress uint64) uint64 {
		claim := &pb.Claim{StartKey: []byte(startKey), EndKey: []byte("z"), History: &pb.History{Epoch: epoch}, Progress: 20,
			RangeId: 1, Term: term, Index: term, ArchivedProgress: archivedProgress}
		_, raised := table.SubmitClaims(&pb.WitnessRequest{Claims: []*pb.Claim{claim}})
		require.Len(t, raised, 1)
		return raised[0].ArchivedProgress
	}
	require.EqualValues(t, 15, submitClaim("a", 0, 1, 15))
	require.EqualValues(t, 15, submitClaim("a", 0, 2, 0))
	require.EqualValues(t, 15, submitClaim("m", 0, 3, 0))
	require.Zero(t, submitClaim("m", GetNextRebuildEpoch(0), 1, 0))
}
