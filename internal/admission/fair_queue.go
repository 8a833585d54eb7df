package admission

import "container/heap"

const (
	// Backlogged flows of ClassInteractive and ClassRestore get priorityWeight times the share of a bulk flow.
	priorityWeight = 4
	// priorityCredit is the cost for which such a flow, after a pause, precedes all backlogged flows.
	priorityCredit = 64
	// minSweptFlowCount keeps the flows of a usual number of tenants allocated.
	minSweptFlowCount = 1024
)

type flowKey struct {
	tenant Tenant
	class  Class
}

// flow is the work of one class of one tenant. Backlog holds the part of it that waits.
type flow[Backlog any] struct {
	key flowKey
	// startTag is the virtual time from which the next item is due.
	startTag int64
	// heapIndex is -1 unless the flow is backlogged.
	heapIndex int
	backlog   Backlog
}

// flowScheduler implements start-time fair queuing. It is not safe for concurrent use.
type flowScheduler[Backlog any] struct {
	// virtualTime is the highest start tag that was served.
	virtualTime int64
	flows       map[flowKey]*flow[Backlog]
	backlogged  flowHeap[Backlog]
}

// getFlow returns the flow of label, which is valid until the next call unless it is backlogged.
func (s *flowScheduler[Backlog]) getFlow(label Label) *flow[Backlog] {
	key := flowKey{label.Tenant, label.Class}
	f := s.flows[key]
	if f == nil {
		if s.flows == nil || len(s.flows) >= minSweptFlowCount+2*len(s.backlogged) {
			s.removeIdleFlows()
		}
		f = &flow[Backlog]{key: key, heapIndex: -1, startTag: s.virtualTime - priorityCredit}
		s.flows[key] = f
	}
	return f
}

func (s *flowScheduler[Backlog]) removeIdleFlows() {
	s.flows = map[flowKey]*flow[Backlog]{}
	for _, f := range s.backlogged {
		s.flows[f.key] = f
	}
}

func (f *flow[Backlog]) isBacklogged() bool { return f.heapIndex >= 0 }

// activateFlow makes f backlogged. Idle time earns it no more than its class's credit.
func (s *flowScheduler[Backlog]) activateFlow(f *flow[Backlog]) {
	if f.isBacklogged() {
		return
	}
	earliestTag := s.virtualTime
	if f.key.class != ClassBulk {
		earliestTag -= priorityCredit
	}
	f.startTag = max(f.startTag, earliestTag)
	heap.Push(&s.backlogged, f)
}

func (s *flowScheduler[Backlog]) deactivateFlow(f *flow[Backlog]) {
	heap.Remove(&s.backlogged, f.heapIndex)
}

// getNextFlow requires a backlogged flow.
func (s *flowScheduler[Backlog]) getNextFlow() *flow[Backlog] { return s.backlogged[0] }

// chargeNextFlow records that the result of getNextFlow was served an item of cost.
func (s *flowScheduler[Backlog]) chargeNextFlow(cost int64) {
	f := s.getNextFlow()
	s.virtualTime = max(s.virtualTime, f.startTag)
	if f.key.class == ClassBulk {
		cost *= priorityWeight
	}
	f.startTag += cost
	heap.Fix(&s.backlogged, 0)
}

type flowHeap[Backlog any] []*flow[Backlog]

func (h flowHeap[Backlog]) Len() int { return len(h) }

func (h flowHeap[Backlog]) Less(left, right int) bool {
	if h[left].startTag == h[right].startTag {
		return h[left].key.class < h[right].key.class
	}
	return h[left].startTag < h[right].startTag
}

func (h flowHeap[Backlog]) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *flowHeap[Backlog]) Push(value any) {
	f := value.(*flow[Backlog])
	f.heapIndex, *h = len(*h), append(*h, f)
}

func (h *flowHeap[Backlog]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], f.heapIndex = nil, -1
	*h = (*h)[:last]
	return f
}

// FairQueue orders items of equal cost fairly by label, and those of one flow by arrival. The zero
// value is empty. It is not safe for concurrent use.
type FairQueue[Item any] struct {
	scheduler flowScheduler[itemBacklog[Item]]
}

type itemBacklog[Item any] struct {
	items []Item
	head  int
}

// IsEmpty reports whether the queue has no item.
func (q *FairQueue[Item]) IsEmpty() bool { return len(q.scheduler.backlogged) == 0 }

// PushItem adds an item.
func (q *FairQueue[Item]) PushItem(label Label, item Item) {
	f := q.scheduler.getFlow(label)
	b := &f.backlog
	if len(b.items) == cap(b.items) && b.head > len(b.items)/2 {
		length := copy(b.items, b.items[b.head:])
		clear(b.items[length:])
		b.items, b.head = b.items[:length], 0
	}
	b.items = append(b.items, item)
	q.scheduler.activateFlow(f)
}

// PopItem removes the next item from a queue that is not empty.
func (q *FairQueue[Item]) PopItem() Item {
	// maxRetainedCount bounds the memory of an idle flow.
	const maxRetainedCount = 128
	f := q.scheduler.getNextFlow()
	b := &f.backlog
	item := b.items[b.head]
	clear(b.items[b.head : b.head+1])
	q.scheduler.chargeNextFlow(1)
	if b.head++; b.head == len(b.items) {
		if b.items, b.head = b.items[:0], 0; cap(b.items) > maxRetainedCount {
			b.items = nil
		}
		q.scheduler.deactivateFlow(f)
	}
	return item
}
