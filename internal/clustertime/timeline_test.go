package clustertime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// slewToleranceUs covers the slews and the confirmations that are too small to be recorded.
const slewToleranceUs = int64(2 * minCorrection / time.Microsecond)

type historyMoment struct{ trueTime, wall, uptime int64 }

// timeHistory applies the rules to a sample, and tracks the true time.
type timeHistory struct {
	sample               *pb.TimeSample
	trueTime, clockError int64
	moments              []historyMoment
	events               []string
}

func newTimeHistory(clockError time.Duration) *timeHistory {
	h := &timeHistory{trueTime: 5 * tenYears.Microseconds(), clockError: clockError.Microseconds()}
	h.sample = MakeInitialSample(h.trueTime+h.clockError, 1)
	h.events = []string{fmt.Sprintf("init(%v)", clockError)}
	return h
}

// runCluster records the moment in the middle of duration.
func (h *timeHistory) runCluster(duration time.Duration) {
	h.events = append(h.events, fmt.Sprintf("run(%v)", duration))
	for index := range 2 {
		elapsed := duration.Microseconds() / 2
		h.sample, h.trueTime = ExtrapolateSample(h.sample, h.sample.UptimeUs+elapsed), h.trueTime+elapsed
		SlewSample(h.sample, h.trueTime+h.clockError, elapsed)
		if index == 0 {
			h.moments = append(h.moments, historyMoment{h.trueTime, h.sample.WallUs, h.sample.UptimeUs})
		}
	}
}

func (h *timeHistory) restartCluster(downtime, clockError time.Duration) {
	h.events = append(h.events, fmt.Sprintf("restart(%v, %v)", downtime, clockError))
	h.trueTime, h.clockError = h.trueTime+downtime.Microseconds(), clockError.Microseconds()
	ResumeAfterStop(h.sample, h.trueTime+h.clockError)
}

func (h *timeHistory) confirmClock(clockError time.Duration) {
	h.events = append(h.events, fmt.Sprintf("confirm(%v)", clockError))
	h.clockError = clockError.Microseconds()
	ConfirmSample(h.sample, h.trueTime+h.clockError, false)
}

// stepUnlisted is a short stop or step of an earlier release, which has ended no period.
func (h *timeHistory) stepUnlisted(downtime, clockError time.Duration) {
	h.events = append(h.events, fmt.Sprintf("unlisted(%v, %v)", downtime, clockError))
	h.trueTime, h.clockError = h.trueTime+downtime.Microseconds(), clockError.Microseconds()
	moveWall(h.sample, max(h.sample.WallUs, h.trueTime+h.clockError))
	h.sample.Epoch++
}

func (h *timeHistory) locateTrueTime(moment historyMoment) (first, last *pb.TimePosition, err error) {
	return NewTimeline(h.sample).LocateOperatorTime(moment.trueTime, h.sample.WallUs-h.trueTime)
}

func enclosesMoment(first, last *pb.TimePosition, moment historyMoment) bool {
	return first.StartUptimeUs <= moment.uptime && moment.uptime < last.EndUptimeUs &&
		first.WallUs <= moment.wall+slewToleranceUs && moment.wall-slewToleranceUs <= last.WallUs
}

func chooseDuration(random *rand.Rand) time.Duration {
	limits := []time.Duration{4 * time.Second, time.Minute, time.Minute, 10 * time.Minute, 10 * time.Hour}
	return time.Second + time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))]))).Truncate(time.Second)
}

func chooseClockError(random *rand.Rand) time.Duration {
	return time.Duration(random.IntN(3)-1) * chooseDuration(random)
}

