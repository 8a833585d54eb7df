package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestOnlyEffectiveControlEntriesAreSteps(t *testing.T) {
	cursor := &pb.ArchiveCursor{Position: &pb.ArchivePosition{}, Generation: 2}
	builder := segmentBuilder{cursor: cursor, segment: &pb.ArchiveSegment{End: cursor.Position}, maxSize: targetEntrySize}
	makeSplit := func(generation, rightRangeID uint64) *pb.RangeControl {
		right := &pb.RangeDescriptor{RangeId: rightRangeID, Generation: generation + 1}
		return &pb.RangeControl{Generation: generation, Record: &pb.RangeRecord{Range: right}}
	}
	for index, control := range []*pb.RangeControl{makeSplit(1, 7), {Generation: 2, SizeCorrection: 1}, makeSplit(2, 8)} {
		data, err := control.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, builder.addEntry(newEntry(1, uint64(index+1), raftpb.EntryNormal, append([]byte{entryKindSize}, data...))))
	}
	require.EqualValues(t, 1, cursor.Position.Progress)
	require.EqualValues(t, 3, cursor.Generation)
	require.EqualValues(t, 8, builder.segment.RightRangeId)
}
