package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const clockError = 3650 * day

// makeUnverifiedTime is makeTime after a restart with the clocks ahead, for a client that has adopted the cluster's date.
func makeUnverifiedTime(offset int64) *pb.CommandTime {
	now := makeTime(offset)
	now.WallUs += clockError
	now.UnverifiedOffsetUs, now.SignedAtUs = clockError, now.WallUs
	return now
}

// makeWronglyConfirmedTime is makeUnverifiedTime after an operator has confirmed the wrong clocks.
func makeWronglyConfirmedTime(offset int64) *pb.CommandTime {
	now := makeUnverifiedTime(offset)
	now.UnverifiedOffsetUs = 0
	return now
}

func newLockEnabledStore(t *testing.T) *objectstatetest.Store {
	return configureBucket(t, objectstatetest.NewStore(t),
		&pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true})
}

func makeCompliance(offset int64) *pb.Retention {
	return &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: startWall + offset}
}

func putAtTime(t *testing.T, store *objectstatetest.Store, now *pb.CommandTime, retention *pb.Retention) *pb.Version {
	part := objectstatetest.NewPart(1, 1, now.UptimeUs, testVolumeID)
	return applySuccessfully(t, store, "image", objectstatetest.NewPut(now, part, &pb.ObjectAttributes{Retention: retention})).Version
}

func TestUnverifiedOffsetShortensNoLock(t *testing.T) {
	const duration = 2557 * day
	for name, createVersion := range map[string]func(*testing.T, *objectstatetest.Store) *pb.Version{
		"put": func(t *testing.T, store *objectstatetest.Store) *pb.Version {
			return putAtTime(t, store, makeUnverifiedTime(0), makeCompliance(duration))
		},
		"extension": func(t *testing.T, store *objectstatetest.Store) *pb.Version {
			version := putAtTime(t, store, makeTime(0), makeCompliance(hour))
			applySuccessfully(t, store, "image", &pb.Command{Time: makeUnverifiedTime(2 * hour),
				Operation: &pb.Command_PutRetention{PutRetention: &pb.PutRetention{Retention: makeCompliance(duration)}}})
			return version
		},
		"upload that is completed after a confirmation": func(t *testing.T, store *objectstatetest.Store) *pb.Version {
			create := objectstatetest.NewCreateUpload(makeUnverifiedTime(0), nil)
			create.GetCreateUpload().Attributes = &pb.ObjectAttributes{Retention: makeCompliance(duration)}
			uploadID, part := applySuccessfully(t, store, "image", create).UploadId, objectstatetest.NewPart(1, 1, startUptime, testVolumeID)
			applySuccessfully(t, store, "image", objectstatetest.NewCommitPart(makeUnverifiedTime(0), uploadID, part))
			return applySuccessfully(t, store, "image", objectstatetest.NewComplete(makeWronglyConfirmedTime(day), uploadID, []*pb.Part{part})).Version
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newLockEnabledStore(t)
			id := createVersion(t, store).Id
			for _, now := range []*pb.CommandTime{makeUnverifiedTime(duration - 2*second), makeWronglyConfirmedTime(duration - second)} {
				outcome := store.ApplyCommand(makeKey("image"), objectstatetest.NewDelete(now, id))
				require.ErrorIs(t, object.DecodeError(outcome.Error), object.AccessDenied)
			}
			applySuccessfully(t, store, "image", objectstatetest.NewDelete(makeUnverifiedTime(duration), id))
		})
	}
}

// Format 1 stored an uptime end that was too early if the clocks were ahead. Only the date protects such a lock.
func TestUnverifiedOffsetEndsNoLockWithAnEarlyUptime(t *testing.T) {
	store := newLockEnabledStore(t)
	id := putAtTime(t, store, makeWronglyConfirmedTime(0), makeCompliance(clockError+second)).Id
	delayed := objectstatetest.NewDelete(makeTime(hour), id)
	for _, command := range []*pb.Command{objectstatetest.NewDelete(makeUnverifiedTime(day), id), delayed} {
		require.ErrorIs(t, object.DecodeError(store.ApplyCommand(makeKey("image"), command).Error), object.AccessDenied)
	}
}

func TestFutureLastModifiedKeepsAdvancing(t *testing.T) {
	store := newLockEnabledStore(t)
	future := putAtTime(t, store, makeWronglyConfirmedTime(0), nil).LastModifiedUs
	makeStaleTime := func(offset, elapsed int64) *pb.CommandTime {
		now := makeTime(offset)
		now.ElapsedUs = elapsed
		return now
	}
	for index, step := range []struct {
		now      *pb.CommandTime
		expected int64
	}{
		// A new sample may follow a stop of any length.
		{makeTime(1), future + second},
		// Frequent writes do not push the time further ahead.
		{makeStaleTime(1, second/10), future + second},
		{makeStaleTime(1, second/5), future + second},
		{makeStaleTime(1, 2*second), future + 2*second},
		{makeTime(day), future + 3*second},
		{makeTime(clockError + day), future + day},
	} {
		require.Equal(t, step.expected, putAtTime(t, store, step.now, nil).LastModifiedUs, "write %d", index)
	}
}

// A client that holds a future LastModified must never see that date, or an earlier one, on newer content.
func TestRewrittenKeyPassesItsFutureLastModified(t *testing.T) {
	const lead = 600 * second
	for name, test := range map[string]struct {
		version                  clusterversion.Version
		isDeleted, hasOldVersion bool
		offset, expected         int64
	}{
		"deleted":                           {clusterversion.Version3, true, false, second, lead + second},
		"deleted above an older version":    {clusterversion.Version3, true, true, second, lead + second},
		"overwritten at that date":          {clusterversion.Version3, false, false, lead, lead + second},
		"deleted at that date":              {clusterversion.Version3, true, false, lead, lead + second},
		"deleted after that date":           {clusterversion.Version3, true, false, 2 * lead, 2 * lead},
		"deleted by the second release":     {clusterversion.Version2, true, false, second, second},
		"overwritten by the second release": {clusterversion.Version2, false, false, lead, lead},
	} {
		t.Run(name, func(t *testing.T) {
			store, ahead := newLockEnabledStore(t), makeTime(0)
			if ahead.WallUs += lead; test.hasOldVersion {
				putAtTime(t, store, makeTime(0), nil)
			}
			id, now := putAtTime(t, store, ahead, nil).Id, makeTime(test.offset)
			if deletion := objectstatetest.NewDelete(now, id); test.isDeleted {
				deletion.RequiredVersion = test.version
				applySuccessfully(t, store, "image", deletion)
			}
			put := objectstatetest.NewPut(now, objectstatetest.NewPart(1, 1, now.UptimeUs, testVolumeID), nil)
			put.RequiredVersion = test.version
			require.Equal(t, startWall+test.expected, applySuccessfully(t, store, "image", put).Version.LastModifiedUs)
		})
	}
}