// visitRandomHistories calls visit for histories with wrong clocks, of which some begin under an earlier release.
// The histories of each length have about totalEventCount events together.
func visitRandomHistories(totalEventCount int, visit func(*timeHistory)) {
	for _, eventCount := range []int{0, 1, 2, 3, 4, 6, 10, 4 * maxPastPeriodCount} {
		random := rand.New(rand.NewPCG(1, uint64(eventCount)))
		for range totalEventCount / max(1, eventCount) {
			h, finalizeIndex := newTimeHistory(chooseClockError(random)), max(0, random.IntN(8)-3)
			for index := range eventCount {
				if index == finalizeIndex {
					StartLedger(h.sample)
				}
				h.runCluster(chooseDuration(random))
				switch kind := random.IntN(4); {
				case kind == 0:
					h.confirmClock(chooseClockError(random))
				case kind == 1 && index < finalizeIndex:
					h.stepUnlisted(chooseDuration(random), chooseClockError(random))
				default:
					h.restartCluster(chooseDuration(random), chooseClockError(random))
				}
			}
			if random.IntN(2) == 0 {
				StartLedger(h.sample)
			}
			// The clocks change while the cluster runs, and the time slews toward them.
			for range 2 {
				h.runCluster(chooseDuration(random))
				h.clockError = chooseClockError(random).Microseconds()
			}
			visit(h)
		}
	}
}

// countMislocatedTimes returns the true times that are accepted with wrong bounds, and all that are accepted.
func countMislocatedTimes(totalEventCount int, changeHistory func(*timeHistory)) (mislocatedCount, acceptedCount int) {
	visitRandomHistories(totalEventCount, func(h *timeHistory) {
		changeHistory(h)
		for _, moment := range h.moments {
			if first, last, err := h.locateTrueTime(moment); err == nil {
				acceptedCount++
				if !enclosesMoment(first, last, moment) {
					mislocatedCount++
				}
			}
		}
	})
	return mislocatedCount, acceptedCount
}

func TestTrueTimeIsLocatedOrRefused(t *testing.T) {
	mislocatedCount, acceptedCount := countMislocatedTimes(10_000, func(*timeHistory) {})
	require.Zero(t, mislocatedCount)
	require.Greater(t, acceptedCount, 20_000)
}

func TestTimeModelDetectsSeededOmissions(t *testing.T) {
	for name, omit := range map[string]func(*timeHistory){
		"no slews":                  func(h *timeHistory) { h.sample.SlewTotals = nil },
		"no lead over the operator": func(h *timeHistory) { h.trueTime = h.sample.WallUs },
		"no unlisted steps":         func(h *timeHistory) { h.sample.Epoch = 0 },
		"no periods":                func(h *timeHistory) { h.sample.PastPeriods, h.sample.Epoch = nil, 0 },
	} {
		mislocatedCount, _ := countMislocatedTimes(2000, omit)
		require.Positive(t, mislocatedCount, name)
	}
}

func TestClusterTimeIsLocatedInItsPeriod(t *testing.T) {
	visitRandomHistories(10_000, func(h *timeHistory) {
		timeline := NewTimeline(h.sample)
		for _, moment := range h.moments {
			if position, err := timeline.LocateClusterTime(moment.wall, 0); err == nil {
				require.True(t, enclosesMoment(position, position, moment), "%v in %v", moment, h.events)
			}
			for index, p := range timeline.periods {
				if p.startUptime <= moment.uptime && moment.uptime < p.endUptime && !p.hasRepeatedTimes {
					position, err := timeline.LocateClusterTime(moment.wall, index+1)
					require.NoError(t, err, "%v in %v", moment, h.events)
					require.True(t, enclosesMoment(position, position, moment))
				}
			}
		}
	})
}

func TestCorrectClocksGiveOnePositionAfterAnyNumberOfStops(t *testing.T) {
	random, h := rand.New(rand.NewPCG(1, 1)), newTimeHistory(0)
	StartLedger(h.sample)
	for range 10 * maxPastPeriodCount {
		h.restartCluster(chooseDuration(random), 0)
		h.runCluster(2*PeriodMargin + chooseDuration(random))
		last := h.moments[len(h.moments)-1]
		first, second, err := h.locateTrueTime(last)
		require.NoError(t, err)
		require.Equal(t, [2]int64{last.wall, last.wall}, [2]int64{first.WallUs, second.WallUs})
	}
	require.Len(t, h.sample.PastPeriods, maxPastPeriodCount)
	for _, moment := range h.moments {
		position, err := NewTimeline(h.sample).LocateClusterTime(moment.wall, 0)
		require.NoError(t, err)
		require.True(t, enclosesMoment(position, position, moment))
		require.False(t, MayHaveIssued(h.sample.Dates.Retired, moment.wall, h.sample.UptimeUs), "no version loses its own date")
	}
}

