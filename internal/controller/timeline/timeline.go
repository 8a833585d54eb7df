package timeline

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	sampleInterval = time.Second
	// A new term holds back requests while it waits for reports: at most reportTimeout, or LongReportTimeout
	// if it would otherwise step the time by more than maxUncheckedGap or from a minority of the clocks.
	reportTimeout = 2 * time.Second
	// LongReportTimeout is the longest wait of a new term for clock reports.
	LongReportTimeout = 6 * time.Second
	maxUncheckedGap   = time.Minute
	// maxConfirmationError is how far the time that an operator states may be from the voters' clocks.
	maxConfirmationError = time.Minute
)

var errSuspended = errors.New("the system was suspended, and the monotonic clock has not counted that time")

// Term is the part of *term.Term that this package uses.
type Term interface {
	Cancel(cause error)
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetID() uint64
	GetSettings() *pb.Settings
	GetState() *term.State
	GetStoreID() uint64
	IsSampled() bool
	IsTimeUnreconciled() bool
	LocateSystemRange() *pb.RangeLocation
	LogAudit(message string, attributes ...any)
	MarkSampled()
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	SleepFor(duration time.Duration) bool
}

// Options holds the dependencies of a Timeline.
type Options struct {
	Term         Term
	Clock        clock.Clock
	Logger       *slog.Logger
	ListStatuses func() []*pb.NodeStatus
	// ExchangeDates is lease.Renewer.ExchangeDates.
	ExchangeDates func(context.Context, *pb.DateLedger) (*pb.DateLedger, error)
	// BaseUptimeUs is the uptime that was committed when the term began.
	BaseUptimeUs int64
}

// Timeline is the cluster time as one term commits it.
type Timeline struct {
	term          Term
	clock         clock.Clock
	logger        *slog.Logger
	listStatuses  func() []*pb.NodeStatus
	exchangeDates func(context.Context, *pb.DateLedger) (*pb.DateLedger, error)

	uptime    uptimeSource
	reports   clockReports
	watermark writeWatermark
	// readingArrived wakes the sampler while it waits for the voters' clocks.
	readingArrived chan struct{}
	// isConfirming is set during ConfirmClock.
	isConfirming atomic.Bool
	// announcedDates, unless nil, are those of the confirmation in progress.
	announcedDates atomic.Pointer[[]*pb.DateInterval]
	// mutex is held from the computation of a sample until it is committed, and guards the fields below.
	mutex  sync.Mutex
	latest *pb.TimeSample
	// isSkewed is set while the voters' clocks differ from the cluster time.
	isSkewed bool
}

// New returns the Timeline of one term.
func New(options Options) *Timeline {
	return &Timeline{
		term:           options.Term,
		clock:          options.Clock,
		logger:         options.Logger,
		listStatuses:   options.ListStatuses,
		exchangeDates:  options.ExchangeDates,
		uptime:         uptimeSource{base: options.BaseUptimeUs, origin: clock.TakeReading(options.Clock)},
		readingArrived: make(chan struct{}, 1),
	}
}

// uptimeSource computes a term's uptime. base was committed before the raw monotonic reading origin was
// taken, and no earlier term can commit anything after base. So no interval is counted twice, and
// no later term's uptime ever exceeds what this source would give at the same moment.
type uptimeSource struct {
	base   int64
	origin clock.Reading
}

// GetUptime returns the current uptime in microseconds.
func (t *Timeline) GetUptime() int64 {
	return t.uptime.base + (t.clock.GetRawMonotonic() - t.uptime.origin.Raw).Microseconds()
}

// GetTime returns a committed sample with the uptime that has passed since, rounded up.
func (t *Timeline) GetTime(sample *pb.TimeSample) *pb.CommandTime {
	return clock.MakeCommandTime(sample, t.GetUptime()+1-sample.GetUptimeUs())
}

// GetCommandTime returns the time for a command that is proposed now.
func (t *Timeline) GetCommandTime() *pb.CommandTime { return t.GetTime(t.term.GetState().Sample) }

// ObserveCluster advances the settled uptime. It takes nodes and topology as they were at or after the monotonic time now.
func (t *Timeline) ObserveCluster(nodes []*pb.NodeStatus, topology *rangeplanner.Topology, now time.Duration) {
	t.watermark.observeCluster(nodes, topology, now)
}

