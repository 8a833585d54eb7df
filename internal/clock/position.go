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

// period is an interval without a step of the cluster time.
type period struct {
	firstWall, lastWall                int64
	startUptime, endUptime, lastUptime int64
	// correction is what later steps show to be missing from the wall times of the period.
	correction int64
}

func (p period) makePosition(wall int64) *pb.TimePosition {
	return &pb.TimePosition{WallUs: wall, StartUptimeUs: p.startUptime, EndUptimeUs: p.endUptime, LastWallUs: p.lastWall, LastUptimeUs: p.lastUptime}
}

// listPeriods returns the newest period first. It assumes that the present time is correct, and that a time which was ahead
// had got there by the stops before its correction.
func listPeriods(sample *pb.TimeSample) []period {
	periods := []period{{firstWall: sample.GetPeriodStartWallUs(), lastWall: sample.GetWallUs(), endUptime: math.MaxInt64, lastUptime: sample.GetUptimeUs()}}
	for _, past := range slices.Backward(sample.GetPastPeriods()) {
		next := &periods[len(periods)-1]
		next.startUptime = past.EndUptimeUs
		p := period{firstWall: past.FirstWallUs, lastWall: past.LastWallUs - PeriodMargin.Microseconds(),
			endUptime: past.EndUptimeUs, lastUptime: past.EndUptimeUs, correction: next.correction}
		if step := next.firstWall - p.lastWall; step < 0 || past.WasCorrected {
			p.correction += step
		} else if p.correction < 0 {
			p.correction = min(0, p.correction+step)
		}
		periods = append(periods, p)
	}
	return periods
}

// LocateTime returns the first and the last moment that an operator can mean by wall. They differ only if wall precedes a
// correction of the cluster time: it may then be the true time, or a date that the cluster has issued.
func LocateTime(sample *pb.TimeSample, wall int64) (first, last *pb.TimePosition) {
	periods := listPeriods(sample)
	trueIndex := slices.IndexFunc(periods, func(p period) bool { return p.startUptime == 0 || p.firstWall+p.correction <= wall })
	positions := []*pb.TimePosition{periods[trueIndex].makePosition(wall - periods[trueIndex].correction)}
	for _, p := range periods {
		if trueIndex > 0 && p.firstWall <= wall && wall <= p.lastWall+PeriodMargin.Microseconds() {
			positions = append(positions, p.makePosition(wall))
		}
	}
	comparePositions := func(left, right *pb.TimePosition) int {
		return cmp.Or(cmp.Compare(left.StartUptimeUs, right.StartUptimeUs), cmp.Compare(left.WallUs, right.WallUs))
	}
	return slices.MinFunc(positions, comparePositions), slices.MaxFunc(positions, comparePositions)
}

// CorrectFutureDate returns the true time of a stored date that is in the future because the cluster time was ahead.
// It returns any other date unchanged. A stored date may exceed the time of its command by margin.
func CorrectFutureDate(sample *pb.TimeSample, date int64, margin time.Duration) int64 {
	if margin += PeriodMargin; date > sample.GetWallUs()+margin.Microseconds() {
		for _, p := range listPeriods(sample) {
			if p.firstWall <= date && date <= p.lastWall+margin.Microseconds() {
				return date + p.correction
			}
		}
	}
	return date
}
