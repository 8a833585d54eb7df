package volumeplanner

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// domainTotals describes the failure domains. Package failuredomain defines when a volume is exposed or misplaced.
type domainTotals struct {
	// eligibleCounts counts the nodes with isEligible.
	eligibleCounts failuredomain.Counts
	// declaredDomainCount counts the domains that the nodes with isInService declare.
	declaredDomainCount int
}

// isInService reports whether n is registered and not being removed. It may be offline.
func (n *node) isInService() bool { return n.isRegistered && !n.isEvacuating() }

// hasSpace is true for a node that has not reported in this term.
func (n *node) hasSpace() bool { return !n.space.lacksSpace }

// isPresent reports whether a member on d is there, or is expected to return. d may be nil.
func (d *disk) isPresent() bool {
	return d != nil && d.condition != conditionLost && d.condition != conditionOverdue
}

func countByDomain(nodes []*node, isCounted func(*node) bool) failuredomain.Counts {
	counts := failuredomain.Counts{}
	for _, n := range nodes {
		if isCounted(n) {
			counts[n.failureDomain]++
		}
	}
	return counts
}

// observeDomains has the exposed volumes evaluated again if the set of eligible nodes has changed. A node
// stays eligible while it is offline within the repair delay, so that a restart changes no verdict.
func (s *state) observeDomains() {
	isChanged := false
	for _, n := range s.nodeList {
		isEligible := n.isInService() && n.condition != conditionOverdue && n.hasSpace()
		isChanged, n.isEligible = isChanged || isEligible != n.isEligible, isEligible
	}
	counts := countByDomain(s.nodeList, func(n *node) bool { return n.isEligible })
	isChanged, s.eligibleCounts = isChanged || !maps.Equal(counts, s.eligibleCounts), counts
	s.declaredDomainCount = len(countByDomain(s.nodeList, func(n *node) bool { return n.isInService() && n.hasDeclaredDomain() }))
	if !isChanged {
		return
	}
	if s.exposedCount > 0 {
		s.requestPass(passDomains)
	}
	s.requestPass(passRetry)
}

func (n *node) hasDeclaredDomain() bool { return n.failureDomain != n.address }

// getDomainLimit returns the number of members that v can lose.
func (v *volume) getDomainLimit() int { return len(v.disks) - int(v.dataCount) }

// getExcessSlots returns the slots in the domains that hold more members than v can lose.
func (v *volume) getExcessSlots() slotset.Set {
	return v.selectSlots(func(d *disk) bool {
		if !d.isPresent() {
			return false
		}
		domainCount, _ := countConflicts(d.node, v.disks)
		return domainCount > v.getDomainLimit()
	})
}

// canSpread reports whether the eligible nodes and the present holders allow a placement of v that is not exposed.
func (s *state) canSpread(v *volume) bool {
	return addHolders(s.eligibleCounts, v, func(d *disk) bool { return !d.node.isEligible }).CanPlace(len(v.disks), v.getDomainLimit())
}

// describeExposedCodes returns the requirements of each stored erasure code that the eligible nodes cannot spread.
func (s *state) describeExposedCodes() (causes []string) {
	for _, volumeCounts := range []map[volumeCode]int{s.risks.codeCounts, s.risks.archiveCodeCounts} {
		for code, volumeCount := range volumeCounts {
			memberCount, limit := int(code.dataCount)+int(code.parityCount), int(code.parityCount)
			if volumeCount > 0 && code.dataCount > 1 && limit > 0 && !s.eligibleCounts.CanPlace(memberCount, limit) {
				causes = append(causes, fmt.Sprintf(
					"the stored code %d+%d needs %d storage nodes with free space in at least %d failure domains, counting at most %d in each; %d count now",
					code.dataCount, limit, memberCount, (memberCount+limit-1)/limit, limit, s.eligibleCounts.CountPlaceable(memberCount, limit)))
			}
		}
	}
	slices.Sort(causes)
	return slices.Compact(causes)
}

// addHolders returns counts plus the nodes of the members of v that stay and that isAdded selects. It does not modify counts.
func addHolders(counts failuredomain.Counts, v *volume, isAdded func(*disk) bool) failuredomain.Counts {
	slots := v.selectSlots(func(d *disk) bool { return d.isPresent() && !d.node.isEvacuating() && isAdded(d) })
	if slots != 0 {
		counts = maps.Clone(counts)
	}
	for slot := range slots.ListSlots() {
		counts[v.disks[slot].node.failureDomain]++
	}
	return counts
}

// evaluatePlacement requires v.isDegraded to be current.
func (s *state) evaluatePlacement(v *volume) {
	setCountedFlag(&v.hasLowParity, &s.weakCount, len(v.disks) > 0 && v.getDomainLimit() < systemstate.MinParityCount)
	setCountedFlag(&v.dependsOnOneDomain, &s.exposedCount, v.getExcessSlots() != 0)
	setCountedFlag(&v.isMisplaced, &s.misplacedCount, v.dependsOnOneDomain && !v.isDegraded && s.canSpread(v))
}

// chooseExcessSlot returns the slot that a misplaced volume gives up next: the one on the fullest node.
func (v *volume) chooseExcessSlot() int {
	chosen := -1
	for slot := range v.getExcessSlots().ListSlots() {
		if chosen < 0 || v.disks[slot].node.relativeFill > v.disks[chosen].node.relativeFill {
			chosen = slot
		}
	}
	return chosen
}
