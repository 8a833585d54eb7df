package volumeplanner

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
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

// unreadRecordsClient answers every repair with skipped chunks and unread records.
type unreadRecordsClient struct{ *simulator }

func (c unreadRecordsClient) RepairMember(ctx context.Context, address string, request *pb.RepairMemberRequest) (*pb.VolumeTaskResult, error) {
	result, err := c.simulator.RepairMember(ctx, address, request)
	if err == nil {
		result.SkippedCause, result.HasUnreadRecords = "too few shards", true
		result.CompleteSlots, result.UnreachableSlots = 0, request.OfflineSlots
		if request.Slot != 0 {
			result.UnreachableSlots |= 1 // Slot 0 has the unread records.
		}
	}
	return result, err
}

func TestKnownIssueBlockedReplacementDelaysARereadAfterReadErrors(t *testing.T) {
	const delayCount = 20
	countRereads := func(nodeCount int) (rereadCount int) {
		runSimulation(t, nodeCount, 1, func(s *simulator) {
			s.records[s.addSealedVolume(1, 0, 1, 2, 3, 4, 5, 6)].Code = s.settings.ErasureCode
			s.restartNode(0)
			s.restartNode(1)
			s.stopNode(5)
			s.stopNode(6)
			s.planner = newPlanner(Options{Cluster: s, Metadata: s, Clock: s, Logger: slog.New(slog.DiscardHandler)}, unreadRecordsClient{s}, 1)
			ctx, cancel := context.WithCancel(context.Background())
			var running sync.WaitGroup
			running.Go(func() { s.planner.Run(ctx) })
			s.stop = func() { cancel(); running.Wait() }
			advanceTime(2 * simulatedDelay)
			s.takeRepairs()
			advanceTime(delayCount * maxRetryDelay)
			for _, request := range s.takeRepairs() {
				rereadCount += convertBool(request.Slot == 0)
			}
		})
		t.Logf("%d nodes: %d rereads in %d retry delays", nodeCount, rereadCount, delayCount)
		return rereadCount
	}
	require.GreaterOrEqual(t, countRereads(9), delayCount-1, "both replacements have a target")
	rereadCount := countRereads(8)
	require.Positive(t, rereadCount)
	knownissue.RequireSymptom(t, rereadCount <= delayCount/2, "beside a blocked replacement, an unreadable member is reread at most every second delay")
}
