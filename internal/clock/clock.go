// Package clock provides a node's local clock and its view of the two cluster clocks.
//
// Timeouts and tickers use package time directly: they affect only liveness. Every reading that
// reaches replicated state goes through a Clock, so tests can skew it.
//
// Invariants:
//
//  1. The UptimeUs of a command time is a committed sample, so it never exceeds the cluster's uptime.
//  2. ElapsedUs counts from the earliest moment at which that sample can have been taken.
//  3. The local wall clock never affects a command time.
package clock

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/pb"
)

// Clock is a node's local time source.
type Clock interface {
	// GetWall returns the wall time, which may jump in either direction.
	GetWall() time.Time
	// GetMonotonic returns the time since an arbitrary origin. Setting the wall time does not move it,
	// but time synchronization can change its rate by up to 10%.
	GetMonotonic() time.Duration
	// GetRawMonotonic is GetMonotonic with another origin, at a rate that nothing adjusts. It costs a system call.
	GetRawMonotonic() time.Duration
}

var processStart = time.Now()

// Local is the operating system's clock. Tests may offset its wall time.
type Local struct{ wallOffset atomic.Int64 }

// GetWall implements Clock.
func (l *Local) GetWall() time.Time {
	return time.Now().Round(0).Add(time.Duration(l.wallOffset.Load()))
}

// GetMonotonic implements Clock.
func (*Local) GetMonotonic() time.Duration { return time.Since(processStart) }

// GetRawMonotonic implements Clock.
func (*Local) GetRawMonotonic() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(fmt.Errorf("read CLOCK_MONOTONIC_RAW: %w", err))
	}
	return time.Duration(reading.Nano())
}

// SetWallOffset shifts the wall time relative to the operating system's.
func (l *Local) SetWallOffset(offset time.Duration) { l.wallOffset.Store(int64(offset)) }

// Cluster extrapolates the latest committed time sample that the node has received.
type Cluster struct {
	local  Clock
	latest atomic.Pointer[reading]
}

type reading struct {
	wall, uptime int64
	// origin is the earliest local monotonic time at which the sample can have been taken.
	origin time.Duration
}

// NewCluster returns a Cluster without a sample.
func NewCluster(local Clock) *Cluster { return &Cluster{local: local} }

// SetSample records a sample that was at most age old at some moment after requestedAt, a reading
// of the local monotonic clock.
func (c *Cluster) SetSample(sample *pb.TimeSample, age, requestedAt time.Duration) {
	c.latest.Store(&reading{wall: sample.GetWallUs(), uptime: sample.GetUptimeUs(), origin: requestedAt - age})
}

// GetTime returns the time for a new command, or nil before the first sample.
func (c *Cluster) GetTime() *pb.CommandTime {
	latest := c.latest.Load()
	if latest == nil {
		return nil
	}
	elapsed := c.local.GetMonotonic() - latest.origin
	return &pb.CommandTime{WallUs: latest.wall, UptimeUs: latest.uptime, ElapsedUs: elapsed.Microseconds()}
}
