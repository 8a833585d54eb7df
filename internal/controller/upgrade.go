package controller

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const sealedSecretsPerCommand = 1000

// prepareSystemRange loads the cluster key, and brings a system range of format 1 to version Base. Each
// step can be repeated, and that version is raised last, so the next term finishes what an interrupted one began.
func (t *term) prepareSystemRange(state *pb.SystemState) (err error) {
	if state.WrappedClusterKey == nil {
		result, err := t.createClusterKey(state.Settings == nil)
		if err != nil {
			return err
		}
		state = result.State
	}
	if err := t.loadClusterKey(state.WrappedClusterKey); err != nil {
		return err
	}
	if state.ClusterVersion >= clusterversion.Version2 {
		return nil
	}
	if err := t.sealStoredSecrets(); err != nil {
		return err
	}
	_, err = t.raiseClusterVersion(clusterversion.Version2)
	return err
}

// createClusterKey uses the salted format only for a new cluster. One of format 1 becomes version Base, which has no salt.
func (t *term) createClusterKey(isNewCluster bool) (*pb.SystemResult, error) {
	if !isNewCluster {
		creation := &pb.SystemCommand_CreateClusterKey{CreateClusterKey: t.keyring.GetSecret().CreateUnsaltedKey()}
		return t.proposeCommand(&pb.SystemCommand{Operation: creation})
	}
	if _, err := t.raiseClusterVersion(clusterversion.Latest); err != nil {
		return nil, err
	}
	creation := &pb.SystemCommand_CreateClusterKey{CreateClusterKey: t.keyring.GetSecret().CreateWrappedKey()}
	return t.proposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: creation})
}

func (t *term) sealStoredSecrets() error {
	var unsealed []*pb.AccessKey
	err := t.readView(func(view statemachine.View) error {
		stored, err := systemstate.ReadAccessKeys(view)
		for _, key := range stored {
			if key.Secret != "" {
				unsealed = append(unsealed, &pb.AccessKey{Id: key.Id, SealedSecret: t.clusterKey.SealAccessSecret(key.Id, key.Secret)})
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(unsealed, sealedSecretsPerCommand) {
		sealing := &pb.SystemCommand_SealAccessSecrets{SealAccessSecrets: &pb.SealAccessSecrets{Keys: batch}}
		if _, err := t.proposeCommand(&pb.SystemCommand{Operation: sealing}); err != nil {
			return err
		}
	}
	return nil
}

func (t *term) raiseClusterVersion(version clusterversion.Version) (*pb.SystemResult, error) {
	raise := &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: version}
	return t.proposeCommand(&pb.SystemCommand{RequiredVersion: version, Operation: raise})
}

// restoreClusterVersion repeats a finalization that a recovery of the system range has lost. A range or a node has used
// version, and commands of a lower one would miss its request tokens.
func (t *term) restoreClusterVersion(version clusterversion.Version) error {
	if version <= t.GetClusterVersion() || version > clusterversion.Latest {
		return nil
	}
	_, err := t.raiseClusterVersion(version)
	if err == nil {
		t.logAudit("cluster version restored after a recovery", "cluster_version", version)
	}
	return err
}

// finalizeUpgrade raises the cluster version to the highest that any node supports, if every node does. A node that is
// down counts with the build that it ran last, unless it holds no data.
func (t *term) finalizeUpgrade(ctx context.Context, current clusterversion.Version, keepsAmbiguousGrants bool) (clusterversion.Version, error) {
	nodes := slices.DeleteFunc(t.nodes.listNodes(), func(node *pb.NodeStatus) bool {
		return node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED || node.Report.Role == pb.NodeRole_NODE_ROLE_GATEWAY && !node.IsLive
	})
	target := clusterversion.Latest
	for _, node := range nodes {
		target = max(target, node.Report.MaxClusterVersion)
	}
	if target == current {
		// This may be a retry of the request that has raised the version.
		return current, t.waitForConfigExpiry(ctx, t.confirmed.Load().config.GetVersion())
	}
	var outdatedNames []string
	for _, node := range nodes {
		if node.Report.MaxClusterVersion < target {
			outdatedNames = append(outdatedNames, node.Report.Name)
		}
	}
	if len(outdatedNames) > 0 {
		return 0, object.NewError(object.InvalidRequest, "cluster version %d is not supported by %s: upgrade or decommission them first",
			target, strings.Join(outdatedNames, ", "))
	}
	if current < clusterversion.Version4 {
		if err := t.checkAmbiguousGrants(keepsAmbiguousGrants); err != nil {
			return 0, err
		}
	}
	result, err := t.raiseClusterVersion(target)
	if err != nil {
		return 0, err
	}
	t.logAudit("cluster version raised", "cluster_version", target)
	return target, t.waitForConfigExpiry(ctx, result.State.ConfigVersion)
}

// waitForConfigExpiry waits until no gateway accepts requests with a configuration below version. It fails if ctx or the term ends.
func (t *term) waitForConfigExpiry(ctx context.Context, version uint64) error {
	t.waitForConfigReports(ctx, version, configExpiryDelay, configExpiryDelay)
	return cmp.Or(t.ctx.Err(), ctx.Err())
}
