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
		var hasClientRequests bool
		s := newScheduler(nil, func() bool { return hasClientRequests })
		// measureTransfer returns the simulated time for 48 MiB at level while competitor is active.
		measureTransfer := func(level, competitor priority) time.Duration {
			time.Sleep(time.Second)
			start := time.Now()
			hasClientRequests = competitor == priorityClient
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

func TestRepairUsesTheGapsBetweenClientRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		s := newScheduler(nil, func() bool { return time.Since(start) < 500*time.Millisecond })
		transferredCount := 0
		for ; time.Since(start) < 500*time.Millisecond; transferredCount++ {
			require.NoError(t, s.waitForRateLimit(context.Background(), priorityRepair, 4<<20))
		}
		require.InDelta(t, 6, transferredCount, 2, "48 MiB/s while a request lasts")
		for range 100 {
			require.NoError(t, s.waitForRateLimit(context.Background(), priorityRepair, 4<<20))
		}
		require.Less(t, time.Since(start), 510*time.Millisecond)
	})
}

func TestQueuesAreBoundedByPriority(t *testing.T) {
	s := newScheduler(nil, func() bool { return false })
	require.NoError(t, s.admitRequest(priorityRepair, 200<<20))
	require.ErrorIs(t, s.admitRequest(priorityRepair, 100<<20), object.SlowDown)
	require.NoError(t, s.admitRequest(priorityClient, 0))
	s.finishRequest(priorityRepair, 200<<20)
	require.NoError(t, s.admitRequest(priorityRepair, 100<<20))
}
