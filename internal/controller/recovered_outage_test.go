package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkRecoveredOutage rebuilds the system range 2 minutes behind an object range, after an outage of all nodes.
// The last commit before the outage must precede a time within it.
func checkRecoveredOutage(t *testing.T, version clusterversion.Version, runsMaintenance bool) {
	c := newVersion2Cluster(t)
	_, err := c.nodes[0].controller.current.Load().raiseClusterVersion(version)
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	require.Equal(t, version, c.nodes[0].GetClusterVersion())
	applyMaintenance := func() *pb.CommandTime {
		now := c.nodes[1].GetTime()
		encoded, err := clusterversion.EncodeCommand(&pb.Command{Time: now, Operation: &pb.Command_ExpireRecords{ExpireRecords: &pb.ExpireRecords{}}})
		require.NoError(t, err)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		_, err = c.applyCommand(keys.SpaceObject.GetSpan().Start, encoded)
		require.NoError(t, err)
		return now
	}
	system := c.archiveRange(keys.MakeSystemKey())
	time.Sleep(2 * time.Minute)
	lastCommit := applyMaintenance()
	c.setLeader(-1)
	time.Sleep(2 * time.Minute)
	loss := rebuild.MakeLoss(&pb.RangePlan{NewestSample: &pb.TimeSample{WallUs: lastCommit.WallUs, UptimeUs: lastCommit.UptimeUs}}, testEpoch)
	for _, node := range c.nodes {
		node.stop()
		synctest.Wait()
		node.report.BootId++
		node.controller.surveyStore = func(context.Context, string) (*pb.StoreSurvey, error) {
			replica := &pb.SurvivingReplica{Range: &pb.RangeDescriptor{StartKey: system.span.Start}, History: &pb.History{Loss: loss}}
			return &pb.StoreSurvey{Replicas: []*pb.SurvivingReplica{replica}}, nil
		}
		node.startMember(nil)
	}
	c.failsObjectQueries.Store(runsMaintenance)
	c.recoverRanges(system)
	// Each term ends before uptimeInspectionTimeout, so the uptime passes that of the object range without a reconciliation.
	for index := 0; runsMaintenance && index < 10; index++ {
		time.Sleep(uptimeInspectionTimeout / 2)
		applyMaintenance()
		c.setLeader(index % 2)
	}
	if runsMaintenance {
		require.Greater(t, applyMaintenance().UptimeUs, lastCommit.UptimeUs)
	}
	c.failsObjectQueries.Store(false)
	require.NoError(t, c.startGateway("gateway", "").WaitUntilReady(c.ctx))
	status := c.getStatus()
	first, last := clock.LocateTime(status.Time, lastCommit.WallUs+time.Minute.Microseconds())
	require.True(t, first.EqualVT(last))
	require.Greater(t, first.EndUptimeUs, lastCommit.UptimeUs)
	require.LessOrEqual(t, first.EndUptimeUs, status.Time.UptimeUs)
}

func TestMaintenanceBeforeReconciliationDoesNotMoveTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRecoveredOutage(t, clusterversion.Fourth, true) })
}

func TestSurvivingCommitsPrecedeTheOutageAtVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRecoveredOutage(t, clusterversion.Third, false) })
}

func TestKnownIssueLifecycleActionDuringARecoveryIsBackdated(t *testing.T) {
	h := newTimeHistory(0)
	h.runCluster(time.Minute)
	rebuildSample := extrapolateSample(h.sample, h.sample.UptimeUs+time.Second.Microseconds())
	h.restartCluster(2*time.Minute, 0)
	sample := extrapolateSample(h.sample, h.sample.UptimeUs+(3*time.Second).Microseconds())
	actionUptime, rollbackWall := sample.UptimeUs, sample.WallUs-time.Second.Microseconds()
	require.True(t, extendRecoveredPeriods(sample, rebuildSample))
	first, _ := clock.LocateTime(sample, rollbackWall)
	knownissue.RequireSymptom(t, actionUptime < first.StartUptimeUs, "an action before the reconciliation precedes an earlier time")
}
