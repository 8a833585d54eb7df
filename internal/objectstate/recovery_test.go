package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const firstEpoch, secondEpoch = 1 << 32, 2 << 32

func applyToAllRanges(t *testing.T, store *objectstatetest.Store, command *pb.Command) {
	command.RequiredVersion = clusterversion.Version3
	for _, span := range store.ListSpans() {
		require.Nil(t, store.ApplyCommand(span.Start, command).Error)
	}
}

func markRecovered(t *testing.T, store *objectstatetest.Store, epoch uint64) {
	applyToAllRanges(t, store, &pb.Command{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: epoch}}})
}

func reconcileRanges(t *testing.T, store *objectstatetest.Store, epoch uint64, now *pb.CommandTime) {
	request := &pb.ReconcileRange{Epoch: epoch, LastVolumeId: testVolumeID, FloorLagUs: hour}
	applyToAllRanges(t, store, &pb.Command{Time: now, Operation: &pb.Command_ReconcileRange{ReconcileRange: request}})
}

func recoverRanges(t *testing.T, store *objectstatetest.Store, epoch uint64) {
	markRecovered(t, store, epoch)
	reconcileRanges(t, store, epoch, makeTime(0))
}

func resumeDeletions(t *testing.T, store *objectstatetest.Store, epoch uint64) {
	applyToAllRanges(t, store, &pb.Command{Operation: &pb.Command_ResumeDeletions{ResumeDeletions: epoch}})
}

func newSmallPut() *pb.Command {
	return objectstatetest.NewPut(makeTime(0), objectstatetest.NewPart(1, 5, startUptime, testVolumeID), nil)
}

func newLockedStore(t *testing.T, rules ...*pb.LifecycleRule) *objectstatetest.Store {
	return configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{
		Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true, Lifecycle: &pb.Lifecycle{Rules: rules},
	})
}

func TestRecoveriesFromOneStateIssueDistinctVersionIDs(t *testing.T) {
	var previous uint64
	for _, epoch := range []uint64{firstEpoch, secondEpoch} {
		store := newLockedStore(t)
		applySuccessfully(t, store, "key", newSmallPut())
		recoverRanges(t, store, epoch)
		sequence := applySuccessfully(t, store, "key", newSmallPut()).Version.Id.Sequence
		require.Greater(t, sequence, previous+1e13)
		previous = sequence
	}
}

func (k *stampedKey) reconcileAt(offset int64, recordsTime bool) *pb.QueryResult {
	request := &pb.ReconcileRange{Epoch: firstEpoch, LastVolumeId: testVolumeID, FloorLagUs: hour, RecordsTime: recordsTime}
	applyToAllRanges(k.t, k.store, &pb.Command{Time: makeTime(offset), Operation: &pb.Command_ReconcileRange{ReconcileRange: request}})
	return k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{}))
}

func TestRecoveryCountsAsAChangeOfTheCurrentVersion(t *testing.T) {
	for recordsTime, expectedOffset := range map[bool]int64{false: 0, true: minute} {
		k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
		id := k.putAt(0).Id
		markRecovered(t, k.store, firstEpoch)
		require.Greater(t, k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{})).ChangedAtUs-startWall, day)
		result := k.reconcileAt(minute, recordsTime)
		require.Equal(t, startWall+expectedOffset, result.ChangedAtUs)
		require.Equal(t, startUptime+expectedOffset, result.CreatedUptimeUs)
		require.Equal(t, pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE, result.DateUniqueness)
		require.Zero(t, k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{Version: id})).ChangedAtUs)
	}
}

func TestUnreconciledRangeRefusesWritesWithoutAnOutcome(t *testing.T) {
	store, put := newLockedStore(t), newSmallPut()
	put.Token = &pb.RequestToken{Id: make([]byte, object.IDSize), WindowUs: hour, StartedUptimeUs: startUptime}
	applySuccessfully(t, store, "old", newSmallPut())
	markRecovered(t, store, secondEpoch)
	reconcileRanges(t, store, firstEpoch, makeTime(0))
	require.EqualValues(t, object.SlowDown, store.ApplyCommand(makeKey("new"), put).Error.GetCode())
	require.Nil(t, store.RunQuery(makeKey("old"), makeGetQuery(&pb.GetObject{})).Error)
	otherBucketKey := keys.MakeObjectKey(1, "key")
	require.EqualValues(t, object.SlowDown, store.RunQuery(otherBucketKey, makeGetQuery(&pb.GetObject{})).Error.GetCode())

	reconcileRanges(t, store, secondEpoch, makeTime(0))
	applySuccessfully(t, store, "new", put)
	require.EqualValues(t, object.NoSuchBucket, store.RunQuery(otherBucketKey, makeGetQuery(&pb.GetObject{})).Error.GetCode())
}

