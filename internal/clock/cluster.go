package clock

import (
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// suspensionThreshold exceeds the error of GetSuspendedDuration.
	suspensionThreshold = time.Second
	// DriftDivisor allows 1,000 ppm for the slewing of the cluster time and of the local monotonic clock together.
	DriftDivisor = 1000
)

// Reading is the state of the local monotonic clocks at one moment.
type Reading struct{ Monotonic, Raw, Suspended time.Duration }

// TakeReading reads the monotonic clocks of local.
func TakeReading(local Clock) Reading {
	return Reading{Suspended: local.GetSuspendedDuration(), Monotonic: local.GetMonotonic(), Raw: local.GetRawMonotonic()}
}

// WasSuspended reports whether the monotonic clocks of local have missed a system suspend since r.
func (r Reading) WasSuspended(local Clock) bool {
	return local.GetSuspendedDuration()-r.Suspended > suspensionThreshold
}

// MakeCommandTime returns the time of a command that is issued at most elapsed microseconds after sample.
func MakeCommandTime(sample *pb.TimeSample, elapsed int64) *pb.CommandTime {
	return &pb.CommandTime{
		WallUs: sample.GetWallUs(), UptimeUs: sample.GetUptimeUs(), ElapsedUs: elapsed,
		UnverifiedOffsetUs: max(0, sample.GetUnverifiedOffsetUs()),
	}
}

// GetEarliestWall returns the wall time from which the duration until a date is measured.
func GetEarliestWall(now *pb.CommandTime) int64 {
	wall := now.GetWallUs() - now.GetUnverifiedOffsetUs()
	if signedAt := now.GetSignedAtUs(); signedAt != 0 {
		return min(wall, signedAt)
	}
	return wall
}

// Cluster extrapolates the latest committed time sample that the node has received.
type Cluster struct {
	local  Clock
	latest atomic.Pointer[receivedSample]
}

type receivedSample struct {
	sample *pb.TimeSample
	// The sample had this age at some moment between requestedAt and the raw monotonic time receivedAt.
	age         time.Duration
	requestedAt Reading
	receivedAt  time.Duration
	bounds      wallBounds
}

// wallBounds enclose the cluster's wall time, in microseconds, at a local monotonic time.
type wallBounds struct {
	earliest, latest int64
	monotonic        time.Duration
}

func (b wallBounds) extrapolateTo(monotonic time.Duration) wallBounds {
	elapsed := (monotonic - b.monotonic).Microseconds()
	return wallBounds{b.earliest + elapsed - elapsed/DriftDivisor, b.latest + elapsed + elapsed/DriftDivisor, monotonic}
}

// NewCluster returns a Cluster without a sample.
func NewCluster(local Clock) *Cluster { return &Cluster{local: local} }

// SetSample records a read-only sample that was age old at some moment between requestedAt and now.
func (c *Cluster) SetSample(sample *pb.TimeSample, age time.Duration, requestedAt Reading) {
	next := &receivedSample{sample: sample, age: age, requestedAt: requestedAt, receivedAt: c.local.GetRawMonotonic()}
	now, wall := c.local.GetMonotonic(), sample.GetWallUs()+age.Microseconds()
	next.bounds = wallBounds{wall, wall + (now - requestedAt.Monotonic).Microseconds(), now}
	// A slow heartbeat has wide bounds, so the earlier ones stay in force unless the time has stepped.
	if previous := c.latest.Load(); previous != nil && previous.sample.GetEpoch() == sample.GetEpoch() && !previous.requestedAt.WasSuspended(c.local) {
		kept := previous.bounds.extrapolateTo(now)
		if both := (wallBounds{max(kept.earliest, next.bounds.earliest), min(kept.latest, next.bounds.latest), now}); both.earliest <= both.latest {
			next.bounds = both
		}
	}
	c.latest.Store(next)
}

// GetCommitTime returns the narrowest known bounds of the present, or nil before the first sample.
func (c *Cluster) GetCommitTime() *pb.CommitTime {
	latest := c.latest.Load()
	if latest == nil {
		return nil
	}
	sample, bounds := latest.sample, latest.bounds.extrapolateTo(c.local.GetMonotonic())
	return &pb.CommitTime{
		SampleUptimeUs: sample.GetUptimeUs(), EarliestWallUs: bounds.earliest, LatestWallUs: bounds.latest,
		LatestUptimeUs: sample.GetUptimeUs() + max(0, bounds.latest-sample.GetWallUs()),
	}
}

// GetTime returns the time for a new command, or nil before the first sample.
func (c *Cluster) GetTime() *pb.CommandTime {
	latest := c.latest.Load()
	if latest == nil {
		return nil
	}
	return MakeCommandTime(latest.sample, c.getElapsed(latest))
}

func (c *Cluster) getElapsed(latest *receivedSample) (microseconds int64) {
	return (c.local.GetMonotonic() - latest.requestedAt.Monotonic + latest.age).Microseconds()
}

// GetWall returns a lower bound of the wall time, so that no later write precedes a date that a client has been told.
func (c *Cluster) GetWall() (microseconds int64, isKnown bool) {
	latest := c.latest.Load()
	if latest == nil {
		return 0, false
	}
	return latest.bounds.extrapolateTo(c.local.GetMonotonic()).earliest, true
}

// GetSample returns the latest sample, which is read-only, or nil before the first.
func (c *Cluster) GetSample() *pb.TimeSample {
	if latest := c.latest.Load(); latest != nil {
		return latest.sample
	}
	return nil
}

// GetCarriedTime returns a lower bound of the cluster time, or nil if the node has not run continuously since a sample.
func (c *Cluster) GetCarriedTime() *pb.CarriedTime {
	latest := c.latest.Load()
	if latest == nil || latest.requestedAt.WasSuspended(c.local) {
		return nil
	}
	// The sample itself lags by the delay of its heartbeat, and the bounds only by the lowest recent delay.
	sample, elapsed := latest.sample, c.local.GetRawMonotonic()-latest.receivedAt
	// The controller rounds the age up by a microsecond.
	return &pb.CarriedTime{
		WallUs: latest.bounds.earliest + elapsed.Microseconds() - 1, UnverifiedOffsetUs: sample.UnverifiedOffsetUs, Epoch: sample.Epoch,
		UptimeUs: sample.UptimeUs, MaxLagUs: latest.bounds.latest - latest.bounds.earliest,
	}
}
