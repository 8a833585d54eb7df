package volumeplanner

import "slices"

// getOtherMembers returns the disks of v with slot vacated.
func (v *volume) getOtherMembers(slot int) []*disk {
	others := slices.Clone(v.disks)
	others[slot] = nil
	return others
}

// chooseRepairTarget returns a disk that can take over a slot of v, or nil. A repair takes any node. A
// move, whose source is intact, waits for a node that stays and that keeps v within its domain limit.
// Disks that have failed as its target come last, the latest of them at the very end.
func (s *scheduler) chooseRepairTarget(v *volume, slot int, isMove bool) *disk {
	failed := s.failedTargets[v]
	for start := range len(failed) + 1 {
		isExcluded := func(d *disk) bool { return d == v.disks[slot] || slices.Contains(failed[start:], d) }
		if target := s.chooseTargetOutside(v, slot, isMove, isExcluded); target != nil {
			return target
		}
	}
	return nil
}

// chooseTargetOutside is chooseRepairTarget without the disks that isExcluded selects.
func (s *scheduler) chooseTargetOutside(v *volume, slot int, isMove bool, isExcluded func(*disk) bool) *disk {
	others, domainLimit := v.getOtherMembers(slot), noDomainLimit
	if s.canSpread(v) {
		domainLimit = v.getDomainLimit()
	}
	isAllowed := func(d *disk) bool { return d.canTakeMember(s.now) && !isExcluded(d) }
	isCandidate := func(n *node) bool {
		isLeft := isMove && n == v.disks[slot].node && !v.disks[slot].isDraining
		return !isLeft && n.weight > 0 && slices.ContainsFunc(n.disks, isAllowed)
	}
	n, rank := s.chooseSampledNode(s.nodeList, isCandidate, others, domainLimit, func(n *node) float64 {
		load := float64(n.taskLoads.sumFrom(priorityNone)+n.waiting.length*copyTaskLoad) / float64(n.getTaskCapacity())
		hasFailed := slices.ContainsFunc(s.failedTargets[v], func(d *disk) bool { return d.node == n })
		return (load+0.5+s.random.Float64())*(0.25+n.relativeFill)/n.weight + float64(convertBool(hasFailed || !s.hasFastDisk(n)))*slowDiskCost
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
	// A disk writes one rebuild at a time, so the node's rate depends on how many of its disks have one.
	allowed := slices.DeleteFunc(slices.Clone(n.disks), func(d *disk) bool { return !isAllowed(d) })
	return s.chooseDisk(poolReplicated, allowed, func(d *disk) int { return d.rebuildCount })
}
