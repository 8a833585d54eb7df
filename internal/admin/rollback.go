package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxListedKeyCount   = 1000
	rollbackConcurrency = 32
	// maxRollbackAttemptCount bounds the attempts on one page of keys that keep changing, or whose range is unavailable.
	maxRollbackAttemptCount = 10
	rollbackRetryDelay      = 500 * time.Millisecond
)

// RollbackOptions select what RollBackBucket changes.
type RollbackOptions struct {
	Bucket, Prefix string
	// Time is a reading of this host's clock, unless IsClusterTime is set.
	Time          time.Time
	IsClusterTime bool
	// PeriodNumber, unless 0, names the period of a cluster time.
	PeriodNumber int
	IsDryRun     bool
	// AcceptsIncompleteHistory allows a Time at which deleted versions have left no trace.
	AcceptsIncompleteHistory bool
	// AcceptsUncertainTime gives a key that changed at Time the last state that had certainly been committed.
	AcceptsUncertainTime bool
	// The callbacks are never called concurrently.
	OnProgress                func(Rollback)
	OnLostKey, OnUncertainKey func(key string)
}

// Rollback is the progress and the result of RollBackBucket.
type Rollback struct {
	ScannedKeyCount uint64 `json:"scanned_key_count"`
	// RestoredCount counts the new versions, and DeletedCount the new delete markers.
	RestoredCount uint64 `json:"restored_count"`
	DeletedCount  uint64 `json:"deleted_count"`
	// LostCount counts the keys that stay as they are because their version of that time has been deleted.
	LostCount uint64 `json:"lost_count"`
	// LostKeys holds at most 1,000 of them.
	LostKeys []string `json:"lost_keys"`
	// UncertainCount counts the keys that stay as they are because a change cannot be placed before or after that time.
	UncertainCount uint64 `json:"uncertain_count"`
	// UncertainKeys holds at most 1,000 of them.
	UncertainKeys []string `json:"uncertain_keys"`
}

type rollbackRun struct {
	*Client
	options  RollbackOptions
	bucketID uint64
	timeline *clustertime.Timeline
	// first and last are the bounds of options.Time.
	first, last *pb.TimePosition

	mutex  sync.Mutex
	result Rollback
}

// RollBackBucket gives each key the state that it had at a time. It skips the keys that have that state, so calling it again resumes.
func (c *Client) RollBackBucket(ctx context.Context, options RollbackOptions) (Rollback, error) {
	r := &rollbackRun{Client: c, options: options, result: Rollback{LostKeys: []string{}, UncertainKeys: []string{}}}
	spans, err := r.prepareSpans(ctx)
	if err == nil {
		err = visitSpans(ctx, spans, r.rollBackSpan)
	}
	slices.Sort(r.result.LostKeys)
	slices.Sort(r.result.UncertainKeys)
	return r.result, err
}

func visitSpans(ctx context.Context, spans []keys.Span, visit func(context.Context, keys.Span) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rollbackConcurrency)
	for _, span := range spans {
		group.Go(func() error { return visit(ctx, span) })
	}
	return group.Wait()
}

