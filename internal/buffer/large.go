package buffer

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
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
	allocationMutex sync.Mutex

	mutex sync.Mutex
	// stacks is indexed by class. The first unusedCounts[class] were not taken since the last trim.
	stacks       [maxClassBits + 1][]*Buffer
	unusedCounts [maxClassBits + 1]int
	freeBytes    int
	hasTimer     bool
}

// takeBuffer allocates one buffer at a time, and maps its pages in system calls. In a burst of new transfers, page faults
// would otherwise occupy every core, each without releasing its processor to other goroutines.
func (l *freeList) takeBuffer(class int) *Buffer {
	if taken := l.takeFreeBuffer(class); taken != nil {
		return taken
	}
	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	if taken := l.takeFreeBuffer(class); taken != nil {
		return taken
	}
	memory := make([]byte, getClassSize(class))
	for block := range slices.Chunk(memory, 1<<minLargeClassBits) {
		_ = unix.Madvise(block, unix.MADV_POPULATE_WRITE) // After an error, the first write maps the pages.
	}
	return &Buffer{memory: memory}
}

// takeFreeBuffer returns nil if there is none.
func (l *freeList) takeFreeBuffer(class int) *Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.stacks[class]) - 1
	if last < 0 {
		return nil
	}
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
