package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// slewToleranceUs covers the slews that recordSlew omits, and the confirmations that recordCorrection omits.
const slewToleranceUs = int64(2 * MinRecordedCorrection / time.Microsecond)

type historyMoment struct{ trueTime, wall, uptime int64 }

// timeHistory applies the controller's rules to a sample, and tracks the true time.
type timeHistory struct {
	sample               *pb.TimeSample
	version              clusterversion.Version
	trueTime, clockError int64
	moments              []historyMoment
	events               []string
	// Since the last confirmation: whether a stop found the clocks behind the stored time, and the largest difference that remained.
	hasSeenClocksBehind bool
	visibleLead         int64
}

func newTimeHistory(clockError time.Duration) *timeHistory {
	h := &timeHistory{version: clusterversion.Version4, trueTime: 5 * tenYears.Microseconds(), clockError: clockError.Microseconds()}
	h.sample = &pb.TimeSample{WallUs: h.trueTime + h.clockError, Epoch: firstBoundedEpoch}
	h.events = []string{fmt.Sprintf("init(%v)", clockError)}
	return h
}

func (h *timeHistory) getLead() int64 { return h.sample.WallUs - h.trueTime }

// runCluster records the moment in the middle of duration.
func (h *timeHistory) runCluster(duration time.Duration) {
	h.events = append(h.events, fmt.Sprintf("run(%v)", duration))
	for index := range 2 {
		elapsed := duration.Microseconds() / 2
		h.sample, h.trueTime = extrapolateSample(h.sample, h.sample.UptimeUs+elapsed), h.trueTime+elapsed
		previousWall, clockWall := h.sample.WallUs, h.trueTime+h.clockError
		slewSample(h.sample, clockWall, elapsed)
		recordSlew(h.sample, previousWall, clockWall, h.version)
		if index == 0 {
			h.moments = append(h.moments, historyMoment{h.trueTime, h.sample.WallUs, h.sample.UptimeUs})
		}
	}
}

// restartCluster reports whether the stop has removed an error of which its readings show nothing. A stop of another
// duration then gives the same readings without that error.
func (h *timeHistory) restartCluster(downtime, clockError time.Duration) (hidesError bool) {
	h.events = append(h.events, fmt.Sprintf("restart(%v, %v)", downtime, clockError))
	previousLead, storedWall := h.getLead(), h.sample.WallUs
	h.sample, h.trueTime, h.clockError = h.sample.CloneVT(), h.trueTime+downtime.Microseconds(), clockError.Microseconds()
	clockWall := h.trueTime + h.clockError
	resumeAfterStop(h.sample, clockWall)
	recordStop(h.sample, storedWall, clockWall, h.version)
	isRecorded := h.version >= clusterversion.Version4 || h.sample.WallUs < storedWall
	hidesLag := previousLead < 0 && h.getLead() > previousLead && !h.hasSeenClocksBehind
	hidesLead := previousLead > max(h.getLead(), h.visibleLead) && (h.sample.WallUs >= storedWall || h.version < clusterversion.Version4)
	if isRecorded && storedWall-clockWall > MaxClockSkew.Microseconds() {
		if h.hasSeenClocksBehind = true; h.version >= clusterversion.Version4 {
			h.visibleLead = max(h.visibleLead, h.sample.WallUs-clockWall)
		}
	}
	return hidesLag || hidesLead
}

func (h *timeHistory) confirmClock(clockError time.Duration) {
	h.events = append(h.events, fmt.Sprintf("confirm(%v)", clockError))
	previousWall := h.sample.WallUs
	h.clockError, h.hasSeenClocksBehind, h.visibleLead = clockError.Microseconds(), false, 0
	confirmSample(h.sample, h.trueTime+h.clockError, false)
	recordCorrection(h.sample, previousWall, h.version)
}

