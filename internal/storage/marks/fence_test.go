package marks

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

func makeStorageSet(addresses ...string) *pb.StorageSet {
	set := &pb.StorageSet{}
	for _, address := range addresses {
		set.Nodes = append(set.Nodes, &pb.NamedAddress{Address: address})
	}
	return set
}

// runFenceHolder runs a node whose contacts name the storage nodes a, b and c.
func runFenceHolder(t *testing.T, fileSystem volumefile.FS, test func(*testing.T, *Keeper)) {
	secret, err := clusterkey.ParseSecret([]byte("0123456789abcdef"))
	require.NoError(t, err)
	key, err := secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(t, err)
	options := makeOptions(t, fileSystem, fakeDisks{1, []string{"/"}})
	options.GetKey = func() *clusterkey.Key { return key }
	options.GetContacts = func() *pb.Contacts {
		return &pb.Contacts{StorageNodes: makeStorageSet("a", "b", "c").Nodes, ClusterVersion: clusterversion.Version4}
	}
	runInBubble(t, options, test)
}

// The node has restarted without a controller, so only its contacts have the cluster version.
func TestFenceOfAnEarlierReleaseIsRefused(t *testing.T) {
	runFenceHolder(t, volumefile.NewMemoryFS(), func(t *testing.T, k *Keeper) {
		fence := witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))
		_, err := k.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 1, Fences: []*pb.Mark{fence}})
		require.ErrorContains(t, err, "the cluster has version 4")
		require.Empty(t, k.table.ListMarks())
	})
}

// Node d joins with the grants of b and c, and b crashes at once. A recovery then reaches a and b, while c and d are half of the new set.
func TestRestartedNodeKnowsAChangeOfTheStorageSet(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	current, next := makeStorageSet("a", "b", "c"), makeStorageSet("a", "b", "c", "d")
	findUnfencedQuorum := func(t *testing.T, k *Keeper) []string {
		response, err := k.storeFences(t.Context(), &pb.FenceRequest{})
		require.NoError(t, err)
		return witness.FindUnfencedQuorum(map[string]*pb.WitnessFenceResponse{"a": {}, "b": response}, nil)
	}
	runFenceHolder(t, fileSystem, func(t *testing.T, k *Keeper) {
		_, err := k.grantLease(t.Context(), &pb.TierLeaseRequest{Sequence: 1, StorageSets: []*pb.StorageSet{current, next}})
		require.NoError(t, err)
		fileSystem = fileSystem.CloneAfterCrash(nil)
	})
	runFenceHolder(t, fileSystem, func(t *testing.T, k *Keeper) {
		require.Equal(t, []string{"c", "d"}, findUnfencedQuorum(t, k))
		// The change has failed.
		_, err := k.grantLease(t.Context(), &pb.TierLeaseRequest{Sequence: 2, StorageSets: []*pb.StorageSet{current}})
		require.NoError(t, err)
	})
	runFenceHolder(t, fileSystem, func(t *testing.T, k *Keeper) { require.Nil(t, findUnfencedQuorum(t, k)) })
}

func TestNodeRefusesAnswersOfARangeThatItHasFenced(t *testing.T) {
	fileSystem, epoch := volumefile.NewMemoryFS(), witness.GetNextRebuildEpoch(0)
	runFenceHolder(t, fileSystem, func(t *testing.T, k *Keeper) {
		_, err := k.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 1, CallerVersion: clusterversion.Latest,
			Fences: []*pb.Mark{witness.MakeFence(keys.GetFullSpan(), epoch)}})
		require.NoError(t, err)
		require.Error(t, k.CheckAnswer(keys.MakeSystemKey(), 1))
	})
	runFenceHolder(t, fileSystem, func(t *testing.T, k *Keeper) {
		require.NoError(t, k.waitForLoad(t.Context()))
		require.Error(t, k.CheckAnswer(keys.MakeSystemKey(), 1))
		require.NoError(t, k.CheckAnswer(keys.MakeSystemKey(), epoch))
	})
}

func TestWitnessAbstainsWhileTheKeyOfItsMarksIsUnreadable(t *testing.T) {
	var key *clusterkey.Key
	fileSystem, claims := volumefile.NewMemoryFS(), makeClaims(1, 1, 10)
	claims[0].StartKey, claims[0].EndKey = keys.MakeObjectKey(1, "a"), keys.MakeObjectKey(1, "b")
	options := makeOptions(t, fileSystem, fakeDisks{1, []string{"/"}})
	runFenceHolder(t, fileSystem, func(_ *testing.T, k *Keeper) { key = k.options.GetKey() })
	options.GetKey, options.GetClusterVersion = func() *clusterkey.Key { return key }, func() clusterversion.Version { return clusterversion.Latest }
	runKeeperWithOptions(t, options, claims)

	var loadedKey atomic.Pointer[clusterkey.Key]
	var isReadable atomic.Bool
	options.GetKey, options.GetClusterVersion = loadedKey.Load, func() clusterversion.Version { return 0 }
	options.ReloadKey = func(string) error {
		if !isReadable.Load() {
			return syscall.EIO
		}
		loadedKey.Store(key)
		return nil
	}
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		require.Error(t, k.waitForLoad(t.Context()))
		isReadable.Store(true)
		time.Sleep(2 * loadRetryInterval)
		claims[0].Progress--
		response, err := k.submitClaims(t.Context(), &pb.WitnessRequest{Claims: claims})
		require.NoError(t, err)
		require.Len(t, response.Conflicts, 1)
	})
}
