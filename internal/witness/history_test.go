package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func makeClaim(progress uint64, eras []*pb.Era) *pb.Claim {
	return &pb.Claim{StartKey: []byte("a"), EndKey: []byte("m"), Progress: progress, History: &pb.History{Eras: eras}}
}

func TestHistoryContainsOnlyItsOwnMarks(t *testing.T) {
	first := AppendEra(nil, 1, 0)
	original, fork := AppendEra(first, 2, 10), AppendEra(first, 3, 8)
	for _, test := range []struct {
		name       string
		claim      *pb.Claim
		mark       *pb.Mark
		isConflict bool
	}{
		{"current", makeClaim(20, original), MakeMark(makeClaim(20, original)), false},
		{"earlier era", makeClaim(20, original), MakeMark(makeClaim(10, first)), false},
		{"behind", makeClaim(19, original), MakeMark(makeClaim(20, original)), true},
		{"without a history", makeClaim(0, nil), MakeMark(makeClaim(1, first)), true},
		{"a fork has overtaken the era", makeClaim(30, fork), MakeMark(makeClaim(9, first)), true},
		{"a fork has overtaken a later era", makeClaim(30, fork), MakeMark(makeClaim(20, original)), true},
		{"a fork without commands outdates nothing", makeClaim(20, original), MakeMark(makeClaim(8, fork)), false},
		{"other keys", makeClaim(1, first), &pb.Mark{StartKey: []byte("m"), EndKey: []byte("z"), Progress: 99}, false},
		{"higher epoch", makeClaim(20, original), &pb.Mark{StartKey: []byte("a"), EndKey: []byte("b"), Epoch: 1}, true},
		{"lower epoch", &pb.Claim{StartKey: []byte("a"), EndKey: []byte("b"), History: &pb.History{Epoch: 1}},
			MakeMark(makeClaim(9, first)), false},
	} {
		require.Equal(t, test.isConflict, IsConflict(test.claim, test.mark), test.name)
	}
}

func TestMarksSurviveAnyNumberOfEras(t *testing.T) {
	var eras []*pb.Era
	var marks []*pb.Mark
	for id := uint64(1); id < 40; id++ {
		// Most eras have no command.
		eras = AppendEra(eras, id, (id-1)/6)
		claim := makeClaim(id/6, eras)
		marks = append(marks, MakeMark(claim))
		require.LessOrEqual(t, len(eras), maxEraCount)
		require.True(t, claim.Progress == 0 || MakeMark(claim).EraId != 0, "the era of the last command is retained")
		for _, mark := range marks {
			require.False(t, IsConflict(claim, mark), "%v in %v", mark, claim)
		}
	}
}
