package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestGatewayThatMayHaveMissedAStepPassesNoDate(t *testing.T) {
	cluster, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, []byte("written after the step"))
	headObject := func(conditions ReadConditions) (ObjectResult, error) {
		return g.HeadObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion, Conditions: conditions})
	}
	stepped := &pb.TimeSample{WallUs: cluster.GetTime().WallUs}
	former := &pb.TimeSample{WallUs: stepped.WallUs + time.Hour.Microseconds()}
	conditions := ReadConditions{IfModifiedSince: truncateDate(former.WallUs)}
	for _, isAnnounced := range []bool{true, false} {
		if cluster.announcedDates = nil; isAnnounced {
			cluster.announcedDates = clustertime.MakeAnnouncement(former, stepped)
		}
		result, err := headObject(conditions)
		require.NoError(t, err)
		require.Equal(t, !isAnnounced, result.IsNotModified)
		require.Equal(t, !isAnnounced, result.HasUniqueDate)
	}

	cluster.beforeQuery = func(keys.RangeKey) { cluster.isTimeStale = true }
	for _, conditions := range []ReadConditions{conditions, {IfUnmodifiedSince: conditions.IfModifiedSince}} {
		cluster.isTimeStale = false
		_, err := headObject(conditions)
		require.ErrorIs(t, err, object.ServiceUnavailable)
	}
	result, err := headObject(ReadConditions{})
	require.NoError(t, err)
	require.False(t, result.HasUniqueDate)
}
