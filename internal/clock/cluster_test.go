package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

const second = int64(time.Second / time.Microsecond)

type manualClock struct{ monotonic time.Duration }

func (c *manualClock) GetWall() time.Time                  { return time.Time{} }
func (c *manualClock) GetMonotonic() time.Duration         { return c.monotonic }
func (c *manualClock) GetRawMonotonic() time.Duration      { return c.monotonic }
func (c *manualClock) GetSuspendedDuration() time.Duration { return 0 }

func TestSlowHeartbeatKeepsNarrowBounds(t *testing.T) {
	local := &manualClock{}
	cluster := NewCluster(local)
	// The controller answers in the middle of the round trip. The cluster time is the monotonic time plus step.
	requireBounds := func(roundTrip time.Duration, step int64, epoch uint64, maxWidth time.Duration) {
		requestedAt := TakeReading(local)
		local.monotonic += roundTrip
		cluster.SetSample(&pb.TimeSample{WallUs: step + (local.monotonic - roundTrip/2).Microseconds(), Epoch: epoch}, 0, requestedAt)
		bounds, expected := cluster.GetCommitTime(), step+local.monotonic.Microseconds()
		require.LessOrEqual(t, bounds.EarliestWallUs, expected)
		require.GreaterOrEqual(t, bounds.LatestWallUs, expected)
		require.LessOrEqual(t, bounds.LatestWallUs-bounds.EarliestWallUs, maxWidth.Microseconds())
		date, _ := cluster.GetWall()
		require.Equal(t, bounds.EarliestWallUs, date)
	}
	requireBounds(2*time.Millisecond, 0, 1, 2*time.Millisecond)
	requireBounds(2*time.Second, 0, 1, 6*time.Millisecond)
	requireBounds(2*time.Second, second/2, 2, 2*time.Second)
	requireBounds(2*time.Millisecond, 60*second, 2, 2*time.Millisecond)
}

func TestTimeBeforeACorrectionHasTwoMeanings(t *testing.T) {
	// The time was 100 s behind until it was confirmed at uptime 500 s.
	past := &pb.DatePeriod{FirstWallUs: 1000 * second, LastWallUs: 1500*second + PeriodMargin.Microseconds(), EndUptimeUs: 500 * second}
	sample := &pb.TimeSample{WallUs: 1700 * second, UptimeUs: 600 * second, PeriodStartWallUs: 1600 * second, PastPeriods: []*pb.DatePeriod{past}}
	locateTime := func(wall int64) [2]int64 {
		first, last := LocateTime(sample, wall*second)
		return [2]int64{first.WallUs / second, last.WallUs / second}
	}
	require.Equal(t, [2]int64{1300, 1300}, locateTime(1300), "a stop moves no earlier date")
	past.WasCorrected = true
	require.Equal(t, [2]int64{1200, 1300}, locateTime(1300))
	require.Equal(t, [2]int64{1450, 1550}, locateTime(1550), "the lag may have begun at the end of the period")
	require.Equal(t, [2]int64{1650, 1650}, locateTime(1650))
}

// Each history has a clock error that begins at init or at one of several stops, and ends at a confirmation or at a stop.
func TestTrueTimeIsBetweenItsPositions(t *testing.T) {
	const runTime, stopCount = 1000 * second, 3
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		clockError, firstWrongIndex, isConfirmed := (100+random.Int64N(5000))*second, random.IntN(stopCount+1), random.IntN(2) == 0
		if !isConfirmed {
			// A stop does not set the time back beyond the verified time, which includes an error from init.
			firstWrongIndex, clockError = max(1, firstWrongIndex), clockError+3000*second
		} else if random.IntN(2) == 0 {
			clockError = -clockError
		}
		type moment struct{ trueTime, wall, uptime int64 }
		var moments []moment
		now := moment{trueTime: 100_000 * second, wall: 100_000 * second}
		sample := &pb.TimeSample{PeriodStartWallUs: now.wall}
		stepWall := func(wall int64, wasCorrected bool) {
			if now.uptime > 0 {
				sample.PastPeriods = append(sample.PastPeriods, &pb.DatePeriod{FirstWallUs: sample.PeriodStartWallUs,
					LastWallUs: now.wall + PeriodMargin.Microseconds(), EndUptimeUs: now.uptime, WasCorrected: wasCorrected})
			}
			sample.PeriodStartWallUs, now.wall = wall, wall
		}
		for index := range stopCount + 1 {
			now.trueTime += int64(min(1, index)) * (61 + random.Int64N(3000)) * second
			clockWall := now.trueTime
			if index >= firstWrongIndex {
				clockWall += clockError
			}
			if index == 0 || clockWall > now.wall {
				stepWall(clockWall, false)
			}
			elapsed := 1 + random.Int64N(runTime-1)
			moments = append(moments, moment{now.trueTime + elapsed, now.wall + elapsed, now.uptime + elapsed})
			now = moment{now.trueTime + runTime, now.wall + runTime, now.uptime + runTime}
		}
		if !isConfirmed {
			now.trueTime += random.Int64N(3000) * second
		}
		stepWall(now.trueTime, isConfirmed)
		sample.WallUs, sample.UptimeUs = now.wall, now.uptime
		for _, m := range moments {
			first, last := LocateTime(sample, m.trueTime)
			require.True(t, first.EndUptimeUs <= m.uptime || first.StartUptimeUs <= m.uptime && first.WallUs <= m.wall, "%v is after %v in %v", first, m, sample)
			require.True(t, last.StartUptimeUs > m.uptime || last.EndUptimeUs > m.uptime && last.WallUs >= m.wall, "%v is before %v in %v", last, m, sample)
		}
	}
}

func TestFutureDateIsCorrected(t *testing.T) {
	past := &pb.DatePeriod{FirstWallUs: 5000 * second, LastWallUs: 5500*second + PeriodMargin.Microseconds(), EndUptimeUs: 500 * second}
	sample := &pb.TimeSample{WallUs: 1700 * second, PeriodStartWallUs: 1500 * second, PastPeriods: []*pb.DatePeriod{past}}
	require.Equal(t, 1100*second, CorrectFutureDate(sample, 5100*second, 0))
	require.Equal(t, 1600*second, CorrectFutureDate(sample, 1600*second, 0))
}
