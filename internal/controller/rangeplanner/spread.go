package rangeplanner

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// noDomainLimit is the limit of a range that is exposed wherever it is placed.
const noDomainLimit = math.MaxInt

// canTakeReplica reports whether node can take a replica, now or when it returns before its replicas are replaced.
func (t *Topology) canTakeReplica(node *pb.NodeStatus) bool {
	return !IsLeaving(node) && (node.IsLive || node.SilenceUs < t.getReplacementDelay().Microseconds()) &&
		!slices.ContainsFunc(node.Report.Disks, object.IsMetadataDiskFull)
}

func (t *Topology) countByDomain(isCounted func(*pb.NodeStatus) bool) failuredomain.Counts {
	counts := failuredomain.Counts{}
	for _, node := range t.nodes {
		if isCounted(node) {
			counts[failuredomain.GetName(node.Report)]++
		}
	}
	return counts
}

func getToleratedCount(voterCount int) int { return (voterCount - 1) / 2 }

// getDomainLimit returns the most voters that one domain may hold if the range has voterCount, or noDomainLimit.
func (t *Topology) getDomainLimit(descriptor *pb.RangeDescriptor, voterCount int) int {
	counts := t.targetCounts
	for _, replica := range descriptor.Replicas {
		// A full store keeps its replica.
		if node := t.byStoreID[replica.StoreId]; node.GetIsLive() && !IsLeaving(node) && !t.canTakeReplica(node) {
			counts = maps.Clone(counts)
			counts[failuredomain.GetName(node.Report)]++
		}
	}
	if !counts.CanPlace(voterCount, getToleratedCount(voterCount)) {
		return noDomainLimit
	}
	return getToleratedCount(voterCount)
}

// Exposure says that the loss of a failure domain would cost a range its quorum.
type Exposure struct {
	Description string
	// IsMisplaced means that the nodes allow a placement where it would not.
	IsMisplaced bool
}

// FindExposure returns nil if the range survives the loss of any failure domain.
func (t *Topology) FindExposure(descriptor *pb.RangeDescriptor) *Exposure {
	counts, voterCount := failuredomain.Counts{}, countVoters(descriptor)
	for _, replica := range descriptor.Replicas {
		node := t.byStoreID[replica.StoreId]
		if node == nil || !IsVoter(replica) {
			continue
		}
		domain := failuredomain.GetName(node.Report)
		if counts[domain]++; counts[domain] > max(1, getToleratedCount(voterCount)) {
			return &Exposure{
				Description: fmt.Sprintf("its %d voters have no majority without failure domain %q", voterCount, domain),
				IsMisplaced: t.getDomainLimit(descriptor, voterCount) != noDomainLimit,
			}
		}
	}
	return nil
}

// checkRemainingDomains returns an error if ranges of voterCount voters can survive the loss of a
// domain only with the live node leaving, although enough domains remain.
func (t *Topology) checkRemainingDomains(leaving *pb.NodeStatus, voterCount int) error {
	declaredCounts := t.countByDomain(func(node *pb.NodeStatus) bool {
		return node != leaving && !IsLeaving(node) && node.Report.FailureDomain != ""
	})
	if !isResponsive(leaving) || IsLeaving(leaving) || len(declaredCounts) < failuredomain.MinProtectedCount {
		return nil
	}
	counts := t.countByDomain(func(node *pb.NodeStatus) bool { return node != leaving && isResponsive(node) && t.canTakeReplica(node) })
	if limit := getToleratedCount(voterCount); t.targetCounts.CanPlace(voterCount, limit) && !counts.CanPlace(voterCount, limit) {
		return fmt.Errorf("ranges with %d replicas would not survive the loss of a failure domain; add a metadata node to domain %q first",
			voterCount, failuredomain.GetName(leaving.Report))
	}
	return nil
}

// fixMisplacement moves a voter out of a domain that is over the limit, and reports whether the
// range is misplaced. Unlike balancing, it also uses draining stores.
func (p *pass) fixMisplacement(placed *placement) bool {
	index := slices.IndexFunc(placed.voters, func(voter *store) bool {
		return voter != placed.leader && countInDomain(placed.voters, voter.domain, nil) > max(1, getToleratedCount(len(placed.voters)))
	})
	if index < 0 {
		return false
	}
	domainLimit := p.topology.getDomainLimit(placed.report.Location.Range, len(placed.voters))
	if domainLimit == noDomainLimit {
		return false
	}
	target := p.chooseTarget(placed, placed.voters, domainLimit, false)
	if target != nil && !target.isFull && countInDomain(placed.voters, target.domain, nil) < domainLimit &&
		max(placed.leader.sentWeight, target.receivedWeight)+placed.getWeight() <= repairWeightLimit {
		p.startReplacement(placed, placed.voters[index], target, "failure domains")
	}
	return true
}
