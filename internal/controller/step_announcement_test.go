package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/pb"
)

// startConfirmation returns once gateway has received the announcement of a step by offset.
func (c *testCluster) startConfirmation(gateway *testNode, offset time.Duration) <-chan error {
	c.setMetadataClocks(offset)
	time.Sleep(3 * time.Second)
	result := make(chan error, 1)
	go func() { result <- c.confirmClock(offset) }()
	for len(gateway.GetTimeSample().AnnouncedDates) == 0 && len(result) == 0 {
		time.Sleep(time.Millisecond)
	}
	return result
}

func TestEverySampleThatIsValidAtAStepAnnouncesIt(t *testing.T) {
	requireAnnouncedSteps(t, newTestCluster)
}

func TestStepIsAnnouncedAtClusterVersion4(t *testing.T) {
	requireAnnouncedSteps(t, newVersion4Cluster)
}

func requireAnnouncedSteps(t *testing.T, newCluster func(*testing.T) *testCluster) {
	for _, offset := range []time.Duration{-time.Hour, -time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			gateway := c.startGateway("gateway", "gateway:1")
			result := c.startConfirmation(gateway, offset)
			announcedAt, epoch := time.Now(), gateway.GetTimeSample().Epoch
			var samples []*pb.TimeSample
			for ; gateway.GetTimeSample().Epoch == epoch && len(result) == 0; time.Sleep(10 * time.Millisecond) {
				samples = append(samples, gateway.GetTimeSample())
			}
			require.GreaterOrEqual(t, time.Since(announcedAt), clustertime.MaxTimeAge-membership.HeartbeatInterval)
			now := gateway.GetTime()
			lastWall := time.Now().Add(max(0, offset) + clustertime.MaxTimeAge).UnixMicro()
			for _, sample := range samples {
				require.True(t, clustertime.MayHaveIssued(sample.AnnouncedDates, now.WallUs, clustertime.AnyUptime))
				require.True(t, clustertime.MayHaveIssued(sample.AnnouncedDates, lastWall, clustertime.AnyUptime))
				require.Equal(t, offset < 0, clustertime.MayHaveIssued(sample.AnnouncedDates, lastWall, now.UptimeUs),
					"only a step back shares the own dates of later versions")
			}
			require.NoError(t, <-result)
			require.Empty(t, gateway.GetTimeSample().AnnouncedDates)
			requireWallOffset(t, gateway, offset)
		})
	}
}

func TestStepIsAnnouncedAgainIfTheClocksMoveMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		gateway := c.startGateway("gateway", "gateway:1")
		result := c.startConfirmation(gateway, -10*time.Second)
		epoch := gateway.GetTimeSample().Epoch
		c.setMetadataClocks(-50 * time.Second)
		time.Sleep(clustertime.MaxTimeAge + 2*time.Second)
		require.Equal(t, epoch, gateway.GetTimeSample().Epoch)
		require.NoError(t, <-result, "the client repeats its request")
		require.Empty(t, gateway.GetTimeSample().AnnouncedDates)
		require.InDelta(t, time.Now().Add(-50*time.Second).UnixMicro(), gateway.GetTime().WallUs, 2e6)
	})
}
