package volumeplanner

import (
	"cmp"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxWeight caps a node's share of new members, so that an empty node is not flooded.
	maxWeight = 2
	// weightStep rounds weights, so that nodes with nearly equal free space count as equal.
	weightStep = 1.0 / 8
)

// computeWeights sets every node's weight and relativeFill.
func (p *Planner) computeWeights() {
	var totalAvailable, totalFill, nodeCount float64
	for _, n := range p.nodeList {
		var available, stored, capacity float64
		for _, d := range n.disks {
			if d.canTakeMember(p.now) {
				available += float64(d.report.AvailableBytes)
				stored += float64(d.report.StoredBytes)
				capacity += float64(d.report.CapacityBytes)
			}
		}
		n.weight, n.relativeFill = available, stored/max(capacity, 1)
		if available > 0 && n.isActive() {
			totalAvailable += available
			totalFill += n.relativeFill
			nodeCount++
		}
	}
	for _, n := range p.nodeList {
		if n.weight > 0 {
			rounded := math.Round(n.weight/max(totalAvailable, 1)*nodeCount/weightStep) * weightStep
			n.weight = min(max(rounded, weightStep), maxWeight)
		}
		if totalFill > 0 {
			n.relativeFill *= nodeCount / totalFill
		}
	}
}

func (n *node) isActive() bool { return n.state == pb.NodeState_NODE_STATE_ACTIVE }

// listWritableNodes returns the nodes that can take a member, active or not, except those in excluded.
func (p *Planner) listWritableNodes(excluded map[*node]bool) []*node {
	return p.listPoolNodes(poolReplicated, excluded)
}

// listPoolNodes is listWritableNodes for a new volume of a pool. It adds nodes with only draining disks as far as a
// reduced volume would otherwise lack a copy.
func (p *Planner) listPoolNodes(kind poolKind, excluded map[*node]bool) []*node {
	var nodes, draining []*node
	for _, n := range p.nodeList {
		switch {
		case excluded[n]:
		case slices.ContainsFunc(n.disks, func(d *disk) bool { return !d.isDraining && p.canOpenMember(kind, d) }):
			if n.weight > 0 || kind.isArchive() {
				nodes = append(nodes, n)
			}
		case slices.ContainsFunc(n.disks, func(d *disk) bool { return p.canOpenMember(kind, d) }):
			draining = append(draining, n)
		}
	}
	return append(nodes, draining[:min(len(draining), max(0, p.redundancy.copyCount-len(nodes)))]...)
}

func filterNodes(nodes []*node, isSelected func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !isSelected(n) })
}

// countConflicts returns how many present members share the failure domain of n, and whether any member is on n.
func countConflicts(n *node, members []*disk) (domainCount int, hasMember bool) {
	for _, d := range members {
		if d != nil && d.node.failureDomain == n.failureDomain {
			domainCount += convertBool(d.isPresent())
			hasMember = hasMember || d.node == n
		}
	}
	return domainCount, hasMember
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// noDomainLimit is the limit of a volume that is exposed wherever it is placed.
const noDomainLimit = math.MaxInt

// getPlacementRank orders the nodes for one member, lowest first: a decommissioning node is the last
// resort, and a draining one is preferred only to a domain that is at domainLimit.
func getPlacementRank(n *node, domainCount, domainLimit int) int {
	return convertBool(n.isEvacuating())<<2 | convertBool(domainCount >= domainLimit)<<1 | convertBool(!n.isActive())
}

// chooseNode returns the candidate without a member that has the lowest rank, then the fewest members
// in its failure domain, then the lowest cost. It returns nil if every candidate has a member.
func chooseNode(candidates []*node, members []*disk, domainLimit int, getCost func(*node) float64) (best *node, bestRank int) {
	bestRank, bestDomainCount, bestCost := math.MaxInt, 0, 0.0
	for _, n := range candidates {
		domainCount, hasMember := countConflicts(n, members)
		rank := getPlacementRank(n, domainCount, domainLimit)
		order := cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(domainCount, bestDomainCount))
		if hasMember || order > 0 {
			continue
		}
		if cost := getCost(n); order < 0 || cost < bestCost {
			best, bestRank, bestDomainCount, bestCost = n, rank, domainCount, cost
		}
	}
	return best, bestRank
}

// getDomainLimit returns the limit that a new volume of a pool can keep on candidates.
func (p *Planner) getDomainLimit(kind poolKind, candidates []*node) int {
	dataCount, memberCount := p.getShape(kind)
	if kind.getLayout() == poolReduced || !countByDomain(candidates, (*node).isInService).CanPlace(memberCount, memberCount-dataCount) {
		return noDomainLimit
	}
	return memberCount - dataCount
}

// chooseDisk returns the one of a writable node's disks with the least load per available byte.
func (p *Planner) chooseDisk(kind poolKind, disks []*disk, getLoad func(*disk) int) *disk {
	var best *disk
	bestCost := math.Inf(1)
	for _, d := range disks {
		if !p.canOpenMember(kind, d) {
			continue
		}
		load := (float64(getLoad(d)) + p.random.Float64()) / float64(d.report.AvailableBytes)
		if cost := load + float64(convertBool(d.isSlow())+2*convertBool(d.isDraining))*slowDiskCost; cost < bestCost {
			best, bestCost = d, cost
		}
	}
	return best
}

