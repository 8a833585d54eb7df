package volume

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/starvation"
)

// Durations are counted in ticks of the monitor, so a pause or starvation of this process marks no node as stalled.
const (
	tickInterval = 50 * time.Millisecond
	// A disk is stalled after a delay of twice the typical one, within these limits.
	minStallTicks = 10
	maxStallTicks = 80
	probeTicks    = 3
	maxProbeTicks = 20
	// decayTicks is how often a disk's peak delay falls by one tick.
	decayTicks = 10
	// maxStarvedTicks limits how far a node's own starvation extends the stall timeout for it.
	maxStarvedTicks = 2 * maxStallTicks
	// activeTicks is how long after its last write a disk counts toward the typical delay.
	activeTicks = 200
	// recoveryTicks is how long a node that answers again, or had a full queue, is the last choice.
	recoveryTicks = 40
	// maxStalledTicks ends the probing of a node that may have left the cluster.
	maxStalledTicks = 6000
	broadcastTicks  = 10
	// A probe is overdue after 1/overdueDivisor of the stall timeout.
	overdueDivisor = 4
	// A stalled disk is unreachable once a probe fails or is unanswered for unreachableTicks, or once
	// its batch has run for hungTicks. Until then it is only slow, and lowers the copies of no write.
	unreachableTicks = 40
	hungTicks        = int(attemptTimeout / tickInterval)
)

var errNoProgress = errors.New("no progress within the timeout")

// healthMonitor detects stalled nodes. A disk with unanswered calls is probed: if the node answers
// and its running batch is recent, the disk is only busy, and moving writes would only add load.
// The same holds if most disks are slow, so the timeout follows their median delay.
type healthMonitor struct {
	client *rpc.Client
	logger *slog.Logger
	// changed is closed and replaced when waiting requests should reconsider their volumes, and
	// periodically, so that they need no timers of their own.
	changed atomic.Pointer[chan struct{}]
	// listOpenDisks returns the disks that are probed after a stall, because failures are correlated.
	listOpenDisks func() []*diskHealth
	// listCandidateDisks returns the disks that a survey probes. An overdue probe starts a survey, which has shown the volumes
	// that a failure has spared by the time that the first writes stall.
	listCandidateDisks func() []*diskHealth
	stalledDiskCount   atomic.Int32
	// stallCount counts the calls of markStalled that had an effect.
	stallCount atomic.Int64
	// stallTicks is the current stall timeout.
	stallTicks atomic.Int64

	// Only the monitor uses these.
	tickCount      int
	lastStallCount int64
	nextSurveyTick int

	mutex      sync.Mutex
	nodes      map[string]*nodeHealth
	disks      map[diskKey]*diskHealth
	diskList   []*diskHealth
	exclusions *slownode.Set
}

type diskKey struct {
	diskID  uint64
	address string
}

type nodeHealth struct {
	stalledDiskCount, recoveringDiskCount, probeCount atomic.Int32
}

type diskHealth struct {
	diskKey
	node *nodeHealth
	// Reads are counted separately because cached reads succeed on a disk that cannot write.
	writes, reads callCounter
	latency       diskLatency
	isStalled     atomic.Bool
	isUnreachable atomic.Bool
	isProbing     atomic.Bool
	// isExcluded is the controller's verdict; isStalled is this client's own.
	isExcluded atomic.Bool
	// hasRefused is set when a write meets a full queue, and consumed by the monitor.
	hasRefused atomic.Bool
	// probeResult is set by a probe's callback and consumed by the monitor: probeNone, probeFailed,
	// or 1 more than the age of the running batch in ticks.
	probeResult atomic.Int64
	// schedulingDelay is that of the disk's node at its last probe.
	schedulingDelay atomic.Int64

	// Only the monitor uses these. delayTicks is the time without evidence of progress, longestDelayTicks
	// its maximum since the last answered write, and peakDelayTicks the decaying maximum of those.
	delayTicks, longestDelayTicks, peakDelayTicks              int
	stalledTicks, remainingRecoveryTicks, remainingActiveTicks int
	// probingTicks is the age of the unanswered probe.
	probingTicks int
}

const (
	probeNone   = 0
	probeFailed = -1
)

type callCounter struct {
	started, finished atomic.Uint64
	// The values at the previous tick.
	lastStarted, lastFinished uint64
}

// sampleSilence reports whether a call was waiting during the whole last tick and none finished.
func (c *callCounter) sampleSilence() bool {
	finished := c.finished.Load()
	isUnresponsive := finished == c.lastFinished && c.lastStarted > finished
	c.lastStarted, c.lastFinished = c.started.Load(), finished
	return isUnresponsive
}

func newHealthMonitor(client *rpc.Client, logger *slog.Logger, listOpenDisks, listCandidateDisks func() []*diskHealth) *healthMonitor {
	h := &healthMonitor{
		client: client, logger: logger, listOpenDisks: listOpenDisks, listCandidateDisks: listCandidateDisks,
		nodes: map[string]*nodeHealth{}, disks: map[diskKey]*diskHealth{},
	}
	h.stallTicks.Store(minStallTicks)
	h.changed.Store(new(make(chan struct{})))
	return h
}

