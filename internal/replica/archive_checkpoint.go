package replica

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	// entryKindCheckpoint: a pb.ArchiveCheckpoint.
	entryKindCheckpoint byte = 17
	// checkpointTimeoutTicks bounds the time for which the archive delays a move.
	checkpointTimeoutTicks = 3 * ticksPerSecond
	// maxArchiveHoldTicks bounds the time for which a filling disk keeps entries for the archive. A working archive needs half of it.
	maxArchiveHoldTicks = 10 * 60 * ticksPerSecond
)

var checkpointSchema = clusterversion.NewSchema(&pb.ArchiveCheckpoint{})

// archiveStatus is published by every replica.
type archiveStatus struct {
	checkpoint            *pb.ArchiveCheckpoint
	checkpointIndex       uint64
	isCheckpointRequested bool
}

// ProposeCheckpoint replicates checkpoint if the store leads the range in term. Every replica then keeps its later entries, within
// the limits for a live follower. It does not block, and may have to be repeated. The cluster version must be 3.
func (s *Store) ProposeCheckpoint(rangeID, term uint64, checkpoint *pb.ArchiveCheckpoint) {
	checkpoint = checkpoint.CloneVT()
	checkpoint.RequiredVersion = clusterversion.Version3
	if r := s.registry.findByID(rangeID); r != nil {
		r.postCall(func() {
			data, err := checkpoint.MarshalVT()
			if err == nil && r.isLeader() && r.log.term == term && r.isServing() && r.leadership.transfer == nil {
				_ = r.node.Propose(append([]byte{entryKindCheckpoint}, data...))
			}
		})
	}
}

func isCheckpointEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && entry.Data[0] == entryKindCheckpoint
}

func (r *replica) applyCheckpoint(entry *raftpb.Entry) error {
	checkpoint := &pb.ArchiveCheckpoint{}
	if err := checkpointSchema.DecodeCommand(entry.Data[1:], checkpoint); err != nil {
		return err
	}
	r.applied.Index, r.applied.Term, checkpoint.RequiredVersion = entry.GetIndex(), entry.GetTerm(), 0
	switch current := r.getCheckpoint(); {
	case checkpoint.Cursor.GetPosition() != nil:
	case current.GetCursor().GetIndex() > checkpoint.Cursor.GetIndex():
		checkpoint = current
	default:
		checkpoint.Cursor = makeCursor(r.record.Range, r.applied.History, r.applied.Progress, r.applied.Index)
	}
	if !checkpoint.Cursor.Position.EqualVT(r.applied.Checkpoint.GetCursor().GetPosition()) {
		r.applied.CheckpointIndex = checkpoint.Cursor.Index
	}
	r.applied.Checkpoint = checkpoint
	return r.commitAppliedState(r.store.db.NewBatch(), pebble.NoSync)
}

func makeCursor(descriptor *pb.RangeDescriptor, history *pb.History, progress, index uint64) *pb.ArchiveCursor {
	return &pb.ArchiveCursor{Index: index, Generation: descriptor.Generation, EndKey: descriptor.EndKey,
		Position: &pb.ArchivePosition{RangeId: descriptor.RangeId, Epoch: history.GetEpoch(),
			EraId: getCurrentEraID(history), Progress: progress}}
}

func getCurrentEraID(history *pb.History) uint64 {
	if eras := history.GetEras(); len(eras) > 0 {
		return eras[len(eras)-1].Id
	}
	return 0
}

// getCheckpoint returns nil if the range has no checkpoint in its current epoch.
func (r *replica) getCheckpoint() *pb.ArchiveCheckpoint {
	if r.applied.Checkpoint.GetCursor().GetPosition().GetEpoch() != r.applied.History.GetEpoch() {
		return nil
	}
	return r.applied.Checkpoint
}

func (r *replica) isPastCheckpoint() bool {
	archived := r.getCheckpoint().GetCursor().GetPosition()
	return archived != nil && (archived.Progress != r.applied.Progress || archived.EraId != getCurrentEraID(r.applied.History))
}

