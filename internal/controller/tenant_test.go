package controller

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// makeLargeLifecycle returns rules of about 1 MB.
func makeLargeLifecycle() *pb.Lifecycle {
	lifecycle := &pb.Lifecycle{}
	for index := range 1000 {
		lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{Id: fmt.Sprint(index), Prefix: new(strings.Repeat("p", 1000)), ExpirationDays: 1})
	}
	return lifecycle
}

func (c *testCluster) makeTenantContext(tenant, bucket string) context.Context {
	return admission.WithRequest(c.ctx, admission.MakeOwner(tenant, bucket), admission.ClassInteractive)
}

func makeCreation() *pb.BucketChange {
	return &pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}
}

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

func TestBucketChangesDoNotPostponeTheQuota(t *testing.T) {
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
			time.Sleep(5 * time.Second)
			_, err = c.putEmptyObject(key)
			isEnforced = errors.Is(err, object.QuotaExceeded)
		})
		return isEnforced
	}
	require.True(t, isQuotaEnforced(2*time.Second))
	require.True(t, isQuotaEnforced(300*time.Millisecond))
}

func TestTenantChangesDoNotPostponeTheOperator(t *testing.T) {
	for _, rangeDelay := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			bucket := c.createBucket(1)
			c.setRangeDelay(rangeDelay)
			ctx := c.makeTenantContext("tenant", bucket.Name)
			c.tasks.Go(func() {
				for days := uint32(1); clock.WaitForDuration(c.ctx, rangeDelay/4) == nil; days++ {
					c.tasks.Go(func() { _ = c.sendChangeOnce(ctx, bucket.Name, makeExpiration(days)) })
				}
			})
			time.Sleep(10 * time.Second)
			for range 3 {
				require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, &pb.BucketChange{Change: &pb.BucketChange_SetQuotaBytes{SetQuotaBytes: 1}}))
			}
		})
	}
}

func TestOperatorChangeFollowsAFullQueueOfStoredChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operatorDays = 1000
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		ctx, rangeAvailable := c.makeTenantContext("tenant", bucket.Name), make(chan struct{})
		var lastDays, changeCount atomic.Uint32
		c.setInterceptor(func(_ keys.RangeKey, config *pb.BucketConfig) error {
			<-rangeAvailable
			lastDays.Store(config.Lifecycle.Rules[0].ExpirationDays)
			changeCount.Add(1)
			return nil
		})
		for days := range uint32(systemstate.MaxQueuedChangeCount + 1) {
			require.ErrorIs(t, c.sendChangeOnce(ctx, bucket.Name, makeExpiration(days+1)), object.ServiceUnavailable)
		}
		require.ErrorIs(t, c.sendChangeOnce(c.ctx, bucket.Name, makeExpiration(operatorDays)), object.OperationAborted)
		time.AfterFunc(2*time.Second, func() { close(rangeAvailable) })
		require.NoError(t, c.sendChangeOnce(c.ctx, bucket.Name, makeExpiration(operatorDays)))
		time.Sleep(time.Minute)
		require.EqualValues(t, operatorDays, lastDays.Load())
		require.EqualValues(t, systemstate.MaxQueuedChangeCount+2, changeCount.Load())
	})
}

func TestChangesBeyondAFullQueueAreNotProposed(t *testing.T) {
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
		require.Zero(t, proposalCount.Load())
	})
}

func TestLargeLifecycleIsSentToFewRangesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 64
		c := newTestCluster(t)
		c.createBucket(rangeCount)
		lifecycle := makeLargeLifecycle()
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
		require.Positive(t, pendingSize.Load())
		require.LessOrEqual(t, pendingSize.Load(), int64(8<<20))
		time.Sleep(10 * time.Second)
		require.Greater(t, pendingSize.Load(), int64(rangeCount*lifecycle.SizeVT()), "unavailable ranges must not keep their slots")
	})
}

