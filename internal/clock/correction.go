package clock

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// The third release exits on DatePeriod.was_corrected. At cluster version 3, a correction marker follows the period instead: a
// period with the same end uptime, for which WasIssuedBefore matches no date. It begins where the next period does, so the third
// release can merge it like any other.

func makeCorrectionMarker(nextWall, uptime int64) *pb.DatePeriod {
	return &pb.DatePeriod{FirstWallUs: nextWall, LastWallUs: nextWall - time.Second.Microseconds(), EndUptimeUs: uptime}
}

// IsCorrectionMarker reports whether past stands for WasCorrected of the period before it.
func IsCorrectionMarker(past *pb.DatePeriod) bool {
	return past.LastWallUs == past.FirstWallUs-time.Second.Microseconds()
}

// EncodeCorrections returns the past periods of sample, with a marker instead of each WasCorrected.
func EncodeCorrections(sample *pb.TimeSample) (periods []*pb.DatePeriod) {
	for index, past := range sample.CloneVT().PastPeriods {
		if periods = append(periods, past); past.WasCorrected {
			past.WasCorrected = false
			periods = append(periods, makeCorrectionMarker(getNextWall(sample, index), past.EndUptimeUs))
		}
	}
	return periods
}

// DecodeCorrections returns sample, or a copy with WasCorrected instead of each marker.
func DecodeCorrections(sample *pb.TimeSample) *pb.TimeSample {
	if !slices.ContainsFunc(sample.GetPastPeriods(), IsCorrectionMarker) {
		return sample
	}
	sample = sample.CloneVT()
	for index, next := range sample.PastPeriods[1:] {
		if IsCorrectionMarker(next) {
			sample.PastPeriods[index].WasCorrected = true
		}
	}
	sample.PastPeriods = slices.DeleteFunc(sample.PastPeriods, IsCorrectionMarker)
	return sample
}
