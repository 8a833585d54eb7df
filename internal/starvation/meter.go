// Package starvation measures how long a process's goroutines wait for a CPU, so that failure
// detectors can tell an overloaded process from a failed peer.
//
// Go has no goroutine priorities: a heartbeat waits in the same run queue as client work, several
// times per round trip. Liveness timeouts therefore count responsive time, which is real time on an
// idle process, slower by GetSlowdown on a starved one, and stopped on a paused one.
//
// Invariants:
//
//  1. Responsive time never goes back, and never advances faster than real time.
//  2. One pause, however long, does not raise the delay.
//  3. Responsive time affects only liveness. No lease or cluster time is counted in it.
//
// A nil *Meter reports a process that is never starved.
package starvation

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/clock"
)

const (
	// The intervals between samples spread evenly up to sampleInterval, because intervalStep is its golden section. With a
	// fixed one, a process whose CPU quota has the same period would sample only while it runs.
	sampleInterval = 100 * time.Millisecond
	intervalStep   = 61803 * time.Microsecond
	// toleratedDelay is the scheduling delay that the nominal timeouts allow for.
	toleratedDelay = 50 * time.Millisecond
	// windowSize is the number of samples of which the second largest is the delay.
	windowSize  = 40
	maxSlowdown = 20
)

// Meter measures one process. It is safe for concurrent use.
type Meter struct {
	startedAt time.Time
	delay     atomic.Int64

	mutex       sync.Mutex
	samples     [windowSize]sample
	sampleCount int
	last        sample
	// responsiveTime is that at the end of the last sample.
	responsiveTime time.Duration
}

// sample is one wait for a CPU. endedAt is a real time since startedAt.
type sample struct{ delay, endedAt time.Duration }

// NewMeter returns a Meter whose responsive time advances only while Run is running.
func NewMeter() *Meter { return &Meter{startedAt: time.Now()} }

// Run takes samples until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	// A timer's goroutine runs next, whereas one that the network wakes joins the end of the run queue.
	m.takeSamples(ctx, runtime.Gosched)
}

func (m *Meter) takeSamples(ctx context.Context, waitForCPU func()) {
	for interval := intervalStep; ; interval = (interval + intervalStep) % sampleInterval {
		dueAt := time.Now().Add(interval)
		if clock.WaitForDuration(ctx, interval) != nil {
			return
		}
		waitForCPU()
		m.RecordDelay(time.Since(dueAt))
	}
}

// RecordDelay adds a sample that ends now. Only Run and tests call it.
func (m *Meter) RecordDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Since(m.startedAt)
	m.responsiveTime, m.last = m.computeResponsiveTime(now), sample{delay, now}
	m.samples[m.sampleCount%windowSize] = m.last
	m.sampleCount++
	sorted := m.samples
	slices.SortFunc(sorted[:], func(left, right sample) int { return cmp.Compare(left.delay, right.delay) })
	m.delay.Store(int64(sorted[windowSize-2].delay))
}

// computeResponsiveTime stops at an overdue sample, so starvation counts before it has been measured.
// After a late sample, the next one counts as little more than toleratedDelay, although one sample does not raise the delay.
func (m *Meter) computeResponsiveTime(now time.Duration) time.Duration {
	limit := time.Duration(float64(sampleInterval)/GetSlowdown(m.last.delay)) + toleratedDelay
	return m.responsiveTime + min(time.Duration(float64(now-m.last.endedAt)/GetSlowdown(m.GetDelay())), limit)
}

// SubtractUnreportedDelay shortens age, a real duration that ends now, by the part of each wait for a CPU in it that exceeds GetDelay.
// A peer that extends its timeout by GetDelay does not allow for those parts, which a pause or the start of a starvation causes.
func (m *Meter) SubtractUnreportedDelay(age time.Duration) time.Duration {
	if m == nil || age == 0 {
		return age
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, reported := time.Since(m.startedAt), max(m.GetDelay(), toleratedDelay)
	unreported := max(0, now-m.last.endedAt-sampleInterval-reported)
	for _, wait := range m.samples {
		unreported += max(0, min(wait.delay-reported, wait.endedAt-(now-age)))
	}
	return max(0, age-unreported)
}

// GetDelay returns how long goroutines have recently waited for a CPU.
func (m *Meter) GetDelay() time.Duration {
	if m == nil {
		return 0
	}
	return time.Duration(m.delay.Load())
}

// IsStarved reports whether timeouts are extended.
func (m *Meter) IsStarved() bool { return m.GetDelay() > toleratedDelay }

// GetSlowdown returns the factor, at least 1, by which timeouts grow for a process with this scheduling delay.
func GetSlowdown(delay time.Duration) float64 {
	return min(max(float64(delay)/float64(toleratedDelay), 1), maxSlowdown)
}

// ExtendTimeout multiplies timeout by GetSlowdown(delay).
func ExtendTimeout(timeout, delay time.Duration) time.Duration {
	return time.Duration(float64(timeout) * GetSlowdown(delay))
}

// GetLostTime returns the real time that has not counted as responsive time.
func (m *Meter) GetLostTime() time.Duration {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Since(m.startedAt)
	return now - m.computeResponsiveTime(now)
}

// RunTicker calls handleTick after each interval of real time, until ctx ends. isCounted is set once
// per interval of responsive time.
func (m *Meter) RunTicker(ctx context.Context, interval time.Duration, handleTick func(isCounted bool)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	previous := time.Now().Add(-m.GetLostTime())
	// The initial credit keeps a tick that is slightly early from being skipped.
	for credit := interval / 2; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now().Add(-m.GetLostTime())
		credit, previous = min(credit+now.Sub(previous), 2*interval), now
		isCounted := credit >= interval
		if isCounted {
			credit -= interval
		}
		handleTick(isCounted)
	}
}

// NewCollector exports the delay.
func (m *Meter) NewCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangestore_scheduling_delay_seconds", Help: "Recent wait of a goroutine for a CPU. Above 0.05, liveness timeouts grow in proportion.",
	}, func() float64 { return m.GetDelay().Seconds() })
}
