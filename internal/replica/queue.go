package replica

import (
	"sync"

	"github.com/rangestore/rangestore/internal/admission"
)

// workQueue is served by a pool of goroutines, in FIFO order among items of one label. Its producers bound its length.
type workQueue[Item any] struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	items    admission.FairQueue[Item]
	isClosed bool
	handle   func(Item)
}

func newWorkQueue[Item any](handle func(Item)) *workQueue[Item] {
	queue := &workQueue[Item]{handle: handle}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

func (q *workQueue[Item]) pushItem(item Item) { q.pushLabeledItem(admission.Label{}, item) }

func (q *workQueue[Item]) pushLabeledItem(label admission.Label, item Item) {
	q.mutex.Lock()
	q.items.PushItem(label, item)
	q.mutex.Unlock()
	q.nonEmpty.Signal()
}

// handleNextItem handles the next item and reports whether there was one. If shouldWait is set, it
// waits for an item until the queue is closed.
func (q *workQueue[Item]) handleNextItem(shouldWait bool) bool {
	q.mutex.Lock()
	for q.items.IsEmpty() {
		if !shouldWait || q.isClosed {
			q.mutex.Unlock()
			return false
		}
		q.nonEmpty.Wait()
	}
	item := q.items.PopItem()
	q.mutex.Unlock()
	q.handle(item)
	return true
}

// drainItems handles items until the queue is empty, and returns their number.
func (q *workQueue[Item]) drainItems() (count int) {
	for q.handleNextItem(false) {
		count++
	}
	return count
}

func (q *workQueue[Item]) startWorkers(group *sync.WaitGroup, count int) {
	for range count {
		group.Go(func() {
			for isOpen := true; isOpen; {
				isOpen = q.handleNextItem(true)
			}
		})
	}
}

// closeQueue makes the workers exit once the queue is empty.
func (q *workQueue[Item]) closeQueue() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.nonEmpty.Broadcast()
}
