package replica

import (
	"bytes"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// loadSplitRate is the commands per second above which a range splits. It is high, because
	// one range handles several times as much and fewer ranges batch better.
	loadSplitRate = 8000
	// readsPerCommand is the number of reads that count as one command: they run in parallel, and apply does not.
	readsPerCommand  = 8
	loadWindowTicks  = 2
	loadSampleCount  = 64
	windowsPerSecond = int(ticksPerSecond / loadWindowTicks)
	// hotWindowLoad is the load of one window at loadSplitRate.
	hotWindowLoad = loadSplitRate / windowsPerSecond
	// Ranges never merge, so a split needs this much load above loadSplitRate: 1.4 s at twice that rate, or 7 s at 1.2 times.
	// A window adds at most hotWindowLoad, so no shorter burst is enough.
	splitExcessLoad = 7 * hotWindowLoad
)

// loadState measures a leader's request rate in short windows, and looks for a split key.
type loadState struct {
	windowStartTick uint64
	requestCount    int
	// load and previousLoad count the commands and weighted reads of a window.
	load, previousLoad int
	// excessLoad sums the load above loadSplitRate, less the load that was missing since.
	excessLoad int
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

// recordProbedLoad counts reads that term probes have confirmed. sampledKeys has one key per readsPerCommand reads.
func (r *replica) recordProbedLoad(count int, sampledKeys []keys.RangeKey) {
	if !r.isLeader() {
		return
	}
	r.load.advanceWindow(r.store.getTick())
	r.load.requestCount += count - len(sampledKeys)
	for _, key := range sampledKeys {
		r.load.recordKey(key)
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
	excess := min(l.load, 2*hotWindowLoad) - hotWindowLoad*int(elapsedTicks)/loadWindowTicks
	l.excessLoad = min(max(l.excessLoad+excess, 0), splitExcessLoad)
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
	} else if l.excessLoad == splitExcessLoad {
		l.splitKey = l.candidate
	}
}
