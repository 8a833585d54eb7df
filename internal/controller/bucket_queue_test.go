package controller

import (
	"context"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// sendChangeOnce sends a change to the controller on node 0 through a connection that stays open.
func (c *testCluster) sendChangeOnce(ctx context.Context, name string, change *pb.BucketChange) error {
	change.Name, change.RequestId = name, []byte(rand.Text())
	_, err := c.nodes[0].controller.HandleRequest(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	return err
}

func makeExpiration(days uint32) *pb.BucketChange {
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{ExpirationDays: days}}}
	return &pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}
}

func TestQueuedChangesOutliveTheirRequestsAndTheController(t *testing.T) {
	for _, nextLeader := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			bucket := c.createBucket(1)
			c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return object.ServiceUnavailable })
			for days := range uint32(3) {
				ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
				err := c.sendChangeOnce(ctx, bucket.Name, makeExpiration(days+1))
				cancel()
				require.ErrorIs(t, err, object.ServiceUnavailable)
			}
			if nextLeader != 0 {
				c.setLeader(nextLeader)
			}
			time.Sleep(time.Second)
			var appliedDays []uint32
			c.setInterceptor(func(_ keys.RangeKey, config *pb.BucketConfig) error {
				appliedDays = append(appliedDays, config.Lifecycle.Rules[0].ExpirationDays)
				return nil
			})
			time.Sleep(5 * time.Second)
			synctest.Wait()
			require.Equal(t, []uint32{1, 2, 3}, appliedDays)
		})
	}
}

func TestChangesOfAnUnavailableBucketDoNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return object.ServiceUnavailable })
		const requestCount = 2 * systemstate.MaxQueuedChangeCount
		codes := make(chan object.Code, requestCount)
		for days := range uint32(requestCount) {
			go func() {
				err := c.sendChangeOnce(c.ctx, bucket.Name, makeExpiration(days+1))
				codes <- object.GetCode(err)
			}()
		}
		counts := map[object.Code]int{}
		for range requestCount {
			counts[<-codes]++
		}
		// The first change is pending.
		require.Equal(t, map[object.Code]int{
			object.ServiceUnavailable: systemstate.MaxQueuedChangeCount + 1, object.OperationAborted: systemstate.MaxQueuedChangeCount - 1,
		}, counts)
		err := c.sendChangeOnce(c.ctx, bucket.Name, &pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}})
		require.ErrorIs(t, err, object.BucketAlreadyOwnedByYou)
	})
}

func TestObjectLockIsEnabledByItselfAfterA503(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		require.NoError(t, c.enableVersioning())
		sendChange := func(change *pb.BucketChange) error { return c.sendChangeOnce(c.ctx, bucket.Name, change) }
		makeObjectLock := func(days uint32) *pb.BucketChange {
			retention := &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: days}
			return &pb.BucketChange{Change: &pb.BucketChange_SetObjectLock{SetObjectLock: &pb.SetObjectLock{DefaultRetention: retention}}}
		}
		c.isArchiveStalled.Store(true)
		require.ErrorIs(t, sendChange(makeObjectLock(1)), object.ServiceUnavailable)
		require.ErrorIs(t, sendChange(makeObjectLock(2)), object.ServiceUnavailable)
		require.NoError(t, sendChange(makeExpiration(1)), "a lifecycle rule does not wait for the archive")
		suspension := &pb.BucketChange{Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_SUSPENDED}}
		require.ErrorIs(t, sendChange(suspension), object.ServiceUnavailable)
		time.Sleep(10 * time.Minute)
		c.setLeader(1)
		time.Sleep(10 * time.Minute)
		require.False(t, c.listBuckets()[0].Config.IsLockEnabled)

		c.isArchiveStalled.Store(false)
		time.Sleep(time.Minute)
		config := c.listBuckets()[0].Config
		require.True(t, config.IsLockEnabled)
		require.EqualValues(t, 2, config.DefaultRetention.Days)
		require.Equal(t, pb.Versioning_VERSIONING_ENABLED, config.Versioning, "the suspension follows the lock, which refuses it")
	})
}
