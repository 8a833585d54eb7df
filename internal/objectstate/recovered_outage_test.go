package objectstate_test

import (
	"testing"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/stretchr/testify/require"
)

func TestRollbackKeepsVersion3WritesAfterTheArchivedUptime(t *testing.T) {
	// The archived sample is of minute 10, and the outage lasts from minute 20 to minute 60.
	margin := clustertime.PeriodMargin.Microseconds()
	archived := &pb.DatePeriod{FirstWallUs: startWall, LastWallUs: startWall + 10*minute + margin, EndUptimeUs: startUptime + 10*minute}
	interrupted := &pb.DatePeriod{FirstWallUs: startWall + 40*minute, LastWallUs: startWall + 41*minute + margin, EndUptimeUs: startUptime + 11*minute}
	for name, periods := range map[string][]*pb.DatePeriod{"one stop": {archived}, "interrupted recovery": {archived, interrupted}} {
		t.Run(name, func(t *testing.T) {
			k, now := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED), makeSample(hour)
			now.WallUs, now.PeriodStartWallUs, now.PastPeriods = now.WallUs+40*minute, startWall+hour, periods
			first, _, third := k.putOfVersion3At(5*minute), k.putOfVersion3At(15*minute), k.putOfVersion3At(19*minute)
			k.wallOffset = 40 * minute
			afterRecovery := k.putOfVersion3At(21 * minute)
			k.putOfVersion3At(30 * minute)
			for offset, expected := range map[int64]*pb.Version{9: first, 60: third, 62: afterRecovery} {
				k.requireRestored(expected, k.planRollback(now, offset*minute, false))
			}
			// No period has the times between the archived sample and the end of the outage.
			for _, offset := range []int64{14, 16, 30, 50} {
				_, err := clustertime.NewTimeline(now).LocateClusterTime(startWall+offset*minute, 0)
				require.Error(t, err)
			}
		})
	}
}
