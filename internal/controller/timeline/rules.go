package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// The rules by which one time sample follows from the previous one. A sample's verified wall time is
// its wall time minus its unverified offset. It advances only by measured raw monotonic time, so it
// does not pass the true time, whatever wall clocks do. Only an operator who clears the offset advances it further.

const (
	// SlewDivisor is the inverse of the highest slew rate.
	SlewDivisor = clock.SlewDivisor
	// maxSlewedDifference is the largest difference from the voters' clocks that slewing reduces. SigV4 accepts the same skew.
	maxSlewedDifference = 15 * time.Minute
	// MaxUnreportedOffset is the largest growth of the unverified offset since a confirmation of which status does not warn.
	MaxUnreportedOffset = 15 * time.Minute
	// firstBoundedEpoch is the lowest epoch whose verified time has passed boundInheritedTime or began at init. The
	// second release preserves this mark, so that a confirmation during a rolling upgrade lasts.
	firstBoundedEpoch  = clock.FirstBoundedEpoch
	maxPastPeriodCount = 16
	// MinRecordedCorrection exceeds the error with which heartbeats report the clocks.
	MinRecordedCorrection = 50 * time.Millisecond
	// minCatchUp exceeds the error of a carried time.
	minCatchUp = time.Second
)

// wallTime is a *pb.TimeSample or a *pb.CarriedTime.
type wallTime interface {
	GetWallUs() int64
	GetUnverifiedOffsetUs() int64
}

// GetVerifiedWall returns the wall time of sample without its unverified offset.
func GetVerifiedWall(sample wallTime) int64 {
	return sample.GetWallUs() - sample.GetUnverifiedOffsetUs()
}

// IsOffsetReported reports whether status warns of the unverified offset of sample.
func IsOffsetReported(sample *pb.TimeSample) bool {
	return clock.ConvertMicroseconds(sample.GetUnverifiedOffsetUs()-sample.GetAcceptedOffsetUs()) > MaxUnreportedOffset
}

// extrapolateSample advances previous to uptime.
func extrapolateSample(previous *pb.TimeSample, uptime int64) *pb.TimeSample {
	next := previous.CloneVT()
	next.WallUs, next.UptimeUs = previous.WallUs+uptime-previous.UptimeUs, uptime
	return next
}

// moveWall changes the wall time and leaves the verified wall time as it is.
func moveWall(sample *pb.TimeSample, wall int64) {
	sample.UnverifiedOffsetUs += wall - sample.WallUs
	sample.WallUs = wall
}

// slewSample moves the wall time toward clockWall, by what the slew rate allows in elapsed microseconds.
func slewSample(sample *pb.TimeSample, clockWall, elapsed int64) {
	if difference, limit := clockWall-sample.WallUs, elapsed/SlewDivisor; clock.ConvertMicroseconds(difference).Abs() <= maxSlewedDifference {
		moveWall(sample, sample.WallUs+min(max(difference, -limit), limit))
	}
}

// recordSlew adds the slew from previousWall to the totals of sample, unless the difference from clockWall was within its error.
func recordSlew(sample *pb.TimeSample, previousWall, clockWall int64, version clusterversion.Version) {
	slew, totals := sample.WallUs-previousWall, sample.SlewTotals
	if version >= clusterversion.Version4 && slew != 0 && clock.ConvertMicroseconds(clockWall-previousWall).Abs() > MinRecordedCorrection {
		sample.SlewTotals = &pb.SlewTotals{
			ForwardUs: totals.GetForwardUs() + max(0, slew), BackwardUs: totals.GetBackwardUs() + max(0, -slew), LastUptimeUs: sample.UptimeUs,
		}
	}
}

// hasUnconfirmedSlew reports whether slewing has reduced an error since the last recorded confirmation.
func hasUnconfirmedSlew(sample *pb.TimeSample) bool {
	totals := sample.SlewTotals
	return clock.ConvertMicroseconds(max(totals.GetForwardUs(), totals.GetBackwardUs())) > MinRecordedCorrection &&
		!slices.ContainsFunc(sample.PastPeriods, func(period *pb.DatePeriod) bool {
			return period.WasCorrected && period.EndUptimeUs >= totals.LastUptimeUs
		})
}

// catchUpSample adds the time that the controller's monotonic clock has missed, as in a frozen virtual
// machine. Another node's monotonic clock and the voters' wall clocks must both show it.
func catchUpSample(sample *pb.TimeSample, carried *pb.CarriedTime, clockWall int64) {
	lag := min(GetVerifiedWall(carried)-GetVerifiedWall(sample), clockWall-sample.WallUs)
	if carried.GetEpoch() == sample.Epoch && clock.ConvertMicroseconds(lag) > minCatchUp {
		sample.WallUs += lag
	}
}

