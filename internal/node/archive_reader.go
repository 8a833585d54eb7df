package node

import (
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clusterkey"
)

// openArchive takes the cluster key from the storage nodes, because an empty metadata node has none.
func (n *Node) openArchive(ctx context.Context, storageAddresses []string) (archivestore.Reader, error) {
	discovery, err := archivestore.DiscoverStorageNodes(ctx, n.client, storageAddresses)
	if err != nil {
		return nil, err
	}
	err = errors.New("no storage node that answers has the cluster key")
	for _, wrapped := range discovery.WrappedKeys {
		var key *clusterkey.Key
		if key, err = n.credentials.UnwrapKey(wrapped); err == nil {
			return archivestore.NewReader(archivestore.ReaderOptions{Client: n.client, Key: key, Addresses: storageAddresses,
				Logger: n.options.Logger}), nil
		}
	}
	return nil, err
}