func TestRecoveredRangeRemovesNoVersionUntilResumed(t *testing.T) {
	store := newLockedStore(t, &pb.LifecycleRule{IsEnabled: true, NoncurrentDays: 1})
	oldest := applySuccessfully(t, store, "z", newSmallPut()).Version.Id
	applySuccessfully(t, store, "z", newSmallPut())
	recoverRanges(t, store, secondEpoch)
	store.SplitRange(makeKey("m"))
	resumeDeletions(t, store, firstEpoch)

	deletion := objectstatetest.NewDelete(makeTime(0), oldest)
	deletion.GetDeleteObject().BypassGovernance = true
	refusal := store.ApplyCommand(makeKey("z"), deletion).Error
	require.EqualValues(t, object.AccessDenied, refusal.GetCode())
	require.Contains(t, refusal.Message, "rangestore range resume-deletions")
	require.True(t, applySuccessfully(t, store, "z", objectstatetest.NewDelete(makeTime(0), nil)).Version.IsDeleteMarker)
	require.Zero(t, runPass(t, store, makeLifecycleScan(makeTime(2*day))))
	delayed := &pb.ApplyLifecycle{Cursor: keys.AppendRecordKey(nil, keys.ColumnVersion, makeKey("z")), DayUs: day}
	applySuccessfully(t, store, "z", &pb.Command{Time: makeTime(2 * day), Operation: &pb.Command_ApplyLifecycle{ApplyLifecycle: delayed}})
	require.Equal(t, 3, store.CountRecords(keys.ColumnVersion))

	resumeDeletions(t, store, secondEpoch)
	applySuccessfully(t, store, "z", deletion)
	runPass(t, store, makeLifecycleScan(makeTime(2*day)))
	require.Equal(t, 1, store.CountRecords(keys.ColumnVersion))
}

func TestHoldCoversANullVersionOnlyIfVersioningWasEverEnabled(t *testing.T) {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	for _, key := range []string{"manifest", "deleted"} {
		applySuccessfully(t, store, key, newSmallPut())
	}
	recoverRanges(t, store, firstEpoch)
	applySuccessfully(t, store, "manifest", newSmallPut())
	applySuccessfully(t, store, "deleted", objectstatetest.NewDelete(makeTime(0), nil))
	require.Equal(t, 1, store.CountRecords(keys.ColumnVersion))

	for index, isLockEnabled := range []bool{false, true} {
		configureBucket(t, store,
			&pb.BucketConfig{Generation: uint64(2 + index), Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: isLockEnabled})
		outcome := store.ApplyCommand(makeKey("manifest"), objectstatetest.NewDelete(makeTime(0), &pb.VersionID{IsNull: true}))
		require.EqualValues(t, object.AccessDenied, outcome.Error.GetCode())
	}
}

// A bucket whose object lock was lost accepts the suspension of versioning.
func TestSuspendingVersioningDoesNotEndTheHoldOfANullVersion(t *testing.T) {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	applySuccessfully(t, store, "key", newSmallPut())
	configureBucket(t, store, &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED})
	recoverRanges(t, store, firstEpoch)
	configureBucket(t, store, &pb.BucketConfig{Generation: 3, Versioning: pb.Versioning_VERSIONING_SUSPENDED})
	expected := store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{}))
	for _, command := range []*pb.Command{newSmallPut(), objectstatetest.NewDelete(makeTime(0), nil)} {
		require.EqualValues(t, object.AccessDenied, store.ApplyCommand(makeKey("key"), command).Error.GetCode())
		require.True(t, expected.EqualVT(store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{}))))
	}
	applySuccessfully(t, store, "other", newSmallPut())

	resumeDeletions(t, store, firstEpoch)
	applySuccessfully(t, store, "key", newSmallPut())
}

func TestLifecycleNeverAbortsAnUploadFromBeforeARecovery(t *testing.T) {
	store := newLockedStore(t, &pb.LifecycleRule{IsEnabled: true, AbortUploadDays: 1})
	uploadID := applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	part := objectstatetest.NewPart(1, 5, startUptime, testVolumeID)
	applySuccessfully(t, store, "image", objectstatetest.NewCommitPart(makeTime(0), uploadID, part))
	recoverRanges(t, store, firstEpoch)
	resumeDeletions(t, store, firstEpoch)
	applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil))
	runPass(t, store, makeLifecycleScan(makeTime(2*day)))
	require.Equal(t, 1, store.CountRecords(keys.ColumnUpload))
	applySuccessfully(t, store, "image", objectstatetest.NewComplete(makeTime(2*day), uploadID, []*pb.Part{part}))
}

