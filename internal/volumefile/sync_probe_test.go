package volumefile

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeMeasuresASyncAndLeavesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncLatency = 300 * time.Millisecond
		fileSystem := NewMemoryFS()
		store, err := Open(Options{FS: fileSystem, Directory: "/disk", DiskID: 1})
		require.NoError(t, err)
		defer store.Close()
		fileSystem.SetInterceptor(func(operation Operation, _ string) error {
			if operation == OperationSync {
				time.Sleep(syncLatency)
			}
			return nil
		})
		require.NoError(t, store.ProbeSync("/disk/probe"))
		totals := store.GetSyncTotals()
		require.EqualValues(t, 1, totals.Count)
		require.InEpsilon(t, syncLatency.Microseconds(), totals.DurationUs, 0.01)
		names, err := fileSystem.ListDirectory("/disk")
		require.NoError(t, err)
		require.NotContains(t, names, "probe")
	})
}
