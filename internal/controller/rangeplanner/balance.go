package rangeplanner

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// countTolerance is how far a store's replica or leader count may be from the mean.
	countTolerance = 0.10
	// minLoadGap is the least difference between two stores, in requests per second, that is evened out.
	minLoadGap = 200
	// Rates that are younger than minLoadAge are still rising, and would lead to wrong moves.
	minLoadAge = 500 * time.Millisecond
	// A balancer has its own load tolerance until the ranges' loads are settleDuration old on average. From then on, only
	// a store that exceeds the mean by settledTolerance is relieved. The margin between the two absorbs noise.
	settleDuration   = 30 * time.Second
	settledTolerance = 0.30
	// A change for load shifts between these shares of the difference. Shifting half evens it out.
	// Less is allowed if it is minRangeShare of a mean range's load, because a store may have many small ranges.
	minLoadShare, maxLoadShare = 0.2, 0.8
	minRangeShare              = 0.5
	// maxTargetCount bounds the stores that are considered for one replica, and maxExchangeCount the
	// candidates for which a range in the opposite direction is sought.
	maxTargetCount   = 8
	maxExchangeCount = 8
)

// listAsMovable offers a healthy range for balancing. The system range leaves only full stores: moving its
// leader restarts the controller, and every node has to find its replicas.
func (p *pass) listAsMovable(placed *placement) {
	if p.spreadOverDomains(placed) || p.splitWideRange(placed) {
		return
	}
	if !placed.isSystemRange() {
		placed.leader.leaders.movable = append(placed.leader.leaders.movable, placed)
	}
	for _, voter := range placed.voters {
		if (voter != placed.leader || len(placed.voters) == 1) && (voter.isFull || !placed.isSystemRange()) {
			voter.replicas.movable = append(voter.replicas.movable, placed)
		}
	}
}

// spreadOverDomains moves a replica out of a failure domain that has more than its share of the
// range. It reports whether it started a change.
func (p *pass) spreadOverDomains(placed *placement) bool {
	var source *store
	maxCount := (len(placed.voters) + p.domainCount - 1) / p.domainCount
	for _, voter := range placed.voters {
		if count := countInDomain(placed.voters, voter.domain, nil); count > maxCount && voter != placed.leader {
			source, maxCount = voter, count
		}
	}
	if source == nil || placed.leader.sentWeight+placed.getWeight() > balanceWeightLimit {
		return false
	}
	target := p.chooseTarget(placed, placed.voters, noDomainLimit, false)
	if target == nil || countInDomain(placed.voters, target.domain, nil) > maxCount-2 || !p.canMoveReplica(placed, source, target) {
		return false
	}
	p.startReplacement(placed, source, target, "failure domains")
	return true
}

func (p *pass) canMoveReplica(placed *placement, source, target *store) bool {
	weight := placed.getWeight()
	return target.isStable && !target.hasFailed && !target.isFilling && max(placed.leader.sentWeight, target.receivedWeight)+weight <= balanceWeightLimit &&
		!slices.Contains(placed.voters, target) && target.hasSpaceFor(placed) &&
		countInDomain(placed.voters, target.domain, source) <= countInDomain(placed.voters, source.domain, source)
}

// moveReplicasFromFullStore moves replicas from source to stores that are not filling. The margin between those two states keeps
// balancing from moving them back.
func (p *pass) moveReplicasFromFullStore(source *store) {
	for _, placed := range source.replicas.movable {
		if !p.canStartChange(placed) {
			continue
		}
		var best *store
		for _, target := range p.stores {
			if (best == nil || target.replicas.count < best.replicas.count) && p.canMoveReplica(placed, source, target) {
				best = target
			}
		}
		if best != nil {
			p.startReplacement(placed, source, best, "full disk")
		}
	}
}

// balancer evens out one kind of assignment, first by count and then by load.
type balancer struct {
	*pass
	name          string
	getAssignment func(*store) *assignment
	// isIncluded selects the stores that are evened out.
	isIncluded func(*store) bool
	// listTargets may return stores that canMove refuses.
	listTargets func(placed *placement, leastAssigned []*store) []*store
	canMove     func(placed *placement, source, target *store) bool
	move        func(placed *placement, source, target *store, reason string)
	// loadTolerance is how far a store's new load may be from the mean, and loadCooldown the least time
	// between two changes of one range for load.
	loadTolerance float64
	loadCooldown  time.Duration

	stableStores       []*store
	minCount, maxCount int
	meanLoad           float64
	loadAge            time.Duration
}

