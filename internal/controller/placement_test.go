package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func TestRangeThatDependsOnOneRackIsUnhealthyOnceItCanBeSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		sequence := uint64(1 << 32) // Later than the heartbeats of the members.
		sendHeartbeats := func(domains ...string) *pb.ClusterStatus {
			sequence++
			for index, domain := range domains {
				name := fmt.Sprint("metadata-", index)
				report := &pb.NodeReport{Name: name, Role: pb.NodeRole_NODE_ROLE_METADATA, Address: name + ":1", StoreId: uint64(index + 1)}
				if index < len(c.nodes) {
					report = c.findNode(name).Report.CloneVT()
				}
				report.FailureDomain = domain
				heartbeat := &pb.Heartbeat{Node: report, ClusterId: testClusterID, Sequence: sequence}
				c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: heartbeat}})
			}
			return c.getStatus()
		}
		require.Empty(t, sendHeartbeats("a", "a", "a").Checks)
		status := sendHeartbeats("a", "a", "b")
		require.Equal(t, []string{health.CodeFailureDomainsInsufficient}, listCodes(status.Checks))
		require.True(t, status.IsHealthy)
		status = sendHeartbeats("a", "a", "b", "c")
		require.Contains(t, listCodes(status.Checks), health.CodeRangesMisplaced)
		require.False(t, status.IsHealthy)
	})
}

func TestWeakErasureCodeIsRefusedButAStoredOneBlocksNoSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newUninitializedCluster(t)
		time.Sleep(time.Second)
		settings := systemstate.GetDefaultSettings()
		settings.ErasureCode = &pb.RedundancyCode{DataCount: 6, ParityCount: 1}
		initialize := &pb.Initialize{Settings: settings, RootKey: systemstate.NewAccessKey("root")}
		_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: initialize}})
		require.ErrorIs(t, err, object.InvalidArgument)

		// A controller of format 1 proposed any code.
		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: &pb.Initialize{}}})
		settings, err = c.nodes[c.leaderIndex].controller.current.Load().updateSettings(c.ctx, settings, nil)
		require.NoError(t, err)

		update := &pb.ControlRequest{Operation: &pb.ControlRequest_UpdateSettings{UpdateSettings: settings}}
		settings.Region = "other"
		require.Equal(t, "other", c.requireControlResponse(update).Settings.Region)
		settings.Revision++
		settings.ErasureCode.DataCount = 5
		_, err = c.sendControlRequest(c.ctx, update)
		require.ErrorContains(t, err, "erasure code 5+1 does not survive")
	})
}
