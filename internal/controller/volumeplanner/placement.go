package volumeplanner

import (
	"math"
	"slices"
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
		if available > 0 {
			totalAvailable += available
			totalFill += n.relativeFill
			nodeCount++
		}
	}
	for _, n := range p.nodeList {
		if n.weight > 0 {
			rounded := math.Round(n.weight/totalAvailable*nodeCount/weightStep) * weightStep
			n.weight = min(max(rounded, weightStep), maxWeight)
		}
		if n.relativeFill > 0 {
			n.relativeFill *= nodeCount / totalFill
		}
	}
}

// listWritableNodes returns the nodes that can take a member, except those in excluded.
func (p *Planner) listWritableNodes(excluded map[*node]bool) []*node {
	var nodes []*node
	for _, n := range p.nodeList {
		if !excluded[n] && slices.ContainsFunc(n.disks, func(d *disk) bool { return d.canTakeMember(p.now) }) && n.weight > 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// countConflicts returns how many of members share the failure domain of n, and whether one is on n.
func countConflicts(n *node, members []*disk) (domainCount int, hasMember bool) {
	for _, d := range members {
		if d != nil && d.node.failureDomain == n.failureDomain {
			domainCount++
			hasMember = hasMember || d.node == n
		}
	}
	return domainCount, hasMember
}

// chooseNode returns the candidate without a member that shares its failure domain with the fewest
// members and, among those, has the lowest cost. It returns nil if every candidate has a member.
func chooseNode(candidates []*node, members []*disk, getCost func(*node) float64) *node {
	var best *node
	bestDomainCount, bestCost := math.MaxInt, 0.0
	for _, n := range candidates {
		domainCount, hasMember := countConflicts(n, members)
		if hasMember || domainCount > bestDomainCount {
			continue
		}
		if cost := getCost(n); domainCount < bestDomainCount || cost < bestCost {
			best, bestDomainCount, bestCost = n, domainCount, cost
		}
	}
	return best
}

// chooseDisk returns the disk of a writable node with the least load per available byte.
func (p *Planner) chooseDisk(n *node, getLoad func(*disk) int) *disk {
	var best *disk
	bestCost := math.Inf(1)
	for _, d := range n.disks {
		if !d.canTakeMember(p.now) {
			continue
		}
		if cost := (float64(getLoad(d)) + p.random.Float64()) / float64(d.report.AvailableBytes); cost < bestCost {
			best, bestCost = d, cost
		}
	}
	return best
}

// chooseMembers places memberCount members on distinct candidates, starting with required if it is
// not nil. The caller guarantees enough candidates.
func (p *Planner) chooseMembers(kind poolKind, memberCount int, candidates []*node, required *node) []*disk {
	// With plenty of nodes, a jitter above 1 varies the peers of a node, which spreads its repair.
	jitter := 1.0
	if len(candidates) >= 4*memberCount {
		jitter = 1.5
	}
	getCost := func(n *node) float64 {
		return (float64(len(n.poolVolumes[kind])) + jitter*p.random.Float64()) / n.weight
	}
	members := make([]*disk, 0, memberCount)
	for n := required; len(members) < memberCount; n = nil {
		if n == nil {
			n = chooseNode(candidates, members, getCost)
		}
		members = append(members, p.chooseDisk(n, func(d *disk) int { return d.poolMemberCount[kind] }))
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

// chooseRepairTarget returns a disk that can take over a slot of v, or nil.
func (p *Planner) chooseRepairTarget(v *volume, slot int) *disk {
	others := v.getOtherMembers(slot)
	if d := v.partialTarget; d != nil && d.canTakeMember(p.now) {
		if _, hasMember := countConflicts(d.node, others); !hasMember {
			return d
		}
	}
	candidates := p.listWritableNodes(nil)
	if current := v.disks[slot]; current != nil && current.condition == conditionOnline {
		candidates = slices.DeleteFunc(candidates, func(n *node) bool { return n == current.node })
	}
	n := chooseNode(candidates, others, func(n *node) float64 {
		load := float64(n.taskLoad+n.waiting.length*copyTaskLoad) / float64(n.getTaskCapacity())
		return (load + 0.5 + p.random.Float64()) * (0.25 + n.relativeFill) / n.weight
	})
	if n == nil {
		return nil
	}
	return p.chooseDisk(n, func(*disk) int { return 0 })
}
