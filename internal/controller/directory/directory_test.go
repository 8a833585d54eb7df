package directory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestDirectoryConvergesInAnyReportOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole := &pb.RangeDescriptor{StartKey: keys.SpaceSystem.GetSpan().Start, EndKey: keys.SpaceObject.GetSpan().End}
		current := []*pb.RangeReport{{Location: &pb.RangeLocation{Range: whole, LeaderStoreId: 1}}}
		history := slices.Clone(current)
		for _, bucketID := range random.Perm(30) {
			key := keys.MakeObjectKey(uint64(bucketID), "")
			index := slices.IndexFunc(current, func(report *pb.RangeReport) bool { return string(key) < string(report.Location.Range.EndKey) })
			left := current[index].CloneVT()
			left.Location.Range.Generation++
			right := left.CloneVT()
			left.Location.Range.EndKey, right.Location.Range.StartKey = key, key
			reelected := right.CloneVT()
			reelected.Location.Term++
			current, history = slices.Replace(current, index, index+1, left, reelected), append(history, left, right, reelected)
		}
		var d Directory
		for _, index := range random.Perm(len(history)) {
			d.MergeReports(history[index:index+1], 1)
		}
		followerReport := current[3].CloneVT()
		followerReport.Location.LeaderStoreId = 0
		d.MergeReports([]*pb.RangeReport{followerReport}, 2)

		listed, nextKey := d.ListPage(nil, 7)
		for nextKey != nil {
			var page []*pb.RangeReport
			page, nextKey = d.ListPage(nextKey, 7)
			listed = append(listed, page...)
		}
		require.True(t, slices.Equal(current, listed), "seed %d", seed)
		require.Empty(t, FindGaps(listed))
		require.Len(t, FindGaps(slices.Delete(listed, 4, 6)), 1)
	}
}

// If the leaderless report of a candidate that was cut off won by its term, the range would look
// unavailable, and its replica on that candidate would never be replaced.
func TestCutOffCandidateDoesNotHideTheLeader(t *testing.T) {
	var d Directory
	span := keys.SpaceObject.GetSpan()
	for index, step := range []struct{ reporter, leader, term, expectedLeader uint64 }{
		{3, 0, 6, 0},
		{1, 1, 5, 1},
		{3, 0, 6, 1},
		{1, 0, 5, 0},
		{2, 1, 5, 0},
		{3, 2, 7, 2},
		{1, 1, 5, 2},
	} {
		descriptor := &pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End}
		d.MergeReports([]*pb.RangeReport{{Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: step.leader, Term: step.term}}}, step.reporter)
		require.Equal(t, step.expectedLeader, d.ListAll()[0].Location.LeaderStoreId, "step %d", index)
	}
}
