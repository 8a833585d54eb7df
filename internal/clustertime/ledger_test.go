package clustertime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

const microsecondsPerSecond = 1_000_000

func TestMergedLedgerIsBoundedAndLosesNoDate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var merged *pb.DateLedger
	var added []*pb.DateLedger
	for range 10 * maxIntervalCount {
		first, uptime := random.Int64N(100_000)*microsecondsPerSecond, [...]int64{random.Int64N(1000), neverShared}[random.IntN(2)]
		last := first + random.Int64N(300)*microsecondsPerSecond
		ledger := &pb.DateLedger{Issued: makeInterval(first, last, 0), Retired: makeInterval(first, last, uptime)}
		require.True(t, MergeLedgers(ledger, merged).EqualVT(MergeLedgers(merged, ledger)))
		merged, added = MergeLedgers(merged, ledger), append(added, ledger)
		require.LessOrEqual(t, max(len(merged.Issued), len(merged.Retired)), maxIntervalCount)
		require.True(t, merged.EqualVT(MergeLedgers(merged, ledger)), "a repeated merge changes nothing")
		require.True(t, MayHaveIssued(merged.Retired, first, uptime) && MayHaveIssued(merged.Retired, last+999_999, uptime))
	}
	for _, ledger := range added {
		require.True(t, CoversLedger(merged, ledger))
		require.False(t, CoversLedger(ledger, merged))
	}
	require.Less(t, merged.SizeVT(), 1024)
}

// A date that the time passes again stays retired however many steps follow, also if the ledger begins in between.
func TestRepeatedDatesStayRetired(t *testing.T) {
	for _, finalizeIndex := range []int{0, 5, 3 * maxPastPeriodCount} {
		random, h := rand.New(rand.NewPCG(1, 1)), newTimeHistory(0)
		var repeated []historyMoment
		for index := range 6 * maxPastPeriodCount {
			if index == finalizeIndex {
				StartLedger(h.sample)
			}
			h.runCluster(time.Hour)
			previousWall := h.sample.WallUs
			h.confirmClock(time.Duration(random.IntN(200)-100) * time.Hour)
			for _, moment := range h.moments {
				if h.sample.WallUs <= moment.wall && h.sample.WallUs < previousWall {
					repeated = append(repeated, historyMoment{wall: moment.wall, uptime: h.sample.UptimeUs})
				}
			}
			retired := GetLedger(h.sample).Retired
			for _, moment := range repeated {
				require.True(t, MayHaveIssued(retired, moment.wall, moment.uptime))
			}
		}
	}
}

func TestStepBackRetiresOnlyTheDatesThatWereIssued(t *testing.T) {
	h := newTimeHistory(0)
	StartLedger(h.sample)
	h.runCluster(time.Minute)
	h.confirmClock(tenYears)
	h.runCluster(time.Minute)
	h.confirmClock(0)
	h.runCluster(time.Minute)
	retired, ahead := h.sample.Dates.Retired, h.moments[1]
	require.False(t, MayHaveIssued(retired, h.moments[0].wall, AnyUptime))
	require.False(t, MayHaveIssued(retired, h.moments[2].wall, AnyUptime))
	require.False(t, MayHaveIssued(retired, ahead.wall, ahead.uptime), "a version from before the step keeps its own date")
	require.True(t, MayHaveIssued(retired, ahead.wall, h.sample.UptimeUs))
}

func TestLedgerIncludesTheStepsOfEarlierReleases(t *testing.T) {
	const second, margin = microsecondsPerSecond, int64(PeriodMargin / time.Microsecond)
	for name, sample := range map[string]*pb.TimeSample{
		"cluster version 2": {RetractedWallUs: 700 * second},
		"marked confirmation": {PeriodStartWallUs: 100 * second, PastPeriods: []*pb.DatePeriod{
			{FirstWallUs: 600 * second, LastWallUs: 700*second + margin, EndUptimeUs: 5},
			{FirstWallUs: 100 * second, LastWallUs: 99 * second, EndUptimeUs: 5},
		}},
		"merged periods": {PeriodStartWallUs: 900 * second, PastPeriods: []*pb.DatePeriod{
			{FirstWallUs: 600 * second, LastWallUs: 700*second + margin, EndUptimeUs: 5, MergedEndUptimeUs: 9, MergedCorrectionUs: 1},
		}},
	} {
		sample.WallUs = 1000 * second
		for range 2 {
			require.True(t, MayHaveIssued(GetLedger(sample).Retired, 650*second, 5), name)
			require.False(t, MayHaveIssued(GetLedger(sample).Retired, 950*second, AnyUptime), name)
			StartLedger(sample)
		}
	}
}

func TestReservationLeadsTheTimeAndChangesRarely(t *testing.T) {
	sample := MakeInitialSample(tenYears.Microseconds(), 1)
	var stored *pb.DateLedger
	syncCount := 0
	for range 300 {
		sample = ExtrapolateSample(sample, sample.UptimeUs+(2*time.Second).Microseconds())
		if reservation := MakeReservation(sample); !CoversLedger(stored, reservation) {
			stored, syncCount = MergeLedgers(stored, reservation), syncCount+1
		}
		require.True(t, MayHaveIssued(stored.Issued, sample.WallUs+ReservationLead.Microseconds(), 0))
	}
	require.Equal(t, 41, syncCount)
}
