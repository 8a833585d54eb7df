package object

import (
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const microsecondsPerDay = int64(24 * time.Hour / time.Microsecond)

// GetDay returns pb.UsageDay.Day for a time in microseconds.
func GetDay(wall int64) uint32 { return uint32(max(0, wall) / microsecondsPerDay) }

// GetDayStart reverses GetDay.
func GetDayStart(day uint32) int64 { return int64(day) * microsecondsPerDay }

// AddTraffic adds the request and byte counts of term to sum.
func AddTraffic(sum, term *pb.UsageDay) {
	sum.RequestCount += term.RequestCount
	sum.ReceivedBytes += term.ReceivedBytes
	sum.SentBytes += term.SentBytes
}
