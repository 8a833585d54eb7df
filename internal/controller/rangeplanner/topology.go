package rangeplanner

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	defaultReplicaCount = 3
	largeReplicaCount   = 5
	// largeClusterSize is the number of metadata nodes from which ranges get largeReplicaCount replicas.
	largeClusterSize = 7
	// maxReplacementDelay is the longest silence before a node's replicas are replaced.
	maxReplacementDelay = 5 * time.Minute
)

// Topology is an immutable view of the metadata nodes and the ranges.
type Topology struct {
	// Ranges is in key order.
	Ranges []*pb.RangeReport

	nodes     []*pb.NodeStatus
	byStoreID map[uint64]*pb.NodeStatus
	byAddress map[string]*pb.NodeStatus
	settings  *pb.Settings
	// memberCount is the number of nodes that are not leaving, live or not.
	memberCount int
	// responsiveCount is the number of those nodes with isResponsive.
	responsiveCount int
	// targetCounts counts the nodes with canTakeReplica.
	targetCounts failuredomain.Counts
}

// NewTopology keeps its arguments. nodes are the metadata nodes.
func NewTopology(nodes []*pb.NodeStatus, ranges []*pb.RangeReport, settings *pb.Settings) *Topology {
	t := &Topology{
		Ranges: ranges, nodes: nodes, settings: settings,
		byStoreID: make(map[uint64]*pb.NodeStatus, len(nodes)), byAddress: make(map[string]*pb.NodeStatus, len(nodes)),
	}
	for _, node := range nodes {
		t.byStoreID[node.Report.StoreId], t.byAddress[node.Report.Address] = node, node
		if !IsLeaving(node) {
			t.memberCount++
			t.responsiveCount += convertBool(isResponsive(node))
		}
	}
	t.targetCounts = t.countByDomain(t.canTakeReplica)
	return t
}

// IsVoter reports whether replica votes once the current membership change, if any, has finished.
func IsVoter(replica *pb.ReplicaDescriptor) bool {
	return replica.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER || replica.Role == pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
}

// IsLeaving reports whether node is being decommissioned or has been.
func IsLeaving(node *pb.NodeStatus) bool {
	return node.GetState() == pb.NodeState_NODE_STATE_DECOMMISSIONING || node.GetState() == pb.NodeState_NODE_STATE_DECOMMISSIONED
}

func isResponsive(node *pb.NodeStatus) bool { return node.GetIsLive() && node.GetHasReported() }

// isEligible reports whether node may receive replicas and leadership.
func isEligible(node *pb.NodeStatus) bool {
	return isResponsive(node) && node.State == pb.NodeState_NODE_STATE_ACTIVE
}

// isSlow holds for a store that hands over its leaderships by itself.
func isSlow(node *pb.NodeStatus) bool { return slownode.GetReportedCondition(node).IsSlow() }

func isPartiallyIsolated(node *pb.NodeStatus) bool {
	return slownode.GetReportedCondition(node).IsPartiallyIsolated
}

// isLost reports whether another store has taken the address of the replica's store.
func (t *Topology) isLost(replica *pb.ReplicaDescriptor) bool {
	return t.byStoreID[replica.StoreId] == nil && t.byAddress[replica.Address] != nil
}

func (t *Topology) getReplacementDelay() time.Duration {
	return min(maxReplacementDelay, time.Duration(t.settings.GetRepairDelayUs())*time.Microsecond)
}

// getRequiredCount returns the number of voters that a range with voterCount voters needs among
// memberCount nodes. Without an explicit setting a range keeps five voters while there are nodes for
// them, so a cluster that varies around largeClusterSize moves nothing back and forth.
func (t *Topology) getRequiredCount(voterCount, memberCount int) int {
	switch {
	case t.settings.GetReplicaCount() != 0:
		return int(t.settings.ReplicaCount)
	case memberCount >= largeClusterSize || min(voterCount, memberCount) >= largeReplicaCount:
		return largeReplicaCount
	case memberCount >= defaultReplicaCount:
		return defaultReplicaCount
	default:
		return min(voterCount, defaultReplicaCount)
	}
}

func countVoters(descriptor *pb.RangeDescriptor) (voterCount int) {
	for _, replica := range descriptor.Replicas {
		if IsVoter(replica) {
			voterCount++
		}
	}
	return voterCount
}

func (t *Topology) getName(replica *pb.ReplicaDescriptor) string {
	if node := t.byAddress[replica.Address]; node != nil {
		return node.Report.Name
	}
	return replica.Address
}

// RangeHealth is the result of AssessRange.
type RangeHealth struct {
	// SpareCount is the number of usable voters beyond a quorum.
	SpareCount                              int
	HasLeader, HasQuorum, IsFullyReplicated bool
	// Causes explains each of the above that is false.
	Causes []string
}

