package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rangestore/rangestore/internal/pb"
)

// The second of three periods has 100 s of uptime, and ends with a step of 30 s backward.
func TestShortStopsReduceTheProvenLeadOfAPeriod(t *testing.T) {
	const second = int64(time.Second / time.Microsecond)
	for name, test := range map[string]struct{ wallSeconds, shortStepSeconds, expectedLeadSeconds int64 }{
		"no stop":                           {100, 0, 30},
		"recorded stop":                     {120, 20, 10},
		"recorded stop and a backward slew": {105, 20, 10},
		"stop below cluster version 4":      {120, 0, 10},
		"stop that exceeds the step":        {140, 40, 0},
	} {
		lastWall := (1000 + test.wallSeconds) * second
		sample := &pb.TimeSample{PeriodStartWallUs: lastWall - 30*second, WallUs: lastWall, UptimeUs: 180 * second, PastPeriods: []*pb.DatePeriod{
			{LastWallUs: 50*second + PeriodMargin.Microseconds(), EndUptimeUs: 50 * second},
			{FirstWallUs: 1000 * second, LastWallUs: lastWall + PeriodMargin.Microseconds(), EndUptimeUs: 150 * second, ShortStepsUs: test.shortStepSeconds * second},
		}}
		assert.Equal(t, -test.expectedLeadSeconds*second, listPeriods(sample)[1].maxCorrection, name)
	}
}
