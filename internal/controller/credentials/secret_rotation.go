package credentials

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// LoadClusterKey also accepts a system range from before a rotation, if a node has the rewrapped key. It reverts a
// rotation that has committed after the operator canceled it.
func (m *KeyManager) LoadClusterKey(wrapped []byte) (err error) {
	if m.keyring.CheckKey(wrapped) != nil {
		var addresses []string
		err := m.term.ReadView(func(view statemachine.View) error {
			records, err := systemstate.ReadNodes(view)
			for _, record := range records {
				if record.Report.Address != "" && record.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
					addresses = append(addresses, record.Report.Address)
				}
			}
			return err
		})
		if err == nil {
			err = m.keyring.ExchangeKeys(m.term.GetContext(), addresses)
		}
		if err == nil && m.keyring.IsUnfinishedRotation(wrapped) {
			wrapped, err = m.revertRotation(wrapped, addresses)
		}
		if err != nil {
			return err
		}
	}
	_, err = m.keyring.AcceptKey(wrapped)
	return err
}

func (m *KeyManager) revertRotation(unfinished []byte, addresses []string) (reverted []byte, err error) {
	if reverted, err = m.keyring.RevertRotation(m.term.GetContext(), unfinished, addresses); err != nil {
		return nil, err
	}
	if _, err := m.term.ProposeCommand(makeReplacement(reverted)); err != nil {
		return nil, err
	}
	m.term.LogAudit("rotation of the cluster secret reverted", "secret_id", rpc.ComputeSecretID(m.keyring.GetSecret()))
	return reverted, nil
}

func makeReplacement(wrapped []byte) *pb.SystemCommand {
	command := &pb.SystemCommand{
		Operation: &pb.SystemCommand_ReplaceWrappedKey{ReplaceWrappedKey: wrapped},
	}
	if clusterkey.DescribeDataKeys(wrapped).Count > 1 {
		command.RequiredVersion = clusterversion.Version5
	}
	return command
}

// RestoreWrappedKey repeats a rotation that the system range has lost.
func (m *KeyManager) RestoreWrappedKey() error {
	config, newest := m.term.GetState().Config, m.keyring.GetWrappedKey()
	if config.ClusterVersion < makeReplacement(newest).RequiredVersion ||
		!clusterkey.IsSuperseded(config.WrappedClusterKey, newest) {
		return nil
	}
	return m.ReplaceWrappedKey(m.term.GetContext(), newest, "rotation of the cluster secret restored", "secret_id", rpc.ComputeSecretID(m.keyring.GetSecret()))
}

// ReplaceWrappedKey commits wrapped as the cluster key, and waits for its distribution.
func (m *KeyManager) ReplaceWrappedKey(ctx context.Context, wrapped []byte, auditMessage string, auditAttributes ...any) error {
	result, err := m.term.ProposeCommand(makeReplacement(wrapped))
	if err != nil {
		return err
	}
	m.term.LogAudit(auditMessage, auditAttributes...)
	// Without a quorum no configuration follows, and nodes that restart with only the new secret need this key from a peer.
	_ = m.keyring.CheckKey(wrapped) // A new term reverts the rotation if the secret was removed meanwhile.
	m.configWaiter.WaitForDistribution(ctx, result.State.ConfigVersion)
	return nil
}

// RotateSecret rewraps the cluster key once every node holds the new secret, which is never sent.
// RunDataKeyRenewal then replaces the data key. A repeated call only tells that whether it may skip absent nodes.
func (m *KeyManager) RotateSecret(ctx context.Context, request *pb.RotateSecret, config *pb.ClusterConfig) error {
	current := m.keyring.GetSecret()
	successor, isFound := m.keyring.FindSecret(request.SecretId)
	if successor == current {
		m.skipsAbsentNodes.Store(request.SkipsAbsentNodes)
		return nil
	}
	skippedNames, err := checkRotationReadiness(m.nodes.ListNodes(), request)
	if err != nil {
		return err
	}
	if !isFound || !bytes.Equal(config.WrappedClusterKey, m.keyring.GetWrappedKey()) {
		return object.NewError(object.Conflict, "the secrets of the controller are changing; repeat the command")
	}
	wrapped, err := current.RewrapKey(config.WrappedClusterKey, successor)
	if err != nil {
		return err
	}
	m.skipsAbsentNodes.Store(request.SkipsAbsentNodes)
	return m.ReplaceWrappedKey(ctx, wrapped, "cluster secret rotated", "secret_id", request.SecretId, "skipped_nodes", skippedNames)
}

// checkRotationReadiness fails with object.Conflict, and the names of the nodes that the rotation would exclude.
func checkRotationReadiness(nodes []*pb.NodeStatus, request *pb.RotateSecret) (skippedNames []string, _ error) {
	namesByCause := map[string][]string{}
	for _, node := range nodes {
		cause := ""
		switch report := node.Report.Secret; {
		case node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED:
		case !node.IsLive && (request.SkipsAbsentNodes || node.Report.Role == pb.NodeRole_NODE_ROLE_GATEWAY):
			skippedNames = append(skippedNames, node.Report.Name)
		case !node.IsLive || !node.HasReported:
			cause = "no heartbeats; start them, or add --skip-absent-nodes"
		case report.GetNewSecretId() == request.SecretId:
		case report.GetNewSecretId() != "":
			cause = "the `.new` secret file holds another secret than that of this command"
		case report.GetHasRetiredSecret():
			cause = "a secret file holds a secret that an earlier rotation has replaced"
		default:
			cause = cmp.Or(report.GetFileError(), "the `.new` secret file is missing")
		}
		if cause != "" {
			namesByCause[cause] = append(namesByCause[cause], node.Report.Name)
		}
	}
	var lines []string
	for _, cause := range slices.Sorted(maps.Keys(namesByCause)) {
		lines = append(lines, fmt.Sprintf("%s: %s", strings.Join(namesByCause[cause], ", "), cause))
	}
	if len(lines) > 0 {
		return nil, object.NewError(object.Conflict, "the secret was not rotated, because nodes are not ready:\n%s", strings.Join(lines, "\n"))
	}
	return skippedNames, nil
}
