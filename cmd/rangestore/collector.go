package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The collector runs after garbageSize bytes of allocation, within these percentages of the live heap. A large heap is
	// mostly buffers without pointers: collecting it is cheap, and touching a multiple of it is not.
	garbageSize                                = 192 << 20
	minCollectionPercent, maxCollectionPercent = 100, 400
	// Each change stops the world, so the percentage moves in steps.
	collectionPercentStep = 50
)

func selectCollectionPercent(liveSize uint64) int {
	percent := min(max(100*garbageSize/max(liveSize, 1), minCollectionPercent), maxCollectionPercent)
	return int(percent - percent%collectionPercentStep)
}

// paceCollector sets the percentage unless it is currentPercent, now and after every collection.
func paceCollector(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := selectCollectionPercent(samples[0].Value.Uint64())
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*int), paceCollector, percent)
}
