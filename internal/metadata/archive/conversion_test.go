package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestConversionMovesBlobsOnceTheirCopiesAreDurable(t *testing.T) {
	formerID, currentID := object.NewArchiveVolumeID(6, 3), object.NewArchiveVolumeID(4, 3)
	settings := &pb.Settings{ErasureCode: &pb.RedundancyCode{DataCount: 4, ParityCount: 3}}
	store := &archivetest.Store{VolumeID: formerID}
	c := newCollector(NewWriter(Options{Blobs: store, GetSettings: func() *pb.Settings { return settings }}))
	base := makeTestBase("az", Position{1, 0, 1, 5}, 1)
	require.NoError(t, c.writeMessage(t.Context(), base.name, base.message))
	runPass := func() (volumeIDs []uint64) {
		_, err := c.runPass(t.Context(), nil)
		require.NoError(t, err)
		listing, err := store.ListBlobs(t.Context())
		require.NoError(t, err)
		for _, blob := range listing.Blobs {
			require.NoError(t, readMessage(t.Context(), store, blob.Blob, &pb.ArchiveBase{}))
			volumeIDs = append(volumeIDs, blob.Address.VolumeId)
		}
		return volumeIDs
	}
	store.VolumeID = currentID
	require.Equal(t, []uint64{formerID}, runPass(), "no conversion is ordered")
	settings.Conversion, store.VolumeID = &pb.Conversion{Code: settings.ErasureCode}, formerID
	require.Equal(t, []uint64{formerID}, runPass(), "no volume of the code is open")
	store.VolumeID = object.NewArchiveVolumeID(1, 3)
	require.Equal(t, []uint64{formerID}, runPass(), "only replicated volumes are open")
	store.VolumeID = currentID
	require.Equal(t, []uint64{formerID, currentID}, runPass())

	store.SetState(base.name.String(), archivestore.Readable)
	store.SetFailures("a node is away")
	for range 3 {
		require.Equal(t, []uint64{formerID, currentID}, runPass(), "the copy is not durable")
	}
	store.SetFailures()
	for range 2 {
		require.Equal(t, []uint64{formerID, currentID, currentID}, runPass())
	}
	require.Equal(t, []uint64{currentID, currentID}, runPass())
}
