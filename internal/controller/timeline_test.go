package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// settleDuration lets a new controller commit its first sample, and every node receive it.
const settleDuration = timeline.LongReportTimeout + 3*time.Second

func (c *testCluster) setMetadataClocks(offset time.Duration) {
	for _, node := range c.nodes {
		node.clock.SetWallOffset(offset)
	}
}

// restartNodes stops the metadata nodes and gateways for duration. They lose what they knew of the time.
func (c *testCluster) restartNodes(duration time.Duration, gateways ...*testNode) {
	c.setLeader(-1)
	nodes := slices.Concat(c.nodes, gateways)
	for _, node := range nodes {
		node.stop()
	}
	time.Sleep(max(duration, 2*leadershipPollInterval))
	for _, node := range nodes {
		node.report.BootId = object.NewRandomID()
		node.startMember(nil)
	}
	c.setLeader(0)
	time.Sleep(settleDuration)
}

// confirmClock also clears the unverified offset.
func (c *testCluster) confirmClock(offset time.Duration) error {
	return c.sendConfirmation(offset, true)
}

func (c *testCluster) sendConfirmation(offset time.Duration, clearsOffset bool) error {
	confirmation := &pb.ConfirmClock{WallUs: time.Now().Add(offset).UnixMicro(), ClearsUnverifiedOffset: clearsOffset}
	request := &pb.ControlRequest_ConfirmClock{ConfirmClock: confirmation}
	_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: request})
	return err
}

func requireLockExtension(t *testing.T, node *testNode, expected time.Duration) {
	t.Helper()
	require.InDelta(t, expected.Seconds(), clock.ConvertMicroseconds(node.GetTime().UnverifiedOffsetUs).Seconds(), 5)
}

func TestOneGatewayCarriesTheTimeAcrossARestartOfTheMetadataNodes(t *testing.T) {
	for _, offset := range []time.Duration{tenYears, -tenYears, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			gateway := c.startGateway("gateway", "gateway:1")
			time.Sleep(time.Second)
			c.setMetadataClocks(offset)
			gateway.clock.SetWallOffset(offset)
			c.restartNodes(20 * time.Minute)
			requireWallOffset(t, c.nodes[1], 0)
			requireLockExtension(t, c.nodes[1], 0)
		})
	}
}

func TestRestartWithClocksAheadIsUnverifiedUntilConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.setMetadataClocks(tenYears)
		c.restartNodes(time.Second)
		requireWallOffset(t, c.nodes[1], tenYears)
		requireLockExtension(t, c.nodes[1], tenYears)
		require.Equal(t, []string{health.CodeClockUnverified}, listCodes(c.getStatus().Checks))
		require.ErrorIs(t, c.confirmClock(0), object.InvalidRequest)

		c.setMetadataClocks(0)
		time.Sleep(3 * time.Second)
		require.Equal(t, []string{health.CodeClockSkew, health.CodeClockUnverified}, listCodes(c.getStatus().Checks))
		toldDate, uptime := c.nodes[1].GetTime().WallUs, c.nodes[1].GetTime().UptimeUs
		require.NoError(t, c.confirmClock(0))
		requireWallOffset(t, c.nodes[1], 0)
		requireLockExtension(t, c.nodes[1], 0)
		require.Empty(t, c.getStatus().Checks)
		require.InDelta(t, uptime+clustertime.MaxTimeAge.Microseconds(), c.nodes[1].GetTime().UptimeUs, 4e6)
		require.True(t, clustertime.MayHaveIssued(c.nodes[1].GetTimeSample().Dates.Retired, toldDate, c.nodes[1].GetTime().UptimeUs))
		require.False(t, clustertime.MayHaveIssued(c.nodes[1].GetTimeSample().Dates.Retired, toldDate, uptime), "a version from before the step")
		later := c.nodes[1].GetTime()
		require.False(t, clustertime.MayHaveIssued(c.nodes[1].GetTimeSample().Dates.Retired, later.WallUs+time.Minute.Microseconds(), later.UptimeUs), "a skipped date")
		c.stopAll()
		require.Regexp(t, `msg="clock confirmed" log=audit`, c.log.String())
	})
}

