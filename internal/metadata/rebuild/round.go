// Package rebuild replaces ranges that have lost their quorum, from the newer of the archive and a surviving replica.
//
// A coordinator works in rounds: FenceSpans, then PlanRanges, then RebuildRange for each plan. It keeps no state: whatever
// a round leaves unfinished has no quorum, and is a surviving replica to the next one.
//
// Invariants:
//
//  1. A round has an epoch of its own, because a majority of the witnesses has synced it as higher than any before. Rebuilt ranges
//     need that majority too. With a minority, whose other members are destroyed, it skips the epochs that only those may know,
//     and a random number more.
//  2. Sources are chosen after the fence, so no reachable replica acknowledges a write that the choice has not seen.
//  3. A round builds each span from one request. The range ID is a hash of that request, and the build is deterministic,
//     so replicas of one range are identical however often the request is repeated.
//  4. A source that is not the newest known state has a defect in its plan.
//  5. A rebuild applies only steps that are proven committed. Any other may be that of a deposed leader, whose client got
//     another outcome from its successor.
//  6. Every replica of a rebuilt range has its loss, which a later rebuild includes until deletions are resumed. So the
//     report depends on no response and no run.
//  7. A round fences a member of every serving quorum; see witness.Lease. It does so even if every metadata address answers,
//     because new hosts may have taken the addresses of nodes that still run behind a partition. It does so although any one
//     fenced witness is restored later, unless the latest boot of every metadata store has run on a host that answers.
//  8. Before any rebuild, a member of every serving quorum has all dates that the former tier has reserved.
//  9. Of two histories, all ranges keep the same one; see historyRule.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// storeTimeout allows for one synced write for each of a store's replicas.
	storeTimeout   = 2 * time.Minute
	witnessTimeout = 10 * time.Second
	// minSkippedEpochCount exceeds the rounds that a minority of the storage nodes can have missed. A version ID has 20 bits for them.
	minSkippedEpochCount = 1024
)

// ErrUnfencedQuorum means that former metadata nodes could renew their lease.
var ErrUnfencedQuorum = errors.New("former metadata nodes could keep serving with storage nodes that cannot be fenced")

// ErrNoWitnessMajority means that no rebuilt range could resume.
var ErrNoWitnessMajority = errors.New("a majority of the witnesses is required, and these are absent or have lost their state")

// FenceOptions are the arguments of FenceSpans.
type FenceOptions struct {
	ClusterID uint64
	// StorageAddresses are all storage nodes of the cluster, those that are down too. A majority must answer.
	StorageAddresses []string
	// IsMinority is set if StorageAddresses are only the nodes that answer, and no majority.
	IsMinority bool
	// SkipsMetadataNodes is set if nodes outside MetadataAddresses may still serve Spans.
	SkipsMetadataNodes bool
	// DestroyedAddresses are storage nodes that never start with their witness state again, and so grant no lease.
	DestroyedAddresses []string
	// MetadataAddresses are the running metadata nodes. All must answer, and the empty ones join the cluster.
	MetadataAddresses []string
	// Spans are disjoint. A range is fenced if its first key is in one of them.
	Spans []keys.Span
	// CurrentRanges are the newest descriptors outside Spans.
	CurrentRanges []*pb.RangeDescriptor
}

// Round is the right to rebuild some spans under one epoch.
type Round struct {
	Epoch uint64
	// Stores describes the metadata nodes after the fence, in the order of FenceOptions.MetadataAddresses.
	Stores []*pb.StoreInventory
	// LeaseExpiry is when no gateway accepts the answers of former nodes any more. No range may be planned or rebuilt earlier.
	LeaseExpiry time.Time

	options FenceOptions
	margin  witness.Margin
	fences  []*pb.Mark
	// witnessSet is the newest one that a storage node knows, or nil.
	witnessSet *pb.WitnessSet
}

// FenceSpans durably stops the ranges in options.Spans. Even after an error they may serve no more until a later round has rebuilt them.
func FenceSpans(ctx context.Context, client *rpc.Client, options FenceOptions) (*Round, error) {
	round := &Round{options: options}
	if err := round.chooseEpoch(ctx, client); err != nil {
		return nil, err
	}
	for _, span := range options.Spans {
		round.fences = append(round.fences, witness.MakeFence(span, round.Epoch))
	}
	request := &pb.FenceRequest{ClusterId: options.ClusterID, Fences: round.fences, CallerVersion: clusterversion.Latest}
	responses, err := round.callStorageNodes(ctx, client, request)
	if witness.FindNewerSet(round.witnessSet, responses) != nil {
		return nil, errors.New("the witness set has changed during the fence")
	}
	for address, response := range responses {
		if response.HighestEpoch >= round.Epoch {
			delete(responses, address)
			err = fmt.Errorf("another recovery has taken epoch %x", response.HighestEpoch)
		}
	}
	if err := round.checkFenceHolders(responses, err); err != nil {
		return nil, err
	}
	if err := round.spreadDates(ctx, client, responses); err != nil {
		return nil, err
	}
	if round.mayMissLeaseHolder(responses) {
		round.LeaseExpiry = time.Now().Add(witness.GetLeaseExpiryDelay(round.witnessSet, responses))
	}
	request = &pb.FenceRequest{ClusterId: options.ClusterID, Fences: round.fences, CurrentRanges: options.CurrentRanges,
		WitnessSet: round.witnessSet}
	if !options.IsMinority {
		request.WitnessAddresses = witness.RankAddresses(options.StorageAddresses)
	}
	if round.Stores, err = callNodes(ctx, client, fenceStore, options.MetadataAddresses, request, storeTimeout); err != nil {
		return nil, fmt.Errorf("fence the metadata nodes: %w", err)
	}
	return round, nil
}

