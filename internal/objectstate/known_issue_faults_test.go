package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// Repair copies a quarantined chunk back from a disk that has missed its deletion.
func TestKnownIssueDeletedConvertedChunkCountsAsQuarantined(t *testing.T) {
	getStateAfterDeletion := func(isConverted bool) pb.ChunkState {
		store, key, put := newLockedStore(t), makeKey("image"), newSmallPut()
		version := applySuccessfully(t, store, "image", put).Version
		writeID := put.GetPutObject().Part.WriteId
		chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: writeID, PartNumber: 1}, WriteId: writeID}
		check := &pb.CheckChunks{VolumeId: testVolumeID, Chunks: []*pb.ChunkReference{chunk}}
		if isConverted {
			check.VolumeId, check.ReencodingUptimeUs = testVolumeID-1, startUptime
			move := &pb.MoveChunk{Chunk: chunk, SourceVolumeId: testVolumeID, TargetVolumeId: check.VolumeId, ReencodingUptimeUs: startUptime}
			applySuccessfully(t, store, "image",
				&pb.Command{Time: makeTime(0), RequiredVersion: clusterversion.Latest, Operation: &pb.Command_MoveChunk{MoveChunk: move}})
		}
		recoverRanges(t, store, firstEpoch)
		resumeDeletions(t, store, firstEpoch)
		applySuccessfully(t, store, "image", objectstatetest.NewDelete(makeTime(0), version.Id))
		removal := &pb.RemoveGarbage{Records: []*pb.GarbageID{{RangeKey: key, Id: writeID}}}
		applySuccessfully(t, store, "image", &pb.Command{RequiredVersion: clusterversion.Latest, Operation: &pb.Command_RemoveGarbage{RemoveGarbage: removal}})
		advanceFloors(t, store, makeTime(day), hour)
		return store.RunQuery(key, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates[0]
	}
	require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, getStateAfterDeletion(false))
	knownissue.RequireSymptom(t, getStateAfterDeletion(true) == pb.ChunkState_CHUNK_STATE_QUARANTINED, "a converted chunk that was deleted is quarantined")
}
