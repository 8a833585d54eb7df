package controller

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// newVersion2Cluster returns a cluster whose upgrade is not finalized.
func newVersion2Cluster(t *testing.T) *testCluster {
	request := &pb.Initialize{Settings: systemstate.GetDefaultSettings(), RootKey: systemstate.NewAccessKey("root")}
	c := newUninitializedCluster(t,
		&pb.SystemCommand{ControllerId: 1, Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}},
		&pb.SystemCommand{ControllerId: 1, Operation: &pb.SystemCommand_Initialize{Initialize: request}})
	time.Sleep(5 * time.Second)
	require.Equal(t, clusterversion.Version2, c.nodes[0].GetClusterVersion())
	return c
}

func TestGrantsDoNotFollowANameBeforeFinalize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion2Cluster(t)
		former := c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("former")}})
		next := c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("next")}})
		addGrant := func(key *pb.AccessKey, action string) error {
			grant := &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "bucket", Actions: []string{action}}}
			_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{
				Operation: &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: &pb.AccessKeyChange{Id: key.Id, Change: grant}},
			})
			return err
		}
		createBucket := func(key *pb.AccessKey) (*pb.Bucket, error) {
			change := &pb.BucketChange{Name: "bucket", RequestId: []byte(rand.Text()), Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}
			response, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{
				Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}, BucketRequester: &pb.BucketRequester{AccessKeyId: key.Id},
			})
			return response.GetBucket(), err
		}
		countGrants := func(key *pb.AccessKey) int {
			found, err := c.nodes[0].GetAccessKey(c.ctx, key.Id)
			require.NoError(t, err)
			return len(found.Grants)
		}
		require.ErrorIs(t, addGrant(former, "read"), object.NoSuchBucket)
		require.NoError(t, addGrant(former, "*"))
		require.NoError(t, addGrant(next, "*"))

		bucket, err := createBucket(next)
		require.NoError(t, err)
		require.Empty(t, bucket.CreatorKeyId, "cluster version 2 cannot store it")
		require.Equal(t, []int{0, 1}, []int{countGrants(former), countGrants(next)})

		require.NoError(t, addGrant(former, "*"))
		_, err = createBucket(next)
		require.ErrorIs(t, err, object.BucketAlreadyOwnedByYou)
		time.Sleep(time.Second)
		require.Equal(t, 1, countGrants(former), "a refused creation revokes nothing")
		_, err = c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetTenant{SetTenant: "acme"}})
		require.ErrorContains(t, err, "upgrade finalize")
	})
}

func TestCreationAfterAFailoverWaitsForRevocationsBeforeFinalize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion2Cluster(t)
		failoverAt := time.Now()
		c.setLeader(1)
		time.Sleep(time.Second)
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}})
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(failoverAt), buckets.RevocationDelay, "the previous controller may have revoked a grant just before")
	})
}

// createOwnerKey returns a key with every action on the name "bucket".
func (c *testCluster) createOwnerKey() *pb.AccessKey {
	key := c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("former")}})
	return c.changeKey(&pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "bucket", Actions: []string{"*"}}}})
}

func TestChangeQueuedBehindACreationLosesItsGrantBeforeFinalize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion2Cluster(t)
		former := c.createOwnerKey()
		sendChange := func(change *pb.BucketChange, requester *pb.BucketRequester) error {
			change.Name, change.RequestId = "bucket", []byte(rand.Text())
			_, err := c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}, BucketRequester: requester})
			return err
		}
		created := make(chan error, 1)
		go func() {
			created <- sendChange(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}, &pb.BucketRequester{AccessKeyId: "next"})
		}()
		time.Sleep(time.Second)
		err := sendChange(&pb.BucketChange{Change: &pb.BucketChange_Delete{Delete: true}}, &pb.BucketRequester{AccessKeyId: former.Id, GrantedBucketId: new(uint64(0))})
		require.NoError(t, <-created)
		require.ErrorIs(t, err, object.AccessDenied)
	})
}

func TestFinalizeIsRefusedWhileAGrantMayBeForAnEarlierBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newVersion2Cluster(t)
		former := c.createOwnerKey()
		// Without a requester, as in the release of cluster version 2, the creation revokes no grant of this key.
		c.createBucket(1)
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Delete{Delete: true}})
		require.NoError(t, err)
		c.createBucket(1)
		request := &pb.ControlRequest{Operation: &pb.ControlRequest_FinalizeUpgrade{FinalizeUpgrade: &pb.Empty{}}}
		_, err = c.sendControlRequest(c.ctx, request)
		require.ErrorContains(t, err, former.Id)
		time.Sleep(time.Second)
		require.Equal(t, clusterversion.Version2, c.nodes[0].GetClusterVersion())
		request.KeepsAmbiguousGrants = true
		require.Equal(t, clusterversion.Latest, c.requireControlResponse(request).ClusterVersion)
	})
}
