package volumeplanner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// fillTolerance is how far from the mean a disk's fill may be before members move.
	fillTolerance = 0.08
	// minImbalanceSize keeps members from moving over a difference that is not worth a task.
	minImbalanceSize  = 1 << 20
	rebalanceInterval = 3 * time.Second
	// sizeReportLag covers the heartbeats that do not show a change of a disk's members yet.
	sizeReportLag = 1500 * time.Millisecond
	// A cluster whose stored bytes grow by maxGrowth per rebalanceInterval is minutes old. New writes would undo its moves and
	// wait for them, so rounds begin only for a disk that has urgentFill, or one that has been added.
	maxGrowth  = 0.005
	urgentFill = 0.5
	// maxMovesPerDisk and maxMoveCount bound the unfinished moves.
	maxMovesPerDisk = 8
	maxMoveCount    = maxTaskCount / 2
	// A round examines at most roundSampleSize members, and sourceSampleSize at a time of one source, each against
	// targetSampleSize disks. It has at most roundDiskCount sources and targets, and plans as many moves.
	roundSampleSize  = 8192
	roundDiskCount   = 1024
	sourceSampleSize = 256
	targetSampleSize = 8
)

type move struct {
	slot           int
	source, target *disk
}

type rebalancer struct {
	// moves holds the unfinished moves.
	moves       map[*volume]move
	rebalanceAt time.Duration
	// isForced means that a disk has been added, and that moves have been planned ever since.
	isForced     bool
	maxDiskCount int
	// measuredSize is the stored bytes of all disks at measuredAt, the last attempt to start a round.
	measuredSize float64
	measuredAt   time.Duration
	// sampleBudget is what remains of roundSampleSize.
	sampleBudget int
}

// projection is a disk's fill, stored bytes per capacity, after the moves planned so far.
type projection struct {
	disk           *disk
	fill, capacity float64
	moveCount      int
}

func (s *scheduler) awaitSizeReport(d *disk) { d.sizeReportedAt = s.now + sizeReportLag }

// planMoves adds moves from the fullest disks to the emptiest. It does not wait for earlier moves, one of which may be slow.
func (s *scheduler) planMoves() {
	if s.now < s.rebalanceAt || s.hasRunningRepairs() {
		return
	}
	s.rebalanceAt = s.now + rebalanceInterval
	// A move to a node of cluster version 4 makes its volume untracked, so the release of an unread disk would need a further scan.
	if s.version < clusterversion.Version5 && s.needsTracking() {
		return
	}
	projections, mean := s.projectDisks()
	isUrgent := func(t projection) bool { return t.fill >= urgentFill }
	if isGrowing := s.measureGrowth(); isGrowing && !s.isForced && !slices.ContainsFunc(projections, isUrgent) {
		return
	}
	sources, targets := s.selectDisks(projections, mean)
	s.sampleBudget = roundSampleSize
	maxCount := min(len(s.moves)+roundDiskCount, maxMoveCount)
	// The sources take turns, because a disk that serves clients sends at a limited rate.
	for len(sources) > 0 {
		var remaining []*projection
		for _, source := range sources {
			if previousCount := source.moveCount; len(s.moves) < maxCount {
				if targets = s.planSourceMove(source, targets, mean); source.moveCount > previousCount {
					remaining = append(remaining, source)
				}
			}
		}
		sources = remaining
	}
	isPending := func(t projection) bool { return s.now < t.disk.sizeReportedAt }
	s.isForced = s.isForced && (len(s.moves) > 0 || slices.ContainsFunc(projections, isPending))
}

// projectDisks omits starved nodes, and disks that have not been inspected in their boot: those report only the members that
// they have loaded so far.
func (s *scheduler) projectDisks() (projections []projection, meanFill float64) {
	type plannedChange struct {
		size      int64
		moveCount int
	}
	changes := map[*disk]plannedChange{}
	for v, planned := range s.moves {
		changes[planned.source] = plannedChange{changes[planned.source].size - v.memberSize, changes[planned.source].moveCount + 1}
		changes[planned.target] = plannedChange{changes[planned.target].size + v.memberSize, changes[planned.target].moveCount + 1}
	}
	var stored, capacity float64
	projections = make([]projection, 0, len(s.disks))
	for _, n := range s.nodeList {
		if n.isStarved() {
			continue
		}
		for _, d := range n.disks {
			if d.isActive() && d.inspection != inspectionPending && d.report.CapacityBytes > 0 {
				diskCapacity, change := float64(d.report.CapacityBytes), changes[d]
				size := float64(max(0, d.report.StoredBytes-d.staleBytes+change.size)) // Moved members stay until a scan.
				projections = append(projections, projection{disk: d, fill: size / diskCapacity, capacity: diskCapacity, moveCount: change.moveCount})
				stored, capacity = stored+size, capacity+diskCapacity
			}
		}
	}
	return projections, stored / max(capacity, 1)
}

// measureGrowth reports whether the stored bytes have grown by more than maxGrowth, and notes added disks.
func (s *scheduler) measureGrowth() (isGrowing bool) {
	// The count includes absent disks that volume records name, because their return adds nothing.
	stored, diskCount := 0.0, len(s.disks)
	for _, n := range s.nodeList {
		for _, d := range n.disks {
			if d.isActive() {
				stored += float64(max(0, d.report.StoredBytes-d.staleBytes))
			}
		}
	}
	isGrowing = stored > s.measuredSize*(1+maxGrowth*float64(s.now-s.measuredAt)/float64(rebalanceInterval))
	s.isForced = s.isForced || s.measuredSize > 0 && diskCount > s.maxDiskCount
	s.measuredSize, s.measuredAt, s.maxDiskCount = stored, s.now, max(s.maxDiskCount, diskCount)
	return isGrowing
}

// selectDisks returns the sources of a round, fullest first, and its targets, emptiest first.
func (s *scheduler) selectDisks(projections []projection, mean float64) (sources, targets []*projection) {
	if !slices.ContainsFunc(projections, func(t projection) bool { return math.Abs(t.fill-mean) > mean*fillTolerance }) {
		return nil, nil
	}
	for index := range projections {
		switch t := &projections[index]; {
		case s.now < t.disk.sizeReportedAt || t.moveCount >= maxMovesPerDisk:
		case t.fill > mean:
			sources = append(sources, t)
		case t.disk.canTakeMember(s.now):
			targets = append(targets, t)
		}
	}
	slices.SortFunc(sources, func(a, b *projection) int { return cmp.Compare(b.fill, a.fill) })
	slices.SortFunc(targets, func(a, b *projection) int { return cmp.Compare(a.fill, b.fill) })
	return sources[:min(len(sources), roundDiskCount)], targets[:min(len(targets), roundDiskCount)]
}

// planSourceMove plans at most one move from source, and returns the targets as planMove does.
func (s *scheduler) planSourceMove(source *projection, targets []*projection, mean float64) []*projection {
	volumes, previousCount := source.disk.volumes, source.moveCount
	start := s.random.IntN(max(len(volumes), 1))
	for offset := range min(len(volumes), sourceSampleSize, s.sampleBudget) {
		if len(targets) == 0 || source.moveCount > previousCount || source.moveCount >= maxMovesPerDisk || !isImbalanced(source, targets[0], mean) {
			break
		}
		s.sampleBudget--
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
	// The new member would be unverified, so the release of the leaving disk would need a further scan.
	if slices.ContainsFunc(v.formers, (*disk).isEvacuating) {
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
		s.moves[v] = move{slot: slot, source: source.disk, target: target.disk}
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
