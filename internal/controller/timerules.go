package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

// The rules by which one time sample follows from the previous one. A sample's verified wall time is
// its wall time minus its unverified offset. It advances only by measured raw monotonic time, so it
// does not pass the true time, whatever wall clocks do. Only a confirmation sets it.

const (
	// slewDivisor limits slewing to 500 ppm, or 43 s per day.
	slewDivisor = 2000
	// maxSlewedDifference is the largest difference from the voters' clocks that slewing reduces.
	maxSlewedDifference = clock.MaxIgnoredOffset
	// minCatchUp exceeds the error of a carried time.
	minCatchUp = time.Second
)

// wallTime is a *pb.TimeSample or a *pb.CarriedTime.
type wallTime interface {
	GetWallUs() int64
	GetUnverifiedOffsetUs() int64
}

func getVerifiedWall(sample wallTime) int64 {
	return sample.GetWallUs() - sample.GetUnverifiedOffsetUs()
}

// toDuration saturates, because a wrong clock can be centuries off.
func toDuration(microseconds int64) time.Duration {
	const limit = math.MaxInt64 / int64(time.Microsecond)
	return time.Duration(min(max(microseconds, -limit), limit)) * time.Microsecond
}

// extrapolateSample advances previous to uptime.
func extrapolateSample(previous *pb.TimeSample, uptime int64) *pb.TimeSample {
	next := previous.CloneVT()
	next.WallUs, next.UptimeUs = previous.WallUs+uptime-previous.UptimeUs, uptime
	return next
}

// moveWall changes the wall time and leaves the verified wall time as it is.
func moveWall(sample *pb.TimeSample, wall int64) {
	sample.UnverifiedOffsetUs += wall - sample.WallUs
	sample.WallUs = wall
}

// slewSample moves the wall time toward clockWall, by what the slew rate allows in elapsed microseconds.
func slewSample(sample *pb.TimeSample, clockWall, elapsed int64) {
	if difference, limit := clockWall-sample.WallUs, elapsed/slewDivisor; toDuration(difference).Abs() <= maxSlewedDifference {
		moveWall(sample, sample.WallUs+min(max(difference, -limit), limit))
	}
}

// catchUpSample adds the time that the controller's monotonic clock has missed, as in a frozen virtual
// machine. Another node's monotonic clock and the voters' wall clocks must both show it.
func catchUpSample(sample *pb.TimeSample, carried *pb.CarriedTime, clockWall int64) {
	lag := min(getVerifiedWall(carried)-getVerifiedWall(sample), clockWall-sample.WallUs)
	if carried.GetEpoch() == sample.Epoch && toDuration(lag) > minCatchUp {
		sample.WallUs += lag
	}
}

// resumeFromCarriedTimes adds the time without a controller, as the nodes that kept running measured
// it. carriedTimes is not empty. Of the newest epoch it takes the lower median, so that one fast clock
// among several adds nothing.
func resumeFromCarriedTimes(sample *pb.TimeSample, carriedTimes []*pb.CarriedTime) {
	epoch := slices.MaxFunc(carriedTimes, func(left, right *pb.CarriedTime) int { return cmp.Compare(left.Epoch, right.Epoch) }).Epoch
	carriedTimes = slices.DeleteFunc(carriedTimes, func(carried *pb.CarriedTime) bool { return carried.Epoch != epoch })
	slices.SortFunc(carriedTimes, func(left, right *pb.CarriedTime) int {
		return cmp.Compare(getVerifiedWall(left), getVerifiedWall(right))
	})
	median := carriedTimes[(len(carriedTimes)-1)/2]
	if epoch > sample.Epoch {
		// The system range was restored from a copy.
		sample.WallUs, sample.UnverifiedOffsetUs, sample.Epoch = median.WallUs, median.UnverifiedOffsetUs, epoch
		return
	}
	sample.WallUs += max(0, getVerifiedWall(median)-getVerifiedWall(sample))
}

// resumeAfterStop takes the wall time from the voters' clocks, because no node has measured the stop.
// It keeps the stored time if those clocks are just behind it, or are provably wrong.
func resumeAfterStop(sample *pb.TimeSample, clockWall int64) {
	storedWall, verifiedWall := sample.WallUs, getVerifiedWall(sample)
	switch {
	case sample.Epoch == 0:
		// The stored time of format 1 followed the clocks, so it is no more reliable than they are.
		sample.WallUs, sample.UnverifiedOffsetUs = clockWall, max(0, clockWall-sample.WallUs)
	case clockWall >= sample.WallUs:
		moveWall(sample, clockWall)
	case toDuration(sample.WallUs-clockWall) > maxClockSkew && toDuration(verifiedWall-clockWall) <= clock.MaxIgnoredOffset:
		moveWall(sample, max(clockWall, min(verifiedWall, sample.WallUs)))
	}
	beginEpoch(sample, storedWall)
}

// confirmSample sets the wall time and the verified wall time to clockWall.
func confirmSample(sample *pb.TimeSample, clockWall int64) {
	previousWall := sample.WallUs
	sample.WallUs, sample.UnverifiedOffsetUs = clockWall, 0
	beginEpoch(sample, previousWall)
}

func beginEpoch(sample *pb.TimeSample, previousWall int64) {
	if sample.Epoch++; sample.WallUs < previousWall {
		// A node's time exceeds its sample by the sample's age.
		sample.RetractedWallUs = max(sample.RetractedWallUs, previousWall+maxClockSkew.Microseconds())
	}
}

// chooseWall returns the median of the voters' clocks, or expected if readings are no majority.
// When readings are missing or voterCount is even, several readings could be that median, and the one
// closest to expected is chosen: the result differs from it only as far as a majority of all voters does.
func chooseWall(readings []int64, voterCount int, expected int64) (wall int64, hasMajority bool) {
	quorum := voterCount/2 + 1
	if len(readings) < quorum {
		return expected, false
	}
	slices.Sort(readings)
	getDistance := func(reading int64) int64 { return max(reading-expected, expected-reading) }
	return slices.MinFunc(readings[len(readings)-quorum:quorum], func(left, right int64) int {
		return cmp.Compare(getDistance(left), getDistance(right))
	}), true
}