func (p *pass) planBalancing() {
	for _, source := range p.stores {
		if source.isFull {
			p.moveReplicasFromFullStore(source)
		}
		if source.isThrottled {
			p.moveLeadersFromThrottledStore(source)
		}
	}
	loadAge := p.computeLoadAge()
	for _, b := range []*balancer{{
		name: "replica", loadTolerance: 0.25, loadCooldown: 5 * time.Minute,
		getAssignment: func(s *store) *assignment { return &s.replicas },
		isIncluded:    func(s *store) bool { return s.isStable && !s.hasFailed },
		listTargets:   func(_ *placement, leastAssigned []*store) []*store { return leastAssigned },
		canMove:       p.canMoveReplica,
		move:          p.startReplacement,
	}, {
		name: "leader", loadTolerance: 0.12, loadCooldown: 30 * time.Second,
		getAssignment: func(s *store) *assignment { return &s.leaders },
		isIncluded:    (*store).canBalanceLeaders,
		listTargets:   func(placed *placement, _ []*store) []*store { return placed.voters },
		canMove: func(placed *placement, source, target *store) bool {
			return target.canBalanceLeaders() && max(source.transferCount, target.transferCount) < maxTransfersPerStore && slices.Contains(placed.voters, target)
		},
		move: func(placed *placement, _, target *store, reason string) { p.startTransfer(placed, target, reason) },
	}} {
		b.pass, b.loadAge = p, loadAge
		b.balanceStores()
	}
}

func (b *balancer) balanceStores() {
	totalCount, totalLoad := 0, 0.0
	for _, candidate := range b.stores {
		if assigned := b.getAssignment(candidate); b.isIncluded(candidate) {
			b.stableStores, totalCount, totalLoad = append(b.stableStores, candidate), totalCount+assigned.count, totalLoad+assigned.load
		}
	}
	if len(b.stableStores) < 2 {
		return
	}
	meanCount := float64(totalCount) / float64(len(b.stableStores))
	b.minCount = int(min(math.Floor(meanCount), math.Ceil(meanCount*(1-countTolerance))))
	b.maxCount = int(max(math.Ceil(meanCount), math.Floor(meanCount*(1+countTolerance))))
	b.meanLoad = totalLoad / float64(len(b.stableStores))

	for range maxTransfersPerStore {
		if !b.visitSources(func(a *assignment) float64 { return float64(a.count) }, b.balanceCount) {
			break
		}
	}
	if b.loadAge >= minLoadAge {
		b.visitSources(func(a *assignment) float64 { return a.load }, b.balanceLoad)
	}
}

// visitSources calls balance for each store from the highest measure down, and reports whether any
// call started a change.
func (b *balancer) visitSources(measure func(*assignment) float64, balance func(source *store, leastAssigned []*store) bool) (hasChanged bool) {
	slices.SortStableFunc(b.stableStores, func(left, right *store) int {
		return cmp.Compare(measure(b.getAssignment(left)), measure(b.getAssignment(right)))
	})
	var leastAssigned []*store
	for _, source := range slices.Backward(b.stableStores) {
		// The source's own failure domain is always represented, since a move within it is always allowed.
		leastAssigned = leastAssigned[:0]
		for _, target := range b.stableStores {
			if target == source {
				break
			}
			if target.receivedWeight < balanceWeightLimit && (len(leastAssigned) < maxTargetCount || target.domain == source.domain) {
				if leastAssigned = append(leastAssigned, target); len(leastAssigned) > maxTargetCount {
					break
				}
			}
		}
		hasChanged = balance(source, leastAssigned) || hasChanged
	}
	return hasChanged
}

