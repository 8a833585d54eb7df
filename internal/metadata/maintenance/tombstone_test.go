package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func (f *fixture) getChunkState(uploadID []byte, part *pb.Part) pb.ChunkState {
	owner := &pb.ChunkOwner{RangeKey: makeKey("a"), ContentId: uploadID, PartNumber: part.Number}
	check := &pb.CheckChunks{VolumeId: part.VolumeIds[0], Chunks: []*pb.ChunkReference{{Owner: owner, WriteId: part.WriteId}}}
	return f.RunQuery(owner.RangeKey, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates[0]
}

func TestReclaimedPartsAreReclaimableBeforeTheCommitFloor(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version4)
		abortedID, aborted := f.startUpload("a", healthyVolumeID)
		f.applyCommand("a", objectstatetest.NewAbort(f.GetTime(), abortedID))
		overwrittenID, overwritten := f.startUpload("a", healthyVolumeID)
		f.applyCommand("a", objectstatetest.NewComplete(f.GetTime(), overwrittenID, []*pb.Part{overwritten}))
		currentID, current := f.startUpload("a", healthyVolumeID)
		omitted := objectstatetest.NewPart(2, 1, f.GetTime().UptimeUs, healthyVolumeID)
		f.applyCommand("a", objectstatetest.NewCommitPart(f.GetTime(), currentID, omitted))
		f.applyCommand("a", objectstatetest.NewComplete(f.GetTime(), currentID, []*pb.Part{current}))
		openID, committed := f.startUpload("a", healthyVolumeID)
		uncommitted := objectstatetest.NewPart(2, 1, f.GetTime().UptimeUs, healthyVolumeID)

		advanceTime(commitFloor - reclaimDelay)
		require.Zero(t, f.CountRecords(keys.ColumnGarbage))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(abortedID, aborted))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(overwrittenID, overwritten))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(currentID, omitted))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_REFERENCED, f.getChunkState(currentID, current))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_REFERENCED, f.getChunkState(openID, committed))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_UNDECIDED, f.getChunkState(openID, uncommitted))

		advanceTime(2 * commitFloor)
		require.Zero(t, f.CountRecords(keys.ColumnToken))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(abortedID, aborted))
	})
}

func TestFencedWriteGetsNoTombstone(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version4)
		overwritten := f.putObject("a")
		f.putObject("a")
		advanceTime(2 * reclaimDelay)
		require.True(t, f.isDeleted(overwritten))
		require.Equal(t, 1, f.CountRecords(keys.ColumnToken))
	})
}

// Lost commands may have committed a part and completed its upload, which the recovered range then aborts.
func TestTombstoneDoesNotReleaseAQuarantinedPart(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version4, clusterversion.Version5} {
		runWithWorker(t, nil, func(t *testing.T, f *fixture) {
			f.clusterVersion.Store(version)
			uploadID, _ := f.startUpload("a", healthyVolumeID)
			lost := objectstatetest.NewPart(2, 1, f.GetTime().UptimeUs, healthyVolumeID)
			f.recoverAndResume()
			unquarantined := objectstatetest.NewPart(3, 1, f.GetTime().UptimeUs, healthyVolumeID+1)
			f.applyCommand("a", objectstatetest.NewAbort(f.GetTime(), uploadID))

			advanceTime(2 * reclaimDelay)
			require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(uploadID, unquarantined))
			require.Equal(t, pb.ChunkState_CHUNK_STATE_UNDECIDED, f.getChunkState(uploadID, lost))
			advanceTime(2 * commitFloor)
			require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, f.getChunkState(uploadID, lost))
		})
	}
}

func (f *fixture) recoverAndResume() {
	f.markRecovered("a")
	request := &pb.ReconcileRange{Epoch: recoveryEpoch, LastVolumeId: healthyVolumeID, FloorLagUs: commitFloor.Microseconds()}
	f.applyCommand("a", &pb.Command{
		Time: f.GetTime(), RequiredVersion: clusterversion.Version3, Operation: &pb.Command_ReconcileRange{ReconcileRange: request},
	})
	f.applyCommand("a", &pb.Command{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_ResumeDeletions{ResumeDeletions: recoveryEpoch}})
}

