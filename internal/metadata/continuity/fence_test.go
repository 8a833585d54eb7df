package continuity

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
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

func startWorker(t *testing.T, controller Controller) *Worker {
	endpoint := rpctest.Start(t, "", nil)
	store, err := replica.Open(replica.Options{Directory: "store", FS: vfs.NewMem(), Address: endpoint.Address, Server: endpoint.Server,
		Client: endpoint.Client, Clock: new(clock.Local)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return New(Options{Store: store, Server: endpoint.Server, Client: endpoint.Client, Cluster: latestCluster{}, Controller: controller})
}

func TestCheckFenceNeedsHalfOfTheWitnessesAndNoLaterEpoch(t *testing.T) {
	w := startWorker(t, nil)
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

func TestChecksWithoutASetCountAllStorageNodesAboveMaxCount(t *testing.T) {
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
	w := startWorker(t, listingController{list})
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

// Of 35 storage nodes, only the members of the set count, and only with their states and for the newest set.
func TestChecksCountTheMembersOfTheNewestSet(t *testing.T) {
	var stamps [35]atomic.Pointer[pb.WitnessStamp]
	var members []*pb.WitnessMember
	list := &pb.WitnessList{}
	for index := range stamps {
		endpoint := rpctest.Start(t, "", nil)
		witness.SubmitClaims.Handle(endpoint.Server, func(context.Context, *pb.WitnessRequest) (*pb.WitnessResponse, error) {
			return &pb.WitnessResponse{Stamp: stamps[index].Load()}, nil
		})
		members = append(members, &pb.WitnessMember{Address: endpoint.Address, Id: uint64(index + 1)})
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: endpoint.Address})
	}
	list.Set = &pb.WitnessSet{Version: 1, Members: members[:4]}
	w, histories := startWorker(t, nil), []replica.RangeHistory{{Range: &pb.RangeDescriptor{}}}
	w.witnesses.Store(list)
	for index, expected := range [][2]bool{{false, false}, {true, false}, {true, true}} {
		stamps[index].Store(&pb.WitnessStamp{WitnessId: members[index].Id})
		require.Equal(t, expected[0], w.CheckFence(t.Context(), histories[0].Range) == nil, "%d members", index+1)
		require.Equal(t, expected[1], w.collectWitnessAnswers(t.Context(), list, histories).HasMajority, "%d members", index+1)
	}
	stamps[0].Store(&pb.WitnessStamp{WitnessId: 1, Set: &pb.WitnessSet{Version: 2, Members: members[30:31]}})
	for range 2 {
		require.False(t, w.collectWitnessAnswers(t.Context(), list, histories).HasMajority)
	}
	stamps[30].Store(&pb.WitnessStamp{WitnessId: members[30].Id})
	require.True(t, w.collectWitnessAnswers(t.Context(), list, histories).HasMajority)
}

// A legal hold is acknowledged only after CheckFence.
func TestCheckFenceNeedsOnlyAServingQuorum(t *testing.T) {
	const witnessCount, failedCount = 7, 4
	var endpoints []*rpctest.Endpoint
	list := &pb.WitnessList{Set: &pb.WitnessSet{Version: 1}}
	for index := range witnessCount {
		endpoint := rpctest.Start(t, "", nil)
		member := &pb.WitnessMember{Address: endpoint.Address, Id: uint64(index + 1), FailureDomain: fmt.Sprint("rack-", max(index, failedCount-1))}
		witness.SubmitClaims.Handle(endpoint.Server, func(context.Context, *pb.WitnessRequest) (*pb.WitnessResponse, error) {
			return &pb.WitnessResponse{Stamp: &pb.WitnessStamp{WitnessId: member.Id}}, nil
		})
		endpoints, list.Set.Members = append(endpoints, endpoint), append(list.Set.Members, member)
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: endpoint.Address})
	}
	w := startWorker(t, nil)
	w.witnesses.Store(list)
	require.NoError(t, w.CheckFence(t.Context(), &pb.RangeDescriptor{}))

	for _, endpoint := range endpoints[:failedCount] {
		endpoint.Close()
	}
	require.True(t, witness.NewQuorum(list.Set).IsMet(witness.RuleServing, func(member *pb.WitnessMember) bool { return member.Id > failedCount }))
	require.NoError(t, w.CheckFence(t.Context(), &pb.RangeDescriptor{}))
	endpoints[failedCount].Close()
	require.ErrorContains(t, w.CheckFence(t.Context(), &pb.RangeDescriptor{}), "2 of 7 witnesses")
}
