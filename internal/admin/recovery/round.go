package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	rebuildProgressInterval = 2 * time.Second
	maxListedDefectCount    = 10
	remedyIncompleteArchive = "Start any absent nodes with all their disks, and repeat the command. If that does not help, add " +
		"--accept-loss to use the newest state that remains: the writes and locks that it lacks are then lost, and versions that were " +
		"deleted since may return without their bytes, which `rangestore verify` names"
)

type rebuiltRange struct {
	epoch    uint64
	plan     *pb.RangePlan
	response *pb.RebuildResponse
	err      error
}

func isSystemPlan(plan *pb.RangePlan) bool {
	return keys.RangeKey(plan.StartKey).GetSpace() == keys.SpaceSystem
}

// runRound changes nothing unless a preview shows that all of spans can be rebuilt.
func (r *coordinator) runRound(ctx context.Context, spans []keys.Span) error {
	storageAddresses, err := r.listFenceHolders()
	if err == nil {
		err = r.checkAbsentMetadataNodes(ctx)
	}
	if err != nil {
		return refusalError{err}
	}
	r.reportProgress("Reading the archive on %d storage nodes.", len(r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true)))
	preview := r.makePreviewRequest(spans)
	preview.Stores = slices.Collect(maps.Values(r.tier.stores))
	if _, err := r.planAcceptedRanges(ctx, preview); err != nil {
		return err
	}
	if err := r.confirmLoss(ctx, spans); err != nil {
		return err
	}
	round, err := rebuild.FenceSpans(ctx, r.Transport, rebuild.FenceOptions{ClusterID: r.nodes.getClusterID(),
		StorageAddresses: storageAddresses, IsMinority: !r.nodes.hasStorageMajority(),
		SkipsMetadataNodes: r.SkipsAbsentNodes && r.tier.absentCount > 0, DestroyedAddresses: r.DestroyedAddresses,
		MetadataAddresses: slices.Sorted(maps.Keys(r.tier.stores)), Spans: spans, CurrentRanges: r.tier.listDescriptorsOutside(spans)})
	if errors.Is(err, rebuild.ErrUnfencedQuorum) || errors.Is(err, rebuild.ErrNoWitnessMajority) {
		return makeRefusal(err.Error(), nil, "Start or reconnect them, and repeat the command. Name those that will never start with their "+
			"witness state again in --destroyed-storage-nodes ADDRESS,...")
	} else if err != nil {
		return err
	}
	r.epochs = append(r.epochs, round.Epoch)
	if delay := time.Until(round.LeaseExpiry); delay > 0 {
		r.reportProgress("Waiting %s for the lease of the former ranges to expire.", delay.Round(time.Second))
		if err := clock.WaitForDuration(ctx, delay); err != nil {
			return err
		}
	}
	plans, err := r.planAcceptedRanges(ctx, round.MakePlanRequest())
	if err != nil {
		return err
	}
	return r.rebuildRanges(ctx, round, plans)
}

// confirmLoss fails unless spans still need a rebuild. The preview can take long, and meanwhile the disks may have returned, or
// another run may have finished while this one was suspended. It keeps the former survey, on which the round's checks rest.
func (r *coordinator) confirmLoss(ctx context.Context, spans []keys.Span) error {
	nodes, tier, assessed := r.nodes, r.tier, r.spans
	err := r.surveyCluster(ctx)
	lost := mergeSpans(r.spans, assessedSpan.needsRebuild)
	if r.nodes, r.tier, r.spans = nodes, tier, assessed; err == nil && !reflect.DeepEqual(lost, spans) {
		return errors.New("the lost ranges have changed while the archive was read")
	}
	return err
}

