package objectstate_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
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

// checkChunkAfterMoveAndDeletion returns the states of a chunk in its former and its last volume, after commands of version.
func checkChunkAfterMoveAndDeletion(t *testing.T, version clusterversion.Version, targetID uint64, isMovedAfterRecovery bool,
) (source, target pb.ChunkState) {
	store, key, put := objectstatetest.NewStore(t), makeKey("image"), newSmallPut()
	applyCommand := func(command *pb.Command) *pb.Outcome {
		command.RequiredVersion = version
		return applySuccessfully(t, store, "image", command)
	}
	configureBucket(t, store, &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED})
	writeID, versionID := put.GetPutObject().Part.WriteId, applyCommand(put).Version.Id
	chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: writeID, PartNumber: 1}, WriteId: writeID}
	move := &pb.MoveChunk{Chunk: chunk, SourceVolumeId: testVolumeID, TargetVolumeId: targetID, ReencodingUptimeUs: startUptime}
	moveChunk := func() {
		applyCommand(&pb.Command{Time: makeTime(0), Operation: &pb.Command_MoveChunk{MoveChunk: move}})
	}
	if !isMovedAfterRecovery {
		moveChunk()
	}
	recoverRanges(t, store, firstEpoch)
	resumeDeletions(t, store, firstEpoch)
	if isMovedAfterRecovery {
		moveChunk()
	}
	applyCommand(objectstatetest.NewDelete(makeTime(0), versionID))
	removal := &pb.RemoveGarbage{}
	store.ReadRange(key, func(view statemachine.View) error {
		page, err := objectstate.ScanGarbage(view, nil, math.MaxInt64)
		for _, garbage := range page.Due {
			removal.Records = append(removal.Records, garbage.ID)
		}
		return err
	})
	require.Len(t, removal.Records, 2)
	applyCommand(&pb.Command{Operation: &pb.Command_RemoveGarbage{RemoveGarbage: removal}})
	advanceFloors(t, store, makeTime(day), hour)
	getState := func(volumeID uint64, reencodingUptime int64) pb.ChunkState {
		check := &pb.CheckChunks{VolumeId: volumeID, ReencodingUptimeUs: reencodingUptime, Chunks: []*pb.ChunkReference{chunk}}
		return store.RunQuery(key, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates[0]
	}
	return getState(testVolumeID, 0), getState(targetID, startUptime)
}

func TestDeletedChunkIsReclaimableInTheVolumeThatItLeftAfterARecovery(t *testing.T) {
	source, target := checkChunkAfterMoveAndDeletion(t, clusterversion.Version6, 1<<40, true)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, source)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, target)
}

// The leader compares the answers of its replicas, which may run the release of that version.
func TestConvertedChunkHasTheStatesOfClusterVersion5UntilTheFinalization(t *testing.T) {
	_, target := checkChunkAfterMoveAndDeletion(t, clusterversion.Version5, testVolumeID-1, false)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, target)
	source, _ := checkChunkAfterMoveAndDeletion(t, clusterversion.Version5, 1<<40, true)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, source)
}
