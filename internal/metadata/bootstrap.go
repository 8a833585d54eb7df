package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// initialRangesPerStore pre-splits the object key space, so that new buckets spread over all nodes.
	initialRangesPerStore = 4
	// InitialReplicaCount is raised by the controller where the cluster is large enough.
	InitialReplicaCount = 3
	startupPollInterval = 100 * time.Millisecond
)

// BootstrapStores creates the first ranges on the metadata nodes at addresses, waiting for them to
// start. It finishes an interrupted bootstrap, and changes nothing in an existing cluster.
func BootstrapStores(ctx context.Context, client *rpc.Client, addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("no metadata node is listed")
	}
	var stores []*pb.StoreIdentity
	var plan *pb.BootstrapPlan
	var clusterID uint64
	for _, address := range addresses {
		store, err := waitForStore(ctx, client, address)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(stores, func(other *pb.StoreIdentity) bool { return other.StoreId == store.StoreId }) {
			return fmt.Errorf("metadata node %s is listed twice", store.Address)
		}
		if clusterID = cmp.Or(clusterID, store.ClusterId); store.ClusterId != 0 && store.ClusterId != clusterID {
			return fmt.Errorf("the metadata nodes belong to different clusters: %s to %016x, and an earlier one to %016x", store.Address, store.ClusterId, clusterID)
		}
		stores, plan = append(stores, store), cmp.Or(plan, store.Plan)
	}
	if clusterID == 0 {
		plan = planRanges(stores)
	}
	// In store ID order, so that of two concurrent calls one fails at the first store.
	slices.SortFunc(stores, func(left, right *pb.StoreIdentity) int { return cmp.Compare(left.StoreId, right.StoreId) })
	for _, store := range stores {
		// A store can have the cluster ID without the plan, because heartbeats return that ID.
		if store.Plan != nil || !isInPlan(plan, store.StoreId) {
			continue
		}
		if _, err := rpc.ManageStore.Call(ctx, client, store.Address, &pb.StoreRequest{Bootstrap: plan}); err != nil {
			return fmt.Errorf("bootstrap metadata node %s: %w", store.Address, err)
		}
	}
	return nil
}

func waitForStore(ctx context.Context, client *rpc.Client, address string) (*pb.StoreIdentity, error) {
	for {
		store, err := rpc.ManageStore.Call(ctx, client, address, &pb.StoreRequest{})
		if err == nil {
			return store, nil
		}
		if clock.WaitForDuration(ctx, startupPollInterval) != nil {
			return nil, fmt.Errorf("contact metadata node %s: %w", address, err)
		}
	}
}

func isInPlan(plan *pb.BootstrapPlan, storeID uint64) bool {
	return slices.ContainsFunc(plan.GetRanges(), func(descriptor *pb.RangeDescriptor) bool {
		return slices.ContainsFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool { return replica.StoreId == storeID })
	})
}

func planRanges(stores []*pb.StoreIdentity) *pb.BootstrapPlan {
	spans := []keys.Span{keys.SpaceSystem.GetSpan(), keys.SpaceVolume.GetSpan()}
	remainder, objectRangeCount := keys.SpaceObject.GetSpan(), uint64(initialRangesPerStore*len(stores))
	for index := uint64(1); index < objectRangeCount; index++ {
		boundary := keys.MakeObjectKey(index*(math.MaxUint64/objectRangeCount), "")
		spans, remainder.Start = append(spans, keys.Span{Start: remainder.Start, End: boundary}), boundary
	}
	plan := &pb.BootstrapPlan{ClusterId: object.NewRandomID()}
	for index, span := range append(spans, remainder) {
		var replicas []*pb.ReplicaDescriptor
		for _, chosen := range ChooseStores(stores, index) {
			replicas = append(replicas, &pb.ReplicaDescriptor{ReplicaId: uint64(len(replicas)) + 1, StoreId: chosen.StoreId, Address: chosen.Address})
		}
		plan.Ranges = append(plan.Ranges, &pb.RangeDescriptor{RangeId: object.NewRandomID(), StartKey: span.Start, EndKey: span.End,
			Generation: 1, Replicas: replicas, NextReplicaId: uint64(len(replicas)) + 1})
	}
	return plan
}

// ChooseStores returns the first voters of a range. It takes stores in rotation from firstIndex, preferring unused failure domains.
func ChooseStores(stores []*pb.StoreIdentity, firstIndex int) (voters []*pb.StoreIdentity) {
	candidates := slices.Concat(stores[firstIndex%len(stores):], stores[:firstIndex%len(stores)])
	usedDomains := map[string]bool{}
	for len(candidates) > 0 && len(voters) < InitialReplicaCount {
		index := max(0, slices.IndexFunc(candidates, func(store *pb.StoreIdentity) bool { return !usedDomains[store.FailureDomain] }))
		chosen := candidates[index]
		usedDomains[chosen.FailureDomain] = chosen.FailureDomain != ""
		candidates = slices.Delete(candidates, index, index+1)
		voters = append(voters, chosen)
	}
	return voters
}
