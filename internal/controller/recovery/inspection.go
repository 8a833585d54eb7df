package recovery

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

// clusterInspection is what the volume ranges and the object ranges have answered.
type clusterInspection struct {
	// err names a range that has not answered.
	err error
	// epoch is the highest of any range.
	epoch, volumeEpoch uint64
	newestSample       *pb.TimeSample
	// formatVersion is the highest of any object range.
	formatVersion clusterversion.Version
	// quarantineEndUptime is the highest of any object range.
	quarantineEndUptime int64
	// ranges are the pages of the object ranges in key order.
	ranges  []inspectedRange
	buckets map[uint64]*buckets.Copies
}

type inspectedRange struct {
	span keys.Span
	// recovery may be nil.
	recovery      *pb.RangeRecovery
	hasQuarantine bool
	// isContinued means that the page is full, so the next one is taken to be of the same range.
	isContinued bool
	// usageEpoch is nil if the leader has not reported it.
	usageEpoch *uint64
}

func countRanges(pages []inspectedRange) (rangeCount uint64) {
	for _, page := range pages {
		if !page.isContinued {
			rangeCount++
		}
	}
	return rangeCount
}

func isWithinBucket(boundary keys.RangeKey) bool {
	_, objectKey, _ := boundary.ParseObjectKey()
	return len(objectKey) > 0
}

func (i *clusterInspection) listRanges(isSelected func(*pb.RangeRecovery) bool) (selected []inspectedRange) {
	for _, inspected := range i.ranges {
		if isSelected(inspected.recovery) {
			selected = append(selected, inspected)
		}
	}
	return selected
}

// listRecountedRanges returns each run of ranges that is connected by divided buckets and includes an unreconciled range. A split
// leaves the usage of the divided bucket on its left side, so the terms add up only if both sides have the same split.
// It also returns a run of which only a part has recounted, as an earlier release can have left it.
func (i *clusterInspection) listRecountedRanges() (selected []inspectedRange) {
	firstIndex, isAffected := 0, false
	for index, inspected := range i.ranges {
		first := i.ranges[firstIndex].usageEpoch
		isAffected = isAffected || inspected.recovery.GetIsUnreconciled() || first != nil && inspected.usageEpoch != nil && *first != *inspected.usageEpoch
		if inspected.isContinued || isWithinBucket(inspected.span.End) {
			continue
		}
		if run := i.ranges[firstIndex : index+1]; isAffected && countRanges(run) > 1 {
			selected = append(selected, run...)
		}
		firstIndex, isAffected = index+1, false
	}
	return selected
}

func (r *Reconciler) inspectCluster() *clusterInspection {
	var mutex sync.Mutex
	inspection := &clusterInspection{buckets: map[uint64]*buckets.Copies{}}
	span := keys.Span{Start: keys.SpaceVolume.GetSpan().Start, End: keys.SpaceObject.GetSpan().End}
	inspection.err = r.visitor.VisitRanges(span, func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
		if remaining.Start.GetSpace() == keys.SpaceVolume {
			query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetRecoveryEpoch{GetRecoveryEpoch: &pb.Empty{}}}
			result, err := r.querySystem(ctx, remaining.Start, query)
			mutex.Lock()
			defer mutex.Unlock()
			inspection.volumeEpoch = max(inspection.volumeEpoch, result.GetRecoveryEpoch())
			return result.GetRangeEndKey(), err
		}
		page, err := r.visitor.InspectRange(ctx, remaining.Start, &pb.InspectRange{})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			inspection.addPage(keys.Span{Start: remaining.Start, End: page.NextKey}, page)
		}
		return page.GetNextKey(), err
	})
	inspection.epoch = max(inspection.epoch, inspection.volumeEpoch)
	slices.SortFunc(inspection.ranges, func(left, right inspectedRange) int { return bytes.Compare(left.span.Start, right.span.Start) })
	return inspection
}

func (i *clusterInspection) addPage(span keys.Span, page *pb.RangeInspection) {
	hasQuarantine := page.QuarantineEndUptimeUs != 0 || page.Recovery != nil && !page.Recovery.IsQuarantineEnded
	isContinued := len(page.Copies) == objectstate.MaxInspectedBucketCount && !isWithinBucket(span.End)
	inspected := inspectedRange{span, page.Recovery, hasQuarantine, isContinued, page.UsageEpoch}
	i.epoch, i.ranges = max(i.epoch, page.Recovery.GetEpoch()), append(i.ranges, inspected)
	i.quarantineEndUptime = max(i.quarantineEndUptime, page.QuarantineEndUptimeUs)
	i.formatVersion = max(i.formatVersion, page.FormatVersion)
	if page.Sample.GetUptimeUs() > i.newestSample.GetUptimeUs() {
		i.newestSample = page.Sample
	}
	for _, copied := range page.Copies {
		if i.buckets[copied.BucketId] == nil {
			i.buckets[copied.BucketId] = &buckets.Copies{}
		}
		i.buckets[copied.BucketId].AddCopy(span, copied.Config)
	}
}

// proposeToRanges reaches both sides of a range that has split since the inspection.
func (r *Reconciler) proposeToRanges(ranges []inspectedRange, makeCommand func(*pb.RangeRecovery) *pb.Command) error {
	var group errgroup.Group
	group.SetLimit(directory.MaxParallelRequests)
	for _, target := range ranges {
		group.Go(func() error {
			return r.visitor.VisitRangesInOrder(target.span, func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
				command := makeCommand(target.recovery)
				command.Time = r.timeline.GetCommandTime()
				outcome, err := r.proposeObject(ctx, remaining.Start, command)
				return outcome.GetRangeEndKey(), err
			})
		})
	}
	return group.Wait()
}
