// Package maintenance does the background work of the object ranges that a store leads: it reclaims
// garbage, executes lifecycle rules, expires request tokens and fences, backfills usage counters,
// requests the rounds of change feeds, and recalls delegations.
//
// Invariants:
//
//  1. The worker finds work in the leader's applied state, which may be stale, and changes records
//     only through commands that apply checks again.
//  2. Only chunks of a garbage record are deleted, after the grace period, and once a majority of the
//     range has confirmed the record. The record is removed only after every member has acknowledged.
//  3. A range without due work gets no proposal, so it stays quiescent.
//  4. No command carries an unreconciled time, which a rollback could date before the outage. Polls
//     continue meanwhile, because the reconciliation uses their reports.
package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	pollInterval = time.Second
	// noDueUptime means that only a new record can cause work.
	noDueUptime = math.MaxInt64
)

// errTimeUnreconciled ends a pass, which the next poll starts again.
var errTimeUnreconciled = errors.New("the recovered cluster time is not reconciled yet")

// errSpaceLow does the same for lifecycle rules, which may add delete markers.
var errSpaceLow = errors.New("a metadata disk of the range is full")

// RangeStore is the part of *replica.Store that the worker uses.
type RangeStore interface {
	GetIdentity() *pb.StoreIdentity
	ListReplicas() []*pb.RangeReport
	GetSpaceLevel(key keys.RangeKey) replica.SpaceLevel
	ReadLocal(key keys.RangeKey) (statemachine.View, error)
	Propose(key keys.RangeKey, command []byte, done func(result []byte, err error))
}

// ChunkDeleter deletes chunks. It returns nil only if every member of the volume has acknowledged.
type ChunkDeleter interface {
	DeleteChunks(ctx context.Context, volumeID uint64, chunks []*pb.ChunkID) error
}

// MajorityReader is *metadataclient.MajorityClient.
type MajorityReader interface {
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
}

// Cluster provides the cluster time and settings. Both are nil until the node is ready.
type Cluster interface {
	GetTime() *pb.CommandTime
	// GetReconciledTime is also nil until the time of a rebuilt system range is reconciled.
	GetReconciledTime() *pb.CommandTime
	GetSettings() *pb.Settings
	GetClusterVersion() clusterversion.Version
}

// Options are the dependencies of a Worker.
type Options struct {
	Store    RangeStore
	Majority MajorityReader
	Feeds    feedclient.Client
	Chunks   ChunkDeleter
	Volumes  RecallVolumes
	// GetKey returns the cluster key, or nil until the node has it.
	GetKey  func() *clusterkey.Key
	Cluster Cluster
	// Controller reports the progress of secondaries.
	Controller Controller
	Logger     *slog.Logger
	// OnLifecycleEffect may be nil. It must not block. With isUnknown, the effect was proposed and may or may not have happened.
	OnLifecycleEffect func(effect *pb.LifecycleEffect, isUnknown bool)
}

// job is one kind of pass over a range.
type job struct {
	name string
	// getWriteCount changes whenever the range gets a record that may need a pass.
	getWriteCount func(*pb.ObjectRangeState) uint64
	// getInterval is the shortest time between two passes over one range.
	getInterval func(*pb.Settings) time.Duration
	runPass     func(ctx context.Context, startKey keys.RangeKey) (passResult, error)
	// isStaggered spreads the first passes over the interval, since a restart gains many ranges at once.
	isStaggered bool
	// slots bounds the concurrent passes.
	slots chan struct{}
}

type passResult struct {
	// dueUptime is when the records that the pass has seen need the next one.
	dueUptime int64
	// pendingCount counts the garbage records that remain.
	pendingCount uint64
}

// task is the schedule of one job on one range.
type task struct {
	passResult
	// seenWriteCount and seenInterval are those of the job before the last successful pass.
	seenWriteCount uint64
	seenInterval   time.Duration
	hasPassed      bool
	isRunning      bool
	// The next pass starts no sooner than delayFraction of the interval after lastEnd, nor before notBefore.
	lastEnd, notBefore time.Time
	delayFraction      float64
}

// Indexes of Worker.jobs.
const (
	jobReclaim = iota
	jobLifecycle
	jobExpiry
	jobBackfill
	jobTraceExpiry
	jobOutbox
	jobFeedExpiry
	jobDelivery
	jobRecall
	jobCount
)

// Worker maintains the ranges that one store leads.
type Worker struct {
	options Options
	jobs    [jobCount]job
	backoff volumeBackoff
	backlog atomic.Uint64
	// recovered is nil unless the store leads a recovered range.
	recovered atomic.Pointer[pb.RecoveredRanges]
	passes    sync.WaitGroup
	rounds    feedclient.RoundReader
	// roundRequests has the IDs of the buckets with a request in flight.
	roundRequests     sync.Map
	roundRequestSlots chan struct{}
	feedWatch         feedWatch
	// checkpoints has the last feedCheckpoint of each primary bucket in which a lifecycle rule has been due.
	checkpoints sync.Map
	// recalls is keyed by delegation ID.
	recalls singleflight.Group
	// ranges is used only by Run.
	ranges map[uint64]*[jobCount]task
	// mutex guards the tasks.
	mutex sync.Mutex
}

