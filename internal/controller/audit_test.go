package controller

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func TestBucketChangeIsAuditedAfterItsCallerHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { time.Sleep(2 * time.Second); return nil })
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := c.sendControlRequest(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: &pb.BucketChange{
			Name: bucket.Name, RequestId: []byte("request"), Change: &pb.BucketChange_SetMaxRetention{SetMaxRetention: &pb.RetentionPeriod{Days: 9}},
		}}})
		require.Error(t, err)
		time.Sleep(5 * time.Second)
		c.stopAll()
		require.Equal(t, 1, strings.Count(c.log.String(), "maximum retention changed"))
	})
}

func TestChangeDuringAFailoverIsAuditedWithoutItsSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		key := systemstate.NewAccessKey("agent")
		c.setLeader(-1)
		_, err := c.nodes[0].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeAccessKey{
			ChangeAccessKey: &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}},
		}})
		require.Error(t, err)
		c.stopAll()
		require.Regexp(t, "unknown outcome.*operation=change_access_key.*"+key.Id, c.log.String())
		require.NotContains(t, c.log.String(), key.Secret)
	})
}

func TestChangeOfAccessDuringAFailoverIsAudited(t *testing.T) {
	for expected, request := range map[string]*pb.ControlRequest{
		"operation=import_keys": {Operation: &pb.ControlRequest_ImportKeys{ImportKeys: &pb.KeyExport{}}},
		testAccountID: {Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: &pb.BucketChange{
			Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}}}},
		"set_min_retention": {Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: &pb.BucketChange{
			Change: &pb.BucketChange_SetMinRetention{SetMinRetention: &pb.RetentionPeriod{}}}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.setLeader(-1)
			_, err := c.nodes[0].controller.HandleRequest(c.ctx, request)
			require.Error(t, err)
			c.stopAll()
			require.Regexp(t, "unknown outcome.*"+expected, c.log.String())
		})
	}
}
