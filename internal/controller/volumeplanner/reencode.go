package volumeplanner

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// copySettleTime is how long no gateway must have written a large chunk as copies before re-encoding starts.
	copySettleTime         = 5 * time.Second
	reencodingPlanInterval = time.Second
	// The delay after a failure, and between the scans of a volume with undecided chunks, doubles within these limits.
	minReencodingDelay, maxReencodingDelay = 2 * time.Second, time.Hour
	// nodesPerReencoding gives a node a member of about one running task's target.
	nodesPerReencoding = 8
)

// reencoder moves large chunks from replicated volumes to coded ones. For each volume it alternates between a scan and a
// move to a new target, until a scan finds nothing. The volume is not busy meanwhile, so repair never waits.
type reencoder struct {
	// copiedVolumes may hold large chunks.
	copiedVolumes          map[*volume]*reencoding
	runningReencodingCount int
	reencodedBytes         int64
	planReencodingsAt      time.Duration
}

type reencoding struct {
	isRunning bool
	// isWatched means that the last scan found no large chunks but undecided ones.
	isWatched      bool
	retryAt, delay time.Duration
}

func (p *Planner) addCopiedVolume(v *volume) {
	if p.copiedVolumes[v] == nil {
		p.copiedVolumes[v] = &reencoding{}
	}
}

// recordNewCopies takes a gateway's hint. If one is lost, the volume's sweep finds the chunks.
func (p *Planner) recordNewCopies(volumeIDs []uint64) {
	for _, id := range volumeIDs {
		if v := p.volumes[id]; v != nil && v.dataCount == 1 {
			p.addCopiedVolume(v)
			p.planReencodingsAt = p.now + copySettleTime
		}
	}
}

// countPendingReencodings returns 0 for a cluster that is too small for a code.
func (p *Planner) countPendingReencodings() (count uint64) {
	if p.redundancy.parityCount > 0 {
		for _, state := range p.copiedVolumes {
			count += uint64(convertBool(!state.isWatched))
		}
	}
	return count
}

// canReencode is false during an outage, which may have narrowed the code.
func (p *Planner) canReencode() bool {
	return p.countNodes(conditionOffline)+p.countNodes(conditionUnknown) == 0 &&
		p.canOpen(poolCoded, p.listPoolCandidates(poolCoded, nil))
}

func (p *Planner) planReencodings() {
	if len(p.copiedVolumes) == 0 || p.now < p.planReencodingsAt || p.runningRepairCount > len(p.wideningTargets) || !p.canReencode() {
		return
	}
	maxCount := p.countNodes(conditionOnline) / nodesPerReencoding
	for v, state := range p.copiedVolumes {
		switch {
		case p.runningReencodingCount >= maxCount:
			return
		case !v.isSealed:
			p.closeVolume(v.id, retirementDelay)
		case !state.isRunning && !v.isDegraded && p.now >= state.retryAt:
			state.isRunning = true
			p.runningReencodingCount++
			p.startReencodingTask(v, 0, func(result *pb.VolumeTaskResult) { p.finishScan(v, result) })
		}
	}
	p.planReencodingsAt = p.now + reencodingPlanInterval
}

// startReencodingTask calls finish with nil after a failure.
func (p *Planner) startReencodingTask(v *volume, targetID uint64, finish func(*pb.VolumeTaskResult)) {
	if v.getSlotsIn(conditionOnline) == 0 {
		finish(nil)
		return
	}
	executor, request := v.chooseExecutor().node, &pb.ReencodeVolumeRequest{VolumeId: v.id, TargetVolumeId: targetID}
	p.startNodeTask(executor, copyTaskLoad, func(ctx context.Context) func() {
		result, err := p.storage.ReencodeVolume(ctx, executor.address, request)
		return func() {
			if err != nil {
				v.executorOffset++
				p.logger.Warn("re-encoding failed", "volume_id", request.VolumeId, "error", err)
				finish(nil)
				return
			}
			p.evaluateVolume(p.applyRecord(result.Volume))
			finish(result)
		}
	})
}

func (p *Planner) finishScan(v *volume, result *pb.VolumeTaskResult) {
	state := p.copiedVolumes[v]
	if result != nil {
		state.isWatched = result.CopiedBytes == 0
	}
	switch {
	case result.GetCopiedBytes() > 0 && p.canReencode():
		p.startMove(v, max(1, result.UptimeUs))
	case result != nil && state.isWatched && !result.HasUndecidedCopies:
		p.finishReencoding(v, true)
		delete(p.copiedVolumes, v)
	default:
		p.finishReencoding(v, false)
	}
	if v.lacksCopies && !p.awaitsReencoding(v) {
		v.widenAt = 0
		p.evaluateVolume(v)
	}
}

// startMove opens a target for one task. A volume that gateways write to may hold an abandoned shard of the same
// chunk, whose deletion could arrive after the move.
func (p *Planner) startMove(v *volume, uptime int64) {
	target := p.startOpeningWithUptime(poolReencoding, p.chooseMembers(poolCoded, p.listPoolCandidates(poolCoded, nil), nil), uptime)
	target.afterOpening = func(err error) {
		if err != nil {
			p.finishReencoding(v, false)
			return
		}
		p.startReencodingTask(v, target.id, func(result *pb.VolumeTaskResult) {
			p.closeVolume(target.id, 0)
			p.reencodedBytes += result.GetReencodedBytes()
			p.finishReencoding(v, result.GetReencodedBytes() > 0)
		})
	}
}

func (p *Planner) finishReencoding(v *volume, hasProgress bool) {
	state := p.copiedVolumes[v]
	state.delay = backoff.Policy[time.Duration]{Min: minReencodingDelay, Max: maxReencodingDelay}.GetNextDelay(state.delay)
	if hasProgress {
		state.delay = 0
	}
	state.isRunning, state.retryAt = false, p.now+state.delay
	p.runningReencodingCount--
}
