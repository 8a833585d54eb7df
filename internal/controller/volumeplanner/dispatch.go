package volumeplanner

import (
	"container/heap"
	"context"
	"fmt"
)

const (
	// A node runs tasks up to a total load of taskLoadPerDisk for each online disk. Tasks of a lower priority do not count, so
	// they delay no other: the node's worker preempts them.
	taskLoadPerDisk = 32
	copyTaskLoad    = 8
	checkTaskLoad   = 1
	// maxTaskCount is the same kind of limit for the cluster. It bounds the controller's memory.
	maxTaskCount = 8192
	// taskWindowStep is the least scheduler.taskWindow, and the most that a tick adds to it.
	taskWindowStep = 512
	// maxDispatchCount bounds the time for which one round holds the mutex.
	maxDispatchCount = 256
)

func (n *node) isSaturated(level priority) bool {
	return n.taskLoads.sumFrom(level) >= n.getTaskCapacity()
}

func (s *scheduler) hasTaskSlot(level priority) bool {
	taskCount, settledCount := s.taskCounts.sumFrom(level), min(s.rebuildCounts.sumFrom(level), s.tickRebuildCounts.sumFrom(level))
	return taskCount < maxTaskCount && taskCount-settledCount < s.taskWindow
}

// adjustTaskWindow is called once per tick. Thousands of comparisons at once can fill the run queue of the process, so that its Raft
// heartbeats are late and the term ends. A rebuild takes no CPU here once it runs, so it does not count toward the window.
func (s *scheduler) adjustTaskWindow(isStarved bool) {
	if isStarved {
		s.taskWindow = max(taskWindowStep, s.taskWindow/2)
	} else {
		s.taskWindow = min(s.taskWindow, s.taskCounts.sumFrom(priorityNone)-s.rebuildCounts.sumFrom(priorityNone)) + taskWindowStep
	}
	s.tickRebuildCounts = s.rebuildCounts
}

// canStartTask reports whether the limits of n and of the cluster allow another task.
func (s *scheduler) canStartTask(n *node, level priority) bool {
	return s.hasTaskSlot(level) && !n.isSaturated(level)
}

// dispatchVolumes starts the tasks that are due, in priority order on each node. It wakes the loop if more remain.
func (s *scheduler) dispatchVolumes() {
	for count := 0; len(s.timers) > 0 && s.timers[0].dueAt <= s.now; count++ {
		if count == s.evaluationLimit {
			s.wakeLoop()
			break
		}
		if expired := heap.Pop(&s.timers).(timer); expired.volume.timerAt == expired.dueAt {
			expired.volume.timerAt = 0
			s.evaluateVolume(expired.volume)
		}
	}
	for range maxDispatchCount {
		v := s.takeNextVolume()
		if v == nil {
			return
		}
		s.dispatchVolume(v)
	}
	s.wakeLoop()
}

// takeNextVolume returns a volume whose task may be able to start, or nil. Those that wait for a node have waited longer.
func (s *scheduler) takeNextVolume() *volume {
	for range len(s.releasedNodes) {
		n := s.releasedNodes[0]
		level := n.waiting.getHighestPriority()
		if level != priorityNone && s.canStartTask(n, level) {
			return n.waiting.popVolume()
		}
		s.releasedNodes = s.releasedNodes[1:]
		if n.isReleased = level != priorityNone && !n.isSaturated(level); n.isReleased {
			s.releasedNodes = append(s.releasedNodes, n) // It waits for the limit of the cluster.
			break
		}
	}
	if level := s.queue.getHighestPriority(); level == priorityNone || !s.hasTaskSlot(level) {
		return nil
	}
	v := s.queue.popVolume()
	v.queuedPriority = priorityNone
	return v
}

