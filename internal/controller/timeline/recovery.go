package timeline

import (
	"errors"
	"fmt"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var errUptimeRaised = errors.New("the uptime was reconciled after a recovery")

// ReconcileTime continues from the highest uptime that was committed before the recovery, which shortens no lock: the
// old ones count from samples of that same timeline, and no gateway has received a sample for a new one. The next
// term starts from there.
func (t *Timeline) ReconcileTime(newest, rebuildSample *pb.TimeSample, commit func(*pb.TimeSample) error) error {
	hasLedger := t.term.GetClusterVersion() >= clusterversion.Version5
	var reserved *pb.DateLedger
	if hasLedger {
		var err error
		// `rangestore recover` has copied the dates to a member of every serving quorum.
		if reserved, err = t.exchangeDates(t.term.GetContext(), nil); err != nil {
			return err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sample := clustertime.ExtrapolateSample(t.latest, t.GetUptime())
	isExtended := clustertime.ResumeAfterRecovery(sample, rebuildSample, newest, t.reports.getHighestUptime())
	// A sample that extends a period precedes a stop, and so this term. The margin shortens no lock once the term has lasted as long.
	if isExtended && clock.ConvertMicroseconds(t.GetUptime()-t.uptime.base) < clustertime.PeriodMargin {
		return fmt.Errorf("the uptime is reconciled %v after the start of the controller's term", clustertime.PeriodMargin)
	}
	if isExtended && sample.UptimeUs <= t.latest.UptimeUs {
		// The system range would end the reconciliation, and ignore the sample.
		return fmt.Errorf("a time sample at uptime %d µs is committed already", sample.UptimeUs)
	}
	if hasLedger {
		clustertime.AddReservedDates(sample, reserved)
	}
	if err := commit(sample); err != nil {
		return err
	}
	t.term.Cancel(errUptimeRaised)
	return errUptimeRaised
}

// GetPresent returns the latest committed sample, extrapolated to now.
func (t *Timeline) GetPresent() *pb.TimeSample {
	return clustertime.ExtrapolateSample(t.term.GetState().Sample, t.GetUptime())
}

// CheckTimeReconciled fails while a recovered uptime may be behind that of an object range.
func (t *Timeline) CheckTimeReconciled() error {
	if t.term.IsTimeUnreconciled() {
		return object.NewError(object.ServiceUnavailable, "the recovered cluster time is not reconciled with the object ranges yet")
	}
	return nil
}
