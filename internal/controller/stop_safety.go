package controller

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const stopSafetyPollInterval = 20 * time.Millisecond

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
			// A node may have timed out since the last check.
			return t.checkSafeToStop(name)
		}
		if ctx.Err() != nil || !t.sleepFor(stopSafetyPollInterval) {
			return nil, object.NewError(object.ServiceUnavailable, "node %q has sent no heartbeat since the check began", peers[index].Report.Name)
		}
	}
}
