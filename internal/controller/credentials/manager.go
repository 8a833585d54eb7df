package credentials

import (
	"context"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetState() *term.State
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	RequireThirdVersion(command *pb.SystemCommand, feature string) error
}

// Options holds the dependencies of a KeyManager.
type Options struct {
	Term         Term
	Nodes        *nodes.Registry
	Keyring      *keyring.Keyring
	ConfigWaiter *nodes.ConfigWaiter
}

// KeyManager changes access keys and the cluster secret.
type KeyManager struct {
	term         Term
	nodes        *nodes.Registry
	keyring      *keyring.Keyring
	configWaiter *nodes.ConfigWaiter

	// clusterKey is set by LoadClusterKey, before any other method is called.
	clusterKey *clusterkey.Key
}

// New returns the KeyManager of one term.
func New(options Options) *KeyManager {
	return &KeyManager{
		term:         options.Term,
		nodes:        options.Nodes,
		keyring:      options.Keyring,
		configWaiter: options.ConfigWaiter,
	}
}