func TestConfirmedTimeThatIsAheadShortensNoLaterLock(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			for _, offset := range []time.Duration{tenYears, tenYears, 0} {
				if c.setMetadataClocks(offset); isRestarted {
					c.restartNodes(0)
				}
				time.Sleep(3 * time.Second)
				require.NoError(t, c.sendConfirmation(offset, false))
				requireWallOffset(t, c.nodes[1], offset)
				require.LessOrEqual(t, clock.GetEarliestWall(c.nodes[1].GetTime()), time.Now().UnixMicro())
				requireLockExtension(t, c.nodes[1], offset)
				require.Empty(t, c.getStatus().Checks)
			}
			c.restartNodes(time.Hour)
			require.Equal(t, []string{health.CodeClockUnverified}, listCodes(c.getStatus().Checks))
		})
	}
}

// locateTrueTime locates a reading of a clock that is offset ahead of the test's.
func (c *testCluster) locateTrueTime(reading time.Time, offset time.Duration) (first, last *pb.TimePosition, err error) {
	status := c.getStatus()
	now := clustertime.ExtrapolateSample(status.Time, status.Time.UptimeUs+status.SampleAgeUs)
	return clustertime.NewTimeline(now).LocateOperatorTime(reading.UnixMicro(), now.WallUs-time.Now().Add(offset).UnixMicro())
}

func TestEveryStopAndStepEndsAPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		offset, downtime time.Duration
	}{
		"short step forward": {offset: 20 * time.Second}, "short step back": {offset: -500 * time.Millisecond},
		"short stop": {downtime: time.Second}, "short stop with clocks ahead": {30 * time.Second, time.Second},
		"stop with clocks behind": {-10 * time.Minute, 45 * time.Second}, "stop with wrong clocks": {-tenYears, 45 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			time.Sleep(time.Minute)
			trueTime, moment := time.Now(), c.nodes[0].GetTime()
			time.Sleep(time.Minute)
			if c.setMetadataClocks(test.offset); test.downtime != 0 {
				c.restartNodes(test.downtime)
			} else {
				time.Sleep(3 * time.Second)
				require.NoError(t, c.sendConfirmation(test.offset, false))
			}
			_, _, err := c.locateTrueTime(trueTime, 0)
			require.ErrorContains(t, err, "precedes the last stop", name)
			position, err := clustertime.NewTimeline(c.getStatus().Time).LocateClusterTime(moment.WallUs, 0)
			require.NoError(t, err, name)
			require.Zero(t, position.StartUptimeUs, name)
			require.Greater(t, position.EndUptimeUs, moment.UptimeUs, name)
		})
	}
}

func TestRestartsWithWrongAndCorrectedClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		var previousUnmeasured time.Duration
		for _, step := range []struct{ offset, expectedOffset, expectedExtension time.Duration }{
			{0, 0, 0},
			{tenYears, tenYears, tenYears},
			{0, 0, 0},
			{10 * time.Minute, 10 * time.Minute, 10 * time.Minute},
			{20 * time.Minute, 20 * time.Minute, 20 * time.Minute},
			{0, 0, 0},
			// The time continues from the last sample.
			{-tenYears, -time.Second, 0},
			{0, 0, 0},
		} {
			c.setMetadataClocks(step.offset)
			c.restartNodes(0)
			now := c.nodes[1].GetTime()
			require.WithinDuration(t, time.Now().Add(step.expectedOffset), time.UnixMicro(now.WallUs+now.ElapsedUs), time.Second, "%+v", step)
			// Each restart also adds the time that no node measured, which is under 2 s.
			unmeasured := clock.ConvertMicroseconds(now.UnverifiedOffsetUs) - step.expectedExtension - min(0, step.expectedOffset)
			require.Positive(t, unmeasured, "%+v", step)
			require.GreaterOrEqual(t, unmeasured, previousUnmeasured, "%+v", step)
			require.Less(t, unmeasured, previousUnmeasured+2*time.Second, "%+v", step)
			previousUnmeasured = unmeasured
		}
	})
}

