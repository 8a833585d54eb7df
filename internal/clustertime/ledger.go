package clustertime

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MaxTimeAge is how long a node dates versions and responses after the controller has last confirmed its sample.
	MaxTimeAge = 4500 * time.Millisecond
	// PeriodMargin is added to the last wall time of a pb.DatePeriod, for the nodes that have not learned of its end.
	PeriodMargin = 5 * time.Second
	// maxSampleAge is by how much the stored sample can precede a stop while the system range commits.
	maxSampleAge = 2 * time.Second
	// ReservationLead is how far a reservation reaches beyond the present. It exceeds a tier lease plus PeriodMargin.
	ReservationLead = 30 * time.Second
	// reservationStep is the time between two syncs of a reservation.
	reservationStep = 15 * time.Second
	// sharedSecondMargin covers the commits that can have had the same date as one at a given uptime.
	sharedSecondMargin = 2 * time.Second
)

// GetLedger returns the read-only dates of the past periods of sample. Below cluster version 5 it derives them.
func GetLedger(sample *pb.TimeSample) *pb.DateLedger {
	if sample.GetDates() != nil {
		return sample.Dates
	}
	ledger := &pb.DateLedger{}
	if retracted := sample.GetRetractedWallUs(); retracted != 0 {
		ledger.Issued = makeInterval(0, retracted, 0)
		ledger.Retired = ledger.Issued
	}
	periods := listPastPeriods(sample)
	for index, period := range periods {
		nextWall := sample.PeriodStartWallUs
		if index+1 < len(periods) {
			nextWall = periods[index+1].FirstWallUs
		}
		if period.MergedCorrectionUs != 0 {
			ledger.Retired = mergeIntervals(ledger.Retired, makeInterval(period.FirstWallUs, period.LastWallUs, period.EndUptimeUs))
		}
		ledger = addPeriod(ledger, period, nextWall, period.EndUptimeUs)
	}
	return ledger
}

// listPastPeriods omits the empty periods with which the fourth release marked a confirmation at cluster version 3.
func listPastPeriods(sample *pb.TimeSample) []*pb.DatePeriod {
	return slices.DeleteFunc(slices.Clone(sample.GetPastPeriods()), func(period *pb.DatePeriod) bool {
		return period.LastWallUs < period.FirstWallUs
	})
}

// getMeasuredLastWall returns the last wall time of period that the controller knows to have occurred.
func getMeasuredLastWall(period *pb.DatePeriod) int64 {
	return period.LastWallUs - PeriodMargin.Microseconds()
}

// addPeriod returns ledger after a period that was followed by nextWall. It retires what the time will pass again.
func addPeriod(ledger *pb.DateLedger, period *pb.DatePeriod, nextWall, sharedFromUptime int64) *pb.DateLedger {
	lastWall := period.LastWallUs + maxSampleAge.Microseconds()
	if period.HasUnmeasuredDowntime {
		// The clocks were wrong, so nothing shows that the nodes stopped as early as the controller.
		lastWall += ReservationLead.Microseconds()
	}
	issued := mergeIntervals(ledger.GetIssued(), makeInterval(period.FirstWallUs, lastWall, 0))
	retired := selectIntervals(issued, nextWall, sharedFromUptime)
	if period.WasCorrected {
		// One node issues these dates while another still commits versions with those from before the step.
		retired = append(retired, makeInterval(nextWall, nextWall+PeriodMargin.Microseconds(), neverShared)...)
	}
	return &pb.DateLedger{Issued: issued, Retired: mergeIntervals(ledger.GetRetired(), retired)}
}

// GetMaxRecordedWall returns the last wall time that a stop records as issued if sample is the last committed one.
func GetMaxRecordedWall(sample *pb.TimeSample) int64 {
	return sample.GetWallUs() + (PeriodMargin + maxSampleAge).Microseconds()
}

