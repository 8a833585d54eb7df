package marks

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

// A recovery has fenced a and b, and the former tier reaches c and the restored b.
func TestKnownIssueRestoredFenceHolderRevivesAReplacedTier(t *testing.T) {
	var image *volumefile.MemoryFS
	fileSystem := volumefile.NewMemoryFS()
	runFenceHolder(t, fileSystem, func(t *testing.T, k *Keeper) {
		require.NoError(t, registerBootNumber(t, k, 1))
		image = fileSystem.CloneAfterCrash(nil)
		_, err := k.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 1, CallerVersion: clusterversion.Latest,
			Fences: []*pb.Mark{witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))}})
		require.NoError(t, err)
	})
	runFenceHolder(t, image, func(t *testing.T, k *Keeper) {
		request := &pb.TierLeaseRequest{Sequence: 1, StorageSets: []*pb.StorageSet{makeStorageSet("a", "b", "c")}}
		grant, err := k.grantLease(t.Context(), request)
		require.NoError(t, err)
		lease := new(witness.GrantCombiner).CombineGrants(request, map[string]*pb.TierLease{"b": grant, "c": {}}, nil, 1)
		knownissue.RequireSymptom(t, lease.GetDurationUs() > 0, "the replaced tier obtains a lease")
	})
}

// The other two disks could hold a later placement.
func TestKnownIssueWitnessAbstainsAfterLosingHalfOfItsDisksWhileDown(t *testing.T) {
	knownissue.RequireSymptom(t, startWithMask(t, registerBootsWithMasks(t, "...."), "..xx") == 0, "the witness abstains despite two current files")
}

// The node may have run on only the failed disk since. With 3 storage nodes, the proof of a clean shutdown needs every confirmation.
func TestKnownIssueWitnessWithAFailedDiskConfirmsNoShutdown(t *testing.T) {
	entry := runWithMask(t, registerBootsWithMasks(t, ".x"), ".x", 0)
	require.EqualValues(t, 1, entry.GetNumber())
	knownissue.RequireSymptom(t, entry.MayBeOutdated, "the current boot entry confirms nothing")
}

// The previous release wrote no placement. The peers were upgraded in the same state, so they abstain too.
func TestKnownIssueWitnessesUpgradedFirstAllAbstain(t *testing.T) {
	fileSystem, disks := registerBootsWithMasks(t, "...xx"), &maskedDisks{fakeDisks: fakeDisks{clusterID: 1}}
	disks.mask.Store("...xx")
	for _, disk := range disks.ListDisks()[:3] {
		require.NoError(t, fileSystem.RemoveFile(disk.Path+"/"+placementFileName))
	}
	options := makeOptions(t, fileSystem, fakeDisks{})
	options.Disks = disks
	options.GetClusterVersion = func() clusterversion.Version { return clusterversion.Version3 }
	options.GetContacts = func() *pb.Contacts { return &pb.Contacts{StorageNodes: makeStorageSet("a", "b", "c").Nodes} }
	options.FetchMarks = func(context.Context, string) ([]*pb.Mark, error) { return nil, syscall.EAGAIN }
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		time.Sleep(3 * abstentionTimeout)
		knownissue.RequireSymptom(t, k.IsWitnessUnavailable(), "the witness abstains despite a current file")
	})
}
