package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/recovery"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
)

func applyMaintenance(t *testing.T, c *testCluster) *pb.CommandTime {
	now := c.nodes[1].GetTime()
	encoded, err := clusterversion.EncodeCommand(&pb.Command{Time: now, Operation: &pb.Command_ExpireRecords{ExpireRecords: &pb.ExpireRecords{}}}, clusterversion.Version2)
	require.NoError(t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err = c.applyCommand(keys.SpaceObject.GetSpan().Start, encoded)
	require.NoError(t, err)
	return now
}

// recoverAfterOutage rebuilds the system range 2 minutes behind an object range, after an outage of all nodes.
func recoverAfterOutage(t *testing.T, version clusterversion.Version, failsObjectQueries bool) (_ *testCluster, lastCommit *pb.CommandTime) {
	c := newVersion4Cluster(t)
	_, err := c.nodes[0].controller.current.Load().upgrader.RaiseClusterVersion(version)
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	require.Equal(t, version, c.nodes[0].GetClusterVersion())
	system := c.archiveRange(keys.MakeSystemKey())
	time.Sleep(2 * time.Minute)
	lastCommit = applyMaintenance(t, c)
	c.setLeader(-1)
	time.Sleep(2 * time.Minute)
	loss := rebuild.MakeLoss(&pb.RangePlan{NewestSample: &pb.TimeSample{WallUs: lastCommit.WallUs, UptimeUs: lastCommit.UptimeUs}}, testEpoch)
	for _, node := range c.nodes {
		node.stop()
		synctest.Wait()
		node.report.BootId++
		node.controller.surveyStore = func(context.Context, string) (*pb.StoreInventory, error) {
			replica := &pb.SurvivingReplica{Range: &pb.RangeDescriptor{StartKey: system.span.Start}, History: &pb.History{Loss: loss}}
			return &pb.StoreInventory{Replicas: []*pb.SurvivingReplica{replica}}, nil
		}
		node.startMember(nil)
	}
	c.failsObjectQueries.Store(failsObjectQueries)
	c.recoverRanges(system)
	return c, lastCommit
}

// checkRecoveredOutage requires that the last commit before the outage belongs to the period that the outage has ended.
func checkRecoveredOutage(t *testing.T, version clusterversion.Version, runsMaintenance bool) {
	c, lastCommit := recoverAfterOutage(t, version, runsMaintenance)
	// Each term ends before recovery.UptimeInspectionTimeout, so the uptime passes that of the object range without a reconciliation.
	for index := 0; runsMaintenance && index < 10; index++ {
		time.Sleep(recovery.UptimeInspectionTimeout / 2)
		applyMaintenance(t, c)
		c.setLeader(index % 2)
	}
	if runsMaintenance {
		require.Greater(t, applyMaintenance(t, c).UptimeUs, lastCommit.UptimeUs)
	}
	c.failsObjectQueries.Store(false)
	require.NoError(t, c.startGateway("gateway", "").WaitUntilReady(c.ctx))
	status := c.getStatus()
	first, err := clustertime.NewTimeline(status.Time).LocateClusterTime(lastCommit.WallUs, 0)
	require.NoError(t, err)
	require.Greater(t, first.EndUptimeUs, lastCommit.UptimeUs)
	require.LessOrEqual(t, first.EndUptimeUs, status.Time.UptimeUs)
}

func TestMaintenanceBeforeReconciliationDoesNotMoveTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRecoveredOutage(t, clusterversion.Version4, true) })
}

func TestSurvivingCommitsPrecedeTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRecoveredOutage(t, clusterversion.Version4, false) })
}

func TestLifecycleActionDuringARecoveryIsNotBackdated(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version4, clusterversion.Latest} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := recoverAfterOutage(t, version, false)
			var actionTimes []*pb.CommandTime
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				for _, node := range c.nodes {
					if now := node.GetReconciledTime(); now != nil {
						actionTimes = append(actionTimes, now)
					}
				}
			}
			require.NotEmpty(t, actionTimes)
			require.NoError(t, c.startGateway("gateway", "").WaitUntilReady(c.ctx))
			sample := c.getStatus().Time
			for _, actionTime := range actionTimes {
				first, err := clustertime.NewTimeline(sample).LocateClusterTime(actionTime.WallUs, 0)
				require.NoError(t, err)
				require.GreaterOrEqual(t, actionTime.UptimeUs, first.StartUptimeUs, "cluster version %d", version)
			}
		})
	}
}
