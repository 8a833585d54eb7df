package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	sampleInterval = time.Second
	// A new term holds back requests while it waits for reports: at most reportTimeout, or longReportTimeout
	// if it would otherwise step the time by more than maxUncheckedGap or from a minority of the clocks.
	reportTimeout     = 2 * time.Second
	longReportTimeout = 6 * time.Second
	maxUncheckedGap   = clock.MaxShortStep
	// maxConfirmationError is how far the time that an operator states may be from the voters' clocks.
	maxConfirmationError = time.Minute
)

var errSuspended = errors.New("the system was suspended, and the monotonic clock has not counted that time")

// uptimeSource computes a term's uptime. base was committed before the raw monotonic reading origin was
// taken, and no earlier term can commit anything after base. So no interval is counted twice, and
// no later term's uptime ever exceeds what this source would give at the same moment.
type uptimeSource struct {
	base   int64
	origin clock.Reading
}

// timeline is the cluster time as one term commits it.
type timeline struct {
	reports clockReports
	// mutex is held from the computation of a sample until it is committed, and guards the fields below.
	mutex  sync.Mutex
	latest *pb.TimeSample
	// isSkewed is set while the voters' clocks differ from the cluster time.
	isSkewed bool
}

func (t *term) getUptime() int64 {
	return t.uptime.base + (t.clock.GetRawMonotonic() - t.uptime.origin.Raw).Microseconds()
}

// getTime returns a committed sample with the uptime that has passed since, rounded up.
func (t *term) getTime(sample *pb.TimeSample) *pb.CommandTime {
	return clock.MakeCommandTime(sample, t.getUptime()+1-sample.GetUptimeUs())
}

// checkContinuity ends the term after a system suspend, so that the next one treats it as a stop.
func (t *term) checkContinuity() error {
	if t.uptime.origin.WasSuspended(t.clock) {
		t.cancel(errSuspended)
		return errSuspended
	}
	return nil
}

func (t *term) isSampled() bool {
	select {
	case <-t.sampled:
		return true
	default:
		return false
	}
}

// recordClockReport reports whether the node must repeat its heartbeat at once. One that does not
// name this controller may have been retried for seconds, and the first sample needs fresh readings.
func (t *term) recordClockReport(heartbeat *pb.Heartbeat) (needsRepeat bool) {
	isSampled := t.isSampled()
	if !isSampled && heartbeat.ControllerId != t.id {
		return true
	}
	t.timeline.reports.addReport(heartbeat, t.getUptime(), isSampled)
	wakeup.NotifyWaiter(t.readingArrived)
	return false
}

func (t *term) runSampler() {
	for t.ctx.Err() == nil && !t.commitFirstSample() {
		select {
		case <-t.readingArrived:
			// At 1,000 nodes, one attempt per heartbeat would cost quadratic time.
			t.sleepFor(minReadInterval)
		case <-time.After(100 * time.Millisecond):
		case <-t.ctx.Done():
		}
	}
	for t.sleepFor(sampleInterval) && t.checkContinuity() == nil {
		t.commitNextSample()
	}
}

// commitSample requires the timeline's mutex. The system range ignores a sample that adds no uptime.
func (t *term) commitSample(sample *pb.TimeSample) error {
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_PutSample{PutSample: sample}}
	if sample.AcceptedOffsetUs != 0 || sample.SlewTotals != nil || sample.ShortStepsUs != 0 || slices.ContainsFunc(sample.PastPeriods, hasFieldOfVersion4) {
		command.RequiredVersion = clusterversion.Version4
	} else if len(sample.PastPeriods) > 0 {
		command.RequiredVersion = clusterversion.Version3
	}
	result, err := t.proposeCommand(command)
	if err != nil {
		return err
	}
	if t.timeline.latest = result.State.Sample; !sample.EqualVT(result.State.Sample) {
		return object.NewError(object.ServiceUnavailable, "a time sample at uptime %d µs is committed already", sample.UptimeUs)
	}
	return nil
}

func (t *term) commitFirstSample() (isCommitted bool) {
	t.timeline.mutex.Lock()
	defer t.timeline.mutex.Unlock()
	stored := t.confirmed.Load().sample
	sample, isAfterStop := t.chooseFirstSample(stored)
	if sample == nil || t.checkInheritedTime(sample, stored) != nil || t.commitSample(sample) != nil {
		return false
	}
	offset := clock.ConvertMicroseconds(sample.UnverifiedOffsetUs)
	logger := t.logger.With("wall", formatWall(sample.WallUs), "unverified_offset", offset.String())
	if isAfterStop {
		logger.Info("cluster time resumed from the wall clocks")
	}
	if isOffsetReported(sample) {
		logger.Warn("new locks are lengthened by the unverified offset: check the clocks, and run `rangestore clock confirm`")
	}
	close(t.sampled)
	return true
}

