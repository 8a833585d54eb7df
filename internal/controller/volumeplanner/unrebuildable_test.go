package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestEverySlotIsHealedOncePerDelayWhileRecordsAreUnread(t *testing.T) {
	const slotCount = 4
	for hasUnreadRecords, expectedInterval := range map[bool]time.Duration{true: maxRetryDelay, false: slotCount * maxRetryDelay} {
		runSimulation(t, 0, 0, func(s *simulator) {
			s.startPlanner()
			s.stop()
			p, v := s.planner, &volume{}
			var interval time.Duration
			for range 10 {
				startTime := p.now
				for slot := range slotCount {
					p.recordSkippedChunks(v, slot, &pb.VolumeTaskResult{SkippedCause: "too few shards", HasUnreadRecords: hasUnreadRecords})
					p.now = p.skippedChunks[v].retryAt
				}
				interval = p.now - startTime
			}
			require.Equal(t, expectedInterval, interval)
		})
	}
}
