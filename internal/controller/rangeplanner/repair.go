package rangeplanner

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// unregisteredGrace is the least time that a store gets to register before it counts as dead.
const unregisteredGrace = 10 * time.Second

// condition ranks a voter. From conditionLeaving on, it is to be replaced.
type condition int

const (
	conditionCurrent condition = iota
	conditionLagging
	conditionSilent
	conditionLeaving
	conditionDead
	conditionLost
)

func (p *pass) getCondition(report *pb.RangeReport, replica *pb.ReplicaDescriptor) condition {
	node, delay := p.topology.byStoreID[replica.StoreId], p.topology.getReplacementDelay()
	switch {
	case node == nil && p.topology.isLost(replica):
		return conditionLost
	case node == nil && p.now-p.startedAt >= max(delay, unregisteredGrace):
		return conditionDead
	case node != nil && !node.IsLive && (node.SilenceUs >= delay.Microseconds() || IsLeaving(node)):
		return conditionDead
	case p.histories[report.Location.Range.RangeId].hasFailedFor(replica.StoreId, delay):
		return conditionDead
	case IsLeaving(node):
		return conditionLeaving
	case !isResponsive(node):
		return conditionSilent
	case slices.Contains(report.LaggingStoreIds, replica.StoreId):
		return conditionLagging
	default:
		return conditionCurrent
	}
}

// planRepairs starts the changes that redundancy, drains and decommissions require, most endangered
// range first, and lists the ranges that need none as movable.
func (p *pass) planRepairs() {
	type repair struct {
		placed       *placement
		currentCount int
	}
	var repairs []repair
	for index := range p.placements {
		placed := &p.placements[index]
		if !p.canStartChange(placed) {
			continue
		}
		// After failures the transfer and the repair alternate, so that neither blocks the other.
		if placed.failureCount%2 == 0 && p.transferFullLeader(placed) {
			continue
		}
		replicas := placed.report.Location.Range.Replicas
		currentCount, worst, isChanging := 0, conditionCurrent, false
		for _, replica := range replicas {
			condition := p.getCondition(placed.report, replica)
			worst, isChanging = max(worst, condition), isChanging || replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER
			if IsVoter(replica) && (condition == conditionCurrent || condition == conditionLeaving) {
				currentCount++
			}
		}
		switch {
		case worst >= conditionLeaving || isChanging || !isEligible(placed.leader.node) ||
			len(replicas) != p.topology.getRequiredCount(len(replicas), p.topology.memberCount):
			repairs = append(repairs, repair{placed, currentCount})
		case worst == conditionCurrent && !p.fixMisplacement(placed):
			p.listAsMovable(placed)
		}
	}
	slices.SortStableFunc(repairs, func(left, right repair) int { return cmp.Compare(left.currentCount, right.currentCount) })
	for _, repair := range repairs {
		if p.canStartChange(repair.placed) {
			p.repairRange(repair.placed)
		}
	}
	for index := range p.placements {
		if placed := &p.placements[index]; placed.failureCount > 0 && p.canStartChange(placed) {
			p.transferFullLeader(placed)
		}
	}
}

func (p *pass) repairRange(placed *placement) {
	if !isEligible(placed.leader.node) && p.evacuateLeader(placed, placed.report.Location.Range.Replicas, "drain") {
		return
	}
	weight := placed.getWeight()
	if placed.leader.sentWeight+weight > repairWeightLimit || !p.topology.AssessRange(placed.report).HasQuorum {
		return
	}
	voters, reason := p.chooseVoters(placed)
	if reason == "" {
		return
	}
	if findReplica(voters, placed.leader.node.Report.StoreId) == nil && p.evacuateLeader(placed, voters, reason) {
		return
	}
	for _, voter := range voters {
		if target := p.byStoreID[voter.StoreId]; target != nil && !slices.Contains(placed.voters, target) &&
			target.receivedWeight+weight > repairWeightLimit {
			return
		}
	}
	p.startMove(placed, voters, reason)
}

// evacuateLeader reports whether one of candidates can lead. It starts the transfer if the limits allow.
func (p *pass) evacuateLeader(placed *placement, candidates []*pb.ReplicaDescriptor, reason string) bool {
	var best *store
	getRank := func(target *store) []int { return []int{convertBool(!target.acceptsLeadership), target.leaders.count} }
	for _, replica := range placed.report.Location.Range.Replicas {
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER {
			return false
		}
		if findReplica(candidates, replica.StoreId) != nil && p.topology.canLead(placed.report, replica) {
			if target := p.byStoreID[replica.StoreId]; best == nil || slices.Compare(getRank(target), getRank(best)) < 0 {
				best = target
			}
		}
	}
	if best != nil && max(placed.leader.transferCount, best.transferCount) < maxTransfersPerStore {
		p.startTransfer(placed, best, reason)
	}
	return best != nil
}

