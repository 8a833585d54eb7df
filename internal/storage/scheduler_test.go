package storage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestLowerPriorityIsPacedOnlyWhileAHigherOneIsActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(nil)
		// measureTransfer returns the simulated time for 48 MiB at level while competitor is active.
		measureTransfer := func(level, competitor priority) time.Duration {
			time.Sleep(time.Second)
			start := time.Now()
			for range 48 {
				s.recordActivity(competitor)
				require.NoError(t, s.waitForRateLimit(context.Background(), level, 1<<20))
			}
			return time.Since(start)
		}
		require.Zero(t, measureTransfer(priorityClient, priorityRepair))
		require.Zero(t, measureTransfer(priorityRepair, priorityMaintenance))
		require.InDelta(t, 1, measureTransfer(priorityRepair, priorityClient).Seconds(), 0.1)
		require.InDelta(t, 4, measureTransfer(priorityMaintenance, priorityRepair).Seconds(), 0.1)
	})
}

func TestQueuesAreBoundedByPriority(t *testing.T) {
	s := newScheduler(nil)
	require.NoError(t, s.admitRequest(priorityRepair, 200<<20))
	require.ErrorIs(t, s.admitRequest(priorityRepair, 100<<20), object.SlowDown)
	require.NoError(t, s.admitRequest(priorityClient, 0))
	s.finishRequest(priorityRepair, 200<<20)
	require.NoError(t, s.admitRequest(priorityRepair, 100<<20))
}
