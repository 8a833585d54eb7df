package volumeplanner

import (
	"container/heap"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// scheduler decides which task each volume needs, and runs the tasks within the limits of the nodes.
type scheduler struct {
	*state
	*runner
	allocator *allocator
	// evaluationLimit is maxEvaluationCount, except in tests.
	evaluationLimit int

	queue  volumeQueue
	timers timerHeap
	// taskCounts counts the tasks that add load to a node.
	taskCounts priorityCounts
	// rebuildCounts counts those of them that write a whole member, and tickRebuildCounts is its value at the last tick.
	rebuildCounts, tickRebuildCounts priorityCounts
	// taskWindow bounds the tasks, apart from the rebuilds that began before the last tick.
	taskWindow int
	// releasedNodes have waiting volumes, and have finished a task since those were last tried.
	releasedNodes []*node
	// blockingCauses holds the reason for which the last repair or move of a volume failed.
	blockingCauses map[*volume]string
	skippedChunks  map[*volume]skippedChunks
	// failedTargets holds the disks on which the replacement of a member has failed since the volume's last success, oldest first.
	failedTargets map[*volume][]*disk
	// preemptibleTasks has the running sweeps and repairs.
	preemptibleTasks map[*volume]*preemptibleTask
	// keptMembers holds the cause for each stale member with a needed shard that a recorded member lacks.
	keptMembers map[*staleMember]string

	// optionalRepairCount counts those of the running repairs that even out the fill or add a copy.
	runningRepairCount, optionalRepairCount int
	repairedBytes                           int64

	inspector
	verifier
	rebalancer
	reencoder
	converter
	copyCountPlanner
	adopter
}

func newScheduler(state *state, runner *runner, allocator *allocator, scanner Scanner) *scheduler {
	return &scheduler{
		state: state, runner: runner, allocator: allocator, evaluationLimit: maxEvaluationCount, taskWindow: taskWindowStep,
		blockingCauses: map[*volume]string{}, skippedChunks: map[*volume]skippedChunks{}, failedTargets: map[*volume][]*disk{},
		preemptibleTasks: map[*volume]*preemptibleTask{}, keptMembers: map[*staleMember]string{},
		verifier:         verifier{scanner: scanner},
		rebalancer:       rebalancer{moves: map[*volume]move{}},
		copyCountPlanner: copyCountPlanner{wideningTargets: map[*disk]int64{}},
		converter:        converter{conversions: map[*volume]*reencoding{}},
		adopter:          adopter{candidates: map[uint64][]*disk{}},
	}
}

// planBackgroundWork is the scheduler's part of a tick.
func (s *scheduler) planBackgroundWork() {
	s.findDueDisks()
	s.startReferenceScan()
	s.planMoves()
	s.planReencodings()
}

func (s *scheduler) dispatchTasks() {
	s.dispatchInspections()
	s.dispatchVolumes()
	s.dispatchStaleMembers()
}

// mergeRecord adopts a record that no task has returned.
func (s *scheduler) mergeRecord(record *pb.Volume) {
	if known := s.volumes.getVolume(record.Id); known == nil || known.generation < record.Generation {
		s.evaluateVolume(s.allocator.applyRecord(record))
	}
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
	// actionRetire turns an empty volume, or a lost archive volume, into a tombstone.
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
	// isMove is set for the replacement of a member that is leaving or misplaced, and is not lost.
	isMove bool
	// isWidening is set for the replacement that ends a widening, and isBalancing for a move of the rebalancer.
	isWidening, isBalancing bool
	// isReread is set for a heal that runs during the volume's backoff, because a member has unread records.
	isReread bool
	// dueAt is, for actionNone, the time at which an action becomes due, or 0.
	dueAt time.Duration
}

// evaluateVolume updates the health of v, and queues it if it needs a task.
func (s *scheduler) evaluateVolume(v *volume) {
	assessment := s.updateHealth(v)
	if task := s.preemptibleTasks[v]; task != nil && s.planAction(v).priority >= task.preemptingPriority {
		task.isPreempted = true
		task.cancel()
	}
	_, retirementAt := s.getRetirementNeed(v)
	s.setTimer(v, retirementAt)
	s.setTimer(v, s.queueScan(v, s.getScanNeed(v, assessment)))
	if v.isBusy {
		return
	}
	if v.failureCount > 0 && v.isSealed && len(s.listRepairs(v)) == 0 {
		s.clearFailure(v)
	}
	if v.isDegraded || v.isMisplaced {
		delete(s.moves, v)
	} else {
		delete(s.skippedChunks, v)
	}
	next := s.planAction(v)
	if next.priority > v.queuedPriority {
		v.queuedPriority = next.priority
		s.queue.pushVolume(v, next.priority)
	}
	s.setTimer(v, next.dueAt)
}

// setTimer has v evaluated no later than at dueAt, unless that is 0.
func (s *scheduler) setTimer(v *volume, dueAt time.Duration) {
	if dueAt != 0 && (v.timerAt == 0 || dueAt < v.timerAt) {
		v.timerAt = dueAt
		heap.Push(&s.timers, timer{dueAt: dueAt, volume: v})
	}
}

// planAction returns the most urgent action that is due for v.
func (s *scheduler) planAction(v *volume) action {
	var dueAt time.Duration
	isDue := func(at time.Duration) bool {
		if at > s.now && (dueAt == 0 || at < dueAt) {
			dueAt = at
		}
		return at <= s.now
	}
	if open := s.allocator.openVolumes[v.id]; !v.isSealed && open != nil && open.isClosing {
		if isDue(max(open.sealAt, v.retryAt)) {
			return action{kind: actionSeal, priority: prioritySeal}
		}
		return action{dueAt: dueAt}
	}
	if s.mayRetire(v) && isDue(v.releaseAt) {
		return action{kind: actionRetire, priority: priorityLowestRepair}
	}
	if s.getStorableRefutedSlots(v) != v.storedRefutedSlots && isDue(v.releaseAt) {
		return action{kind: actionRelease, priority: priorityHighestRepair} // A failover would lose the change.
	}
	assessment, repairs := v.assessState(), s.postponeSkippedHeals(v, s.listRepairs(v), isDue)
	// An action that precedes a repair must not wait for less urgent tasks than that repair would.
	level := priorityMove
	for _, repair := range repairs {
		level = max(level, repair.priority)
	}
	if (len(s.listReleasedDisks(v, assessment)) > 0 || s.needsTrackingFlag(v, assessment) || v.hasNoOrphans) && isDue(v.releaseAt) {
		return action{kind: actionRelease, priority: level}
	}
	if len(repairs) > 0 {
		// After a failure the next slot gets a turn, so that one blocked slot does not starve the others.
		if isDue(v.retryAt) {
			next := repairs[int(v.failureCount)%len(repairs)]
			next.priority = level
			return next
		}
		// A damage report extends the backoff to damageReportLag after a heal, so more frequent rereads would starve the other repairs.
		if last := repairs[len(repairs)-1]; s.isRereadAllowed(v, last) && isDue(v.repairedAt+damageReportLag) {
			last.isReread = true
			return last
		}
	}
	if s.needsSweep(v) && v.getSlotsIn(conditionOnline) != 0 && isDue(v.sweepAt) {
		return action{kind: actionSweep, priority: prioritySweep}
	}
	if v.lacksCopies && v.isSealed && !s.awaitsAdoption(v.id) && isDue(v.widenAt) {
		return action{kind: actionWiden, priority: priorityMove}
	}
	// The read errors or the quarantine may have ended.
	if keeping := v.getEvidence().GetKeepingUnreadSlots() & assessment.Usable; keeping != 0 && isDue(v.repairedAt+maxRetryDelay) {
		slot := slices.Collect(keeping.ListSlots())[s.random.IntN(keeping.GetCount())]
		return action{kind: actionHeal, priority: priorityMove, slot: slot, target: v.disks[slot]}
	}
	return action{dueAt: dueAt}
}

// needsSweep is false for a volume whose record lacks isSwept only because a member was replaced: the scan that releases the
// former member may show it to have no orphans, at no further cost.
func (s *scheduler) needsSweep(v *volume) bool {
	awaitsScan := v.wasSwept && len(v.formers) > 0 && s.failedScans[v] == nil && !object.IsArchiveVolume(v.id)
	return !v.isSwept && !awaitsScan || v.quarantinedBytes > 0
}

// listRepairs returns the heals, replacements and moves that v needs now, cheapest first.
func (s *scheduler) listRepairs(v *volume) []action {
	online := v.getSlotsIn(conditionOnline)
	if !v.isSealed || v.getSlotsIn(conditionUnknown) != 0 || s.awaitsAdoption(v.id) {
		return nil
	}
	// A repair would need a scan now, although an inspection may be about to show a complete member.
	assessment := v.assessState()
	if assessment.Usable == 0 && v.selectSlots((*disk).isAwaitingInspection) != 0 {
		return nil
	}
	repairs := v.listReinstatements()
	if online == 0 && !v.getEvidence().MayRebuildWithoutSource() {
		return repairs
	}
	spareCount := online.GetCount() - int(v.dataCount)
	level := priorityHighestRepair - priority(min(max(spareCount, 0), int(priorityHighestRepair-priorityLowestRepair)))
	incomplete := online &^ assessment.Usable
	for slot := range (assessment.Uncompared | incomplete&s.skippedChunks[v].slots).ListSlots() {
		if v.disks[slot].inspection != inspectionPending {
			repairs = append(repairs, action{kind: actionHeal, priority: level, slot: slot, target: v.disks[slot]})
		}
	}
	replaced := v.getSlotsOn(nil) | v.getSlotsIn(conditionLost) | v.getSlotsIn(conditionOverdue)
	// The removal of a dead node waits until all other members are verified, which an offline one cannot be.
	if spareCount <= 0 || slices.ContainsFunc(v.formers, (*disk).isOnDeadLeavingNode) {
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
		repairs = append(repairs, action{kind: actionReplace, priority: priorityMove, slot: slot, isMove: true})
	}
	if v.isMisplaced && len(repairs) == 0 {
		if slot := v.chooseExcessSlot(); slot >= 0 { // isMisplaced is outdated while v is in the backlog.
			repairs = append(repairs, action{kind: actionReplace, priority: priorityMove, slot: slot, isMove: true})
		}
	}
	if planned, isPlanned := s.moves[v]; isPlanned {
		repairs = append(repairs, action{kind: actionReplace, priority: priorityMove, slot: planned.slot, target: planned.target, isBalancing: true})
	}
	return repairs
}

func getRetryPolicy() backoff.Policy[time.Duration] {
	return backoff.Policy[time.Duration]{Min: minRetryDelay, Max: maxRetryDelay}
}

func (s *scheduler) recordFailure(v *volume, cause string) {
	s.blockingCauses[v] = cause
	delete(s.moves, v)
	v.retryAt = s.now + getRetryPolicy().GetDelay(int(v.failureCount))
	// The count must keep changing, because it also selects the next slot to try.
	if v.failureCount++; v.failureCount == 0 {
		v.failureCount = 16
	}
}

func (s *scheduler) clearFailure(v *volume) {
	v.failureCount, v.retryAt = 0, 0
	delete(s.blockingCauses, v)
	delete(s.failedTargets, v)
}
