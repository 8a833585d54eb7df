package health

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const stopSafetyPollInterval = 20 * time.Millisecond

// stoppedNodes are the nodes that are to stop together.
type stoppedNodes struct {
	// description names them in a finding.
	description string
	isStopped   func(*pb.NodeStatus) bool
}

// ConfirmSafeToStop reports whether the named node can stop for a while.
func (e *Evaluator) ConfirmSafeToStop(ctx context.Context, name string) (*pb.StopSafety, error) {
	if _, err := e.nodes.GetNode(name); err != nil {
		return nil, err
	}
	return e.confirmStop(ctx, stoppedNodes{name, func(node *pb.NodeStatus) bool { return node.Report.Name == name }})
}

// ConfirmDomainSafeToStop reports whether all nodes in the failure domain of the named node, of any role, can stop together.
func (e *Evaluator) ConfirmDomainSafeToStop(ctx context.Context, name string) (*pb.StopSafety, error) {
	named, err := e.nodes.GetNode(name)
	if err != nil {
		return nil, err
	}
	domain := failuredomain.GetName(named.Report)
	return e.confirmStop(ctx, stoppedNodes{"failure domain " + domain, func(node *pb.NodeStatus) bool {
		return failuredomain.GetName(node.Report) == domain && (node.IsLive || node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED)
	}})
}

func (e *Evaluator) listStopped(stopped stoppedNodes, roles ...pb.NodeRole) []*pb.NodeStatus {
	return slices.DeleteFunc(e.nodes.ListNodes(roles...), func(node *pb.NodeStatus) bool { return !stopped.isStopped(node) })
}

// listServingAddresses returns the stopped storage nodes that may now be granting the tier lease.
func (e *Evaluator) listServingAddresses(stopped stoppedNodes) (addresses []string) {
	for _, node := range e.listStopped(stopped, pb.NodeRole_NODE_ROLE_STORAGE) {
		if e.lease.UsesTierLease() && node.IsLive && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			addresses = append(addresses, node.Report.Address)
		}
	}
	return addresses
}

func makeUnsafeResult(code string, format string, arguments ...any) *pb.StopSafety {
	var checks checkList
	checks.addFinding(code, 1, format, arguments...)
	return &pb.StopSafety{Checks: checks.getResults()}
}

// confirmStop is checkStop on current evidence: each other node with the role of a stopped one has given new evidence since
// the call began (see nodes.HasCurrentEvidence), or is no longer live. A node that has just exited stays live for LivenessTimeout.
func (e *Evaluator) confirmStop(ctx context.Context, stopped stoppedNodes) (*pb.StopSafety, error) {
	var roles []pb.NodeRole
	for _, node := range e.listStopped(stopped) {
		if node.Report.Secret.GetLacksCurrentSecret() {
			return makeUnsafeResult(CodeSecretRotating, "no file of %s holds the secret in use, so it could not start again", node.Report.Name), nil
		}
		if node.Report.Role != pb.NodeRole_NODE_ROLE_GATEWAY {
			roles = append(roles, node.Report.Role)
		}
	}
	calledAt := e.clock.GetMonotonic()
	e.nodes.RequestProbes()
	if safety := e.checkStop(stopped); !safety.IsSafe || len(roles) == 0 {
		return safety, nil
	}
	abstainingNames, err := e.lease.FindAbstainingPeers(ctx, e.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE), e.listServingAddresses(stopped))
	if err != nil {
		return nil, err
	}
	for {
		elapsed := e.clock.GetMonotonic() - calledAt
		peers := slices.DeleteFunc(e.nodes.ListNodes(roles...), func(peer *pb.NodeStatus) bool {
			return stopped.isStopped(peer) || !peer.IsLive || peer.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		})
		if index := slices.IndexFunc(peers, func(peer *pb.NodeStatus) bool { return peer.Report.IsStopping }); index >= 0 {
			return makeUnsafeResult(CodeNodesDead, "%s is stopping", peers[index].Report.Name), nil
		}
		index := slices.IndexFunc(peers, func(peer *pb.NodeStatus) bool { return !nodes.HasCurrentEvidence(peer, elapsed) })
		if index < 0 {
			// A node may have timed out since the last check.
			if safety := e.checkStop(stopped); !safety.IsSafe || len(abstainingNames) == 0 {
				return safety, nil
			}
			return makeUnsafeResult(CodeStorageQuorumLost,
				"fewer than half of the storage nodes would answer as witnesses without %s; these do not: %s",
				stopped.description, strings.Join(abstainingNames, ", ")), nil
		}
		if ctx.Err() != nil || !e.term.SleepFor(stopSafetyPollInterval) {
			return nil, object.NewError(object.ServiceUnavailable, "node %q has sent no heartbeat, or answered no call, since the check began",
				peers[index].Report.Name)
		}
	}
}

// checkStop runs the availability checks of GetStatus as if the nodes were stopped.
func (e *Evaluator) checkStop(stopped stoppedNodes) *pb.StopSafety {
	var checks checkList
	e.checkRangesWithout(&checks, e.listStopped(stopped, pb.NodeRole_NODE_ROLE_METADATA))
	var addresses []string
	for _, node := range e.listStopped(stopped, pb.NodeRole_NODE_ROLE_STORAGE) {
		addresses = append(addresses, node.Report.Address)
	}
	if len(addresses) > 0 {
		if err := e.volumes.CheckStop(addresses...); err != nil {
			checks.addFinding(CodeDataUnderReplicated, 1, "%s", object.EncodeError(err).Message)
		} else if serving := e.listServingAddresses(stopped); len(serving) > 0 {
			checks.checkQuorumWithout(e.lease, e.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE), serving)
			checks.addWitnessSetFinding(e.witnesses.CheckMembers())
		}
	}
	results := checks.getResults()
	return &pb.StopSafety{IsSafe: len(results) == 0, Checks: results}
}

func (e *Evaluator) checkRangesWithout(checks *checkList, metadataNodes []*pb.NodeStatus) {
	if len(metadataNodes) == 0 {
		return
	}
	var storeIDs []uint64
	for _, node := range metadataNodes {
		storeIDs = append(storeIDs, node.Report.StoreId)
	}
	topology := e.getTopology()
	checks.checkGaps(topology)
	isStopped := func(replica *pb.ReplicaDescriptor) bool { return slices.Contains(storeIDs, replica.StoreId) }
	for _, report := range topology.Ranges {
		if !slices.ContainsFunc(report.Location.Range.Replicas, isStopped) {
			continue
		}
		if health := topology.AssessRange(report, storeIDs...); !health.HasQuorum {
			checks.addRange(CodeRangesUnavailable, report, health)
		}
	}
}
