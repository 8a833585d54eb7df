package credentials

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/keys"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// archiveTimeout bounds a wait for the archive. It is well below the timeout of a request to the controller.
const archiveTimeout = 10 * time.Second

// Term is the part of *term.Term that this package uses.
type Term interface {
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetState() *term.State
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
}

// Nodes is the part of *nodes.Registry that this package uses.
type Nodes interface {
	ListNodes(roles ...pb.NodeRole) []*pb.NodeStatus
}

// ConfigWaiter is the part of *nodes.ConfigWaiter that this package uses.
type ConfigWaiter interface {
	WaitForDistribution(ctx context.Context, version uint64)
	WaitForConfigExpiry(ctx context.Context, version uint64) error
}

// Options holds the dependencies of a KeyManager.
type Options struct {
	Term         Term
	Nodes        Nodes
	Keyring      *keyring.Keyring
	ConfigWaiter ConfigWaiter
	// WaitUntilArchived returns nil once the archive has everything that the range has applied.
	WaitUntilArchived func(context.Context, *pb.RangeDescriptor) error
}

// KeyManager changes access keys and the cluster secret.
type KeyManager struct {
	term              Term
	nodes             Nodes
	keyring           *keyring.Keyring
	configWaiter      ConfigWaiter
	waitUntilArchived func(context.Context, *pb.RangeDescriptor) error

	// skipsAbsentNodes is that of the last RotateSecret of the term.
	skipsAbsentNodes atomic.Bool
}

// New returns the KeyManager of one term.
func New(options Options) *KeyManager {
	return &KeyManager{
		term:              options.Term,
		nodes:             options.Nodes,
		keyring:           options.Keyring,
		configWaiter:      options.ConfigWaiter,
		waitUntilArchived: options.WaitUntilArchived,
	}
}

// waitUntilSystemRangeIsArchived returns nil once the archive has every command that the term has committed.
func (m *KeyManager) waitUntilSystemRangeIsArchived(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	defer context.AfterFunc(m.term.GetContext(), cancel)()
	span := keys.SpaceSystem.GetSpan()
	return m.waitUntilArchived(ctx, &pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End})
}
