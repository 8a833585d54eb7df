package engine

import "sync/atomic"

// ReadMonitor notices a file read that does not return. Reads are counted in two generations, so none takes a lock or the time.
type ReadMonitor struct {
	generation    atomic.Uint32
	runningCounts [2]atomic.Int32
	isStalled     atomic.Bool
	// waitTickCount belongs to RunTick.
	waitTickCount int
}

// BeginRead returns a counter, which the caller decrements after the read.
func (m *ReadMonitor) BeginRead() *atomic.Int32 {
	count := &m.runningCounts[m.generation.Load()]
	count.Add(1)
	return count
}

// RunTick begins a generation once the previous one has finished, and reports whether a stall has begun or ended.
// A stall is a generation that lasts for stallTicks calls.
func (m *ReadMonitor) RunTick(stallTicks int) (hasChanged bool) {
	previous := 1 - m.generation.Load()
	if m.waitTickCount++; m.runningCounts[previous].Load() == 0 {
		m.generation.Store(previous)
		m.waitTickCount = 0
	}
	isStalled := m.waitTickCount >= stallTicks
	return m.isStalled.Swap(isStalled) != isStalled
}

// IsStalled returns the state at the last RunTick.
func (m *ReadMonitor) IsStalled() bool { return m.isStalled.Load() }