func (h *timeHistory) confirmClockWithThirdRelease(clockError time.Duration) {
	h.events = append(h.events, fmt.Sprintf("confirmWithThirdRelease(%v)", clockError))
	previousWall := h.sample.WallUs
	h.clockError = clockError.Microseconds()
	confirmSample(h.sample, h.trueTime+h.clockError, true)
	recordStep(h.sample, previousWall, h.version)
}

func (h *timeHistory) isLocated(moment historyMoment) bool {
	first, last := clock.LocateTime(h.sample, moment.trueTime)
	return (first.EndUptimeUs <= moment.uptime || first.StartUptimeUs <= moment.uptime && first.WallUs <= moment.wall+slewToleranceUs) &&
		(last.StartUptimeUs > moment.uptime || last.EndUptimeUs > moment.uptime && last.WallUs >= moment.wall-slewToleranceUs)
}

func chooseDuration(random *rand.Rand) time.Duration {
	limits := []time.Duration{4 * time.Second, time.Minute, time.Minute, 10 * time.Minute, 10 * time.Hour}
	return time.Second + time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))]))).Truncate(time.Second)
}

func chooseClockError(random *rand.Rand) time.Duration {
	return time.Duration(random.IntN(3)-1) * chooseDuration(random)
}

func TestTrueTimeIsLocatedInRandomHistories(t *testing.T) {
	checkRandomHistories(t, clusterversion.Version4)
}

func TestTrueTimeIsLocatedInRandomHistoriesWithVersion3Confirmations(t *testing.T) {
	checkRandomHistories(t, clusterversion.Version3)
}

func checkRandomHistories(t *testing.T, minConfirmationVersion clusterversion.Version) {
	for _, eventCount := range []int{1, 2, 3, 4, 6, 10, 4 * maxPastPeriodCount} {
		random := rand.New(rand.NewPCG(1, uint64(eventCount)))
		for range 10_000 / eventCount {
			h, finalizeIndex := newTimeHistory(chooseClockError(random)), random.IntN(6)-3
			for index := range eventCount {
				duration := chooseDuration(random)
				if h.version = clusterversion.Version4; index <= finalizeIndex {
					// Cluster version 3 records no slews, so they have to stay within slewToleranceUs.
					h.version, duration = clusterversion.Version3, min(duration, 30*time.Second)
				}
				h.runCluster(duration)
				if restarted := *h; h.version >= minConfirmationVersion && random.IntN(4) == 0 {
					h.confirmClock(chooseClockError(random))
				} else if !restarted.restartCluster(chooseDuration(random), chooseClockError(random)) {
					*h = restarted
				}
			}
			h.version = clusterversion.Version4
			h.runCluster(chooseDuration(random))
			h.confirmClock(0)
			for index, moment := range h.moments {
				require.True(t, h.isLocated(moment), "moment %d of %v, version 3 through event %d: %v", index, h.events, finalizeIndex, h.sample)
			}
		}
	}
}

func TestCorrectClocksGiveOnePosition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 200 {
		h := newTimeHistory(0)
		if index%2 == 0 {
			// An error before a confirmation has no effect on later times.
			for _, clockError := range []time.Duration{-time.Hour, 0} {
				h.runCluster(time.Minute)
				h.restartCluster(time.Second, clockError)
			}
			h.runCluster(time.Minute)
			h.confirmClock(0)
			h.moments = nil
		}
		for range random.IntN(4 * maxPastPeriodCount) {
			h.runCluster(2*clock.PeriodMargin + chooseDuration(random))
			h.restartCluster(chooseDuration(random), 0)
		}
		for _, moment := range h.moments {
			first, last := clock.LocateTime(h.sample, moment.trueTime)
			require.True(t, h.isLocated(moment), h.events)
			require.Equal(t, [2]int64{moment.wall, moment.wall}, [2]int64{first.WallUs, last.WallUs}, h.events)
		}
	}
}

