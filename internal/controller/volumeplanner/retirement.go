package volumeplanner

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// isLostArchiveVolume reports whether every member is on a lost disk, or on a dead node that is being decommissioned.
// No repair can run then, and the archive's audit replaces the blobs.
func (s *scheduler) isLostArchiveVolume(v *volume) bool {
	mayReturn := func(d *disk) bool {
		return d != nil && d.condition != conditionLost && (d.condition != conditionOverdue || !d.node.isEvacuating())
	}
	return object.IsArchiveVolume(v.id) && v.isSealed && len(v.disks) > 0 && !s.awaitsAdoption(v.id) &&
		!slices.ContainsFunc(v.disks, mayReturn) && !slices.ContainsFunc(v.formers, mayReturn)
}

// startRetirement deletes no blob. A member that returns is adopted.
func (s *scheduler) startRetirement(v *volume) {
	v.isBusy = true
	for _, d := range slices.Concat(v.disks, v.formers) {
		if d != nil {
			d.hasLostBlobs = true
		}
	}
	tombstone := &pb.Volume{Id: v.id, Generation: v.generation + 1, IsSealed: true, IsSwept: true}
	s.startTask(func(ctx context.Context) func() {
		err := s.records.PutVolume(ctx, tombstone)
		reloaded := s.reloadAfterError(ctx, tombstone.Id, err)
		return func() {
			if err == nil {
				s.logger.Warn("removed an archive volume that has lost all of its disks", "volume_id", v.id)
				s.finishTask(v, tombstone)
			} else {
				v.retryAt = s.now + failedSweepDelay
				s.finishTask(v, reloaded)
			}
			s.evaluateVolume(v)
		}
	})
}