// chooseMargin returns MarginNone only with evidence that no former metadata node runs: responses meet every majority of
// the witnesses, and each store's latest boot in them is that of an answering node, or has ended on the host of one.
func (r *Round) chooseMargin(ctx context.Context, client *rpc.Client, responses map[string]*pb.WitnessFenceResponse) witness.Margin {
	responses = maps.Clone(responses)
	maps.DeleteFunc(responses, func(_ string, response *pb.WitnessFenceResponse) bool { return len(response.Boots) == 0 })
	mayMissBoot := r.checkMajority(len(responses), nil) != nil
	if r.witnessSet != nil {
		quorum := witness.NewQuorum(r.witnessSet)
		mayMissBoot = quorum.ListAbsentQuorum(witness.RuleMajority, witness.CollectAnswers(responses).HasMember, witness.MarginNone) != nil
	}
	if mayMissBoot || r.options.SkipsMetadataNodes {
		return witness.MarginOneRestored
	}
	var table witness.Table
	for _, response := range responses {
		table.MergeState(&pb.WitnessState{Boots: response.Boots})
	}
	boots := table.ListBoots()
	// A node that fails to answer only leaves its boots unaccounted for.
	hosts, _ := callNodes(ctx, client, selectLocalBoots, r.options.MetadataAddresses, &pb.WitnessState{Boots: boots}, witnessTimeout)
	for _, boot := range boots {
		if !slices.ContainsFunc(hosts, func(host *pb.WitnessState) bool { return slices.ContainsFunc(host.Boots, boot.EqualVT) }) {
			return witness.MarginOneRestored
		}
	}
	return witness.MarginNone
}

// spreadDates gives the reserved dates of all fenced witnesses to each of them. They meet the quorum of the last former
// lease and that of the first new one, but maybe not in the same witness.
func (r *Round) spreadDates(ctx context.Context, client *rpc.Client, fenced map[string]*pb.WitnessFenceResponse) error {
	request := &pb.FenceRequest{ClusterId: r.options.ClusterID}
	for _, response := range fenced {
		request.Dates = clustertime.MergeLedgers(request.Dates, response.Dates)
	}
	if request.Dates == nil {
		return nil
	}
	responses, err := callNodesByAddress(ctx, client, witness.StoreFences, slices.Collect(maps.Keys(fenced)), request, witnessTimeout)
	return r.checkFenceHolders(responses, err)
}

// mayMissLeaseHolder reports whether a gateway could use former ranges unnoticed. The caller has found the storage nodes of
// responses without contact to another tier, but it reaches no standalone gateway.
func (r *Round) mayMissLeaseHolder(responses map[string]*pb.WitnessFenceResponse) bool {
	isAbsent := func(address string) bool { return responses[address] == nil }
	return r.options.SkipsMetadataNodes || r.options.IsMinority || slices.ContainsFunc(r.options.StorageAddresses, isAbsent) ||
		len(witness.NewQuorum(r.witnessSet).ListAbsentAddresses(witness.CollectAnswers(responses).HasMember)) > 0 ||
		slices.ContainsFunc(slices.Collect(maps.Values(responses)), (*pb.WitnessFenceResponse).GetHasGateways)
}

// callStorageNodes also calls the witnesses that StorageAddresses omits.
func (r *Round) callStorageNodes(ctx context.Context, client *rpc.Client, request *pb.FenceRequest) (map[string]*pb.WitnessFenceResponse, error) {
	addresses := slices.Concat(r.options.StorageAddresses, witness.NewQuorum(r.witnessSet).ListAllAddresses())
	slices.Sort(addresses)
	return callNodesByAddress(ctx, client, witness.StoreFences, slices.Compact(addresses), request, witnessTimeout)
}

