package clock

import (
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MaxIgnoredOffset is the largest unverified offset that lengthens no lock. It equals the skew that
	// SigV4 accepts, so up to it a client with a correct clock signs the correct date.
	MaxIgnoredOffset = 15 * time.Minute
	// suspensionThreshold exceeds the error of GetSuspendedDuration.
	suspensionThreshold = time.Second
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
	now := &pb.CommandTime{WallUs: sample.GetWallUs(), UptimeUs: sample.GetUptimeUs(), ElapsedUs: elapsed}
	if offset := sample.GetUnverifiedOffsetUs(); offset > MaxIgnoredOffset.Microseconds() {
		now.UnverifiedOffsetUs = offset
	}
	if retracted := sample.GetRetractedWallUs(); retracted > now.WallUs {
		now.RetractedWallUs = retracted
	}
	return now
}

// GetEarliestWall returns the wall time from which the duration until a date is measured.
func GetEarliestWall(now *pb.CommandTime) int64 {
	wall := now.GetWallUs() - now.GetUnverifiedOffsetUs()
	if signedAt := now.GetSignedAtUs(); signedAt != 0 {
		return min(wall, signedAt)
	}
	return wall
}

// IsRetractedDate reports whether date is in the future, and may be one that the cluster told a client
// before its time stepped back. Such a date says nothing about the order of writes.
func IsRetractedDate(now *pb.CommandTime, date int64) bool {
	return date <= now.GetRetractedWallUs() && date > now.GetWallUs()+MaxIgnoredOffset.Microseconds()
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
}

// NewCluster returns a Cluster without a sample.
func NewCluster(local Clock) *Cluster { return &Cluster{local: local} }

// SetSample records a read-only sample that was age old at some moment between requestedAt and now.
func (c *Cluster) SetSample(sample *pb.TimeSample, age time.Duration, requestedAt Reading) {
	c.latest.Store(&receivedSample{sample: sample, age: age, requestedAt: requestedAt, receivedAt: c.local.GetRawMonotonic()})
}

// GetTime returns the time for a new command, or nil before the first sample.
func (c *Cluster) GetTime() *pb.CommandTime {
	latest := c.latest.Load()
	if latest == nil {
		return nil
	}
	return MakeCommandTime(latest.sample, (c.local.GetMonotonic() - latest.requestedAt.Monotonic + latest.age).Microseconds())
}

// GetCarriedTime returns a lower bound of the cluster time, or nil if the node has not run continuously since a sample.
func (c *Cluster) GetCarriedTime() *pb.CarriedTime {
	latest := c.latest.Load()
	if latest == nil || latest.requestedAt.WasSuspended(c.local) {
		return nil
	}
	sample, elapsed := latest.sample, c.local.GetRawMonotonic()-latest.receivedAt+latest.age
	// The controller rounds the age up by a microsecond.
	return &pb.CarriedTime{WallUs: sample.WallUs + elapsed.Microseconds() - 1, UnverifiedOffsetUs: sample.UnverifiedOffsetUs, Epoch: sample.Epoch}
}