func TestMergeOfPeriodsReopensNoConfirmedConflict(t *testing.T) {
	h := newTimeHistory(0)
	h.runCluster(time.Minute)
	h.restartCluster(10*time.Minute, -time.Hour)
	h.runCluster(2 * time.Second)
	h.confirmClock(0)
	h.moments = nil
	for range 2 * maxPastPeriodCount {
		h.runCluster(time.Hour)
		h.restartCluster(10*time.Minute, 0)
	}
	for index, moment := range h.moments {
		first, last := clock.LocateTime(h.sample, moment.trueTime)
		require.Equal(t, [2]int64{moment.wall, moment.wall}, [2]int64{first.WallUs, last.WallUs}, "moment %d", index)
	}
	require.False(t, clock.HasUnconfirmedConflict(h.sample))
}

func TestStepBackThatAStopHasUndoneNeedsNoConfirmation(t *testing.T) {
	h := newTimeHistory(-40 * time.Second)
	h.runCluster(2 * time.Minute)
	h.confirmClock(0)
	for _, clockError := range []time.Duration{-20 * time.Second, 0} {
		h.runCluster(2 * time.Second)
		h.restartCluster(time.Second, clockError)
	}
	for index, moment := range h.moments {
		require.True(t, h.isLocated(moment), "moment %d", index)
	}
}

func TestKnownIssueErrorThatEndsAtAStopLeavesNoTrace(t *testing.T) {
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
		knownissue.RequireSymptom(t, !wrong.isLocated(wrong.moments[1]), "a true time between the stops is taken as a cluster time")
	}
}

// makeHistoryWithVersion3Confirmation corrects clockError with the third release, finalizes, and then stops with correct clocks.
func makeHistoryWithVersion3Confirmation(clockError time.Duration, stopCount int) *timeHistory {
	return makeHistoryWithConfirmation(clusterversion.Version3, (*timeHistory).confirmClockWithThirdRelease, clockError, stopCount)
}

func makeHistoryWithConfirmation(
	version clusterversion.Version, confirmClock func(*timeHistory, time.Duration), clockError time.Duration, stopCount int,
) *timeHistory {
	h := newTimeHistory(clockError)
	h.version = version
	h.runCluster(time.Minute)
	confirmClock(h, 0)
	h.version = clusterversion.Version4
	h.runCluster(time.Minute)
	for range stopCount {
		h.restartCluster(20*time.Second, 0)
		h.runCluster(time.Minute)
	}
	return h
}

func TestTimeAfterTheLastStopIsExactDespiteAVersion3Confirmation(t *testing.T) {
	for stopCount := range 2 * maxPastPeriodCount {
		h := makeHistoryWithVersion3Confirmation(2*time.Second, stopCount)
		moment := h.moments[len(h.moments)-1]
		first, last := clock.LocateTime(h.sample, moment.trueTime)
		require.True(t, h.isLocated(moment), h.events)
		require.Equal(t, [2]int64{moment.wall, moment.wall}, [2]int64{first.WallUs, last.WallUs}, h.events)
	}
}

func TestVersion3ConfirmationGivesThePositionsOfVersion4(t *testing.T) {
	for _, clockError := range []time.Duration{-10 * time.Minute, -20 * time.Second, -time.Second / 2, time.Second / 2, 2 * time.Second, time.Hour} {
		for stopCount := range 2 * maxPastPeriodCount {
			h := makeHistoryWithConfirmation(clusterversion.Version3, (*timeHistory).confirmClock, clockError, stopCount)
			expected := makeHistoryWithConfirmation(clusterversion.Version4, (*timeHistory).confirmClock, clockError, stopCount)
			for _, moment := range h.moments {
				first, last := clock.LocateTime(h.sample, moment.trueTime)
				expectedFirst, expectedLast := clock.LocateTime(expected.sample, moment.trueTime)
				require.True(t, h.isLocated(moment), h.events)
				require.InDelta(t, expectedFirst.WallUs, first.WallUs, float64(slewToleranceUs), h.events)
				require.InDelta(t, expectedLast.WallUs, last.WallUs, float64(slewToleranceUs), h.events)
			}
		}
	}
}

