package volumeplanner

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestEverySlotIsHealedOncePerDelayWhileRecordsAreUnread(t *testing.T) {
	const slotCount = 4
	for hasUnreadRecords, expectedInterval := range map[bool]time.Duration{true: maxRetryDelay, false: slotCount * maxRetryDelay} {
		runSimulation(t, 0, 0, func(s *simulator) {
			s.startPlanner()
			s.stop()
			p, v := s.planner.scheduler, &volume{}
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

// unreadRecordsScanner agrees with unreadRecordsClient: only slots 2 to 4 have a readable shard of the referenced chunk.
type unreadRecordsScanner struct{ simulatedScanner }

func (s unreadRecordsScanner) ScanVolumes(ctx context.Context, requests []referencescan.Request) (*referencescan.Report, error) {
	report, err := s.simulatedScanner.ScanVolumes(ctx, requests)
	for index := range requests {
		if err == nil && requests[index].Volume.Id == 1 {
			result := &report.Results[index]
			result.CompleteSlots &^= 0b11
			result.ExactSlots &^= 0b11
			result.IncompleteSlots |= 0b11
			result.LostCount = 1
		}
	}
	return report, err
}

// startPlannerWithUnreadRecords adds a 4+3 volume with unread records in slot 0 and with slots 5 and 6 offline. It returns once
// all retry delays are at their maximum.
func (s *simulator) startPlannerWithUnreadRecords() {
	s.records[s.addSealedVolume(1, 0, 1, 2, 3, 4, 5, 6)].Code = s.settings.ErasureCode
	s.restartNode(0)
	s.restartNode(1)
	s.stopNode(5)
	s.stopNode(6)
	s.planner = newPlanner(Options{Cluster: s, Metadata: s, Scanner: unreadRecordsScanner{simulatedScanner{s}}, Clock: s,
		Logger: slog.New(slog.DiscardHandler)}, unreadRecordsClient{s}, 1)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.planner.Run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
	advanceTime(2 * simulatedDelay)
	s.takeRepairs()
}

func (s *simulator) countRepairsBySlot(duration time.Duration) map[uint32]int {
	advanceTime(duration)
	counts := map[uint32]int{}
	for _, request := range s.takeRepairs() {
		counts[request.Slot]++
	}
	return counts
}

func TestBlockedReplacementDoesNotDelayAReread(t *testing.T) {
	const delayCount = 20
	for _, nodeCount := range []int{9, 8, 7} { // 0, 1 and 2 replacements have no target.
		runSimulation(t, nodeCount, 1, func(s *simulator) {
			s.startPlannerWithUnreadRecords()
			require.InDelta(s.t, delayCount, s.countRepairsBySlot(delayCount * maxRetryDelay)[0], 1, "nodeCount=%d", nodeCount)
		})
	}
}

func TestFailedRereadsBackOff(t *testing.T) {
	runSimulation(t, 7, 1, func(s *simulator) {
		s.startPlannerWithUnreadRecords()
		s.changeNode(0, func(n *simulatedNode) { n.repairErrs = map[uint64]error{firstDiskID: object.ServiceUnavailable} })
		require.LessOrEqual(s.t, s.countRepairsBySlot(20 * maxRetryDelay)[0], 20)
	})
}

func TestRereadsKeepTheRetryRateOfFailingReplacements(t *testing.T) {
	const delayCount = 20
	runSimulation(t, 8, 1, func(s *simulator) {
		s.changeNode(7, func(n *simulatedNode) { n.repairErrs = map[uint64]error{firstDiskID + 7: object.ShardDamaged} })
		s.startPlannerWithUnreadRecords()
		counts := s.countRepairsBySlot(delayCount * maxRetryDelay)
		require.InDelta(s.t, delayCount, counts[0], 1, "repairs by slot: %v", counts)
		require.InDelta(s.t, delayCount/2, counts[5], 1, "repairs by slot: %v", counts)
		require.InDelta(s.t, delayCount/2, counts[6], 1, "repairs by slot: %v", counts)
	})
}