func TestConfirmationCorrectsAClockThatWasWrongAtInit(t *testing.T) {
	for _, offset := range []time.Duration{tenYears, -tenYears} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			// Relative to the clocks at init, the true time is offset.
			c.setMetadataClocks(offset)
			time.Sleep(time.Second)
			require.NoError(t, c.confirmClock(offset))
			requireWallOffset(t, c.nodes[1], offset)
			requireLockExtension(t, c.nodes[1], 0)
		})
	}
}

func TestClocksAheadOfTheHostOfInitAreUnverified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newUninitializedCluster(t)
		// The second request repeats init on the existing cluster, which changes nothing.
		for _, callerOffset := range []time.Duration{-time.Hour, -tenYears} {
			time.Sleep(1500 * time.Millisecond)
			request := &pb.Initialize{CallerWallUs: time.Now().Add(callerOffset).UnixMicro()}
			c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: request}})
			time.Sleep(time.Second)
			requireLockExtension(t, c.nodes[1], time.Hour)
		}
	})
}

func TestSystemSuspendCountsAsAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		// In a suspend of all machines, only their wall clocks advance.
		for _, node := range c.nodes {
			node.clock.suspended.Add(int64(8 * time.Hour))
		}
		c.setMetadataClocks(8 * time.Hour)
		time.Sleep(settleDuration)
		requireWallOffset(t, c.nodes[1], 8*time.Hour)
		requireLockExtension(t, c.nodes[1], 8*time.Hour)
	})
}

func TestTimeCatchesUpAfterAFrozenNodeHasCarriedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		gateway := c.startGateway("gateway", "gateway:1")
		time.Sleep(time.Second)
		c.setLeader(-1)
		gateway.isCutOff.Store(true)
		time.Sleep(20 * time.Minute)
		for _, node := range c.nodes {
			node.clock.missed.Add(int64(20 * time.Minute))
		}
		c.setLeader(1)
		time.Sleep(settleDuration)
		requireWallOffset(t, c.nodes[0], -20*time.Minute)
		gateway.isCutOff.Store(false)
		time.Sleep(settleDuration)
		requireWallOffset(t, c.nodes[0], 0)
		requireLockExtension(t, c.nodes[0], 0)
	})
}

// The gateway issues dates by the later time until its next heartbeat, and others may commit versions by the earlier one.
func TestDatesAreInDoubtFromTheFirstHeartbeatAfterTheControllerWasFrozen(t *testing.T) {
	for _, lag := range []time.Duration{0, 200 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			gateway := c.startGateway("gateway", "gateway:1")
			time.Sleep(settleDuration + 100*time.Millisecond)
			gateway.clock.missed.Add(-int64(lag))
			date, _ := gateway.GetWall()
			require.NoError(t, gateway.ConfirmTime(t.Context()))
			require.Equal(t, lag != 0, clustertime.MayHaveIssued(gateway.GetTimeSample().AnnouncedDates, date, clustertime.AnyUptime))
			time.Sleep(time.Minute)
			require.Empty(t, gateway.GetTimeSample().AnnouncedDates)
			require.Equal(t, lag != 0, clustertime.MayHaveIssued(gateway.GetTimeSample().Dates.Retired, date, clustertime.AnyUptime))

			gateway.isCutOff.Store(true)
			require.ErrorIs(t, gateway.ConfirmTime(t.Context()), object.ServiceUnavailable)
		})
	}
}

// Only one gateway was not frozen, and the controller confirms the other's time without hearing from it.
func TestGatewayConfirmsNoDateThatTheFrozenNodesHaveNotReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		running, frozen := c.startGateway("running", "running:1"), c.startGateway("frozen", "frozen:1")
		time.Sleep(settleDuration + 100*time.Millisecond)
		running.isCutOff.Store(true)
		running.clock.missed.Add(-int64(3 * time.Second))
		runningWall, _ := running.GetWall()
		nextCommit, _ := frozen.GetCommitTime()
		require.Greater(t, runningWall, nextCommit.LatestWallUs)
		require.LessOrEqual(t, running.GetConfirmedWall(), nextCommit.EarliestWallUs)
		require.Greater(t, running.GetConfirmedWall(), nextCommit.EarliestWallUs-time.Second.Microseconds())
	})
}

