package clustertime

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

// Timeline locates times in the periods of one sample.
type Timeline struct {
	now *pb.TimeSample
	// periods are in the order of their occurrence, and end with the current one.
	periods []period
}

// period is an interval without a stop or a step, or several that were joined.
type period struct {
	firstWall, lastWall    int64
	startUptime, endUptime int64
	// hasRepeatedTimes means that the period was joined across a step back, or that a recovery has lost one.
	hasRepeatedTimes bool
	// endsInDoubt means that the time to the next period was measured, with an error of at most their overlap.
	endsInDoubt bool
}

func (p period) containsWall(wall int64, margin time.Duration) bool {
	// The first wall time of the first period may be an estimate.
	return (p.firstWall <= wall || p.startUptime == 0 && p.firstWall-wall < time.Minute.Microseconds()) &&
		wall <= p.lastWall+margin.Microseconds()
}

// NewTimeline returns the periods up to now.
func NewTimeline(now *pb.TimeSample) *Timeline {
	t := &Timeline{now: now}
	startUptime := int64(0)
	for _, past := range listPastPeriods(now) {
		t.periods = append(t.periods, period{
			firstWall: past.FirstWallUs, lastWall: getMeasuredLastWall(past),
			startUptime: startUptime, endUptime: getEndUptime(past), hasRepeatedTimes: past.MergedCorrectionUs != 0,
			endsInDoubt: past.EndsInDoubt && past.MergedCorrectionUs == 0,
		})
		startUptime = getEndUptime(past)
	}
	t.periods = append(t.periods, period{
		firstWall: getPeriodStart(now), lastWall: now.GetWallUs(), startUptime: startUptime, endUptime: math.MaxInt64,
	})
	return t
}

func (t *Timeline) makePosition(index int, wall int64) *pb.TimePosition {
	p := t.periods[index]
	position := &pb.TimePosition{
		WallUs: wall, StartUptimeUs: p.startUptime, EndUptimeUs: p.endUptime,
		LastWallUs: p.lastWall, LastUptimeUs: min(p.endUptime, t.now.GetUptimeUs()),
	}
	for _, later := range t.periods[index+1:] {
		position.MinLaterWallUs = min(later.firstWall, cmp.Or(position.MinLaterWallUs, later.firstWall))
	}
	return position
}

// UnmeasuredTimeError refuses a time that the periods do not locate.
type UnmeasuredTimeError struct {
	// Cause continues a sentence whose subject is the time.
	Cause string
	// Periods has one line for each period, with the number that LocateClusterTime takes.
	Periods string
}

func (e *UnmeasuredTimeError) Error() string { return "the time " + e.Cause }

func (t *Timeline) makeRefusal(format string, arguments ...any) error {
	var lines []string
	for index, p := range t.periods {
		line := fmt.Sprintf("  period %d: %s to %s", index+1, FormatWall(p.firstWall), FormatWall(p.lastWall))
		if p.hasRepeatedTimes {
			line += ", with unlisted steps"
		}
		lines = append(lines, line)
	}
	return &UnmeasuredTimeError{Cause: fmt.Sprintf(format, arguments...), Periods: strings.Join(lines, "\n")}
}

// FormatWall formats a wall time in RFC 3339, with its milliseconds.
func FormatWall(wall int64) string {
	return time.UnixMicro(wall).UTC().Format("2006-01-02T15:04:05.000Z")
}

