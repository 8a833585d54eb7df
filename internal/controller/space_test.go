package controller

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// reportMetadataSpace restarts a metadata node with a disk that its ranges cannot spare.
func (c *testCluster) reportMetadataSpace(availableMebibytes int64) {
	node := c.nodes[2]
	node.stop()
	synctest.Wait()
	node.report = node.report.CloneVT()
	node.report.BootId, node.report.RefusesNewData = object.NewRandomID(), true
	node.report.Disks = []*pb.DiskReport{{CapacityBytes: 1 << 30, AvailableBytes: availableMebibytes << 20}}
	node.startMember(nil)
	time.Sleep(10 * time.Second)
}

func TestCriticalMetadataDiskRefusesBucketChangesThatAddRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		lifecycle := &pb.Lifecycle{}
		for index := range 1000 {
			lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{Id: fmt.Sprint(index), Prefix: new(strings.Repeat("p", 1000)), ExpirationDays: 1})
		}
		recorded := &pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, recorded))

		c.reportMetadataSpace(200)
		require.ErrorIs(t, c.sendChangeOnce(c.ctx, bucket.Name, recorded.CloneVT()), object.StorageFull)
		require.ErrorIs(t, c.sendChangeOnce(c.ctx, "other", &pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}), object.StorageFull)
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, makeExpiration(1)), "a small rule can free space")
		require.NoError(t, c.enableVersioning())

		c.reportMetadataSpace(100)
		require.ErrorIs(t, c.enableVersioning(), object.StorageFull)
		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: recorded}}) // A retry gets its outcome.
		require.NoError(t, c.deleteBucket())
	})
}

func TestExhaustedMetadataDiskAdmitsRevocationsAndNewNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.createAccount()
		keyID := c.createRootKeys(1)[0]
		putUser := func(revision uint64, policy string) error {
			user := &pb.User{Name: "agent", Revision: revision, InlinePolicies: []*pb.PolicyDocument{{Content: []byte(policy)}}}
			return c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: &pb.IdentityChange{User: user}}})
		}
		require.NoError(t, putUser(0, strings.Repeat(" ", 100)))
		const userRevision = 3

		c.reportMetadataSpace(1)
		require.ErrorIs(t, putUser(userRevision, strings.Repeat(" ", 200)), object.StorageFull)
		require.NoError(t, putUser(userRevision, ""))
		deletion := &pb.AccessKeyChange{Id: keyID, Change: &pb.AccessKeyChange_Delete{Delete: true}}
		require.NoError(t, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: deletion}}))
		suspension := &pb.AccountSettings{IsSuspended: new(true)}
		require.NoError(t, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_UpdateSettings{UpdateSettings: suspension}}))
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: &pb.BucketPolicy{}}}))
		gateway := c.startGateway("gateway", "gateway:1")
		time.Sleep(10 * time.Second)
		require.True(t, gateway.IsReady())
	})
}