// startNodeTask is startTask for a task that adds load to n, and is canceled if n fails or restarts.
func (s *scheduler) startNodeTask(n *node, level priority, load int, task func(context.Context) (finish func()),
) context.CancelFunc {
	if s.term == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(s.term)
	n.taskLoads[level] += load
	s.taskCounts[level]++
	n.taskCancels[&cancel] = struct{}{}
	s.startTask(func(context.Context) func() {
		defer cancel()
		finish := task(ctx)
		return func() {
			n.taskLoads[level] -= load
			s.taskCounts[level]--
			delete(n.taskCancels, &cancel)
			if finish(); n.waiting.length > 0 && !n.isReleased {
				n.isReleased, s.releasedNodes = true, append(s.releasedNodes, n)
			}
		}
	})
	return cancel
}

// preemptibleTask is canceled when its volume needs an action of at least preemptingPriority.
type preemptibleTask struct {
	preemptingPriority priority
	cancel             context.CancelFunc
	isPreempted        bool
}

func (n *node) getTaskCapacity() int {
	return max(n.onlineDiskCount*taskLoadPerDisk-n.withheldTaskLoad, taskLoadPerDisk)
}

// adjustTaskCapacity is called once per tick, before the disks of n are visited. The tasks themselves may have made n miss its
// heartbeats, so each such silence halves its capacity. Otherwise they would all be canceled and sent again without end.
func (n *node) adjustTaskCapacity(previous condition, isNewReport, hasRestarted bool) {
	switch {
	case hasRestarted:
		n.withheldTaskLoad = 0
	case n.condition == conditionOnline:
		n.withheldTaskLoad = max(n.withheldTaskLoad-convertBool(isNewReport)*checkTaskLoad, 0)
	case previous == conditionOnline && len(n.taskCancels) > 0 && n.getTaskCapacity() > taskLoadPerDisk:
		n.withheldTaskLoad += n.getTaskCapacity() / 2
	}
}

func (s *scheduler) dispatchVolume(v *volume) {
	if !v.isBusy {
		s.dispatchAction(v, s.planAction(v))
	}
}

func (s *scheduler) dispatchAction(v *volume, next action) {
	switch next.kind {
	case actionNone:
		s.evaluateVolume(v)
		return
	case actionSeal:
		s.startSeal(v)
		return
	case actionWiden:
		s.dispatchWidening(v)
		return
	case actionRelease, actionRetire:
		if v.getSlotsIn(conditionOnline) == 0 {
			s.startRecordChange(v, nil, next)
			return
		}
		next.target = v.chooseExecutor()
	case actionSweep:
		next.target = v.chooseExecutor()
	case actionReplace:
		if next.target == nil {
			isMove := next.isMove && v.disks[next.slot].condition == conditionOnline
			next.target = s.chooseRepairTarget(v, next.slot, isMove)
		}
		if next.target == nil {
			s.recordFailure(v, describeMissingTarget(v, next))
			s.evaluateVolume(v)
			return
		}
	}
	switch n := next.target.node; {
	case n.isSaturated(next.priority):
		n.waiting.pushVolume(v, next.priority)
	case next.kind == actionSweep:
		s.startSweep(v, n)
	case next.kind == actionRelease, next.kind == actionRetire:
		s.startRecordChange(v, n, next)
	default:
		s.startRepair(v, next)
	}
}

func (s *scheduler) startRecordChange(v *volume, executor *node, next action) {
	if next.kind == actionRetire {
		s.startRetirement(v, executor, next.priority)
	} else {
		s.startRelease(v, executor, next.priority)
	}
}

// startRecordTask runs a task that only writes a record. The load of executor, which may be nil, paces these writes.
func (s *scheduler) startRecordTask(executor *node, level priority, task func(context.Context) (finish func())) {
	if executor == nil {
		s.startTask(task)
	} else {
		s.startNodeTask(executor, level, checkTaskLoad, task)
	}
}

func describeMissingTarget(v *volume, blocked action) string {
	cause := fmt.Sprintf("slot %d needs an active storage node with free space and no other member of the volume", blocked.slot)
	if blocked.isMove && v.disks[blocked.slot].node.hasDeclaredDomain() {
		cause += fmt.Sprintf(", in a failure domain with fewer than %d members", v.getDomainLimit())
	}
	return cause
}
