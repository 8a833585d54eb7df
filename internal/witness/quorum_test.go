package witness

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// memberMask has bit i set for the member with ID i + 1.
type memberMask uint

func (m memberMask) hasMember(member *pb.WitnessMember) bool { return m>>(member.Id-1)&1 == 1 }

func (m memberMask) countCommon(other memberMask) int { return bits.OnesCount(uint(m & other)) }

// makeMembers returns memberCount members, of which the first domainSize share a failure domain.
func makeMembers(memberCount, domainSize int) (members []*pb.WitnessMember) {
	for index := range memberCount {
		member := &pb.WitnessMember{Address: fmt.Sprint("witness-", index), Id: uint64(index + 1)}
		if index < domainSize {
			member.FailureDomain = "shared"
		}
		members = append(members, member)
	}
	return members
}

// listMasks returns the subsets of memberCount members that have no member of excluded and satisfy isSelected.
func listMasks(memberCount int, excluded memberMask, isSelected func(memberMask) bool) (masks []memberMask) {
	for mask := range memberMask(1) << memberCount {
		if mask&excluded == 0 && isSelected(mask) {
			masks = append(masks, mask)
		}
	}
	return masks
}

func getMinIntersection(left, right []memberMask) int {
	minCount := bits.UintSize
	for _, leftMask := range left {
		for _, rightMask := range right {
			minCount = min(minCount, leftMask.countCommon(rightMask))
		}
	}
	return minCount
}

func TestQuorumIntersections(t *testing.T) {
	for memberCount := 1; memberCount <= 8; memberCount++ {
		for domainSize := range memberCount + 1 {
			description := fmt.Sprintf("%d members, %d in one domain", memberCount, domainSize)
			quorum := newGroupQuorum(makeMembers(memberCount, domainSize))
			listQuorums := func(rule Rule) []memberMask {
				return listMasks(memberCount, 0, func(mask memberMask) bool { return quorum.IsMet(rule, mask.hasMember) })
			}
			listFences := func(margin Margin) []memberMask {
				return listMasks(memberCount, 0, func(mask memberMask) bool { return quorum.ListAbsentQuorum(RuleServing, mask.hasMember, margin) == nil })
			}
			serving, halves, majorities := listQuorums(RuleServing), listQuorums(RuleHalf), listQuorums(RuleMajority)
			require.Subset(t, serving, majorities, description)
			require.Equal(t, 1, getMinIntersection(halves, majorities), description)
			require.GreaterOrEqual(t, getMinIntersection(majorities, majorities), 1, description)
			require.Equal(t, min(2, memberCount), getMinIntersection(listQuorums(RuleMarkProof), majorities), description)
			require.Equal(t, min(2, (memberCount+1)/2), getMinIntersection(listQuorums(RuleShutdownProof), halves), description)
			require.Equal(t, 1, getMinIntersection(listFences(MarginNone), serving), description)
			require.Equal(t, min(2, (memberCount+1)/2), getMinIntersection(listFences(MarginOneRestored), serving), description)
			queries := listMasks(memberCount, 0, func(mask memberMask) bool { return quorum.HasEveryExemption(mask.hasMember) })
			require.Equal(t, min(2, (memberCount+1)/2), getMinIntersection(queries, serving), description)
			require.GreaterOrEqual(t, getMinIntersection(queries, majorities), min(2, memberCount), description)
		}
	}
}

// A destroyed member is in no later quorum, but may have been in an earlier one.
func TestQuorumWithoutDestroyedMembersMeetsEveryLaterOne(t *testing.T) {
	for memberCount := 2; memberCount <= 7; memberCount++ {
		members := makeMembers(memberCount, 0)
		for destroyedCount := range memberCount {
			destroyed := memberMask(1)<<destroyedCount - 1
			quorum := newGroupQuorum(members)
			quorum = quorum.WithDestroyed(quorum.ListMembersAt(quorum.ListAddresses(destroyed.hasMember)))
			listQuorums := func(rule Rule) []memberMask {
				return listMasks(memberCount, destroyed, func(mask memberMask) bool { return quorum.IsMet(rule, mask.hasMember) })
			}
			fences := listMasks(memberCount, destroyed, func(mask memberMask) bool {
				return quorum.ListAbsentQuorum(RuleServing, mask.hasMember, MarginNone) == nil
			})
			description := fmt.Sprintf("%d of %d members destroyed", destroyedCount, memberCount)
			require.NotEmpty(t, listQuorums(RuleMajority), description)
			require.Positive(t, getMinIntersection(listQuorums(RuleHalf), listQuorums(RuleMajority)), description)
			require.Positive(t, getMinIntersection(fences, listQuorums(RuleServing)), description)
			require.Equal(t, destroyedCount <= memberCount-RuleMarkProof.GetMinCount(memberCount), len(listQuorums(RuleMarkProof)) > 0, description)
		}
	}
}

