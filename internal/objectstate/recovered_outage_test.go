package objectstate_test

import (
	"testing"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestRollbackKeepsVersion3WritesAfterTheArchivedUptime(t *testing.T) {
	// The archived sample is of minute 10, and the outage lasts from minute 20 to minute 60.
	margin := clock.PeriodMargin.Microseconds()
	archived := &pb.DatePeriod{FirstWallUs: startWall, LastWallUs: startWall + 10*minute + margin, EndUptimeUs: startUptime + 10*minute}
	interrupted := &pb.DatePeriod{FirstWallUs: startWall + 40*minute, LastWallUs: startWall + 41*minute + margin, EndUptimeUs: startUptime + 11*minute}
	for name, periods := range map[string][]*pb.DatePeriod{"one stop": {archived}, "interrupted recovery": {archived, interrupted}} {
		t.Run(name, func(t *testing.T) {
			k, now := newStampedKey(t, pb.Versioning_VERSIONING_ENABLED), makeSample(hour)
			now.WallUs, now.PeriodStartWallUs, now.PastPeriods = now.WallUs+40*minute, startWall+hour, periods
			first, second, third := k.putOfVersion3At(5*minute), k.putOfVersion3At(15*minute), k.putOfVersion3At(19*minute)
			k.wallOffset = 40 * minute
			afterRecovery := k.putOfVersion3At(21 * minute)
			k.putOfVersion3At(30 * minute)
			for offset, expected := range map[int64]*pb.Version{14: first, 16: second, 30: third, 50: third, 60: third, 62: afterRecovery} {
				k.requireRestored(expected, k.planRollback(now, offset*minute, false))
			}
		})
	}
}