func (r *Round) chooseEpoch(ctx context.Context, client *rpc.Client) error {
	stores, err := callNodes(ctx, client, SurveyStore, r.options.MetadataAddresses, &pb.Empty{}, storeTimeout)
	if err != nil {
		return fmt.Errorf("survey the metadata nodes: %w", err)
	}
	var highestEpoch uint64
	for _, store := range stores {
		if clusterID := store.Identity.ClusterId; clusterID != 0 && clusterID != r.options.ClusterID {
			return fmt.Errorf("metadata node %s belongs to cluster %016x, expected %016x", store.Identity.Address, clusterID, r.options.ClusterID)
		}
		highestEpoch = max(highestEpoch, store.HighestEpoch)
	}
	responses, err := r.callStorageNodes(ctx, client, &pb.FenceRequest{})
	for witness.FindNewerSet(r.witnessSet, responses) != nil {
		r.witnessSet = witness.FindNewerSet(r.witnessSet, responses)
		responses, err = r.callStorageNodes(ctx, client, &pb.FenceRequest{})
	}
	for _, response := range responses {
		highestEpoch = max(highestEpoch, response.HighestEpoch)
	}
	r.Epoch, r.margin = witness.GetNextRebuildEpoch(highestEpoch), r.chooseMargin(ctx, client, responses)
	if r.options.IsMinority || !witness.NewQuorum(r.witnessSet).IsMet(witness.RuleMajority, witness.CollectAnswers(responses).HasMember) {
		r.Epoch += (minSkippedEpochCount + rand.Uint64N(minSkippedEpochCount)) * witness.GetNextRebuildEpoch(0)
	}
	return r.checkFenceHolders(responses, err)
}

// checkFenceHolders fails unless a fence on the nodes of responses suffices. cause has the errors of the others.
func (r *Round) checkFenceHolders(responses map[string]*pb.WitnessFenceResponse, cause error) error {
	if err := r.checkMajority(len(responses), cause); err != nil {
		return err
	}
	if addresses := witness.ListUnfencedQuorum(r.witnessSet, responses, r.options.DestroyedAddresses, r.margin); addresses != nil {
		return fmt.Errorf("%w: %s", ErrUnfencedQuorum, strings.Join(addresses, ", "))
	}
	quorum, answers := witness.NewQuorum(r.witnessSet), witness.CollectAnswers(responses)
	quorum = quorum.WithDestroyed(quorum.ListMembersAt(r.options.DestroyedAddresses))
	if !quorum.IsMet(witness.RuleMajority, answers.HasMember) {
		return fmt.Errorf("%w: %s", ErrNoWitnessMajority, strings.Join(quorum.ListAbsentAddresses(answers.HasMember), ", "))
	}
	return nil
}

func (r *Round) checkMajority(count int, cause error) error {
	if nodeCount := len(r.options.StorageAddresses); count <= nodeCount/2 {
		return errors.Join(fmt.Errorf("%d of %d storage nodes accept the fence, and %d are required", count, nodeCount, nodeCount/2+1), cause)
	}
	return nil
}

// callNodes returns the responses of the nodes that have answered, in the order of addresses, and the errors of the others.
func callNodes[Request, Response rpc.Message](ctx context.Context, client *rpc.Client, method rpc.Method[Request, Response],
	addresses []string, request Request, timeout time.Duration,
) (answered []Response, _ error) {
	responses, err := callNodesByAddress(ctx, client, method, addresses, request, timeout)
	for _, address := range addresses {
		if response, hasAnswered := responses[address]; hasAnswered {
			answered = append(answered, response)
		}
	}
	return answered, err
}

func callNodesByAddress[Request, Response rpc.Message](ctx context.Context, client *rpc.Client, method rpc.Method[Request, Response],
	addresses []string, request Request, timeout time.Duration,
) (map[string]Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses, failures := make([]Response, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { responses[index], failures[index] = method.Call(ctx, client, address, request) })
	}
	calls.Wait()
	answered := map[string]Response{}
	for index, err := range failures {
		if err == nil {
			answered[addresses[index]] = responses[index]
		} else {
			failures[index] = fmt.Errorf("node %s: %w", addresses[index], err)
		}
	}
	return answered, errors.Join(failures...)
}

// MakePlanRequest returns the argument of PlanRanges for the round's spans.
func (r *Round) MakePlanRequest() *pb.PlanRequest {
	request := &pb.PlanRequest{StorageAddresses: r.options.StorageAddresses, Spans: r.fences}
	for _, store := range r.Stores {
		fenced := slices.DeleteFunc(slices.Clone(store.Replicas), func(survivor *pb.SurvivingReplica) bool { return !survivor.IsFenced })
		request.Stores = append(request.Stores, &pb.StoreInventory{Identity: store.Identity, Replicas: fenced})
	}
	return request
}

// MakeRebuildRequest returns the argument of RebuildRange. targets are elements of r.Stores. Call it once for each plan:
// other targets or another source require a new round.
func (r *Round) MakeRebuildRequest(plan *pb.RangePlan, targets []*pb.StoreInventory) *pb.RebuildRequest {
	request := &pb.RebuildRequest{ClusterId: r.options.ClusterID, Epoch: r.Epoch, Plan: plan, StorageAddresses: r.options.StorageAddresses}
	for _, target := range targets {
		request.Targets = append(request.Targets, &pb.StoreInventory{Identity: target.Identity, BootId: target.BootId})
	}
	return request
}