// CheckContinuity ends the term after a system suspend, so that the next one treats it as a stop.
func (t *Timeline) CheckContinuity() error {
	if t.uptime.origin.WasSuspended(t.clock) {
		t.term.Cancel(errSuspended)
		return errSuspended
	}
	return nil
}

// RecordClockReport reports whether the node must repeat its heartbeat at once. One that does not
// name this controller may have been retried for seconds, and the first sample needs fresh readings.
func (t *Timeline) RecordClockReport(heartbeat *pb.Heartbeat) (needsRepeat bool) {
	isSampled := t.term.IsSampled()
	if !isSampled && heartbeat.ControllerId != t.term.GetID() {
		return true
	}
	t.reports.addReport(heartbeat, t.GetUptime(), isSampled)
	wakeup.NotifyWaiter(t.readingArrived)
	return false
}

// Run commits a time sample every second, until the term ends.
func (t *Timeline) Run() {
	for t.term.GetContext().Err() == nil && !t.commitFirstSample() {
		select {
		case <-t.readingArrived:
			// At 1,000 nodes, one attempt per heartbeat would cost quadratic time.
			t.term.SleepFor(term.MinReadInterval)
		case <-time.After(100 * time.Millisecond):
		case <-t.term.GetContext().Done():
		}
	}
	for t.term.SleepFor(sampleInterval) && t.CheckContinuity() == nil {
		t.commitNextSample()
	}
}

// commitSample requires the timeline's mutex. The system range ignores a sample that adds no uptime.
func (t *Timeline) commitSample(sample *pb.TimeSample) error {
	if t.term.GetClusterVersion() >= clusterversion.Version5 {
		clustertime.StartLedger(sample)
	}
	sample.AnnouncedDates = nil // The previous release has committed its announcements.
	command := &pb.SystemCommand{
		RequiredVersion: clustertime.GetRequiredVersion(sample), Operation: &pb.SystemCommand_PutSample{PutSample: sample},
	}
	result, err := t.term.ProposeCommand(command)
	if err != nil {
		return err
	}
	if t.latest = result.State.Sample; !sample.EqualVT(result.State.Sample) {
		return object.NewError(object.ServiceUnavailable, "a time sample at uptime %d µs is committed already", sample.UptimeUs)
	}
	return nil
}

func (t *Timeline) commitFirstSample() (isCommitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stored := t.term.GetState().Sample
	sample, isAfterStop := t.chooseFirstSample(stored)
	if sample == nil || t.checkInheritedTime(sample, stored) != nil || t.commitSample(sample) != nil {
		return false
	}
	offset := clock.ConvertMicroseconds(sample.UnverifiedOffsetUs)
	logger := t.logger.With("wall", FormatWall(sample.WallUs), "unverified_offset", offset.String())
	if isAfterStop {
		logger.Info("cluster time resumed from the wall clocks")
	}
	if clustertime.IsOffsetReported(sample) {
		logger.Warn("new locks are lengthened by the unverified offset: check the clocks, and run `rangestore clock confirm`")
	}
	t.term.MarkSampled()
	return true
}

// checkInheritedTime bounds the verified time once after an upgrade. Format 1 followed the wall clocks, so its verified time
// starts at the earliest creation date. The second release took it over without a trace, so only its uptime counts beyond that.
func (t *Timeline) checkInheritedTime(sample, stored *pb.TimeSample) error {
	if sample.Epoch >= clustertime.FirstBoundedEpoch {
		return nil
	}
	return t.term.ReadView(func(view statemachine.View) error {
		latestVerifiedWall, err := systemstate.ReadEarliestCreation(view, sample.WallUs)
		if stored.Epoch != 0 {
			latestVerifiedWall += sample.UptimeUs
		}
		clustertime.BoundInheritedTime(sample, latestVerifiedWall)
		return err
	})
}