func TestAnswerOfAnotherStateCountsForNoMember(t *testing.T) {
	member := &pb.WitnessMember{Address: "a", Id: 1}
	require.True(t, Answers{"a": 1}.HasMember(member))
	require.False(t, Answers{"a": 2}.HasMember(member))
	require.False(t, Answers{"a": 0}.HasMember(member))
	require.False(t, Answers{"b": 1}.HasMember(member))
}

func makeStorageNodes(nodeCount int, getDomain func(index int) string) (nodes []*pb.NodeStatus) {
	for index := range nodeCount {
		nodes = append(nodes, &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_STORAGE,
			Address: fmt.Sprint("node-", index), WitnessId: uint64(index + 1), FailureDomain: getDomain(index)}})
	}
	return nodes
}

func TestMembersJoinWhileLiveAndStayUntilTheyLeave(t *testing.T) {
	nodes := makeStorageNodes(6, func(int) string { return "" })
	listIDs := func(members []*pb.WitnessMember) (ids []uint64) {
		for _, member := range members {
			ids = append(ids, member.Id)
		}
		return ids
	}
	nodes[5].IsLive = false
	current := SelectMembers(nil, nodes, nil)
	require.ElementsMatch(t, []uint64{1, 2, 3, 4, 5}, listIDs(current))

	nodes[0].IsLive, nodes[1].IsLive = false, false
	nodes[2].State = pb.NodeState_NODE_STATE_DECOMMISSIONING
	nodes[3].Report.WitnessId = 40
	require.ElementsMatch(t, []uint64{1, 2, 40, 5}, listIDs(SelectMembers(current, nodes, nil)))
	require.ElementsMatch(t, []uint64{2, 40, 5}, listIDs(SelectMembers(current, nodes, newGroupQuorum(current).ListMembersAt([]string{"node-0", "node-3", "node-4"}))))
}

// The loss of any one domain then leaves a majority, although that domain has most storage nodes.
func TestFailureDomainsTakeTurnsAboveMaxCount(t *testing.T) {
	members := SelectMembers(nil, makeStorageNodes(100, func(index int) string { return fmt.Sprint(min(index/12, 2)) }), nil)
	require.Len(t, members, MaxCount)
	for _, domain := range []string{"0", "1", "2"} {
		require.True(t, newGroupQuorum(members).IsMet(RuleMajority, func(member *pb.WitnessMember) bool { return member.FailureDomain != domain }))
	}
}

func TestListHasTheMembersFirstAndOmitsOtherLeavingNodes(t *testing.T) {
	nodes := makeStorageNodes(100, func(int) string { return "" })
	ranked := ListWitnesses(nil, nodes, 5).Witnesses
	leaving := nodes[slices.IndexFunc(nodes, func(node *pb.NodeStatus) bool { return node.Report.Address == ranked[0].Address })]
	leaving.State = pb.NodeState_NODE_STATE_DECOMMISSIONING
	require.Equal(t, ranked[1:], ListWitnesses(nil, nodes, 4).Witnesses)
	set := &pb.WitnessSet{Version: 1, Members: []*pb.WitnessMember{{Address: leaving.Report.Address, Id: 1}}}
	require.Equal(t, ranked, ListWitnesses(set, nodes, 5).Witnesses)
}

// A selected set serves with half, or with all members outside the shared domain if those are at least 2.
func TestSelectedMembersServeOnlyWithoutADispensableDomain(t *testing.T) {
	for memberCount := 1; memberCount <= 8; memberCount++ {
		for domainSize := range memberCount + 1 {
			quorum := newGroupQuorum(SelectMembers(nil, makeStorageNodes(memberCount, func(index int) string { return fmt.Sprint(max(index, domainSize-1)) }), nil))
			all := memberMask(1)<<memberCount - 1
			outside := all >> domainSize << domainSize
			for mask := range all + 1 {
				presentCount := mask.countCommon(all)
				description := fmt.Sprintf("%b of %d members, %d in one domain", mask, memberCount, domainSize)
				isServing := 2*presentCount >= memberCount || memberCount-domainSize >= 2 && mask&outside == outside
				require.Equal(t, isServing, quorum.IsMet(RuleServing, mask.hasMember), description)
				if memberCount-domainSize < 2 {
					require.Equal(t, presentCount >= RuleShutdownProof.GetMinCount(memberCount), quorum.HasEveryExemption(mask.hasMember), description)
				}
			}
		}
	}
}
