package clustertime

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// The rules by which one time sample follows from the previous one. They modify the sample that they are given.

const (
	// FirstBoundedEpoch is the lowest epoch whose verified time has passed BoundInheritedTime or began at init.
	// Otherwise the epoch counts the stops and the confirmations.
	FirstBoundedEpoch = 1 << 32
	// MaxClockSkew is the largest difference between a correct clock and the cluster time.
	MaxClockSkew = 5 * time.Second
	// slewDivisor limits the slewing of the cluster time to 500 ppm, or 43 s per day.
	slewDivisor = 2000
	// maxSlewedDifference is the largest difference from the voters' clocks that slewing reduces. SigV4 accepts as much.
	maxSlewedDifference = 15 * time.Minute
	// maxUnreportedOffset is the largest growth of the unverified offset since a confirmation of which status does not warn.
	maxUnreportedOffset = 15 * time.Minute
	// minCorrection exceeds the error with which heartbeats report the clocks.
	minCorrection = 50 * time.Millisecond
	// minCatchUp exceeds the error of a carried time.
	minCatchUp = time.Second
)

// WallTime is a *pb.TimeSample or a *pb.CarriedTime.
type WallTime interface {
	GetWallUs() int64
	GetUnverifiedOffsetUs() int64
}

// GetVerifiedWall returns the wall time that cannot be ahead of the true time.
func GetVerifiedWall(sample WallTime) int64 {
	return sample.GetWallUs() - sample.GetUnverifiedOffsetUs()
}

// IsOffsetReported reports whether status warns of the unverified offset of sample.
func IsOffsetReported(sample *pb.TimeSample) bool {
	return clock.ConvertMicroseconds(sample.GetUnverifiedOffsetUs()-sample.GetAcceptedOffsetUs()) > maxUnreportedOffset
}

// MakeInitialSample returns the first sample of a new cluster.
func MakeInitialSample(wall, uptime int64) *pb.TimeSample {
	return &pb.TimeSample{WallUs: wall, UptimeUs: uptime, Epoch: FirstBoundedEpoch, PeriodStartWallUs: wall}
}

// ExtrapolateSample returns a copy of previous that is advanced to uptime.
func ExtrapolateSample(previous *pb.TimeSample, uptime int64) *pb.TimeSample {
	next := previous.CloneVT()
	next.WallUs, next.UptimeUs = previous.WallUs+uptime-previous.UptimeUs, uptime
	return next
}

// GetRequiredVersion returns the cluster version that a command with sample needs, or 0 for the default.
func GetRequiredVersion(sample *pb.TimeSample) clusterversion.Version {
	switch {
	case sample.Dates != nil:
		return clusterversion.Version5
	case sample.AcceptedOffsetUs != 0 || sample.SlewTotals != nil || sample.ShortStepsUs != 0 || len(sample.PastPeriods) > 0:
		return clusterversion.Version4
	}
	return 0
}

// moveWall changes the wall time and leaves the verified wall time as it is.
func moveWall(sample *pb.TimeSample, wall int64) {
	sample.UnverifiedOffsetUs += wall - sample.WallUs
	sample.WallUs = wall
}

// SlewSample moves the wall time toward clockWall, by what the slew rate allows in elapsed microseconds. It adds
// the slew to the totals, unless the difference from clockWall was within its error.
func SlewSample(sample *pb.TimeSample, clockWall, elapsed int64) {
	difference, limit := clockWall-sample.WallUs, elapsed/slewDivisor
	distance := clock.ConvertMicroseconds(difference).Abs()
	if distance > maxSlewedDifference {
		return
	}
	slew := min(max(difference, -limit), limit)
	moveWall(sample, sample.WallUs+slew)
	if slew != 0 && distance > minCorrection {
		sample.SlewTotals = &pb.SlewTotals{
			ForwardUs:    sample.SlewTotals.GetForwardUs() + max(0, slew),
			BackwardUs:   sample.SlewTotals.GetBackwardUs() + max(0, -slew),
			LastUptimeUs: sample.UptimeUs,
		}
	}
}

