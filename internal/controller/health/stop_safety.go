package health

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const stopSafetyPollInterval = 20 * time.Millisecond

// ConfirmSafeToStop is checkSafeToStop on current evidence: each other node of the role has given new evidence since
// the call began (see nodes.HasCurrentEvidence), or is no longer live. A node that has just exited stays live for LivenessTimeout.
func (e *Evaluator) ConfirmSafeToStop(ctx context.Context, name string) (*pb.StopSafety, error) {
	node, err := e.nodes.GetNode(name)
	if err != nil {
		return nil, err
	}
	if node.Report.Secret.GetLacksCurrentSecret() {
		var checks checkList
		checks.addFinding(CodeSecretRotating, 1, "no file of %s holds the secret in use, so it could not start again", name)
		return &pb.StopSafety{Checks: checks.getResults()}, nil
	}
	calledAt := e.clock.GetMonotonic()
	e.nodes.RequestProbes()
	if safety, err := e.checkSafeToStop(name); err != nil || !safety.IsSafe || node.Report.Role == pb.NodeRole_NODE_ROLE_GATEWAY {
		return safety, err
	}
	abstainingNames, err := e.lease.FindAbstainingPeers(ctx, node, e.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE))
	if err != nil {
		return nil, err
	}
	for {
		elapsed := e.clock.GetMonotonic() - calledAt
		peers := slices.DeleteFunc(e.nodes.ListNodes(node.Report.Role), func(peer *pb.NodeStatus) bool {
			return peer.Report.Name == name || !peer.IsLive || peer.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		})
		if index := slices.IndexFunc(peers, func(peer *pb.NodeStatus) bool { return peer.Report.IsStopping }); index >= 0 {
			var checks checkList
			checks.addFinding(CodeNodesDead, 1, "%s is stopping", peers[index].Report.Name)
			return &pb.StopSafety{Checks: checks.getResults()}, nil
		}
		index := slices.IndexFunc(peers, func(peer *pb.NodeStatus) bool { return !nodes.HasCurrentEvidence(peer, elapsed) })
		if index < 0 {
			// A node may have timed out since the last check.
			if safety, err := e.checkSafeToStop(name); err != nil || !safety.IsSafe || len(abstainingNames) == 0 {
				return safety, err
			}
			var checks checkList
			checks.addFinding(CodeStorageQuorumLost, 1, "fewer than half of the storage nodes would answer as witnesses without %s; these do not: %s",
				name, strings.Join(abstainingNames, ", "))
			return &pb.StopSafety{Checks: checks.getResults()}, nil
		}
		if ctx.Err() != nil || !e.term.SleepFor(stopSafetyPollInterval) {
			return nil, object.NewError(object.ServiceUnavailable, "node %q has sent no heartbeat, or answered no call, since the check began",
				peers[index].Report.Name)
		}
	}
}
