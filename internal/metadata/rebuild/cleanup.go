package rebuild

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	cleanupInterval = 5 * time.Second
	coverLifetime   = 5 * time.Minute
)

// Run releases what a recovery leaves behind, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for clock.WaitForDuration(ctx, cleanupInterval) == nil {
		s.mutex.Lock()
		if time.Since(s.coverUsedAt) > coverLifetime {
			s.coverEpoch, s.reader, s.cover = 0, nil, nil
		}
		s.mutex.Unlock()
		s.deleteReplacedReplicas(ctx)
		if _, err := s.Store.ListKeptFiles(); err != nil {
			s.Logger.Warn("listing the exports and the quarantined stores failed, and will be retried", "error", err)
		}
	}
}

func (s *Service) deleteReplacedReplicas(ctx context.Context) {
	for _, fenced := range s.Store.ListFencedRanges() {
		isReplaced, err := s.isReplaced(ctx, fenced)
		if err != nil {
			return // There is no controller yet.
		} else if !isReplaced {
			continue
		}
		if err := s.Store.DeleteFencedReplica(fenced.RangeId); err != nil && ctx.Err() == nil {
			s.Logger.Warn("deleting a fenced replica failed, and will be retried", "range", fenced.RangeId, "error", err)
		}
	}
}

// isReplaced reports whether every key of a fenced replica is in a later range that has a leader, and so a durable majority.
func (s *Service) isReplaced(ctx context.Context, fenced *pb.RangeDescriptor) (bool, error) {
	for key := fenced.StartKey; witness.GetSpan(fenced).Contains(key); {
		lookup := &pb.ControlRequest_LookupRanges{LookupRanges: &pb.LookupRanges{Key: key, Limit: 1}}
		response, err := s.Controller.CallController(ctx, &pb.ControlRequest{Operation: lookup})
		if err != nil || len(response.GetRanges()) == 0 {
			return false, err
		}
		location := response.GetRanges()[0]
		current := location.Range
		if location.LeaderStoreId == 0 || !witness.GetSpan(current).Contains(key) || current.RangeId == fenced.RangeId ||
			current.Generation <= fenced.Generation || s.Store.IsFenced(current) {
			return false, nil
		}
		key = current.EndKey
	}
	return true, nil
}
