package controller

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	rangeRequestTimeout = 3 * time.Second
	// maxParallelRequests is high, because each unavailable range takes the whole timeout.
	maxParallelRequests = 512
)

// clusterInspection is what the volume ranges and the object ranges have answered.
type clusterInspection struct {
	// err names a range that has not answered.
	err error
	// epoch is the highest of any range.
	epoch, volumeEpoch uint64
	newestSample       *pb.TimeSample
	recoveredRanges    []recoveredRange
	buckets            map[uint64]*bucketCopies
}

type recoveredRange struct {
	span     keys.Span
	recovery *pb.RangeRecovery
}

func (i *clusterInspection) listRanges(isSelected func(*pb.RangeRecovery) bool) (selected []recoveredRange) {
	for _, recovered := range i.recoveredRanges {
		if isSelected(recovered.recovery) {
			selected = append(selected, recovered)
		}
	}
	return selected
}

func (t *term) inspectCluster() *clusterInspection {
	var mutex sync.Mutex
	inspection := &clusterInspection{buckets: map[uint64]*bucketCopies{}}
	span := keys.Span{Start: keys.SpaceVolume.GetSpan().Start, End: keys.SpaceObject.GetSpan().End}
	inspection.err = t.visitRanges(span, func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
		if remaining.Start.GetSpace() == keys.SpaceVolume {
			query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetRecoveryEpoch{GetRecoveryEpoch: &pb.Empty{}}}
			result, err := t.querySystem(ctx, remaining.Start, query)
			mutex.Lock()
			defer mutex.Unlock()
			inspection.volumeEpoch = max(inspection.volumeEpoch, result.GetRecoveryEpoch())
			return result.GetRangeEndKey(), err
		}
		page, err := t.inspectRange(ctx, remaining.Start, &pb.InspectRange{})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			inspection.addPage(keys.Span{Start: remaining.Start, End: page.NextKey}, page)
		}
		return page.GetNextKey(), err
	})
	inspection.epoch = max(inspection.epoch, inspection.volumeEpoch)
	return inspection
}

func (t *term) inspectRange(ctx context.Context, key keys.RangeKey, request *pb.InspectRange) (*pb.RangeInspection, error) {
	result, err := t.queryObject(ctx, key, &pb.Query{Operation: &pb.Query_InspectRange{InspectRange: request}})
	return result.GetInspection(), err
}

func (i *clusterInspection) addPage(span keys.Span, page *pb.RangeInspection) {
	if page.Recovery != nil {
		i.epoch, i.recoveredRanges = max(i.epoch, page.Recovery.Epoch), append(i.recoveredRanges, recoveredRange{span, page.Recovery})
	}
	if page.Sample.GetUptimeUs() > i.newestSample.GetUptimeUs() {
		i.newestSample = page.Sample
	}
	for _, copied := range page.Copies {
		if i.buckets[copied.BucketId] == nil {
			i.buckets[copied.BucketId] = &bucketCopies{}
		}
		i.buckets[copied.BucketId].addCopy(span, copied.Config)
	}
}

// rangeVisitor sends one request for remaining.Start, and returns the end of the keys that the request has covered.
type rangeVisitor func(ctx context.Context, remaining keys.Span) (nextKey keys.RangeKey, err error)

// visitRanges covers span in parallel. After an error it still visits the other ranges.
func (t *term) visitRanges(span keys.Span, visit rangeVisitor) error {
	var group errgroup.Group
	group.SetLimit(maxParallelRequests)
	for _, piece := range t.directory.splitSpan(span) {
		group.Go(func() error { return t.visitRangesInOrder(piece, visit) })
	}
	return group.Wait()
}

func (t *term) visitRangesInOrder(span keys.Span, visit rangeVisitor) error {
	for bytes.Compare(span.Start, span.End) < 0 {
		ctx, cancel := context.WithTimeout(t.ctx, rangeRequestTimeout)
		nextKey, err := visit(ctx, span)
		if cancel(); err != nil {
			return fmt.Errorf("the range of key %v does not answer: %w", span.Start, err)
		}
		span.Start = nextKey
	}
	return nil
}

// proposeToRanges reaches both sides of a range that has split since the inspection.
func (t *term) proposeToRanges(ranges []recoveredRange, makeCommand func(epoch uint64) *pb.Command) error {
	var group errgroup.Group
	group.SetLimit(maxParallelRequests)
	for _, target := range ranges {
		group.Go(func() error {
			return t.visitRangesInOrder(target.span, func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
				command := makeCommand(target.recovery.Epoch)
				command.Time, command.RequiredVersion = t.getTime(t.confirmed.Load().sample), clusterversion.Third
				outcome, err := t.proposeObject(ctx, remaining.Start, command)
				return outcome.GetRangeEndKey(), err
			})
		})
	}
	return group.Wait()
}
