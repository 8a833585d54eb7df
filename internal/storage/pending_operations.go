package storage

import "sync/atomic"

// pendingOperations finds a system call that does not return, without a record for each. An operation counts in the generation
// in which it begins, and the next generation begins only once the previous one has no operation left.
type pendingOperations struct {
	generation atomic.Uint32
	counts     [2]atomic.Int64
}

// beginOperation returns the counter that the caller decrements at the end of the operation.
func (p *pendingOperations) beginOperation() *atomic.Int64 {
	count := &p.counts[p.generation.Load()%2]
	count.Add(1)
	return count
}

// advanceGeneration reports false if an operation from before its last success is still running. It has one caller.
func (p *pendingOperations) advanceGeneration() bool {
	if p.counts[(p.generation.Load()+1)%2].Load() > 0 {
		return false
	}
	p.generation.Add(1)
	return true
}
