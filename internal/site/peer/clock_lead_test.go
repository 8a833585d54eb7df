package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestConfirmedTimeIsNotAheadWithTheClocksOfTheSource(t *testing.T) {
	t.Parallel()
	// The cut was opened at the true time 1000 s, and at uptime 40 s.
	const second, openedAt = int64(1_000_000), 1000
	corrected := &pb.DateLedger{Retired: []*pb.DateInterval{{FirstSecond: 1010, LastSecond: 1610, SharedFromUptimeUs: 50 * second}}}
	for name, test := range map[string]struct {
		resolvedTime, readAt, sourceWall int64
		dates                            *pb.DateLedger
		expectedTime                     int64
	}{
		"correct clocks":            {openedAt, 5000, 5000, nil, openedAt},
		"clocks ahead":              {1600, 5000, 5600, nil, openedAt},
		"corrected since the cut":   {1600, 5000, 5000, corrected, openedAt - 1},
		"a source without its time": {1600, openedAt, 0, nil, openedAt},
	} {
		cuts := []*pb.FeedCut{{ResolvedTimeUs: test.resolvedTime * second, ResolvedUptimeUs: 40 * second}}
		addCorrectedLeads(cuts, &pb.TimeSample{Dates: test.dates})
		addPresentLeads(cuts, test.readAt*second, test.sourceWall*second, test.readAt*second)
		require.Equal(t, test.expectedTime*second, object.GetConfirmedTime(cuts[0]), name)
	}
}

func TestChangeTimesAreOnTheClocksOfTheSecondary(t *testing.T) {
	t.Parallel()
	// The request is sent at 5000 s. The change was committed at 1000 s on the clocks of the source.
	const second = int64(1_000_000)
	for name, test := range map[string]struct{ sourceWall, responseWall, receivedAt, expectedTime int64 }{
		"correct clocks":            {5000, 5000, 5000, 1000},
		"a slow request":            {5010, 5010, 5020, 1000},
		"clocks ahead":              {5040, 5040, 5000, 960},
		"clocks behind":             {4960, 4965, 5005, 1040},
		"a source without its time": {0, 0, 5000, 1000},
		"a wait for the change":     {5000, 5005, 5005, 1000},
		"a wait with clocks ahead":  {5004, 5009, 5005, 996},
	} {
		changes := []*pb.Change{{TimeUs: 1000 * second}, {}}
		convertChangeTimes(&pb.ChangePage{Changes: changes}, 5000*second, test.sourceWall*second, test.responseWall*second, test.receivedAt*second)
		require.Equal(t, test.expectedTime*second, changes[0].TimeUs, name)
		require.Zero(t, changes[1].TimeUs, name)
	}
}

func TestPageNamesTheCorrectionsThatMayFollowItsChanges(t *testing.T) {
	t.Parallel()
	const second = int64(1_000_000)
	now := &pb.TimeSample{WallUs: 1000 * second, UptimeUs: 100 * second, Epoch: 1}
	clustertime.StartLedger(now)
	clustertime.ResumeAfterStop(now, 2000*second)
	clustertime.ConfirmSample(now, 2040*second, false)
	for changeTime, expectedSizes := range map[int64][]int64{990: {40 * second}, 2000: {40 * second}, 2050: nil} {
		page := &pb.ChangePage{Changes: []*pb.Change{{}, {TimeUs: changeTime * second}}}
		addCorrections(page, now)
		convertChangeTimes(page, 3000*second, 3000*second-second/2, 0, 3000*second)
		var sizes []int64
		for _, correction := range page.SourceClock.Corrections {
			sizes = append(sizes, correction.SizeUs)
		}
		require.Equal(t, expectedSizes, sizes, "a change at %d s", changeTime)
		require.Equal(t, -second/2, page.SourceClock.LeadUs)
	}
}