// AssessRange judges a range as if the stores stoppedStoreIDs were stopped. A replica that
// lags counts toward the present quorum, since it may vote, but not toward the quorum after a stop.
func (t *Topology) AssessRange(report *pb.RangeReport, stoppedStoreIDs ...uint64) RangeHealth {
	health := RangeHealth{HasLeader: isResponsive(t.byStoreID[report.Location.LeaderStoreId])}
	if !health.HasLeader {
		health.Causes = append(health.Causes, "no live leader")
	}
	// The outgoing and the incoming voters of a joint configuration each need a quorum.
	var outgoing, incoming struct{ total, usable int }
	currentCount := 0
	for _, replica := range report.Location.Range.Replicas {
		if replica.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER {
			continue
		}
		node, problem, usable := t.byStoreID[replica.StoreId], "", 0
		switch {
		case t.isLost(replica):
			problem = "has lost its store"
		case !isResponsive(node):
			problem = "is silent"
		case slices.Contains(stoppedStoreIDs, replica.StoreId):
			problem = "would be stopped"
		case slices.Contains(report.LaggingStoreIds, replica.StoreId) || len(stoppedStoreIDs) > 0 && node.Report.RecoveringCount > 0:
			problem = "is catching up"
			if len(stoppedStoreIDs) == 0 {
				usable = 1
			}
		default:
			usable = 1
		}
		if problem != "" {
			health.Causes = append(health.Causes, t.getName(replica)+" "+problem)
		}
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER {
			outgoing.total, outgoing.usable = outgoing.total+1, outgoing.usable+usable
		}
		if IsVoter(replica) {
			incoming.total, incoming.usable = incoming.total+1, incoming.usable+usable
			if problem == "" {
				currentCount++
			}
		}
	}
	requiredCount := t.getRequiredCount(incoming.total, t.memberCount)
	if incoming.total < requiredCount {
		health.Causes = append(health.Causes, fmt.Sprintf("%d of %d voters exist", incoming.total, requiredCount))
	}
	health.SpareCount = max(0, min(outgoing.usable-outgoing.total/2, incoming.usable-incoming.total/2)-1)
	health.HasQuorum = 2*outgoing.usable > outgoing.total && 2*incoming.usable > incoming.total
	health.IsFullyReplicated = currentCount >= requiredCount && health.HasQuorum && health.SpareCount >= (requiredCount-1)/2
	if !health.IsFullyReplicated && len(health.Causes) == 0 {
		health.Causes = append(health.Causes, fmt.Sprintf("a change of its voters still needs a quorum of the former %d", outgoing.total))
	}
	return health
}

// ListSilentPeers returns the names of the silent or lost stores that share a range with a store.
func (t *Topology) ListSilentPeers(storeID uint64) []string {
	names := make(map[string]bool)
	for _, report := range t.Ranges {
		if findReplica(report.Location.Range.Replicas, storeID) == nil {
			continue
		}
		for _, replica := range report.Location.Range.Replicas {
			if !isResponsive(t.byStoreID[replica.StoreId]) {
				names[t.getName(replica)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// CheckDecommission returns an error unless the other live, active nodes can hold every range with
// its required number of voters, and as safely from the loss of a failure domain.
func (t *Topology) CheckDecommission(name string) error {
	var leaving *pb.NodeStatus
	memberCount, eligibleCount := 0, 0
	for _, node := range t.nodes {
		if node.Report.Name == name {
			leaving = node
		} else if !IsLeaving(node) {
			memberCount++
			if isEligible(node) {
				eligibleCount++
			}
		}
	}
	if !isResponsive(leaving) {
		// Silent nodes count toward largeClusterSize until they leave, so their removal cannot require voters that no range has yet.
		memberCount = min(memberCount, largeClusterSize-1)
	}
	requiredCount := t.getRequiredCount(min(len(t.nodes), defaultReplicaCount), memberCount)
	for _, report := range t.Ranges {
		requiredCount = max(requiredCount, t.getRequiredCount(countVoters(report.Location.Range), memberCount))
	}
	if eligibleCount < requiredCount {
		return fmt.Errorf("ranges need %d replicas, but only %d other metadata nodes are live and active; add a metadata node first",
			requiredCount, eligibleCount)
	}
	for _, report := range t.Ranges {
		descriptor := report.Location.Range
		if voterCount := countVoters(descriptor); findReplica(descriptor.Replicas, leaving.GetReport().GetStoreId()) != nil &&
			voterCount <= t.getRequiredCount(voterCount, memberCount) && t.lacksSpaceFor(report) {
			return fmt.Errorf("no other metadata node has disk space for range %016x; add a metadata node first", descriptor.RangeId)
		}
	}
	return t.checkRemainingDomains(leaving, requiredCount)
}

func findReplica(replicas []*pb.ReplicaDescriptor, storeID uint64) *pb.ReplicaDescriptor {
	for _, replica := range replicas {
		if replica.StoreId == storeID {
			return replica
		}
	}
	return nil
}
