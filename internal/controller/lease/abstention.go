package lease

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const abstentionTimeout = 2 * time.Second

// FindAbstainingPeers returns the names of the live peers of node that grant no tier lease, or nil if half of the storage nodes
// grant one without node. A witness that has lost its files abstains until it has copied the marks of that many.
func (r *Renewer) FindAbstainingPeers(
	ctx context.Context, node *pb.NodeStatus, isLive func(name string) bool,
) (names []string, _ error) {
	if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || !r.UsesTierLease() || !node.IsLive || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
		return nil, nil
	}
	var request *pb.TierLeaseRequest
	if err := r.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		request = r.makeLeaseRequest(MakeStorageSet(records))
		return nil
	}); err != nil {
		return nil, err
	}
	members := request.StorageSets[0].Nodes
	peers := slices.DeleteFunc(slices.Clone(members), func(member *pb.NamedAddress) bool {
		return member.Name == node.Report.Name || !isLive(member.Name)
	})
	// Each call sends the name of its peer if it fails, and "" otherwise.
	failedNames := make(chan string, len(peers))
	for _, peer := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(r.term.GetContext(), abstentionTimeout)
			defer cancel()
			if _, err := r.grantLease(ctx, peer.Address, request); err != nil {
				failedNames <- peer.Name
			} else {
				failedNames <- ""
			}
		}()
	}
	grantCount := 0
	for range peers {
		if name := <-failedNames; name != "" {
			names = append(names, name)
		} else if grantCount++; 2*grantCount >= len(members) {
			return nil, nil
		}
	}
	slices.Sort(names)
	return names, nil
}