// listFenceHolders returns the storage nodes of which a majority must store the fence.
func (r *coordinator) listFenceHolders() ([]string, error) {
	answering, absent := r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true), r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, false)
	switch {
	case len(absent) > 0 && !r.nodes.hasStorageMajority() && (!r.AcceptsLoss || len(answering) == 0):
		return nil, fmt.Errorf("a majority of the storage nodes is required, and %d of %d do not answer: %s\n%s",
			len(absent), len(answering)+len(absent), absent, remedyIncompleteArchive)
	case !r.nodes.hasStorageData():
		return nil, errors.New("no storage node with data has contacted the metadata nodes. Start the storage nodes with their disks, and " +
			"check that all nodes have the same secret. If the metadata nodes have new addresses, add that of a storage node to --join")
	case !slices.ContainsFunc(answering, foundNode.hasStorageList):
		return nil, fmt.Errorf("there is no archive on %s: a cluster keeps one only after `rangestore upgrade finalize`. "+
			"Start the metadata nodes with their original data directories", answering)
	case !r.nodes.hasStorageMajority() && !r.AcceptsLoss:
		return nil, fmt.Errorf("a majority of the storage nodes is required, and only these have their disks: %s\n%s",
			r.nodes.selectStorageWithData(), remedyIncompleteArchive)
	case !r.nodes.hasStorageMajority():
		return r.nodes.selectStorageWithData().listAddresses(), nil
	default:
		return r.nodes.listStorageAddresses(), nil
	}
}

func (r *coordinator) makePreviewRequest(spans []keys.Span) *pb.PlanRequest {
	request := &pb.PlanRequest{StorageAddresses: r.nodes.listStorageAddresses()}
	for _, span := range spans {
		request.Spans = append(request.Spans, &pb.Mark{StartKey: span.Start, EndKey: span.End})
	}
	return request
}

func (r *coordinator) planRanges(ctx context.Context, request *pb.PlanRequest) (*pb.PlanResponse, error) {
	request.FailedSources = r.failedSources
	request.HasAbandonedHistory = slices.ContainsFunc(r.listLosses(), func(span assessedSpan) bool {
		return rebuild.HasAbandonedHistory(span.loss.Defects)
	})
	for address := range r.tier.stores {
		response, err := rebuild.PlanRanges.Call(ctx, r.Transport, address, request)
		if err != nil {
			return nil, fmt.Errorf("read the archive through %s: %w", address, err)
		}
		return response, nil
	}
	return nil, errNoMetadataNode
}

// planAcceptedRanges refuses a state that may be older than the newest archived one, unless the operator has accepted that.
func (r *coordinator) planAcceptedRanges(ctx context.Context, request *pb.PlanRequest) ([]*pb.RangePlan, error) {
	response, err := r.planRanges(ctx, request)
	if err != nil {
		return nil, err
	}
	var defects []string
	for _, plan := range response.Ranges {
		if isSystemPlan(plan) && plan.Source == nil {
			summary := fmt.Sprintf("no archive of the system range is readable on %s, and no replica of it remains",
				r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true))
			return nil, makeRefusal(summary, response.ListingFailures, "Start the nodes of both tiers with their original disks")
		}
		if len(plan.Defects) > 0 && !r.AcceptsLoss {
			defects = append(defects, fmt.Sprintf("keys from %v, archived until %s: %s", keys.RangeKey(plan.StartKey),
				FormatArchiveTime(convertArchiveTime(plan.ArchivedAtUs)), strings.Join(plan.Defects, "; ")))
		}
	}
	if len(defects) > 0 {
		return nil, makeRefusal(fmt.Sprintf("%d ranges may lose more than their last seconds of writes", len(defects)),
			slices.Concat(defects[:min(len(defects), maxListedDefectCount)], response.ListingFailures), remedyIncompleteArchive)
	}
	return response.Ranges, nil
}

func makeRefusal(summary string, details []string, remedy string) error {
	return refusalError{fmt.Errorf("%s\n%s", strings.Join(append([]string{summary}, details...), "\n  "), remedy)}
}

