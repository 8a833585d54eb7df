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
	// Each change stops the world, so the percentage and the memory limit move in steps.
	collectionPercentStep = 50
	memoryLimitStep       = 64 << 20
)

// heapUsage describes the process after a collection, in bytes.
type heapUsage struct {
	liveSize int64
	// scannedSize is the part of the heap that has pointers. The cost of a collection is proportional to it.
	scannedSize int64
	// overheadSize is the memory that counts toward the limit and is not available for objects: stacks, the runtime's
	// own structures and fragmentation.
	overheadSize int64
}

func readHeapUsage() heapUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getSize := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	return heapUsage{
		liveSize: getSize(0), scannedSize: getSize(1), overheadSize: getSize(2) - getSize(3) - getSize(4) - getSize(5),
	}
}

func (u heapUsage) selectCollectionPercent() int {
	percent := min(max(100*garbageSize/max(u.liveSize, 1), minCollectionPercent), maxCollectionPercent)
	return int(percent - percent%collectionPercentStep)
}

// selectMemoryLimit exceeds minLimit only if that leaves too little space for garbage. A limit below the live heap
// frees nothing, and makes the collector run without a pause; see journal/decisions/memory-limit.md.
func (u heapUsage) selectMemoryLimit(minLimit int64) int64 {
	requiredSize := u.overheadSize + u.liveSize + max(garbageSize, u.scannedSize)
	return max(minLimit, (requiredSize+memoryLimitStep-1)/memoryLimitStep*memoryLimitStep)
}

// collectorPacer holds the settings that the runtime has been given.
type collectorPacer struct {
	minMemoryLimit int64
	memoryLimit    int64
	percent        int
}

// paceCollector adapts the settings to the heap, now and after every collection.
func paceCollector(previous collectorPacer) {
	usage := readHeapUsage()
	next := previous
	next.percent = usage.selectCollectionPercent()
	next.memoryLimit = usage.selectMemoryLimit(previous.minMemoryLimit)
	if next.percent != previous.percent {
		debug.SetGCPercent(next.percent)
	}
	if next.memoryLimit != previous.memoryLimit {
		debug.SetMemoryLimit(next.memoryLimit)
	}
	runtime.AddCleanup(new(*int), paceCollector, next)
}
