package upload

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxBatchSize bounds the stored bytes of a batch, so that it stays in the CPU cache from encryption to the socket.
	maxBatchSize = 512 << 10
	// A batch does not wait for the answers to earlier ones. It starts once it has 1/batchDivisor of their writes, which adds at
	// most that fraction to the mean latency, or after MaxBatchDelay, because they may be waiting for a stalled node.
	batchDivisor = 4
	// MaxBatchDelay bounds the wait of a write for others.
	MaxBatchDelay = 8 * time.Millisecond
)

// writeQueue forms the admitted small writes of one class into batches. It has no goroutine: the first write of a
// batch is its leader, and runs it for all. A write that meets an idle queue thus causes no further wake-up.
type writeQueue struct {
	mutex   sync.Mutex
	waiting []*chunkCommit
	// waitingSize counts the stored bytes of waiting.
	waitingSize int
	// hasLeader means that waiting[0] has been woken, and has yet to call takeBatch.
	hasLeader bool
	// runningCount is the number of writes in the batches that are being stored.
	runningCount int
	// timer is running while isLingering.
	timer       *time.Timer
	isLingering bool
}

func (q *writeQueue) addWrite(write *chunkCommit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting, q.waitingSize = append(q.waiting, write), q.waitingSize+write.storedSize
	q.wakeLeaderIfDue()
}

// wakeLeaderIfDue requires the mutex.
func (q *writeQueue) wakeLeaderIfDue() {
	switch {
	case q.hasLeader || len(q.waiting) == 0:
	case len(q.waiting)*batchDivisor >= q.runningCount || q.waitingSize >= maxBatchSize:
		q.wakeLeader()
	case q.timer == nil:
		q.isLingering, q.timer = true, time.AfterFunc(MaxBatchDelay, q.endLingering)
	case !q.isLingering:
		q.isLingering = true
		q.timer.Reset(MaxBatchDelay)
	}
}

func (q *writeQueue) endLingering() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isLingering {
		q.wakeLeader()
	}
}

// wakeLeader requires the mutex. The batch keeps growing until its leader runs.
func (q *writeQueue) wakeLeader() {
	if q.isLingering {
		q.timer.Stop()
	}
	q.isLingering, q.hasLeader, q.waiting[0].isLeader = false, true, true
	q.waiting[0].wakeup <- struct{}{}
}

// takeBatch returns the leader's write and those after it. finishBatch must follow.
func (q *writeQueue) takeBatch() []*chunkCommit {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, size := 0, 0
	for ; count < len(q.waiting) && size+q.waiting[count].storedSize <= maxBatchSize; count++ {
		size += q.waiting[count].storedSize
	}
	batch := slices.Clone(q.waiting[:count])
	q.waiting, q.waitingSize = slices.Delete(q.waiting, 0, count), q.waitingSize-size
	q.hasLeader, q.runningCount = false, q.runningCount+count
	q.wakeLeaderIfDue()
	return batch
}

func (q *writeQueue) finishBatch(writeCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount -= writeCount
	q.wakeLeaderIfDue()
}
