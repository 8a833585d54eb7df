package controller

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	stopSafetyPollInterval = 20 * time.Millisecond
	stopSafetyGrantTimeout = 2 * time.Second
)

// confirmSafeToStop is checkSafeToStop on current evidence: each other node of the role has either sent a heartbeat since
// the call began, or is no longer live. A node that has just exited stays live for livenessTimeout.
func (t *term) confirmSafeToStop(ctx context.Context, name string) (*pb.StopSafety, error) {
	node, err := t.nodes.getNode(name)
	if err != nil {
		return nil, err
	}
	if node.Report.Secret.GetLacksCurrentSecret() {
		var checks checkList
		checks.addFinding(checkSecretRotating, 1, "no file of %s holds the secret in use, so it could not start again", name)
		return &pb.StopSafety{Checks: checks.getResults()}, nil
	}
	calledAt := t.clock.GetMonotonic()
	if safety, err := t.checkSafeToStop(name); err != nil || !safety.IsSafe || node.Report.Role == pb.NodeRole_NODE_ROLE_GATEWAY {
		return safety, err
	}
	abstainingNames, err := t.findAbstainingPeers(ctx, node)
	if err != nil {
		return nil, err
	}
	for {
		elapsed := t.clock.GetMonotonic() - calledAt
		peers := slices.DeleteFunc(t.nodes.listNodes(node.Report.Role), func(peer *pb.NodeStatus) bool {
			return peer.Report.Name == name || !peer.IsLive || peer.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		})
		if index := slices.IndexFunc(peers, func(peer *pb.NodeStatus) bool { return peer.Report.IsStopping }); index >= 0 {
			var checks checkList
			checks.addFinding(checkNodesDead, 1, "%s is stopping", peers[index].Report.Name)
			return &pb.StopSafety{Checks: checks.getResults()}, nil
		}
		index := slices.IndexFunc(peers, func(peer *pb.NodeStatus) bool {
			return !peer.HasReported || clock.ConvertMicroseconds(peer.SilenceUs) >= elapsed
		})
		if index < 0 {
			if !t.usesTierLease() {
				abstainingNames = t.findReportedAbstentions(node, peers)
			}
			// A node may have timed out since the last check.
			if safety, err := t.checkSafeToStop(name); err != nil || !safety.IsSafe || len(abstainingNames) == 0 {
				return safety, err
			}
			var checks checkList
			checks.addFinding(checkStorageQuorumLost, 1, "fewer than half of the storage nodes would answer as witnesses without %s; these do not: %s",
				name, strings.Join(abstainingNames, ", "))
			return &pb.StopSafety{Checks: checks.getResults()}, nil
		}
		if ctx.Err() != nil || !t.sleepFor(stopSafetyPollInterval) {
			return nil, object.NewError(object.ServiceUnavailable, "node %q has sent no heartbeat since the check began", peers[index].Report.Name)
		}
	}
}

// findReportedAbstentions is findAbstainingPeers for a cluster without the tier lease. It uses the heartbeats of livePeers.
func (t *term) findReportedAbstentions(node *pb.NodeStatus, livePeers []*pb.NodeStatus) (names []string) {
	for _, peer := range livePeers {
		if peer.Report.IsWitnessUnavailable {
			names = append(names, peer.Report.Name)
		}
	}
	isDecommissioned := func(member *pb.NodeStatus) bool { return member.State == pb.NodeState_NODE_STATE_DECOMMISSIONED }
	members := slices.DeleteFunc(t.nodes.listNodes(node.Report.Role), isDecommissioned)
	if !node.IsLive || isDecommissioned(node) || node.Report.IsWitnessUnavailable || 2*(len(livePeers)-len(names)) >= len(members) {
		return nil
	}
	return names
}

// findAbstainingPeers returns the names of the live peers of node that grant no tier lease, or nil if half of the storage nodes
// grant one without node. A witness that has lost its files abstains until it has copied the marks of that many.
func (t *term) findAbstainingPeers(ctx context.Context, node *pb.NodeStatus) (names []string, _ error) {
	if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || !t.usesTierLease() || !node.IsLive || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
		return nil, nil
	}
	var request *pb.TierLeaseRequest
	if err := t.runWithNodeRecords(ctx, func(records []*pb.NodeRecord) error {
		request = t.makeLeaseRequest(makeStorageSet(records))
		return nil
	}); err != nil {
		return nil, err
	}
	members := request.StorageSets[0].Nodes
	peers := slices.DeleteFunc(slices.Clone(members), func(member *pb.NamedAddress) bool {
		peer, err := t.nodes.getNode(member.Name)
		return member.Name == node.Report.Name || err != nil || !peer.IsLive
	})
	// Each call sends the name of its peer if it fails, and "" otherwise.
	failedNames := make(chan string, len(peers))
	for _, peer := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(t.ctx, stopSafetyGrantTimeout)
			defer cancel()
			if _, err := t.grantLease(ctx, peer.Address, request); err != nil {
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
