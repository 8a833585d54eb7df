package gateway

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	cohortPeriod = 2 * time.Second
	// maxCohortSize is what the disks behind one gateway are expected to store within about a second.
	maxCohortSize = 192 << 20
	// minSplitDelay spares a fast client that was spooled after a short pause.
	minSplitDelay = 2 * time.Second
	// minSplitChunkSize keeps the chunks of a split large enough for erasure coding.
	minSplitChunkSize = 2 * object.SmallChunkLimit
)

// cohort is the uploads that began within one cohortPeriod. If they are slow, as when a schedule starts many agents, they
// also end together, and their last chunks would wait for each other at disks that were idle until then. So a large cohort
// stores most of those bytes early, as four chunks per part; see journal/streaming.md.
type cohort struct {
	startedAt time.Time
	// size counts the last chunks of the uploads that use the spool.
	size        atomic.Int64
	uploadCount atomic.Int64
}

// splitPlan has the offsets at which one upload ends a chunk early if its cohort is large.
type splitPlan struct {
	cohort  *cohort
	offsets [3]int64
	// startedAt is when the gateway began to read the body.
	startedAt time.Time
	// lastSize is the upload's part of cohort.size, once hasJoined.
	lastSize  int64
	hasJoined bool
}

// planSplits spreads the offsets, so that the cohort stores its bytes at an even rate.
func (g *Gateway) planSplits(bodySize int64) splitPlan {
	current := g.cohort.Load()
	if current == nil || time.Since(current.startedAt) > cohortPeriod {
		g.cohort.CompareAndSwap(current, &cohort{startedAt: time.Now()})
		current = g.cohort.Load()
	}
	if bodySize == UnknownSize {
		bodySize = object.ChunkSize
	}
	plan := splitPlan{cohort: current, lastSize: min(bodySize, object.ChunkSize)}
	// Any number of consecutive multiples of the golden ratio are spread evenly modulo 1.
	_, quantile := math.Modf(float64(current.uploadCount.Add(1)) * math.Phi)
	for index, remainingFraction := range []float64{0.7 - 0.4*quantile, 0.3 - 0.2*quantile, 0.1 - 0.07*quantile} {
		offset := bodySize - max(int64(remainingFraction*float64(plan.lastSize)), minSplitChunkSize)
		plan.offsets[index] = offset - offset%object.CipherBlockSize
	}
	return plan
}

func (p *splitPlan) joinCohort() {
	if !p.hasJoined {
		p.hasJoined = true
		p.cohort.size.Add(p.lastSize)
	}
}

func (p *splitPlan) leaveCohort() {
	if p.hasJoined {
		p.cohort.size.Add(-p.lastSize)
	}
}

// getReadLimit returns how many bytes may be read from offset, at most limit, without passing a split offset.
func (p *splitPlan) getReadLimit(offset int64, limit int) int {
	for _, splitOffset := range p.offsets {
		if splitOffset > offset {
			return int(min(int64(limit), splitOffset-offset))
		}
	}
	return limit
}

// shouldSplit reports whether a spooled chunk of chunkSize bytes ends at offset.
func (p *splitPlan) shouldSplit(offset int64, chunkSize int) bool {
	return slices.Contains(p.offsets[:], offset) && chunkSize >= minSplitChunkSize &&
		time.Since(p.startedAt) > minSplitDelay && p.cohort.size.Load() > maxCohortSize
}
