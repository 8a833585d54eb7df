package lease

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const abstentionTimeout = 2 * time.Second

// getLivePresence counts the members that run in nodes, without those at stoppedAddresses.
func getLivePresence(nodes []*pb.NodeStatus, stoppedAddresses ...string) witness.Presence {
	live := witness.Answers{}
	for _, node := range nodes {
		if node.IsLive && !slices.Contains(stoppedAddresses, node.Report.Address) {
			live[node.Report.Address] = node.Report.WitnessId
		}
	}
	return live.HasMember
}

func (r *Renewer) getQuorum(nodes []*pb.NodeStatus) witness.Quorum {
	round := leaseRound{set: r.GetWitnessSet(), storageSets: []*pb.StorageSet{MakeStorageSet(nodes)}}
	return round.getQuorum()
}

// HasQuorumWithout reports whether the live ones among the storage nodes are a serving quorum without those at stoppedAddresses.
func (r *Renewer) HasQuorumWithout(nodes []*pb.NodeStatus, stoppedAddresses ...string) bool {
	return r.getQuorum(nodes).IsMet(witness.RuleServing, getLivePresence(nodes, stoppedAddresses...))
}

// CountToleratedFailures returns how many of the live storage nodes among nodes may fail before the lease expires.
func (r *Renewer) CountToleratedFailures(nodes []*pb.NodeStatus) int {
	return r.getQuorum(nodes).CountToleratedFailures(witness.RuleServing, getLivePresence(nodes))
}

// FindAbstainingPeers returns the names of the live witnesses among the storage nodes that grant no tier lease, or nil if half of
// the witnesses grant one without those at stoppedAddresses.
func (r *Renewer) FindAbstainingPeers(ctx context.Context, nodes []*pb.NodeStatus, stoppedAddresses []string) (names []string, _ error) {
	if len(stoppedAddresses) == 0 {
		return nil, nil
	}
	var request *pb.TierLeaseRequest
	var quorum witness.Quorum
	if err := r.runRound(ctx, func(round *leaseRound) error {
		request, quorum = r.makeLeaseRequest(round), round.getQuorum()
		return nil
	}); err != nil {
		return nil, err
	}
	callContext, cancel := context.WithTimeout(r.term.GetContext(), abstentionTimeout)
	defer cancel()
	hasHalf := func(grants map[string]*pb.TierLease) bool {
		return quorum.IsMet(witness.RuleHalf, witness.CollectAnswers(grants).HasMember)
	}
	addresses := quorum.ListAddresses(getLivePresence(nodes, stoppedAddresses...))
	grants := witness.CallWitnesses(callContext, addresses, hasHalf, 0, func(ctx context.Context, address string) (*pb.TierLease, error) {
		return r.requestGrant(ctx, address, request)
	})
	if hasHalf(grants) {
		return nil, nil
	}
	for _, peer := range nodes {
		if slices.Contains(addresses, peer.Report.Address) && grants[peer.Report.Address] == nil {
			names = append(names, peer.Report.Name)
		}
	}
	return names, nil
}
