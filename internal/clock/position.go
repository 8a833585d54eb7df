package clock

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// PeriodMargin is added to the last wall time of a pb.DatePeriod, because a node's time exceeds its sample by the sample's age.
const PeriodMargin = 5 * time.Second

// SlewDivisor limits the slewing of the cluster time to 500 ppm, or 43 s per day.
const SlewDivisor = 2000

// MaxShortStep is the longest step forward at a stop that ends no period.
const MaxShortStep = time.Minute

// FirstBoundedEpoch is added once to the epoch of a sample, which otherwise counts the stops and confirmations.
const FirstBoundedEpoch = 1 << 32

// unboundedCorrection is below every real correction, and leaves room for sums.
const unboundedCorrection = math.MinInt64 / 4

// period is an interval without a step of the cluster time.
type period struct {
	firstWall, lastWall                int64
	startUptime, endUptime, lastUptime int64
	// The corrections bound what later steps show to be missing from the wall times of the period.
	minCorrection, maxCorrection int64
	// minLaterWall is the lowest firstWall of the later periods, or 0 without one.
	minLaterWall int64
}

func (p period) makePosition(wall int64) *pb.TimePosition {
	return &pb.TimePosition{WallUs: wall, StartUptimeUs: p.startUptime, EndUptimeUs: p.endUptime, LastWallUs: p.lastWall, LastUptimeUs: p.lastUptime,
		MinLaterWallUs: p.minLaterWall}
}

// clockConflict lasts from a stop that finds the clocks behind the stored time until the next confirmation. Either time can be the wrong one.
type clockConflict struct {
	isOpen bool
	// maxLead is the lead of the cluster time if those clocks were correct.
	maxLead int64
}

// findConflict returns the conflict at the start of the period that follows the first pastCount past periods.
func findConflict(sample *pb.TimeSample, pastCount int) (conflict clockConflict) {
	for index, past := range sample.GetPastPeriods()[:pastCount] {
		if past.WasCorrected {
			conflict = clockConflict{}
		} else if past.HasUnmeasuredDowntime || getStep(sample, index) < 0 {
			conflict = clockConflict{true, max(conflict.maxLead, past.RemainingLeadUs)}
		}
	}
	return conflict
}

func findCurrentConflict(sample *pb.TimeSample) clockConflict {
	sample = DecodeCorrections(sample)
	return findConflict(sample, len(sample.GetPastPeriods()))
}

// HasUnconfirmedConflict reports whether a stop has found the clocks behind the stored time since the last recorded confirmation.
func HasUnconfirmedConflict(sample *pb.TimeSample) bool {
	return findCurrentConflict(sample).isOpen
}

// HasConflictWithoutLead is HasUnconfirmedConflict for a conflict that has no recorded lead of the cluster time.
func HasConflictWithoutLead(sample *pb.TimeSample) bool {
	return findCurrentConflict(sample) == clockConflict{isOpen: true}
}

// getStep returns the step that ended the past period at index.
func getStep(sample *pb.TimeSample, index int) int64 {
	return getNextWall(sample, index) - sample.PastPeriods[index].LastWallUs + PeriodMargin.Microseconds()
}

// getNextWall returns the wall time after the step that ended the past period at index.
func getNextWall(sample *pb.TimeSample, index int) int64 {
	if index+1 < len(sample.PastPeriods) {
		return sample.PastPeriods[index+1].FirstWallUs
	}
	return sample.PeriodStartWallUs
}

// includeStops extends the corrections to the time before stops whose steps forward add up to steps. An error can have begun at
// any of them, and during a conflict it can have ended there. The correction was at most steps higher, because no downtime is negative.
func (p *period) includeStops(steps int64, conflict clockConflict) {
	if conflict.isOpen {
		p.minCorrection, p.maxCorrection = min(p.minCorrection, -conflict.maxLead), p.maxCorrection+steps
	} else if p.maxCorrection < 0 {
		p.maxCorrection = min(0, p.maxCorrection+steps)
	}
}