// LocateOperatorTime returns the first and the last moment at which a clock can have shown wall, if the cluster time
// is now ahead of that clock by lead. They also enclose the moment at which the cluster time was wall.
// It fails unless all of them follow the last stop or step. A failover in doubt is neither, and only adds to their distance.
func (t *Timeline) LocateOperatorTime(wall, lead int64) (first, last *pb.TimePosition, err error) {
	firstWall, lastWall := wall+min(0, lead), wall+max(0, lead)
	// Slews have changed the lead since then.
	totals := t.now.GetSlewTotals()
	minUptime := t.now.GetUptimeUs() - (t.now.GetWallUs() - firstWall) - totals.GetForwardUs() - totals.GetBackwardUs()
	maxSlew := max(0, totals.GetLastUptimeUs()-minUptime) / slewDivisor
	firstWall -= min(totals.GetForwardUs(), maxSlew)
	lastWall += min(totals.GetBackwardUs(), maxSlew)

	index, lastIndex := len(t.periods)-1, len(t.periods)-1
	for ; index > 0 && t.periods[index-1].endsInDoubt && firstWall <= t.periods[index-1].lastWall; index-- {
		lastWall += t.periods[index-1].lastWall - t.periods[index].firstWall
	}
	for lastIndex > index && lastWall < t.periods[lastIndex].firstWall {
		lastIndex--
	}
	switch {
	case hasUnlistedSteps(t.now):
		return nil, nil, t.makeRefusal("may precede a stop or a step that an earlier release has not recorded")
	case index > 0 && wall < t.periods[index].firstWall:
		return nil, nil, t.makeRefusal("precedes the last stop of the cluster or step of its time")
	case index > 0 && firstWall < t.periods[index].firstWall:
		return nil, nil, t.makeRefusal("may precede the last stop of the cluster or step of its time, "+
			"because the cluster time may have differed from this host's clock by %v",
			clock.ConvertMicroseconds(wall-firstWall).Round(time.Millisecond))
	case slices.ContainsFunc(t.periods[:index], func(p period) bool { return p.containsWall(wall, 0) }):
		return nil, nil, t.makeRefusal("has also occurred before the cluster time stepped back")
	}
	return t.makePosition(index, firstWall), t.makePosition(lastIndex, lastWall), nil
}

// LocateClusterTime returns the moment at which the cluster time was wall. periodNumber counts from 1, and may be 0
// if only one period has that time.
func (t *Timeline) LocateClusterTime(wall int64, periodNumber int) (*pb.TimePosition, error) {
	indexes := t.findPeriods(wall, PeriodMargin)
	switch {
	case periodNumber != 0 && !slices.Contains(indexes, periodNumber-1):
		return nil, t.makeRefusal("is not within period %d", periodNumber)
	case periodNumber != 0:
		indexes = []int{periodNumber - 1}
	case len(indexes) == 0:
		return nil, t.makeRefusal("is within no period of the cluster time")
	case len(indexes) > 1:
		return nil, t.makeRefusal("is within %d periods of the cluster time", len(indexes))
	}
	if t.periods[indexes[0]].hasRepeatedTimes {
		return nil, t.makeRefusal("may have occurred twice within period %d", indexes[0]+1)
	}
	return t.makePosition(indexes[0], wall), nil
}

func (t *Timeline) findPeriods(wall int64, margin time.Duration) (indexes []int) {
	for index, p := range t.periods {
		if p.containsWall(wall, margin) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// Order is the position of a moment relative to an event.
type Order int

// The values of Order.
const (
	OrderBefore Order = iota
	// OrderUnknown means that the date of the event has occurred both before and after the moment.
	OrderUnknown
	OrderAfter
)

// CompareWithDate orders position relative to an event of which only a date is stored. That date may be up to margin
// beyond the time of the event.
func (t *Timeline) CompareWithDate(position *pb.TimePosition, date int64, margin time.Duration) Order {
	followsDateIn := func(index int) bool {
		return cmp.Or(cmp.Compare(position.StartUptimeUs, t.periods[index].startUptime), cmp.Compare(position.WallUs, date)) >= 0
	}
	indexes := t.findPeriods(date, PeriodMargin+margin)
	switch {
	case len(indexes) == 0 && position.WallUs >= date, len(indexes) > 0 && followsDateIn(indexes[len(indexes)-1]):
		return OrderAfter
	case len(indexes) > 0 && followsDateIn(indexes[0]):
		return OrderUnknown
	}
	return OrderBefore
}

// GetAge returns at least the time for which the cluster has run since position.
func (t *Timeline) GetAge(position *pb.TimePosition) time.Duration {
	return clock.ConvertMicroseconds(t.now.GetUptimeUs() - position.LastUptimeUs + position.LastWallUs - position.WallUs)
}