// resumeFromCarriedTimes adds the time without a controller, as the nodes that kept running measured
// it. carriedTimes is not empty. Of the newest epoch it takes the lower median, so that one fast clock
// among several adds nothing.
func resumeFromCarriedTimes(sample *pb.TimeSample, carriedTimes []*pb.CarriedTime) {
	epoch := slices.MaxFunc(carriedTimes, func(left, right *pb.CarriedTime) int { return cmp.Compare(left.Epoch, right.Epoch) }).Epoch
	carriedTimes = slices.DeleteFunc(carriedTimes, func(carried *pb.CarriedTime) bool { return carried.Epoch != epoch })
	slices.SortFunc(carriedTimes, func(left, right *pb.CarriedTime) int {
		return cmp.Compare(GetVerifiedWall(left), GetVerifiedWall(right))
	})
	median := carriedTimes[(len(carriedTimes)-1)/2]
	if epoch > sample.Epoch {
		// The system range was restored from a copy.
		sample.WallUs, sample.UnverifiedOffsetUs, sample.Epoch = median.WallUs, median.UnverifiedOffsetUs, epoch
		return
	}
	sample.WallUs += max(0, GetVerifiedWall(median)-GetVerifiedWall(sample))
}

// resumeAfterStop takes the wall time from the voters' clocks, because no node has measured the stop.
// It keeps the stored time if those clocks are just behind it, or are provably wrong.
func resumeAfterStop(sample *pb.TimeSample, clockWall int64) {
	verifiedWall := GetVerifiedWall(sample)
	switch {
	case sample.Epoch == 0:
		// The stored time of format 1 followed the clocks, so it is no more reliable than they are.
		sample.WallUs, sample.UnverifiedOffsetUs = clockWall, max(0, clockWall-sample.WallUs)
	case clockWall >= sample.WallUs:
		moveWall(sample, clockWall)
	case clock.ConvertMicroseconds(sample.WallUs-clockWall) > MaxClockSkew &&
		clock.ConvertMicroseconds(verifiedWall-clockWall) <= maxSlewedDifference:
		moveWall(sample, max(clockWall, min(verifiedWall, sample.WallUs)))
	}
	sample.Epoch++
}

// boundInheritedTime limits the verified time of an earlier release, which may stem from the wall clocks of format 1, to
// latestVerifiedWall. The new epoch discards the times that nodes carry.
func boundInheritedTime(sample *pb.TimeSample, latestVerifiedWall int64) {
	sample.UnverifiedOffsetUs = max(sample.UnverifiedOffsetUs, sample.WallUs-latestVerifiedWall)
	sample.Epoch += firstBoundedEpoch
}

// confirmSample sets the wall time to clockWall. The verified wall time follows it back, but forward only with clearsOffset:
// clocks that are all ahead look exactly like a long stop.
func confirmSample(sample *pb.TimeSample, clockWall int64, clearsOffset bool) {
	if moveWall(sample, clockWall); clearsOffset || sample.UnverifiedOffsetUs < 0 {
		sample.UnverifiedOffsetUs = 0
	}
	sample.Epoch++
}

// recordStep notes which dates clients may hold after the wall time has moved from previousWall to that of sample. It
// ignores a short step forward, and a step back that is below the resolution of HTTP dates.
func recordStep(sample *pb.TimeSample, previousWall int64, version clusterversion.Version) {
	switch step := clock.ConvertMicroseconds(sample.WallUs - previousWall); {
	case step > -time.Second && step <= maxUncheckedGap:
	case version >= clusterversion.Version3:
		endPeriod(sample, previousWall, false, version)
	case step < 0:
		sample.RetractedWallUs = max(sample.RetractedWallUs, previousWall+clock.PeriodMargin.Microseconds())
	}
}

// recordStop is recordStep for resumeAfterStop. If the clocks are behind the stored time, the step says nothing of the downtime.
func recordStop(sample *pb.TimeSample, storedWall, clockWall int64, version clusterversion.Version) {
	if version < clusterversion.Version4 || clock.ConvertMicroseconds(storedWall-clockWall) <= MaxClockSkew {
		if step := sample.WallUs - storedWall; version >= clusterversion.Version4 && clock.ConvertMicroseconds(step) <= maxUncheckedGap {
			if clock.HasConflictWithoutLead(sample) {
				// In ShortStepsUs, the step would also widen the bounds of the times after the stop.
				endPeriod(sample, storedWall, false, version)
				return
			}
			sample.ShortStepsUs += max(1, step) // A stop without a step counts too.
		}
		recordStep(sample, storedWall, version)
		return
	}
	endPeriod(sample, storedWall, false, version)
	ended := sample.PastPeriods[len(sample.PastPeriods)-1]
	ended.HasUnmeasuredDowntime, ended.RemainingLeadUs = true, sample.WallUs-clockWall
}

