package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestFillingDiskKeepsNoOldLogForTheArchive(t *testing.T) {
	store := &Store{}
	checkpoint := &pb.ArchiveCheckpoint{IsRestorable: true, Cursor: &pb.ArchiveCursor{Position: &pb.ArchivePosition{}}}
	r := &replica{store: store, applied: &pb.AppliedRecord{Index: 1, CheckpointIndex: 1, Checkpoint: checkpoint}}
	r.log.replica, r.log.last.index = r, 20
	requireLimitAfter := func(tickCount, expected uint64, reason string) {
		t.Helper()
		store.tickCount.Add(tickCount)
		require.Equal(t, expected, r.getArchiveTruncationLimit(), reason)
	}
	store.isDiskFilling.Store(true)
	requireLimitAfter(0, 1, "the range is idle")
	r.applied.Index, r.applied.Progress = 10, 9
	requireLimitAfter(2*maxArchiveHoldTicks, 1, "idle time does not count")
	requireLimitAfter(maxArchiveHoldTicks, 1, "the hold has not expired")
	store.isDiskFilling.Store(false)
	requireLimitAfter(1, 1, "the disk has space")
	store.isDiskFilling.Store(true)
	requireLimitAfter(0, 10, "the hold has expired")
	r.applied.TruncatedIndex, r.applied.Index = 10, 20
	requireLimitAfter(1, 1, "a base that is being written needs the later entries")
}
