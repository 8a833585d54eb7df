package volumeplanner

import (
	"container/heap"
	"context"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volumestate"
)

const (
	// A node runs tasks up to a total load of taskLoadPerDisk for each online disk.
	taskLoadPerDisk = 32
	copyTaskLoad    = 8
	checkTaskLoad   = 1
	// maxDispatchCount bounds the time for which one round holds the mutex.
	maxDispatchCount = 512
	minRetryDelay    = 250 * time.Millisecond
	maxRetryDelay    = 30 * time.Second
)

type scheduler struct {
	queue  volumeQueue
	timers timerHeap
	// blockingCauses holds the reason for which the last repair or move of a volume failed.
	blockingCauses map[*volume]string
	skippedChunks  map[*volume]skippedChunks
	// failedTargets holds the disks on which the replacement of a member has failed since the volume's last success, oldest first.
	failedTargets map[*volume][]*disk
	// sweepCancels interrupts running sweeps, which must not delay a seal or a repair.
	sweepCancels map[*volume]context.CancelFunc

	degradedCount, unavailableCount, runningRepairCount int
	repairedBytes                                       int64
	quarantinedBytes                                    int64
	risks                                               riskTotals
}

type actionKind uint8

const (
	actionNone actionKind = iota
	actionSeal
	// actionHeal completes a member on its own disk.
	actionHeal
	// actionReplace rebuilds a member on another disk.
	actionReplace
	actionSweep
	// actionRetire turns a lost archive volume into a tombstone.
	actionRetire
	// actionWiden adds a copy.
	actionWiden
	// actionRelease stores what a scan has shown in the record, and removes the disks that are no longer needed.
	actionRelease
)

type action struct {
	kind     actionKind
	priority priority
	slot     int
	// target is set for a replacement whose disk is already chosen.
	target *disk
	// isWidening is set for the replacement that ends a widening.
	isWidening bool
	// isReread is set for a heal that runs during the volume's backoff, because a member has unread records.
	isReread bool
	// dueAt is, for actionNone, the time at which an action becomes due, or 0.
	dueAt time.Duration
}

// evaluateVolume updates the health of v, and queues it if it needs a task.
func (p *Planner) evaluateVolume(v *volume) {
	assessment := v.assessState()
	setCountedFlag(&v.isDegraded, &p.degradedCount, assessment.IsDegraded)
	setCountedFlag(&v.isUnavailable, &p.unavailableCount, assessment.IsUnavailable)
	setCountedFlag(&v.mayLackChunks, &p.incompleteCount, assessment.MayLackChunks)
	p.risks.updateVolume(v, assessment.Usable)
	p.evaluatePlacement(v)
	setCountedFlag(&v.lacksCopies, &p.narrowCount, !v.isDegraded && !v.isMisplaced && len(v.disks) < p.getRequiredSlotCount(v))
	if cancel := p.sweepCancels[v]; cancel != nil && p.planAction(v).priority > priorityMove {
		cancel()
	}
	if !assessment.MayLackChunks && !assessment.IsDegraded && assessment.Scan == volumestate.ScanNotNeeded {
		p.setFailedScan(v, nil)
		p.limitAcceptedLosses(v, 0)
	}
	p.setTimer(v, p.queueScan(v, assessment.Scan))
	if v.isBusy {
		return
	}
	if v.failureCount > 0 && v.isSealed && len(p.listRepairs(v)) == 0 {
		p.clearFailure(v)
	}
	if v.isDegraded || v.isMisplaced {
		delete(p.moves, v)
	} else {
		delete(p.skippedChunks, v)
	}
	next := p.planAction(v)
	if next.priority > v.queuedPriority {
		v.queuedPriority = next.priority
		p.queue.pushVolume(v, next.priority)
	}
	p.setTimer(v, next.dueAt)
}

// setTimer has v evaluated no later than at dueAt, unless that is 0.
func (p *Planner) setTimer(v *volume, dueAt time.Duration) {
	if dueAt != 0 && (v.timerAt == 0 || dueAt < v.timerAt) {
		v.timerAt = dueAt
		heap.Push(&p.timers, timer{dueAt: dueAt, volume: v})
	}
}

func setCountedFlag(flag *bool, count *int, value bool) {
	if value && !*flag {
		*count++
	} else if !value && *flag {
		*count--
	}
	*flag = value
}

