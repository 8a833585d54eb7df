package clustertime

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// maxPastPeriodCount bounds the periods of a sample that has a ledger.
const maxPastPeriodCount = 16

// StartLedger gives sample the fields of cluster version 5, unless it has them.
func StartLedger(sample *pb.TimeSample) {
	if sample.Dates != nil {
		return
	}
	ledger := GetLedger(sample)
	if hasUnlistedSteps(sample) {
		// From here on, the current period has none.
		period := appendPeriod(sample, &pb.DatePeriod{})
		ledger.Issued = mergeIntervals(ledger.Issued, makeInterval(period.FirstWallUs, sample.WallUs, 0))
		sample.PeriodStartWallUs = sample.WallUs
	}
	sample.Dates, sample.LedgerStartWallUs, sample.RetractedWallUs = ledger, sample.WallUs, 0
	sample.PeriodStartWallUs = getPeriodStart(sample)
	sample.PastPeriods = limitPeriods(listPastPeriods(sample))
}

// hasUnlistedSteps reports whether the current period may hold a stop or a step, as earlier releases listed only long ones.
func hasUnlistedSteps(sample *pb.TimeSample) bool {
	return sample.GetDates() == nil &&
		(sample.GetShortStepsUs() != 0 || sample.GetEpoch()%FirstBoundedEpoch > uint64(len(listPastPeriods(sample))))
}

// appendPeriod completes period as the current one of sample, and lists it as past.
func appendPeriod(sample *pb.TimeSample, period *pb.DatePeriod) *pb.DatePeriod {
	period.FirstWallUs = getPeriodStart(sample)
	period.LastWallUs = sample.WallUs + PeriodMargin.Microseconds()
	period.EndUptimeUs = sample.UptimeUs
	period.ShortStepsUs, sample.ShortStepsUs = sample.ShortStepsUs, 0
	sample.PastPeriods = append(sample.PastPeriods, period)
	return period
}

// endPeriod moves the wall time to nextWall. cause has only the fields that say why.
func endPeriod(sample *pb.TimeSample, nextWall int64, cause *pb.DatePeriod) {
	period := appendPeriod(sample, cause)
	moveWall(sample, nextWall)
	sample.PeriodStartWallUs = nextWall
	// Without a ledger, the periods are the only record of the dates.
	if sample.Dates != nil {
		// Without a step back, only the margin repeats. From cluster version 5, ranges keep such recent dates themselves.
		sharedFromUptime := int64(neverShared)
		if nextWall < getMeasuredLastWall(period) {
			sharedFromUptime = period.EndUptimeUs
		}
		sample.Dates = addPeriod(sample.Dates, period, nextWall, sharedFromUptime)
		sample.PastPeriods = limitPeriods(sample.PastPeriods)
	}
}

// markLostStep ends the current period, and marks those that may hold a step back at uptime which sample does not list.
func markLostStep(sample *pb.TimeSample, uptime int64) {
	endPeriod(sample, sample.WallUs, &pb.DatePeriod{})
	for _, period := range sample.PastPeriods {
		if getEndUptime(period) >= uptime {
			period.MergedCorrectionUs++
		}
	}
}

// limitPeriods joins the neighbors with the shortest step forward, within which each time still occurred once.
// If every step went back, it joins the oldest, which can then locate no time.
func limitPeriods(periods []*pb.DatePeriod) []*pb.DatePeriod {
	getStep := func(index int) int64 { return periods[index+1].FirstWallUs - getMeasuredLastWall(periods[index]) }
	for len(periods) > maxPastPeriodCount {
		bestIndex := 0
		for index := range len(periods) - 1 {
			if step := getStep(index); step >= 0 && (getStep(bestIndex) < 0 || step < getStep(bestIndex)) {
				bestIndex = index
			}
		}
		older, newer := periods[bestIndex], periods[bestIndex+1]
		newer.MergedCorrectionUs += older.MergedCorrectionUs + max(0, -getStep(bestIndex))
		newer.EndsInDoubt = false // It now holds a stop or a step.
		newer.FirstWallUs = min(older.FirstWallUs, newer.FirstWallUs)
		newer.LastWallUs = max(older.LastWallUs, newer.LastWallUs)
		periods = slices.Delete(periods, bestIndex, bestIndex+1)
	}
	return periods
}

// GetRemainingOverlap returns for how much longer the time is within the margin of the period before a stop. Only the
// records of a key keep such a date from being issued twice.
func GetRemainingOverlap(now *pb.TimeSample) time.Duration {
	periods := listPastPeriods(now)
	if len(periods) == 0 {
		return 0
	}
	lastWall := min(periods[len(periods)-1].LastWallUs, now.PeriodStartWallUs+PeriodMargin.Microseconds())
	lastWall += maxSampleAge.Microseconds()
	return max(0, time.Unix(convertToSecond(lastWall)+1, 0).Sub(time.UnixMicro(now.WallUs)))
}

// getEndUptime returns the uptime at which the next period begins.
func getEndUptime(period *pb.DatePeriod) int64 {
	return cmp.Or(period.MergedEndUptimeUs, period.EndUptimeUs)
}

// extendRecoveredPeriods moves the stops that follow newest, the last sample of the object ranges, to a later uptime
// than that. A system range from the archive has recorded them at its own, older uptime. The sample of a commit time
// can be newer than newest, so the uptime of sample may be raised to PeriodMargin beyond it.
func extendRecoveredPeriods(sample, newest *pb.TimeSample) (isExtended bool) {
	margin := PeriodMargin.Microseconds()
	endUptime, nextWall := newest.GetUptimeUs()+margin, sample.PeriodStartWallUs
	for _, period := range slices.Backward(listPastPeriods(sample)) {
		isDowntime := getMeasuredLastWall(period) <= nextWall && !period.WasCorrected && period.MergedEndUptimeUs == 0
		if !isDowntime || newest.GetUptimeUs() == 0 || newest.WallUs >= nextWall || period.EndUptimeUs >= endUptime {
			break
		}
		period.EndUptimeUs = endUptime
		period.LastWallUs = max(period.LastWallUs, min(newest.WallUs+margin, nextWall)+margin)
		sample.UptimeUs = max(sample.UptimeUs, endUptime)
		nextWall, isExtended = period.FirstWallUs, true
	}
	return isExtended
}
