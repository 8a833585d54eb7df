package accounts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestSamplesChargeEachHourOnceToItsDay(t *testing.T) {
	const firstDay = 20_000
	var days []*pb.UsageDay
	for _, sample := range []struct{ hour, storedBytes int64 }{
		{20, 100}, {22, 10},
		{27, 1000}, // Two of these five hours are before midnight.
		{26, 1000}, // The clock has stepped back.
		{28, 1},
		{4 * 24, 5}, // The cluster was down for over a day.
	} {
		addSample(&days, "account", object.GetDayStart(firstDay)+sample.hour*time.Hour.Microseconds(), sample.storedBytes)
	}
	var actual [][3]float64
	for _, day := range days {
		actual = append(actual, [3]float64{float64(day.Day - firstDay), float64(day.StoredBytes), day.ByteHours})
	}
	require.Equal(t, [][3]float64{{0, 10, 2*100 + 2*10}, {1, 1, 3*10 + 1000}, {4, 5, 0}}, actual)
}

func TestClockThatWasAheadPastMidnightChargesNoHourTwice(t *testing.T) {
	t.Parallel()
	var days []*pb.UsageDay
	for _, hour := range []int64{4, 25, 5, 23, 26} {
		addSample(&days, "account", object.GetDayStart(20_000)+hour*time.Hour.Microseconds(), 1)
	}
	require.Equal(t, []float64{20, 2}, []float64{days[0].ByteHours, days[1].ByteHours})
}