// prepareSpans divides the keys by range, and has each range check the request before any key changes.
func (r *rollbackRun) prepareSpans(ctx context.Context) ([]keys.Span, error) {
	if err := r.locateTime(ctx); err != nil {
		return nil, err
	}
	bucket, err := r.GetBucket(ctx, r.options.Bucket)
	if err != nil {
		return nil, err
	}
	createdAt := formatTime(time.UnixMicro(bucket.CreatedAtUs))
	switch order := r.timeline.CompareWithDate(r.first, bucket.CreatedAtUs, 0); {
	case order == clustertime.OrderBefore:
		return nil, fmt.Errorf("the time %s is before the creation of the bucket at %s", formatTime(r.options.Time), createdAt)
	case order == clustertime.OrderUnknown && !r.options.AcceptsIncompleteHistory:
		return nil, fmt.Errorf("the time %s may be before the creation of the bucket at %s, which has occurred twice: "+
			"choose a later time, or pass --accept-incomplete-history", formatTime(r.options.Time), createdAt)
	}
	if excess := r.timeline.GetAge(r.first) - object.RollbackWindow; excess > 0 {
		if err := r.refuseIncompleteHistory(time.UnixMicro(r.first.WallUs).Add(excess)); err != nil {
			return nil, err
		}
	}
	r.bucketID = bucket.Id
	start := keys.MakeObjectKey(bucket.Id, r.options.Prefix)
	spans, err := divideSpan(ctx, r.Metadata, keys.Span{Start: start, End: keys.GetPrefixEnd(start)})
	if err != nil {
		return nil, err
	}
	return spans, visitSpans(ctx, spans, func(ctx context.Context, span keys.Span) error {
		_, err := r.planPage(ctx, keys.Span{Start: span.Start, End: span.Start})
		return err
	})
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

// locateTime sets the timeline, and the bounds of the time of the rollback.
func (r *rollbackRun) locateTime(ctx context.Context) error {
	requestedAt := time.Now()
	status, err := GetStatus(ctx, r.Metadata)
	if err != nil {
		return err
	}
	receivedAt, wall := time.Now(), r.options.Time.UnixMicro()
	sample, age := status.Cluster.Time, status.Cluster.SampleAgeUs
	now := clustertime.ExtrapolateSample(sample, sample.UptimeUs+age)
	r.timeline = clustertime.NewTimeline(now)
	if r.options.IsClusterTime {
		r.first, err = r.timeline.LocateClusterTime(wall, r.options.PeriodNumber)
		r.last = r.first
	} else {
		minLead, maxLead := now.WallUs-receivedAt.UnixMicro(), now.WallUs-requestedAt.UnixMicro()
		if age == 0 {
			maxLead += clustertime.PeriodMargin.Microseconds()
		}
		// Only the part of the lead that the duration of the call cannot explain counts.
		r.first, r.last, err = r.timeline.LocateOperatorTime(wall, min(max(0, minLead), maxLead))
	}
	if refusal, ok := errors.AsType[*clustertime.UnmeasuredTimeError](err); ok {
		return fmt.Errorf("the time %s %s. Name a time that the cluster showed, such as a LastModified, with --cluster-time, "+
			"and add --period if several periods have it. The cluster time has run in these periods:\n%s",
			formatTime(r.options.Time), refusal.Cause, refusal.Periods)
	}
	if !r.options.IsClusterTime && r.first.WallUs > now.WallUs+time.Minute.Microseconds() {
		return fmt.Errorf("the time %s is after the cluster time %s", formatTime(r.options.Time), formatTime(status.ClusterTime))
	}
	return err
}

func (r *rollbackRun) refuseIncompleteHistory(start time.Time) error {
	if r.options.AcceptsIncompleteHistory {
		return nil
	}
	return fmt.Errorf("deleted versions are known only from %s, so a rollback to %s could choose an older version unnoticed: "+
		"choose a later time, or pass --accept-incomplete-history", formatTime(start), formatTime(r.options.Time))
}

func (r *rollbackRun) planPage(ctx context.Context, span keys.Span) (*pb.RollbackPlan, error) {
	request := &pb.PlanRollback{
		EndKey: span.End, TimeUs: r.options.Time.UnixMicro(), FirstPosition: r.first, LastPosition: r.last,
		AcceptsUncertainTime: r.options.AcceptsUncertainTime,
	}
	query := &pb.Query{Operation: &pb.Query_PlanRollback{PlanRollback: request}}
	result, err := r.Metadata.Query(admission.WithRollback(ctx), span.Start, query)
	if err != nil {
		return nil, err
	}
	plan := result.RollbackPlan
	// A range that began to keep traces has added a minute to the time of that.
	if r.timeline.CompareWithDate(r.first, plan.HistoryStartUs, time.Minute) != clustertime.OrderAfter {
		return plan, r.refuseIncompleteHistory(time.UnixMicro(plan.HistoryStartUs))
	}
	return plan, nil
}

func (r *rollbackRun) rollBackSpan(ctx context.Context, span keys.Span) error {
	for attemptCount := 1; bytes.Compare(span.Start, span.End) < 0; attemptCount++ {
		plan, err := r.planPage(ctx, span)
		if err == nil {
			err = r.executePlan(ctx, plan)
		}
		isTransient := errors.Is(err, object.Conflict) || errors.Is(err, object.SlowDown) || errors.Is(err, object.ServiceUnavailable)
		switch {
		case err == nil:
			span.Start, attemptCount = plan.NextKey, 0
		case !isTransient || attemptCount == maxRollbackAttemptCount || ctx.Err() != nil:
			return fmt.Errorf("roll back the keys from %s: %w", span.Start, err)
		case attemptCount > 1:
			time.Sleep(rollbackRetryDelay)
		}
	}
	return nil
}

// executePlan fails with Conflict if the page must be planned again.
func (r *rollbackRun) executePlan(ctx context.Context, plan *pb.RollbackPlan) error {
	outcome := &pb.RollbackOutcome{}
	if r.options.IsDryRun {
		for _, action := range plan.Actions {
			if action.SourceSequence == 0 {
				outcome.DeletedCount++
			} else {
				outcome.RestoredCount++
			}
		}
	} else if len(plan.Actions) > 0 {
		request := &pb.RollbackRequest{
			BucketId: r.bucketID, BucketName: r.options.Bucket, TimeUs: r.options.Time.UnixMicro(), Keys: &pb.RollBackKeys{Actions: plan.Actions},
		}
		response, err := r.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_RollBackKeys{RollBackKeys: request}})
		if err != nil {
			return err
		}
		outcome = response.Rollback
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.RestoredCount += uint64(outcome.RestoredCount)
	r.result.DeletedCount += uint64(outcome.DeletedCount)
	if skippedCount := len(plan.Actions) - int(outcome.RestoredCount+outcome.DeletedCount); skippedCount > 0 {
		return object.NewError(object.Conflict, "%d keys have changed during the rollback: stop the clients that write them", skippedCount)
	}
	r.result.ScannedKeyCount += uint64(plan.ScannedKeyCount)
	r.result.LostCount += uint64(len(plan.LostKeys))
	r.result.LostKeys = reportKeys(r.result.LostKeys, plan.LostKeys, r.options.OnLostKey)
	r.result.UncertainCount += uint64(len(plan.UncertainKeys))
	r.result.UncertainKeys = reportKeys(r.result.UncertainKeys, plan.UncertainKeys, r.options.OnUncertainKey)
	r.options.OnProgress(r.result)
	return nil
}

// reportKeys passes each of objectKeys to report, and appends them to listed up to maxListedKeyCount.
func reportKeys(listed []string, objectKeys [][]byte, report func(key string)) []string {
	for _, key := range objectKeys {
		if report(string(key)); len(listed) < maxListedKeyCount {
			listed = append(listed, string(key))
		}
	}
	return listed
}
