package replica

import (
	"bytes"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// loadSplitRate is the requests per second above which a range splits. It is high, because
	// one range handles several times as much and fewer ranges batch better.
	loadSplitRate = 5000
	// loadSplitWindows is the number of consecutive seconds in which one key must divide the load.
	loadSplitWindows = 3
	loadSampleCount  = 64
)

// loadState measures a leader's request rate in windows of one second, and looks for a split key.
type loadState struct {
	windowStartTick uint64
	requestCount    int
	// rate is that of the previous window.
	rate uint32

	samples []keys.RangeKey
	// candidate was the median of an earlier window, and has been balanced in balancedCount since.
	candidate     keys.RangeKey
	balancedCount int
	splitKey      keys.RangeKey
}

func (r *replica) recordLoad(proposals []proposal, reads []read) {
	r.load.advanceWindow(r.store.getTick())
	for index := range proposals {
		r.load.recordKey(proposals[index].key)
	}
	for index := range reads {
		r.load.recordKey(reads[index].key)
	}
}

// recordKey samples at even intervals, and only in a range that is already hot.
func (l *loadState) recordKey(key keys.RangeKey) {
	l.requestCount++
	if l.rate >= loadSplitRate && l.requestCount%int(l.rate/loadSampleCount|1) == 0 && len(l.samples) < 4*loadSampleCount {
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
	if elapsedTicks < ticksPerSecond {
		return
	}
	samples := l.samples
	l.rate = uint32(uint64(l.requestCount) * ticksPerSecond / elapsedTicks)
	l.windowStartTick, l.requestCount, l.samples = tick, 0, nil
	if l.rate < loadSplitRate || len(samples) < loadSampleCount/2 {
		l.candidate, l.balancedCount = nil, 0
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
		l.balancedCount = 0
	} else if l.balancedCount++; l.balancedCount >= loadSplitWindows {
		l.splitKey = l.candidate
	}
}
