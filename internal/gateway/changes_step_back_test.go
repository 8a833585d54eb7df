package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestChangeBeforeAReportedCutResetsTheCursor(t *testing.T) {
	t.Parallel()
	r := &changeReader{cursor: &pb.ChangeCursor{ResolvedTimeUs: 1000}}
	later := &pb.Change{Type: pb.ChangeType_CHANGE_TYPE_CREATED, Version: &pb.Version{}, TimeUs: 1001}
	r.takeFeedPage(&pb.ChangePage{Changes: []*pb.Change{later}, NextPosition: &pb.FeedPosition{}})
	require.False(t, r.cursor.HasGap)

	earlier := &pb.Change{Type: pb.ChangeType_CHANGE_TYPE_CREATED, Version: &pb.Version{}, TimeUs: 1000}
	r.takeFeedPage(&pb.ChangePage{Changes: []*pb.Change{later, earlier}, NextPosition: &pb.FeedPosition{}})
	require.True(t, r.cursor.HasGap)
	require.Equal(t, []*pb.Change{later}, r.page.Changes)
}