func (h *healthMonitor) getChangeSignal() <-chan struct{} { return *h.changed.Load() }

func (h *healthMonitor) broadcastChange() { close(*h.changed.Swap(new(make(chan struct{})))) }

func (h *healthMonitor) getDisk(member *pb.VolumeMember) *diskHealth {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key := diskKey{member.DiskId, member.Address}
	if h.disks[key] == nil {
		if h.nodes[key.address] == nil {
			h.nodes[key.address] = &nodeHealth{}
		}
		h.disks[key] = &diskHealth{diskKey: key, node: h.nodes[key.address]}
		h.disks[key].isExcluded.Store(h.exclusions.HasDisk(key.address, key.diskID))
		h.diskList = append(h.diskList, h.disks[key])
	}
	return h.disks[key]
}

// listStalledAddresses returns the nodes with a stalled disk, and those of them that are reachable: no disk
// of theirs is unreachable, or one of their openDisks is not stalled.
func (h *healthMonitor) listStalledAddresses(openDisks []*diskHealth) (stalled, slow []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for address, node := range h.nodes {
		if node.stalledDiskCount.Load() == 0 {
			continue
		}
		stalled = append(stalled, address)
		if !slices.ContainsFunc(h.diskList, func(d *diskHealth) bool { return d.node == node && d.isStalled.Load() && d.isUnreachable.Load() }) ||
			slices.ContainsFunc(openDisks, func(d *diskHealth) bool { return d.node == node && !d.isStalled.Load() }) {
			slow = append(slow, address)
		}
	}
	return stalled, slow
}

func (d *diskHealth) isNodeStalled() bool { return d.node.stalledDiskCount.Load() > 0 }

// isNodeSuspect reports whether the node has not yet answered a probe.
func (d *diskHealth) isNodeSuspect() bool { return d.node.probeCount.Load() > 0 }

func (d *diskHealth) isNodeRecovering() bool { return d.node.recoveringDiskCount.Load() > 0 }

// markStalled avoids the disk's node until a probe succeeds. It does not block.
func (h *healthMonitor) markStalled(disk *diskHealth, cause error) {
	if disk.isStalled.CompareAndSwap(false, true) {
		disk.node.stalledDiskCount.Add(1)
		h.stalledDiskCount.Add(1)
		h.stallCount.Add(1)
		h.broadcastChange()
		go h.logger.Warn("avoiding a storage node", "address", disk.address, "cause", cause)
	}
}

// isNodeFailure reports whether err means that the node is down, starting or stopping.
func isNodeFailure(err error) bool {
	return errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, object.ServiceUnavailable)
}

func (h *healthMonitor) runMonitor(ctx context.Context, meter *starvation.Meter) {
	meter.RunTicker(ctx, tickInterval, func(isCounted bool) {
		if isCounted {
			h.runTick()
		}
	})
}

func (h *healthMonitor) runTick() {
	h.tickCount++
	h.mutex.Lock()
	disks := h.diskList
	h.mutex.Unlock()
	for _, disk := range disks {
		h.checkDisk(disk)
	}
	h.stallTicks.Store(int64(computeStallTicks(disks)))
	if count := h.stallCount.Load(); count != h.lastStallCount {
		h.lastStallCount = count
		h.startProbes(h.listOpenDisks())
	}
	if h.tickCount >= h.nextSurveyTick && slices.ContainsFunc(disks, h.hasOverdueProbe) {
		h.nextSurveyTick = h.tickCount + 2*int(h.stallTicks.Load())
		h.startProbes(h.listCandidateDisks())
	}
	if h.tickCount%broadcastTicks == 0 {
		h.broadcastChange()
	}
}

func (h *healthMonitor) hasOverdueProbe(disk *diskHealth) bool {
	return disk.probingTicks >= h.getStallTicks(disk)/overdueDivisor && !disk.isStalled.Load()
}

func computeStallTicks(disks []*diskHealth) int {
	var peaks []int
	for _, disk := range disks {
		if disk.remainingActiveTicks > 0 {
			peaks = append(peaks, disk.peakDelayTicks)
		}
	}
	if len(peaks) == 0 {
		return minStallTicks
	}
	slices.Sort(peaks)
	return min(max(2*peaks[(len(peaks)-1)/2], minStallTicks), maxStallTicks)
}

// updatePeakDelay counts only delays that have ended, so a paused node does not raise the timeout.
// The peak at most doubles, so one long pause raises it little.
func (d *diskHealth) updatePeakDelay(hasAnsweredWrite, isDecayDue bool) {
	d.remainingActiveTicks = max(0, d.remainingActiveTicks-1)
	if isDecayDue {
		d.peakDelayTicks = max(0, d.peakDelayTicks-1)
	}
	if hasAnsweredWrite {
		d.peakDelayTicks = max(d.peakDelayTicks, min(d.longestDelayTicks, max(2*d.peakDelayTicks, minStallTicks), maxStallTicks))
		d.longestDelayTicks, d.remainingActiveTicks = 0, activeTicks
	}
}