// storeSample replaces the sample as an earlier release would have left it, and stops the controller.
func (c *testCluster) storeSample(t *testing.T, sample *pb.TimeSample) {
	c.setLeader(-1)
	for _, command := range []*pb.SystemCommand{
		{ControllerId: 1, Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}},
		{ControllerId: 1, Operation: &pb.SystemCommand_PutSample{PutSample: sample}},
	} {
		encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
		require.NoError(t, err)
		c.mutex.Lock()
		_, err = c.applyCommand(keys.MakeSystemKey(), encoded)
		c.mutex.Unlock()
		require.NoError(t, err)
	}
}

func TestInheritedTimeIsVerifiedOnlyFromTheEarliestCreation(t *testing.T) {
	const age = 20 * time.Minute
	for name, test := range map[string]struct {
		epoch                     uint64
		offset, expectedExtension time.Duration
	}{
		"format 1, clocks ahead":         {0, tenYears, tenYears + age},
		"format 1, correct clocks":       {0, 0, age},
		"second release, clocks ahead":   {3, tenYears, tenYears},
		"second release, correct clocks": {3, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				time.Sleep(age)
				now := c.nodes[1].GetTime()
				c.setMetadataClocks(test.offset)
				c.storeSample(t, &pb.TimeSample{
					WallUs: time.Now().Add(test.offset).UnixMicro(), UptimeUs: now.UptimeUs + now.ElapsedUs + 1, Epoch: test.epoch,
				})
				c.restartNodes(0)
				requireWallOffset(t, c.nodes[1], test.offset)
				requireLockExtension(t, c.nodes[1], test.expectedExtension)

				// A confirmation outlasts the controller.
				require.NoError(t, c.confirmClock(test.offset))
				c.setLeader(1)
				time.Sleep(settleDuration)
				requireLockExtension(t, c.nodes[1], 0)
			})
		})
	}
}

// timeSimulation injects one random fault per step. Simulated time is the true time.
type timeSimulation struct {
	*testCluster
	random  *rand.Rand
	gateway *testNode
}

func (s *timeSimulation) chooseOffset() time.Duration {
	offsets := []time.Duration{0, 0, time.Second, 10 * time.Minute, -10 * time.Minute, 20 * time.Minute, 3 * time.Hour, tenYears, -tenYears}
	return offsets[s.random.IntN(len(offsets))]
}

// injectFault reports whether the cluster time may have stepped.
func (s *timeSimulation) injectFault() (mayStep bool) {
	downtime := time.Duration(s.random.IntN(30_000)) * time.Millisecond
	switch s.random.IntN(9) {
	case 0:
		s.nodes[s.random.IntN(3)].clock.SetWallOffset(s.chooseOffset())
	case 1, 2:
		s.setMetadataClocks(s.chooseOffset())
		s.gateway.clock.SetWallOffset(s.chooseOffset())
	case 3:
		s.setLeader(-1)
		time.Sleep(downtime)
		s.setLeader(s.random.IntN(3))
	case 4:
		s.gateway.isCutOff.Store(true)
		s.setLeader(s.random.IntN(3))
		time.Sleep(downtime)
		s.gateway.isCutOff.Store(false)
	case 5:
		// The gateway's time synchronization runs its monotonic clock 10% fast while it alone carries the time.
		s.tasks.Go(func() {
			time.Sleep(downtime / 2)
			s.gateway.clock.slew.Add(int64(downtime / 10))
		})
		s.restartNodes(downtime)
	case 6, 7:
		s.restartNodes(downtime, s.gateway)
		return true
	default:
		time.Sleep(time.Second)
		// The operator states the true time, which is refused unless the clocks are correct.
		return s.confirmClock(0) == nil
	}
	return false
}