// advanceCheckpointIndex precedes a change of the progress or the era. lastIndex is the entry before that change.
func (r *replica) advanceCheckpointIndex(lastIndex uint64) {
	if r.applied.Checkpoint != nil && !r.isPastCheckpoint() {
		r.applied.CheckpointIndex = lastIndex
	}
}

// getCheckpointIndex returns the last applied entry that the archive does not need.
func (r *replica) getCheckpointIndex() uint64 {
	if r.isPastCheckpoint() {
		return r.applied.CheckpointIndex
	}
	return r.applied.Index
}

// sampleDiskSpace wakes the replicas on a filling disk, because an idle one would keep its log.
func (s *Store) sampleDiskSpace() {
	isFilling := object.IsMetadataDiskFilling(s.DescribeDisk())
	if s.isDiskFilling.Store(isFilling); isFilling {
		s.scheduleAllReplicas()
	}
}

// archiveHold records since which tick the archive has needed the entries after index. It is zero while it needs none.
type archiveHold struct{ index, startTick uint64 }

// updateArchiveHold returns for how many ticks the archive has needed the same first entry.
func (r *replica) updateArchiveHold() uint64 {
	hold, tick := &r.log.archiveHold, r.store.getTick()
	if index := max(r.getCheckpointIndex(), r.applied.TruncatedIndex); index >= r.applied.Index {
		*hold = archiveHold{}
		return 0
	} else if index != hold.index {
		*hold = archiveHold{index, tick}
	}
	return tick - hold.startTick
}

// getArchiveTruncationLimit stops holding a log that is too large, or too old for a filling disk. The archive then needs a new base.
func (r *replica) getArchiveTruncationLimit() uint64 {
	isExpired := r.updateArchiveHold() > maxArchiveHoldTicks && r.store.isDiskFilling.Load()
	if isExpired || r.log.size > liveLogFactor*maxLogSize || r.log.getEntryCount() > liveLogFactor*maxLogCount {
		return r.applied.Index
	}
	// A purge does not wait for a first base, which a cluster without storage nodes cannot write.
	if !r.getCheckpoint().GetIsRestorable() {
		return max(r.getCheckpointIndex(), min(r.purgeIndex, r.applied.Index))
	}
	return r.getCheckpointIndex()
}

func (r *replica) getArchiveStatus() archiveStatus {
	index := r.getCheckpointIndex()
	return archiveStatus{r.getCheckpoint(), index, index < max(r.sentSnapshotIndex, r.purgeIndex)}
}

// inheritCheckpoint makes the right side of a split keep its log from the first entry.
func (r *replica) inheritCheckpoint(right *pb.RangeDescriptor, applied *pb.AppliedRecord) {
	if parent := r.getCheckpoint(); parent != nil {
		applied.CheckpointIndex = applied.Index
		applied.Checkpoint = &pb.ArchiveCheckpoint{Cursor: makeCursor(right, applied.History, applied.Progress, applied.Index),
			FirstProgress: applied.Progress, ParentRangeId: r.rangeID, UptimeUs: parent.UptimeUs}
	}
}

// requestCheckpoint accompanies a snapshot, whose recipient could not continue the archive from an earlier checkpoint.
func (r *replica) requestCheckpoint() {
	r.sentSnapshotIndex = r.applied.Index
	if r.isPastCheckpoint() {
		r.publishStatus()
		wakeup.NotifyWaiter(r.store.options.CheckpointRequests)
	}
}

// isAwaitingCheckpoint reports whether the promotion of a learner waits for the checkpoint that its snapshot has requested.
func (r *replica) isAwaitingCheckpoint(change *rangeChange) bool {
	tick := r.store.getTick()
	change.checkpointDeadlineTick = cmp.Or(change.checkpointDeadlineTick, tick+checkpointTimeoutTicks)
	return r.getCheckpointIndex() < r.sentSnapshotIndex && tick < change.checkpointDeadlineTick
}
