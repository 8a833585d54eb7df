package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestOutdatedReportIsAnsweredWithTheCurrentDescriptor(t *testing.T) {
	var d Directory
	span, splitKey := keys.SpaceObject.GetSpan(), keys.MakeObjectKey(7, "")
	makeReport := func(rangeID, generation uint64, start, end []byte) *pb.RangeReport {
		descriptor := &pb.RangeDescriptor{RangeId: rangeID, Generation: generation, StartKey: start, EndKey: end}
		return &pb.RangeReport{Location: &pb.RangeLocation{Range: descriptor}}
	}
	outdated := makeReport(1, 1, span.Start, span.End)
	left, right := makeReport(1, 5, span.Start, splitKey), makeReport(2, 5, splitKey, span.End)
	require.Empty(t, d.ListNewerDescriptors([]*pb.RangeReport{outdated}))
	d.MergeReports([]*pb.RangeReport{left, right}, 1)
	otherRange := makeReport(3, 1, splitKey, span.End)
	require.Equal(t, []*pb.RangeDescriptor{left.Location.Range}, d.ListNewerDescriptors([]*pb.RangeReport{outdated, right, otherRange}))

	rebuilt := makeReport(4, witness.GetNextRebuildEpoch(0), span.Start, span.End)
	d.MergeReports([]*pb.RangeReport{rebuilt, left, right}, 1)
	require.Equal(t, []*pb.RangeDescriptor{rebuilt.Location.Range}, d.ListNewerDescriptors([]*pb.RangeReport{right, rebuilt}))
}
