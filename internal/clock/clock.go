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
//  4. A carried time counts only raw monotonic time that has passed since its sample was taken.
package clock

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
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
	// GetSuspendedDuration returns the time in system suspend, which the monotonic clocks do not count. It costs two system calls.
	GetSuspendedDuration() time.Duration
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
func (*Local) GetRawMonotonic() time.Duration { return readSystemClock(unix.CLOCK_MONOTONIC_RAW) }

// GetSuspendedDuration implements Clock.
func (*Local) GetSuspendedDuration() time.Duration {
	bootTime := readSystemClock(unix.CLOCK_BOOTTIME)
	return bootTime - readSystemClock(unix.CLOCK_MONOTONIC)
}

func readSystemClock(clockID int32) time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic(fmt.Errorf("read system clock %d: %w", clockID, err))
	}
	return time.Duration(reading.Nano())
}

// SetWallOffset shifts the wall time relative to the operating system's.
func (l *Local) SetWallOffset(offset time.Duration) { l.wallOffset.Store(int64(offset)) }
