package referencescan

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// Saving checkpoints takes at most one part in checkpointIdleFactor of the time.
const checkpointIdleFactor = 20

// Checkpoints keeps the last checkpoint for the next controller. Losing it, or returning an older one, costs only time.
type Checkpoints interface {
	// SaveCheckpoint discards the last checkpoint if checkpoint is nil.
	SaveCheckpoint(ctx context.Context, checkpoint *pb.ScanCheckpoint)
	// LoadCheckpoint returns nil if there is none.
	LoadCheckpoint(ctx context.Context) *pb.ScanCheckpoint
}

// restoreCheckpoint adopts checkpoint, which may be nil, if that has at least half of the requested volumes. It limits the
// scan to those, and returns their indexes in the former requests.
func (s *scan) restoreCheckpoint(checkpoint *pb.ScanCheckpoint) (requestIndexes []int) {
	if checkpoint.GetVolumeEpoch() != s.VolumeEpoch {
		return nil
	}
	var requests []Request
	var volumes []volumeState
	for row, id := range checkpoint.GetVolumeIds() {
		if index, isRequested := s.indexByVolumeID[id]; isRequested {
			requestIndexes, requests = append(requestIndexes, index), append(requests, s.requests[index])
			volumes = append(volumes, volumeState{
				referenced: digest{checkpoint.ReferencedCounts[row], checkpoint.ReferencedDigests[row]},
				garbage:    digest{checkpoint.GarbageCounts[row], checkpoint.GarbageDigests[row]},
				isDisputed: checkpoint.IsDisputed[row],
			})
		}
	}
	if len(requests) == 0 || 2*len(requests) < len(s.requests) {
		return nil
	}
	s.requests, s.volumes, s.report.Results = requests, volumes, s.report.Results[:len(requests)]
	s.floorUptime, s.isResumed = checkpoint.FloorUptimeUs, true
	clear(s.indexByVolumeID)
	for index, request := range requests {
		s.indexByVolumeID[request.Volume.Id], s.report.Results[index].IsSealed = index, true
	}
	for _, saved := range checkpoint.Spans {
		covered := &span{Span: keys.Span{Start: saved.StartKey, End: saved.EndKey}, recoveryEpoch: saved.RecoveryEpoch, position: saved.Position}
		for _, pages := range saved.Extents {
			covered.extents = append(covered.extents, extent{pages.Start, pages.End, int(pages.PageCount), pages.MinVolumeId, pages.MaxVolumeId})
		}
		s.spans = append(s.spans, covered)
	}
	return requestIndexes
}

// expandResults returns requestCount results, of which those that are not at requestIndexes are deferred.
func expandResults(results []Result, requestIndexes []int, requestCount int) []Result {
	expanded := slices.Repeat([]Result{{IsDeferred: true}}, requestCount)
	for index, requestIndex := range requestIndexes {
		expanded[requestIndex] = results[index]
	}
	return expanded
}

// takeCheckpoint returns nil if the first pass has read no page since the last call.
func (s *scan) takeCheckpoint() *pb.ScanCheckpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasUnsavedPages {
		return nil
	}
	s.hasUnsavedPages = false
	checkpoint := &pb.ScanCheckpoint{FloorUptimeUs: s.floorUptime, VolumeEpoch: s.VolumeEpoch}
	for index := range s.volumes {
		if v := &s.volumes[index]; s.report.Results[index].IsSealed {
			checkpoint.VolumeIds = append(checkpoint.VolumeIds, s.requests[index].Volume.Id)
			checkpoint.ReferencedCounts = append(checkpoint.ReferencedCounts, v.referenced.count)
			checkpoint.ReferencedDigests = append(checkpoint.ReferencedDigests, v.referenced.hash)
			checkpoint.GarbageCounts = append(checkpoint.GarbageCounts, v.garbage.count)
			checkpoint.GarbageDigests = append(checkpoint.GarbageDigests, v.garbage.hash)
			checkpoint.IsDisputed = append(checkpoint.IsDisputed, v.isDisputed)
		}
	}
	for _, covered := range s.spans {
		saved := &pb.CheckpointSpan{StartKey: covered.Start, EndKey: covered.End, RecoveryEpoch: covered.recoveryEpoch, Position: covered.position}
		for _, pages := range covered.extents {
			saved.Extents = append(saved.Extents, &pb.CheckpointExtent{
				Start: pages.start, End: pages.end, PageCount: uint32(pages.pageCount), MinVolumeId: pages.minVolumeID, MaxVolumeId: pages.maxVolumeID,
			})
		}
		checkpoint.Spans = append(checkpoint.Spans, saved)
	}
	return checkpoint
}

// saveCheckpoints runs until ctx ends, and reports whether it has saved any.
func (s *scan) saveCheckpoints(ctx context.Context) (hasSaved bool) {
	for delay := s.checkpointInterval; clock.WaitForDuration(ctx, delay) == nil; {
		startedAt := time.Now()
		if checkpoint := s.takeCheckpoint(); checkpoint != nil {
			s.Checkpoints.SaveCheckpoint(ctx, checkpoint)
			hasSaved = true
		}
		delay = max(s.checkpointInterval, checkpointIdleFactor*time.Since(startedAt))
	}
	return hasSaved
}

// runWithCheckpoints keeps the checkpoint only if ctx ends before the steps do.
func (s *scan) runWithCheckpoints(ctx context.Context) error {
	if s.Checkpoints == nil {
		return s.runSteps(ctx)
	}
	saveContext, stopSaving := context.WithCancel(ctx)
	hasSaved := make(chan bool)
	go func() { hasSaved <- s.saveCheckpoints(saveContext) }()
	err := s.runSteps(ctx)
	stopSaving()
	if (<-hasSaved || s.isResumed) && ctx.Err() == nil {
		s.Checkpoints.SaveCheckpoint(ctx, nil)
	}
	return err
}