// chooseFirstSample returns nil while it waits for more reports. stored is nil in a new cluster.
func (t *Timeline) chooseFirstSample(stored *pb.TimeSample) (sample *pb.TimeSample, isAfterStop bool) {
	uptime := t.GetUptime()
	waited := clock.ConvertMicroseconds(uptime - t.uptime.base)
	sample = clustertime.MakeInitialSample(t.clock.GetWall().UnixMicro(), uptime)
	if stored != nil {
		sample = clustertime.ExtrapolateSample(stored, uptime)
	}
	readings, voterCount := t.collectReadings(uptime)
	clockWall, hasMajority := clustertime.ChooseWall(readings, voterCount, sample.WallUs)
	if carriedTimes := t.reports.listCarriedTimes(sample.Epoch, uptime); len(carriedTimes) > 0 {
		// Only the report of this node has no unknown delay on its way to the controller.
		reference, hasLocalReport := t.reports.getCarriedTime(t.term.GetStoreID(), uptime)
		if (!hasMajority || !hasLocalReport) && waited < reportTimeout {
			return nil, false
		}
		if reference == nil || reference.Epoch < sample.Epoch {
			reference = slices.MinFunc(carriedTimes, func(left, right *pb.CarriedTime) int { return cmp.Compare(left.MaxLagUs, right.MaxLagUs) })
		}
		clustertime.ResumeFromCarriedTimes(sample, carriedTimes)
		clustertime.EndPeriodInDoubt(sample, reference, t.term.GetClusterVersion())
		return sample, false
	}
	timeout := reportTimeout
	if !hasMajority || clock.ConvertMicroseconds(clockWall-sample.WallUs).Abs() > maxUncheckedGap {
		timeout = LongReportTimeout
	}
	if waited < timeout && (len(readings) < voterCount || !t.reports.hasAllReports(t.listStatuses())) {
		return nil, false
	}
	if !hasMajority {
		clockWall, _ = clustertime.ChooseWall(readings, len(readings), sample.WallUs)
	}
	if stored == nil {
		return clustertime.MakeInitialSample(clockWall, uptime), false
	}
	clustertime.ResumeAfterStop(sample, clockWall)
	return sample, true
}

func (t *Timeline) commitNextSample() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sample := clustertime.ExtrapolateSample(t.latest, t.GetUptime())
	readings, voterCount := t.collectReadings(sample.UptimeUs)
	carried := t.reports.getFurthestCarriedTime(sample.UptimeUs)
	clustertime.RetireLeadingDates(sample, carried)
	if clockWall, hasMajority := clustertime.ChooseWall(readings, voterCount, sample.WallUs); hasMajority {
		clustertime.CatchUpSample(sample, carried, clockWall)
		clustertime.SlewSample(sample, clockWall, sample.UptimeUs-t.latest.UptimeUs)
		isSkewed := clock.ConvertMicroseconds(clockWall-sample.WallUs).Abs() > clustertime.MaxClockSkew
		if isSkewed && !t.isSkewed {
			t.logger.Warn("the clocks of the metadata nodes differ from the cluster time",
				"clocks", FormatWall(clockWall), "wall", FormatWall(sample.WallUs))
		}
		t.isSkewed = isSkewed
	}
	sample.SettledUptimeUs = max(sample.SettledUptimeUs, t.watermark.settledUptime.Load())
	// After a refusal, the next sample covers this interval too.
	_ = t.commitSample(sample)
}

// collectReadings returns the fresh wall clock readings of the system range's voters, extrapolated to uptime.
func (t *Timeline) collectReadings(uptime int64) (readings []int64, voterCount int) {
	location := t.term.LocateSystemRange()
	localStoreID := t.term.GetStoreID()
	for _, replica := range location.GetRange().GetReplicas() {
		if !rangeplanner.IsVoter(replica) {
			continue
		}
		voterCount++
		if replica.StoreId == localStoreID {
			readings = append(readings, t.clock.GetWall().UnixMicro()-(t.GetUptime()-uptime))
		} else if wall, isFresh := t.reports.getWall(replica.StoreId, uptime); isFresh {
			readings = append(readings, wall)
		}
	}
	return readings, voterCount
}

// CompareInitialTime makes the time of a new cluster unverified as far as it is ahead of the host that runs init.
func (t *Timeline) CompareInitialTime(callerWall int64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sample := clustertime.ExtrapolateSample(t.latest, t.GetUptime())
	if callerWall == 0 || t.term.GetSettings() != nil || clock.ConvertMicroseconds(clustertime.GetVerifiedWall(sample)-callerWall) <= maxConfirmationError {
		return nil
	}
	sample.UnverifiedOffsetUs = sample.WallUs - callerWall
	return t.commitSample(sample)
}

// FormatWall formats a wall time in microseconds for logs and messages.
func FormatWall(wall int64) string { return time.UnixMicro(wall).UTC().Format(time.RFC3339) }
