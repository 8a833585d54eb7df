package replica

import "sync/atomic"

// readStallTicks is how long a file read may take before other stores should lead. A read can queue behind a compaction's.
const readStallTicks = 2 * diskStallTicks

// readMonitor notices a file read that does not return. Reads are counted in two generations, so none takes a lock or the time.
type readMonitor struct {
	generation    atomic.Uint32
	runningCounts [2]atomic.Int32
	isStalled     atomic.Bool
	// waitTickCount belongs to runTick.
	waitTickCount int
}

// beginRead returns a counter, which the caller decrements after the read.
func (m *readMonitor) beginRead() *atomic.Int32 {
	count := &m.runningCounts[m.generation.Load()]
	count.Add(1)
	return count
}

// runTick begins a generation once the previous one has finished, and reports whether a stall has begun or ended.
func (m *readMonitor) runTick() (hasChanged bool) {
	previous := 1 - m.generation.Load()
	if m.waitTickCount++; m.runningCounts[previous].Load() == 0 {
		m.generation.Store(previous)
		m.waitTickCount = 0
	}
	isStalled := m.waitTickCount >= readStallTicks
	return m.isStalled.Swap(isStalled) != isStalled
}

func (s *Store) isReadStalled() bool { return s.engine.reads.isStalled.Load() }
