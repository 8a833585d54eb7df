package controller

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func (c *testCluster) setRangeDelay(delay time.Duration) {
	c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { return clock.WaitForDuration(c.ctx, delay) })
}

// startLifecycleChanges sends a change of the bucket in each interval, until the cluster stops.
func (c *testCluster) startLifecycleChanges(name string, interval time.Duration) {
	c.tasks.Go(func() {
		for days := uint32(1); clock.WaitForDuration(c.ctx, interval) == nil; days++ {
			c.tasks.Go(func() { _ = c.sendChangeOnce(c.ctx, name, makeExpiration(days)) })
		}
	})
}

func TestKnownIssueBucketChangesPostponeTheQuota(t *testing.T) {
	isQuotaEnforced := func(changeInterval time.Duration) (isEnforced bool) {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			bucket := c.createBucket(1)
			_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetQuotaBytes{SetQuotaBytes: 1}})
			require.NoError(t, err)
			c.setRangeDelay(500 * time.Millisecond)
			c.startLifecycleChanges(bucket.Name, changeInterval)
			time.Sleep(10 * time.Second)
			now, key := c.nodes[0].GetTime(), makeTestKey(bucket, 0)
			_, err = c.proposeObject(c.ctx, key, objectstatetest.NewPut(now, objectstatetest.NewPart(1, 1000, now.UptimeUs, 1), nil))
			require.NoError(t, err)
			time.Sleep(time.Minute)
			_, err = c.putEmptyObject(key)
			isEnforced = errors.Is(err, object.QuotaExceeded)
		})
		return isEnforced
	}
	require.True(t, isQuotaEnforced(2*time.Second))
	knownissue.RequireSymptom(t, !isQuotaEnforced(300*time.Millisecond), "a quota is not enforced while changes of its bucket keep waiting")
}

// Each of these commands decodes all stored changes, in the one queue that the system range has for all tenants.
func TestKnownIssueRefusedBucketChangesLoadTheSystemRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 100
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.setRangeDelay(time.Hour)
		sendChanges := func(count uint32) {
			for days := range count {
				c.tasks.Go(func() { _ = c.sendChangeOnce(c.ctx, bucket.Name, makeExpiration(days+1)) })
			}
			time.Sleep(time.Minute)
		}
		sendChanges(systemstate.MaxQueuedChangeCount + 1)
		var proposalCount atomic.Int64
		c.interceptSystem.Store(new(func(command *pb.SystemCommand) {
			if command.GetQueueBucketChange() != nil {
				proposalCount.Add(1)
			}
		}))
		sendChanges(excessCount)
		knownissue.RequireSymptom(t, proposalCount.Load() >= excessCount, "each change beyond the full queue of a bucket is proposed to the system range")
	})
}

func TestKnownIssueEveryBucketChangeSendsTheLifecycleToAllRangesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 64
		c := newTestCluster(t)
		c.createBucket(rangeCount)
		lifecycle := &pb.Lifecycle{}
		for index := range 1000 {
			lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{Id: fmt.Sprint(index), Prefix: new(strings.Repeat("p", 1000)), ExpirationDays: 1})
		}
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}})
		require.NoError(t, err)
		var pendingSize atomic.Int64
		c.setInterceptor(func(_ keys.RangeKey, config *pb.BucketConfig) error {
			pendingSize.Add(int64(config.SizeVT()))
			<-c.ctx.Done()
			return c.ctx.Err()
		})
		c.tasks.Go(func() { _ = c.enableVersioning() })
		time.Sleep(100 * time.Millisecond)
		knownissue.RequireSymptom(t, pendingSize.Load() >= int64(rangeCount*lifecycle.SizeVT()),
			"a change of the versioning state has the unchanged lifecycle rules in flight to 64 ranges")
	})
}

func TestKnownIssueUnavailableBucketsDelayTheLimitsOfAvailableOnes(t *testing.T) {
	hasLimitsInTime := func(unavailableCount int) (hasLimits bool) {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.createAccount()
			// Buckets get the limits of their account in the order of their names.
			var lastID uint64
			for index := range unavailableCount + 1 {
				name := fmt.Sprintf("bucket-%02d", index)
				require.NoError(t, c.sendChangeOnce(c.ctx, name, &pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}))
				require.NoError(t, c.sendChangeOnce(c.ctx, name, &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}}))
				result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: name}})
				require.NoError(t, err)
				lastID = result.Buckets[0].Id
			}
			availableSpan, now := keys.GetBucketSpan(lastID), c.nodes[0].GetTime()
			key := keys.MakeObjectKey(lastID, "key")
			_, err := c.proposeObject(c.ctx, key, objectstatetest.NewPut(now, objectstatetest.NewPart(1, 1000, now.UptimeUs, 1), nil))
			require.NoError(t, err)
			c.setInterceptor(func(key keys.RangeKey, _ *pb.BucketConfig) error {
				if availableSpan.Contains(key) {
					return nil
				}
				return object.ServiceUnavailable
			})
			update := &pb.AccountChange_UpdateSettings{UpdateSettings: &pb.AccountSettings{QuotaBytes: new(int64(1))}}
			c.tasks.Go(func() { _ = c.changeAccount(c.ctx, &pb.AccountChange{Change: update}) })
			time.Sleep(25 * time.Second)
			_, err = c.putEmptyObject(key)
			hasLimits = errors.Is(err, object.QuotaExceeded)
		})
		return hasLimits
	}
	require.True(t, hasLimitsInTime(1))
	knownissue.RequireSymptom(t, !hasLimitsInTime(16), "16 unavailable buckets suspend their account's quota in an available bucket")
}