func (h *healthMonitor) checkDisk(disk *diskHealth) {
	disk.updatePeakDelay(disk.writes.finished.Load() != disk.writes.lastFinished, h.tickCount%decayTicks == 0)
	areWritesSilent, areReadsSilent := disk.writes.sampleSilence(), disk.reads.sampleSilence()
	isProbing := disk.isProbing.Load()
	probeResult := disk.probeResult.Swap(probeNone)
	switch {
	case probeResult > 0:
		disk.delayTicks = int(probeResult - 1)
	case areWritesSilent || areReadsSilent || isProbing:
		disk.delayTicks++
	default:
		disk.delayTicks = 0
	}
	h.updateReachability(disk, isProbing, probeResult)
	disk.longestDelayTicks = max(disk.longestDelayTicks, disk.delayTicks)
	if disk.remainingRecoveryTicks > 0 {
		if disk.remainingRecoveryTicks--; disk.remainingRecoveryTicks == 0 {
			disk.node.recoveringDiskCount.Add(-1)
		}
	}
	if disk.hasRefused.Swap(false) {
		// A stalled disk also refuses writes once its queue is full.
		disk.startRecovery()
		h.startProbe(disk)
	}
	switch {
	case disk.isStalled.Load():
		// The result of a probe that began before the stall does not count.
		disk.stalledTicks++
		if probeResult > 0 && disk.delayTicks < h.getStallTicks(disk) && disk.stalledTicks > 1 || disk.stalledTicks > maxStalledTicks {
			h.markRecovering(disk)
		} else if disk.stalledTicks%h.getProbeInterval() == 1 {
			h.startProbe(disk)
		}
	case probeResult == probeFailed || disk.delayTicks >= h.getStallTicks(disk):
		h.markStalled(disk, errNoProgress)
	case disk.delayTicks >= probeTicks-1:
		h.startProbe(disk)
	}
}

// getProbeInterval returns the ticks between the probes of a stalled disk. It grows with their count, because each probe of a dead
// node is a connection attempt, and every gateway makes them after the loss of a rack.
func (h *healthMonitor) getProbeInterval() int {
	return min(max(probeTicks, int(h.stalledDiskCount.Load())), maxProbeTicks)
}

func (h *healthMonitor) updateReachability(disk *diskHealth, isProbing bool, probeResult int64) {
	switch {
	case probeResult != probeNone:
		disk.probingTicks = 0
		disk.isUnreachable.Store(probeResult == probeFailed || disk.delayTicks >= hungTicks)
	case isProbing:
		if disk.probingTicks++; disk.probingTicks >= max(unreachableTicks, h.getStallTicks(disk)) {
			disk.isUnreachable.Store(true)
		}
	}
}

// getStallTicks allows for the starvation of the disk's node, which delays its batches and probes.
func (h *healthMonitor) getStallTicks(disk *diskHealth) int {
	return min(int(float64(h.stallTicks.Load())*starvation.GetSlowdown(time.Duration(disk.schedulingDelay.Load()))), maxStarvedTicks)
}

func (d *diskHealth) startRecovery() {
	if d.remainingRecoveryTicks == 0 {
		d.node.recoveringDiskCount.Add(1)
	}
	d.remainingRecoveryTicks = recoveryTicks
}

func (h *healthMonitor) markRecovering(disk *diskHealth) {
	disk.startRecovery()
	disk.delayTicks, disk.stalledTicks = 0, 0
	disk.node.stalledDiskCount.Add(-1)
	h.stalledDiskCount.Add(-1)
	disk.isStalled.Store(false)
	h.broadcastChange()
}

func (h *healthMonitor) startProbes(disks []*diskHealth) {
	for _, disk := range disks {
		h.startProbe(disk)
	}
}

func (h *healthMonitor) startProbe(disk *diskHealth) {
	if !disk.isProbing.CompareAndSwap(false, true) {
		return
	}
	disk.node.probeCount.Add(1)
	ProbeDisk.Start(h.client, disk.address, &pb.MemberID{DiskId: disk.diskID}, buffer.Slice{}, func(progress *pb.DiskProgress, _ buffer.Slice, err error) {
		// A node that reports a failed disk is healthy: requests for that disk fail at once.
		if isNodeFailure(err) || h.client.IsStalled(disk.address) {
			disk.probeResult.Store(probeFailed)
		} else {
			disk.schedulingDelay.Store(progress.GetSchedulingDelayUs() * int64(time.Microsecond))
			disk.probeResult.Store(1 + progress.GetCommitAgeUs()/tickInterval.Microseconds())
		}
		disk.node.probeCount.Add(-1)
		disk.isProbing.Store(false)
	})
}
