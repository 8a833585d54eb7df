package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
)

const slowResponseDelay = 1500 * time.Millisecond

// getWallOffset returns by how much the Date headers of node are ahead of the true time.
func getWallOffset(node *testNode) time.Duration {
	wall, _ := node.GetWall()
	return time.Until(time.UnixMicro(wall))
}

// runSlowFailover stops the controller's node once the others have received its responses late for duration.
func (c *testCluster) runSlowFailover(duration time.Duration, restartsSurvivors bool) {
	for _, node := range c.nodes[1:] {
		if node.responseDelay.Store(int64(slowResponseDelay)); restartsSurvivors {
			node.stop()
			time.Sleep(2 * slowResponseDelay)
			node.startMember(nil)
		}
	}
	time.Sleep(duration)
	c.nodes[0].stop()
	c.setLeader(-1)
	for _, node := range c.nodes[1:] {
		node.responseDelay.Store(0)
	}
	time.Sleep(time.Second)
	c.setLeader(1)
	time.Sleep(settleDuration)
}

func TestFailoverOfASlowControllerKeepsTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.runSlowFailover(4*time.Second, false)
		require.Less(t, getWallOffset(c.nodes[1]).Abs(), 2*time.Millisecond)
		require.Empty(t, c.getStatus().Time.PastPeriods)
	})
}

// No survivor has ever received a prompt response, so none knows the time of the former controller.
func TestFailoverWithAnUncertainTimeEndsThePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.runSlowFailover(10*time.Second, true)
		sample := c.getStatus().Time
		require.Len(t, sample.PastPeriods, 1)
		for repeated := time.Duration(0); repeated <= slowResponseDelay; repeated += 100 * time.Millisecond {
			require.True(t, clustertime.MayHaveIssued(sample.Dates.Retired, sample.PeriodStartWallUs+repeated.Microseconds(), sample.UptimeUs))
		}
	})
}

func TestOperatorTimeIsLocatedAcrossAFailoverInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		time.Sleep(time.Minute)
		trueTime, moment := time.Now(), c.nodes[0].GetTime()
		c.runSlowFailover(10*time.Second, true)
		time.Sleep(time.Minute)
		sample := c.getStatus().Time
		require.Len(t, sample.PastPeriods, 1)
		first, last, err := c.locateTrueTime(trueTime, 0)
		require.NoError(t, err)
		require.Zero(t, last.StartUptimeUs)
		require.LessOrEqual(t, first.WallUs, moment.WallUs+moment.ElapsedUs)
		require.GreaterOrEqual(t, last.WallUs, moment.WallUs+moment.ElapsedUs)
		require.Less(t, last.WallUs-first.WallUs, (3 * slowResponseDelay).Microseconds())

		// A time that both periods have is anywhere between them.
		first, last, err = clustertime.NewTimeline(sample).LocateOperatorTime(sample.PeriodStartWallUs+1, 0)
		require.NoError(t, err)
		require.Less(t, first.StartUptimeUs, last.StartUptimeUs)

		c.restartNodes(time.Minute)
		_, _, err = c.locateTrueTime(trueTime, 0)
		require.ErrorContains(t, err, "precedes the last stop")
	})
}

func TestSmallConfirmationDoesNotMoveTheTime(t *testing.T) {
	for _, offset := range []time.Duration{-45 * time.Millisecond, 45 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.setMetadataClocks(offset)
			time.Sleep(3 * time.Second)
			require.NoError(t, c.confirmClock(offset))
			require.Less(t, getWallOffset(c.nodes[1]).Abs(), 5*time.Millisecond, "only slewing moves the time")
			time.Sleep(2 * time.Minute)
			require.Less(t, (getWallOffset(c.nodes[1]) - offset).Abs(), 2*time.Millisecond)
		})
	}
}
