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
