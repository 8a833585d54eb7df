package controller

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/pb"
)

const tenYears = 87600 * time.Hour

func requireWallOffset(t *testing.T, node *testNode, offset time.Duration) {
	t.Helper()
	now := node.GetTime()
	require.WithinDuration(t, time.Now().Add(offset), time.UnixMicro(now.WallUs+now.ElapsedUs), 200*time.Millisecond)
}

func TestClockStepsAreReportedAndMoveNeitherWallNorUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		gateway := c.startGateway("gateway", "gateway:1")
		gateway.clock.SetWallOffset(-tenYears)
		startedAt, startUptime := time.Now(), c.nodes[0].GetTime().UptimeUs
		for _, step := range []struct {
			offsets     [3]time.Duration
			skewedCount uint64
		}{
			{[3]time.Duration{tenYears, 0, 0}, 2},
			{[3]time.Duration{tenYears, tenYears, 0}, 3},
			{[3]time.Duration{-tenYears, -tenYears, -tenYears}, 4},
			{[3]time.Duration{time.Minute, time.Minute, time.Minute}, 4},
			{[3]time.Duration{-tenYears, 0, 0}, 2},
		} {
			for index, offset := range step.offsets {
				c.nodes[index].clock.SetWallOffset(offset)
			}
			time.Sleep(3 * time.Second)
			requireWallOffset(t, gateway, 0)
			require.InDelta(t, time.Since(startedAt).Microseconds(), gateway.GetTime().UptimeUs-startUptime, 2e6)
			status := c.getStatus()
			require.Equal(t, []string{health.CodeClockSkew}, listCodes(status.Checks))
			require.Equal(t, step.skewedCount, status.Checks[0].Count)
		}
	})
}

// Time synchronization can run the wall clock and the monotonic clock 10% fast. If uptime followed
// them, a wrong time server would end a 7-year lock more than 7 months early.
func TestSlewedClocksDoNotAdvanceUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		startedAt, start := time.Now(), c.nodes[0].GetTime()
		for range 600 {
			time.Sleep(time.Second)
			for _, node := range c.nodes {
				node.clock.SetWallOffset(time.Duration(node.clock.slew.Add(int64(time.Second / 10))))
			}
		}
		require.LessOrEqual(t, c.nodes[0].GetTime().UptimeUs, start.UptimeUs+start.ElapsedUs+time.Since(startedAt).Microseconds())
	})
}

func TestDowntimeAdvancesWallButNotUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		before := c.nodes[0].GetTime()
		c.setLeader(-1)
		time.Sleep(time.Minute)
		c.nodes[1].clock.SetWallOffset(tenYears)
		c.setLeader(1)
		gateway := c.startGateway("gateway", "gateway:1")
		require.NoError(t, gateway.WaitUntilReady(c.ctx))
		require.WithinDuration(t, time.Now(), time.UnixMicro(gateway.GetTime().WallUs), 3*time.Second)
		require.Less(t, gateway.GetTime().UptimeUs-before.UptimeUs, int64(3e6))
	})
}

// A deadline that starts at a stale sample would end early by the sample's age. So for every time
// that any node hands out, and every later one: later uptime <= uptime + elapsed + real time between
// them. This must hold across failovers and while a node gets no heartbeat through.
func TestStaleSampleNeverStartsADeadlineEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random := newTestCluster(t), rand.New(rand.NewPCG(1, 2))
		gateway := c.startGateway("gateway", "gateway:1")
		require.NoError(t, gateway.WaitUntilReady(c.ctx))
		startedAt, lowestBound := time.Now(), int64(1<<62)
		previous := map[*testNode]*pb.CommandTime{}
		for range 3000 {
			switch random.IntN(50) {
			case 0:
				c.setLeader(random.IntN(3))
			case 1:
				gateway.isCutOff.Store(!gateway.isCutOff.Load())
			}
			time.Sleep(time.Duration(random.IntN(100_000)) * time.Microsecond)
			for _, node := range []*testNode{gateway, c.nodes[0], c.nodes[1]} {
				now, realTime := node.GetTime(), time.Since(startedAt).Microseconds()
				lowestBound = min(lowestBound, now.UptimeUs+now.ElapsedUs-realTime)
				require.LessOrEqual(t, now.UptimeUs, lowestBound+realTime)
				require.GreaterOrEqual(t, now.UptimeUs, previous[node].GetUptimeUs())
				previous[node] = now
			}
		}
		require.Greater(t, c.nodes[0].GetTime().UptimeUs, time.Since(startedAt).Microseconds()/2)
	})
}
