package starvation

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countTicks runs a ticker for duration, while every sample has delay.
func countTicks(m *Meter, duration, delay time.Duration) (countedCount, totalCount int64) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var counted, total atomic.Int64
	go m.RunTicker(ctx, sampleInterval, func(isCounted bool) {
		if total.Add(1); isCounted {
			counted.Add(1)
		}
	})
	for end := time.Now().Add(duration); time.Now().Before(end); m.RecordDelay(delay) {
		time.Sleep(sampleInterval + delay)
	}
	synctest.Wait()
	return counted.Load(), total.Load()
}

func TestEveryTickCountsUpToTheToleratedDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, delay := range []time.Duration{0, toleratedDelay} {
			m := NewMeter()
			countedCount, totalCount := countTicks(m, time.Minute, delay)
			require.Equal(t, totalCount, countedCount)
			require.False(t, m.IsStarved())
			require.Zero(t, m.GetLostTime())
		}
	})
}

func TestTicksSlowDownInProportionToTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		countedCount, totalCount := countTicks(m, time.Minute, 10*toleratedDelay)
		require.InDelta(t, totalCount/10, countedCount, 4)
		require.True(t, m.IsStarved())
		countTicks(m, windowSize*sampleInterval, 0)
		require.False(t, m.IsStarved())
	})
}

func TestPauseStopsTheTicksAndRaisesNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		countedCount, _ := countTicks(m, time.Minute, time.Minute)
		require.LessOrEqual(t, countedCount, int64(2))
		require.False(t, m.IsStarved())
		require.Equal(t, time.Minute-toleratedDelay, m.GetLostTime())
		countedCount, totalCount := countTicks(m, time.Second, 0)
		require.Equal(t, totalCount, countedCount)
	})
}

// The process runs in the first 10 ms of each period, as under a CPU quota.
func TestThrottlingWithTheSamplePeriodIsMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, start := NewMeter(), time.Now()
		go m.takeSamples(t.Context(), func() {
			if phase := time.Since(start) % sampleInterval; phase >= 10*time.Millisecond {
				time.Sleep(sampleInterval - phase)
			}
		})
		for time.Sleep(time.Second); time.Since(start) < time.Minute; time.Sleep(time.Second) {
			require.True(t, m.IsStarved(), "after %v, the delay is %v", time.Since(start), m.GetDelay())
		}
	})
}

func TestOnlyAPauseWithinAnAgeIsSubtracted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		countTicks(m, time.Minute, time.Minute)
		countTicks(m, time.Second, 0)
		require.Equal(t, time.Second, m.SubtractUnreportedDelay(time.Second))
		require.Equal(t, time.Second, m.SubtractUnreportedDelay(2*time.Second))
		require.Equal(t, time.Hour-time.Minute+toleratedDelay, m.SubtractUnreportedDelay(time.Hour))
	})
}
