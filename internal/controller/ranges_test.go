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
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/pb"
)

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
	current := &controllerTerm{Controller: controller, term: term.New(t.Context(), nil, controller.logger), ranges: rangeplanner.New()}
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
