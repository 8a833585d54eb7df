package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/upgrade"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// newFormat1Cluster starts the nodes on a system range that the first release has initialized, and on which it has
// applied commands.
func newFormat1Cluster(t *testing.T, commands ...*pb.SystemCommand) *testCluster {
	request := &pb.Initialize{Settings: systemstate.GetDefaultSettings(), RootKey: systemstate.NewAccessKey("root")}
	commands = append([]*pb.SystemCommand{
		{Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}},
		{Operation: &pb.SystemCommand_Initialize{Initialize: request}},
	}, commands...)
	for _, command := range commands {
		command.ControllerId = 1
	}
	return newUninitializedCluster(t, commands...)
}

// newVersion4Cluster returns a cluster whose upgrade is not finalized.
func newVersion4Cluster(t *testing.T) *testCluster {
	c := newFormat1Cluster(t)
	_, err := c.migrateData(nil)
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	require.Equal(t, clusterversion.Version4, c.nodes[0].GetClusterVersion())
	return c
}

func (c *testCluster) migrateData(options *pb.UpgradeOptions) (revoked []*pb.AccessKey, _ error) {
	response, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_MigrateData{MigrateData: &pb.Empty{}}, UpgradeOptions: options,
	})
	return response.GetAccessKeys(), err
}

func (c *testCluster) finalizeUpgrade(options *pb.UpgradeOptions) error {
	_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_FinalizeUpgrade{FinalizeUpgrade: &pb.Empty{}}, UpgradeOptions: options,
	})
	return err
}

func TestOldDataIsServedOnlyAfterItsMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFormat1Cluster(t)
		gateway := c.startGateway("gateway", "")
		time.Sleep(time.Minute)
		c.setLeader(1)
		time.Sleep(time.Minute)
		require.Zero(t, gateway.GetClusterVersion())
		require.Nil(t, c.nodes[0].GetTime())
		status := c.getStatus()
		require.False(t, status.IsHealthy)
		require.Equal(t, upgrade.CodeMigrationRequired, status.Checks[0].Code)
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}})
		require.ErrorContains(t, err, "upgrade finalize")
		require.ErrorContains(t, c.finalizeUpgrade(nil), "after its migration")

		for range 2 {
			_, err = c.migrateData(nil)
			require.NoError(t, err)
		}
		require.NoError(t, c.finalizeUpgrade(nil))
		require.NoError(t, gateway.WaitUntilReady(c.ctx))
		require.Equal(t, clusterversion.Latest, gateway.GetClusterVersion())
		c.createBucket(1)
	})
}

func TestUpgradeNeedsEveryNodeAndDisk(t *testing.T) {
	skipsNodes, skipsDisks := &pb.UpgradeOptions{SkipsAbsentNodes: true}, &pb.UpgradeOptions{SkipsFailedDisks: true}
	skipsBoth := &pb.UpgradeOptions{SkipsAbsentNodes: true, SkipsFailedDisks: true}
	for step, test := range map[string]struct {
		startCluster func(*testing.T) *testCluster
		runStep      func(*testCluster, *pb.UpgradeOptions) error
	}{
		"migration": {
			func(t *testing.T) *testCluster { return newFormat1Cluster(t) },
			func(c *testCluster, options *pb.UpgradeOptions) error {
				_, err := c.migrateData(options)
				return err
			},
		},
		"finalization": {newVersion4Cluster, (*testCluster).finalizeUpgrade},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := test.startCluster(t)
			startOlderNode := func(report *pb.NodeReport) *testNode {
				node := c.makeNode(report)
				report.MaxClusterVersion = clusterversion.Version4
				node.startMember(nil)
				return node
			}
			gateway := startOlderNode(&pb.NodeReport{Name: "older-gateway"})
			storage := startOlderNode(&pb.NodeReport{Name: "older-storage", Address: "a:1", Role: pb.NodeRole_NODE_ROLE_STORAGE})
			c.makeNode(&pb.NodeReport{
				Name: "damaged", Address: "b:1", Role: pb.NodeRole_NODE_ROLE_STORAGE,
				Disks: []*pb.DiskReport{{DiskId: 1, Path: "/working"}, {DiskId: 2, Path: "/failed", IsFailed: true}},
			}).startMember(nil)
			time.Sleep(2 * time.Second)
			require.ErrorContains(t, test.runStep(c, skipsBoth), "not supported by older-gateway, older-storage", step)

			gateway.stop()
			storage.stop()
			time.Sleep(2 * nodes.LivenessTimeout)
			require.ErrorContains(t, test.runStep(c, skipsDisks), "no heartbeats arrive from older-storage:", step)
			require.ErrorContains(t, test.runStep(c, skipsNodes), `("/failed" on damaged)`, step)
			require.NoError(t, test.runStep(c, skipsBoth), step)
		})
	}
}

