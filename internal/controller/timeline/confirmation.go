package timeline

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// ConfirmClock sets the cluster time to the voters' clocks. It leaves the uptime as it is,
// and so the end of every existing lock.
func (t *Timeline) ConfirmClock(ctx context.Context, request *pb.ConfirmClock) (*pb.ClockConfirmation, error) {
	if !t.isConfirming.CompareAndSwap(false, true) {
		return nil, object.NewError(object.ServiceUnavailable, "another confirmation of the clocks is in progress")
	}
	defer t.endConfirmation()
	if err := t.prepareConfirmation(ctx, request); err != nil {
		return nil, err
	}
	confirmation, err := t.commitConfirmedSample(request)
	if err != nil {
		return nil, err
	}
	t.term.LogAudit("clock confirmed", "wall", FormatWall(confirmation.WallUs), "step", clock.ConvertMicroseconds(confirmation.StepUs).String(),
		"previous_unverified_offset", clock.ConvertMicroseconds(confirmation.PreviousUnverifiedOffsetUs).String(),
		"unverified_offset", clock.ConvertMicroseconds(confirmation.UnverifiedOffsetUs).String())
	// Every node that sends heartbeats has the new time after this.
	_ = clock.WaitForDuration(ctx, membership.DistributionTimeout)
	return confirmation, nil
}

// endConfirmation withdraws the announcement of a failed confirmation, from the next sample on.
func (t *Timeline) endConfirmation() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.announcedDates = nil
	t.isConfirming.Store(false)
}

// prepareConfirmation announces a step to the nodes. It then has the witnesses sync the dates after the confirmation,
// because leases from before it stay valid.
func (t *Timeline) prepareConfirmation(ctx context.Context, request *pb.ConfirmClock) error {
	if t.term.GetClusterVersion() < clusterversion.Version5 {
		return nil
	}
	isStep, err := t.commitAnnouncement(request)
	if err == nil && isStep {
		err = clock.WaitForDuration(ctx, clustertime.MaxTimeAge)
	}
	if err != nil {
		return err
	}
	sample, err := t.makeConfirmedSample(t.GetPresent(), request)
	if err == nil {
		_, err = t.exchangeDates(ctx, clustertime.MakeReservation(sample))
	}
	return err
}

// commitAnnouncement commits nothing unless the confirmation is a step.
func (t *Timeline) commitAnnouncement(request *pb.ConfirmClock) (isStep bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	present := clustertime.ExtrapolateSample(t.latest, t.GetUptime())
	confirmed, err := t.makeConfirmedSample(present, request)
	if err != nil {
		return false, err
	}
	if t.announcedDates = clustertime.MakeAnnouncement(present, confirmed); t.announcedDates == nil {
		return false, nil
	}
	return true, t.commitSample(present)
}

func (t *Timeline) commitConfirmedSample(request *pb.ConfirmClock) (*pb.ClockConfirmation, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := clustertime.ExtrapolateSample(t.latest, t.GetUptime())
	sample, err := t.makeConfirmedSample(previous, request)
	if err != nil {
		return nil, err
	}
	if previous.Dates != nil && !clustertime.IsStepAnnounced(t.announcedDates, previous, sample) {
		return nil, object.NewError(object.ServiceUnavailable,
			"the clocks have moved to %s during the confirmation; repeat it", FormatWall(sample.WallUs))
	}
	t.announcedDates = nil
	if err := t.commitSample(sample); err != nil {
		return nil, err
	}
	return &pb.ClockConfirmation{WallUs: sample.WallUs, StepUs: sample.WallUs - previous.WallUs,
		PreviousUnverifiedOffsetUs: previous.UnverifiedOffsetUs, UnverifiedOffsetUs: sample.UnverifiedOffsetUs}, nil
}

// makeConfirmedSample returns what previous becomes by a confirmation.
func (t *Timeline) makeConfirmedSample(previous *pb.TimeSample, request *pb.ConfirmClock) (*pb.TimeSample, error) {
	statedWall := request.GetWallUs()
	readings, voterCount := t.collectReadings(previous.UptimeUs)
	agreeing := slices.DeleteFunc(slices.Clone(readings), func(wall int64) bool {
		return clock.ConvertMicroseconds(wall-statedWall).Abs() > maxConfirmationError
	})
	if len(readings) <= voterCount/2 {
		return nil, object.NewError(object.ServiceUnavailable, "only %d of %d voters have reported their clocks", len(readings), voterCount)
	}
	clockWall, hasMajority := clustertime.ChooseWall(agreeing, voterCount, statedWall)
	if !hasMajority {
		return nil, object.NewError(object.InvalidRequest,
			"the clocks of the system range's nodes show %s to %s, and no majority is within %v of the stated time %s; correct the clocks or --time",
			FormatWall(slices.Min(readings)), FormatWall(slices.Max(readings)), maxConfirmationError, FormatWall(statedWall))
	}
	sample := previous.CloneVT()
	clustertime.ConfirmSample(sample, clockWall, request.GetClearsUnverifiedOffset())
	return sample, nil
}
