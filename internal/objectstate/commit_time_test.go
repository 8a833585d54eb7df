package objectstate_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	millisecond = second / 1000
	minute      = 60 * second
)

// stampedKey applies commands of cluster version 4 to one key.
type stampedKey struct {
	t     *testing.T
	store *objectstatetest.Store
	// wallOffset is the error of the cluster time, and senderOffset that of the sender.
	wallOffset, senderOffset int64
}

func newStampedKey(t *testing.T, versioning pb.Versioning) *stampedKey {
	return &stampedKey{t: t, store: configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1, Versioning: versioning})}
}

// applyAt commits command within the 4 ms up to offset.
func (k *stampedKey) applyAt(offset int64, command *pb.Command) *pb.Outcome {
	return k.applyToKeyAt("key", offset, command)
}

func (k *stampedKey) applyToKeyAt(key string, offset int64, command *pb.Command) *pb.Outcome {
	wall := startWall + k.wallOffset + offset
	command.Time, command.RequiredVersion = makeTime(offset+min(0, k.senderOffset)), clusterversion.Version4
	command.Time.WallUs, command.Time.ElapsedUs = command.Time.WallUs+k.wallOffset, max(0, k.senderOffset)
	command.CommitTime = &pb.CommitTime{SampleUptimeUs: startUptime + offset, EarliestWallUs: wall - 4*millisecond, LatestWallUs: wall,
		LatestUptimeUs: startUptime + offset}
	return applySuccessfully(k.t, k.store, key, command)
}

func (k *stampedKey) putAt(offset int64) *pb.Version {
	return k.applyAt(offset, objectstatetest.NewPut(nil, objectstatetest.NewPart(1, 1, startUptime, testVolumeID), nil)).Version
}

func (k *stampedKey) putBetween(startOffset, endOffset int64) {
	put := objectstatetest.NewPut(nil, objectstatetest.NewPart(1, 1, startUptime, testVolumeID), nil)
	put.GetPutObject().StartedAtUs = startWall + startOffset
	k.applyAt(endOffset, put)
}

func (k *stampedKey) putOfVersion3At(offset int64) *pb.Version {
	put := objectstatetest.NewPut(makeTime(offset), objectstatetest.NewPart(1, 1, startUptime, testVolumeID), nil)
	put.Time.WallUs, put.RequiredVersion = put.Time.WallUs+k.wallOffset, clusterversion.Version3
	return applySuccessfully(k.t, k.store, "key", put).Version
}

func (k *stampedKey) deleteAt(offset int64, id *pb.VersionID) {
	k.applyAt(offset, objectstatetest.NewDelete(nil, id))
}

// createUploadAt returns a function that completes the upload.
func (k *stampedKey) createUploadAt(offset int64) (completeAt func(int64) *pb.Version) {
	uploadID, part := k.applyAt(offset, objectstatetest.NewCreateUpload(nil, nil)).UploadId, objectstatetest.NewPart(1, 1, startUptime, testVolumeID)
	k.applyAt(offset, objectstatetest.NewCommitPart(nil, uploadID, part))
	return func(offset int64) *pb.Version {
		return k.applyAt(offset, objectstatetest.NewComplete(nil, uploadID, []*pb.Part{part})).Version
	}
}

func (k *stampedKey) planRollback(sample *pb.TimeSample, offset int64, acceptsUncertainTime bool) *pb.RollbackPlan {
	request := &pb.PlanRollback{TimeUs: startWall + offset, AcceptsUncertainTime: acceptsUncertainTime}
	position, err := clustertime.NewTimeline(sample).LocateClusterTime(request.TimeUs, 0)
	require.NoError(k.t, err)
	request.FirstPosition, request.LastPosition = position, position
	return k.runPlan(request)
}

func (k *stampedKey) runPlan(request *pb.PlanRollback) *pb.RollbackPlan {
	span := keys.GetBucketSpan(testBucketID)
	request.EndKey = span.End
	result := k.store.RunQuery(span.Start, &pb.Query{Operation: &pb.Query_PlanRollback{PlanRollback: request}})
	require.Nil(k.t, result.Error)
	return result.RollbackPlan
}

func (k *stampedKey) requireRestored(expected *pb.Version, plan *pb.RollbackPlan) {
	k.t.Helper()
	require.Len(k.t, plan.Actions, 1, "%v", plan)
	require.Equal(k.t, expected.Id.Sequence, plan.Actions[0].SourceSequence)
}

func (k *stampedKey) requireUncertain(plan *pb.RollbackPlan) {
	k.t.Helper()
	require.Equal(k.t, [][]byte{[]byte("key")}, plan.UncertainKeys)
	require.Empty(k.t, plan.Actions)
}

