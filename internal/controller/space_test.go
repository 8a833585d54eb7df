package controller

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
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

// makeLifecycleChange sets rules of 1 KB each.
func makeLifecycleChange(ruleCount int) *pb.BucketChange {
	lifecycle := &pb.Lifecycle{}
	for index := range ruleCount {
		lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{Id: fmt.Sprint(index), Prefix: new(strings.Repeat("p", 1000)), ExpirationDays: 1})
	}
	return &pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}
}

// setPolicy removes the policy if document is empty.
func (c *testCluster) setPolicy(name, document string) error {
	return c.sendChangeOnce(c.ctx, name, &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: &pb.BucketPolicy{Document: []byte(document)}}})
}

func TestCriticalMetadataDiskRefusesBucketChangesThatAddRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		recorded := makeLifecycleChange(1000)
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
		require.NoError(t, c.setPolicy(bucket.Name, "{}"))

		c.reportMetadataSpace(1)
		require.ErrorIs(t, putUser(userRevision, strings.Repeat(" ", 200)), object.StorageFull)
		require.NoError(t, putUser(userRevision, ""))
		deletion := &pb.AccessKeyChange{Id: keyID, Change: &pb.AccessKeyChange_Delete{Delete: true}}
		require.NoError(t, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: deletion}}))
		suspension := &pb.AccountSettings{IsSuspended: new(true)}
		require.NoError(t, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_UpdateSettings{UpdateSettings: suspension}}))
		require.NoError(t, c.setPolicy(bucket.Name, ""))
		gateway := c.startGateway("gateway", "gateway:1")
		time.Sleep(10 * time.Second)
		require.True(t, gateway.IsReady())
	})
}

func TestExhaustedMetadataDiskRefusesRepeatedRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.createAccount()
		keyID := c.createRootKeys(1)[0]
		require.NoError(t, c.setPolicy(bucket.Name, "{}"))
		c.reportMetadataSpace(1)

		for _, change := range []*pb.AccessKeyChange{
			{Id: keyID, Change: &pb.AccessKeyChange_SetDisabled{SetDisabled: true}}, {Id: keyID, Change: &pb.AccessKeyChange_Delete{Delete: true}},
		} {
			revocation := &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: change}}
			require.NoError(t, c.changeAccount(c.ctx, revocation))
			require.ErrorIs(t, c.changeAccount(c.ctx, revocation), object.StorageFull)
		}
		require.NoError(t, c.setPolicy(bucket.Name, ""))
		require.ErrorIs(t, c.setPolicy(bucket.Name, ""), object.StorageFull)
		removal := &pb.BucketChange_SetFeatureRemoval{SetFeatureRemoval: &pb.FeatureRemoval{Subresource: "publicAccessBlock", IsRemoved: true}}
		require.ErrorIs(t, c.sendChangeOnce(c.ctx, bucket.Name, &pb.BucketChange{Change: removal}), object.StorageFull)
	})
}

func TestLowMetadataDiskRefusesChangesThatCopyLargeSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, makeLifecycleChange(1000)))
		c.reportMetadataSpace(100)

		require.ErrorIs(t, c.deleteBucket(), object.StorageFull)
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, makeLifecycleChange(0)))
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, &pb.BucketChange{Change: &pb.BucketChange_SetEncryption{SetEncryption: &pb.BucketEncryption{}}}))
		require.NoError(t, c.deleteBucket())
	})
}

func TestStoredChangeCompletesOnALowMetadataDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return object.ServiceUnavailable })
		for _, days := range []uint32{1, 2} {
			ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
			require.ErrorIs(t, c.sendChangeOnce(ctx, bucket.Name, makeExpiration(days)), object.ServiceUnavailable)
			cancel()
		}
		c.reportMetadataSpace(100)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return nil })
		time.Sleep(10 * time.Second)

		query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: bucket.Name}, IncludesLifecycle: true}
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), query)
		require.NoError(t, err)
		require.EqualValues(t, 2, result.Buckets[0].Config.Lifecycle.Rules[0].ExpirationDays)
	})
}

func TestExhaustedMetadataDiskLosesNoUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createAccount()
		c.reportMetadataSpace(1)
		const day = 20_000
		report := &pb.UsageReport{ControllerId: c.nodes[1].GetControllerID(), ReporterId: 1, Sequence: 1,
			Days: []*pb.UsageDay{{AccountId: testAccountID, Day: day, RequestCount: 7}}}
		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}})
		time.Sleep(time.Minute)

		query := &pb.AccountQuery{AccountId: testAccountID, Query: &pb.AccountQuery_ListUsage{ListUsage: &pb.DateRange{First: day, Last: day}}}
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_QueryAccount{QueryAccount: query}})
		require.NoError(t, err)
		require.Len(t, result.AccountRecords.UsageDays, 1)
		require.EqualValues(t, 7, result.AccountRecords.UsageDays[0].RequestCount)
	})
}