// listPeriods returns the newest period first. The correction before a step is the one after it, plus the step, minus the downtime,
// which no node measures. It assumes that the present time is correct, and that no stop outside a clockConflict has reduced an error.
func listPeriods(sample *pb.TimeSample) []period {
	pastCount := len(sample.GetPastPeriods())
	periods := []period{{firstWall: sample.GetPeriodStartWallUs(), lastWall: sample.GetWallUs(), endUptime: math.MaxInt64, lastUptime: sample.GetUptimeUs()}}
	// maxLead is left out: it can be years, and would apply to every time until the next confirmation.
	periods[0].includeStops(sample.GetShortStepsUs(), clockConflict{isOpen: HasUnconfirmedConflict(sample)})
	// Below cluster version 4, the recorded start of the first period is late by its short steps. Each of them began an epoch.
	maxUnrecordedSteps := max(0, int64(sample.GetEpoch()%FirstBoundedEpoch)-int64(pastCount)) * MaxShortStep.Microseconds()
	for index, past := range slices.Backward(sample.GetPastPeriods()) {
		next := &periods[len(periods)-1]
		next.startUptime = cmp.Or(past.MergedEndUptimeUs, past.EndUptimeUs)
		p := period{firstWall: past.FirstWallUs, lastWall: past.LastWallUs - PeriodMargin.Microseconds(),
			endUptime: next.startUptime, lastUptime: next.startUptime, minCorrection: next.minCorrection, maxCorrection: next.maxCorrection}
		p.minLaterWall = min(next.firstWall, cmp.Or(next.minLaterWall, next.firstWall))
		conflict, initialWall := findConflict(sample, index), sample.PastPeriods[0].FirstWallUs-maxUnrecordedSteps
		switch step := getStep(sample, index); {
		case past.WasCorrected:
			// A stop with clocks that are behind ends no period, so a lag can begin anywhere in p.
			p.minCorrection, p.maxCorrection = min(0, p.minCorrection+step), p.maxCorrection+step
		case step < 0:
			// Below cluster version 4, this may be a stop too. An error that began after init is at most the unmeasured time.
			unmeasured := p.lastWall - initialWall - p.endUptime
			p.minCorrection, p.maxCorrection = min(p.minCorrection+step, -unmeasured), p.maxCorrection+step
		default:
			p.includeStops(step, conflict)
		}
		if past.MergedEndUptimeUs != 0 {
			p.minCorrection, p.maxCorrection = min(0, p.minCorrection)-past.MergedCorrectionUs, max(0, p.maxCorrection)+past.MergedCorrectionUs
			conflict = clockConflict{conflict.isOpen || past.HasUnmeasuredDowntime, max(conflict.maxLead, past.RemainingLeadUs) + past.MergedCorrectionUs}
		}
		// Below cluster version 4, only the uptime shows the short stops within p.
		unmeasured := p.lastWall - initialWall - p.endUptime
		if index > 0 {
			previous := sample.PastPeriods[index-1]
			unmeasured = p.lastWall - p.firstWall - p.endUptime + cmp.Or(previous.MergedEndUptimeUs, previous.EndUptimeUs)
		}
		if past.ShortStepsUs == 0 {
			conflict.maxLead = 0 // maxLead exists only from cluster version 4, so p has no stop.
		}
		p.includeStops(max(past.ShortStepsUs, unmeasured), conflict)
		if past.HasUnmeasuredDowntime && p.minCorrection < 0 {
			p.minCorrection = unboundedCorrection // The time was ahead by that downtime too.
		}
		periods = append(periods, p)
	}
	return periods
}

// LocateTime returns the first and the last moment that an operator can mean by wall. They differ only if wall precedes a
// correction of the cluster time: it may then be the true time, which is known within bounds, or a date that the cluster has issued.
func LocateTime(sample *pb.TimeSample, wall int64) (first, last *pb.TimePosition) {
	sample = DecodeCorrections(sample)
	periods := listPeriods(sample)
	forward, backward := boundLaterSlews(sample, periods, wall)
	positions := slices.Concat(listPositions(periods, wall), listPositions(periods, wall-forward), listPositions(periods, wall+backward))
	return slices.MinFunc(positions, comparePositions), slices.MaxFunc(positions, comparePositions)
}

// boundLaterSlews returns how much of an error at wall slewing can have removed, which the step of a confirmation then lacks.
// It returns zeros unless a confirmation follows wall.
func boundLaterSlews(sample *pb.TimeSample, periods []period, wall int64) (forward, backward int64) {
	totals := sample.GetSlewTotals()
	earliest := slices.MinFunc(listPositions(periods, wall-totals.GetForwardUs()), comparePositions)
	if !slices.ContainsFunc(sample.GetPastPeriods(), func(past *pb.DatePeriod) bool {
		return past.WasCorrected && past.EndUptimeUs > earliest.StartUptimeUs || past.MergedEndUptimeUs > earliest.StartUptimeUs
	}) {
		return 0, 0
	}
	earliestUptime := max(earliest.StartUptimeUs, earliest.LastUptimeUs-max(0, earliest.LastWallUs-earliest.WallUs)-totals.GetBackwardUs())
	limit := max(0, totals.GetLastUptimeUs()-earliestUptime) / SlewDivisor
	return min(totals.GetForwardUs(), limit), min(totals.GetBackwardUs(), limit)
}

// listPositions returns the extreme meanings of wall that the steps allow.
func listPositions(periods []period, wall int64) []*pb.TimePosition {
	firstIndex := slices.IndexFunc(periods, func(p period) bool { return p.startUptime == 0 || p.firstWall+p.maxCorrection <= wall })
	lastIndex := slices.IndexFunc(periods, func(p period) bool { return p.startUptime == 0 || p.firstWall+p.minCorrection <= wall })
	positions := []*pb.TimePosition{
		periods[firstIndex].makePosition(wall - periods[firstIndex].maxCorrection),
		periods[lastIndex].makePosition(wall - periods[lastIndex].minCorrection),
	}
	for _, p := range periods {
		if firstIndex > 0 && p.firstWall <= wall && wall <= p.lastWall+PeriodMargin.Microseconds() {
			positions = append(positions, p.makePosition(wall))
		}
	}
	return positions
}

func comparePositions(left, right *pb.TimePosition) int {
	return cmp.Or(cmp.Compare(left.StartUptimeUs, right.StartUptimeUs), cmp.Compare(left.WallUs, right.WallUs))
}

// CorrectFutureDate returns the latest true time of a stored date that is in the future because the cluster time was ahead.
// It returns any other date unchanged. A stored date may exceed the time of its command by margin.
func CorrectFutureDate(sample *pb.TimeSample, date int64, margin time.Duration) int64 {
	if margin += PeriodMargin; date > sample.GetWallUs()+margin.Microseconds() {
		for _, p := range listPeriods(DecodeCorrections(sample)) {
			if p.firstWall <= date && date <= p.lastWall+margin.Microseconds() {
				return date + p.maxCorrection
			}
		}
	}
	return date
}