func makeSample(offset int64) *pb.TimeSample {
	return &pb.TimeSample{WallUs: startWall + offset, UptimeUs: startUptime + offset}
}

func TestOnlyCommandsThatCanChangeAVersionNeedACommitTime(t *testing.T) {
	part := objectstatetest.NewPart(1, 1, startUptime, testVolumeID)
	needsTime := func(version clusterversion.Version, command *pb.Command) bool {
		command.RequiredVersion = version
		return objectstate.NeedsCommitTime(objectstatetest.NewRequest(t, nil, command).Command)
	}
	require.True(t, needsTime(clusterversion.Version4, objectstatetest.NewPut(makeTime(0), part, nil)))
	require.False(t, needsTime(clusterversion.Version3, objectstatetest.NewPut(makeTime(0), part, nil)))
	require.False(t, needsTime(clusterversion.Version4, objectstatetest.NewCommitPart(makeTime(0), nil, part)))
	require.False(t, needsTime(clusterversion.Version4, &pb.Command{Operation: &pb.Command_CheckPrecondition{CheckPrecondition: &pb.Empty{}}}))
}

// The fourth release has logged such commands.
func TestCommandOfVersion3RepeatsNoUniqueDateAfterFinalization(t *testing.T) {
	for _, versioning := range []pb.Versioning{pb.Versioning_VERSIONING_NEVER_ENABLED, pb.Versioning_VERSIONING_ENABLED} {
		for _, isDeletion := range []bool{true, false} {
			k := newStampedKey(t, versioning)
			first := k.putAt(minute)
			command := objectstatetest.NewPut(makeTime(minute), objectstatetest.NewPart(1, 1, startUptime, testVolumeID), nil)
			if isDeletion {
				command = objectstatetest.NewDelete(makeTime(minute), first.Id)
			}
			command.RequiredVersion = clusterversion.Version3
			command.CommitTime = &pb.CommitTime{SampleUptimeUs: startUptime + minute, LatestUptimeUs: startUptime + minute,
				EarliestWallUs: startWall + minute, LatestWallUs: startWall + minute}
			if applySuccessfully(t, k.store, "key", command); isDeletion {
				k.putAt(minute + 100*millisecond)
			}
			result := k.store.RunQuery(makeKey("key"), &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
			require.Equal(t, first.LastModifiedUs/second, result.Version.LastModifiedUs/second)
			require.Equal(t, pb.DateUniqueness_DATE_UNIQUENESS_SHARED, result.DateUniqueness, "%v, deletion: %t", versioning, isDeletion)
		}
	}
}

func TestTimeOfTheSenderDatesNoVersion(t *testing.T) {
	k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
	var versions []*pb.Version
	// One gateway has slow heartbeats, and the other delayed commands.
	for index := range int64(200) {
		k.senderOffset = [...]int64{2 * second, -14 * second}[index%2]
		versions = append(versions, k.putAt(minute+index*10*millisecond))
		require.Equal(t, startWall+minute+index*10*millisecond, versions[index].LastModifiedUs)
	}
	for _, index := range []int64{0, 57, 198} {
		k.requireRestored(versions[index], k.planRollback(makeSample(hour), minute+index*10*millisecond, false))
	}
}

func TestRollbackNamesAKeyThatChangedAtItsTime(t *testing.T) {
	k, now := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED), makeSample(hour)
	first, next := k.putAt(minute), k.putAt(2*minute)
	k.deleteAt(3*minute, next.Id)
	k.putAt(4 * minute)
	k.requireUncertain(k.planRollback(now, minute-millisecond, false))
	k.requireUncertain(k.planRollback(now, 2*minute-millisecond, false))
	k.requireRestored(first, k.planRollback(now, 2*minute-millisecond, true))
	require.Len(t, k.planRollback(now, 2*minute, false).LostKeys, 1)
	k.requireUncertain(k.planRollback(now, 3*minute-millisecond, false))
	k.requireRestored(first, k.planRollback(now, 3*minute, false))
}

func TestRollbackNamesAKeyThatExistedOnlyWithinTheBoundsOfItsTime(t *testing.T) {
	// The cluster time is an hour behind the operator's clock, so minute 70 may be anywhere from minute 10 on.
	planRollback := func(k *stampedKey, offset int64, acceptsUncertainTime bool) *pb.RollbackPlan {
		first, last, err := clustertime.NewTimeline(makeSample(2*hour)).LocateOperatorTime(startWall+offset, -hour)
		require.NoError(t, err)
		return k.runPlan(&pb.PlanRollback{FirstPosition: first, LastPosition: last, AcceptsUncertainTime: acceptsUncertainTime})
	}
	for name, deletesVersion := range map[string]bool{"delete marker": false, "deleted version": true} {
		t.Run(name, func(t *testing.T) {
			k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
			id := k.putAt(30 * minute).Id
			if !deletesVersion {
				id = nil
			}
			k.deleteAt(40*minute, id)
			k.requireUncertain(planRollback(k, 70*minute, false))
			for _, plan := range []*pb.RollbackPlan{planRollback(k, 70*minute, true), planRollback(k, 20*minute, false), planRollback(k, 101*minute, false)} {
				require.Empty(t, plan.UncertainKeys)
				require.Empty(t, plan.Actions)
			}
		})
	}
}