// extendRecoveredPeriods moves the stops that follow newest, the last sample of the object ranges, to a later uptime than that.
// A system range from the archive has recorded them at its own, older uptime. The sample of a commit time can be newer than
// newest, so the uptime of sample may be raised to clock.PeriodMargin beyond it.
func extendRecoveredPeriods(sample, newest *pb.TimeSample) (isExtended bool) {
	margin := clock.PeriodMargin.Microseconds()
	endUptime, nextWall := newest.GetUptimeUs()+margin, sample.PeriodStartWallUs
	for _, period := range slices.Backward(sample.PastPeriods) {
		isDowntime := period.LastWallUs < nextWall && !period.WasCorrected && !clock.IsCorrectionMarker(period) && period.MergedEndUptimeUs == 0
		if !isDowntime || newest.GetUptimeUs() == 0 || newest.WallUs >= nextWall || period.EndUptimeUs >= endUptime {
			break
		}
		period.EndUptimeUs, period.LastWallUs = endUptime, max(period.LastWallUs, min(newest.WallUs+margin, nextWall)+margin)
		sample.UptimeUs, nextWall, isExtended = max(sample.UptimeUs, endUptime), period.FirstWallUs, true
	}
	return isExtended
}

// recordCorrection is recordStep for a confirmation. A rollback needs even a short one, by which all earlier dates were wrong.
func recordCorrection(sample *pb.TimeSample, previousWall int64, version clusterversion.Version) {
	if version < clusterversion.Version3 {
		recordStep(sample, previousWall, version)
	} else if clock.ConvertMicroseconds(sample.WallUs-previousWall).Abs() > MinRecordedCorrection ||
		hasUnconfirmedSlew(sample) || clock.HasUnconfirmedConflict(sample) {
		endPeriod(sample, previousWall, true, version)
	}
}

func endPeriod(sample *pb.TimeSample, previousWall int64, wasCorrected bool, version clusterversion.Version) {
	period := &pb.DatePeriod{
		FirstWallUs: cmp.Or(sample.PeriodStartWallUs, previousWall-sample.UptimeUs-sample.ShortStepsUs), LastWallUs: previousWall + clock.PeriodMargin.Microseconds(),
		EndUptimeUs: sample.UptimeUs, WasCorrected: wasCorrected, ShortStepsUs: sample.ShortStepsUs,
	}
	sample.ShortStepsUs = 0
	sample.PeriodStartWallUs, sample.PastPeriods = sample.WallUs, limitPeriods(append(clock.DecodeCorrections(sample).PastPeriods, period), version)
	if version < clusterversion.Version4 {
		sample.PastPeriods = clock.EncodeCorrections(sample)
	}
}

func hasFieldOfVersion4(period *pb.DatePeriod) bool {
	return period.WasCorrected || period.MergedEndUptimeUs != 0 || period.HasUnmeasuredDowntime || period.ShortStepsUs != 0
}

// limitPeriods merges two adjacent periods if there are too many. A merge only adds to what clock.WasIssuedBefore
// reports for dates from a version's LastModified on, and adds least where a step forward separates the periods.
func limitPeriods(periods []*pb.DatePeriod, version clusterversion.Version) []*pb.DatePeriod {
	if len(periods) <= maxPastPeriodCount {
		return periods
	}
	for index, older := range periods[:len(periods)-1] {
		if older.WasCorrected && (version < clusterversion.Version4 || !periods[index+1].WasCorrected) {
			continue // recordMerge cannot keep that the correction has ended a conflict, nor its size below cluster version 4.
		}
		if newer := periods[index+1]; older.LastWallUs < newer.FirstWallUs {
			recordMerge(older, newer, version)
			newer.FirstWallUs = older.FirstWallUs
			return slices.Delete(periods, index, index+1)
		}
	}
	older, newer := periods[0], periods[1]
	recordMerge(older, newer, version)
	newer.FirstWallUs, newer.LastWallUs = min(older.FirstWallUs, newer.FirstWallUs), max(older.LastWallUs, newer.LastWallUs)
	newer.EndUptimeUs = older.EndUptimeUs
	return periods[1:]
}

// recordMerge keeps in newer what clock.LocateTime needs of the step from older.
func recordMerge(older, newer *pb.DatePeriod, version clusterversion.Version) {
	if version < clusterversion.Version4 {
		return
	}
	newer.HasUnmeasuredDowntime = newer.HasUnmeasuredDowntime || older.HasUnmeasuredDowntime
	newer.RemainingLeadUs = max(newer.RemainingLeadUs, older.RemainingLeadUs)
	newer.ShortStepsUs += older.ShortStepsUs
	newer.MergedEndUptimeUs = cmp.Or(newer.MergedEndUptimeUs, newer.EndUptimeUs)
	newer.MergedCorrectionUs += older.MergedCorrectionUs + max(0, older.LastWallUs-newer.LastWallUs)
	if step := newer.FirstWallUs - older.LastWallUs + clock.PeriodMargin.Microseconds(); step < 0 || older.WasCorrected {
		newer.MergedCorrectionUs += max(step, -step)
	} else {
		newer.ShortStepsUs += step
	}
}

// chooseWall returns the median of the voters' clocks, or expected if readings are no majority.
// When readings are missing or voterCount is even, several readings could be that median, and the one
// closest to expected is chosen: the result differs from it only as far as a majority of all voters does.
func chooseWall(readings []int64, voterCount int, expected int64) (wall int64, hasMajority bool) {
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
