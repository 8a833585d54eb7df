package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// isNotModifiedAfterRecovery evaluates If-Modified-Since at dateOffset from the date of an object of cluster version 3. Its range
// was recovered after a step back to that date, and the recorded period ends one minute after that date.
func isNotModifiedAfterRecovery(t *testing.T, dateOffset time.Duration) bool {
	const epoch = 1 << 32
	c, g := newFakeCluster(t)
	now := c.GetTime()
	reconciledAt := now.CloneVT()
	reconciledAt.UptimeUs += time.Minute.Microseconds()
	for _, command := range []*pb.Command{
		objectstatetest.NewPut(now, objectstatetest.NewPart(1, 0, now.UptimeUs, 1), nil),
		{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: epoch}}},
		{Time: reconciledAt, Operation: &pb.Command_ReconcileRange{ReconcileRange: &pb.ReconcileRange{
			Epoch: epoch, LastVolumeId: 1, FloorLagUs: time.Hour.Microseconds(), RecordsTime: true,
		}}},
	} {
		if command.RequiredVersion = clusterversion.Version3; command.GetReconcileRange() != nil {
			command.RequiredVersion = clusterversion.Version4
		}
		require.Nil(t, c.store.ApplyCommand(c.makeKey(testName.Key), command).Error)
	}
	c.periodStartWall, c.pastPeriods = now.WallUs, []*pb.DatePeriod{{
		LastWallUs: now.WallUs + time.Minute.Microseconds(), EndUptimeUs: reconciledAt.UptimeUs, HasUnmeasuredDowntime: true,
	}}
	request := &GetObjectRequest{VersionName: VersionName{ObjectName: testName}}
	result, err := g.HeadObject(t.Context(), request)
	require.NoError(t, err)
	request.Conditions.IfModifiedSince = time.UnixMicro(result.Version.LastModifiedUs).Truncate(time.Second).Add(dateOffset).UnixMicro()
	result, err = g.HeadObject(t.Context(), request)
	require.NoError(t, err)
	return result.IsNotModified
}

func TestRecoveryAfterAStepBackChangesAVersion3Object(t *testing.T) {
	require.False(t, isNotModifiedAfterRecovery(t, 30*time.Second), "the date of a lost version")
	require.True(t, isNotModifiedAfterRecovery(t, 0), "the version's own date")
}

func TestOwnDateOfUnknownUniquenessIsModifiedAfterAStepBack(t *testing.T) {
	date := time.Minute.Microseconds()
	sample := &pb.TimeSample{PastPeriods: []*pb.DatePeriod{{LastWallUs: date, EndUptimeUs: 2}}}
	for name, layout := range map[string]*pb.QueryResult{
		"promoted":                       {DatedUptimeUs: 1, CreatedUptimeUs: math.MaxInt64},
		"written after the step":         {DatedUptimeUs: 3, CreatedUptimeUs: 4},
		"leader of the previous release": {CreatedUptimeUs: 3},
	} {
		layout.Version = &pb.Version{LastModifiedUs: date}
		require.True(t, mayBeModifiedSince(date, layout, sample), name)
	}
}

func TestKnownIssueRecoveryForgetsDatesAfterAStalledArchive(t *testing.T) {
	knownissue.RequireSymptom(t, isNotModifiedAfterRecovery(t, 67*time.Second),
		"the date of a version that was lost 12 s after the archived time gets 304 after a step back")
}
