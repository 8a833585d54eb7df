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

func TestReclaimerWritesNoTombstoneBeforeFinalization(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version3)
		part := f.abortUpload("a", healthyVolumeID)
		advanceTime(2 * reclaimDelay)
		require.True(t, f.isDeleted(part))
		require.Zero(t, f.CountRecords(keys.ColumnToken))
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
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version4)
		uploadID, _ := f.startUpload("a", healthyVolumeID)
		lost := objectstatetest.NewPart(2, 1, f.GetTime().UptimeUs, healthyVolumeID)
		f.markRecovered("a")
		request := &pb.ReconcileRange{Epoch: recoveryEpoch, LastVolumeId: healthyVolumeID, FloorLagUs: commitFloor.Microseconds()}
		f.applyCommand("a", &pb.Command{
			Time: f.GetTime(), RequiredVersion: clusterversion.Version3, Operation: &pb.Command_ReconcileRange{ReconcileRange: request},
		})
		f.applyCommand("a", &pb.Command{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_ResumeDeletions{ResumeDeletions: recoveryEpoch}})
		unquarantined := objectstatetest.NewPart(3, 1, f.GetTime().UptimeUs, request.LastVolumeId+1)
		f.applyCommand("a", objectstatetest.NewAbort(f.GetTime(), uploadID))

		advanceTime(2 * reclaimDelay)
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, f.getChunkState(uploadID, unquarantined))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_UNDECIDED, f.getChunkState(uploadID, lost))
		advanceTime(2 * commitFloor)
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, f.getChunkState(uploadID, lost))
	})
}

// TestKnownIssueStaleMemberRestoresDeletedQuarantinedParts passes this chunk state to the drop of a stale member.
func TestKnownIssueReclaimedPartStaysQuarantined(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Version4)
		uploadID, part := f.startUpload("a", healthyVolumeID)
		version := f.applyCommand("a", objectstatetest.NewComplete(f.GetTime(), uploadID, []*pb.Part{part})).Version
		f.markRecovered("a")
		request := &pb.ReconcileRange{Epoch: recoveryEpoch, LastVolumeId: healthyVolumeID, FloorLagUs: commitFloor.Microseconds()}
		f.applyCommand("a", &pb.Command{
			Time: f.GetTime(), RequiredVersion: clusterversion.Version3, Operation: &pb.Command_ReconcileRange{ReconcileRange: request},
		})
		f.applyCommand("a", &pb.Command{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_ResumeDeletions{ResumeDeletions: recoveryEpoch}})
		f.applyCommand("a", objectstatetest.NewDelete(f.GetTime(), version.Id))

		advanceTime(2*reclaimDelay + 2*commitFloor)
		require.True(t, f.isDeleted(part))
		knownissue.RequireSymptom(t, f.getChunkState(uploadID, part) == pb.ChunkState_CHUNK_STATE_QUARANTINED,
			"a reclaimed part is quarantined after ResumeDeletions and the commit floor")
	})
}
