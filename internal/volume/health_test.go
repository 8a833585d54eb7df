package volume

import (
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// simulateDisks runs the monitor's ticks against disks that always have a write waiting. A batch of
// disk i takes batchTicks[i], and a probe is answered in every tick. It returns the stalls per disk.
func simulateDisks(monitor *healthMonitor, tickCount int, batchTicks ...int) []int {
	stallCounts := make([]int, len(batchTicks))
	for tick := 1; tick <= tickCount; tick++ {
		wasStalled := make([]bool, len(batchTicks))
		for index, duration := range batchTicks {
			disk := monitor.getDisk(&pb.VolumeMember{DiskId: 1, Address: strconv.Itoa(index)})
			if tick%duration == 0 {
				disk.writes.finished.Add(1)
			}
			disk.writes.started.Store(disk.writes.finished.Load() + 2)
			disk.isProbing.Store(true)
			disk.probeResult.Store(int64(1 + tick%duration))
			wasStalled[index] = disk.isStalled.Load()
		}
		monitor.runTick()
		for index, disk := range monitor.diskList {
			if disk.isStalled.Load() && !wasStalled[index] {
				stallCounts[index]++
			}
		}
	}
	return stallCounts
}

func newSimulatedMonitor() *healthMonitor {
	listNoDisks := func() []*diskHealth { return nil }
	return newHealthMonitor(nil, slog.New(slog.DiscardHandler), listNoDisks, listNoDisks)
}

func TestStallTimeoutFollowsTheMedianDisk(t *testing.T) {
	monitor := newSimulatedMonitor()
	simulateDisks(monitor, 120, 30, 30, 40, 20, 30)
	require.Equal(t, []int{0, 0, 0, 0, 0}, simulateDisks(monitor, 1200, 30, 30, 40, 20, 30), "every disk is slow")
	require.Equal(t, []int{0, 0, 0, 0, 1}, simulateDisks(monitor, maxStallTicks, 30, 30, 40, 20, 1000), "one disk hangs")
	simulateDisks(monitor, 600, 1, 1, 1, 1, 1)
	require.Equal(t, []int{0, 0, 0, 1, 1}, simulateDisks(monitor, minStallTicks, 1, 1, 1, 30, 30), "a minority is slow")
}

func TestHangingMajorityDoesNotRaiseTheStallTimeout(t *testing.T) {
	monitor := newSimulatedMonitor()
	simulateDisks(monitor, 10, 1, 1, 1)
	require.Equal(t, []int{0, 1, 1}, simulateDisks(monitor, 150, 1, 1000, 1000))
	require.EqualValues(t, minStallTicks, monitor.stallTicks.Load())
	simulateDisks(monitor, 5, 1, 1, 1)
	require.LessOrEqual(t, monitor.stallTicks.Load(), int64(2*minStallTicks), "one long pause at most doubles the timeout")
}

func TestHedgeBudgetIsRefilledByWrites(t *testing.T) {
	budget := hedgeBudget{burstSize: 1000}
	budget.addTokens(1 << 40)
	require.True(t, budget.takeTokens(1000))
	require.False(t, budget.takeTokens(1))
	budget.addTokens(100 * hedgeRatio)
	require.False(t, budget.takeTokens(101))
	require.True(t, budget.takeTokens(100))
}

func TestStallTimeoutAllowsForTheStarvationOfTheNode(t *testing.T) {
	monitor := newSimulatedMonitor()
	simulateDisks(monitor, 10, 1, 1, 1, 1, 1)
	monitor.diskList[4].schedulingDelay.Store(int64(time.Second))
	require.Equal(t, []int{0, 0, 0, 1, 0}, simulateDisks(monitor, maxStarvedTicks-1, 1, 1, 1, 1000, 1000))
	monitor.diskList[4].schedulingDelay.Store(int64(time.Hour))
	require.Equal(t, []int{0, 0, 0, 0, 1}, simulateDisks(monitor, maxStarvedTicks, 1, 1, 1, 1, 1000))
}

func TestStalledNodeIsOnlySlowWhileItAnswersAndItsDiskIsNotHung(t *testing.T) {
	monitor := newSimulatedMonitor()
	requireSlow := func(openDisks []*diskHealth, expected ...string) {
		t.Helper()
		stalled, slow := monitor.listStalledAddresses(openDisks)
		require.Equal(t, []string{"2"}, stalled)
		require.Equal(t, expected, slow)
	}
	simulateDisks(monitor, hungTicks-1, 1, 1, 1000)
	requireSlow(nil, "2")

	runWithoutAnswer := func(tickCount int) {
		for range tickCount {
			monitor.checkDisk(monitor.diskList[2])
		}
	}
	runWithoutAnswer(unreachableTicks - 1)
	requireSlow(nil, "2")
	runWithoutAnswer(1)
	requireSlow(nil)

	simulateDisks(monitor, minStallTicks, 1, 1, 1000)
	requireSlow(nil, "2")
	monitor.diskList[2].probeResult.Store(probeFailed)
	runWithoutAnswer(1)
	requireSlow(nil)

	simulateDisks(monitor, hungTicks, 1, 1, 1000)
	requireSlow(monitor.diskList)
	requireSlow([]*diskHealth{monitor.getDisk(&pb.VolumeMember{DiskId: 2, Address: "2"})}, "2")
}

func TestOtherDiskOfAStalledNodeIsTheLastChoice(t *testing.T) {
	monitor := newSimulatedMonitor()
	makeVolume := func(diskID uint64, address string) *openVolume {
		disks := []*diskHealth{monitor.getDisk(&pb.VolumeMember{DiskId: diskID, Address: address})}
		return &openVolume{volumeRecord: &volumeRecord{Volume: &pb.Volume{Code: &pb.RedundancyCode{DataCount: 1}}, disks: disks}}
	}
	stalled, sibling, other := makeVolume(1, "first"), makeVolume(2, "first"), makeVolume(3, "second")
	monitor.markStalled(stalled.disks[0], errNoProgress)
	write := &chunkWrite{client: &Client{}}
	volumes := []*openVolume{stalled, sibling, other}
	write.client.openVolumes.Store(&openVolumeSet{replicated: volumes, candidates: volumes})
	require.Same(t, other, write.selectVolume(time.Now()))
	write.running = []*writeAttempt{{volume: other}}
	require.Same(t, sibling, write.selectVolume(time.Now()))
	write.running = append(write.running, &writeAttempt{volume: stalled})
	require.Nil(t, write.selectVolume(time.Now()))
}
