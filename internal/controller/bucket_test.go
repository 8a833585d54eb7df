package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) createBucket(rangeCount int) *pb.Bucket {
	bucket, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}})
	require.NoError(c, err)
	for index := 1; index < rangeCount; index++ {
		c.splitRange(makeTestKey(bucket, index))
	}
	time.Sleep(time.Second)
	return bucket
}

func makeTestKey(bucket *pb.Bucket, index int) keys.RangeKey {
	return keys.MakeObjectKey(bucket.Id, fmt.Sprintf("key-%04d", index))
}

func (c *testCluster) enableVersioning() error {
	_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_ENABLED}})
	return err
}

func (c *testCluster) deleteBucket() error {
	_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Delete{Delete: true}})
	return err
}

func (c *testCluster) putEmptyObject(key keys.RangeKey) (*pb.Outcome, error) {
	now := c.nodes[0].GetTime()
	writeID := object.NewWriteID(now.UptimeUs)
	part := &pb.Part{Number: 1, WriteId: writeID[:], Md5: make([]byte, 16)}
	return c.proposeObject(c.ctx, key, &pb.Command{Time: now, Operation: &pb.Command_PutObject{PutObject: &pb.PutObject{Part: part}}})
}

func (c *testCluster) deleteObject(key keys.RangeKey, version *pb.VersionID) {
	_, err := c.proposeObject(c.ctx, key, &pb.Command{
		Time: c.nodes[0].GetTime(), Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: version}},
	})
	require.NoError(c, err)
}

func (c *testCluster) setInterceptor(intercept func(keys.RangeKey, *pb.BucketConfig) error) {
	wrapped := func(key keys.RangeKey, command *pb.Command) error {
		if config := command.GetConfigureBucket(); config != nil {
			return intercept(key, config)
		}
		return nil
	}
	c.interceptObject.Store(&wrapped)
}

func (c *testCluster) requireVersioningEverywhere(bucket *pb.Bucket, rangeCount int) {
	for index := range rangeCount {
		outcome, err := c.putEmptyObject(makeTestKey(bucket, index))
		require.NoError(c, err)
		require.Equal(c, pb.Versioning_VERSIONING_ENABLED, outcome.Versioning, "range %d", index)
	}
}

func TestBucketChangeCoversKnownRangesInParallelAndUnknownOnesToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(640)
		for index := 640; index < 645; index++ {
			c.splitRange(makeTestKey(bucket, index))
		}
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { time.Sleep(10 * time.Millisecond); return nil })
		startedAt := time.Now()
		require.NoError(t, c.enableVersioning())
		require.Less(t, time.Since(startedAt), 20*10*time.Millisecond, "simulated time of 645 commands")
		c.requireVersioningEverywhere(bucket, 645)
	})
}

func TestOnlyReusingANameAndEnablingObjectLockWaitForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		waitsForArchive := func(change *pb.BucketChange) bool {
			c.isArchiveStalled.Store(true)
			defer time.AfterFunc(time.Minute, func() { c.isArchiveStalled.Store(false) }).Stop()
			_, err := c.changeBucket(change)
			require.NoError(t, err)
			return !c.isArchiveStalled.Load()
		}
		creation := &pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}
		require.False(t, waitsForArchive(creation))
		require.False(t, waitsForArchive(&pb.BucketChange{Change: &pb.BucketChange_Delete{Delete: true}}))
		require.True(t, waitsForArchive(creation))

		versioning := &pb.BucketChange{Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_ENABLED}}
		require.False(t, waitsForArchive(versioning))
		objectLock := &pb.BucketChange{Change: &pb.BucketChange_SetObjectLock{SetObjectLock: &pb.SetObjectLock{}}}
		require.True(t, waitsForArchive(objectLock))
		require.False(t, waitsForArchive(objectLock))
	})
}

func TestSlowRangesDoNotUseUpTheWaitForTheArchiveOfTheSystemRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		require.NoError(t, c.enableVersioning())
		controller := c.nodes[0].controller
		controller.archiveRange = func(context.Context, keys.RangeKey) (keys.RangeKey, error) {
			time.Sleep(buckets.ArchiveTimeout)
			return keys.SpaceObject.GetSpan().End, nil
		}
		controller.waitUntilArchived = func(ctx context.Context, _ *pb.RangeDescriptor) error {
			return clock.WaitForDuration(ctx, time.Millisecond)
		}
		change := &pb.BucketChange{Name: bucket.Name, Change: &pb.BucketChange_SetObjectLock{SetObjectLock: &pb.SetObjectLock{}}}
		change.RequestId = []byte("lock")
		_, err := controller.current.Load().newBucketCoordinator(func(string) {}).ChangeBucket(t.Context(), change, nil)
		require.NoError(t, err)
	})
}

func TestSuccessorResumesAnInterruptedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(5)
		c.setInterceptor(func(key keys.RangeKey, _ *pb.BucketConfig) error {
			if string(key) == string(makeTestKey(bucket, 3)) {
				return object.ServiceUnavailable
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		_, err := c.sendControlRequest(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: &pb.BucketChange{
			Name: bucket.Name, RequestId: []byte("request"), Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_ENABLED},
		}}})
		require.ErrorIs(t, err, object.ServiceUnavailable)

		c.setLeader(-1)
		time.Sleep(time.Second)
		c.interceptObject.Store(nil)
		c.setLeader(2)
		time.Sleep(time.Second)
		c.requireVersioningEverywhere(bucket, 5)
	})
}

func TestConcurrentChangesQueueAcrossFailovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createBucket(3)
		c.setInterceptor(func(keys.RangeKey, *pb.BucketConfig) error { time.Sleep(100 * time.Millisecond); return nil })
		var requests sync.WaitGroup
		generations, expected := make([]uint64, 40), make([]uint64, 40)
		for index := range generations {
			expected[index] = uint64(index + 2)
			requests.Go(func() {
				lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{ExpirationDays: uint32(index + 1)}}}
				bucket, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}})
				assert.NoError(t, err)
				generations[index] = bucket.GetConfig().GetGeneration()
			})
		}
		for index := range 6 {
			time.Sleep(730 * time.Millisecond)
			c.setLeader((index + 1) % 3)
		}
		requests.Wait()
		require.ElementsMatch(t, expected, generations)
	})
}

// The unfreeze of a failed DeleteBucket may be delivered again while the next attempt has frozen the
// range. If it took effect, a write would be acknowledged into a bucket that is then deleted. The
// first attempt fails although the only version is under a delete marker, so no key is live.
func TestDelayedUnfreezeDoesNotReopenABucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(4)
		require.NoError(t, c.enableVersioning())
		key := makeTestKey(bucket, 2)
		_, err := c.putEmptyObject(key)
		require.NoError(t, err)
		c.deleteObject(key, nil)

		var unfreeze atomic.Pointer[pb.BucketConfig]
		c.setInterceptor(func(_ keys.RangeKey, config *pb.BucketConfig) error { unfreeze.Store(config); return nil })
		require.ErrorIs(t, c.deleteBucket(), object.BucketNotEmpty)
		require.Equal(t, pb.BucketState_BUCKET_STATE_ACTIVE, unfreeze.Load().State)
		for index := range 4 {
			outcome, err := c.putEmptyObject(makeTestKey(bucket, index))
			require.NoError(t, err)
			c.deleteObject(makeTestKey(bucket, index), outcome.Version.Id)
		}
		result := c.queryList(bucket, 2)
		require.Len(t, result.List.Entries, 2)
		for _, entry := range result.List.Entries {
			c.deleteObject(key, &pb.VersionID{Sequence: entry.Sequence})
		}

		var checkCount atomic.Int32
		c.setInterceptor(func(rangeKey keys.RangeKey, config *pb.BucketConfig) error {
			if config.State == pb.BucketState_BUCKET_STATE_DELETED {
				_, err := c.proposeObject(c.ctx, rangeKey, &pb.Command{
					Time: c.nodes[0].GetTime(), Operation: &pb.Command_ConfigureBucket{ConfigureBucket: unfreeze.Load()},
				})
				assert.ErrorIs(t, err, object.Conflict)
				_, err = c.putEmptyObject(append(rangeKey[:len(rangeKey):len(rangeKey)], 0))
				assert.ErrorIs(t, err, object.SlowDown)
				checkCount.Add(1)
			}
			return nil
		})
		require.NoError(t, c.deleteBucket())
		require.EqualValues(t, 4, checkCount.Load())
	})
}

func (c *testCluster) queryList(bucket *pb.Bucket, index int) *pb.QueryResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key, result := makeTestKey(bucket, index), &pb.QueryResult{}
	query, encodeErr := (&pb.Query{Operation: &pb.Query_List{List: &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Limit: 100}}}).MarshalVT()
	view, viewErr := c.openView(key)
	encoded, queryErr := objectstate.RunQuery(view, key, query)
	require.NoError(c, errors.Join(encodeErr, viewErr, queryErr, view.Iterator.Close(), result.UnmarshalVT(encoded)))
	return result
}

// A gateway may still have the ID of a bucket that was deleted and created again. Every range of
// the old ID must refuse it, since an empty listing would hide the new bucket's objects.
func TestOldBucketIDIsRefusedAfterRecreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		deleted := c.createBucket(4)
		require.NoError(t, c.deleteBucket())
		require.NotEqual(t, deleted.Id, c.createBucket(1).Id)
		for index := range 4 {
			require.ErrorIs(t, object.DecodeError(c.queryList(deleted, index).Error), object.NoSuchBucket)
			_, err := c.putEmptyObject(makeTestKey(deleted, index))
			require.ErrorIs(t, err, object.NoSuchBucket)
		}
	})
}
