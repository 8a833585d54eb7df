package volume

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
)

// measureStallDetection returns the time and the number of meter samples after which an unanswered probe marks its disk
// as stalled. The probe begins after warmUpCount samples. getDelay returns the scheduling delay of each sample.
func measureStallDetection(t *testing.T, warmUpCount int, getDelay func() time.Duration) (elapsed time.Duration, sampleCount int) {
	synctest.Test(t, func(t *testing.T) {
		monitor, meter := newSimulatedMonitor(), starvation.NewMeter()
		go monitor.runMonitor(t.Context(), meter)
		takeSample := func() {
			delay := getDelay()
			time.Sleep(50*time.Millisecond + delay)
			meter.RecordDelay(delay)
			synctest.Wait()
		}
		for range warmUpCount {
			takeSample()
		}
		disk, start := monitor.getDisk(&pb.VolumeMember{DiskId: 1, Address: "node"}), time.Now()
		disk.isProbing.Store(true)
		for ; !disk.isStalled.Load(); sampleCount++ {
			takeSample()
		}
		elapsed = time.Since(start)
	})
	return elapsed, sampleCount
}

// The first sample counts as three ticks, because nothing has shown the starvation yet.
func TestSuddenStarvationCountsOneTickForEachFurtherWait(t *testing.T) {
	_, sampleCount := measureStallDetection(t, 0, func() time.Duration { return 700 * time.Millisecond })
	require.GreaterOrEqual(t, sampleCount, minStallTicks-2)
}

func TestBusyProcessDetectsAStallWithinTheExtendedTimeout(t *testing.T) {
	const runCount = 100
	for _, maxDelay := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 700 * time.Millisecond} {
		random := rand.New(rand.NewPCG(1, 1))
		var total time.Duration
		for range runCount {
			elapsed, _ := measureStallDetection(t, 40, func() time.Duration { return time.Duration(random.Int64N(int64(maxDelay))) })
			total += elapsed
		}
		t.Logf("delays up to %v: detected after %v on average", maxDelay, total/runCount)
		require.Less(t, total/runCount, starvation.ExtendTimeout((minStallTicks+1)*tickInterval, maxDelay))
	}
}
