package volumeplanner

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

const (
	// retirementAge is how long a volume must have been empty before a scan is spent on it.
	retirementAge = time.Hour
	// Scans that only retire volumes take at most one part in retirementIdleFactor of the time.
	retirementIdleFactor = 24
)

// mayRetireWhenEmpty excludes archive volumes, which their sweep retires.
func (s *state) mayRetireWhenEmpty(v *volume) bool {
	return v.emptySince != 0 && s.version >= clusterversion.Version5 && !object.IsArchiveVolume(v.id) && s.copiedVolumes[v] == nil
}

// isTooWide reports whether v could not be complete on nodeCount nodes, although a new volume could.
func (v *volume) isTooWide(nodeCount int) bool { return len(v.disks) > max(nodeCount, baseCopyCount) }

// getRetirementNeed returns the scan that v needs to be retired, or else the time from which it will need one, or 0.
func (s *state) getRetirementNeed(v *volume) (need volumestate.ScanNeed, dueAt time.Duration) {
	switch {
	case !s.mayRetireWhenEmpty(v) || v.isProvenEmpty || !v.canProveEmpty():
		return volumestate.ScanNotNeeded, 0
	case v.failureCount > 0 && v.isTooWide(s.space.inServiceNodeCount):
		return volumestate.ScanRequired, 0
	case s.now >= v.emptySince+retirementAge:
		return volumestate.ScanForRetirement, 0
	default:
		return volumestate.ScanNotNeeded, v.emptySince + retirementAge
	}
}

// canProveEmpty reports whether a member is online, and none is expected to return.
func (v *volume) canProveEmpty() bool {
	mayReturn := func(d *disk) bool { return d.isPresent() && d.condition != conditionOnline && !d.node.isEvacuating() }
	return v.getSlotsIn(conditionOnline) != 0 && !slices.ContainsFunc(v.disks, mayReturn)
}

// getScanNeed returns the most urgent reason for a scan of v.
func (s *state) getScanNeed(v *volume, assessment volumestate.Assessment) volumestate.ScanNeed {
	if assessment.MayLackQuarantinedChunks && assessment.MayReleaseFormerMembers && slices.ContainsFunc(v.formers, (*disk).isLeaving) {
		return volumestate.ScanRequired // Only a scan finds that the quarantine has ended.
	}
	need, _ := s.getRetirementNeed(v)
	return max(need, assessment.Scan)
}

// recordEmptiness applies the result of a scan that may release disks. A member that has not answered disproves nothing.
func (s *state) recordEmptiness(v scannedVolume, result *referencescan.Result) {
	if need, _ := s.getRetirementNeed(v.volume); need == volumestate.ScanNotNeeded || v.generation != v.volume.generation {
		return
	}
	if v.getEvidence().IsUnreferenced() && v.getSlotsIn(conditionOnline)&^result.ExactSlots == 0 {
		v.isProvenEmpty = true
	} else if result.ReferencedCount > 0 || result.CompleteSlots&^result.ExactSlots != 0 {
		v.emptySince = 0 // The next sweep or inspection measures it again.
	}
}

// mayRetire reports whether the record of v can become a tombstone.
func (s *scheduler) mayRetire(v *volume) bool {
	return v.isProvenEmpty && s.mayRetireWhenEmpty(v) && !s.awaitsAdoption(v.id) && !v.assessState().MayLackQuarantinedChunks ||
		s.isLostArchiveVolume(v)
}

// isLostArchiveVolume reports whether every member is on a lost disk, or on a dead node that is being decommissioned.
// No repair can run then, and the archive's audit replaces the blobs.
func (s *scheduler) isLostArchiveVolume(v *volume) bool {
	mayReturn := func(d *disk) bool {
		return d != nil && d.condition != conditionLost && (d.condition != conditionOverdue || !d.node.isEvacuating())
	}
	return object.IsArchiveVolume(v.id) && v.isSealed && len(v.disks) > 0 && !s.awaitsAdoption(v.id) &&
		!slices.ContainsFunc(v.disks, mayReturn) && !slices.ContainsFunc(v.formers, mayReturn)
}

// startRetirement deletes no shard: a member of a tombstone is dropped only if it is empty, and is otherwise adopted.
func (s *scheduler) startRetirement(v *volume, executor *node, level priority) {
	v.isBusy = true
	for _, d := range slices.Concat(v.disks, v.formers) {
		if d != nil {
			d.hasLostBlobs = true
		}
	}
	tombstone := &pb.Volume{Id: v.id, Generation: v.generation + 1, IsSealed: true, IsSwept: true}
	s.startRecordTask(executor, level, func(ctx context.Context) func() {
		err := s.records.PutVolume(ctx, tombstone)
		reloaded := s.reloadAfterError(ctx, tombstone.Id, err)
		return func() {
			if err == nil {
				if object.IsArchiveVolume(v.id) {
					s.logger.Warn("removed an archive volume that has lost all of its disks", "volume_id", v.id)
				}
				s.clearFailure(v)
				s.finishTask(v, tombstone)
			} else {
				v.releaseAt = s.now + failedSweepDelay
				s.finishTask(v, reloaded)
			}
			s.evaluateVolume(v)
		}
	})
}
