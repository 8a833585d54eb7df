package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	writeTimeout = 30 * time.Second
	// confirmationTimeout bounds the delay of a round by a range that has just lost its quorum.
	confirmationTimeout = time.Second
	retryDelay          = 500 * time.Millisecond
	// takeoverDelay bounds, for as long, the lag that a newly led range inherits, which its checkpoint overstates until the first tail.
	takeoverDelay = 3 * time.Second
)

// RangeStore is the part of *replica.Store that the writer uses.
type RangeStore interface {
	ListArchiveStates() []*replica.ArchiveState
	ConfirmLeadership(ctx context.Context, ranges []*pb.RangeDescriptor) map[uint64]bool
	GetArchiveState(key keys.RangeKey) (*replica.ArchiveState, error)
	ReadSegment(start *pb.ArchiveCursor, lastIndex uint64, maxSize int, buffer []byte) (*pb.ArchiveSegment, *pb.ArchiveCursor, error)
	ExportSnapshot(rangeID uint64, write func(base *pb.ArchiveBase, records []byte) error) (*pb.ArchiveBase, error)
	ProposeCheckpoint(rangeID, term uint64, checkpoint *pb.ArchiveCheckpoint)
}

// Cluster provides the cluster time, which is nil until the node is ready, and the cluster version, which is 0 until then.
type Cluster interface {
	GetTime() *pb.CommandTime
	GetClusterVersion() clusterversion.Version
}

// Options are the dependencies of a Writer.
type Options struct {
	Store   RangeStore
	Blobs   archivestore.Store
	Cluster Cluster
	// Requests has a capacity of 1, and is also replica.Options.CheckpointRequests.
	Requests chan struct{}
	// SendAudit calls HandleAudit on the leader of the system range.
	SendAudit func(context.Context, *pb.ArchiveAuditRequest) (*pb.ArchiveAuditResponse, error)
	Logger    *slog.Logger
	// GetSettings may be nil, or return nil.
	GetSettings func() *pb.Settings
}

// limits shape the archive. Sizes are in bytes. Tests lower them.
type limits struct {
	// segmentSize bounds the uncompressed steps of a segment, a tail and a piece. A range writes a log at half of it.
	segmentSize int
	// tailWindowSize is how much a store writes to tails until a range must have copied its steps to a log.
	tailWindowSize int64
	// minReusedSize is the size from which a log reuses the compressed steps of a tail.
	minReusedSize int
	// minRenewalSize is the size of the logs below which a range keeps its base.
	minRenewalSize int64
	// minRenewalInterval separates two bases of a range.
	minRenewalInterval time.Duration
}

// Writer archives the ranges that one store leads. If that includes the system range, it also collects the whole archive.
type Writer struct {
	Options
	limits limits
	codec  *Codec
	id     uint64
	jobs   []*job
	// archivedProgresses has the last restorable progress of the ranges of the last round, by range ID.
	archivedProgresses atomic.Pointer[map[uint64]uint64]

	// mutex guards the remaining fields and the trackedRanges.
	mutex  sync.Mutex
	ranges map[uint64]*trackedRange
	// tailCount and tailSize are totals since the start.
	tailCount uint64
	tailSize  int64
	// progressed is closed and replaced whenever more may have been archived.
	progressed chan struct{}
	// failure is the error of the last write.
	failure error
	// pendingAudits wait for the next listing.
	pendingAudits []pendingAudit
}

// job is background work on one range at a time.
type job struct {
	workerCount int
	wakeup      chan struct{}
	// selectRange runs under the writer's mutex. It returns the range that is due first, or nil, and marks it as busy.
	selectRange  func() *trackedRange
	processRange func(*trackedRange) error
}

// NewWriter returns a Writer that does nothing until Run.
func NewWriter(options Options) *Writer {
	return newWriter(options,
		limits{segmentSize: 4 << 20, tailWindowSize: 64 << 20, minReusedSize: 32 << 10,
			minRenewalSize: 64 << 10, minRenewalInterval: time.Minute})
}

func newWriter(options Options, limits limits) *Writer {
	w := &Writer{Options: options, codec: NewCodec(), id: object.NewRandomID(), ranges: map[uint64]*trackedRange{},
		limits: limits, progressed: make(chan struct{})}
	w.archivedProgresses.Store(&map[uint64]uint64{})
	w.jobs = []*job{w.makeLogJob(), w.makeFirstBaseJob(), w.makeRenewalJob()}
	for _, j := range w.jobs {
		j.wakeup = make(chan struct{}, 1)
	}
	return w
}

// Run works until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for _, j := range w.jobs {
		for range j.workerCount {
			workers.Go(func() { w.runJob(ctx, j) })
		}
	}
	workers.Go(func() { w.runMaintenance(ctx) })
	workers.Go(func() { w.runAudits(ctx) })
	w.runTailRounds(ctx)
	workers.Wait()
}