// New returns a Worker that does nothing until Run.
func New(options Options) *Worker {
	w := &Worker{
		options: options, rounds: feedclient.RoundReader{Client: options.Feeds}, roundRequestSlots: make(chan struct{}, maxRoundRequestCount),
	}
	w.jobs = [jobCount]job{
		jobReclaim: w.makeReclaimJob(), jobLifecycle: w.makeLifecycleJob(), jobExpiry: w.makeExpiryJob(), jobBackfill: w.makeBackfillJob(),
		jobTraceExpiry: w.makeTraceExpiryJob(), jobOutbox: w.makeOutboxJob(), jobFeedExpiry: w.makeFeedExpiryJob(),
		jobDelivery: w.makeDeliveryJob(), jobRecall: w.makeRecallJob(),
	}
	return w
}

// GetReclaimBacklog returns the approximate count of garbage records in the ranges that the store
// leads, including those in their grace period.
func (w *Worker) GetReclaimBacklog() uint64 { return w.backlog.Load() }

// GetRecoveredRanges returns the read-only result of the last poll, or nil.
func (w *Worker) GetRecoveredRanges() *pb.RecoveredRanges { return w.recovered.Load() }

// Run works until ctx ends, and returns after every pass has stopped.
func (w *Worker) Run(ctx context.Context) {
	defer w.passes.Wait()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			w.pollRanges(ctx)
		}
	}
}

// pollRanges starts the due passes. It reads range states, but no records.
func (w *Worker) pollRanges(ctx context.Context) {
	now, settings := w.options.Cluster.GetTime(), w.options.Cluster.GetSettings()
	if now == nil || settings == nil {
		return
	}
	storeID := w.options.Store.GetIdentity().GetStoreId()
	ledRanges := make(map[uint64]*[jobCount]task, len(w.ranges))
	var backlog uint64
	var recovered *pb.RecoveredRanges
	for _, report := range w.options.Store.ListReplicas() {
		descriptor := report.Location.GetRange()
		startKey := keys.RangeKey(descriptor.GetStartKey())
		if report.Location.GetLeaderStoreId() != storeID || startKey.GetSpace() == keys.SpaceSystem {
			continue
		}
		if startKey.GetSpace() == keys.SpaceVolume {
			recovered = w.addVolumeRange(recovered, startKey)
			continue
		}
		var state *pb.ObjectRangeState
		if err := w.readRange(startKey, func(view statemachine.View) (err error) {
			state, err = objectstate.DecodeState(view.State)
			return err
		}); err != nil {
			w.logFailure(ctx, "poll", startKey, err)
			continue
		}
		recovered = addObjectRange(recovered, state.Recovery)
		tasks := w.ranges[descriptor.RangeId]
		if tasks == nil {
			tasks = w.newTasks()
		}
		ledRanges[descriptor.RangeId] = tasks

		w.mutex.Lock()
		for index := range w.jobs {
			j := &w.jobs[index]
			writeCount, interval := j.getWriteCount(state), j.getInterval(settings)
			if tasks[index].isDue(writeCount, now.UptimeUs, interval) {
				tasks[index].isRunning = true
				w.passes.Go(func() { w.runTask(ctx, j, &tasks[index], startKey, writeCount, interval) })
			}
		}
		if reclaim := &tasks[jobReclaim]; reclaim.hasPassed {
			backlog += reclaim.pendingCount + state.GarbageWriteCount - min(reclaim.seenWriteCount, state.GarbageWriteCount)
		} else {
			backlog += min(state.GarbageWriteCount, 1)
		}
		w.mutex.Unlock()
	}
	w.ranges = ledRanges
	w.backlog.Store(backlog)
	w.recovered.Store(recovered)
}

func (w *Worker) newTasks() *[jobCount]task {
	tasks := new([jobCount]task)
	for index := range tasks {
		tasks[index] = task{passResult: passResult{dueUptime: noDueUptime}, lastEnd: time.Now()}
		if w.jobs[index].isStaggered {
			tasks[index].delayFraction = rand.Float64()
		}
	}
	return tasks
}

func (t *task) isDue(writeCount uint64, uptime int64, interval time.Duration) bool {
	// Another interval means that the setting from which dueUptime was computed has changed.
	isDueUptimeStale := t.dueUptime != noDueUptime && interval != t.seenInterval
	if t.isRunning || writeCount == t.seenWriteCount && uptime < t.dueUptime && !isDueUptimeStale {
		return false
	}
	now := time.Now()
	return !now.Before(t.notBefore) && now.Sub(t.lastEnd) >= time.Duration(t.delayFraction*float64(interval))
}

func (w *Worker) runTask(ctx context.Context, j *job, t *task, startKey keys.RangeKey, writeCount uint64, interval time.Duration) {
	select {
	case j.slots <- struct{}{}:
	case <-ctx.Done():
		return
	}
	start := time.Now()
	result, err := j.runPass(ctx, startKey)
	<-j.slots

	w.mutex.Lock()
	defer w.mutex.Unlock()
	// However short the interval, a range spends at most half of the time in passes of one job.
	t.isRunning, t.notBefore = false, time.Now().Add(time.Since(start))
	if err != nil {
		w.logFailure(ctx, j.name, startKey, err)
		return
	}
	t.passResult, t.seenWriteCount, t.seenInterval, t.hasPassed = result, writeCount, interval, true
	t.lastEnd, t.delayFraction = time.Now(), 1
}

// logFailure ignores the errors of a lost leadership, a split, an unreconciled time, a full disk and a shutdown.
func (w *Worker) logFailure(ctx context.Context, jobName string, startKey keys.RangeKey, err error) {
	_, isRedirect := errors.AsType[*replica.RedirectError](err)
	if !isRedirect && !errors.Is(err, errTimeUnreconciled) && !errors.Is(err, errSpaceLow) && ctx.Err() == nil {
		w.options.Logger.Warn("range maintenance failed and will be retried", "job", jobName, "start_key", startKey.String(), "error", err)
	}
}
