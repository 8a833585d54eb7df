package buffer

import (
	"slices"
	"sync"
	"time"
)

const (
	minLargeClassBits = 20
	maxFreeBytes      = 256 << 20
	trimInterval      = 10 * time.Second
)

// largeBuffers replaces sync.Pool from 1 MiB, where a new buffer's page faults cost more than its
// use. sync.Pool strands one buffer per processor, and drops the others after two collections.
var largeBuffers freeList

// freeList reuses the most recent buffer first, and drops those that stay unused for trimInterval.
type freeList struct {
	mutex sync.Mutex
	// stacks is indexed by class. The first unusedCounts[class] were not taken since the last trim.
	stacks       [maxClassBits + 1][]*Buffer
	unusedCounts [maxClassBits + 1]int
	freeBytes    int
	hasTimer     bool
}

func (l *freeList) takeBuffer(class int) *Buffer {
	l.mutex.Lock()
	last := len(l.stacks[class]) - 1
	if last < 0 {
		l.mutex.Unlock()
		return &Buffer{memory: make([]byte, getClassSize(class))}
	}
	defer l.mutex.Unlock()
	taken := l.stacks[class][last]
	l.stacks[class] = slices.Delete(l.stacks[class], last, last+1)
	l.unusedCounts[class] = min(l.unusedCounts[class], last)
	l.freeBytes -= 1 << class
	return taken
}

func (l *freeList) putBuffer(released *Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	class := released.getClass()
	if l.freeBytes+1<<class > maxFreeBytes {
		return
	}
	l.stacks[class] = append(l.stacks[class], released)
	l.freeBytes += 1 << class
	if !l.hasTimer {
		l.hasTimer = true
		time.AfterFunc(trimInterval, l.trimStacks)
	}
}

func (l *freeList) trimStacks() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for class, unusedCount := range l.unusedCounts {
		l.stacks[class] = slices.Delete(l.stacks[class], 0, unusedCount)
		l.unusedCounts[class] = len(l.stacks[class])
		l.freeBytes -= unusedCount << class
	}
	if l.hasTimer = l.freeBytes > 0; l.hasTimer {
		time.AfterFunc(trimInterval, l.trimStacks)
	}
}
