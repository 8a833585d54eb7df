package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The controller copies parts of a request into its command. Committing an unknown field would stop every replica.
func TestRequestOfNewerBuildIsRefusedBeforeTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		time.Sleep(time.Second)
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
		settings, creation, grant := c.nodes[0].GetSettings().CloneVT(), &pb.CreateBucket{}, &pb.Grant{Bucket: "*", Actions: []string{"*"}}
		settings.ProtoReflect().SetUnknown(unknownField)
		creation.ProtoReflect().SetUnknown(unknownField)
		grant.ProtoReflect().SetUnknown(unknownField)
		for name, request := range map[string]*pb.ControlRequest{
			"setting": {Operation: &pb.ControlRequest_UpdateSettings{UpdateSettings: settings}},
			"grant": {Operation: &pb.ControlRequest_ChangeAccessKey{
				ChangeAccessKey: &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Grant{Grant: grant}},
			}},
			"bucket option": {Operation: &pb.ControlRequest_ChangeBucket{
				ChangeBucket: &pb.BucketChange{Name: "bucket", Change: &pb.BucketChange_Create{Create: creation}},
			}},
			"enum value": {Operation: &pb.ControlRequest_ChangeBucket{
				ChangeBucket: &pb.BucketChange{Name: "bucket", Change: &pb.BucketChange_SetVersioning{SetVersioning: 99}},
			}},
		} {
			_, err := c.nodes[0].controller.HandleRequest(c.ctx, request)
			require.ErrorIs(t, err, object.NotImplemented, name)
		}
		c.createBucket(1)
	})
}

func TestNodeOfAnOlderReleaseGetsNoAccessKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		report := &pb.NodeReport{Name: "gateway", BootId: 1, MaxClusterVersion: clusterversion.Latest - 1}
		heartbeat := &pb.Heartbeat{Node: report, ClusterId: testClusterID, Sequence: 1}
		config := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: heartbeat}}).Heartbeat.Config
		require.Equal(t, clusterversion.Latest, config.ClusterVersion, "the node exits at this version")
		require.Empty(t, config.AccessKeys)
	})
}

func TestRecoveryDoesNotLowerTheClusterVersion(t *testing.T) {
	// Either the running nodes or the object range show the version, and not both.
	for _, areNodesRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newVersion4Cluster(t)
			bucket := c.createBucket(1)
			archived := c.archiveRange(keys.MakeSystemKey())
			require.NoError(t, c.finalizeUpgrade(nil))
			if areNodesRestarted {
				_, err := c.proposeObject(c.ctx, makeTestKey(bucket, 0), &pb.Command{Time: c.nodes[0].GetTime(), RequiredVersion: clusterversion.Latest,
					Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{}}})
				require.NoError(t, err)
				for _, node := range c.nodes {
					node.stop()
				}
			}
			if c.recoverRanges(archived); areNodesRestarted {
				c.restartNodes(time.Second)
			}
			c.waitForReconciliation()
			assert.Equal(t, clusterversion.Latest, c.nodes[0].GetClusterVersion(), "areNodesRestarted is %v", areNodesRestarted)
		})
	}
}

func TestFinalizationOutlastsTheConfigurationOfAnUnreachableGateway(t *testing.T) {
	for _, silence := range []time.Duration{0, nodes.LivenessTimeout} {
		synctest.Test(t, func(t *testing.T) {
			c := newVersion4Cluster(t)
			gateway := c.startGateway("gateway", "")
			require.NoError(t, gateway.WaitUntilReady(c.ctx))
			gateway.isCutOff.Store(true)
			time.Sleep(silence)
			require.NoError(t, c.finalizeUpgrade(nil))
			require.False(t, gateway.IsReady(), "the gateway still writes with the previous cluster version")
		})
	}
}

func TestFinalizationContinuesItsWaitInTheNextTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion4Cluster(t)
		gateway := c.startGateway("gateway", "")
		require.NoError(t, gateway.WaitUntilReady(c.ctx))
		gateway.isCutOff.Store(true)
		time.AfterFunc(500*time.Millisecond, func() { c.setLeader(1) })
		time.AfterFunc(2*time.Second, func() { c.setLeader(2) })
		require.NoError(t, c.finalizeUpgrade(nil))
		require.False(t, gateway.IsReady(), "the gateway still writes with the previous cluster version")
	})
}
