package controller

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestOutdatedReportIsAnsweredWithTheCurrentDescriptor(t *testing.T) {
	var d directory
	span, splitKey := keys.SpaceObject.GetSpan(), keys.MakeObjectKey(7, "")
	makeReport := func(rangeID, generation uint64, start, end []byte) *pb.RangeReport {
		descriptor := &pb.RangeDescriptor{RangeId: rangeID, Generation: generation, StartKey: start, EndKey: end}
		return &pb.RangeReport{Location: &pb.RangeLocation{Range: descriptor}}
	}
	outdated := makeReport(1, 1, span.Start, span.End)
	left, right := makeReport(1, 5, span.Start, splitKey), makeReport(2, 5, splitKey, span.End)
	require.Empty(t, d.listNewerDescriptors([]*pb.RangeReport{outdated}))
	d.mergeReports([]*pb.RangeReport{left, right}, 1)
	otherRange := makeReport(3, 1, splitKey, span.End)
	require.Equal(t, []*pb.RangeDescriptor{left.Location.Range}, d.listNewerDescriptors([]*pb.RangeReport{outdated, right, otherRange}))

	rebuilt := makeReport(4, witness.GetNextRebuildEpoch(0), span.Start, span.End)
	d.mergeReports([]*pb.RangeReport{rebuilt, left, right}, 1)
	require.Equal(t, []*pb.RangeDescriptor{rebuilt.Location.Range}, d.listNewerDescriptors([]*pb.RangeReport{right, rebuilt}))
}

func TestRangeChangeCarriesItsTimeout(t *testing.T) {
	descriptor := &pb.RangeDescriptor{RangeId: 1}
	var nodes []*pb.NodeStatus
	for _, storeID := range []uint64{1, 2, 3} {
		address := fmt.Sprint("metadata-", storeID)
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{ReplicaId: storeID, StoreId: storeID, Address: address})
		nodes = append(nodes, &pb.NodeStatus{IsLive: true, HasReported: true, Report: &pb.NodeReport{StoreId: storeID, Address: address}})
	}
	nodes[0].State = pb.NodeState_NODE_STATE_DRAINING
	reports := []*pb.RangeReport{{Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: 1}}}
	topology := rangeplanner.NewTopology(nodes, reports, &pb.Settings{})
	controller := &Controller{clock: &clock.Local{}, logger: slog.New(slog.DiscardHandler)}
	current := &term{Controller: controller, ctx: t.Context(), ranges: rangeplanner.New()}
	var sentTimeout time.Duration
	current.changeRange = func(_ context.Context, _ string, request *pb.ChangeRangeRequest) error {
		sentTimeout = time.Duration(request.TimeoutUs) * time.Microsecond
		return nil
	}
	changes := current.ranges.PlanChanges(topology, time.Minute, false)
	require.Len(t, changes, 1)
	current.runRangeChange(changes[0])
	require.Positive(t, sentTimeout)
	require.Equal(t, changes[0].Timeout, sentTimeout)
}
