package slownode

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestMeterReportsThePeakOfItsRecentSamples(t *testing.T) {
	const cpuCount = 4
	meter, counters := StolenTimeMeter{}, procfs.CPUStat{User: 100, Steal: 5000}
	runFor := func(seconds int, stolenCores float64) uint32 {
		for range seconds {
			counters.Steal, counters.User, counters.Idle = counters.Steal+stolenCores, counters.User+1, counters.Idle+cpuCount-1-stolenCores
			meter.recordCounters(counters, cpuCount)
		}
		return meter.getPeak()
	}
	require.Zero(t, runFor(1, 0), "the time before the first reading does not count")
	require.Zero(t, runFor(1, 3))
	require.EqualValues(t, 25, runFor(stolenSampleSeconds-1, 0))
	require.EqualValues(t, 50, runFor(stolenSampleSeconds, 2))
	require.EqualValues(t, 50, runFor(stolenSampleSeconds*(stolenSampleCount-1), 0))
	require.Zero(t, runFor(stolenSampleSeconds, 0))

	counters.Steal = 0
	require.EqualValues(t, 25, runFor(1+stolenSampleSeconds, 1))
}
