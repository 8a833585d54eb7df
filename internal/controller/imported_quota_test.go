package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) readCompleteBucket(name string) *pb.Bucket {
	result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{
		Operation: &pb.SystemQuery_GetBucket{GetBucket: name}, IncludesTags: true, IncludesLifecycle: true})
	require.NoError(c, err)
	return result.Buckets[0]
}

// newSecondaryAtImportedQuota returns a cluster of version 5 with the secondary "bucket", which has one lifecycle rule.
// Another bucket has exceeded the quota of their imported account.
func newSecondaryAtImportedQuota(t *testing.T) *testCluster {
	c := newImportingCluster(t, clusterversion.Version5)
	account := &pb.Account{Id: testAccountID, Name: "acme", Settings: &pb.AccountSettings{QuotaBytes: new(int64(1))}}
	_, err := c.nodes[1].controller.current.Load().term.ProposeCommand(&pb.SystemCommand{
		Operation: &pb.SystemCommand_ImportAccess{ImportAccess: &pb.ImportAccess{Peer: "primary", Account: &pb.AccountRecords{Account: account}}}})
	require.NoError(t, err)
	for name, link := range map[string]*pb.Link{"bucket": {Id: 1, Peer: "primary", Role: pb.LinkRole_LINK_ROLE_SECONDARY}, "local": nil} {
		for _, change := range []*pb.BucketChange{
			{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{Link: link}}},
			{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}},
			{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "expire"}}}}},
		} {
			c.changeNamedBucket(name, change)
		}
	}
	now, key := c.nodes[0].GetTime(), keys.MakeObjectKey(c.readCompleteBucket("local").Id, "key")
	_, err = c.proposeObject(c.ctx, key, objectstatetest.NewPut(now, objectstatetest.NewPart(1, 1000, now.UptimeUs, 1), nil))
	require.NoError(t, err)
	time.Sleep(10 * time.Second)
	require.NotNil(t, c.readCompleteBucket("local").Config.AccountLimits.ExceededQuota)
	require.Nil(t, c.readCompleteBucket("bucket").Config.AccountLimits.ExceededQuota)
	return c
}

func TestTaggingKeepsTheLifecycleOfASecondaryAtAnImportedQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSecondaryAtImportedQuota(t)
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetTags{SetTags: &pb.AttributeList{Attributes: []*pb.Attribute{{Name: "tag"}}}}})
		require.NoError(t, err)
		bucket := c.readCompleteBucket("bucket")
		require.Len(t, bucket.Tags, 1)
		require.Len(t, bucket.Config.Lifecycle.GetRules(), 1)
	})
}

func TestFinalizationRemovesAnImportedQuotaFromASecondary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSecondaryAtImportedQuota(t)
		// At version 5, any change stores the quota, as the monitor of that release does.
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetQuotaBytes{SetQuotaBytes: 1 << 30}})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.NotNil(t, c.readCompleteBucket("bucket").Config.AccountLimits.ExceededQuota)
		require.NoError(t, c.finalizeUpgrade(nil))
		time.Sleep(10 * time.Second)
		require.Nil(t, c.readCompleteBucket("bucket").Config.AccountLimits.ExceededQuota)
	})
}
