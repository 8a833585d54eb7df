package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestOutdatedReportIsAnsweredWithTheCurrentDescriptor(t *testing.T) {
	var d directory
	span, splitKey := keys.SpaceObject.GetSpan(), keys.MakeObjectKey(7, "")
	makeReport := func(rangeID, generation uint64, start, end []byte) *pb.RangeReport {
		return &pb.RangeReport{Location: &pb.RangeLocation{Range: &pb.RangeDescriptor{RangeId: rangeID, Generation: generation, StartKey: start, EndKey: end}}}
	}
	outdated, left, right := makeReport(1, 1, span.Start, span.End), makeReport(1, 5, span.Start, splitKey), makeReport(2, 5, splitKey, span.End)
	require.Empty(t, d.listNewerDescriptors([]*pb.RangeReport{outdated}))
	d.mergeReports([]*pb.RangeReport{left, right}, 1)
	otherRange := makeReport(3, 1, splitKey, span.End)
	require.Equal(t, []*pb.RangeDescriptor{left.Location.Range}, d.listNewerDescriptors([]*pb.RangeReport{outdated, right, otherRange}))
}

func TestRangeChangeCarriesItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, requests := newUninitializedCluster(t), make(chan *pb.ChangeRangeRequest, 1)
		c.nodes[0].controller.changeRange = func(ctx context.Context, _ string, request *pb.ChangeRangeRequest) error {
			deadline, _ := ctx.Deadline()
			if request.TimeoutUs == time.Until(deadline).Microseconds() && len(requests) == 0 {
				requests <- request
			}
			return context.DeadlineExceeded
		}
		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: &pb.Initialize{}}})
		time.Sleep(time.Second)
		c.requireControlResponse(&pb.ControlRequest{RequestId: []byte("drain"), Operation: &pb.ControlRequest_SetNodeState{
			SetNodeState: &pb.SetNodeState{Name: "metadata-0", State: pb.NodeState_NODE_STATE_DRAINING}}})
		time.Sleep(10 * time.Second)
		require.Len(t, requests, 1)
	})
}
