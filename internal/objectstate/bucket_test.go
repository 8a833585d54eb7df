package objectstate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func applyInFormat1(t *testing.T, store *objectstatetest.Store, objectKey string, command *pb.Command) *pb.Outcome {
	encoded, err := command.MarshalVT()
	require.NoError(t, err)
	outcome := store.ApplyRequest(objectstatetest.Request{Key: makeKey(objectKey), Command: encoded})
	require.Nil(t, outcome.Error)
	return outcome
}

// makeRules returns rules of which rule i expires the keys with the prefix "i/".
func makeRules(ruleCount int) *pb.Lifecycle {
	lifecycle := &pb.Lifecycle{}
	for index := range ruleCount {
		lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{IsEnabled: true, Prefix: new(fmt.Sprint(index, "/")), ExpirationDays: 1})
	}
	return lifecycle
}

func TestLifecycleRulesAreKeptApartFromRequests(t *testing.T) {
	for _, isFormat1 := range []bool{false, true} {
		store, config := objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1, Lifecycle: makeRules(1000)}
		if isFormat1 {
			applyInFormat1(t, store, "", &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}})
		}
		configureBucket(t, store, config).SplitRange(makeKey("5"))
		require.Less(t, testing.AllocsPerRun(10, func() { store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{})) }), 200.0)

		for index, step := range []struct {
			ruleCount, survivorCount int
			isChanged                bool
		}{{1000, 0, false}, {1000, 0, true}, {100, 1, true}, {10, 2, true}, {0, 3, true}} {
			if config.Lifecycle = makeRules(step.ruleCount); step.isChanged {
				config.Generation++
				configureBucket(t, store, config)
			}
			start := int64(index) * 2 * day
			for _, name := range []string{"0/a", "99/a", "999/a"} {
				part := objectstatetest.NewPart(1, 0, startUptime+start, testVolumeID)
				applySuccessfully(t, store, name, objectstatetest.NewPut(makeTime(start), part, nil))
			}
			runPass(t, store, makeLifecycleScan(makeTime(start+2*day)))
			require.Equal(t, step.survivorCount, store.CountRecords(keys.ColumnLive), "step %d", index)
		}
		require.Equal(t, 2, store.CountRecords(keys.ColumnBucket))
	}
}

// Format 1 did not record who opened an upload.
func TestUploadOfFormat1IsBoundByItsCompletion(t *testing.T) {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{
		Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true,
		DefaultRetention: &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: 30},
	})
	completeUpload := func(duration int64, isBounded bool) *pb.Outcome {
		create, part := objectstatetest.NewCreateUpload(makeTime(0), nil), objectstatetest.NewPart(1, 5, startUptime, testVolumeID)
		retention := &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_GOVERNANCE, RetainUntilUs: startWall + duration}
		create.GetCreateUpload().Attributes = &pb.ObjectAttributes{Retention: retention}
		uploadID := applyInFormat1(t, store, "key", create).UploadId
		applyInFormat1(t, store, "key", objectstatetest.NewCommitPart(makeTime(0), uploadID, part))
		complete := objectstatetest.NewComplete(makeTime(0), uploadID, []*pb.Part{part})
		complete.IsRetentionBounded = isBounded
		return store.ApplyCommand(makeKey("key"), complete)
	}
	require.Equal(t, "AccessDenied", completeUpload(11*366*day, true).Error.GetCode())
	require.Equal(t, startWall+second, completeUpload(second, false).Version.Attributes.Retention.RetainUntilUs)
	raised := completeUpload(second, true).Version
	require.Equal(t, startWall+30*day, raised.Attributes.Retention.RetainUntilUs)

	wallClockAhead := &pb.CommandTime{WallUs: startWall + 31*day, UptimeUs: startUptime + day}
	outcome := store.ApplyCommand(makeKey("key"), objectstatetest.NewDelete(wallClockAhead, raised.Id))
	require.Equal(t, "AccessDenied", outcome.Error.GetCode(), "the end in uptime is raised too")
}
