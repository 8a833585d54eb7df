package objectstate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// Repair copies a quarantined chunk back from a disk that has missed its deletion.
func TestConvertedChunkIsQuarantinedOnlyIfItsMoveOrCommitMayBeLost(t *testing.T) {
	const quarantined, reclaimable = pb.ChunkState_CHUNK_STATE_QUARANTINED, pb.ChunkState_CHUNK_STATE_RECLAIMABLE
	type history struct{ isCommitted, isOld, isMoved, isDeleted bool }
	for events, expected := range map[history]pb.ChunkState{
		{}:                               quarantined,
		{isCommitted: true}:              quarantined,
		{isCommitted: true, isOld: true}: quarantined,
		{isCommitted: true, isMoved: true, isDeleted: true}:              reclaimable,
		{isCommitted: true, isOld: true, isMoved: true, isDeleted: true}: reclaimable,
	} {
		t.Run(fmt.Sprintf("%+v", events), func(t *testing.T) {
			store, key, put := newLockedStore(t), makeKey("image"), newSmallPut()
			writeID := put.GetPutObject().Part.WriteId
			var version *pb.VersionID
			if events.isCommitted {
				version = applySuccessfully(t, store, "image", put).Version.Id
			}
			var elapsed int64
			if events.isOld {
				elapsed = day
				advanceFloors(t, store, makeTime(elapsed), hour)
			}
			chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: writeID, PartNumber: 1}, WriteId: writeID}
			check := &pb.CheckChunks{VolumeId: testVolumeID - 1, ReencodingUptimeUs: startUptime + elapsed, Chunks: []*pb.ChunkReference{chunk}}
			applyCommand := func(command *pb.Command) {
				command.RequiredVersion = clusterversion.Latest
				applySuccessfully(t, store, "image", command)
			}
			if events.isMoved {
				move := &pb.MoveChunk{Chunk: chunk, SourceVolumeId: testVolumeID, TargetVolumeId: check.VolumeId, ReencodingUptimeUs: check.ReencodingUptimeUs}
				applyCommand(&pb.Command{Time: makeTime(elapsed), Operation: &pb.Command_MoveChunk{MoveChunk: move}})
			}
			recoverRanges(t, store, firstEpoch)
			resumeDeletions(t, store, firstEpoch)
			if events.isDeleted {
				applySuccessfully(t, store, "image", objectstatetest.NewDelete(makeTime(elapsed), version))
				removal := &pb.RemoveGarbage{Records: []*pb.GarbageID{{RangeKey: key, Id: writeID}}}
				applyCommand(&pb.Command{Operation: &pb.Command_RemoveGarbage{RemoveGarbage: removal}})
			}
			advanceFloors(t, store, makeTime(elapsed+day), hour)
			require.Equal(t, expected, store.RunQuery(key, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates[0])
		})
	}
}
