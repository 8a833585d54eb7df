package replica

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// The disk passes the check at startup, and nothing but a pending compaction writes a table.
func TestKnownIssueCompactionThatDoesNotFitStopsEveryStart(t *testing.T) {
	disk := vfs.NewCrashableMem()
	e, err := lockEngine(Options{FS: disk, Directory: "/store", Logger: slog.New(slog.DiscardHandler)}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	e.options.DisableAutomaticCompactions = true
	require.NoError(t, e.openDatabase())
	for range 2 * e.options.L0CompactionThreshold {
		require.NoError(t, errors.Join(e.db.Set([]byte("key"), nil, pebble.Sync), e.db.Flush()))
	}
	require.NoError(t, e.closeEngine())

	var isFull atomic.Bool
	isFull.Store(true)
	for range 2 {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		e, err := openTestEngine(failOperations(disk, &isFull, errorfs.OpFileWrite, ".sst"), func(error) {})
		require.NotNil(t, e, "%v", err)
		select {
		case <-e.halted:
		case <-time.After(time.Minute):
		}
		knownissue.RequireSymptom(t, e.isHalted(), "a compaction whose output exceeds the free space stops a metadata node after each start")
	}
}

func TestKnownIssueLogsThatAwaitTheArchiveHaveNoBoundPerStore(t *testing.T) {
	const rangeCount = 1000
	store, heldCount := &Store{}, 0
	for range rangeCount {
		checkpoint := &pb.ArchiveCheckpoint{IsRestorable: true, Cursor: &pb.ArchiveCursor{Position: &pb.ArchivePosition{}}}
		r := &replica{store: store, applied: &pb.AppliedRecord{Index: 10, Progress: 9, CheckpointIndex: 1, Checkpoint: checkpoint}}
		r.log.replica = r
		if r.log.size = liveLogFactor * maxLogSize; r.getArchiveTruncationLimit() < r.applied.Index {
			heldCount++
		}
	}
	knownissue.RequireSymptom(t, heldCount == rangeCount, "while the storage tier is down, every range of a node holds up to 128 MiB of its log")
}
