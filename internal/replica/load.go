package replica

import (
	"bytes"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// loadSplitRate is the commands per second above which a range splits. It is high, because
	// one range handles several times as much and fewer ranges batch better.
	loadSplitRate = 5000
	// readsPerCommand is the number of reads that count as one command: they run in parallel, and apply does not.
	readsPerCommand  = 8
	loadWindowTicks  = 2
	loadSampleCount  = 64
	windowsPerSecond = int(ticksPerSecond / loadWindowTicks)
	// hotWindowLoad is the load of one window at loadSplitRate.
	hotWindowLoad = loadSplitRate / windowsPerSecond
)

// loadState measures a leader's request rate in short windows, and looks for a split key.
type loadState struct {
	windowStartTick uint64
	requestCount    int
	// load and previousLoad count the commands and weighted reads of a window.
	load, previousLoad int
	// rate is the requests per second, averaged over about a second.
	rate uint32

	samples []keys.RangeKey
	// candidate was the median of the previous window.
	candidate keys.RangeKey
	splitKey  keys.RangeKey
}

func (r *replica) recordLoad(proposals []proposal, reads []read) {
	r.load.advanceWindow(r.store.getTick())
	for index := range proposals {
		r.load.recordKey(proposals[index].key)
	}
	for index := range reads {
		if r.load.requestCount%readsPerCommand == 0 {
			r.load.recordKey(reads[index].key)
		} else {
			r.load.requestCount++
		}
	}
}

// recordKey samples at even intervals, once the window has some load.
func (l *loadState) recordKey(key keys.RangeKey) {
	l.requestCount++
	l.load++
	if l.load >= hotWindowLoad/4 && l.load%(max(l.previousLoad, hotWindowLoad)/loadSampleCount|1) == 0 && len(l.samples) < 4*loadSampleCount {
		l.samples = append(l.samples, bytes.Clone(key))
	}
}

// advanceWindow tests the candidate against samples that it was not chosen from. That rejects a
// single hot key, and a hot spot that moves, as with ascending keys: no split divides those.
func (l *loadState) advanceWindow(tick uint64) {
	if l.windowStartTick == 0 {
		l.windowStartTick = tick
	}
	elapsedTicks := tick - l.windowStartTick
	if elapsedTicks < loadWindowTicks {
		return
	}
	samples := l.samples
	earlierTicks := ticksPerSecond - min(elapsedTicks, ticksPerSecond)
	l.rate = uint32((uint64(l.rate)*earlierTicks + uint64(l.requestCount)*ticksPerSecond) / (earlierTicks + elapsedTicks))
	l.previousLoad = l.load * loadWindowTicks / int(elapsedTicks)
	l.windowStartTick, l.requestCount, l.load, l.samples = tick, 0, 0, nil
	if l.previousLoad < hotWindowLoad || len(samples) < loadSampleCount/2 {
		l.candidate = nil
		return
	}
	compare := func(left, right keys.RangeKey) int { return bytes.Compare(left, right) }
	slices.SortFunc(samples, compare)
	getSmallerSide := func(key keys.RangeKey) int {
		leftCount, _ := slices.BinarySearchFunc(samples, key, compare)
		return min(leftCount, len(samples)-leftCount)
	}
	if getSmallerSide(l.candidate) < len(samples)/4 {
		l.candidate = slices.MaxFunc(samples, func(left, right keys.RangeKey) int { return getSmallerSide(left) - getSmallerSide(right) })
	} else {
		l.splitKey = l.candidate
	}
}
