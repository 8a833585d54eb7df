package clustertime

import (
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxIntervalCount bounds each list of dates. Every heartbeat response carries two.
	maxIntervalCount = 24
	// neverShared is the SharedFromUptimeUs of retired dates that can have named no other version.
	neverShared = math.MaxInt64
	// sharedSecondCost weighs a second in which versions lose their own date against one that is only retired.
	sharedSecondCost = 1000
)

// Lists of intervals are sorted and disjoint. They and their elements are immutable.

func convertToSecond(wall int64) int64 { return time.UnixMicro(wall).Unix() }

func makeInterval(firstWall, lastWall, sharedFromUptime int64) []*pb.DateInterval {
	first, last := convertToSecond(firstWall), convertToSecond(lastWall)
	if first > last {
		return nil
	}
	return []*pb.DateInterval{{FirstSecond: first, LastSecond: last, SharedFromUptimeUs: sharedFromUptime}}
}

// MayHaveIssued reports whether retired lists date as issued twice for a version that was committed at uptime.
// With AnyUptime, it reports whether the date is retired at all.
func MayHaveIssued(retired []*pb.DateInterval, date, uptime int64) bool {
	second := convertToSecond(date)
	return slices.ContainsFunc(retired, func(interval *pb.DateInterval) bool {
		return interval.FirstSecond <= second && second <= interval.LastSecond && interval.SharedFromUptimeUs <= uptime
	})
}

// AnyUptime makes MayHaveIssued match every retired date.
const AnyUptime = neverShared

// selectIntervals returns the dates of intervals from firstWall on, with another SharedFromUptimeUs.
func selectIntervals(intervals []*pb.DateInterval, firstWall, sharedFromUptime int64) (selected []*pb.DateInterval) {
	for _, interval := range intervals {
		if first := max(interval.FirstSecond, convertToSecond(firstWall)); first <= interval.LastSecond {
			selected = append(selected,
				&pb.DateInterval{FirstSecond: first, LastSecond: interval.LastSecond, SharedFromUptimeUs: sharedFromUptime})
		}
	}
	return selected
}

// limitSharedUptimes lowers the SharedFromUptimeUs of intervals to at most maxUptime, unless it is neverShared.
func limitSharedUptimes(intervals []*pb.DateInterval, maxUptime int64) (limited []*pb.DateInterval) {
	for _, interval := range intervals {
		if interval.SharedFromUptimeUs != neverShared {
			interval = interval.CloneVT()
			interval.SharedFromUptimeUs = min(interval.SharedFromUptimeUs, maxUptime)
		}
		limited = append(limited, interval)
	}
	return limited
}

// overlayIntervals returns the exact union of lists. A second gets the lowest SharedFromUptimeUs that any list has for it.
func overlayIntervals(lists ...[]*pb.DateInterval) (union []*pb.DateInterval) {
	intervals := slices.Concat(lists...)
	var boundaries []int64
	for _, interval := range intervals {
		boundaries = append(boundaries, interval.FirstSecond, interval.LastSecond+1)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		first, last := boundaries[index-1], boundaries[index]-1
		uptime, isCovered := int64(neverShared), false
		for _, interval := range intervals {
			if interval.FirstSecond <= first && first <= interval.LastSecond {
				uptime, isCovered = min(uptime, interval.SharedFromUptimeUs), true
			}
		}
		switch count := len(union); {
		case !isCovered:
		case count > 0 && union[count-1].LastSecond+1 == first && union[count-1].SharedFromUptimeUs == uptime:
			union[count-1].LastSecond = last
		default:
			union = append(union, &pb.DateInterval{FirstSecond: first, LastSecond: last, SharedFromUptimeUs: uptime})
		}
	}
	return union
}

// mergeIntervals is overlayIntervals within maxIntervalCount. It joins the neighbors whose union adds the least.
func mergeIntervals(lists ...[]*pb.DateInterval) []*pb.DateInterval {
	merged := overlayIntervals(lists...)
	for len(merged) > maxIntervalCount {
		bestIndex := 0
		for index := range len(merged) - 1 {
			if getJoinCost(merged[index], merged[index+1]) < getJoinCost(merged[bestIndex], merged[bestIndex+1]) {
				bestIndex = index
			}
		}
		left, right := merged[bestIndex], merged[bestIndex+1]
		left.LastSecond = right.LastSecond
		left.SharedFromUptimeUs = min(left.SharedFromUptimeUs, right.SharedFromUptimeUs)
		merged = overlayIntervals(slices.Delete(merged, bestIndex+1, bestIndex+2))
	}
	return merged
}

// getJoinCost weighs the seconds whose meaning changes if two neighbors become one interval.
func getJoinCost(left, right *pb.DateInterval) int64 {
	uptime := min(left.SharedFromUptimeUs, right.SharedFromUptimeUs)
	changedCount := right.FirstSecond - left.LastSecond - 1
	if uptime == neverShared {
		return changedCount
	}
	for _, interval := range [...]*pb.DateInterval{left, right} {
		if interval.SharedFromUptimeUs != uptime {
			changedCount += interval.LastSecond - interval.FirstSecond + 1
		}
	}
	return changedCount * sharedSecondCost
}

// MergeLedgers returns a ledger with the dates of both, either of which may be nil.
func MergeLedgers(left, right *pb.DateLedger) *pb.DateLedger {
	if left == nil && right == nil {
		return nil
	}
	return &pb.DateLedger{
		Issued:  mergeIntervals(left.GetIssued(), right.GetIssued()),
		Retired: mergeIntervals(left.GetRetired(), right.GetRetired()),
	}
}

// CoversLedger reports whether other would add nothing to stored. Either may be nil.
func CoversLedger(stored, other *pb.DateLedger) bool {
	return coversIntervals(stored.GetIssued(), other.GetIssued()) && coversIntervals(stored.GetRetired(), other.GetRetired())
}

func coversIntervals(stored, other []*pb.DateInterval) bool {
	return slices.EqualFunc(overlayIntervals(stored, other), overlayIntervals(stored), (*pb.DateInterval).EqualVT)
}