func TestUnavailableBucketsDoNotDelayTheLimitsOfAvailableOnes(t *testing.T) {
	hasLimitsInTime := func(unavailableCount int) (hasLimits bool) {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.createAccount()
			// Buckets get the limits of their account in the order of their names.
			var lastID uint64
			for index := range unavailableCount + 1 {
				name := fmt.Sprintf("bucket-%03d", index)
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
			time.Sleep(5 * time.Second)
			_, err = c.putEmptyObject(key)
			hasLimits = errors.Is(err, object.QuotaExceeded)
		})
		return hasLimits
	}
	require.True(t, hasLimitsInTime(1))
	require.True(t, hasLimitsInTime(200))
}

func TestStoredChangesAreBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.setRangeDelay(time.Hour)
		var changes []*pb.BucketChange
		sendChange := func(change *pb.BucketChange) object.Code {
			_, err := c.nodes[0].controller.HandleRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
			return object.GetCode(err)
		}
		// One is pending, and 5 are stored.
		for index := range 8 {
			change := &pb.BucketChange{Name: bucket.Name, RequestId: []byte(rand.Text()), Change: &pb.BucketChange_SetLifecycle{SetLifecycle: makeLargeLifecycle()}}
			changes = append(changes, change)
			require.Equal(t, index > 5, sendChange(change) == object.OperationAborted, "change %d", index)
		}
		// OperationAborted would promise that the change never takes effect.
		for _, repeated := range changes[:6] {
			require.Equal(t, object.ServiceUnavailable, sendChange(repeated))
		}
	})
}

func TestTenantCommandsTakeTurnsInTheSystemRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commandDuration = 10 * time.Millisecond
		c := newTestCluster(t)
		c.createAccount()
		keyIDs := c.createRootKeys(1)
		c.commandDuration.Store(int64(commandDuration))
		var refusedCount atomic.Int64
		// These changes would occupy the system range for over a minute.
		for index := range 3000 {
			c.tasks.Go(func() {
				name := fmt.Sprint("bucket-", index)
				if errors.Is(c.sendChangeOnce(c.makeTenantContext(testAccountID, name), name, makeCreation()), object.SlowDown) {
					refusedCount.Add(1)
				}
			})
		}
		time.Sleep(2 * time.Second)
		require.Positive(t, refusedCount.Load())
		revocation := &pb.AccessKeyChange{Id: keyIDs[0], Change: &pb.AccessKeyChange_SetDisabled{SetDisabled: true}}
		for name, sendRequest := range map[string]func() error{
			"other tenant": func() error { return c.sendChangeOnce(c.makeTenantContext("other", "other"), "other", makeCreation()) },
			"operator":     func() error { return c.sendChangeOnce(c.ctx, "operator", makeCreation()) },
			"revocation by the same tenant": func() error {
				return c.changeAccount(c.makeTenantContext(testAccountID, ""), &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: revocation}})
			},
		} {
			startedAt := time.Now()
			require.NoError(t, sendRequest(), name)
			require.Less(t, time.Since(startedAt), 2*time.Second, name)
		}
		c.commandDuration.Store(0)
		time.Sleep(time.Minute)
	})
}

func TestBurstOfAccessChangesEvictsNoOtherKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createAccount()
		keyIDs, current := c.createRootKeys(1), c.nodes[0].controller.current.Load().term
		time.Sleep(time.Second)
		knownVersion := current.GetState().Config.Version
		for range 2 * systemstate.MaxAccessChangeCount {
			change := &pb.AccessKeyChange{Id: keyIDs[0], Change: &pb.AccessKeyChange_SetDisabled{}}
			require.NoError(t, c.changeAccount(c.ctx, &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: change}}))
		}
		time.Sleep(time.Second)
		state := current.GetState()
		merged := systemstate.MergeAccessChanges(state.AccessChanges, knownVersion, state.Config.Version)
		require.Len(t, merged.GetSubjects(), 2*systemstate.MaxAccessChangeCount)
	})
}
