package replica

import "sync"

// workQueue is a FIFO queue served by a pool of goroutines. Its producers bound its length.
type workQueue[Item any] struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	items    []Item
	head     int
	isClosed bool
	handle   func(Item)
}

func newWorkQueue[Item any](handle func(Item)) *workQueue[Item] {
	queue := &workQueue[Item]{handle: handle}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

func (q *workQueue[Item]) pushItem(item Item) {
	q.mutex.Lock()
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		length := copy(q.items, q.items[q.head:])
		clear(q.items[length:])
		q.items, q.head = q.items[:length], 0
	}
	q.items = append(q.items, item)
	q.mutex.Unlock()
	q.nonEmpty.Signal()
}

// handleNextItem handles the oldest item and reports whether there was one. If shouldWait is set, it
// waits for an item until the queue is closed.
func (q *workQueue[Item]) handleNextItem(shouldWait bool) bool {
	q.mutex.Lock()
	for q.head == len(q.items) {
		if !shouldWait || q.isClosed {
			q.mutex.Unlock()
			return false
		}
		q.nonEmpty.Wait()
	}
	item := q.items[q.head]
	clear(q.items[q.head : q.head+1])
	q.head++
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

// signal wakes one goroutine. Notifications coalesce while it is busy.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notifyWaiter() {
	select {
	case s <- struct{}{}:
	default:
	}
}
