package continuity

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/witness"
)

type latestCluster struct {
	Cluster
	leaseErr error
}

func (c latestCluster) CheckAnswer(_ keys.RangeKey, _ uint64, needsLease bool) error {
	if needsLease {
		return c.leaseErr
	}
	return nil
}

func (latestCluster) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func TestCheckFenceNeedsHalfOfTheWitnessesAndNoLaterEpoch(t *testing.T) {
	endpoint := rpctest.Start(t, "", nil)
	store, err := replica.Open(replica.Options{Directory: "store", FS: vfs.NewMem(), Address: endpoint.Address, Server: endpoint.Server,
		Client: endpoint.Client, Clock: new(clock.Local)})
	require.NoError(t, err)
	defer store.Close()
	w := New(Options{Store: store, Server: endpoint.Server, Client: endpoint.Client, Cluster: latestCluster{}})
	span, epoch := keys.SpaceObject.GetSpan(), witness.GetNextRebuildEpoch(0)
	checkFence := func(generation uint64) error {
		return w.CheckFence(t.Context(), &pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End, Generation: generation})
	}
	require.ErrorContains(t, checkFence(1), "0 of 0 witnesses")

	var endpoints []*rpctest.Endpoint
	list := &pb.WitnessList{}
	for index := range 4 {
		var table witness.Table
		if table.MergeMark(&pb.Mark{StartKey: span.Start, EndKey: span.End, Progress: 9, EraId: 1}); index > 0 {
			table.MergeMark(witness.MakeFence(span, epoch))
		}
		endpoints = append(endpoints, rpctest.Start(t, "", nil))
		witness.SubmitClaims.Handle(endpoints[index].Server, func(_ context.Context, request *pb.WitnessRequest) (*pb.WitnessResponse, error) {
			conflicts, _ := table.SubmitClaims(request)
			return &pb.WitnessResponse{Conflicts: conflicts}, nil
		})
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: endpoints[index].Address})
	}
	w.witnesses.Store(list)
	require.ErrorContains(t, checkFence(1), "knows a fence")
	endpoints[2].Close()
	endpoints[3].Close()
	require.ErrorContains(t, checkFence(1), "knows a fence")
	require.NoError(t, checkFence(epoch+1))
	leaseErr := errors.New("the lease has expired")
	w.Cluster = latestCluster{leaseErr: leaseErr}
	require.ErrorIs(t, checkFence(epoch+1), leaseErr, "the fence may be on nodes that are no witnesses")
	endpoints[1].Close()
	require.ErrorContains(t, checkFence(1), "1 of 4 witnesses")
}

type listingController struct{ list *pb.WitnessList }

func (c listingController) CallController(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
	return &pb.ControlResponse{Witnesses: c.list}, nil
}

func TestChecksCountAllStorageNodesAboveMaxCount(t *testing.T) {
	const nodeCount = 64
	var firstIndex, endIndex atomic.Int64
	list := &pb.WitnessList{}
	for index := range int64(nodeCount) {
		endpoint := rpctest.Start(t, "", nil)
		witness.SubmitClaims.Handle(endpoint.Server, func(context.Context, *pb.WitnessRequest) (*pb.WitnessResponse, error) {
			if index < firstIndex.Load() || index >= endIndex.Load() {
				return nil, errors.New("the node is partitioned")
			}
			return &pb.WitnessResponse{}, nil
		})
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: endpoint.Address})
	}
	endpoint := rpctest.Start(t, "", nil)
	w := New(Options{Server: endpoint.Server, Client: endpoint.Client, Cluster: latestCluster{}, Controller: listingController{list}})
	w.witnesses.Store(&pb.WitnessList{Witnesses: list.Witnesses[:witness.MaxCount]})
	histories := []replica.RangeHistory{{Range: &pb.RangeDescriptor{}}}
	for _, c := range []struct {
		firstIndex, endIndex       int64
		excludesFence, hasMajority bool
	}{{0, 31, false, false}, {0, 32, true, true}, {16, nodeCount, true, false}} {
		firstIndex.Store(c.firstIndex)
		endIndex.Store(c.endIndex)
		require.Equal(t, c.excludesFence, w.CheckFence(t.Context(), histories[0].Range) == nil, "%+v", c)
		require.Equal(t, c.hasMajority, w.collectWitnessAnswers(t.Context(), list, histories).HasMajority, "%+v", c)
	}
}