func TestVersion3ConfirmationSurvivesMergesWithoutFieldsOfVersion4(t *testing.T) {
	h := newTimeHistory(-20 * time.Second)
	h.version = clusterversion.Version3
	h.runCluster(time.Minute)
	h.confirmClock(0)
	for offset := -2 * time.Second; offset <= 2*time.Second; offset += time.Second / 2 {
		require.False(t, clock.WasIssuedBefore(h.sample, h.sample.WallUs+offset.Microseconds(), h.sample.UptimeUs), offset)
	}
	require.False(t, extendRecoveredPeriods(h.sample, &pb.TimeSample{WallUs: h.sample.WallUs - 1, UptimeUs: h.sample.UptimeUs}))
	for range 2 * maxPastPeriodCount {
		require.False(t, slices.ContainsFunc(h.sample.PastPeriods, hasFieldOfVersion4))
		require.True(t, h.isLocated(h.moments[0]), h.events)
		h.runCluster(time.Minute)
		h.restartCluster(time.Hour, 0)
	}
	require.Len(t, h.sample.PastPeriods, maxPastPeriodCount+1)
}

func TestKnownIssueVersion3StepBackWidensTimesBeforeAStop(t *testing.T) {
	h := makeHistoryWithVersion3Confirmation(2*time.Second, 1)
	first, last := clock.LocateTime(h.sample, h.moments[1].trueTime)
	require.True(t, h.isLocated(h.moments[1]))
	knownissue.RequireSymptom(t, first.WallUs < last.WallUs, "a time before a stop with correct clocks is uncertain by the downtime")
}

func TestKnownIssueVersion3StepForwardIsTakenForDowntime(t *testing.T) {
	for _, lag := range []time.Duration{20 * time.Second, 10 * time.Minute} {
		h := makeHistoryWithVersion3Confirmation(-lag, 0)
		knownissue.RequireSymptom(t, !h.isLocated(h.moments[0]), "a true time before the confirmation is taken as a cluster time")
	}
}

func TestThirdReleaseStoresEqualSamplesForALagAndAStop(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Second, 10 * time.Minute} {
		lagging, stopped := newTimeHistory(0), newTimeHistory(0)
		lagging.trueTime, lagging.clockError = lagging.trueTime+step.Microseconds(), -step.Microseconds()
		for _, h := range []*timeHistory{lagging, stopped} {
			h.version = clusterversion.Version3
			if h.runCluster(time.Minute); h == lagging {
				h.confirmClockWithThirdRelease(0)
			} else {
				h.restartCluster(step, 0)
			}
			h.confirmClockWithThirdRelease(0)
		}
		require.True(t, lagging.sample.EqualVT(stopped.sample), step)
	}
}

func TestCommitsAfterTheArchivedSamplePrecedeTheOutage(t *testing.T) {
	for _, stopCount := range []int{1, 2} {
		h := newTimeHistory(0)
		h.runCluster(time.Minute)
		newest := extrapolateSample(h.sample, h.sample.UptimeUs+(12*time.Second).Microseconds())
		for range stopCount {
			h.restartCluster(2*time.Minute, 0)
			h.runCluster(time.Second)
		}
		require.True(t, extendRecoveredPeriods(h.sample, newest))
		outageWall := newest.WallUs + (30 * time.Second).Microseconds()
		first, last := clock.LocateTime(h.sample, outageWall)
		require.True(t, first.EqualVT(last))
		require.Equal(t, outageWall, first.WallUs)
		require.Greater(t, first.EndUptimeUs, newest.UptimeUs+sampleInterval.Microseconds())
		require.LessOrEqual(t, first.EndUptimeUs, h.sample.UptimeUs)
		require.False(t, clock.HasUnconfirmedConflict(h.sample))
		require.False(t, extendRecoveredPeriods(h.sample, h.sample.CloneVT()), "a sample after the stop")
		require.False(t, extendRecoveredPeriods(h.sample, nil))
	}
}
