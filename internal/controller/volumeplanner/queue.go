package volumeplanner

import "time"

// priority orders tasks, highest first.
type priority uint8

const (
	priorityNone priority = iota
	prioritySweep
	priorityMove
	// Repairs lie between the next two: the fewer failures a volume can survive, the higher.
	priorityLowestRepair
	priorityHighestRepair = priorityLowestRepair + 4
	prioritySeal          = priorityHighestRepair + 1
	// priorityUrgentRepair is that of a volume with one spare member.
	priorityUrgentRepair = priorityHighestRepair - 1
)

// priorityCounts has a number for each priority.
type priorityCounts [prioritySeal + 1]int

// sumFrom adds up the numbers of level and of the higher priorities.
func (c *priorityCounts) sumFrom(level priority) (sum int) {
	for _, count := range c[level:] {
		sum += count
	}
	return sum
}

// volumeQueue is first in, first out within each priority.
type volumeQueue struct {
	levels [prioritySeal + 1][]*volume
	length int
}

func (q *volumeQueue) pushVolume(v *volume, level priority) {
	q.levels[level] = append(q.levels[level], v)
	q.length++
}

// getHighestPriority returns priorityNone for an empty queue.
func (q *volumeQueue) getHighestPriority() priority {
	level := prioritySeal
	for level > priorityNone && len(q.levels[level]) == 0 {
		level--
	}
	return level
}

// popVolume requires a queue that is not empty.
func (q *volumeQueue) popVolume() *volume {
	level := q.getHighestPriority()
	v := q.levels[level][0]
	if q.levels[level] = q.levels[level][1:]; len(q.levels[level]) == 0 {
		q.levels[level] = nil
	}
	q.length--
	return v
}

type timer struct {
	dueAt  time.Duration
	volume *volume
}

// timerHeap implements heap.Interface with the earliest timer first.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(value any)    { *h = append(*h, value.(timer)) }

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