// Wrong clocks and downtime leave equal samples, so only a refusal is right for both.
func TestTimeBetweenTwoStopsIsRefused(t *testing.T) {
	runHistory := func(firstDowntime, clockError, secondDowntime time.Duration) *timeHistory {
		h := newTimeHistory(0)
		h.runCluster(time.Minute)
		h.restartCluster(firstDowntime, clockError)
		h.runCluster(time.Minute)
		h.restartCluster(secondDowntime, 0)
		h.confirmClock(0)
		return h
	}
	const downtime = 25 * time.Second
	for _, clockError := range []time.Duration{20 * time.Second, -20 * time.Second} {
		wrong, correct := runHistory(downtime, clockError, downtime), runHistory(downtime+clockError, 0, downtime-clockError)
		require.True(t, wrong.sample.EqualVT(correct.sample))
		_, _, err := wrong.locateTrueTime(wrong.moments[1])
		var refusal *UnmeasuredTimeError
		require.ErrorAs(t, err, &refusal)
		require.Contains(t, refusal.Periods, "period 3: ")
	}
}

func TestTimeBeforeAStepOfAnEarlierReleaseIsRefused(t *testing.T) {
	for name, step := range map[string]func(*timeHistory){
		"unlisted step forward": func(h *timeHistory) { h.stepUnlisted(0, 0) },
		"short stop":            func(h *timeHistory) { h.sample.ShortStepsUs = 1 },
		"listed step without a cause": func(h *timeHistory) {
			h.confirmClock(0)
			h.sample.PastPeriods[0].WasCorrected = false
		},
	} {
		h := newTimeHistory(-20 * time.Second)
		h.runCluster(time.Minute)
		step(h)
		for range 2 {
			_, _, err := h.locateTrueTime(h.moments[0])
			require.Error(t, err, name)
			StartLedger(h.sample)
		}
		h.runCluster(time.Minute)
		first, last, err := h.locateTrueTime(h.moments[1])
		require.NoError(t, err, name)
		require.True(t, enclosesMoment(first, last, h.moments[1]), name)
	}
}

func TestStepBackOfAnEarlierReleaseWidensNoClusterTime(t *testing.T) {
	h := newTimeHistory(2 * time.Second)
	h.runCluster(time.Minute)
	h.confirmClock(0)
	h.sample.PastPeriods[0].WasCorrected = false
	h.runCluster(time.Minute)
	h.restartCluster(20*time.Second, 0)
	position, err := NewTimeline(h.sample).LocateClusterTime(h.moments[1].wall, 0)
	require.NoError(t, err)
	require.Equal(t, h.moments[1].wall, position.WallUs)
	require.True(t, enclosesMoment(position, position, h.moments[1]))
}

func TestRepeatedTimeNeedsItsPeriod(t *testing.T) {
	h := newTimeHistory(time.Minute)
	h.runCluster(2 * time.Minute)
	h.confirmClock(0)
	h.runCluster(time.Minute)
	timeline, moment := NewTimeline(h.sample), h.moments[1]
	_, _, err := h.locateTrueTime(moment)
	require.ErrorContains(t, err, "has also occurred")
	_, err = timeline.LocateClusterTime(moment.wall, 0)
	require.ErrorContains(t, err, "within 2 periods")
	_, err = timeline.LocateClusterTime(moment.wall, 3)
	require.ErrorContains(t, err, "not within period 3")
	_, err = timeline.LocateClusterTime(moment.wall+time.Hour.Microseconds(), 0)
	require.ErrorContains(t, err, "within no period")

	// An event of which only that date is known can have been in either period.
	earlier, _ := timeline.LocateClusterTime(moment.wall, 1)
	later, _ := timeline.LocateClusterTime(moment.wall, 2)
	require.Equal(t, OrderBefore, timeline.CompareWithDate(earlier, moment.wall+1, 0))
	require.Equal(t, OrderUnknown, timeline.CompareWithDate(earlier, moment.wall, 0))
	require.Equal(t, OrderUnknown, timeline.CompareWithDate(later, moment.wall+1, 0))
	require.Equal(t, OrderAfter, timeline.CompareWithDate(later, moment.wall, 0))
	require.Equal(t, OrderAfter, timeline.CompareWithDate(later, 0, 0))
}