// chooseMembers places a volume of a pool on distinct candidates, starting with required if it is
// not nil. The caller guarantees enough candidates.
func (p *Planner) chooseMembers(kind poolKind, candidates []*node, required *node) []*disk {
	_, memberCount := p.getShape(kind)
	if kind.getLayout() == poolReduced {
		memberCount = min(len(candidates), p.redundancy.copyCount)
	}
	// With plenty of nodes, a jitter above 1 varies the peers of a node, which spreads its repair.
	jitter := 1.0
	if len(candidates) >= 4*memberCount {
		jitter = 1.5
	}
	getCost := func(n *node) float64 {
		return (float64(len(n.poolVolumes[kind])) + jitter*p.random.Float64()) / max(n.weight, weightStep)
	}
	members, domainLimit := make([]*disk, 0, memberCount), p.getDomainLimit(kind, candidates)
	for n := required; len(members) < memberCount; n = nil {
		if n == nil {
			n, _ = chooseNode(candidates, members, domainLimit, getCost)
		}
		members = append(members, p.chooseDisk(kind, n.disks, func(d *disk) int { return d.poolMemberCount[kind] }))
	}
	// Slot 0 is the volume's home: the gateway of that node always writes to it.
	home := 0
	for slot, d := range members {
		if d.node.countHomeVolumes(kind) < members[home].node.countHomeVolumes(kind) {
			home = slot
		}
	}
	members[0], members[home] = members[home], members[0]
	return members
}

func (n *node) countHomeVolumes(kind poolKind) (homeCount int) {
	for _, open := range n.poolVolumes[kind] {
		if open.disks[0].node == n {
			homeCount++
		}
	}
	return homeCount
}

// getOtherMembers returns the disks of v with slot vacated.
func (v *volume) getOtherMembers(slot int) []*disk {
	others := slices.Clone(v.disks)
	others[slot] = nil
	return others
}

// chooseRepairTarget returns a disk that can take over a slot of v, or nil. A repair takes any node. A
// move, whose source is intact, waits for a node that stays and that keeps v within its domain limit.
// Disks that have failed as its target come last, the latest of them at the very end.
func (p *Planner) chooseRepairTarget(v *volume, slot int, isMove bool) *disk {
	failed := p.failedTargets[v]
	for start := range len(failed) + 1 {
		isExcluded := func(d *disk) bool { return d == v.disks[slot] || slices.Contains(failed[start:], d) }
		if target := p.chooseTargetOutside(v, slot, isMove, isExcluded); target != nil {
			return target
		}
	}
	return nil
}

// chooseTargetOutside is chooseRepairTarget without the disks that isExcluded selects.
func (p *Planner) chooseTargetOutside(v *volume, slot int, isMove bool, isExcluded func(*disk) bool) *disk {
	others, domainLimit := v.getOtherMembers(slot), noDomainLimit
	if p.canSpread(v) {
		domainLimit = v.getDomainLimit()
	}
	isAllowed := func(d *disk) bool { return d.canTakeMember(p.now) && !isExcluded(d) }
	candidates := filterNodes(p.listWritableNodes(nil), func(n *node) bool {
		isLeft := isMove && n == v.disks[slot].node && !v.disks[slot].isDraining
		return !isLeft && slices.ContainsFunc(n.disks, isAllowed)
	})
	n, rank := chooseNode(candidates, others, domainLimit, func(n *node) float64 {
		load := float64(n.taskLoad+n.waiting.length*copyTaskLoad) / float64(n.getTaskCapacity())
		hasFailed := slices.ContainsFunc(p.failedTargets[v], func(d *disk) bool { return d.node == n })
		return (load+0.5+p.random.Float64())*(0.25+n.relativeFill)/n.weight + float64(convertBool(hasFailed || !p.hasFastDisk(n)))*slowDiskCost
	})
	if n == nil {
		return nil
	}
	if domainCount, _ := countConflicts(n, others); isMove && (n.isEvacuating() || domainCount >= domainLimit) {
		return nil
	}
	if d := v.partialTarget; d != nil && isAllowed(d) {
		domainCount, hasMember := countConflicts(d.node, others)
		if !hasMember && getPlacementRank(d.node, domainCount, domainLimit) <= rank {
			return d
		}
	}
	return p.chooseDisk(poolReplicated, slices.DeleteFunc(slices.Clone(n.disks), func(d *disk) bool { return !isAllowed(d) }), func(*disk) int { return 0 })
}

// hasBetterPlacement reports whether one of members could be on a candidate of lower rank. It is false
// for what chooseMembers has placed on the same candidates.
func hasBetterPlacement(members []*disk, candidates []*node, domainLimit int) bool {
	for index, d := range members {
		domainCount, _ := countConflicts(d.node, members)
		currentRank := getPlacementRank(d.node, domainCount-1, domainLimit)
		if currentRank == 0 {
			continue
		}
		others := slices.Delete(slices.Clone(members), index, index+1)
		if _, rank := chooseNode(candidates, others, domainLimit, func(*node) float64 { return 0 }); rank < currentRank {
			return true
		}
	}
	return false
}