// CatchUpSample adds the time that the controller's monotonic clock has missed, as in a frozen virtual
// machine. Another node's monotonic clock and the voters' wall clocks must both show it. The nodes disagree about the
// time until all have the sample, so it retires the dates that one can issue while another commits versions with earlier ones.
func CatchUpSample(sample *pb.TimeSample, carried *pb.CarriedTime, clockWall int64) {
	lag := min(GetVerifiedWall(carried)-GetVerifiedWall(sample), clockWall-sample.WallUs)
	if carried.GetEpoch() == sample.Epoch && clock.ConvertMicroseconds(lag) > minCatchUp {
		if sample.Dates != nil {
			retired := makeInterval(sample.WallUs, sample.WallUs+lag+PeriodMargin.Microseconds(), neverShared)
			sample.Dates = MergeLedgers(sample.Dates, &pb.DateLedger{Retired: retired})
		}
		sample.WallUs += lag
	}
}

// ResumeFromCarriedTimes adds the time without a controller, as the nodes that kept running measured
// it. carriedTimes is not empty. Of the newest epoch it takes the lower median, so that one fast clock
// among several adds nothing to the verified time. The wall time is not below that of a node that may still issue dates.
func ResumeFromCarriedTimes(sample *pb.TimeSample, carriedTimes []*pb.CarriedTime) {
	epoch := slices.MaxFunc(carriedTimes, func(left, right *pb.CarriedTime) int {
		return cmp.Compare(left.Epoch, right.Epoch)
	}).Epoch
	carriedTimes = slices.DeleteFunc(carriedTimes, func(carried *pb.CarriedTime) bool { return carried.Epoch != epoch })
	slices.SortFunc(carriedTimes, func(left, right *pb.CarriedTime) int {
		return cmp.Compare(GetVerifiedWall(left), GetVerifiedWall(right))
	})
	median := carriedTimes[(len(carriedTimes)-1)/2]
	if epoch > sample.Epoch {
		// The system range was restored from a copy, which lacks a stop or a step.
		endPeriod(sample, median.WallUs, &pb.DatePeriod{})
		sample.UnverifiedOffsetUs, sample.Epoch = median.UnverifiedOffsetUs, epoch
		return
	}
	sample.WallUs += max(0, GetVerifiedWall(median)-GetVerifiedWall(sample))
	// No heartbeat takes as long as the margin, so a greater lead is that of a wrong clock.
	lead, margin := int64(0), PeriodMargin.Microseconds()
	for _, carried := range carriedTimes {
		if difference := GetVerifiedWall(carried) - GetVerifiedWall(sample); difference < margin && carried.UptimeUs+margin > median.UptimeUs {
			lead = max(lead, difference)
		}
	}
	moveWall(sample, sample.WallUs+lead)
}

// EndPeriodInDoubt follows ResumeFromCarriedTimes. If the upper bound of reference shows that the time of the former
// controller can have been later, it records a step back from that bound.
func EndPeriodInDoubt(sample *pb.TimeSample, reference *pb.CarriedTime, version clusterversion.Version) {
	wall, maxLag := sample.WallUs, GetVerifiedWall(reference)+reference.MaxLagUs-GetVerifiedWall(sample)
	if maxLag = min(maxLag, reference.MaxLagUs); maxLag > minCorrection.Microseconds() {
		moveWall(sample, wall+maxLag)
		endPeriod(sample, wall, &pb.DatePeriod{EndsInDoubt: version >= clusterversion.Version6 && sample.Dates != nil})
	}
}

