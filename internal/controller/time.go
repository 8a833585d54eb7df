package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	sampleInterval = time.Second
	// maxReadingAge is how long a voter's clock reading is extrapolated.
	maxReadingAge = 2 * time.Second
	// firstSampleTimeout bounds how long a new term holds back requests while it waits for the
	// clock readings of a majority. After downtime, the stored wall time is too old to hand out.
	firstSampleTimeout = 3 * time.Second
)

// uptimeSource computes a term's uptime. base was committed before the raw monotonic reading origin was
// taken, and no earlier term can commit anything after base. So no interval is counted twice, and
// no later term's uptime ever exceeds what this source would give at the same moment.
type uptimeSource struct {
	base   int64
	origin time.Duration
}

func (t *term) getUptime() int64 {
	return t.uptime.base + (t.clock.GetRawMonotonic() - t.uptime.origin).Microseconds()
}

// getTime returns a committed sample with the uptime that has passed since, rounded up.
func (t *term) getTime(sample *pb.TimeSample) *pb.CommandTime {
	elapsed := t.getUptime() + 1 - sample.GetUptimeUs()
	return &pb.CommandTime{WallUs: sample.GetWallUs(), UptimeUs: sample.GetUptimeUs(), ElapsedUs: elapsed}
}

func (t *term) runSampler() {
	previous, hasSampled := t.confirmed.Load().sample, false
	for t.ctx.Err() == nil {
		sample := &pb.TimeSample{UptimeUs: t.getUptime()}
		expectedWall := t.clock.GetWall().UnixMicro()
		if previous != nil {
			expectedWall = previous.WallUs + sample.UptimeUs - previous.UptimeUs
		}
		readings, voterCount := t.collectReadings(t.clock.GetMonotonic())
		var hasMajority bool
		sample.WallUs, hasMajority = chooseWall(readings, voterCount, expectedWall)
		if !hasMajority && !hasSampled && sample.UptimeUs-t.uptime.base < firstSampleTimeout.Microseconds() {
			select {
			case <-t.readingArrived:
			case <-time.After(100 * time.Millisecond):
			case <-t.ctx.Done():
			}
			continue
		}
		if _, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutSample{PutSample: sample}}); err == nil {
			if step := time.Duration(sample.WallUs-expectedWall) * time.Microsecond; step.Abs() > maxClockSkew {
				t.logger.Warn("cluster wall time stepped", "step", step, "wall", time.UnixMicro(sample.WallUs).UTC())
			}
			if previous = sample; !hasSampled {
				hasSampled = true
				close(t.sampled)
			}
		}
		t.sleepFor(sampleInterval)
	}
}

// collectReadings returns the fresh wall clock readings of the system range's voters, extrapolated to now.
func (t *term) collectReadings(now time.Duration) (readings []int64, voterCount int) {
	location, _ := t.store.Locate(keys.MakeSystemKey())
	localStoreID := t.store.GetIdentity().GetStoreId()
	for _, replica := range location.GetRange().GetReplicas() {
		if !rangeplanner.IsVoter(replica) {
			continue
		}
		voterCount++
		if replica.StoreId == localStoreID {
			readings = append(readings, t.clock.GetWall().UnixMicro())
		} else if wall, isFresh := t.nodes.getWallReading(replica, now); isFresh {
			readings = append(readings, wall)
		}
	}
	return readings, voterCount
}

// chooseWall returns the median of the voters' clocks, or expected if readings are no majority.
// When readings are missing or voterCount is even, several readings could be that median, and the one
// closest to expected is chosen: the wall time steps only as far as a majority of all voters has.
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
