package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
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
		wall, hasMajority := ChooseWall(test.readings, test.voterCount, expected)
		require.Equal(t, test.wall, wall, test.name)
		require.Equal(t, test.name != "no majority", hasMajority, test.name)
	}
}

// A time server that stays 10 minutes ahead of the cluster time causes the fastest slew.
func TestSlewIsBoundedAndUnverified(t *testing.T) {
	sample := &pb.TimeSample{Epoch: 1}
	for range 30 * 24 * 60 {
		sample = ExtrapolateSample(sample, sample.UptimeUs+time.Minute.Microseconds())
		SlewSample(sample, sample.WallUs+(10*time.Minute).Microseconds(), time.Minute.Microseconds())
	}
	const expectedSlew = 30 * 43200 * time.Millisecond
	require.Equal(t, expectedSlew, clock.ConvertMicroseconds(sample.WallUs-sample.UptimeUs))
	require.Equal(t, sample.UptimeUs, clock.GetEarliestWall(clock.MakeCommandTime(sample, 0)))
}

func TestSampleOfFormat1IsNotTrustedOverTheClocks(t *testing.T) {
	ahead := &pb.TimeSample{WallUs: tenYears.Microseconds()}
	ResumeAfterStop(ahead, 100)
	require.EqualValues(t, 100, ahead.WallUs)
	require.EqualValues(t, 100, GetVerifiedWall(ahead))
	correct := &pb.TimeSample{WallUs: 100}
	ResumeAfterStop(correct, tenYears.Microseconds())
	require.EqualValues(t, 100, GetVerifiedWall(correct))
}

func TestResumedTimeIsNotBelowThatOfANodeThatIssuesDates(t *testing.T) {
	const second, uptime = int64(1e6), int64(1e9)
	for name, test := range map[string]struct{ lead, sampleAge, expectedLead int64 }{
		"prompt heartbeats": {second, 0, second},
		"fast clock":        {60 * second, 0, 0},
		"expired sample":    {second, 60 * second, 0},
	} {
		sample := MakeInitialSample(0, uptime)
		slow := &pb.CarriedTime{WallUs: 10 * second, Epoch: sample.Epoch, UptimeUs: uptime}
		ahead := &pb.CarriedTime{WallUs: slow.WallUs + test.lead, Epoch: sample.Epoch, UptimeUs: uptime - test.sampleAge}
		ResumeFromCarriedTimes(sample, []*pb.CarriedTime{slow, ahead, slow})
		require.Equal(t, slow.WallUs+test.expectedLead, sample.WallUs, name)
		require.Equal(t, slow.WallUs, GetVerifiedWall(sample), name)
	}
}