// ResumeAfterStop takes the wall time from the voters' clocks, because no node has measured the stop.
// It keeps the stored time if those clocks are just behind it, or are provably wrong.
func ResumeAfterStop(sample *pb.TimeSample, clockWall int64) {
	storedWall, verifiedWall := sample.WallUs, GetVerifiedWall(sample)
	areClocksBehind := clock.ConvertMicroseconds(storedWall-clockWall) > MaxClockSkew
	nextWall := storedWall
	switch {
	case sample.Epoch == 0 || clockWall >= storedWall:
		nextWall = clockWall
	case areClocksBehind && clock.ConvertMicroseconds(verifiedWall-clockWall) <= maxSlewedDifference:
		nextWall = max(clockWall, min(verifiedWall, storedWall))
	}
	endPeriod(sample, nextWall, &pb.DatePeriod{HasUnmeasuredDowntime: areClocksBehind})
	if sample.Epoch == 0 {
		// The stored time of format 1 followed the clocks, so it is no more reliable than they are.
		sample.UnverifiedOffsetUs = max(0, clockWall-storedWall)
	}
	sample.Epoch++
}

// BoundInheritedTime limits the verified time of an earlier release, which may stem from the wall clocks of format 1,
// to latestVerifiedWall. The new epoch discards the times that nodes carry.
func BoundInheritedTime(sample *pb.TimeSample, latestVerifiedWall int64) {
	sample.UnverifiedOffsetUs = max(sample.UnverifiedOffsetUs, sample.WallUs-latestVerifiedWall)
	sample.Epoch += FirstBoundedEpoch
}

// ConfirmSample sets the wall time to clockWall, or leaves a difference up to minCorrection to slewing. The verified wall time
// follows it back, but forward only with clearsOffset: clocks that are all ahead look exactly like a long stop.
func ConfirmSample(sample *pb.TimeSample, clockWall int64, clearsOffset bool) {
	if isStep(sample.WallUs, clockWall) {
		endPeriod(sample, clockWall, &pb.DatePeriod{WasCorrected: true})
	}
	if clearsOffset || sample.UnverifiedOffsetUs < 0 {
		sample.UnverifiedOffsetUs = 0
	}
	sample.AcceptedOffsetUs = sample.UnverifiedOffsetUs
	sample.Epoch++
}

// isStep reports whether a confirmation moves the time from wall to nextWall, which ends the period.
func isStep(wall, nextWall int64) bool {
	return clock.ConvertMicroseconds(nextWall-wall).Abs() > minCorrection
}

// ResumeAfterRecovery raises the sample of a rebuilt system range to newest, the last sample of the object ranges, and
// to minUptime. rebuilt is what newest was at the rebuild. Either may be nil. isExtended means that the uptime may now
// be PeriodMargin beyond newest.
func ResumeAfterRecovery(sample, rebuilt, newest *pb.TimeSample, minUptime int64) (isExtended bool) {
	isBehind := newest.GetUptimeUs() > sample.UptimeUs && newest.WallUs > sample.WallUs
	sample.UptimeUs = max(sample.UptimeUs, newest.GetUptimeUs(), minUptime)
	isExtended = extendRecoveredPeriods(sample, rebuilt)
	isExtended = extendRecoveredPeriods(sample, newest) || isExtended
	if isBehind {
		endPeriod(sample, newest.WallUs, &pb.DatePeriod{})
	}
	return isExtended
}

// ChooseWall returns the median of the voters' clocks, or expected if readings are no majority.
// When readings are missing or voterCount is even, several readings could be that median, and the one
// closest to expected is chosen: the result differs from it only as far as a majority of all voters does.
func ChooseWall(readings []int64, voterCount int, expected int64) (wall int64, hasMajority bool) {
	quorum := voterCount/2 + 1
	if len(readings) < quorum {
		return expected, false
	}
	slices.Sort(readings)
	getDistance := func(reading int64) int64 { return max(reading-expected, expected-reading) }
	return slices.MinFunc(readings[len(readings)-quorum:quorum], func(left, right int64) int {
		return cmp.Compare(getDistance(left), getDistance(right))
	}), true
}
