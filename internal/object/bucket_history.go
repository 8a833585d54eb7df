package object

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// HistoryHourCount is the length of a bucket's history, which covers a weekend.
	HistoryHourCount    = 72
	microsecondsPerHour = int64(time.Hour / time.Microsecond)
)

// GetHour returns pb.BucketHour.Hour for a time in microseconds.
func GetHour(wall int64) uint32 { return uint32(max(0, wall) / microsecondsPerHour) }

// GetHourStart reverses GetHour.
func GetHourStart(hour uint32) int64 { return int64(hour) * microsecondsPerHour }

// AddHistory adds the hours of term to history. An hour replaces any other that is a multiple of HistoryHourCount away,
// so the entries of a clock that was ahead do not displace correct ones for good.
func AddHistory(history, term *pb.BucketHistory) {
	for _, added := range term.Hours {
		index := slices.IndexFunc(history.Hours, func(kept *pb.BucketHour) bool { return kept.Hour%HistoryHourCount == added.Hour%HistoryHourCount })
		switch {
		case index < 0:
			history.Hours = append(history.Hours, added.CloneVT())
		case history.Hours[index].Hour != added.Hour:
			history.Hours[index] = added.CloneVT()
		default:
			AddHour(history.Hours[index], added)
		}
	}
}

// AddHour adds the counts of term to sum, and keeps the later error.
func AddHour(sum, term *pb.BucketHour) {
	sum.WrittenCount += term.WrittenCount
	sum.WrittenBytes += term.WrittenBytes
	if sum.FailedCount += term.FailedCount; term.LastErrorUs > sum.LastErrorUs {
		sum.LastErrorCode, sum.LastErrorUs = term.LastErrorCode, term.LastErrorUs
	}
}
