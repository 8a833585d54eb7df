package clock

import (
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