func (w *Writer) runJob(ctx context.Context, j *job) {
	for ctx.Err() == nil {
		w.mutex.Lock()
		r := j.selectRange()
		w.mutex.Unlock()
		if r == nil {
			select {
			case <-j.wakeup:
			case <-ctx.Done():
			}
			continue
		}
		wakeup.NotifyWaiter(j.wakeup)
		if err := j.processRange(r); err != nil {
			w.handleRangeError(r, err)
			_ = clock.WaitForDuration(r.ctx, retryDelay)
		}
	}
}

// notifyProgress requires the mutex.
func (w *Writer) notifyProgress() {
	close(w.progressed)
	w.progressed = make(chan struct{})
	for _, j := range w.jobs {
		wakeup.NotifyWaiter(j.wakeup)
	}
}

func (w *Writer) getTime() *pb.ArchiveTime {
	now := w.Cluster.GetTime()
	return &pb.ArchiveTime{WallUs: now.GetWallUs(), UptimeUs: now.GetUptimeUs(), UnverifiedOffsetUs: now.GetUnverifiedOffsetUs()}
}

// confirmLeadership returns the ranges whose later states may have the time of an earlier call of getTime, by ID.
func (w *Writer) confirmLeadership(ctx context.Context, ranges ...*pb.RangeDescriptor) map[uint64]bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return w.Store.ConfirmLeadership(ctx, ranges)
}

func (w *Writer) writeMessage(ctx context.Context, name Name, message interface{ MarshalVT() ([]byte, error) }) error {
	data, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return w.writeBlob(ctx, name, data)
}

func (w *Writer) writeBlob(ctx context.Context, name Name, data []byte) error {
	writeContext, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := w.Blobs.WriteBlob(writeContext, name.String(), data)
	if ctx.Err() != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && w.failure == nil {
		w.Logger.Warn("the metadata archive cannot be written yet", "blob", name.String(), "error", err)
	}
	w.failure = err
	return err
}

func (w *Writer) handleRangeError(r *trackedRange, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if r.failedAt = time.Now(); errors.Is(err, replica.ErrLogGap) && r.ctx.Err() == nil {
		w.Logger.Warn("the archive of a range needs a new base", "range", fmt.Sprintf("%016x", r.id), "error", err)
		r.cancel()
		r.gapIndex = r.state.Applied.Index
		wakeup.NotifyWaiter(w.Requests)
	}
}

// GetStatus describes the ranges that the store leads. It returns nil until the node has a configuration.
func (w *Writer) GetStatus() *pb.ArchiveStatus {
	if w.Cluster.GetClusterVersion() == 0 {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	status, now := &pb.ArchiveStatus{RangeCount: uint64(len(w.ranges))}, time.Now()
	for _, r := range w.ranges {
		isNew := now.Sub(r.trackedAt) < takeoverDelay
		lag := now.Sub(r.archivedAt)
		if isNew && w.failure == nil {
			lag = min(lag, now.Sub(r.trackedAt)+takeoverDelay)
		}
		status.LagUs = max(status.LagUs, lag.Microseconds())
		if !r.isRestorable() && (!isNew || r.checkpoint.GetParentRangeId() == 0) {
			status.IncompleteRangeCount++
		}
	}
	if w.failure != nil {
		status.Error = w.failure.Error()
	}
	return status
}

// GetArchivedProgress returns a progress that the archive restores for a range that the store leads, or 0. It takes no lock.
func (w *Writer) GetArchivedProgress(rangeID uint64) uint64 {
	return (*w.archivedProgresses.Load())[rangeID]
}

// WaitUntilArchived returns once the archive restores everything that the range has applied so far, for all keys of descriptor.
func (w *Writer) WaitUntilArchived(ctx context.Context, descriptor *pb.RangeDescriptor) error {
	state, err := w.Store.GetArchiveState(descriptor.StartKey)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(state.Range.EndKey, descriptor.EndKey):
		return &replica.RedirectError{}
	}
	for isRequested := false; ; isRequested = true {
		w.mutex.Lock()
		r, progressed := w.ranges[state.Range.RangeId], w.progressed
		isArchived := r != nil && r.state.Term == state.Term && r.hasArchived(state.Applied)
		w.mutex.Unlock()
		if isArchived {
			return nil
		}
		if !isRequested {
			wakeup.NotifyWaiter(w.Requests)
		}
		select {
		case <-progressed:
		case <-ctx.Done():
			return object.NewError(object.ServiceUnavailable, "range %x has not archived progress %d yet",
				state.Range.RangeId, state.Applied.Position.Progress)
		}
	}
}
