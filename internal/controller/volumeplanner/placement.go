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
	// nodeSampleSize bounds the work for one member.
	nodeSampleSize = 64
)

// computeWeights sets every node's weight and relativeFill.
func (s *state) computeWeights() {
	var totalAvailable, totalFill, nodeCount float64
	for _, n := range s.nodeList {
		available := float64(n.space.availableBytes)
		n.weight, n.relativeFill = available, float64(n.space.storedBytes)/float64(max(n.space.capacityBytes, 1))
		if available > 0 && n.isActive() {
			totalAvailable += available
			totalFill += n.relativeFill
			nodeCount++
		}
	}
	for _, n := range s.nodeList {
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
func (s *state) listWritableNodes(excluded map[*node]bool) []*node {
	return s.listPoolNodes(poolReplicated, excluded)
}

// listPoolNodes is listWritableNodes for a new volume of a pool. It adds nodes with only draining disks as far as a
// reduced volume would otherwise lack a copy.
func (s *state) listPoolNodes(kind poolKind, excluded map[*node]bool) []*node {
	var nodes, draining []*node
	for _, n := range s.nodeList {
		switch {
		case excluded[n], n.condition != conditionOnline, !kind.isArchive() && n.hasOnlyFullDisks():
		case !kind.isArchive() && n.space.diskCount > 0,
			slices.ContainsFunc(n.disks, func(d *disk) bool { return !d.isDraining && s.canOpenMember(kind, d) }):
			if n.weight > 0 || kind.isArchive() {
				nodes = append(nodes, n)
			}
		case slices.ContainsFunc(n.disks, func(d *disk) bool { return s.canOpenMember(kind, d) }):
			draining = append(draining, n)
		}
	}
	return append(nodes, draining[:min(len(draining), max(0, s.redundancy.copyCount-len(nodes)))]...)
}

func filterNodes(nodes []*node, isSelected func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !isSelected(n) })
}

// countConflicts returns how many present members share the failure domain of n, and whether any member is on n.
func countConflicts(n *node, members []*disk) (domainCount int, hasMember bool) {
	for _, d := range members {
		if d != nil && d.node.domainKey == n.domainKey {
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

// chooseSampledNode is chooseNode for those of nodes that isCandidate accepts. In a large cluster it takes the best of a random
// sample, if no node can have a lower rank or fewer members in its domain.
func (s *state) chooseSampledNode(
	nodes []*node, isCandidate func(*node) bool, members []*disk, domainLimit int, getCost func(*node) float64,
) (best *node, bestRank int) {
	if len(nodes) > 2*nodeSampleSize {
		sample := make([]*node, 0, nodeSampleSize)
		for range nodeSampleSize {
			if n := nodes[s.random.IntN(len(nodes))]; isCandidate(n) {
				sample = append(sample, n)
			}
		}
		if best, bestRank = chooseNode(sample, members, domainLimit, getCost); bestRank == 0 && getCost(best) < slowDiskCost {
			if domainCount, _ := countConflicts(best, members); domainCount == 0 {
				return best, bestRank
			}
		}
	}
	return chooseNode(filterNodes(nodes, isCandidate), members, domainLimit, getCost)
}

// getDomainLimit returns the limit that a new volume of a pool can keep on candidates.
func (s *state) getDomainLimit(kind poolKind, candidates []*node) int {
	dataCount, memberCount := s.getShape(kind)
	if kind.getLayout() == poolReduced || !countByDomain(candidates, (*node).isInService).CanPlace(memberCount, memberCount-dataCount) {
		return noDomainLimit
	}
	return memberCount - dataCount
}

// chooseDisk returns the one of a writable node's disks with the least load per available byte.
func (s *state) chooseDisk(kind poolKind, disks []*disk, getLoad func(*disk) int) *disk {
	var best *disk
	bestCost := math.Inf(1)
	for _, d := range disks {
		if !s.canOpenMember(kind, d) {
			continue
		}
		load := (float64(getLoad(d)) + s.random.Float64()) / float64(d.report.AvailableBytes)
		isRefusing := kind == poolReencoding && !d.takesReencodings()
		if cost := load + float64(convertBool(d.isSlow())+2*convertBool(d.isDraining || isRefusing))*slowDiskCost; cost < bestCost {
			best, bestCost = d, cost
		}
	}
	return best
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

// getShape returns the data shards and the least number of members of a new volume of a pool.
func (s *state) getShape(kind poolKind) (dataCount, memberCount int) {
	switch kind.getLayout() {
	case poolCoded, poolReencoding:
		return s.redundancy.dataCount, s.redundancy.dataCount + s.redundancy.parityCount
	case poolReduced:
		return 1, minCopyCount
	default:
		return 1, s.redundancy.copyCount
	}
}
