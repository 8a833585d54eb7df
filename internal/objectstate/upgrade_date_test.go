package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// applyStampedAt commits command, whose sender knows of senderVersion, at offset.
func (k *stampedKey) applyStampedAt(offset int64, senderVersion clusterversion.Version, checksLegacyDates bool, command *pb.Command) *pb.Outcome {
	command.Time, command.RequiredVersion = makeTime(offset), senderVersion
	command.CommitTime = &pb.CommitTime{SampleUptimeUs: startUptime + offset, LatestUptimeUs: startUptime + offset,
		EarliestWallUs: startWall + offset, LatestWallUs: startWall + offset, ChecksLegacyDates: checksLegacyDates}
	return applySuccessfully(k.t, k.store, "key", command)
}

// getStoredUniqueness returns the flags of the only version record, which logged commands of cluster version 4 must still set.
func (k *stampedKey) getStoredUniqueness() (uniqueness pb.DateUniqueness) {
	records := k.store.DumpRecords(keys.ColumnVersion)
	require.Len(k.t, records, 1)
	for _, value := range records {
		uniqueness = pb.DateUniqueness(value[0] >> 4 & 3)
	}
	return uniqueness
}

func TestUploadAcrossFinalizationRepeatsNoDeletedDate(t *testing.T) {
	for name, test := range map[string]struct {
		isCreatedAtVersion4, checksLegacyDates bool
		senderVersion                          clusterversion.Version
		expectedOffset                         int64
	}{
		"created at version 3":         {false, true, clusterversion.Version4, hour},
		"lagging gateway":              {false, true, clusterversion.Version3, hour},
		"created at version 4":         {true, true, clusterversion.Version4, 3 * minute},
		"completion without the field": {false, false, clusterversion.Version4, minute},
	} {
		for _, versioning := range []pb.Versioning{pb.Versioning_VERSIONING_ENABLED, pb.Versioning_VERSIONING_NEVER_ENABLED} {
			k := newStampedKey(t, versioning)
			applyAtVersion3 := func(command *pb.Command) *pb.Outcome {
				command.RequiredVersion = clusterversion.Version3
				return applySuccessfully(t, k.store, "key", command)
			}
			uploadID := applyAtVersion3(objectstatetest.NewCreateUpload(makeTime(minute), nil)).UploadId
			applyAtVersion3(objectstatetest.NewDelete(makeTime(2*minute), k.putOfVersion3At(minute).Id))
			if test.isCreatedAtVersion4 {
				uploadID = k.applyStampedAt(3*minute, clusterversion.Version4, true, objectstatetest.NewCreateUpload(nil, nil)).UploadId
			}
			part := objectstatetest.NewPart(1, 1, startUptime, testVolumeID)
			k.applyAt(3*minute, objectstatetest.NewCommitPart(nil, uploadID, part))
			outcome := k.applyStampedAt(hour, test.senderVersion, test.checksLegacyDates, objectstatetest.NewComplete(nil, uploadID, []*pb.Part{part}))
			require.Equal(t, test.expectedOffset/second, (outcome.Version.LastModifiedUs-startWall)/second, "%s, %v", name, versioning)
		}
	}
}

func TestDeletionOfAVersion3ObjectSharesItsDate(t *testing.T) {
	const unknown, shared = pb.DateUniqueness_DATE_UNIQUENESS_UNKNOWN, pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	for name, test := range map[string]struct {
		deletedOffsets    []int64
		checksLegacyDates bool
		expected          pb.DateUniqueness
	}{
		"same second":                {[]int64{millisecond}, true, shared},
		"later second":               {[]int64{minute}, true, unknown},
		"deletion without the field": {[]int64{millisecond}, false, unknown},
	} {
		k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
		k.putOfVersion3At(minute)
		original := k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{})).Version
		var ids []*pb.VersionID
		for _, offset := range test.deletedOffsets {
			ids = append(ids, k.putOfVersion3At(minute+offset).Id)
		}
		for _, id := range ids {
			k.applyStampedAt(hour, clusterversion.Version4, test.checksLegacyDates, objectstatetest.NewDelete(nil, id))
		}
		result := k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{}))
		require.Equal(t, shared, result.DateUniqueness)
		require.Equal(t, test.expected, k.getStoredUniqueness(), name)
		require.True(t, original.EqualVT(result.Version), name)
	}
}

func TestReplacementOfAVersion3NullVersionSharesItsDate(t *testing.T) {
	const unknown, shared = pb.DateUniqueness_DATE_UNIQUENESS_UNKNOWN, pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	for name, test := range map[string]struct {
		replacement       *pb.Command
		replacedOffset    int64
		checksLegacyDates bool
		expected          pb.DateUniqueness
	}{
		"object":                  {newSmallPut(), millisecond, true, shared},
		"delete marker":           {objectstatetest.NewDelete(nil, nil), millisecond, true, shared},
		"later second":            {newSmallPut(), minute, true, unknown},
		"write without the field": {newSmallPut(), millisecond, false, unknown},
	} {
		t.Run(name, func(t *testing.T) {
			k := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED)
			k.putOfVersion3At(minute)
			original := k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{})).Version
			configureBucket(t, k.store, &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_SUSPENDED})
			k.putOfVersion3At(minute + test.replacedOffset)
			k.applyStampedAt(hour, clusterversion.Version4, test.checksLegacyDates, test.replacement)
			k.applyStampedAt(2*hour, clusterversion.Version4, true, objectstatetest.NewDelete(nil, &pb.VersionID{IsNull: true}))
			result := k.store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{}))
			require.Equal(t, shared, result.DateUniqueness)
			require.Equal(t, test.expected, k.getStoredUniqueness())
			require.True(t, original.EqualVT(result.Version))
		})
	}
}
