package rangeplanner

import (
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	// A store is offered no leadership for refusalUnit times the square of its refusal count: a few
	// refusals cost almost nothing, and about 80 without a success reach maxRefusalDelay.
	refusalUnit     = 10 * time.Millisecond
	maxRefusalDelay = time.Minute
	maxRefusalCount = 128
)

// refusalHistory counts the transfers that failed because their target had not applied the log.
// Reports do not show that: they compare log positions, and a store's backlog spans all its ranges.
type refusalHistory struct {
	count  int
	lastAt time.Duration
}

func (h refusalHistory) isSuspended(now time.Duration) bool {
	return h.count > 0 && now < h.lastAt+min(maxRefusalDelay, refusalUnit*time.Duration(h.count*h.count))
}

// recordTransfer updates the history of the target storeID. A success halves its count.
func (p *Planner) recordTransfer(storeID uint64, err error, now time.Duration) {
	switch known := p.refusals[storeID]; {
	case errors.Is(err, object.ServiceUnavailable):
		p.refusals[storeID] = refusalHistory{count: min(known.count+1, maxRefusalCount), lastAt: now}
	case err == nil:
		p.refusals[storeID] = refusalHistory{count: known.count / 2, lastAt: known.lastAt}
	}
}

// transferFullLeader reports whether the range's leader refuses writes for lack of space, and another
// voter can take over. It starts the transfer if the limits allow. The system range refuses no writes, so its
// leadership moves only to let the replica follow.
func (p *pass) transferFullLeader(placed *placement) bool {
	canTakeReplica := func(target *store) bool { return p.canMoveReplica(placed, placed.leader, target) }
	canTakeLeadership := func(replica *pb.ReplicaDescriptor) bool {
		return p.topology.canLead(placed.report, replica) && p.byStoreID[replica.StoreId].acceptsLeadership
	}
	replicas := placed.report.Location.Range.Replicas
	if !placed.leader.isFull || placed.isSystemRange() && !slices.ContainsFunc(p.stores, canTakeReplica) {
		return false
	}
	if slices.ContainsFunc(replicas, canTakeLeadership) {
		return p.evacuateLeader(placed, replicas, "full disk")
	}
	return !placed.isSystemRange() && slownode.GetReportedCondition(placed.leader.node).BlocksNewData() && p.transferToDrainingStore(placed)
}

// transferToDrainingStore reports whether a draining store can lead. It starts the transfer if the limits allow.
func (p *pass) transferToDrainingStore(placed *placement) bool {
	var target *store
	for _, replica := range placed.report.Location.Range.Replicas {
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER {
			return false
		}
		if canLeadWhileDraining(p.topology.byStoreID[replica.StoreId], placed.leader.node) && isCurrentVoter(placed.report, replica) &&
			!p.refusals[replica.StoreId].isSuspended(p.now) {
			target = p.byStoreID[replica.StoreId]
		}
	}
	if target != nil && max(placed.leader.transferCount, target.transferCount) < maxTransfersPerStore {
		p.startTransfer(placed, target, "full disk")
	}
	return target != nil
}

// moveLeadersFromThrottledStore leaves the replicas, since a quorum does not wait for its slowest voter.
func (p *pass) moveLeadersFromThrottledStore(source *store) {
	for _, placed := range source.leaders.movable {
		var candidates []*pb.ReplicaDescriptor
		for _, voter := range placed.voters {
			if voter.canBalanceLeaders() {
				candidates = append(candidates, voter.getDescriptor())
			}
		}
		if p.canStartChange(placed) {
			p.evacuateLeader(placed, candidates, "stolen processor time")
		}
	}
}

func (s *store) canBalanceLeaders() bool {
	return s.isStable && s.acceptsLeadership && !s.isThrottled && !isPartiallyIsolated(s.node)
}