// planAction returns the most urgent action that is due for v.
func (p *Planner) planAction(v *volume) action {
	var dueAt time.Duration
	isDue := func(at time.Duration) bool {
		if at > p.now && (dueAt == 0 || at < dueAt) {
			dueAt = at
		}
		return at <= p.now
	}
	if open := p.openVolumes[v.id]; !v.isSealed && open != nil && open.isClosing {
		if isDue(max(open.sealAt, v.retryAt)) {
			return action{kind: actionSeal, priority: prioritySeal}
		}
		return action{dueAt: dueAt}
	}
	if p.isLostArchiveVolume(v) && isDue(v.retryAt) {
		return action{kind: actionRetire, priority: prioritySeal}
	}
	if p.getStorableRefutedSlots(v) != v.storedRefutedSlots && isDue(v.releaseAt) {
		return action{kind: actionRelease, priority: priorityHighestRepair} // A failover would lose the change.
	}
	assessment := v.assessState()
	if (len(p.listReleasedDisks(v, assessment)) > 0 || p.needsTrackingFlag(v, assessment)) && isDue(v.releaseAt) {
		return action{kind: actionRelease, priority: priorityMove}
	}
	if repairs := p.postponeSkippedHeals(v, p.listRepairs(v), isDue); len(repairs) > 0 {
		// After a failure the next slot gets a turn, so that one blocked slot does not starve the others.
		if isDue(v.retryAt) {
			return repairs[int(v.failureCount)%len(repairs)]
		}
		// A damage report extends the backoff to damageReportLag after a heal, so more frequent rereads would starve the other repairs.
		if last := repairs[len(repairs)-1]; p.isRereadAllowed(v, last) && isDue(v.repairedAt+damageReportLag) {
			last.isReread = true
			return last
		}
	}
	if (!v.isSwept || v.quarantinedBytes > 0) && v.getSlotsIn(conditionOnline) != 0 && isDue(v.sweepAt) {
		return action{kind: actionSweep, priority: prioritySweep}
	}
	if v.lacksCopies && v.isSealed && !p.awaitsAdoption(v.id) && isDue(v.widenAt) {
		return action{kind: actionWiden, priority: priorityMove}
	}
	return action{dueAt: dueAt}
}

// listRepairs returns the heals, replacements and moves that v needs now, cheapest first.
func (p *Planner) listRepairs(v *volume) []action {
	online := v.getSlotsIn(conditionOnline)
	if !v.isSealed || v.getSlotsIn(conditionUnknown) != 0 || p.awaitsAdoption(v.id) {
		return nil
	}
	// A repair would need a scan now, although an inspection may be about to show a complete member.
	assessment := v.assessState()
	if assessment.Usable == 0 && v.selectSlots((*disk).isAwaitingInspection) != 0 {
		return nil
	}
	repairs := v.listReinstatements()
	if online == 0 && !v.evidence.IsUnreferenced() {
		return repairs
	}
	spareCount := online.GetCount() - int(v.dataCount)
	level := priorityHighestRepair - priority(min(max(spareCount, 0), int(priorityHighestRepair-priorityLowestRepair)))
	incomplete := online &^ assessment.Usable
	for slot := range (assessment.Uncompared | incomplete&p.skippedChunks[v].slots).ListSlots() {
		if v.disks[slot].inspection != inspectionPending {
			repairs = append(repairs, action{kind: actionHeal, priority: level, slot: slot, target: v.disks[slot]})
		}
	}
	replaced := v.getSlotsOn(nil) | v.getSlotsIn(conditionLost) | v.getSlotsIn(conditionOverdue)
	if spareCount <= 0 {
		replaced |= v.getOfflineSlots()
	}
	replaced |= incomplete & v.repairFailedSlots
	// Lost and vacant slots come first: an offline member may return.
	for _, slots := range []slotset.Set{replaced &^ v.getOfflineSlots(), replaced & v.getOfflineSlots()} {
		for slot := range slots.ListSlots() {
			repairs = append(repairs, action{kind: actionReplace, priority: level, slot: slot})
		}
	}
	evacuated := v.selectSlots((*disk).isEvacuating)
	for slot := range (evacuated &^ replaced).ListSlots() {
		repairs = append(repairs, action{kind: actionReplace, priority: priorityMove, slot: slot})
	}
	if v.isMisplaced && len(repairs) == 0 {
		repairs = append(repairs, action{kind: actionReplace, priority: priorityMove, slot: v.chooseExcessSlot()})
	}
	if planned, isPlanned := p.moves[v]; isPlanned {
		repairs = append(repairs, action{kind: actionReplace, priority: priorityMove, slot: planned.slot, target: planned.target})
	}
	return repairs
}