func TestHoldRefusesToAbortAnUploadFromBeforeARecovery(t *testing.T) {
	store := newLockedStore(t)
	earlierID := applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	part := objectstatetest.NewPart(1, 5, startUptime, testVolumeID)
	applySuccessfully(t, store, "image", objectstatetest.NewCommitPart(makeTime(0), earlierID, part))
	recoverRanges(t, store, firstEpoch)
	abort := objectstatetest.NewAbort(makeTime(0), earlierID)
	require.EqualValues(t, object.AccessDenied, store.ApplyCommand(makeKey("image"), abort).Error.GetCode())
	require.EqualValues(t, object.NoSuchUpload, store.ApplyCommand(makeKey("other"), abort).Error.GetCode())
	require.Zero(t, store.CountRecords(keys.ColumnGarbage))

	laterID := applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	applySuccessfully(t, store, "image", objectstatetest.NewAbort(makeTime(0), laterID))
	resumeDeletions(t, store, firstEpoch)
	applySuccessfully(t, store, "image", abort)
	require.Zero(t, store.CountRecords(keys.ColumnUpload))
}

func TestHoldKeepsThePartsOfAnUploadFromBeforeARecovery(t *testing.T) {
	for name, makeCommand := range map[string]func(uploadID []byte, parts []*pb.Part) *pb.Command{
		"part with other content": func(uploadID []byte, _ []*pb.Part) *pb.Command {
			return objectstatetest.NewCommitPart(makeTime(0), uploadID, objectstatetest.NewPart(1, 5, startUptime, testVolumeID))
		},
		"completion with fewer parts": func(uploadID []byte, parts []*pb.Part) *pb.Command {
			return objectstatetest.NewComplete(makeTime(0), uploadID, parts[:1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newLockedStore(t)
			createUpload := func() (uploadID []byte, parts []*pb.Part) {
				uploadID = applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
				for index := range uint32(2) {
					parts = append(parts, objectstatetest.NewPart(index+1, 5, startUptime, testVolumeID))
					applySuccessfully(t, store, "image", objectstatetest.NewCommitPart(makeTime(0), uploadID, parts[index]))
				}
				return uploadID, parts
			}
			resumedID, resumedParts := createUpload()
			uploadID, parts := createUpload()
			recoverRanges(t, store, firstEpoch)
			require.EqualValues(t, object.AccessDenied, store.ApplyCommand(makeKey("image"), makeCommand(uploadID, parts)).Error.GetCode())

			retried := objectstatetest.NewPart(2, 5, startUptime, testVolumeID)
			retried.Md5 = parts[1].Md5
			applySuccessfully(t, store, "image", objectstatetest.NewCommitPart(makeTime(0), uploadID, retried))
			parts = append(parts, objectstatetest.NewPart(3, 5, startUptime, testVolumeID))
			applySuccessfully(t, store, "image", objectstatetest.NewCommitPart(makeTime(0), uploadID, parts[2]))
			applySuccessfully(t, store, "image", objectstatetest.NewComplete(makeTime(0), uploadID, parts))

			applySuccessfully(t, store, "image", makeCommand(createUpload()))
			resumeDeletions(t, store, firstEpoch)
			applySuccessfully(t, store, "image", makeCommand(resumedID, resumedParts))
		})
	}
}

func TestRecoveryQuarantinesLostWritesOfAnyUptime(t *testing.T) {
	store := newLockedStore(t)
	advanceFloors(t, store, makeTime(0), hour)
	recoverRanges(t, store, firstEpoch)
	advanceFloors(t, store, makeTime(30*day), hour)
	getState := func(volumeID uint64, offset int64) pb.ChunkState {
		id := object.NewWriteID(startUptime + offset)
		owner := &pb.ChunkOwner{RangeKey: makeKey("key"), ContentId: id[:], PartNumber: 1}
		return getChunkState(store, volumeID, &pb.ChunkReference{Owner: owner, WriteId: id[:]})
	}
	for range 2 {
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, getState(testVolumeID, -hour))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, getState(testVolumeID, 20*day))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, getState(testVolumeID, -hour-second), "the recovered floor had refused it")
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, getState(testVolumeID+1, day), "the volume was opened later")
		recoverRanges(t, store, secondEpoch)
	}
}

// A lost command may have advanced the floor past the write, whose chunks were then swept.
func TestDelayedWriteBehindALostFloorIsRefused(t *testing.T) {
	store := newLockedStore(t)
	markRecovered(t, store, firstEpoch)
	reconcileRanges(t, store, firstEpoch, makeTime(2*hour))
	require.EqualValues(t, object.ServiceUnavailable, store.ApplyCommand(makeKey("key"), newSmallPut()).Error.GetCode())
}

func TestDelayedPartIsRefusedUntilTheFloorIsReconciled(t *testing.T) {
	store := newLockedStore(t)
	uploadID := applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	commit := objectstatetest.NewCommitPart(makeTime(0), uploadID, objectstatetest.NewPart(1, 5, startUptime, testVolumeID))
	markRecovered(t, store, firstEpoch)
	require.EqualValues(t, object.SlowDown, store.ApplyCommand(makeKey("image"), commit).Error.GetCode())
	reconcileRanges(t, store, firstEpoch, makeTime(0))
	applySuccessfully(t, store, "image", commit)
}