func TestMigrationAwaitsARegisteredNodeThatHasNeverReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := &pb.NodeReport{Name: "absent", Address: "a:1", Role: pb.NodeRole_NODE_ROLE_STORAGE}
		c := newFormat1Cluster(t, &pb.SystemCommand{Operation: &pb.SystemCommand_RegisterNode{RegisterNode: report}})
		_, err := c.migrateData(nil)
		require.ErrorContains(t, err, "no heartbeats arrive from absent:")
	})
}

// makeNameReuse returns the commands by which the first release gives key a grant on a name that is then reused.
func makeNameReuse(key *pb.AccessKey) []*pb.SystemCommand {
	creation := &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}}
	commands := []*pb.SystemCommand{{Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: creation}}}
	for index, change := range []*pb.BucketChange{
		{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}},
		{Change: &pb.BucketChange_Delete{Delete: true}},
		{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}},
	} {
		change.Name, change.RequestId = "bucket", fmt.Append(nil, index)
		begin := &pb.BeginBucketChange{Change: change, NewBucketId: uint64(100 + index), Time: &pb.CommandTime{}}
		commands = append(commands, &pb.SystemCommand{Operation: &pb.SystemCommand_BeginBucketChange{BeginBucketChange: begin}})
		// The deletion applies to the first bucket. A step of another generation than the pending one has no effect.
		for generation := range uint64(5) {
			step := &pb.AdvanceBucketChange{Name: change.Name, BucketId: uint64(100 + index/2*2), Generation: generation}
			commands = append(commands, &pb.SystemCommand{Operation: &pb.SystemCommand_AdvanceBucketChange{AdvanceBucketChange: step}})
		}
	}
	return commands
}

func TestMigrationRevokesAGrantThatMayBeForAnEarlierBucket(t *testing.T) {
	for _, keepsGrants := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			former := systemstate.NewAccessKey("former")
			former.Grants = []*pb.Grant{
				{Bucket: "bucket", Prefix: "a/", Actions: []string{"read"}},
				{Bucket: "bucket", Prefix: "b/", Actions: []string{"write"}},
				{Bucket: object.GrantWildcard, Actions: []string{"list"}},
			}
			c := newFormat1Cluster(t, makeNameReuse(former)...)
			time.Sleep(time.Second)
			require.Contains(t, c.getStatus().Checks[0].Details[0], former.Id)

			revoked, err := c.migrateData(&pb.UpgradeOptions{KeepsAmbiguousGrants: keepsGrants})
			require.NoError(t, err)
			require.NoError(t, c.nodes[0].WaitUntilReady(c.ctx))
			key, err := c.nodes[0].getAccessKey(c.ctx, former.Id)
			require.NoError(t, err)
			if keepsGrants {
				require.Empty(t, revoked)
				require.Len(t, key.Grants, 3)
			} else {
				require.Len(t, revoked[0].Grants, 2)
				require.Len(t, key.Grants, 1)
				require.Equal(t, object.GrantWildcard, key.Grants[0].Bucket)
			}
		})
	}
}
