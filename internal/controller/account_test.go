package controller

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const testAccountID = "123456789012"

func (c *testCluster) changeAccount(ctx context.Context, change *pb.AccountChange) error {
	change.AccountId = testAccountID
	_, err := c.sendControlRequest(ctx, &pb.ControlRequest{RequestId: []byte(rand.Text()), Operation: &pb.ControlRequest_ChangeAccount{ChangeAccount: change}})
	return err
}

func (c *testCluster) createAccount() {
	require.NoError(c, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: "acme"}}}))
}

func (c *testCluster) createRootKeys(count int) (ids []string) {
	for range count {
		creation := &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("root")}}
		require.NoError(c, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: creation}}))
		ids = append(ids, creation.GetCreate().Id)
	}
	return ids
}

func TestKeyChangeSendsAndEvictsOnlyThatKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		gateway := c.startGateway("gateway", "gateway:1")
		c.createAccount()
		ids := c.createRootKeys(100)
		unchanged, err := gateway.GetPrincipal(c.ctx, ids[0], "")
		require.NoError(t, err)
		_, err = gateway.GetPrincipal(c.ctx, ids[1], "")
		require.NoError(t, err)

		c.changeKey(&pb.AccessKeyChange{Id: ids[1], Change: &pb.AccessKeyChange_SetDisabled{SetDisabled: true}})
		heartbeat := &pb.Heartbeat{Node: c.makeNode(&pb.NodeReport{Name: "observer", Address: "observer:1"}).report, ClusterId: c.getStatus().ClusterId,
			Sequence: 1, ConfigVersion: unchanged.Key.ConfigVersion}
		response := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: heartbeat}}).Heartbeat
		require.Len(t, response.AccessChange.Subjects, 1)
		require.Less(t, response.Config.SizeVT()+response.AccessChange.SizeVT(), 1024)
		cached, err := gateway.GetPrincipal(c.ctx, ids[0], "")
		require.NoError(t, err)
		require.Same(t, unchanged, cached)
		changed, err := gateway.GetPrincipal(c.ctx, ids[1], "")
		require.NoError(t, err)
		require.True(t, changed.Key.IsDisabled)
	})
}

func TestGatewayThatMissesTheKeptChangesEvictsEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		gateway := c.startGateway("gateway", "gateway:1")
		c.createAccount()
		ids := c.createRootKeys(2)
		_, err := gateway.GetPrincipal(c.ctx, ids[0], "")
		require.NoError(t, err)
		gateway.isCutOff.Store(true)
		c.changeKey(&pb.AccessKeyChange{Id: ids[0], Change: &pb.AccessKeyChange_Delete{Delete: true}})
		for range systemstate.MaxAccessChangeCount {
			c.changeKey(&pb.AccessKeyChange{Id: ids[1], Change: &pb.AccessKeyChange_SetDisabled{}})
		}
		gateway.isCutOff.Store(false)
		_, err = gateway.GetPrincipal(c.ctx, ids[0], "")
		require.ErrorIs(t, err, object.NotFound)
	})
}

func TestSuspensionIsAnsweredOnlyOnceItIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.isArchiveStalled.Store(true)
		c.createAccount()
		id := c.createRootKeys(1)[0]
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		suspension := &pb.AccountChange{Change: &pb.AccountChange_UpdateSettings{UpdateSettings: &pb.AccountSettings{IsSuspended: new(true)}}}
		require.ErrorIs(t, c.changeAccount(ctx, suspension), object.ServiceUnavailable)
		principal, err := c.nodes[1].GetPrincipal(c.ctx, id, "")
		require.NoError(t, err)
		require.True(t, principal.IsSuspended())
		c.isArchiveStalled.Store(false)
		require.NoError(t, c.changeAccount(c.ctx, suspension))
	})
}

func TestNextControllerBringsChangedBoundsToTheBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createAccount()
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{IsLockEnabled: true}}})
		require.NoError(t, err)
		_, err = c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}})
		require.NoError(t, err)
		// The term ends after this command, before it has changed a bucket.
		update := &pb.AccountChange_UpdateSettings{UpdateSettings: &pb.AccountSettings{MinRetentionDays: new(uint32(30))}}
		_, err = c.nodes[0].controller.current.Load().term.ProposeCommand(&pb.SystemCommand{
			Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: &pb.AccountChange{AccountId: testAccountID, Change: update}}})
		require.NoError(t, err)
		c.setLeader(1)
		time.Sleep(5 * time.Second)
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "bucket"}})
		require.NoError(t, err)
		require.Equal(t, "30d", object.FormatPeriod(object.GetMinRetention(result.Buckets[0].Config)))
	})
}

func TestUsageReportCountsOnceAcrossRetriesAndControllers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createAccount()
		const day = 20_000
		report := &pb.UsageReport{ControllerId: c.nodes[1].GetControllerID(), ReporterId: 1, Sequence: 1,
			Days: []*pb.UsageDay{{AccountId: testAccountID, Day: day, RequestCount: 7}}}
		requireCount := func(expected uint64) {
			for range 2 {
				c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}})
			}
			time.Sleep(time.Minute)
			query := &pb.AccountQuery{AccountId: testAccountID, Query: &pb.AccountQuery_ListUsage{ListUsage: &pb.DateRange{First: day, Last: day}}}
			result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_QueryAccount{QueryAccount: query}})
			require.NoError(t, err)
			require.Equal(t, expected, result.AccountRecords.UsageDays[0].RequestCount, fmt.Sprint(report))
		}
		requireCount(7)
		c.setLeader(1)
		requireCount(7)
		report.ControllerId, report.Sequence = c.nodes[1].GetControllerID(), 2
		requireCount(14)
	})
}

