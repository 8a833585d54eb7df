package systemstate

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestRecoveredVolumeRangeSkipsIDsAndGenerations(t *testing.T) {
	const epoch = 3 << 32
	r, span := newTestRange(t), keys.SpaceVolume.GetSpan()
	putVolume := func(id, generation uint64) error {
		_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutVolume{PutVolume: &pb.Volume{Id: id, Generation: generation}}})
		return err
	}
	archiveID := object.NewArchiveVolumeID(1, 2)
	require.NoError(t, putVolume(5, 1))
	require.NoError(t, putVolume(archiveID, 1))

	recovered, err := NewMachine(span, nil)
	require.NoError(t, err)
	mark := &pb.SystemCommand_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: epoch, HighestVolumeId: 9}}
	encoded, err := clusterversion.EncodeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: mark}, clusterversion.Version2)
	require.NoError(t, err)
	batch := r.db.NewIndexedBatch()
	for range 2 {
		_, err = recovered.Apply(batch, span.Start, encoded, false)
		require.NoError(t, err)
	}
	require.NoError(t, batch.Commit(pebble.NoSync))

	require.EqualValues(t, epoch, DecodeRecoveryEpoch(recovered.EncodeState()))
	require.ErrorIs(t, putVolume(5, 2), object.Conflict)
	result, err := r.runQuery(span, span.Start, &pb.SystemQuery{Operation: &pb.SystemQuery_ScanVolumes{ScanVolumes: 10}})
	require.NoError(t, err)
	var ids []uint64
	for _, volume := range result.Volumes {
		ids = append(ids, volume.Id)
		require.True(t, volume.IsSealed)
	}
	require.Equal(t, []uint64{5, 9 + skippedVolumeCount, archiveID}, ids)
}
