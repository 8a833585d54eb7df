package witness

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// RankNodes returns the first limit storage nodes that are not leaving. The order depends only on
// the addresses, so an old list of nodes and the current one agree on it.
func RankNodes(nodes []*pb.NodeStatus, limit int) *pb.WitnessList {
	type candidate struct {
		rank [sha256.Size]byte
		node *pb.NodeStatus
	}
	var candidates []candidate
	for _, node := range nodes {
		isLeaving := node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		if node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && !isLeaving {
			candidates = append(candidates, candidate{sha256.Sum256([]byte(node.Report.Address)), node})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return bytes.Compare(left.rank[:], right.rank[:]) })
	list := &pb.WitnessList{}
	for _, ranked := range candidates[:min(limit, len(candidates))] {
		report := ranked.node.Report
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: report.Address, BootId: report.BootId, IsLive: ranked.node.IsLive})
	}
	return list
}
