package controller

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

const (
	remedyRotateSecret = "Put the same new secret in a file beside the secret file of every host, with `.new` appended to its name, " +
		"and run `rangestore secret rotate`. To cancel before you have started that command, remove those files."
	remedyRenameSecretFile  = "On the named hosts, rename the `.new` file to the secret file."
	remedyRestoreSecretFile = "Restart none of these nodes. Put the secret in use back into their secret file: " +
		"the old one until `rangestore secret rotate` has run, and the new one afterwards."
	remedyWaitForPurge = "This ends by itself once the cluster is healthy, and the named nodes have no quarantined store and no fenced/system-* file: " +
		"delete those, or move them off the host. Otherwise read the logs of the nodes."
)

// loadClusterKey also accepts a system range from before a rotation, if a node has the rewrapped key. It reverts a
// rotation that has committed after the operator canceled it.
func (t *term) loadClusterKey(wrapped []byte) (err error) {
	if t.keyring.CheckKey(wrapped) != nil {
		var addresses []string
		err := t.readView(func(view statemachine.View) error {
			records, err := systemstate.ReadNodes(view)
			for _, record := range records {
				if record.Report.Address != "" && record.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
					addresses = append(addresses, record.Report.Address)
				}
			}
			return err
		})
		if err == nil {
			err = t.keyring.ExchangeKeys(t.ctx, addresses)
		}
		if err == nil && t.keyring.IsUnfinishedRotation(wrapped) {
			wrapped, err = t.revertRotation(wrapped, addresses)
		}
		if err != nil {
			return err
		}
	}
	t.clusterKey, err = t.keyring.AcceptKey(wrapped)
	return err
}

func (t *term) revertRotation(unfinished []byte, addresses []string) (reverted []byte, err error) {
	if reverted, err = t.keyring.RevertRotation(t.ctx, unfinished, addresses); err != nil {
		return nil, err
	}
	replacement := &pb.SystemCommand_ReplaceWrappedKey{ReplaceWrappedKey: reverted}
	if _, err := t.proposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: replacement}); err != nil {
		return nil, err
	}
	t.logAudit("rotation of the cluster secret reverted", "secret_id", rpc.ComputeSecretID(t.keyring.GetSecret()))
	return reverted, nil
}

// restoreWrappedKey repeats a rotation that the system range has lost.
func (t *term) restoreWrappedKey() error {
	config, newest := t.confirmed.Load().config, t.keyring.GetWrappedKey()
	if config.ClusterVersion < clusterversion.Version3 || !clusterkey.IsSuperseded(config.WrappedClusterKey, newest) {
		return nil
	}
	return t.replaceWrappedKey(t.ctx, newest, "rotation of the cluster secret restored", "secret_id", rpc.ComputeSecretID(t.keyring.GetSecret()))
}

func (t *term) replaceWrappedKey(ctx context.Context, wrapped []byte, auditMessage string, auditAttributes ...any) error {
	replacement := &pb.SystemCommand_ReplaceWrappedKey{ReplaceWrappedKey: wrapped}
	result, err := t.proposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: replacement})
	if err != nil {
		return err
	}
	t.logAudit(auditMessage, auditAttributes...)
	// Without a quorum no configuration follows, and nodes that restart with only the new secret need this key from a peer.
	_ = t.keyring.CheckKey(wrapped) // A new term reverts the rotation if the secret was removed meanwhile.
	t.waitForDistribution(ctx, result.State.ConfigVersion)
	return nil
}

// rotateSecret rewraps the cluster key once every node holds the new secret, which is never sent. Repeating it changes nothing.
func (t *term) rotateSecret(ctx context.Context, request *pb.RotateSecret, config *pb.ClusterConfig) error {
	if config.ClusterVersion < clusterversion.Version3 {
		return object.NewError(object.InvalidRequest, "rotating the secret needs cluster version %d: run `rangestore upgrade finalize`",
			clusterversion.Version3)
	}
	current := t.keyring.GetSecret()
	successor, isFound := t.keyring.FindSecret(request.SecretId)
	if successor == current {
		return nil
	}
	skippedNames, err := checkRotationReadiness(t.nodes.listNodes(), request)
	if err != nil {
		return err
	}
	if !isFound || !bytes.Equal(config.WrappedClusterKey, t.keyring.GetWrappedKey()) {
		return object.NewError(object.Conflict, "the secrets of the controller are changing; repeat the command")
	}
	wrapped, err := current.RewrapKey(config.WrappedClusterKey, successor)
	if err != nil {
		return err
	}
	return t.replaceWrappedKey(ctx, wrapped, "cluster secret rotated", "secret_id", request.SecretId, "skipped_nodes", skippedNames)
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

// checkSecretRotation reports the earliest step of a rotation that a live node has yet to take.
func (l *checkList) checkSecretRotation(nodes []*pb.NodeStatus, wrapped []byte) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool {
		return !node.IsLive || node.Report.Secret == nil || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
	})
	addNodes := func(code, remedy, detail string, isAffected func(*pb.SecretReport) bool) (hasAny bool) {
		for _, node := range nodes {
			if report := node.Report.Secret; isAffected(report) {
				l.addFinding(code, 1, "%s: %s", node.Report.Name, cmp.Or(detail, report.FileError))
				l.byCode[code].Remedy, hasAny = remedy, true
			}
		}
		return hasAny
	}
	if digest := clusterkey.ComputeDigest(wrapped); clusterkey.IsRewrapped(wrapped) {
		addNodes(CheckSecretPurging, remedyWaitForPurge, "is removing the cluster key as the old secret wrapped it",
			func(report *pb.SecretReport) bool { return report.KeyDigest != digest || report.HasSupersededKey })
	}
	if addNodes(checkSecretRotating, remedyRestoreSecretFile, "no file holds the secret in use", (*pb.SecretReport).GetLacksCurrentSecret) ||
		addNodes(checkSecretRotating, remedyRenameSecretFile, "a secret file still holds the old secret", (*pb.SecretReport).GetHasRetiredSecret) {
		return
	}
	hasError := func(report *pb.SecretReport) bool { return report.FileError != "" }
	hasNewFile := func(report *pb.SecretReport) bool { return hasError(report) || report.NewSecretId != "" }
	if slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return hasNewFile(node.Report.Secret) }) {
		addNodes(checkSecretRotating, remedyRotateSecret, "", hasError)
		addNodes(checkSecretRotating, remedyRotateSecret, "has no new secret", func(report *pb.SecretReport) bool { return !hasNewFile(report) })
		addNodes(checkSecretRotating, remedyRotateSecret, "has a new secret",
			func(report *pb.SecretReport) bool { return hasNewFile(report) && !hasError(report) })
	}
}