// checkInheritedTime bounds the verified time once after an upgrade. Format 1 followed the wall clocks, so its verified time
// starts at the earliest creation date. The second release took it over without a trace, so only its uptime counts beyond that.
func (t *term) checkInheritedTime(sample, stored *pb.TimeSample) error {
	if sample.Epoch >= firstBoundedEpoch {
		return nil
	}
	return t.readView(func(view statemachine.View) error {
		latestVerifiedWall, err := systemstate.ReadEarliestCreation(view, sample.WallUs)
		if stored.Epoch != 0 {
			latestVerifiedWall += sample.UptimeUs
		}
		boundInheritedTime(sample, latestVerifiedWall)
		return err
	})
}

// chooseFirstSample returns nil while it waits for more reports. stored is nil in a new cluster.
func (t *term) chooseFirstSample(stored *pb.TimeSample) (sample *pb.TimeSample, isAfterStop bool) {
	uptime := t.getUptime()
	waited := clock.ConvertMicroseconds(uptime - t.uptime.base)
	sample = &pb.TimeSample{WallUs: t.clock.GetWall().UnixMicro(), UptimeUs: uptime, Epoch: firstBoundedEpoch}
	if stored != nil {
		sample = extrapolateSample(stored, uptime)
	}
	readings, voterCount := t.collectReadings(uptime)
	clockWall, hasMajority := chooseWall(readings, voterCount, sample.WallUs)
	if carriedTimes := t.timeline.reports.listCarriedTimes(sample.Epoch, uptime); len(carriedTimes) > 0 {
		if !hasMajority && waited < reportTimeout {
			return nil, false
		}
		resumeFromCarriedTimes(sample, carriedTimes)
		return sample, false
	}
	timeout := reportTimeout
	if !hasMajority || clock.ConvertMicroseconds(clockWall-sample.WallUs).Abs() > maxUncheckedGap {
		timeout = longReportTimeout
	}
	if waited < timeout && (len(readings) < voterCount || !t.timeline.reports.hasAllReports(t.nodes.listNodes())) {
		return nil, false
	}
	if !hasMajority {
		clockWall, _ = chooseWall(readings, len(readings), sample.WallUs)
	}
	if stored == nil {
		sample.WallUs = clockWall
		return sample, false
	}
	storedWall := sample.WallUs
	resumeAfterStop(sample, clockWall)
	recordStop(sample, storedWall, clockWall, t.confirmed.Load().config.GetClusterVersion())
	return sample, true
}

func (t *term) commitNextSample() {
	line := &t.timeline
	line.mutex.Lock()
	defer line.mutex.Unlock()
	sample := extrapolateSample(line.latest, t.getUptime())
	readings, voterCount := t.collectReadings(sample.UptimeUs)
	if clockWall, hasMajority := chooseWall(readings, voterCount, sample.WallUs); hasMajority {
		catchUpSample(sample, line.reports.getFurthestCarriedTime(sample.UptimeUs), clockWall)
		previousWall := sample.WallUs
		slewSample(sample, clockWall, sample.UptimeUs-line.latest.UptimeUs)
		recordSlew(sample, previousWall, clockWall, t.GetClusterVersion())
		isSkewed := clock.ConvertMicroseconds(clockWall-sample.WallUs).Abs() > maxClockSkew
		if isSkewed && !line.isSkewed {
			t.logger.Warn("the clocks of the metadata nodes differ from the cluster time",
				"clocks", formatWall(clockWall), "wall", formatWall(sample.WallUs))
		}
		line.isSkewed = isSkewed
	}
	sample.SettledUptimeUs = max(sample.SettledUptimeUs, t.settlement.settledUptime.Load())
	// After a refusal, the next sample covers this interval too.
	_ = t.commitSample(sample)
}

