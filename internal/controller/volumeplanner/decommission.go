package volumeplanner

import (
	"slices"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/object"
)

// CheckDecommission returns why the other live nodes cannot take over the members of the storage node
// at address, or nil. The planner moves the members of every node in the state DECOMMISSIONING whatever
// this returns, and never below full redundancy.
func (p *Planner) CheckDecommission(address string) error {
	var check *decommissionCheck
	var disks []*disk
	err := p.checkNode(address, func(n *node) error {
		check, disks = p.newDecommissionCheck(n), slices.Clone(n.disks)
		return nil
	})
	if check == nil {
		return err
	}
	requiredCount := baseCopyCount
	placementErr := p.checkEachDisk(disks, func(d *disk) error {
		for _, v := range d.volumes {
			if !check.isRetired(v) {
				requiredCount = max(requiredCount, len(v.disks))
			}
		}
		return check.checkPlacement(d)
	})
	switch {
	case check.remainingCount < requiredCount:
		return object.NewError(object.Conflict, "the volumes of %s need %d storage nodes, and %d would remain; dead nodes do not count",
			address, requiredCount, check.remainingCount)
	case check.availableBytes < check.requiredBytes:
		return object.NewError(object.Conflict,
			"%d bytes would have to move, and the live storage nodes other than %s have space for %d",
			check.requiredBytes, address, check.availableBytes)
	default:
		return placementErr
	}
}

// decommissionCheck describes the nodes that would remain.
type decommissionCheck struct {
	*state
	// remainingCount counts those of the inServiceCount nodes that are live.
	inServiceCount, remainingCount int
	requiredBytes, availableBytes  int64
	// spaciousCounts counts the remaining nodes with free space.
	spaciousCounts failuredomain.Counts
	// isProtected means that the leaving node is live, and that enough domains remain to survive the loss of one.
	isProtected bool
}

func (s *state) newDecommissionCheck(leaving *node) *decommissionCheck {
	isRemaining := func(n *node) bool {
		return n != leaving && n.isInService() && slices.ContainsFunc(n.disks, (*disk).isReachable)
	}
	remaining := filterNodes(s.nodeList, isRemaining)
	declaredCounts := countByDomain(s.nodeList, func(n *node) bool { return n != leaving && n.isInService() && n.hasDeclaredDomain() })
	check := &decommissionCheck{
		state: s, remainingCount: len(remaining), spaciousCounts: countByDomain(remaining, (*node).hasSpace),
		inServiceCount: s.space.inServiceNodeCount - convertBool(leaving.isInService()),
		isProtected:    leaving.condition == conditionOnline && len(declaredCounts) >= failuredomain.MinProtectedCount,
	}
	// Dead nodes and other decommissions compete for the same space.
	for _, n := range s.nodeList {
		for _, d := range n.disks {
			if isRemaining(n) && d.isReachable() && !d.isDraining {
				check.availableBytes += d.getUsableBytes()
			} else if len(d.volumes) > 0 {
				check.requiredBytes += d.report.GetStoredBytes() + d.report.GetArchiveBytes()
			}
		}
	}
	return check
}

// isRetired reports whether the decommission would retire v instead of moving it.
func (c *decommissionCheck) isRetired(v *volume) bool {
	return c.mayRetireWhenEmpty(v) && v.isTooWide(c.inServiceCount)
}

// checkPlacement returns an error unless every volume of d fits on the remaining nodes. With isProtected, a volume that can
// survive the loss of a domain must still be able to.
func (c *decommissionCheck) checkPlacement(d *disk) error {
	for _, v := range d.volumes {
		if c.isRetired(v) {
			continue
		}
		counts := addHolders(c.spaciousCounts, v, func(held *disk) bool {
			return held != d && held.isReachable() && !held.node.hasSpace()
		})
		if !counts.CanPlace(len(v.disks), noDomainLimit) {
			return object.NewError(object.Conflict,
				"no live storage node with free space can take over volume %d from %s", v.id, d.node.address)
		}
		if c.isProtected && c.canSpread(v) && !counts.CanPlace(len(v.disks), v.getDomainLimit()) {
			return object.NewError(object.Conflict,
				"without %s, volume %d would not survive the loss of a failure domain; add a storage node to domain %q first",
				d.node.address, v.id, d.node.failureDomain)
		}
	}
	return nil
}
