package operator

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/admin/recovery"
	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// deleteBlobs removes the selected blobs of the archive from every disk.
func (o *failureFixture) deleteBlobs(isSelected func(archive.Name) bool) {
	var addresses []string
	for _, name := range storageNames {
		addresses = append(addresses, o.getAddress(name))
	}
	client := o.cluster.Admin
	tier, err := archivestore.DiscoverStorageNodes(o.Context(), client.Transport, addresses)
	require.NoError(o, err)
	key, err := client.Credentials.UnwrapKey(tier.WrappedKeys[0])
	require.NoError(o, err)
	reader := archivestore.NewReader(archivestore.ReaderOptions{Client: client.Transport, Key: key,
		Addresses: addresses, Logger: slog.Default()})
	listing, err := reader.ListBlobs(o.Context())
	require.NoError(o, err)
	chunks := map[uint64][]*pb.ChunkID{}
	for _, blob := range listing.Blobs {
		name, err := archive.ParseName(blob.Name)
		require.NoError(o, err)
		if isSelected(name) {
			chunks[blob.Address.VolumeId] = append(chunks[blob.Address.VolumeId], &pb.ChunkID{WriteId: blob.Address.WriteId})
		}
	}
	require.NotEmpty(o, chunks)
	for _, node := range tier.Nodes {
		for _, disk := range node.Disks {
			for _, member := range disk.Members {
				request := &pb.DeleteShardsRequest{Member: &pb.MemberID{DiskId: disk.DiskId, VolumeId: member.VolumeId},
					Chunks: chunks[member.VolumeId]}
				_, err := rpc.DeleteShards.Call(o.Context(), client.Transport, node.Address, request)
				require.NoError(o, err)
			}
		}
	}
}

func TestRecoverStatesTheLossOfBlobs(t *testing.T) {
	o := startFailureFixture(t)
	lost := runJSON[[]admin.Range](t, o.cluster, "range", "list", "--bucket", bucket)[0]
	o.waitUntilArchived()
	eraseNodes(t, o.cluster, metadataNames...)
	o.deleteBlobs(func(name archive.Name) bool { return fmt.Sprintf("%016x", name.RangeID) == lost.RangeID })
	o.requireRefusal("keys from " + lost.StartKey)

	damaged := slices.DeleteFunc(o.runRecover("--accept-loss").Ranges, func(recovered recovery.RecoveredRange) bool {
		return len(recovered.AcceptedDefects) == 0
	})
	require.Len(t, damaged, 1)
	require.Equal(t, []string{bucket}, damaged[0].Buckets)
	require.Zero(t, damaged[0].CompleteUntil)
	require.NoError(t, putObject(t.Context(), o.client, "after", "after"))
	requireObject(t, o.client, "after", "after")
}

func TestRecoverRefusesWithoutAnArchive(t *testing.T) {
	o := startFailureFixture(t)
	o.waitUntilArchived()
	eraseNodes(t, o.cluster, metadataNames...)
	o.deleteBlobs(func(archive.Name) bool { return true })
	o.requireRefusal("no archive of the system range is readable on storage-0 at", "--accept-loss")
}

func TestRecoverWithoutAMajorityOfTheStorageNodes(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, "storage-0", "storage-1")
	eraseNodes(t, d.cluster, metadataNames...)
	d.requireRefusal("--destroyed-storage-nodes", "--accept-loss")
	// No rebuilt range could resume with 2 of 4 witnesses.
	d.requireRefusal("a majority of the witnesses is required", "--accept-loss", "--destroyed-storage-nodes", d.getAddress("storage-0"))
	output := d.cluster.RunCommand(t, "recover", "--accept-loss", "--destroyed-storage-nodes", d.getAddress("storage-0")+","+d.getAddress("storage-1"))
	require.Regexp(t, `(?m)^backups +2 +20\d\d-`, string(output))
	d.runRecover()
	d.requireRecovered()
}

// Each replica has lost other records, so `node accept-replicas` cannot help.
func TestRecoverReplacesDivergedReplicas(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	for _, name := range metadataNames {
		d.stopCleanly(name)
	}
	for index, column := range []keys.Column{keys.ColumnLive, keys.ColumnVersion, keys.ColumnPart} {
		directory := filepath.Join(d.cluster.GetNode(metadataNames[index]).DataDirectory, "pebble")
		db, err := pebble.Open(directory, &pebble.Options{})
		require.NoError(t, err)
		lower, upper := keys.SpaceObject.GetSpan().GetBounds(column)
		require.NoError(t, errors.Join(db.DeleteRange(lower, upper, pebble.Sync), db.Close(), os.Remove(filepath.Join(directory, "INVENTORY"))))
	}
	startNodes(t, d.cluster, metadataNames...)
	d.cluster.WaitUntilHealthy(t)
	d.cluster.RunCommand(t, "settings", "--scrub-interval", "2s")
	d.runLastCommand("ranges_unconfirmed")
	d.requireRecovered()
	d.cluster.WaitUntilHealthy(t)
}
