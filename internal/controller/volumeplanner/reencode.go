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

func (s *state) addCopiedVolume(v *volume) {
	if s.copiedVolumes[v] == nil {
		s.copiedVolumes[v] = &reencoding{}
	}
}

// recordNewCopies takes a gateway's hint. If one is lost, the volume's sweep finds the chunks.
func (s *state) recordNewCopies(volumeIDs []uint64) {
	for _, id := range volumeIDs {
		if v := s.volumes.getVolume(id); v != nil && v.dataCount == 1 {
			s.addCopiedVolume(v)
			s.lastCopyAt = s.now
		}
	}
}

// countPendingReencodings returns 0 for a cluster that is too small for a code.
func (s *state) countPendingReencodings() uint64 {
	return uint64(convertBool(s.redundancy.parityCount > 0) * (len(s.copiedVolumes) - s.watchedCount))
}

// canReencode is false during an outage, which may have narrowed the code.
func (s *scheduler) canReencode() bool {
	return s.countNodes(conditionOffline)+s.countNodes(conditionUnknown) == 0 &&
		s.allocator.canOpen(poolCoded, s.listReencodingCandidates())
}

// hasRunningRepairs ignores those that add copies or even out the fill. A degraded volume may wait for re-encoding, so they must not delay it.
func (s *scheduler) hasRunningRepairs() bool { return s.runningRepairCount > s.optionalRepairCount }

func (s *scheduler) listReencodingCandidates() []*node {
	return filterNodes(s.allocator.listPoolCandidates(poolCoded, nil), func(n *node) bool { return n.space.takesReencodings })
}

func (s *scheduler) planReencodings() {
	s.planConversions()
	isSettled := s.lastCopyAt == 0 || s.now >= s.lastCopyAt+copySettleTime
	if len(s.copiedVolumes) == 0 || s.now < s.planReencodingsAt || !isSettled || s.hasRunningRepairs() || !s.canReencode() {
		return
	}
	maxCount := s.countNodes(conditionOnline) / nodesPerReencoding
	visitedCount := 0
	for v, state := range s.copiedVolumes { // The iteration starts at a random volume.
		if visitedCount++; visitedCount > maxEvaluationCount {
			break
		}
		switch {
		case s.runningReencodingCount >= maxCount:
			return
		case !v.isSealed:
			s.allocator.closeVolume(v.id, retirementDelay)
		case !state.isRunning && !v.isDegraded && s.now >= state.retryAt:
			state.isRunning = true
			s.runningReencodingCount++
			s.startReencodingTask(v, 0, func(result *pb.VolumeTaskResult) { s.finishScan(v, result) })
		}
	}
	s.planReencodingsAt = s.now + reencodingPlanInterval
}

// startReencodingTask calls finish with nil after a failure.
func (s *scheduler) startReencodingTask(v *volume, targetID uint64, finish func(*pb.VolumeTaskResult)) {
	if v.getSlotsIn(conditionOnline) == 0 {
		finish(nil)
		return
	}
	executor, request := v.chooseExecutor().node, &pb.ReencodeVolumeRequest{VolumeId: v.id, TargetVolumeId: targetID}
	s.startNodeTask(executor, priorityMove, copyTaskLoad, func(ctx context.Context) func() {
		result, err := s.storage.ReencodeVolume(ctx, executor.address, request)
		return func() {
			if err != nil {
				v.executorOffset++
				s.logger.Warn("re-encoding failed", "volume_id", request.VolumeId, "error", err)
				finish(nil)
				return
			}
			s.evaluateVolume(s.allocator.applyRecord(result.Volume))
			finish(result)
		}
	})
}

func (s *scheduler) finishScan(v *volume, result *pb.VolumeTaskResult) {
	state := s.copiedVolumes[v]
	if result != nil {
		setCountedFlag(&state.isWatched, &s.watchedCount, result.CopiedBytes == 0)
	}
	switch {
	case result.GetCopiedBytes() > 0 && s.canReencode():
		s.startMove(v)
	case result.GetCopiedBytes() > 0:
		state.resetBackoff()
		s.finishReencoding(v, false)
	case result != nil && state.isWatched && !result.HasUndecidedCopies:
		s.finishReencoding(v, true)
		delete(s.copiedVolumes, v)
		s.watchedCount--
		s.backlog.addVolume(v)
	default:
		s.finishReencoding(v, false)
	}
	if v.lacksCopies && !s.awaitsReencoding(v) {
		v.widenAt = 0
		s.evaluateVolume(v)
	}
}

// openReencodingTarget calls finish with nil after a failure. A volume that gateways write to may hold an abandoned shard of
// the same chunk, whose deletion could arrive after the move.
func (s *scheduler) openReencodingTarget(finish func(*openVolume)) {
	members := s.allocator.chooseMembers(poolReencoding, s.listReencodingCandidates(), nil)
	target := s.allocator.startOpening(poolReencoding, members)
	target.afterOpening = func(err error) {
		if err != nil {
			finish(nil)
		} else {
			finish(target)
		}
	}
}

// startMove opens a target for one task.
func (s *scheduler) startMove(v *volume) {
	s.openReencodingTarget(func(target *openVolume) {
		if target == nil {
			s.copiedVolumes[v].resetBackoff()
			s.finishReencoding(v, false)
			return
		}
		s.startReencodingTask(v, target.id, func(result *pb.VolumeTaskResult) {
			s.allocator.closeVolume(target.id, 0)
			s.reencodedBytes += result.GetReencodedBytes()
			s.finishReencoding(v, result.GetReencodedBytes() > 0)
		})
	})
}

func (s *scheduler) finishReencoding(v *volume, hasProgress bool) {
	s.copiedVolumes[v].scheduleNextTask(s.now, hasProgress)
	s.runningReencodingCount--
}

// resetBackoff is for an attempt that got no target. The volume is not at fault, and must not wait long after the cause has ended.
func (r *reencoding) resetBackoff() { r.delay = 0 }

func (r *reencoding) scheduleNextTask(now time.Duration, hasProgress bool) {
	r.delay = backoff.Policy[time.Duration]{Min: minReencodingDelay, Max: maxReencodingDelay}.GetNextDelay(r.delay)
	if hasProgress {
		r.delay = 0
	}
	r.isRunning, r.retryAt = false, now+r.delay
}