// getPeriodStart returns the first wall time of the current period. Earlier releases stored none for the first period.
func getPeriodStart(sample *pb.TimeSample) int64 {
	return cmp.Or(sample.GetPeriodStartWallUs(), sample.GetWallUs()-sample.GetUptimeUs()-sample.GetShortStepsUs())
}

func listIssuedDates(sample *pb.TimeSample, lastWall int64) []*pb.DateInterval {
	return mergeIntervals(GetLedger(sample).Issued, makeInterval(getPeriodStart(sample), lastWall, 0))
}

// MakeReservation returns what the storage nodes must have synced before a tier lease that begins at the time of now.
func MakeReservation(now *pb.TimeSample) *pb.DateLedger {
	step := reservationStep.Microseconds()
	lastWall := (now.WallUs + ReservationLead.Microseconds() + step) / step * step
	return &pb.DateLedger{Issued: listIssuedDates(now, lastWall), Retired: GetLedger(now).Retired}
}

// GetReservedDuration returns for how long from wall the nodes issue only dates of reserved, which may be nil.
func GetReservedDuration(reserved *pb.DateLedger, wall int64) time.Duration {
	second := convertToSecond(wall)
	for _, interval := range reserved.GetIssued() {
		if interval.FirstSecond <= second && second <= interval.LastSecond {
			return max(0, time.Unix(interval.LastSecond, 0).Sub(time.UnixMicro(wall))-PeriodMargin)
		}
	}
	return 0
}

// AddReservedDates gives the sample of a rebuilt system range the dates that the storage nodes have kept.
func AddReservedDates(now *pb.TimeSample, reserved *pb.DateLedger) {
	StartLedger(now)
	// The uptimes of the lost history may be used again.
	retired := limitSharedUptimes(reserved.GetRetired(), now.UptimeUs)
	// If a node has carried the time, the current period began before the loss, and its past has not repeated.
	repeated := selectIntervals(reserved.GetIssued(), now.WallUs, now.UptimeUs)
	lostStepUptime := int64(neverShared)
	for _, interval := range retired {
		if !isKnownStep(now, interval) {
			lostStepUptime = min(lostStepUptime, interval.SharedFromUptimeUs)
		}
	}
	if lostStepUptime != neverShared {
		markLostStep(now, lostStepUptime)
	}
	now.Dates = MergeLedgers(now.Dates, &pb.DateLedger{Issued: reserved.GetIssued(), Retired: slices.Concat(retired, repeated)})
}

// isKnownStep reports whether sample lists the step that has retired interval. A confirmation is reserved shortly
// before it is committed, and so with slightly other values.
func isKnownStep(sample *pb.TimeSample, interval *pb.DateInterval) bool {
	return coversIntervals(sample.Dates.Retired, []*pb.DateInterval{interval}) ||
		slices.ContainsFunc(sample.PastPeriods, func(period *pb.DatePeriod) bool {
			delay := period.EndUptimeUs - interval.SharedFromUptimeUs
			return period.WasCorrected && delay >= 0 && delay < ReservationLead.Microseconds()
		})
}

// RetireLostDates returns the RetiredDates of a rebuilt range that is reconciled at the time of now.
//
// A lost upload can have had any issued date. A surviving version can have shared its own date with a lost one only
// if it is among the last that the range has kept, or if the time has stepped back below it.
func RetireLostDates(now *pb.TimeSample, recovery *pb.RangeRecovery) []*pb.DateInterval {
	// The commit floor of a range is behind its uptime.
	lossStart := cmp.Or(recovery.GetLossStartUptimeUs(), recovery.GetQuarantineStartUptimeUs())
	issued := listIssuedDates(now, now.WallUs+PeriodMargin.Microseconds())
	lost := selectIntervals(issued, math.MinInt64, max(0, lossStart-sharedSecondMargin.Microseconds()))
	repeated := slices.DeleteFunc(limitSharedUptimes(GetLedger(now).Retired, 0), func(interval *pb.DateInterval) bool {
		return interval.SharedFromUptimeUs == neverShared
	})
	return mergeIntervals(recovery.GetRetiredDates(), lost, repeated)
}
