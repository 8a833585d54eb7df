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
	defer t.isConfirming.Store(false)
	var confirmation *pb.ClockConfirmation
	err := t.prepareConfirmation(ctx, request)
	if err == nil {
		confirmation, err = t.commitConfirmedSample(request)
	}
	if t.announcedDates.Store(nil); err != nil {
		return nil, err
	}
	t.term.LogAudit("clock confirmed", "wall", FormatWall(confirmation.WallUs), "step", clock.ConvertMicroseconds(confirmation.StepUs).String(),
		"previous_unverified_offset", clock.ConvertMicroseconds(confirmation.PreviousUnverifiedOffsetUs).String(),
		"unverified_offset", clock.ConvertMicroseconds(confirmation.UnverifiedOffsetUs).String())
	// Every node that sends heartbeats has the new time after this.
	_ = clock.WaitForDuration(ctx, membership.DistributionTimeout)
	return confirmation, nil
}

// GetAnnouncedDates returns the dates that the confirmation in progress puts in doubt, or a node whose time is ahead. A heartbeat
// calls it before it reads the sample, because the announcement ends once the step is committed.
func (t *Timeline) GetAnnouncedDates() []*pb.DateInterval {
	sample := t.term.GetState().Sample
	if !t.term.IsSampled() || sample == nil {
		return t.getConfirmationDates()
	}
	uptime := t.GetUptime()
	present := &pb.TimeSample{WallUs: sample.WallUs + uptime - sample.UptimeUs, Epoch: sample.Epoch}
	return clustertime.AnnounceLeadingDates(t.getConfirmationDates(), present, t.reports.getFurthestCarriedTime(uptime))
}

func (t *Timeline) getConfirmationDates() []*pb.DateInterval {
	if dates := t.announcedDates.Load(); dates != nil {
		return *dates
	}
	return nil
}

// prepareConfirmation announces a step to the nodes. It then has the witnesses sync the dates after the confirmation,
// because leases from before it stay valid.
func (t *Timeline) prepareConfirmation(ctx context.Context, request *pb.ConfirmClock) error {
	present := t.GetPresent()
	sample, err := t.makeConfirmedSample(present, request)
	if err != nil {
		return err
	}
	// Only this term can commit the step, so the announcement needs no command, and no cluster version.
	if dates := clustertime.MakeAnnouncement(present, sample); dates != nil {
		t.announcedDates.Store(&dates)
		err = clock.WaitForDuration(ctx, clustertime.MaxTimeAge)
	}
	if err != nil || t.term.GetClusterVersion() < clusterversion.Version5 {
		return err
	}
	if sample, err = t.makeConfirmedSample(t.GetPresent(), request); err == nil {
		_, err = t.exchangeDates(ctx, clustertime.MakeReservation(sample))
	}
	return err
}

func (t *Timeline) commitConfirmedSample(request *pb.ConfirmClock) (*pb.ClockConfirmation, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := clustertime.ExtrapolateSample(t.latest, t.GetUptime())
	sample, err := t.makeConfirmedSample(previous, request)
	if err != nil {
		return nil, err
	}
	if !clustertime.IsStepAnnounced(t.getConfirmationDates(), previous, sample) {
		return nil, object.NewError(object.ServiceUnavailable,
			"the clocks have moved to %s during the confirmation; repeat it", FormatWall(sample.WallUs))
	}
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