func TestRollbackIntoAStopKeepsTheLastWritesOfVersion3(t *testing.T) {
	// The last stored sample is of minute 10, and the cluster resumes its uptime an hour later.
	k, now := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED), makeSample(hour)
	now.WallUs, now.PeriodStartWallUs = now.WallUs+hour, startWall+hour+10*minute
	now.PastPeriods = []*pb.DatePeriod{{FirstWallUs: startWall, LastWallUs: startWall + 10*minute + clustertime.PeriodMargin.Microseconds(), EndUptimeUs: startUptime + 10*minute}}
	beforeStop := k.putOfVersion3At(10*minute + 500*millisecond)
	k.wallOffset = hour
	afterStop := k.putOfVersion3At(10*minute + 600*millisecond)
	k.putOfVersion3At(20 * minute)
	k.requireRestored(beforeStop, k.planRollback(now, 10*minute+second, false))
	k.requireRestored(afterStop, k.planRollback(now, hour+11*minute, false))
}

func TestRollbackSelectsByCommitTimeAcrossClockSteps(t *testing.T) {
	// The cluster restarts a day ahead at minute 10, and is corrected at minute 20.
	margin, now := clustertime.PeriodMargin.Microseconds(), makeSample(hour)
	now.PeriodStartWallUs, now.PastPeriods = startWall+20*minute, []*pb.DatePeriod{
		{FirstWallUs: startWall, LastWallUs: startWall + 10*minute + margin, EndUptimeUs: startUptime + 10*minute},
		{FirstWallUs: startWall + day + 10*minute, LastWallUs: startWall + day + 20*minute + margin, EndUptimeUs: startUptime + 20*minute},
	}
	for _, version := range []clusterversion.Version{clusterversion.Version3, clusterversion.Version4} {
		k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
		var versions []*pb.Version
		for _, offset := range []int64{5 * minute, 15 * minute, 25 * minute, 35 * minute} {
			if k.wallOffset = 0; offset == 15*minute {
				k.wallOffset = day
			}
			if version == clusterversion.Version4 {
				versions = append(versions, k.putAt(offset))
				continue
			}
			versions = append(versions, k.putOfVersion3At(offset))
		}
		require.Greater(t, versions[2].LastModifiedUs, startWall+day)
		for offset, index := range map[int64]int{6 * minute: 0, day + 14*minute: 0, day + 16*minute: 1, 24 * minute: 1, 30 * minute: 2} {
			k.requireRestored(versions[index], k.planRollback(now, offset, false))
		}
	}
}

