package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/rpc"
)

// openArchive takes the cluster key from the storage nodes, because an empty metadata node has none.
func (n *Node) openArchive(ctx context.Context, storageAddresses []string) (archivestore.Reader, error) {
	discovery, err := archivestore.DiscoverStorageNodes(ctx, n.client, storageAddresses)
	if err != nil {
		return nil, err
	}
	key, err := unwrapNewestKey(n.credentials, discovery.WrappedKeys)
	if err != nil {
		return nil, err
	}
	return archivestore.NewReader(archivestore.ReaderOptions{Client: n.client, Key: key, Addresses: storageAddresses,
		Logger: n.options.Logger}), nil
}

// unwrapNewestKey returns a cluster key with every data key that is active in one of wrappedKeys, and as many others as
// possible. With an older one, the newer blobs would count as damaged, and a recovery would lose their writes.
// A rotation that is repeated after a recovery forks the keys, so the result also opens the blobs of every fork.
func unwrapNewestKey(credentials *rpc.Credentials, wrappedKeys [][]byte) (*clusterkey.Key, error) {
	wrappedKeys = slices.SortedFunc(slices.Values(wrappedKeys), func(left, right []byte) int {
		leftList, rightList := clusterkey.DescribeDataKeys(left), clusterkey.DescribeDataKeys(right)
		return cmp.Or(rightList.ActiveIndex-leftList.ActiveIndex, rightList.Count-leftList.Count)
	})
	err := errors.New("no storage node that answers has the cluster key")
	for _, wrapped := range wrappedKeys {
		if clusterkey.DescribeDataKeys(wrapped).Count <= clusterkey.DescribeDataKeys(wrappedKeys[0]).ActiveIndex {
			continue
		}
		var key *clusterkey.Key
		if key, err = credentials.UnwrapKey(wrapped); err == nil {
			return addForks(credentials, key, wrapped, wrappedKeys), nil
		}
	}
	return nil, err
}

// addForks extends key, the content of chosen, by each of wrappedKeys that is no predecessor of chosen and that a secret unwraps.
func addForks(credentials *rpc.Credentials, key *clusterkey.Key, chosen []byte, wrappedKeys [][]byte) *clusterkey.Key {
	for _, wrapped := range wrappedKeys {
		if bytes.Equal(wrapped, chosen) || clusterkey.IsSuperseded(wrapped, chosen) {
			continue
		}
		if fork, err := credentials.UnwrapKey(wrapped); err == nil {
			key = key.WithFork(fork)
		}
	}
	return key
}
