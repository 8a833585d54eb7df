package credentials

import (
	"bytes"
	"fmt"
	"log/slog"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

const renewalPollInterval = 250 * time.Millisecond

// NeedsDataKeyRenewal reports whether the controller has yet to add or to activate a data key.
func NeedsDataKeyRenewal(wrapped []byte, version clusterversion.Version) bool {
	state := clusterkey.DescribeDataKeys(wrapped).GetState()
	return version >= clusterversion.Version5 &&
		(state == clusterkey.DataKeyOutdated || state == clusterkey.DataKeyPending)
}

// IsAbsentKeyHolder reports whether node stores the cluster key, and cannot confirm that now.
func IsAbsentKeyHolder(node *pb.NodeStatus) bool {
	return !node.IsLive && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED &&
		node.Report.Role != pb.NodeRole_NODE_ROLE_GATEWAY
}

// RunDataKeyRenewal replaces the data key after each rotation of the secret, until the term ends.
func (m *KeyManager) RunDataKeyRenewal(logger *slog.Logger) {
	ctx := m.term.GetContext()
	for clock.WaitForDuration(ctx, renewalPollInterval) == nil {
		if err := m.advanceDataKey(); err != nil && ctx.Err() == nil {
			logger.Warn("replacing the data key failed, and will be repeated", "error", err)
			_ = clock.WaitForDuration(ctx, archiveTimeout)
		}
	}
}

// advanceDataKey takes the next step of a renewal, once the previous one is synced on the nodes and archived.
func (m *KeyManager) advanceDataKey() error {
	ctx, config := m.term.GetContext(), m.term.GetState().Config
	wrapped := config.GetWrappedClusterKey()
	if !NeedsDataKeyRenewal(wrapped, config.GetClusterVersion()) || !bytes.Equal(wrapped, m.keyring.GetWrappedKey()) ||
		!isKeySynced(m.nodes.ListNodes(), wrapped, m.skipsAbsentNodes.Load()) {
		return nil
	}
	// A cluster has no archive and no object until its first storage nodes join.
	if len(m.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE)) > 0 {
		if err := m.waitUntilSystemRangeIsArchived(ctx); err != nil {
			return fmt.Errorf("archive wrapped key %016x: %w", clusterkey.ComputeDigest(wrapped), err)
		}
	}
	secret, list := m.keyring.GetSecret(), clusterkey.DescribeDataKeys(wrapped)
	if list.GetState() == clusterkey.DataKeyOutdated {
		successor, err := secret.AddDataKey(wrapped)
		if err != nil {
			return err
		}
		return m.ReplaceWrappedKey(ctx, successor, "data key added", "data_key_index", list.Count)
	}
	successor, err := secret.ActivateDataKey(wrapped)
	if err != nil {
		return err
	}
	return m.ReplaceWrappedKey(ctx, successor, "data key activated", "data_key_index", list.Count-1)
}

// isKeySynced reports whether wrapped is the newest key of every node, and each working disk has synced it.
func isKeySynced(nodes []*pb.NodeStatus, wrapped []byte, skipsAbsentNodes bool) bool {
	digest := clusterkey.ComputeDigest(wrapped)
	for _, node := range nodes {
		switch report := node.Report.Secret; {
		case IsAbsentKeyHolder(node) && !skipsAbsentNodes:
			return false
		case !node.IsLive || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED:
		case !node.HasReported || report.GetKeyDigest() != digest || report.GetHasSupersededKey():
			return false
		}
	}
	return true
}