func TestFutureDateOfAnEarlierPeriodPrecedesThePresent(t *testing.T) {
	h := newTimeHistory(tenYears)
	h.runCluster(time.Minute)
	h.confirmClock(0)
	h.runCluster(time.Minute)
	first, _, err := h.locateTrueTime(h.moments[1])
	require.NoError(t, err)
	require.Equal(t, OrderAfter, NewTimeline(h.sample).CompareWithDate(first, h.moments[0].wall, 0))
	require.Equal(t, 30*time.Second, NewTimeline(h.sample).GetAge(first))
}

func TestCommitsAfterTheArchivedSamplePrecedeTheOutage(t *testing.T) {
	for _, downtime := range []time.Duration{14 * time.Second, 2 * time.Minute} {
		for _, stopCount := range []int{1, 2} {
			h := newTimeHistory(0)
			h.runCluster(time.Minute)
			newest := ExtrapolateSample(h.sample, h.sample.UptimeUs+(12*time.Second).Microseconds())
			for range stopCount {
				h.restartCluster(downtime, 0)
				h.runCluster(time.Second)
			}
			require.True(t, ResumeAfterRecovery(h.sample, nil, newest, 0))
			position, err := NewTimeline(h.sample).LocateClusterTime(newest.WallUs, 0)
			require.NoError(t, err)
			require.Greater(t, position.EndUptimeUs, newest.UptimeUs+time.Second.Microseconds())
			require.LessOrEqual(t, position.EndUptimeUs, h.sample.UptimeUs)
			require.False(t, ResumeAfterRecovery(h.sample, nil, h.sample.CloneVT(), 0), "a sample after the stop")
			require.False(t, ResumeAfterRecovery(h.sample, nil, nil, 0))
		}
	}
}

// The system range is rebuilt from before a step back, and an intact object range has commits from both sides of it.
func TestLostStepBackMislocatesNoCommit(t *testing.T) {
	for _, step := range []time.Duration{-30 * time.Second, -90 * time.Second, -10 * time.Minute} {
		h := newTimeHistory(0)
		StartLedger(h.sample)
		h.runCluster(time.Hour)
		archived := h.sample.CloneVT()
		h.runCluster(time.Minute)
		h.confirmClock(step)
		h.runCluster(10 * time.Second)
		newest, reserved := h.sample, MakeReservation(h.sample)
		h.sample = ExtrapolateSample(archived, archived.UptimeUs+1)
		ResumeFromCarriedTimes(h.sample, []*pb.CarriedTime{{WallUs: newest.WallUs + 1, Epoch: newest.Epoch}})
		ResumeAfterRecovery(h.sample, nil, newest, 0)
		AddReservedDates(h.sample, reserved)
		h.runCluster(20 * time.Second)

		timeline, acceptedCount := NewTimeline(h.sample), 0
		for _, target := range h.moments {
			for number := range timeline.periods {
				position, err := timeline.LocateClusterTime(target.wall, number+1)
				if err != nil || position.StartUptimeUs > target.uptime || position.EndUptimeUs <= target.uptime {
					continue
				}
				acceptedCount++
				for _, commit := range h.moments {
					isIncluded := commit.uptime < position.StartUptimeUs || commit.uptime < position.EndUptimeUs && commit.wall <= position.WallUs
					require.Equal(t, commit.trueTime <= target.trueTime, isIncluded, "step %v", step)
				}
			}
		}
		require.Positive(t, acceptedCount)
	}
}

func TestArchivedStepBackIsNoLostOne(t *testing.T) {
	h := newTimeHistory(time.Minute)
	StartLedger(h.sample)
	h.runCluster(time.Hour)
	proposed := h.sample.CloneVT()
	ConfirmSample(proposed, h.trueTime, false)
	h.runCluster(2 * time.Second)
	h.confirmClock(0)
	h.runCluster(time.Hour)
	AddReservedDates(h.sample, MergeLedgers(MakeReservation(proposed), MakeReservation(h.sample)))
	_, _, err := h.locateTrueTime(h.moments[2])
	require.NoError(t, err)
}
