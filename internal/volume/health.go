package volume

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// Durations are counted in ticks of the monitor, so a pause of this process blames no other node.
const (
	tickInterval = 50 * time.Millisecond
	stallTimeout = 500 * time.Millisecond
	stallTicks   = int(stallTimeout / tickInterval)
	probeTicks   = 3
	// recoveryTicks is how long a node that answers again is used only if no other will do.
	recoveryTicks = 40
	// maxStalledTicks ends the probing of a node that may have left the cluster.
	maxStalledTicks = 6000
	broadcastTicks  = 10
)

var errNoProgress = errors.New("no progress for " + stallTimeout.String())

// healthMonitor detects stalled nodes. A disk with unanswered calls is probed: if the node answers
// and its running batch is recent, the disk is merely busy, and moving writes would only add load.
type healthMonitor struct {
	client *rpc.Client
	logger *slog.Logger
	// changed is closed and replaced when waiting requests should reconsider their volumes, and
	// periodically, so that they need no timers of their own.
	changed atomic.Pointer[chan struct{}]

	mutex    sync.Mutex
	nodes    map[string]*nodeHealth
	disks    map[diskKey]*diskHealth
	diskList []*diskHealth
}

type diskKey struct {
	diskID  uint64
	address string
}

type nodeHealth struct {
	stalledDiskCount, recoveringDiskCount atomic.Int32
}

type diskHealth struct {
	diskKey
	node *nodeHealth
	// Reads are counted apart because cached reads succeed on a disk that cannot write.
	writes, reads callCounter
	isStalled     atomic.Bool
	isProbing     atomic.Bool
	// probeResult is set by a probe's callback and consumed by the monitor.
	probeResult atomic.Int32

	// Only the monitor uses these.
	silentTicks, stalledTicks, remainingRecoveryTicks int
}

const (
	probeNone = iota
	probeProgressing
	probeStalled
)

type callCounter struct {
	started, finished atomic.Uint64
	// The values at the previous tick.
	lastStarted, lastFinished uint64
}

// sampleSilence reports whether a call was waiting during the whole last tick and none finished.
func (c *callCounter) sampleSilence() bool {
	finished := c.finished.Load()
	isSilent := finished == c.lastFinished && c.lastStarted > finished
	c.lastStarted, c.lastFinished = c.started.Load(), finished
	return isSilent
}

func newHealthMonitor(client *rpc.Client, logger *slog.Logger) *healthMonitor {
	h := &healthMonitor{client: client, logger: logger, nodes: map[string]*nodeHealth{}, disks: map[diskKey]*diskHealth{}}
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
		h.diskList = append(h.diskList, h.disks[key])
	}
	return h.disks[key]
}

func (h *healthMonitor) listStalledAddresses() (addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for address, node := range h.nodes {
		if node.stalledDiskCount.Load() > 0 {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (d *diskHealth) isNodeStalled() bool { return d.node.stalledDiskCount.Load() > 0 }

func (d *diskHealth) isNodeRecovering() bool { return d.node.recoveringDiskCount.Load() > 0 }

// markStalled avoids the disk's node until a probe succeeds. It does not block.
func (h *healthMonitor) markStalled(disk *diskHealth, cause error) {
	if disk.isStalled.CompareAndSwap(false, true) {
		disk.node.stalledDiskCount.Add(1)
		h.broadcastChange()
		go h.logger.Warn("Avoiding a storage node", "address", disk.address, "cause", cause)
	}
}

// isNodeFailure reports whether err means that the node is down, starting or stopping.
func isNodeFailure(err error) bool {
	return errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, object.ServiceUnavailable)
}

func (h *healthMonitor) runMonitor(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickCount := 1; ; tickCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		h.mutex.Lock()
		disks := h.diskList
		h.mutex.Unlock()
		for _, disk := range disks {
			h.checkDisk(disk)
		}
		if tickCount%broadcastTicks == 0 {
			h.broadcastChange()
		}
	}
}

func (h *healthMonitor) checkDisk(disk *diskHealth) {
	areWritesSilent, areReadsSilent := disk.writes.sampleSilence(), disk.reads.sampleSilence()
	probeResult := disk.probeResult.Swap(probeNone)
	if disk.remainingRecoveryTicks > 0 {
		if disk.remainingRecoveryTicks--; disk.remainingRecoveryTicks == 0 {
			disk.node.recoveringDiskCount.Add(-1)
		}
	}
	switch {
	case disk.isStalled.Load():
		// The result of a probe that began before the stall does not count.
		disk.stalledTicks++
		if probeResult == probeProgressing && disk.stalledTicks > 1 || disk.stalledTicks > maxStalledTicks {
			h.markRecovering(disk)
		} else if disk.stalledTicks%probeTicks == 1 {
			h.startProbe(disk)
		}
	case !areWritesSilent && !areReadsSilent || probeResult == probeProgressing:
		disk.silentTicks = 0
	default:
		if disk.silentTicks++; disk.silentTicks >= stallTicks || probeResult == probeStalled {
			h.markStalled(disk, errNoProgress)
		} else if disk.silentTicks >= probeTicks-1 {
			h.startProbe(disk)
		}
	}
}

func (h *healthMonitor) markRecovering(disk *diskHealth) {
	if disk.remainingRecoveryTicks == 0 {
		disk.node.recoveringDiskCount.Add(1)
	}
	disk.silentTicks, disk.stalledTicks, disk.remainingRecoveryTicks = 0, 0, recoveryTicks
	disk.node.stalledDiskCount.Add(-1)
	disk.isStalled.Store(false)
	h.broadcastChange()
}

func (h *healthMonitor) startProbe(disk *diskHealth) {
	if !disk.isProbing.CompareAndSwap(false, true) {
		return
	}
	ProbeDisk.Start(h.client, disk.address, &pb.MemberID{DiskId: disk.diskID}, buffer.Slice{}, func(progress *pb.DiskProgress, _ buffer.Slice, err error) {
		// A node that reports a failed disk is healthy: requests for that disk fail at once.
		if isNodeFailure(err) || progress.GetCommitAgeUs() >= stallTimeout.Microseconds() {
			disk.probeResult.Store(probeStalled)
		} else {
			disk.probeResult.Store(probeProgressing)
		}
		disk.isProbing.Store(false)
	})
}
