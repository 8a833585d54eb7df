package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	// Rounds begin minRoundInterval apart, or intervalPerRange for each range of the bucket if that is longer. A change waits for one
	// interval and one round, and must appear within 5 s.
	minRoundInterval = time.Second
	maxRoundInterval = 2 * time.Second
	intervalPerRange = 2 * time.Millisecond
	// failureLogInterval bounds the warnings of all buckets together.
	failureLogInterval = 10 * time.Second
)

// Ranges is the part of *metadataclient.Client that the collector uses.
type Ranges interface {
	Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error)
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	LookupRanges(key keys.RangeKey, limit int) []keys.Span
}

// Cluster is the part of *membership.Member that the collector uses.
type Cluster interface {
	GetReconciledTime() *pb.CommandTime
	GetSettings() *pb.Settings
	GetClusterVersion() clusterversion.Version
}

// Options are the dependencies of a Collector.
type Options struct {
	Ranges  Ranges
	Cluster Cluster
	// GetCommitTime is metadata.TimeSource.GetTime.
	GetCommitTime func() (stamp *pb.CommitTime, isValid bool)
	// AfterRound, if set, gets the last known control record, which may be nil. It must not block.
	AfterRound func(bucketID uint64, control *pb.FeedControl)
	Logger     *slog.Logger
}

// Collector runs the rounds that are requested from one node. Safety does not depend on its being the only one.
type Collector struct {
	Options
	client                    feedclient.Client
	changeCount, failureCount prometheus.Counter
	tasks                     *wakeup.TaskGroup[uint64]
	failureLog                rate.Sometimes
}

// NewCollector returns a Collector that accepts requests until Run returns.
func NewCollector(options Options) *Collector {
	c := &Collector{
		Options: options, client: feedclient.Client{Query: options.Ranges.Query}, failureLog: rate.Sometimes{Interval: failureLogInterval},
		changeCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_feed_changes_total", Help: "Changes that this node has appended to change feeds.",
		}),
		failureCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_feed_round_failures_total", Help: "Rounds of change feeds that this node could not finish.",
		}),
	}
	c.tasks = wakeup.NewTaskGroup(c.collectChanges)
	return c
}

// ListCounters returns the metrics of the collector.
func (c *Collector) ListCounters() []prometheus.Collector {
	return []prometheus.Collector{c.changeCount, c.failureCount}
}

// Run stops all rounds once ctx ends.
func (c *Collector) Run(ctx context.Context) { c.tasks.Run(ctx) }

// RequestRound schedules a round of the bucket of key. It does not block. A failed round is repeated only on another request.
func (c *Collector) RequestRound(key keys.RangeKey) {
	bucketID, _, _ := key.ParseObjectKey()
	c.tasks.RequestTask(bucketID)
}

// collectChanges reads each outbox once, and returns when the next round may begin.
func (c *Collector) collectChanges(ctx context.Context, bucketID uint64) {
	startedAt, r := time.Now(), c.newRound(bucketID)
	err := r.runAndReportRound(ctx)
	for err == nil && len(r.unreadSpans) > 0 {
		r = r.newContinuation()
		err = r.runAndReportRound(ctx)
	}
	switch {
	case err == nil && r.isTruncated:
		c.tasks.RequestTask(bucketID)
		return
	case err == nil, ctx.Err() != nil:
	case errors.Is(err, object.Conflict), errors.Is(err, object.FeedNotEnabled), errors.Is(err, object.NoSuchBucket):
		// A newer collector runs, or the feed has ended or has not reached every range.
	default:
		c.failureCount.Inc()
		c.failureLog.Do(func() {
			c.Logger.Warn("a round of a change feed failed and will be retried", "bucket_id", fmt.Sprintf("%016x", bucketID), "error", err)
		})
	}
	interval := min(max(minRoundInterval, intervalPerRange*time.Duration(len(r.spans))), maxRoundInterval)
	_ = clock.WaitForDuration(ctx, interval-time.Since(startedAt)) // The task group checks the context.
}

func (r *round) runAndReportRound(ctx context.Context) error {
	err := r.runRound(ctx)
	if r.AfterRound != nil {
		r.AfterRound(r.bucketID, r.control)
	}
	return err
}
