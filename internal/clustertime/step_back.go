package clustertime

import (
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// GetLaterStepBack bounds the step that has taken the time back below wall since uptime, or returns 0. uptime is 0 if it is unknown.
func GetLaterStepBack(now *pb.TimeSample, wall, uptime int64) int64 {
	second := convertToSecond(wall)
	for _, interval := range GetLedger(now).Retired {
		if interval.FirstSecond <= second && second <= interval.LastSecond &&
			interval.SharedFromUptimeUs != neverShared && uptime < interval.SharedFromUptimeUs+PeriodMargin.Microseconds() {
			return (interval.LastSecond + 1 - interval.FirstSecond) * time.Second.Microseconds()
		}
	}
	return 0
}

// ListCorrections returns the steps that may have followed wall, except those that only skip a downtime.
func ListCorrections(now *pb.TimeSample, wall int64) (corrections []*pb.TimeCorrection) {
	periods := listPastPeriods(now)
	mayFollowWall, mayBeBehind := false, false
	for index, period := range periods {
		nextWall := getPeriodStart(now)
		if index+1 < len(periods) {
			nextWall = periods[index+1].FirstWallUs
		}
		step, size := nextWall-getMeasuredLastWall(period), period.MergedCorrectionUs
		if period.WasCorrected || mayBeBehind || step < 0 {
			size += max(step, -step)
		}
		if mayFollowWall = mayFollowWall || wall <= period.LastWallUs; mayFollowWall && size > 0 {
			corrections = append(corrections, &pb.TimeCorrection{UptimeUs: getEndUptime(period) + PeriodMargin.Microseconds(), SizeUs: size})
		}
		mayBeBehind = period.HasUnmeasuredDowntime
	}
	return corrections
}