// chooseVoters returns the voters that the range should have. reason is empty if it has them, or
// if nothing better is possible now.
func (p *pass) chooseVoters(placed *placement) (voters []*pb.ReplicaDescriptor, reason string) {
	replicas := placed.report.Location.Range.Replicas
	getCondition := func(replica *pb.ReplicaDescriptor) condition { return p.getCondition(placed.report, replica) }
	for _, replica := range replicas {
		if IsVoter(replica) {
			voters = append(voters, replica)
		}
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER {
			reason = "interrupted change"
		}
	}
	slices.SortStableFunc(voters, func(left, right *pb.ReplicaDescriptor) int {
		return cmp.Compare(getCondition(left), getCondition(right))
	})
	requiredCount := p.topology.getRequiredCount(len(voters), p.topology.memberCount)
	if len(voters) > requiredCount {
		// Fewer voters must not mean fewer current ones than are required.
		if getCondition(voters[requiredCount-1]) != conditionCurrent {
			return voters, reason
		}
		for len(voters) > requiredCount {
			voters = p.removeSurplusVoter(placed, voters)
		}
		return voters, "surplus replicas"
	}

	var kept []*store
	domainLimit := p.topology.getDomainLimit(placed.report.Location.Range, requiredCount)
	for _, voter := range voters {
		if known := p.byStoreID[voter.StoreId]; known != nil && getCondition(voter) < conditionLeaving {
			kept = append(kept, known)
		}
	}
	for index, voter := range slices.Backward(voters) {
		condition := getCondition(voter)
		if condition < conditionLeaving {
			break
		}
		target := p.chooseTarget(placed, kept, domainLimit, condition != conditionLeaving)
		// A replica that is intact waits for a store that keeps the range within its domain limit.
		if target == nil || condition == conditionLeaving && countInDomain(kept, target.domain, nil) >= domainLimit {
			continue
		}
		voters[index], kept = target.getDescriptor(), append(kept, target)
		reason = [...]string{conditionLeaving: "decommission", conditionDead: "dead store", conditionLost: "lost store"}[condition]
	}
	if reason != "" && reason != "interrupted change" {
		return voters, reason
	}

	// A silent voter of the grown range would have no replacement, so CheckDecommission would refuse its node.
	if requiredCount == largeReplicaCount && p.topology.settings.GetReplicaCount() == 0 && p.topology.responsiveCount < requiredCount {
		return voters, reason
	}

	// An even number of voters tolerates no more failures than one less, so growth is all or nothing.
	grown := voters
	for len(grown) < requiredCount {
		target := p.chooseTarget(placed, kept, domainLimit, false)
		if target == nil {
			return voters, reason
		}
		grown, kept = append(grown, target.getDescriptor()), append(kept, target)
	}
	if len(grown) > len(voters) {
		reason = "missing replicas"
	}
	return grown, reason
}

// removeSurplusVoter drops the voter in the worst condition, in the most used failure domain, on the fullest store.
func (p *pass) removeSurplusVoter(placed *placement, voters []*pb.ReplicaDescriptor) []*pb.ReplicaDescriptor {
	var stores []*store
	for _, voter := range voters {
		stores = append(stores, cmp.Or(p.byStoreID[voter.StoreId], &store{}))
	}
	getRank := func(index int) []int {
		return []int{int(p.getCondition(placed.report, voters[index])), countInDomain(stores, stores[index].domain, nil), stores[index].replicas.count}
	}
	worstIndex := 0
	for index := range voters {
		if slices.Compare(getRank(index), getRank(worstIndex)) > 0 {
			worstIndex = index
		}
	}
	return slices.Delete(voters, worstIndex, worstIndex+1)
}

// chooseTarget returns the best store to join kept, or nil. A store that has failed or cannot vote is the last resort, then a
// full one, one in a domain at domainLimit, and a slow one. A draining store is used only to keep the limit, or for a replica that is gone.
func (p *pass) chooseTarget(placed *placement, kept []*store, domainLimit int, isReplicaGone bool) *store {
	var best *store
	var bestRank [9]int
	weight := placed.getWeight()
	for _, candidate := range p.stores {
		node := candidate.node
		isDraining := node.State == pb.NodeState_NODE_STATE_DRAINING
		domainCount := countInDomain(kept, candidate.domain, nil)
		allowsDraining := isReplicaGone || domainLimit != noDomainLimit && domainCount < domainLimit
		if !isResponsive(node) || IsLeaving(node) || isDraining && !allowsDraining || slices.Contains(kept, candidate) {
			continue
		}
		// A voter that is being replaced may send heartbeats.
		if slices.Contains(placed.voters, candidate) || !candidate.hasSpaceFor(placed) {
			continue
		}
		hasNoLearner := findReplica(placed.report.Location.Range.Replicas, node.Report.StoreId) == nil
		rank := [9]int{
			convertBool(candidate.hasFailed || node.Report.BootBlockReason != pb.BootBlockReason_BOOT_BLOCK_REASON_NONE), convertBool(candidate.isFull),
			convertBool(domainCount >= domainLimit), convertBool(isSlow(node)), convertBool(isDraining), domainCount,
			convertBool(hasNoLearner), convertBool(candidate.receivedWeight+weight > repairWeightLimit), candidate.replicas.count,
		}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = candidate, rank
		}
	}
	return best
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
