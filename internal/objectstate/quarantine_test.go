package objectstate_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestQuarantineCoversEveryResumeAndSurvivesASplit(t *testing.T) {
	const second = 1_000_000
	store, key := objectstatetest.NewStore(t), keys.MakeObjectKey(1, "z")
	for start := int64(10); start <= 100; start += 10 {
		resume := &pb.ResumeRange{Quarantine: &pb.UptimeInterval{StartUs: start * second, EndUs: (start + 2) * second}}
		store.ApplyCommand(key, &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: resume}})
	}
	store.SplitRange(keys.MakeObjectKey(1, "m"))
	store.ApplyCommand(key, &pb.Command{Time: &pb.CommandTime{UptimeUs: 200 * second},
		Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: second}}})
	getState := func(start int64) pb.ChunkState {
		id := object.NewWriteID(start * second)
		chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: id[:], PartNumber: 1}, WriteId: id[:]}
		check := &pb.CheckChunks{Chunks: []*pb.ChunkReference{chunk}}
		return store.RunQuery(key, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates[0]
	}
	for start := int64(10); start <= 100; start += 10 {
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, getState(start), start)
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, getState(start+2), start)
	}
	for _, start := range []int64{9, 95, 103} {
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, getState(start), start)
	}
}

func TestEndOfAQuarantineSparesLaterOnes(t *testing.T) {
	store, key := newLockedStore(t), makeKey("key")
	endQuarantine := func(request *pb.EndQuarantine) {
		command := &pb.Command{RequiredVersion: clusterversion.Version5, Operation: &pb.Command_EndQuarantine{EndQuarantine: request}}
		require.Nil(t, store.ApplyCommand(key, command).Error)
	}
	requireState := func(expected pb.ChunkState, volumeID uint64, offset int64) {
		t.Helper()
		id := object.NewWriteID(startUptime + offset)
		chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: id[:], PartNumber: 1}, WriteId: id[:]}
		require.Equal(t, expected, getChunkState(store, volumeID, chunk))
	}
	getLastVolumeID := func() uint64 {
		position := keys.AppendRecordKey(nil, keys.ColumnPart, key)
		query := &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: &pb.ScanReferences{Start: position, End: position}}}
		return store.RunQuery(key, query).ReferencePage.LastQuarantinedVolumeId
	}
	const quarantined, reclaimable = pb.ChunkState_CHUNK_STATE_QUARANTINED, pb.ChunkState_CHUNK_STATE_RECLAIMABLE
	require.Zero(t, getLastVolumeID())
	recoverRanges(t, store, firstEpoch)
	for _, offset := range []int64{day, 2 * day} {
		resume := &pb.ResumeRange{Quarantine: &pb.UptimeInterval{StartUs: startUptime + offset, EndUs: startUptime + offset + hour}}
		store.ApplyCommand(key, &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: resume}})
	}
	advanceFloors(t, store, makeTime(3*day), hour)

	endQuarantine(&pb.EndQuarantine{Epoch: firstEpoch, EndUptimeUs: startUptime + day + hour})
	requireState(reclaimable, testVolumeID+1, day)
	requireState(quarantined, testVolumeID+1, 2*day)
	requireState(quarantined, testVolumeID, hour) // The range holds its deletions.
	require.EqualValues(t, uint64(math.MaxUint64), getLastVolumeID())

	resumeDeletions(t, store, firstEpoch)
	endQuarantine(&pb.EndQuarantine{EndUptimeUs: startUptime + 3*day})
	requireState(quarantined, testVolumeID, hour) // The command precedes the recovery.
	require.EqualValues(t, testVolumeID, getLastVolumeID())
	endQuarantine(&pb.EndQuarantine{Epoch: firstEpoch})
	requireState(reclaimable, testVolumeID, hour)
	require.Zero(t, getLastVolumeID())

	recoverRanges(t, store, secondEpoch)
	advanceFloors(t, store, makeTime(4*day), hour)
	requireState(reclaimable, testVolumeID, hour)
	requireState(quarantined, testVolumeID, 3*day)
}
