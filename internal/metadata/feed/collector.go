package feed

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// Rounds begin minRoundInterval apart, or intervalPerRange for each range of the bucket if that is longer.
	minRoundInterval = time.Second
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
}

// Options are the dependencies of a Collector.
type Options struct {
	Ranges  Ranges
	Cluster Cluster
	// GetCommitTime is metadata.TimeSource.GetTime.
	GetCommitTime func() (stamp *pb.CommitTime, isValid bool)
	Logger        *slog.Logger
}

// Collector runs the rounds that are requested from one node. Safety does not depend on its being the only one.
type Collector struct {
	Options
	client                    feedclient.Client
	changeCount, failureCount prometheus.Counter
	ctx                       context.Context
	stop                      context.CancelFunc
	tasks                     sync.WaitGroup

	mutex sync.Mutex
	// isRequested has an entry exactly while a task runs the rounds of that bucket.
	isRequested     map[uint64]bool
	failureLoggedAt time.Time
}

// NewCollector returns a Collector that accepts requests until Run returns.
func NewCollector(options Options) *Collector {
	c := &Collector{
		Options: options, client: feedclient.Client{Query: options.Ranges.Query}, isRequested: map[uint64]bool{},
		changeCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_feed_changes_total", Help: "Changes that this node has appended to change feeds.",
		}),
		failureCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_feed_round_failures_total", Help: "Rounds of change feeds that this node could not finish.",
		}),
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c
}

// ListCounters returns the metrics of the collector.
func (c *Collector) ListCounters() []prometheus.Collector {
	return []prometheus.Collector{c.changeCount, c.failureCount}
}

// Run stops all rounds once ctx ends.
func (c *Collector) Run(ctx context.Context) {
	<-ctx.Done()
	c.mutex.Lock()
	c.stop()
	c.mutex.Unlock()
	c.tasks.Wait()
}

// RequestRound schedules a round of the bucket of key. It does not block. A failed round is repeated only on another request.
func (c *Collector) RequestRound(key keys.RangeKey) {
	bucketID, _, _ := key.ParseObjectKey()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	if _, isRunning := c.isRequested[bucketID]; !isRunning {
		c.tasks.Go(func() { c.runRounds(bucketID) })
	}
	c.isRequested[bucketID] = true
}

// takeRequest reports whether a round is due. If not, the bucket's task must end.
func (c *Collector) takeRequest(bucketID uint64, hasBacklog bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil || !c.isRequested[bucketID] && !hasBacklog {
		delete(c.isRequested, bucketID)
		return false
	}
	c.isRequested[bucketID] = false
	return true
}

func (c *Collector) runRounds(bucketID uint64) {
	for hasBacklog := false; c.takeRequest(bucketID, hasBacklog); {
		startedAt, r := time.Now(), c.newRound(bucketID)
		err := r.runRound(c.ctx)
		if err != nil {
			c.recordFailure(bucketID, err)
		}
		if hasBacklog = err == nil && r.isTruncated; !hasBacklog {
			interval := max(minRoundInterval, intervalPerRange*time.Duration(len(r.spans)))
			_ = clock.WaitForDuration(c.ctx, interval-time.Since(startedAt)) // takeRequest checks the context.
		}
	}
}

// recordFailure ignores the errors of a shutdown, of a newer collector, and of a feed that has ended or not reached every range.
func (c *Collector) recordFailure(bucketID uint64, err error) {
	if c.ctx.Err() != nil || errors.Is(err, object.Conflict) || errors.Is(err, object.FeedNotEnabled) || errors.Is(err, object.NoSuchBucket) {
		return
	}
	c.failureCount.Inc()
	c.mutex.Lock()
	isDue := time.Since(c.failureLoggedAt) >= failureLogInterval
	if isDue {
		c.failureLoggedAt = time.Now()
	}
	c.mutex.Unlock()
	if isDue {
		c.Logger.Warn("a round of a change feed failed and will be retried", "key", keys.MakeObjectKey(bucketID, "").String(), "error", err)
	}
}