// Repair copies a quarantined chunk back from a member that has missed its deletion, and never a reclaimable one.
func TestReclaimedWritesLeaveTheQuarantine(t *testing.T) {
	for version, expected := range map[clusterversion.Version]pb.ChunkState{
		clusterversion.Version4: pb.ChunkState_CHUNK_STATE_QUARANTINED,
		clusterversion.Version5: pb.ChunkState_CHUNK_STATE_RECLAIMABLE,
	} {
		runWithWorker(t, nil, func(t *testing.T, f *fixture) {
			f.clusterVersion.Store(version)
			put := f.putObject("a")
			uploadID, replaced := f.startUpload("a", healthyVolumeID)
			part := objectstatetest.NewPart(1, 1, f.GetTime().UptimeUs, healthyVolumeID)
			lost := objectstatetest.NewPart(2, 1, f.GetTime().UptimeUs, healthyVolumeID)
			f.recoverAndResume()
			f.applyCommand("a", objectstatetest.NewCommitPart(f.GetTime(), uploadID, part))
			completed := f.applyCommand("a", objectstatetest.NewComplete(f.GetTime(), uploadID, []*pb.Part{part})).Version
			f.applyCommand("a", objectstatetest.NewDelete(f.GetTime(), completed.Id))

			advanceTime(2*reclaimDelay + 2*commitFloor)
			require.True(t, f.isDeleted(put) && f.isDeleted(replaced) && f.isDeleted(part))
			require.Equal(t, expected, f.getChunkState(put.WriteId, put))
			require.Equal(t, expected, f.getChunkState(uploadID, replaced))
			require.Equal(t, expected, f.getChunkState(uploadID, part))
			require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, f.getChunkState(uploadID, lost))
		})
	}
}

func TestWriteAfterTheQuarantineLeavesNoMark(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version5)
		f.recoverAndResume()
		part := f.abortUpload("a", healthyVolumeID+2)
		advanceTime(2 * reclaimDelay)
		require.True(t, f.isDeleted(part))
		require.Zero(t, f.CountRecords(keys.ColumnPart))
	})
}

func TestKnownIssueMarkOfAReclaimedWriteOutlastsItsQuarantine(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version6)
		uploadID, part := f.startUpload("a", healthyVolumeID)
		f.recoverAndResume()
		f.applyCommand("a", objectstatetest.NewAbort(f.GetTime(), uploadID))
		advanceTime(2 * reclaimDelay)
		require.True(t, f.isDeleted(part))

		operation := &pb.Command_EndQuarantine{EndQuarantine: &pb.EndQuarantine{Epoch: recoveryEpoch}}
		f.applyCommand("a", &pb.Command{RequiredVersion: clusterversion.Version5, Operation: operation})
		advanceTime(2 * commitFloor)
		knownissue.RequireSymptom(t, f.CountRecords(keys.ColumnPart) > 0, "a range without objects or a quarantine keeps a part record")
	})
}

// A recovery quarantines the writes since its commit floor, also those that were reclaimed before it.
func TestPartReclaimedBeforeARecoveryIsFreedByTheEndOfTheQuarantine(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version5)
		uploadID, part := f.startUpload("a", healthyVolumeID)
		f.applyCommand("a", objectstatetest.NewAbort(f.GetTime(), uploadID))
		advanceTime(2 * reclaimDelay)
		require.True(t, f.isDeleted(part))
		f.recoverAndResume()

		advanceTime(2 * commitFloor)
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, f.getChunkState(uploadID, part))
		operation := &pb.Command_EndQuarantine{EndQuarantine: &pb.EndQuarantine{Epoch: recoveryEpoch}}
		f.applyCommand("a", &pb.Command{RequiredVersion: clusterversion.Version5, Operation: operation})
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(uploadID, part))
	})
}
