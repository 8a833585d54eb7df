package node

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	secretPollInterval = 500 * time.Millisecond
	// keyOfferFanOut is the number of nodes to which a node offers its wrapped key in each interval.
	keyOfferFanOut = 3
)

// runKeyring follows the secret files. While the controller does not confirm the node's rewrapped key, it offers that key
// to the metadata nodes, which may all have disks from before the rotation.
func (n *Node) runKeyring(ctx context.Context) {
	for clock.WaitForDuration(ctx, secretPollInterval) == nil {
		n.keyring.ReloadFiles()
		switch wrapped := n.keyring.GetWrappedKey(); {
		case wrapped == nil:
			// Without a stored key, only the join nodes can show that the secret is wrong.
			if err := n.keyring.CheckJoinNodes(ctx); err != nil {
				n.reportFailure(fmt.Errorf("no node in --join holds the secret in --secret-file: %w", err))
			}
		case clusterkey.IsRewrapped(wrapped) && (!n.member.IsReady() || !bytes.Equal(wrapped, n.config.Load().GetWrappedClusterKey())):
			addresses := slices.Concat(n.options.JoinAddresses, metadataclient.ListAddresses(n.metadata.GetContacts()))
			rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
			_ = n.keyring.ExchangeKeys(ctx, addresses[:min(len(addresses), keyOfferFanOut)]) // The next interval repeats it.
		}
	}
}

// checkStoredKey fails unless the node can use a wrapped key from the disk that holds file.
func (n *Node) checkStoredKey(wrapped []byte, file contactsFile) error {
	if n.config.Load() != nil {
		return n.keyring.CheckKey(wrapped)
	}
	contacts, _ := loadContacts(file) // runContactsFile reports a damaged file.
	return n.keyring.WaitForKey(wrapped, metadataclient.ListAddresses(contacts)...)
}

// describeStoredKey completes a report whose HasSupersededKey refers to the key of the configuration. The keyring may
// have a newer one from a disk or a peer, and the controller must not derive a second successor from the older one.
func (n *Node) describeStoredKey(report *pb.SecretReport) {
	newest := n.keyring.GetWrappedKey()
	report.KeyDigest = clusterkey.ComputeDigest(newest)
	report.HasSupersededKey = report.HasSupersededKey || !bytes.Equal(newest, n.config.Load().GetWrappedClusterKey())
}