func TestKnownIssueChangeOfControllerLosesReportedUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createAccount()
		const day = 20_000
		sendReport := func(sequence uint64) {
			report := &pb.UsageReport{ControllerId: c.nodes[1].GetControllerID(), ReporterId: 1, Sequence: sequence,
				Days: []*pb.UsageDay{{AccountId: testAccountID, Day: day, RequestCount: 1}}}
			c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}})
		}
		sendReport(1)
		time.Sleep(40 * time.Second)
		sendReport(2)
		c.setLeader(1)
		time.Sleep(time.Minute)
		query := &pb.AccountQuery{AccountId: testAccountID, Query: &pb.AccountQuery_ListUsage{ListUsage: &pb.DateRange{First: day, Last: day}}}
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_QueryAccount{QueryAccount: query}})
		require.NoError(t, err)
		knownissue.RequireSymptom(t, result.AccountRecords.UsageDays[0].RequestCount == 1, "the usage has 1 of 2 acknowledged reports")
	})
}

func TestAccessFeaturesWaitForFinalization(t *testing.T) {
	for _, request := range []*pb.ControlRequest{
		{Operation: &pb.ControlRequest_ChangeAccount{ChangeAccount: &pb.AccountChange{}}},
		{Operation: &pb.ControlRequest_UpdateSettings{UpdateSettings: &pb.Settings{TrustedProxies: []string{"10.0.0.0/8"}}}},
		{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: &pb.BucketPolicy{}}}}},
		{Operation: &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: &pb.AccessKeyChange{
			Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{IsProvider: true}}}}},
	} {
		require.ErrorContains(t, checkAccessFeatures(request, clusterversion.Version4), "upgrade finalize")
		require.NoError(t, checkAccessFeatures(request, clusterversion.Version5))
	}
}

// newClusterAtVersion returns a cluster whose upgrade has ended at version.
func newClusterAtVersion(t *testing.T, version clusterversion.Version) *testCluster {
	c := newVersion4Cluster(t)
	_, err := c.nodes[0].controller.current.Load().upgrader.RaiseClusterVersion(version)
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	return c
}

func TestTaggingKeepsTheLifecycleOfABucketWithOutdatedLimits(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Latest} {
		synctest.Test(t, func(t *testing.T) {
			c := newClusterAtVersion(t, version)
			c.createAccount()
			for _, change := range []*pb.BucketChange{
				{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}},
				{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}},
				{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "expire"}}}}},
			} {
				_, err := c.changeBucket(change)
				require.NoError(t, err)
			}
			update := &pb.AccountChange_UpdateSettings{UpdateSettings: &pb.AccountSettings{MinRetentionDays: new(uint32(30))}}
			_, err := c.nodes[0].controller.current.Load().term.ProposeCommand(&pb.SystemCommand{
				Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: &pb.AccountChange{AccountId: testAccountID, Change: update}}})
			require.NoError(t, err)
			_, err = c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetTags{SetTags: &pb.AttributeList{Attributes: []*pb.Attribute{{Name: "tag"}}}}})
			require.NoError(t, err)
			result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{
				Operation: &pb.SystemQuery_GetBucket{GetBucket: "bucket"}, IncludesTags: true, IncludesLifecycle: true})
			require.NoError(t, err)
			require.Len(t, result.Buckets[0].Tags, 1)
			require.Len(t, result.Buckets[0].Config.Lifecycle.GetRules(), 1, "cluster version %d", version)
		})
	}
}

func TestFinalizationEvictsTheBucketsThatChangedUnreported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion4Cluster(t)
		tracker := c.nodes[1].GetAccessTracker()
		cache := accesscache.NewCache[string, bool](tracker, 1<<20)
		cache.PutEntry("deleted", accesscache.Entry[bool]{Stamp: tracker.TakeStamp(), Subjects: []accesscache.Subject{accesscache.GetBucketSubject("deleted")}})
		require.NoError(t, c.finalizeUpgrade(nil))
		time.Sleep(5 * time.Second)
		_, found := cache.GetValue("deleted")
		require.False(t, found)
	})
}

func TestKeyWithTheIDOfAnAccountCannotChangeItsBucket(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Latest} {
		synctest.Test(t, func(t *testing.T) {
			c := newClusterAtVersion(t, version)
			c.createAccount()
			changeBucket := func(requester *pb.BucketRequester, change *pb.BucketChange) error {
				change.Name, change.RequestId = "bucket", []byte(rand.Text())
				_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}, BucketRequester: requester})
				return err
			}
			require.NoError(t, changeBucket(&pb.BucketRequester{AccountId: testAccountID}, &pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}))
			require.ErrorIs(t, changeBucket(&pb.BucketRequester{AccessKeyId: testAccountID, GrantedBucketId: new(uint64)},
				&pb.BucketChange{Change: &pb.BucketChange_Delete{Delete: true}}), object.AccessDenied, "cluster version %d", version)
		})
	}
}