// balanceCount moves one range from source to the store with the lowest count. Among the possible
// ranges it takes the one that leaves their loads closest, and then the smallest.
func (b *balancer) balanceCount(source *store, leastAssigned []*store) bool {
	from := b.getAssignment(source)
	if lowest := b.getAssignment(b.stableStores[0]); from.count <= b.minCount || from.count <= b.maxCount && lowest.count >= b.minCount {
		return false
	}
	var best candidate
	var bestRank [3]float64
	for _, placed := range from.movable {
		if !b.canStartChange(placed) {
			continue
		}
		for _, target := range b.listTargets(placed, leastAssigned) {
			to := b.getAssignment(target)
			if from.count-to.count < 2 || from.count <= b.maxCount && to.count >= b.minCount || !b.canMove(placed, source, target) {
				continue
			}
			rank := [3]float64{float64(to.count), math.Abs(from.load - to.load - 2*placed.load), float64(placed.report.Size)}
			if best.placed == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = candidate{placed: placed, target: target}, rank
			}
		}
	}
	if best.placed != nil {
		b.move(best.placed, source, best.target, b.name+" count")
	}
	return best.placed != nil
}

type candidate struct {
	placed *placement
	target *store
	// gap is the load of the source minus that of target.
	gap float64
}

// getGain is proportional to the decrease in the variance of the load when shiftedLoad moves.
func (c candidate) getGain(shiftedLoad float64) float64 { return shiftedLoad * (c.gap - shiftedLoad) }

func (b *balancer) reducesImbalance(c candidate, shiftedLoad float64) bool {
	return shiftedLoad >= min(minLoadShare*c.gap, minRangeShare*b.meanLoad/float64(b.maxCount)) && shiftedLoad <= maxLoadShare*c.gap
}

func (b *balancer) canMoveForLoad(placed *placement, source, target *store) bool {
	isCoolingDown := placed.loadMovedAt != 0 && b.now-placed.loadMovedAt < b.loadCooldown
	return !isCoolingDown && b.canStartChange(placed) && b.canMove(placed, source, target)
}

// balanceLoad moves one busy range away from source. If the counts do not allow that, or the range
// alone is too busy, it exchanges it for a less busy range of the target.
func (b *balancer) balanceLoad(source *store, leastAssigned []*store) bool {
	from := b.getAssignment(source)
	if from.load < b.meanLoad || from.load < minLoadGap || b.loadAge >= settleDuration && from.load <= b.meanLoad*(1+settledTolerance) {
		return false
	}
	var candidates []candidate
	for _, placed := range from.movable {
		for _, target := range b.listTargets(placed, leastAssigned) {
			to := b.getAssignment(target)
			isUneven := from.load > b.meanLoad*(1+b.loadTolerance) || to.load < b.meanLoad*(1-b.loadTolerance)
			if gap := from.load - to.load; isUneven && gap >= minLoadGap && placed.load > 0 && b.canMoveForLoad(placed, source, target) {
				candidates = append(candidates, candidate{placed: placed, target: target, gap: gap})
			}
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int {
		return cmp.Compare(right.getGain(right.placed.load), left.getGain(left.placed.load))
	})
	for _, outgoing := range candidates[:min(len(candidates), maxExchangeCount)] {
		placed, target := outgoing.placed, outgoing.target
		if from.count <= b.minCount || b.getAssignment(target).count >= b.maxCount || !b.reducesImbalance(outgoing, placed.load) {
			incoming := b.chooseExchange(outgoing, source)
			if incoming == nil {
				continue
			}
			b.moveForLoad(incoming, target, source)
		}
		b.moveForLoad(placed, source, target)
		return true
	}
	return false
}

func (b *balancer) chooseExchange(outgoing candidate, source *store) (best *placement) {
	bestGain := 0.0
	for _, incoming := range b.getAssignment(outgoing.target).movable {
		shiftedLoad := outgoing.placed.load - incoming.load
		if gain := outgoing.getGain(shiftedLoad); gain > bestGain && b.reducesImbalance(outgoing, shiftedLoad) &&
			b.canMoveForLoad(incoming, outgoing.target, source) {
			best, bestGain = incoming, gain
		}
	}
	return best
}

func (b *balancer) moveForLoad(placed *placement, source, target *store) {
	placed.loadMovedAt = b.now
	b.move(placed, source, target, b.name+" load")
}
