package sites

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	// A link with a backlog is blocked once it has fetched, scanned and applied nothing for stallTimeout.
	stallTimeout = time.Minute
	// A new controller counts from the oldest pending change, but gives its first attempt minStallDuration.
	minStallDuration   = 10 * time.Second
	stallCheckInterval = time.Second
)

// pullActivity counts the work that finishes no release.
type pullActivity struct {
	fetchCount, appliedPage atomic.Uint64
	// runningFetchCount includes those that wait for bandwidth.
	runningFetchCount atomic.Int64
}

// observedRanges notes the pages of a long release.
type observedRanges struct {
	site.Ranges
	activity *pullActivity
}

func (r observedRanges) Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	outcome, err := r.Ranges.Propose(ctx, key, command)
	if page := command.GetLink().GetApplyPage().GetPage(); err == nil && page > r.activity.appliedPage.Load() {
		r.activity.appliedPage.Store(page)
	}
	return outcome, err
}

// observeFetches counts the fetches of pages. A prefetch does not shorten the backlog.
func (p *pullActivity) observeFetches(startFetch site.FetchStarter) site.FetchStarter {
	return func(ctx context.Context, group *errgroup.Group, request *pb.FetchRequest) error {
		if request.Page == 0 {
			return startFetch(ctx, group, request)
		}
		var fetch errgroup.Group
		p.runningFetchCount.Add(1)
		if err := startFetch(ctx, &fetch, request); err != nil {
			p.runningFetchCount.Add(-1)
			return err
		}
		group.Go(func() error {
			defer p.runningFetchCount.Add(-1)
			err := fetch.Wait()
			if err == nil {
				p.fetchCount.Add(1)
			}
			return err
		})
		return nil
	}
}

// stallSample is what a secondary shows at one check.
type stallSample struct {
	finishCount, fetchCount, appliedPage uint64
	scan                                 *pb.PullCursor
	// lag is 0 without a pending change.
	lag                    time.Duration
	isScanning, isFetching bool
	// isWaiting means that the link is paused or unreachable, or that its scan waits for a slot.
	isWaiting bool
	// err is the last failure, which happened at failedAt.
	err      error
	failedAt time.Time
}

// stallDetector is the backstop for the causes of a block that no error names.
type stallDetector struct {
	previous  *stallSample
	startedAt time.Time
	// progressAt is the last time at which the link has made progress, or had none to make.
	progressAt time.Time
}

// observeSample returns the reason for which the link is blocked, or "".
func (d *stallDetector) observeSample(sample stallSample) string {
	now, previous := time.Now(), d.previous
	d.previous = &sample
	hasFailed := sample.err != nil && sample.failedAt.After(d.progressAt)
	switch {
	case previous == nil:
		d.startedAt, d.progressAt = now, now.Add(-sample.lag)
	case sample.isWaiting, sample.lag == 0 && !sample.isScanning, sample.isFetching && !hasFailed,
		sample.finishCount != previous.finishCount, sample.fetchCount != previous.fetchCount, sample.appliedPage != previous.appliedPage,
		!sample.scan.EqualVT(previous.scan):
		d.progressAt = now
	}
	duration := now.Sub(d.progressAt)
	if duration < stallTimeout || now.Sub(d.startedAt) < minStallDuration {
		return ""
	}
	cause := "it waits for a consistent cut of the primary's change feed; see `rangestore status` at both sites"
	if hasFailed {
		cause = describeError(sample.err)
	}
	return fmt.Sprintf("the secondary has fetched and applied nothing for %s: %s", duration.Truncate(time.Minute), cause)
}

// runStallChecks keeps the lag and the stall reason of a secondary current.
func (r *run) runStallChecks(ctx context.Context) {
	var detector stallDetector
	var emptyPage uint64
	for clock.WaitForDuration(ctx, stallCheckInterval) == nil {
		if !r.monitor.HasControl() {
			continue
		}
		emptyPage = r.monitor.ObserveBacklog(ctx, r.makeReplica(r.assignment), emptyPage)
		pull := r.monitor.GetStatus(getLatestWall(r.manager.GetTime()))
		sample := stallSample{
			finishCount: r.monitor.GetFinishCount(), fetchCount: r.pull.fetchCount.Load(), appliedPage: r.pull.appliedPage.Load(),
			scan: r.monitor.GetScanPositions(), lag: clock.ConvertMicroseconds(pull.LagUs), isScanning: pull.IsScanning,
			isFetching: r.pull.runningFetchCount.Load() > 0,
			isWaiting:  r.peer.GetIsPaused() || r.manager.getContact(r.getLink().Peer).isUnreachable() || r.scanSlot.IsWaiting(),
		}
		r.mutex.Lock()
		sample.err, sample.failedAt = r.failure.err, r.failure.last
		if reason := detector.observeSample(sample); ctx.Err() == nil {
			r.stallReason = reason
		}
		r.mutex.Unlock()
	}
}
