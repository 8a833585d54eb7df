package replica

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestTablesOfAClosedSnapshotAreDeletedInAnIdleStore(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		s := newTestCluster(t, 1, newMemoryFS).nodes[0].getStore()
		bounds := pebble.KeyRange{Start: []byte{0xfe}, End: []byte{0xff}}
		writeTable := func(value string) {
			require.NoError(t, s.db.Set(bounds.Start, []byte(value), pebble.NoSync))
			require.NoError(t, s.db.Flush())
		}
		writeTable("old")
		view := s.db.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{bounds})
		require.NoError(t, view.WaitForFileOnlySnapshot(t.Context(), 0))
		writeTable("new")
		require.NoError(t, s.db.Compact(t.Context(), bounds.Start, bounds.End, false))
		require.NoError(t, view.Close())

		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		require.NoError(t, s.engine.WaitForTableDeletion(ctx))
	})
}
