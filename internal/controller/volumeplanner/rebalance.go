package volumeplanner

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	// fillTolerance is how far from the mean a disk's fill may be before members move.
	fillTolerance = 0.08
	// minImbalanceSize keeps members from moving over a difference that is not worth a task.
	minImbalanceSize = 1 << 20
	// rebalanceInterval lets the reports reflect one round's moves and drops before the next round.
	rebalanceInterval = 3 * time.Second
	// A cluster whose stored bytes grow by maxGrowth per rebalanceInterval is minutes old. New writes would undo its moves and
	// wait for them, so rounds begin only for a disk that has urgentFill, or one that has been added.
	maxGrowth       = 0.005
	urgentFill      = 0.5
	maxMovesPerDisk = 8
	// A round examines at most sourceSampleSize members of a source, each against targetSampleSize disks.
	sourceSampleSize = 256
	targetSampleSize = 8
)

type move struct {
	slot   int
	target *disk
}

type rebalancer struct {
	// moves holds the unfinished moves of the current round.
	moves       map[*volume]move
	rebalanceAt time.Duration
	// isForced means that a disk has been added, and that every round since has had a move.
	isForced     bool
	maxDiskCount int
	// measuredSize is the stored bytes of all disks at measuredAt, the last attempt to start a round.
	measuredSize float64
	measuredAt   time.Duration
}

// projection is a disk's fill, stored bytes per capacity, after the moves planned so far.
type projection struct {
	disk           *disk
	fill, capacity float64
	moveCount      int
}

func (s *scheduler) postponeMoves() { s.rebalanceAt = s.now + rebalanceInterval }

func (s *scheduler) finishMove(v *volume) {
	delete(s.moves, v)
	s.postponeMoves()
}

// planMoves starts a round of moves from the fullest disks to the emptiest. It adds no work to a starved node.
func (s *scheduler) planMoves() {
	if s.now < s.rebalanceAt || len(s.moves) > 0 || s.runningRepairCount > 0 {
		return
	}
	s.postponeMoves()
	var projections []*projection
	var stored, capacity float64
	for _, n := range s.nodeList {
		for _, d := range n.disks {
			if d.isActive() && !n.isStarved() && d.report.CapacityBytes > 0 {
				diskCapacity := float64(d.report.CapacityBytes)
				size := float64(max(0, d.report.StoredBytes-d.staleBytes)) // Moved members stay until a scan.
				projections = append(projections, &projection{disk: d, fill: size / diskCapacity, capacity: diskCapacity})
				stored += size
				capacity += diskCapacity
			}
		}
	}
	isGrowing := stored > s.measuredSize*(1+maxGrowth*float64(s.now-s.measuredAt)/float64(rebalanceInterval))
	s.isForced = s.isForced || s.measuredSize > 0 && len(projections) > s.maxDiskCount
	s.measuredSize, s.measuredAt, s.maxDiskCount = stored, s.now, max(s.maxDiskCount, len(projections))
	mean := stored / max(capacity, 1)
	isUrgent := func(t *projection) bool { return t.fill >= urgentFill }
	if isGrowing && !s.isForced && !slices.ContainsFunc(projections, isUrgent) {
		return
	}
	slices.SortStableFunc(projections, func(a, b *projection) int { return cmp.Compare(a.fill, b.fill) })
	targets := slices.DeleteFunc(slices.Clone(projections), func(t *projection) bool { return !t.disk.canTakeMember(s.now) })
	// The sources take turns, because a disk that serves clients sends at a limited rate.
	slices.Reverse(projections)
	for sources := projections; len(sources) > 0; {
		var remaining []*projection
		for _, source := range sources {
			previousCount := source.moveCount
			if targets = s.planSourceMove(source, targets, mean); source.moveCount > previousCount {
				remaining = append(remaining, source)
			}
		}
		sources = remaining
	}
	s.isForced = s.isForced && len(s.moves) > 0
}

// planSourceMove plans at most one move from source, and returns the targets as planMove does.
func (s *scheduler) planSourceMove(source *projection, targets []*projection, mean float64) []*projection {
	volumes, previousCount := source.disk.volumes, source.moveCount
	start := s.random.IntN(max(len(volumes), 1))
	for offset := range min(len(volumes), sourceSampleSize) {
		if len(targets) == 0 || source.moveCount > previousCount || source.moveCount >= maxMovesPerDisk || !isImbalanced(source, targets[0], mean) {
			break
		}
		targets = s.planMove(volumes[(start+offset)%len(volumes)], source, targets, mean)
	}
	return targets
}

func isImbalanced(source, target *projection, mean float64) bool {
	return (source.fill > mean*(1+fillTolerance) && target.fill < mean || source.fill > mean && target.fill < mean*(1-fillTolerance)) &&
		(source.fill-target.fill)*target.capacity >= minImbalanceSize
}

// planMove moves the member of v from source to the emptiest suitable target, if there is one. It
// returns the targets that can take more, emptiest first.
func (s *scheduler) planMove(v *volume, source *projection, targets []*projection, mean float64) []*projection {
	if _, isPlanned := s.moves[v]; isPlanned || !v.isSealed || v.isDegraded || v.isMisplaced || v.isBusy || v.memberSize == 0 ||
		object.IsArchiveVolume(v.id) { // A disk's fill does not count blobs.
		return targets
	}
	slot := slices.Index(v.disks, source.disk)
	others := v.getOtherMembers(slot)
	sourceDomainCount, _ := countConflicts(source.disk.node, others)
	size := float64(v.memberSize)
	for index, target := range targets[:min(len(targets), targetSampleSize)] {
		domainCount, hasMember := countConflicts(target.disk.node, others)
		// A move may overshoot by at most half of the difference, so members never oscillate.
		isImprovement := size/source.capacity+size/target.capacity <= 1.5*(source.fill-target.fill)
		hasSpace := float64(target.disk.report.AvailableBytes)-size*float64(target.moveCount+1) > target.capacity*minAvailablePercent/100
		if hasMember || domainCount > sourceDomainCount || !isImprovement || !hasSpace || !isImbalanced(source, target, mean) {
			continue
		}
		s.moves[v] = move{slot: slot, target: target.disk}
		s.evaluateVolume(v)
		source.fill -= size / source.capacity
		source.moveCount++
		target.fill += size / target.capacity
		target.moveCount++
		if targets = slices.Delete(targets, index, index+1); target.moveCount < maxMovesPerDisk {
			position, _ := slices.BinarySearchFunc(targets, target.fill, func(t *projection, fill float64) int { return cmp.Compare(t.fill, fill) })
			targets = slices.Insert(targets, position, target)
		}
		break
	}
	return targets
}
