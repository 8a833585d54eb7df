package witness

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// MaxCount bounds the members of a set.
const MaxCount = 31

// IsNewerSet compares two sets, each of which may be nil.
func IsNewerSet(set, other *pb.WitnessSet) bool { return set.GetVersion() > other.GetVersion() }

// IsChanging reports whether set, which may be nil, has next members.
func IsChanging(set *pb.WitnessSet) bool { return len(set.GetNextMembers()) > 0 }

func isStayingStorageNode(node *pb.NodeStatus) bool {
	isLeaving := node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
	return node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && !isLeaving
}

// SelectMembers returns the members that should succeed current. A node joins while it is live. It stays, also while it is down,
// until it begins to leave the cluster, reports another state, or is named as destroyed. Above MaxCount, the failure domains take turns.
func SelectMembers(current []*pb.WitnessMember, nodes []*pb.NodeStatus, destroyed Destroyed) []*pb.WitnessMember {
	currentIDs := map[string]uint64{}
	for _, member := range current {
		if !destroyed.HasMember(member) {
			currentIDs[member.Address] = member.Id
		}
	}
	byAddress := map[string]*pb.WitnessMember{}
	for _, node := range nodes {
		report := node.Report
		member := &pb.WitnessMember{Address: report.Address, FailureDomain: report.FailureDomain, Id: currentIDs[report.Address]}
		if node.IsLive && !report.IsWitnessUnavailable {
			member.Id = cmp.Or(report.WitnessId, member.Id)
		}
		if member.Id != 0 && isStayingStorageNode(node) {
			byAddress[member.Address] = member
		}
	}
	var candidates []*pb.WitnessMember
	turns, domainCounts := map[*pb.WitnessMember]int{}, map[string]int{}
	for _, address := range RankAddresses(slices.Collect(maps.Keys(byAddress))) {
		member := byAddress[address]
		candidates = append(candidates, member)
		domain := cmp.Or(member.FailureDomain, member.Address)
		turns[member] = domainCounts[domain]
		domainCounts[domain]++
	}
	slices.SortStableFunc(candidates, func(left, right *pb.WitnessMember) int { return cmp.Compare(turns[left], turns[right]) })
	return ClearIndispensableDomains(candidates[:min(len(candidates), MaxCount)])
}

// ClearIndispensableDomains clears, in members, each failure domain outside of which there are fewer than minOutsideCount. No cluster
// serves without such a domain, and yet RuleServing would accept any two of its members, so that every reader of exemptions and every
// recovery would need all members. The set has the result, so the releases of a rolling upgrade agree on its quorums.
func ClearIndispensableDomains(members []*pb.WitnessMember) []*pb.WitnessMember {
	domainSizes := map[string]int{}
	for _, member := range members {
		domainSizes[member.FailureDomain]++
	}
	for _, member := range members {
		if len(members)-domainSizes[member.FailureDomain] < minOutsideCount {
			member.FailureDomain = ""
		}
	}
	return members
}

// ListWitnesses returns the members of set, which may be nil, and then other storage nodes that are not leaving, up to limit in all.
func ListWitnesses(set *pb.WitnessSet, nodes []*pb.NodeStatus, limit int) *pb.WitnessList {
	addresses, byAddress := NewQuorum(set).ListAllAddresses(), map[string]*pb.NodeStatus{}
	var others []string
	for _, node := range nodes {
		byAddress[node.Report.Address] = node
		if isStayingStorageNode(node) && !slices.Contains(addresses, node.Report.Address) {
			others = append(others, node.Report.Address)
		}
	}
	otherCount := min(len(others), max(0, limit-len(addresses)))
	list := &pb.WitnessList{Set: set}
	for _, address := range append(RankAddresses(addresses), RankAddresses(others)[:otherCount]...) {
		node := byAddress[address]
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: address, BootId: node.GetReport().GetBootId(), IsLive: node.GetIsLive()})
	}
	return list
}

// RankAddresses returns addresses in an order that depends on nothing else, so that an old list and the current one agree on it.
func RankAddresses(addresses []string) []string {
	ranks := make(map[string]string, len(addresses))
	for _, address := range addresses {
		digest := sha256.Sum256([]byte(address))
		ranks[address] = string(digest[:])
	}
	return slices.SortedFunc(slices.Values(addresses), func(left, right string) int { return cmp.Compare(ranks[left], ranks[right]) })
}
