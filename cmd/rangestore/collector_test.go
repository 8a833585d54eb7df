package main

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCollectionPercentFollowsTheLiveHeap(t *testing.T) {
	waitForPercent := func(expected uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		}, time.Minute, time.Millisecond)
	}
	paceCollector(0)
	waitForPercent(maxCollectionPercent)
	live := make([]byte, 2*garbageSize)
	waitForPercent(minCollectionPercent)
	runtime.KeepAlive(live)
	waitForPercent(maxCollectionPercent)
}
