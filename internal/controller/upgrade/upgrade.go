package upgrade

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/credentials"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const reportPollInterval = 20 * time.Millisecond

// Term is the part of *term.Term that this package uses.
type Term interface {
	Cancel(cause error)
	GetAge() time.Duration
	GetClusterID() uint64
	GetClusterVersion() clusterversion.Version
	GetState() *term.State
	GetStoreID() uint64
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	SleepFor(duration time.Duration) bool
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

// PrepareSystemRange loads the cluster key, and brings a system range of format 1 to version 2. Each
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

// createClusterKey uses the salted format only for a new cluster. One of format 1 becomes version 2, which has no salt.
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

// FinalizeUpgrade raises the cluster version to the highest that a live node supports, unless listBlockers objects.
func (u *Upgrader) FinalizeUpgrade(ctx context.Context, options *pb.UpgradeOptions) (clusterversion.Version, error) {
	statuses, err := u.waitForReports(ctx)
	if err != nil {
		return 0, err
	}
	target := clusterversion.Latest
	for _, node := range statuses {
		if node.IsLive && isRequired(node) {
			target = max(target, node.Report.MaxClusterVersion)
		}
	}
	if config := u.term.GetState().Config; target == config.ClusterVersion {
		// This may be a retry of the request that has raised the version.
		return target, u.configWaiter.WaitForConfigExpiry(ctx, config.Version)
	}
	if blockers := listBlockers(statuses, target, options); len(blockers) > 0 {
		return 0, object.NewError(object.InvalidRequest, "%s", strings.Join(blockers, "; "))
	}
	result, err := u.RaiseClusterVersion(target)
	if err != nil {
		return 0, err
	}
	u.term.LogAudit("cluster version raised", "cluster_version", target, "options", options)
	return target, u.configWaiter.WaitForConfigExpiry(ctx, result.State.ConfigVersion)
}

// waitForReports returns the nodes once each has reported in this term or is not live. A new term knows only their
// registrations.
func (u *Upgrader) waitForReports(ctx context.Context) ([]*pb.NodeStatus, error) {
	for {
		statuses := u.nodes.ListNodes()
		if !slices.ContainsFunc(statuses, func(node *pb.NodeStatus) bool { return node.IsLive && !node.HasReported }) {
			return statuses, nil
		}
		if !u.term.SleepFor(reportPollInterval) || ctx.Err() != nil {
			return nil, context.Canceled
		}
	}
}