// collectReadings returns the fresh wall clock readings of the system range's voters, extrapolated to uptime.
func (t *term) collectReadings(uptime int64) (readings []int64, voterCount int) {
	location, _ := t.store.LocateRange(keys.MakeSystemKey())
	localStoreID := t.store.GetIdentity().GetStoreId()
	for _, replica := range location.GetRange().GetReplicas() {
		if !rangeplanner.IsVoter(replica) {
			continue
		}
		voterCount++
		if replica.StoreId == localStoreID {
			readings = append(readings, t.clock.GetWall().UnixMicro()-(t.getUptime()-uptime))
		} else if wall, isFresh := t.timeline.reports.getWall(replica.StoreId, uptime); isFresh {
			readings = append(readings, wall)
		}
	}
	return readings, voterCount
}

// compareInitialTime makes the time of a new cluster unverified as far as it is ahead of the host that runs init.
func (t *term) compareInitialTime(callerWall int64) error {
	t.timeline.mutex.Lock()
	defer t.timeline.mutex.Unlock()
	sample := extrapolateSample(t.timeline.latest, t.getUptime())
	if callerWall == 0 || t.GetSettings() != nil || clock.ConvertMicroseconds(getVerifiedWall(sample)-callerWall) <= maxConfirmationError {
		return nil
	}
	sample.UnverifiedOffsetUs = sample.WallUs - callerWall
	return t.commitSample(sample)
}

// confirmClock sets the cluster time to the voters' clocks. It leaves the uptime as it is,
// and so the end of every existing lock.
func (t *term) confirmClock(ctx context.Context, request *pb.ConfirmClock) (*pb.ClockConfirmation, error) {
	confirmation, err := t.commitConfirmedSample(request)
	if err != nil {
		return nil, err
	}
	t.logAudit("clock confirmed", "wall", formatWall(confirmation.WallUs), "step", clock.ConvertMicroseconds(confirmation.StepUs).String(),
		"previous_unverified_offset", clock.ConvertMicroseconds(confirmation.PreviousUnverifiedOffsetUs).String(),
		"unverified_offset", clock.ConvertMicroseconds(confirmation.UnverifiedOffsetUs).String())
	// Every node that sends heartbeats has the new time after this.
	_ = clock.WaitForDuration(ctx, distributionTimeout)
	return confirmation, nil
}

func (t *term) commitConfirmedSample(request *pb.ConfirmClock) (*pb.ClockConfirmation, error) {
	statedWall := request.GetWallUs()
	t.timeline.mutex.Lock()
	defer t.timeline.mutex.Unlock()
	previous := extrapolateSample(t.timeline.latest, t.getUptime())
	readings, voterCount := t.collectReadings(previous.UptimeUs)
	agreeing := slices.DeleteFunc(slices.Clone(readings), func(wall int64) bool {
		return clock.ConvertMicroseconds(wall-statedWall).Abs() > maxConfirmationError
	})
	if len(readings) <= voterCount/2 {
		return nil, object.NewError(object.ServiceUnavailable, "only %d of %d voters have reported their clocks", len(readings), voterCount)
	}
	clockWall, hasMajority := chooseWall(agreeing, voterCount, statedWall)
	if !hasMajority {
		return nil, object.NewError(object.InvalidRequest,
			"the clocks of the system range's nodes show %s to %s, and no majority is within %v of the stated time %s; correct the clocks or --time",
			formatWall(slices.Min(readings)), formatWall(slices.Max(readings)), maxConfirmationError, formatWall(statedWall))
	}
	sample := previous.CloneVT()
	confirmSample(sample, clockWall, request.GetClearsUnverifiedOffset())
	version := t.confirmed.Load().config.GetClusterVersion()
	if version >= clusterversion.Version4 {
		sample.AcceptedOffsetUs = sample.UnverifiedOffsetUs
	}
	recordCorrection(sample, previous.WallUs, version)
	if err := t.commitSample(sample); err != nil {
		return nil, err
	}
	return &pb.ClockConfirmation{WallUs: clockWall, StepUs: clockWall - previous.WallUs,
		PreviousUnverifiedOffsetUs: previous.UnverifiedOffsetUs, UnverifiedOffsetUs: sample.UnverifiedOffsetUs}, nil
}

func (l *checkList) checkClusterTime(now *pb.TimeSample) {
	if isOffsetReported(now) {
		l.addFinding(checkClockUnverified, 1, "the cluster time is %s; new locks last %v longer",
			formatWall(now.WallUs), clock.ConvertMicroseconds(now.UnverifiedOffsetUs).Round(time.Second))
	}
}

func formatWall(wall int64) string { return time.UnixMicro(wall).UTC().Format(time.RFC3339) }