// Whatever the wall clocks do: the time steps only across a stop of all nodes or by a confirmation, uptime
// never outruns the true time, and no lock starts after the true time.
func TestClusterTimeUnderRandomFaults(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runTimeSimulation(t, seed) })
		})
	}
}

func runTimeSimulation(t *testing.T, seed uint64) {
	// A confirmation accepts clocks that are a second ahead.
	const confirmedError = 1100 * time.Millisecond
	s := &timeSimulation{testCluster: newTestCluster(t), random: rand.New(rand.NewPCG(seed, 1))}
	s.gateway = s.startGateway("gateway", "gateway:1")
	time.Sleep(time.Second)
	previous, previousAt := s.gateway.GetTime(), time.Now()
	for stepIndex := range 80 {
		mayStep := s.injectFault()
		time.Sleep(4 * time.Second)
		now, elapsed, sample := s.gateway.GetTime(), time.Since(previousAt), s.getStatus().Time
		trueWall := time.Now().Add(confirmedError).UnixMicro()
		require.LessOrEqual(t, clustertime.GetVerifiedWall(sample), trueWall, "step %d", stepIndex)
		require.LessOrEqual(t, clock.GetEarliestWall(now), trueWall, "step %d", stepIndex)
		require.GreaterOrEqual(t, now.UptimeUs, previous.UptimeUs, "step %d", stepIndex)
		require.LessOrEqual(t, now.UptimeUs, previous.UptimeUs+previous.ElapsedUs+elapsed.Microseconds(), "step %d", stepIndex)
		isReported := clock.ConvertMicroseconds(now.UnverifiedOffsetUs) > 15*time.Minute
		require.Equal(t, isReported, slices.Contains(listCodes(s.getStatus().Checks), health.CodeClockUnverified), "step %d", stepIndex)
		if !mayStep {
			advance := clock.ConvertMicroseconds(now.WallUs + now.ElapsedUs - previous.WallUs - previous.ElapsedUs)
			require.LessOrEqual(t, (advance - elapsed).Abs(), elapsed/2000+50*time.Millisecond, "step %d", stepIndex)
		}
		previous, previousAt = s.gateway.GetTime(), time.Now()
	}
}

func TestLeadAtInitAndLaterGapsAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newUninitializedCluster(t)
		time.Sleep(1500 * time.Millisecond)
		request := &pb.Initialize{CallerWallUs: time.Now().Add(-10 * time.Minute).UnixMicro()}
		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: request}})
		time.Sleep(time.Second)
		requireLockExtension(t, c.nodes[1], 10*time.Minute)
		require.Empty(t, c.getStatus().Checks)
		c.restartNodes(10 * time.Minute)
		requireLockExtension(t, c.nodes[1], 20*time.Minute)
	})
}

func TestSlewsWidenTheBoundsOfATrueTime(t *testing.T) {
	// Slewing removes 150 ms.
	for _, offset := range []time.Duration{2 * time.Second, -2 * time.Second, 130 * time.Millisecond, -130 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			time.Sleep(time.Minute)
			date := time.Now()
			time.Sleep(5 * time.Second)
			c.setMetadataClocks(offset)
			time.Sleep(5 * time.Minute)
			tolerance := float64((55 * time.Millisecond).Microseconds())
			first, last, err := c.locateTrueTime(date.Add(offset), offset)
			require.NoError(t, err)
			require.InDelta(t, date.Add(min(0, offset)).UnixMicro(), first.WallUs, tolerance)
			require.InDelta(t, date.Add(max(0, offset)).UnixMicro(), last.WallUs, tolerance)

			first, last, err = c.locateTrueTime(time.Now().Add(offset-10*time.Second), offset)
			require.NoError(t, err)
			remainingLead := max(0, offset.Abs()-150*time.Millisecond)
			require.InDelta(t, remainingLead.Microseconds(), last.WallUs-first.WallUs, tolerance, "earlier slews add nothing")
		})
	}
}
