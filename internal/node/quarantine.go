package node

import (
	"errors"

	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/replica"
)

// IsRestartable reports whether a node that has failed with err can be closed and started again in this process.
func IsRestartable(err error) bool {
	return errors.Is(err, replica.ErrQuarantined) || errors.Is(err, replica.ErrReadableAgain)
}

// GetKeyring returns Options.PreviousKeyring for the restart of the node.
func (n *Node) GetKeyring() *keyring.Keyring { return n.keyring }
