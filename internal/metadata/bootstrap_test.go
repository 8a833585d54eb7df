package metadata

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// startService opens an empty store in memory, and serves it on endpoint.
func startService(t *testing.T, endpoint *rpctest.Endpoint) *replica.Store {
	return startServiceWithStamper(t, endpoint, newTestStamper())
}

func startServiceWithStamper(t *testing.T, endpoint *rpctest.Endpoint, stamper *CommitStamper) *replica.Store {
	store, err := replica.Open(replica.Options{Directory: "store", FS: vfs.NewMem(), Address: endpoint.Address,
		Server: endpoint.Server, Client: endpoint.Client, Clock: new(clock.Local), NewMachine: NewMachine, CheckCommand: CheckCommand,
		Stamper: stamper})
	require.NoError(t, err)
	t.Cleanup(func() {
		endpoint.Close()
		require.NoError(t, store.Close())
	})
	startResumer(t, store)
	RegisterService(Options{Server: endpoint.Server, Credentials: endpoint.Credentials, Store: store, AuditLogger: slog.New(slog.DiscardHandler),
		FindFullStore: store.FindFullStore, Stamper: stamper})
	return store
}

// startResumer resumes the ranges of store as if no witness had an objection, until the test ends.
func startResumer(t *testing.T, store *replica.Store) {
	go func() {
		for clock.WaitForDuration(t.Context(), 10*time.Millisecond) == nil {
			for _, history := range store.ListHistories() {
				store.ResumeRange(&history, nil, nil)
			}
		}
	}()
}

type testNodes struct {
	client    *rpc.Client
	addresses []string
	stores    []*replica.Store
}

func startNodes(t *testing.T, nodeCount int) *testNodes {
	nodes := &testNodes{client: rpctest.Start(t, "", nil).Client}
	for range nodeCount {
		endpoint := rpctest.Start(t, "", nil)
		nodes.addresses, nodes.stores = append(nodes.addresses, endpoint.Address), append(nodes.stores, startService(t, endpoint))
	}
	return nodes
}

func (n *testNodes) makePlan() *pb.BootstrapPlan {
	var identities []*pb.StoreIdentity
	for _, store := range n.stores {
		identities = append(identities, store.GetIdentity())
	}
	return planRanges(identities)
}

// requireReplicasOfPlan requires that every replica in plan exists on its store.
func (n *testNodes) requireReplicasOfPlan(t *testing.T, plan *pb.BootstrapPlan) {
	stores := map[uint64]*replica.Store{}
	for _, store := range n.stores {
		require.Equal(t, plan.ClusterId, store.GetIdentity().ClusterId)
		stores[store.GetIdentity().StoreId] = store
	}
	for _, descriptor := range plan.Ranges {
		for _, listed := range descriptor.Replicas {
			location, _ := stores[listed.StoreId].LocateRange(descriptor.StartKey)
			require.Equal(t, descriptor.RangeId, location.GetRange().GetRangeId(), "range at %v on %s", keys.RangeKey(descriptor.StartKey), listed.Address)
		}
	}
}

func TestRepeatedBootstrapKeepsThePlan(t *testing.T) {
	nodes := startNodes(t, 3)
	require.NoError(t, BootstrapStores(t.Context(), nodes.client, nodes.addresses))
	plan := nodes.stores[0].GetIdentity().Plan
	require.NotEmpty(t, plan.GetRanges())
	require.NoError(t, BootstrapStores(t.Context(), nodes.client, nodes.addresses))
	nodes.requireReplicasOfPlan(t, plan)
}

// Once the system range has a quorum, the remaining stores learn the cluster ID from their heartbeats.
// They still need the plan: a range that lies only on them exists nowhere else.
func TestInterruptedBootstrapReachesStoresThatHaveJoined(t *testing.T) {
	nodes := startNodes(t, 5)
	plan := nodes.makePlan()
	for _, store := range nodes.stores[:2] {
		require.NoError(t, store.BootstrapRanges(plan))
	}
	for _, store := range nodes.stores[2:] {
		require.NoError(t, store.SetClusterID(plan.ClusterId))
	}
	require.NoError(t, BootstrapStores(t.Context(), nodes.client, nodes.addresses))
	nodes.requireReplicasOfPlan(t, plan)
}

func TestBootstrapLeavesAnAddedStoreEmpty(t *testing.T) {
	nodes, added := startNodes(t, 1), startNodes(t, 1)
	require.NoError(t, BootstrapStores(t.Context(), nodes.client, nodes.addresses))
	require.NoError(t, BootstrapStores(t.Context(), nodes.client, append(added.addresses, nodes.addresses...)))
	require.Zero(t, added.stores[0].GetIdentity().ClusterId)
	require.Empty(t, added.stores[0].ListReplicas())
}

func TestBootstrapRefusesInvalidAddressLists(t *testing.T) {
	nodes := startNodes(t, 2)
	require.ErrorContains(t, BootstrapStores(t.Context(), nodes.client, []string{nodes.addresses[0], nodes.addresses[0]}), "listed twice")
	for index := range nodes.addresses {
		require.NoError(t, BootstrapStores(t.Context(), nodes.client, nodes.addresses[index:index+1]))
	}
	require.ErrorContains(t, BootstrapStores(t.Context(), nodes.client, nodes.addresses), "different clusters")
	require.ErrorContains(t, BootstrapStores(t.Context(), nodes.client, nil), "no metadata node")
}

func TestBootstrapChangesNothingUntilEveryNodeAnswers(t *testing.T) {
	nodes, withoutStore := startNodes(t, 1), rpctest.Start(t, "", nil)
	ctx, cancel := context.WithTimeout(t.Context(), 3*startupPollInterval+time.Second)
	defer cancel()
	require.ErrorContains(t, BootstrapStores(ctx, nodes.client, append(nodes.addresses, withoutStore.Address)), "contact metadata node")
	require.Zero(t, nodes.stores[0].GetIdentity().ClusterId)
}

func TestPlanCoversTheKeySpacesAcrossFailureDomains(t *testing.T) {
	const domainCount = 3
	for storeCount := 1; storeCount <= 9; storeCount++ {
		var stores []*pb.StoreIdentity
		for index := range storeCount {
			stores = append(stores, &pb.StoreIdentity{StoreId: uint64(index + 1), FailureDomain: fmt.Sprint(index * domainCount / storeCount)})
		}
		ranges := planRanges(stores).Ranges
		require.Len(t, ranges, 2+initialRangesPerStore*storeCount)
		nextKey := keys.SpaceObject.GetSpan().Start
		for _, descriptor := range ranges[2:] {
			require.EqualValues(t, nextKey, descriptor.StartKey)
			require.Less(t, string(descriptor.StartKey), string(descriptor.EndKey))
			nextKey = descriptor.EndKey
		}
		require.Equal(t, keys.SpaceObject.GetSpan().End, nextKey)
		for _, descriptor := range ranges {
			domains := map[string]bool{}
			for _, listed := range descriptor.Replicas {
				domains[stores[listed.StoreId-1].FailureDomain] = true
			}
			require.Len(t, descriptor.Replicas, min(storeCount, InitialReplicaCount))
			require.Len(t, domains, len(descriptor.Replicas))
		}
	}
}
