package admission

import "container/heap"

const (
	// Backlogged flows of ClassInteractive and ClassRestore get priorityWeight times the share of a bulk flow.
	priorityWeight = 4
	// idleCredit is the virtual time by which a flow, after a pause, precedes all backlogged flows. Those two classes get priorityCredit more.
	idleCredit     = 64
	priorityCredit = 64
	// minSweptFlowCount keeps the flows of a usual number of tenants allocated.
	minSweptFlowCount = 1024
)

type flowKey struct {
	owner Owner
	class Class
}

// flow is a node of a tree. Below the root is the work of one class of one tenant, and below that the work of each of
// its buckets, of which Backlog holds the part that waits.
type flow[Backlog any] struct {
	key    flowKey
	parent *flow[Backlog]
	// startTag is the parent's virtual time from which the next item is due.
	startTag int64
	// heapIndex is -1 unless the flow is backlogged.
	heapIndex int
	// virtualTime is the highest start tag of a child that was served.
	virtualTime int64
	backlogged  flowHeap[Backlog]
	backlog     Backlog
	// waits is kept only for the tenants of a waitQueue.
	waits recentWaits
}

// flowScheduler implements hierarchical start-time fair queuing. Its methods take and return the flows of buckets.
// It is not safe for concurrent use.
type flowScheduler[Backlog any] struct {
	root               flow[Backlog]
	flows, tenantFlows map[flowKey]*flow[Backlog]
	backloggedCount    int
}

func (s *flowScheduler[Backlog]) isEmpty() bool { return s.backloggedCount == 0 }

// getFlow returns the flow of key, which is valid until the next call unless it is backlogged.
func (s *flowScheduler[Backlog]) getFlow(key flowKey) *flow[Backlog] {
	if f := s.flows[key]; f != nil {
		return f
	}
	if s.flows == nil || len(s.flows) >= minSweptFlowCount+2*s.backloggedCount {
		s.removeIdleFlows()
	}
	tenantKey := flowKey{Owner{Tenant: key.owner.Tenant}, key.class}
	if s.tenantFlows[tenantKey] == nil {
		s.tenantFlows[tenantKey] = s.root.newChild(tenantKey)
	}
	s.flows[key] = s.tenantFlows[tenantKey].newChild(key)
	return s.flows[key]
}

func (f *flow[Backlog]) newChild(key flowKey) *flow[Backlog] {
	return &flow[Backlog]{key: key, parent: f, heapIndex: -1, startTag: f.virtualTime - idleCredit - priorityCredit}
}

func (s *flowScheduler[Backlog]) removeIdleFlows() {
	s.flows, s.tenantFlows = map[flowKey]*flow[Backlog]{}, map[flowKey]*flow[Backlog]{}
	for _, tenantFlow := range s.root.backlogged {
		s.tenantFlows[tenantFlow.key] = tenantFlow
		for _, f := range tenantFlow.backlogged {
			s.flows[f.key] = f
		}
	}
}

func (f *flow[Backlog]) isBacklogged() bool { return f.heapIndex >= 0 }

// activateFlow makes f backlogged. Idle time earns it no more than its class's credit.
func (s *flowScheduler[Backlog]) activateFlow(f *flow[Backlog]) {
	if !f.isBacklogged() {
		s.backloggedCount++
	}
	for ; f.parent != nil && !f.isBacklogged(); f = f.parent {
		earliestTag := f.parent.virtualTime - idleCredit
		if f.key.class != ClassBulk {
			earliestTag -= priorityCredit
		}
		f.startTag = max(f.startTag, earliestTag)
		heap.Push(&f.parent.backlogged, f)
	}
}

func (s *flowScheduler[Backlog]) deactivateFlow(f *flow[Backlog]) {
	s.backloggedCount--
	for ; f.parent != nil && len(f.backlogged) == 0; f = f.parent {
		heap.Remove(&f.parent.backlogged, f.heapIndex)
	}
}

// getNextFlow requires a backlogged flow.
func (s *flowScheduler[Backlog]) getNextFlow() *flow[Backlog] {
	return s.root.backlogged[0].backlogged[0]
}

// chargeNextFlow records that the result of getNextFlow was served an item of cost.
func (s *flowScheduler[Backlog]) chargeNextFlow(cost int64) {
	f := s.getNextFlow()
	if f.key.class == ClassBulk {
		cost *= priorityWeight
	}
	for ; f.parent != nil; f = f.parent {
		f.parent.virtualTime = max(f.parent.virtualTime, f.startTag)
		f.startTag += cost
		heap.Fix(&f.parent.backlogged, 0)
	}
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
func (q *FairQueue[Item]) IsEmpty() bool { return q.scheduler.isEmpty() }

// PushItem adds an item.
func (q *FairQueue[Item]) PushItem(label Label, item Item) {
	f := q.scheduler.getFlow(label.getFlowKey())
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
