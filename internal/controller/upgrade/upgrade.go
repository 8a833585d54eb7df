package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/credentials"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	GetClusterVersion() clusterversion.Version
	GetState() *term.State
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
}

// Options holds the dependencies of an Upgrader.
type Options struct {
	Term         Term
	Nodes        *nodes.Registry
	Keyring      *keyring.Keyring
	Keys         *credentials.KeyManager
	ConfigWaiter *nodes.ConfigWaiter
}

// Upgrader raises the cluster version.
type Upgrader struct {
	term         Term
	nodes        *nodes.Registry
	keyring      *keyring.Keyring
	keys         *credentials.KeyManager
	configWaiter *nodes.ConfigWaiter
}

// New returns the Upgrader of one term.
func New(options Options) *Upgrader {
	return &Upgrader{
		term:         options.Term,
		nodes:        options.Nodes,
		keyring:      options.Keyring,
		keys:         options.Keys,
		configWaiter: options.ConfigWaiter,
	}
}

// checkAmbiguousGrants fails while a grant may be that of a former owner of its bucket's name, unless the operator keeps those grants.
func (u *Upgrader) checkAmbiguousGrants(keepsGrants bool) error {
	var grants []systemstate.AmbiguousGrant
	if err := u.term.ReadView(func(view statemachine.View) (err error) {
		grants, err = systemstate.ListAmbiguousGrants(view)
		return err
	}); err != nil {
		return err
	}
	var lines strings.Builder
	for _, grant := range grants {
		if keepsGrants {
			u.term.LogAudit("ambiguous grant kept", "access_key", grant.AccessKeyID, "bucket", grant.BucketName)
		} else {
			fmt.Fprintf(&lines, "\n  access key %s (%.64q), bucket %s", grant.AccessKeyID, grant.AccessKeyName, grant.BucketName)
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	return object.NewError(object.InvalidRequest, "an earlier release may have stored these grants for a deleted bucket whose name was reused. "+
		"Remove those of former owners with `rangestore key revoke`, and repeat this command with --keep-grants if any remain:%s", &lines)
}

// PrepareSystemRange loads the cluster key, and brings a system range of format 1 to version Base. Each
// step can be repeated, and that version is raised last, so the next term finishes what an interrupted one began.
func (u *Upgrader) PrepareSystemRange(state *pb.SystemState) (err error) {
	if state.WrappedClusterKey == nil {
		result, err := u.createClusterKey(state.Settings == nil)
		if err != nil {
			return err
		}
		state = result.State
	}
	if err := u.keys.LoadClusterKey(state.WrappedClusterKey); err != nil {
		return err
	}
	if state.ClusterVersion >= clusterversion.Version2 {
		return nil
	}
	if err := u.keys.SealStoredSecrets(); err != nil {
		return err
	}
	_, err = u.RaiseClusterVersion(clusterversion.Version2)
	return err
}

// createClusterKey uses the salted format only for a new cluster. One of format 1 becomes version Base, which has no salt.
func (u *Upgrader) createClusterKey(isNewCluster bool) (*pb.SystemResult, error) {
	if !isNewCluster {
		creation := &pb.SystemCommand_CreateClusterKey{CreateClusterKey: u.keyring.GetSecret().CreateUnsaltedKey()}
		return u.term.ProposeCommand(&pb.SystemCommand{Operation: creation})
	}
	if _, err := u.RaiseClusterVersion(clusterversion.Latest); err != nil {
		return nil, err
	}
	creation := &pb.SystemCommand_CreateClusterKey{CreateClusterKey: u.keyring.GetSecret().CreateWrappedKey()}
	return u.term.ProposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: creation})
}

// RaiseClusterVersion commits version without any check of the nodes.
func (u *Upgrader) RaiseClusterVersion(version clusterversion.Version) (*pb.SystemResult, error) {
	raise := &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: version}
	return u.term.ProposeCommand(&pb.SystemCommand{RequiredVersion: version, Operation: raise})
}

// RestoreClusterVersion repeats a finalization that a recovery of the system range has lost. A range or a node has used
// version, and commands of a lower one would miss its request tokens.
func (u *Upgrader) RestoreClusterVersion(version clusterversion.Version) error {
	if version <= u.term.GetClusterVersion() || version > clusterversion.Latest {
		return nil
	}
	_, err := u.RaiseClusterVersion(version)
	if err == nil {
		u.term.LogAudit("cluster version restored after a recovery", "cluster_version", version)
	}
	return err
}

// FinalizeUpgrade raises the cluster version to the highest that any node supports, if every node does. A node that is
// down counts with the build that it ran last, unless it holds no data.
func (u *Upgrader) FinalizeUpgrade(ctx context.Context, current clusterversion.Version, keepsAmbiguousGrants bool) (clusterversion.Version, error) {
	nodes := slices.DeleteFunc(u.nodes.ListNodes(), func(node *pb.NodeStatus) bool {
		return node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED || node.Report.Role == pb.NodeRole_NODE_ROLE_GATEWAY && !node.IsLive
	})
	target := clusterversion.Latest
	for _, node := range nodes {
		target = max(target, node.Report.MaxClusterVersion)
	}
	if target == current {
		// This may be a retry of the request that has raised the version.
		return current, u.configWaiter.WaitForConfigExpiry(ctx, u.term.GetState().Config.GetVersion())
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
		if err := u.checkAmbiguousGrants(keepsAmbiguousGrants); err != nil {
			return 0, err
		}
	}
	result, err := u.RaiseClusterVersion(target)
	if err != nil {
		return 0, err
	}
	u.term.LogAudit("cluster version raised", "cluster_version", target)
	return target, u.configWaiter.WaitForConfigExpiry(ctx, result.State.ConfigVersion)
}