func (n *node) getTaskCapacity() int {
	diskCount := 0
	for _, d := range n.disks {
		if d.condition == conditionOnline {
			diskCount++
		}
	}
	return max(diskCount, 1) * taskLoadPerDisk
}

func (n *node) isSaturated() bool { return n.taskLoad >= n.getTaskCapacity() }

// dispatchVolumes starts the tasks that are due, in priority order on each node.
func (p *Planner) dispatchVolumes() {
	for len(p.timers) > 0 && p.timers[0].dueAt <= p.now {
		if expired := heap.Pop(&p.timers).(timer); expired.volume.timerAt == expired.dueAt {
			expired.volume.timerAt = 0
			p.evaluateVolume(expired.volume)
		}
	}
	for count := 0; count < maxDispatchCount && p.queue.length > 0; count++ {
		v := p.queue.popVolume()
		v.queuedPriority = priorityNone
		p.dispatchVolume(v)
	}
	if p.queue.length > 0 {
		p.wakeLoop()
	}
}

func (p *Planner) dispatchVolume(v *volume) {
	if v.isBusy {
		return
	}
	next := p.planAction(v)
	switch next.kind {
	case actionNone:
		p.evaluateVolume(v)
		return
	case actionSeal:
		p.startSeal(v)
		return
	case actionRetire:
		p.startRetirement(v)
		return
	case actionWiden:
		p.dispatchWidening(v)
		return
	case actionRelease:
		if v.getSlotsIn(conditionOnline) == 0 {
			p.startRelease(v, nil)
			return
		}
		next.target = v.chooseExecutor()
	case actionSweep:
		next.target = v.chooseExecutor()
	case actionReplace:
		if next.target == nil {
			isMove := next.priority == priorityMove && v.disks[next.slot].condition == conditionOnline
			next.target = p.chooseRepairTarget(v, next.slot, isMove)
		}
		if next.target == nil {
			p.recordFailure(v, describeMissingTarget(v, next))
			p.evaluateVolume(v)
			return
		}
	}
	switch n := next.target.node; {
	case n.isSaturated():
		n.waiting.pushVolume(v, next.priority)
	case next.kind == actionSweep:
		p.startSweep(v, n)
	case next.kind == actionRelease:
		p.startRelease(v, n)
	default:
		p.startRepair(v, next)
	}
}

func describeMissingTarget(v *volume, blocked action) string {
	cause := fmt.Sprintf("slot %d needs an active storage node with free space and no other member of the volume", blocked.slot)
	if blocked.priority == priorityMove && v.disks[blocked.slot].node.hasDeclaredDomain() {
		cause += fmt.Sprintf(", in a failure domain with fewer than %d members", v.getDomainLimit())
	}
	return cause
}

// startNodeTask is startTask for a task that adds load to n, and is canceled if n fails or restarts.
func (p *Planner) startNodeTask(n *node, load int, task func(context.Context) (finish func())) {
	if p.term == nil {
		return
	}
	ctx, cancel := context.WithCancel(p.term)
	n.taskLoad += load
	n.taskCancels[&cancel] = struct{}{}
	p.startTask(func(context.Context) func() {
		defer cancel()
		finish := task(ctx)
		return func() {
			n.taskLoad -= load
			delete(n.taskCancels, &cancel)
			finish()
			for count := 0; n.waiting.length > 0 && !n.isSaturated(); count++ {
				if v := n.waiting.popVolume(); count < maxDispatchCount {
					p.dispatchVolume(v)
				} else {
					p.evaluateVolume(v)
				}
			}
		}
	})
}

func getRetryPolicy() backoff.Policy[time.Duration] {
	return backoff.Policy[time.Duration]{Min: minRetryDelay, Max: maxRetryDelay}
}

func (p *Planner) recordFailure(v *volume, cause string) {
	p.blockingCauses[v] = cause
	delete(p.moves, v)
	v.retryAt = p.now + getRetryPolicy().GetDelay(int(v.failureCount))
	// The count must keep changing, because it also selects the next slot to try.
	if v.failureCount++; v.failureCount == 0 {
		v.failureCount = 16
	}
}

func (p *Planner) clearFailure(v *volume) {
	v.failureCount, v.retryAt = 0, 0
	delete(p.blockingCauses, v)
	delete(p.failedTargets, v)
}

// retryBlockedVolumes ends the backoff of failed repairs, because a disk has become available.
func (p *Planner) retryBlockedVolumes() {
	for v := range p.blockingCauses {
		v.failureCount, v.retryAt = 1, 0
		p.evaluateVolume(v)
	}
}
