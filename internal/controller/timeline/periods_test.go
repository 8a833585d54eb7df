package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

const tenYears = 87600 * time.Hour

func TestWallIsTheMedianOfAllVoters(t *testing.T) {
	const expected = 100
	for _, test := range []struct {
		name       string
		voterCount int
		readings   []int64
		wall       int64
	}{
		{"sole voter", 1, []int64{900}, 900},
		{"one clock ahead", 3, []int64{900, 101, 102}, 102},
		{"one ahead and one missing", 3, []int64{900, 101}, 101},
		{"one behind and one missing", 3, []int64{-900, 101}, 101},
		{"majority ahead", 3, []int64{900, 901, 101}, 900},
		{"after downtime", 3, []int64{500, 501}, 500},
		{"two of five ahead and two missing", 5, []int64{900, 901, 101}, 101},
		{"no majority", 5, []int64{900, 901}, expected},
	} {
		wall, hasMajority := chooseWall(test.readings, test.voterCount, expected)
		require.Equal(t, test.wall, wall, test.name)
		require.Equal(t, test.name != "no majority", hasMajority, test.name)
	}
}

// A time server that stays 10 minutes ahead of the cluster time causes the fastest slew.
func TestSlewIsBoundedAndUnverified(t *testing.T) {
	sample := &pb.TimeSample{Epoch: 1}
	for range 30 * 24 * 60 {
		sample = extrapolateSample(sample, sample.UptimeUs+time.Minute.Microseconds())
		slewSample(sample, sample.WallUs+(10*time.Minute).Microseconds(), time.Minute.Microseconds())
	}
	const expectedSlew = 30 * 43200 * time.Millisecond
	require.Equal(t, expectedSlew, clock.ConvertMicroseconds(sample.WallUs-sample.UptimeUs))
	require.Equal(t, sample.UptimeUs, clock.GetEarliestWall(clock.MakeCommandTime(sample, 0)))
}

func TestSampleOfFormat1IsNotTrustedOverTheClocks(t *testing.T) {
	ahead := &pb.TimeSample{WallUs: tenYears.Microseconds()}
	resumeAfterStop(ahead, 100)
	require.EqualValues(t, 100, ahead.WallUs)
	require.EqualValues(t, 100, GetVerifiedWall(ahead))
	correct := &pb.TimeSample{WallUs: 100}
	resumeAfterStop(correct, tenYears.Microseconds())
	require.EqualValues(t, 100, GetVerifiedWall(correct))
}

// Dates that were issued before a step back stay recognized, however many steps follow.
func TestIssuedDatesSurviveMergesOfPeriods(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sample := &pb.TimeSample{WallUs: tenYears.Microseconds()}
	var issuedDates []int64
	for range 10 * maxPastPeriodCount {
		sample = extrapolateSample(sample, sample.UptimeUs+time.Hour.Microseconds())
		issuedDates = append(issuedDates, sample.WallUs-time.Hour.Microseconds(), sample.WallUs)
		previousWall := sample.WallUs
		confirmSample(sample, previousWall+(random.Int64N(20)-10)*time.Hour.Microseconds()+time.Hour.Microseconds()/2, true)
		recordStep(sample, previousWall, clusterversion.Version3)
		require.LessOrEqual(t, len(sample.PastPeriods), maxPastPeriodCount)
		for _, date := range issuedDates {
			require.True(t, clock.WasIssuedBefore(sample, date, sample.UptimeUs))
		}
	}
}

func TestTrueTimeIsLocatedAfterMergesOfPeriods(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, maxError := range []time.Duration{time.Second, time.Minute, 10 * time.Hour} {
		trueTime := tenYears.Microseconds()
		sample := &pb.TimeSample{WallUs: trueTime}
		moments := map[int64]*pb.TimeSample{}
		for index := range 4 * maxPastPeriodCount {
			for range 2 {
				sample, trueTime = extrapolateSample(sample, sample.UptimeUs+time.Hour.Microseconds()), trueTime+time.Hour.Microseconds()
				moments[trueTime] = sample.CloneVT()
			}
			sample, trueTime = extrapolateSample(sample, sample.UptimeUs+time.Hour.Microseconds()), trueTime+time.Hour.Microseconds()
			// Every second confirmation is wrong.
			previousWall, clockError := sample.WallUs, maxError.Microseconds()/2+random.Int64N(maxError.Microseconds()/2)
			confirmSample(sample, trueTime+clockError*int64(1-index%2)*(2*random.Int64N(2)-1), true)
			recordCorrection(sample, previousWall, clusterversion.Version4)
		}
		for trueTime, moment := range moments {
			first, last := clock.LocateTime(sample, trueTime)
			require.True(t, first.EndUptimeUs <= moment.UptimeUs || first.StartUptimeUs <= moment.UptimeUs && first.WallUs <= moment.WallUs, "%v, %v", first, moment)
			require.True(t, last.StartUptimeUs > moment.UptimeUs || last.EndUptimeUs > moment.UptimeUs && last.WallUs >= moment.WallUs, "%v, %v", last, moment)
		}
	}
}

func TestStepBackAtClusterVersion2UsesNoNewField(t *testing.T) {
	sample := &pb.TimeSample{WallUs: 1}
	recordStep(sample, time.Hour.Microseconds(), clusterversion.Version2)
	require.True(t, sample.EqualVT(&pb.TimeSample{WallUs: 1, RetractedWallUs: (time.Hour + MaxClockSkew).Microseconds()}))
}