// selectCandidateStores omits the stores of decommissioned nodes, which the operator may remove at any time. It keeps the one
// at sourceAddress, and as many others as a range needs for its replica count.
func (r *coordinator) selectCandidateStores(stores []*pb.StoreInventory, sourceAddress string) []*pb.StoreInventory {
	var candidates, decommissioned []*pb.StoreInventory
	for _, store := range stores {
		address := store.Identity.Address
		if address != sourceAddress && slices.ContainsFunc(r.nodes, func(node foundNode) bool { return node.IsDecommissioned && node.Address == address }) {
			decommissioned = append(decommissioned, store)
		} else {
			candidates = append(candidates, store)
		}
	}
	missingCount := max(0, metadata.InitialReplicaCount-len(candidates))
	return append(candidates, decommissioned[:min(missingCount, len(decommissioned))]...)
}

// placeRange returns the request for plan. The node of a surviving source gets a replica, and so sends one copy less.
func (r *coordinator) placeRange(round *rebuild.Round, plan *pb.RangePlan, firstIndex int) *pb.RebuildRequest {
	stores := r.selectCandidateStores(round.Stores, plan.Source.GetAddress())
	identities := make([]*pb.StoreIdentity, len(stores))
	for index, store := range stores {
		if identities[index] = store.Identity; store.Identity.Address == plan.Source.GetAddress() {
			firstIndex = index
		}
	}
	var targets []*pb.StoreInventory
	for _, chosen := range metadata.ChooseStores(identities, firstIndex) {
		targets = append(targets, stores[slices.Index(identities, chosen)])
	}
	return round.MakeRebuildRequest(plan, targets)
}

// rebuildRanges builds the system range last, so that no controller works on a partial tier.
func (r *coordinator) rebuildRanges(ctx context.Context, round *rebuild.Round, plans []*pb.RangePlan) (err error) {
	// The rotation of placeRange then spreads the bytes evenly.
	slices.SortStableFunc(plans, func(left, right *pb.RangePlan) int { return cmp.Compare(right.Size, left.Size) })
	var requests, systemRequests []*pb.RebuildRequest
	var totalSize, finishedSize int64
	for index, plan := range plans {
		if totalSize += plan.Size; isSystemPlan(plan) {
			systemRequests = append(systemRequests, r.placeRange(round, plan, index))
		} else {
			requests = append(requests, r.placeRange(round, plan, index))
		}
	}
	results := make(chan rebuiltRange)
	rebuildRange := func(address string, request *pb.RebuildRequest) error {
		response, err := rebuild.RebuildRange.Call(ctx, r.Transport, address, request)
		results <- rebuiltRange{round.Epoch, request.Plan, response, err}
		return err
	}
	startRebuilds(round.Stores, requests, rebuildRange)
	r.reportProgress("Rebuilding %d ranges (%s) on %d metadata nodes.", len(plans), humanize.IBytes(uint64(totalSize)), len(round.Stores))
	for finishedCount, reportedAt := 0, time.Now(); finishedCount < len(plans); finishedCount++ {
		if finishedCount == len(requests) {
			for _, request := range systemRequests {
				if err == nil {
					request.Plan.NewestSample, err = round.ReadNewestSample(ctx, r.Transport)
				}
			}
			if err != nil {
				break
			}
			startRebuilds(round.Stores, systemRequests, rebuildRange)
		}
		result := <-results
		if result.err != nil {
			if err = fmt.Errorf("rebuild the keys from %v: %w", keys.RangeKey(result.plan.StartKey), result.err); errors.Is(err, object.NotFound) {
				r.failedSources = append(r.failedSources, result.plan.Source)
			}
			continue
		}
		r.rebuilt, finishedSize = append(r.rebuilt, result), finishedSize+result.plan.Size
		if err == nil && (time.Since(reportedAt) >= rebuildProgressInterval || finishedCount == 0 || finishedCount+1 == len(plans)) {
			reportedAt = time.Now()
			r.reportProgress("Rebuilt %d of %d ranges (%d%%).", finishedCount+1, len(plans), 100*(finishedSize+1)/(totalSize+1))
		}
	}
	return err
}
