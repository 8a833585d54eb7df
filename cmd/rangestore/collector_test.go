package main

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCollectorSettingsFollowTheLiveHeap(t *testing.T) {
	const minMemoryLimit = 2 * garbageSize
	waitForSettings := func(expectedPercent uint64, isLimitExpected func(limit uint64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expectedPercent && isLimitExpected(samples[1].Value.Uint64())
		}, time.Minute, time.Millisecond)
	}
	isMinimum := func(limit uint64) bool { return limit == minMemoryLimit }
	paceCollector(collectorPacer{minMemoryLimit: minMemoryLimit})
	waitForSettings(maxCollectionPercent, isMinimum)
	live := make([]byte, minMemoryLimit)
	waitForSettings(minCollectionPercent, func(limit uint64) bool { return limit >= minMemoryLimit+garbageSize })
	runtime.KeepAlive(live)
	waitForSettings(maxCollectionPercent, isMinimum)
}

func TestMemoryLimitLeavesSpaceForGarbage(t *testing.T) {
	const mebibyte, minLimit = 1 << 20, 1024 << 20
	for name, test := range map[string]struct {
		usage         heapUsage
		expectedLimit int64
	}{
		"full buffers":         {heapUsage{600 * mebibyte, 50 * mebibyte, 100 * mebibyte}, minLimit},
		"large cache":          {heapUsage{900 * mebibyte, 50 * mebibyte, 100 * mebibyte}, 1216 * mebibyte},
		"large heap, pointers": {heapUsage{4096 * mebibyte, 4096 * mebibyte, 256 * mebibyte}, 8448 * mebibyte},
	} {
		require.Equal(t, test.expectedLimit, test.usage.selectMemoryLimit(minLimit), name)
	}
}