func TestDateNamesOneContentOrIsMarkedShared(t *testing.T) {
	const unique, shared = pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE, pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	const enabled, unversioned = pb.Versioning_VERSIONING_ENABLED, pb.Versioning_VERSIONING_NEVER_ENABLED
	recreateKey := func(k *stampedKey) {
		k.deleteAt(minute+millisecond, k.putAt(minute).Id)
		k.putAt(minute + 2*millisecond)
	}
	outlastKey := func(k *stampedKey) {
		k.deleteAt(2*minute, k.putAt(minute).Id)
		k.putBetween(minute, hour)
	}
	for name, test := range map[string]struct {
		versioning              pb.Versioning
		changeKey               func(*stampedKey)
		lastModified, changedAt int64
		uniqueness              pb.DateUniqueness
	}{
		"next second": {enabled, func(k *stampedKey) { k.putAt(minute - millisecond); k.putAt(minute) }, minute, minute, unique},
		"same second": {unversioned, func(k *stampedKey) { k.putAt(minute); k.putAt(minute + millisecond) }, minute + millisecond, minute + millisecond, shared},
		"promoted":    {enabled, func(k *stampedKey) { k.putAt(minute); k.deleteAt(hour, k.putAt(2*minute).Id) }, minute, hour, unique},
		"promoted from the same second": {enabled, func(k *stampedKey) {
			k.putAt(minute)
			k.deleteAt(hour, k.putAt(minute+millisecond).Id)
		}, minute, hour, shared},
		"recreated":                    {enabled, recreateKey, minute + 2*millisecond, minute + 2*millisecond, shared},
		"recreated without versioning": {unversioned, recreateKey, minute + 2*millisecond, minute + 2*millisecond, shared},
		"upload":                       {enabled, func(k *stampedKey) { k.createUploadAt(minute)(hour) }, minute, hour, unique},
		"upload that a write overtakes": {enabled, func(k *stampedKey) {
			completeAt := k.createUploadAt(minute)
			k.putAt(2 * minute)
			completeAt(hour)
		}, 2*minute + second, hour, unique},
		"slow put": {unversioned, func(k *stampedKey) { k.putBetween(2*minute, 3*minute) }, 2 * minute, 3 * minute, unique},
		"slow put that a write overtakes": {enabled, func(k *stampedKey) {
			k.putAt(2 * minute)
			k.putBetween(minute, hour)
		}, 2*minute + second, hour, unique},
		"slow put that outlasts its key":                    {enabled, outlastKey, minute + second, hour, unique},
		"slow put that outlasts its key without versioning": {unversioned, outlastKey, minute + second, hour, unique},
		"slow put across the start of versioning": {unversioned, func(k *stampedKey) {
			k.deleteAt(2*minute, k.putAt(minute).Id)
			k.applyAt(3*minute, &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 2, Versioning: enabled}}})
			k.putBetween(minute, hour)
		}, minute + second, hour, unique},
		"upload that outlasts its key": {unversioned, func(k *stampedKey) {
			k.putAt(minute)
			completeAt := k.createUploadAt(minute)
			k.deleteAt(2*minute, nil)
			completeAt(hour)
		}, minute + second, hour, unique},
		"date in the future": {enabled, func(k *stampedKey) {
			k.wallOffset = day
			id := k.putAt(0).Id
			k.wallOffset = 0
			k.deleteAt(second, id)
			for index := range int64(100) {
				k.putAt(minute + index*millisecond)
			}
			k.putAt(2 * minute)
		}, day + 2*second, 2 * minute, shared},
		"repeated period after a deletion": {unversioned, func(k *stampedKey) {
			k.wallOffset = hour
			k.putAt(minute)
			k.putAt(2 * minute)
			k.deleteAt(3*minute, nil)
			k.wallOffset = 0
			k.putAt(hour + minute)
		}, hour + minute, hour + minute, unique},
	} {
		t.Run(name, func(t *testing.T) {
			k := newStampedKey(t, test.versioning)
			test.changeKey(k)
			result := k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{}))
			require.Equal(t, []any{test.lastModified, test.changedAt, test.uniqueness},
				[]any{result.Version.LastModifiedUs - startWall, result.ChangedAtUs - startWall, result.DateUniqueness})
		})
	}
}

func TestSlowPutIsNotDatedAfterDeletionsOfOtherKeys(t *testing.T) {
	const maxDeletedDateCount = 16
	for name, test := range map[string]struct {
		deletesOwnKey, listsOwnKey bool
		otherKeyCount              int
		expectedOffset             int64
	}{
		"other keys":                 {false, false, maxDeletedDateCount, minute},
		"listed key":                 {true, true, maxDeletedDateCount - 1, 2*minute + second},
		"evicted key":                {true, true, maxDeletedDateCount, 2*minute + second},
		"deletion without the field": {true, false, maxDeletedDateCount, 2*minute + second},
		"too many keys":              {false, false, maxDeletedDateCount + 1, 3*minute + second},
	} {
		k := newStampedKey(t, pb.Versioning_VERSIONING_NEVER_ENABLED)
		createAndDelete := func(key string, offset int64, listsDate bool) {
			put, deletion := objectstatetest.NewPut(nil, objectstatetest.NewPart(1, 1, startUptime, testVolumeID), nil), objectstatetest.NewDelete(nil, nil)
			deletion.GetDeleteObject().ListsDeletedDate = listsDate
			k.applyToKeyAt(key, offset, put)
			k.applyToKeyAt(key, offset+10*second, deletion)
		}
		if test.deletesOwnKey {
			createAndDelete("key", minute, test.listsOwnKey)
			createAndDelete("key", 2*minute, test.listsOwnKey)
		}
		for index := range test.otherKeyCount {
			createAndDelete(strconv.Itoa(index), int64(3+index)*minute, true)
		}
		k.putBetween(minute, hour)
		require.Equal(t, test.expectedOffset, k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{})).Version.LastModifiedUs-startWall, name)
	}
}

func TestOvertakenUploadIsDatedAfterItsPredecessor(t *testing.T) {
	k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
	completeAt := k.createUploadAt(second)
	k.putAt(3 * minute)
	require.Equal(t, startWall+3*minute+second, completeAt(hour).LastModifiedUs)
}

func TestUploadIsDatedAfterADeleteMarker(t *testing.T) {
	k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
	completeAt := k.createUploadAt(second)
	k.deleteAt(3*minute, nil)
	require.Equal(t, startWall+3*minute+second, completeAt(hour).LastModifiedUs)
}
