package controller

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *testCluster) queryObject(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if c.failsObjectQueries.Load() {
		return nil, object.ServiceUnavailable
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view, viewErr := c.openView(key)
	encoded, encodeErr := query.MarshalVT()
	answer, queryErr := objectstate.RunQuery(view, key, encoded)
	result := &pb.QueryResult{}
	return result, errors.Join(viewErr, encodeErr, queryErr, view.Iterator.Close(), result.UnmarshalVT(answer), object.DecodeError(result.Error))
}

// proposeRejection returns the outcome of the token tokenIndex, which becomes rejection unless it has one.
func (c *testCluster) proposeRejection(key keys.RangeKey, tokenIndex int, rejection error) error {
	now, id := c.nodes[0].GetTime(), md5.Sum(fmt.Append(nil, tokenIndex))
	_, err := c.proposeObject(c.ctx, key, &pb.Command{
		Time: now, Token: &pb.RequestToken{Id: id[:], WindowUs: time.Hour.Microseconds(), StartedUptimeUs: now.UptimeUs},
		Operation: &pb.Command_RejectRequest{RejectRequest: object.EncodeError(rejection)},
	})
	return err
}

// Each key has more tokens than one page. The new bucket splits at another key than its predecessor,
// and the controller fails over during the copy.
func TestRecreatedBucketInheritsEveryTokenAcrossSplitsAndFailover(t *testing.T) {
	const keyCount, tokenCount = 4, 2100
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		predecessor := c.createBucket(2)
		for index := range keyCount * tokenCount {
			require.ErrorIs(t, c.proposeRejection(makeTestKey(predecessor, index%keyCount), index, object.NoSuchKey), object.NoSuchKey)
		}
		require.NoError(t, c.deleteBucket())

		var once sync.Once
		interceptor := func(key keys.RangeKey, command *pb.Command) (err error) {
			if command.GetInheritTokens() != nil {
				once.Do(func() {
					bucketID, _, _ := key.ParseObjectKey()
					c.splitRange(makeTestKey(&pb.Bucket{Id: bucketID}, 3))
					c.setLeader(1)
					err = object.ServiceUnavailable
				})
			}
			return err
		}
		c.interceptObject.Store(&interceptor)
		bucket := c.createBucket(1)
		c.waitForInheritance()
		for index := range keyCount * tokenCount {
			require.ErrorIs(t, c.proposeRejection(makeTestKey(bucket, index%keyCount), index, object.InvalidRequest), object.NoSuchKey, "token %d", index)
		}
		require.ErrorIs(t, c.proposeRejection(makeTestKey(bucket, 0), -1, object.InvalidRequest), object.InvalidRequest)
	})
}

// The rejection of a copy quotes its source key, so that 2,048 outcomes can exceed the size of a command.
func TestLargeOutcomesAreInheritedWithinTheCommandSizeLimit(t *testing.T) {
	const tokenCount = 2100
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		objectKey := strings.Repeat("\x01", 1024)
		predecessor := c.createBucket(1)
		for index := range tokenCount {
			rejection := object.NewError(object.PreconditionFailed, "source key %q is not modified", objectKey)
			require.ErrorIs(t, c.proposeRejection(keys.MakeObjectKey(predecessor.Id, objectKey), index, rejection), object.PreconditionFailed)
		}
		require.NoError(t, c.deleteBucket())

		bucket := c.createBucket(1)
		c.waitForInheritance()
		for index := range tokenCount {
			require.ErrorIs(t, c.proposeRejection(keys.MakeObjectKey(bucket.Id, objectKey), index, object.InvalidRequest), object.PreconditionFailed)
		}
	})
}

func TestRecreatedBucketSharesNoSecondWithItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createBucket(1)
		getSecond := func() int64 {
			now := c.nodes[0].GetTime()
			return time.UnixMicro(now.WallUs + now.ElapsedUs).Unix()
		}
		for range 3 {
			lastSecond := getSecond()
			require.NoError(t, c.deleteBucket())
			_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}})
			require.NoError(t, err)
			require.Greater(t, getSecond(), lastSecond)
		}
	})
}

func TestRecreatedBucketRepeatsNoVersionID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		// Uploads and versions share the sequence of their range. These commands leave no token to inherit.
		allocateSequence := func(key keys.RangeKey) uint64 {
			outcome, err := c.proposeObject(c.ctx, key, &pb.Command{Time: c.nodes[0].GetTime(), Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{}}})
			require.NoError(t, err)
			abort := &pb.Command_AbortUpload{AbortUpload: &pb.AbortUpload{UploadId: outcome.UploadId}}
			_, err = c.proposeObject(c.ctx, key, &pb.Command{Time: c.nodes[0].GetTime(), Operation: abort})
			require.NoError(t, err)
			return binary.BigEndian.Uint64(outcome.UploadId)
		}
		// No other bucket can have a key in the middle one of three ranges.
		predecessor := c.createBucket(3)
		allocateSequence(makeTestKey(predecessor, 1))
		lastSequence := allocateSequence(makeTestKey(predecessor, 1))
		require.NoError(t, c.deleteBucket())
		require.Greater(t, allocateSequence(makeTestKey(c.createBucket(1), 1)), lastSequence)
	})
}

func TestBucketWhoseCreationWasLostRepeatsNoVersionID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		allocateSequence := func(key keys.RangeKey) uint64 {
			outcome, err := c.proposeObject(c.ctx, key, &pb.Command{Time: c.nodes[0].GetTime(), Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{}}})
			require.NoError(t, err)
			return binary.BigEndian.Uint64(outcome.UploadId)
		}
		archived := c.archiveRange(keys.MakeSystemKey())
		// No other bucket can have a key in the middle one of three ranges.
		lastSequence := allocateSequence(makeTestKey(c.createBucket(3), 1))
		c.recoverRanges(archived)
		c.waitForReconciliation()
		require.Greater(t, allocateSequence(makeTestKey(c.createBucket(1), 1)), lastSequence)
	})
}

// Each delay stands for hundreds of pages. The last of the successors has the most predecessors that a bucket can have.
func TestInheritingManyTokensDelaysNoBucketChange(t *testing.T) {
	const tokenCount, successorCount, pageDuration = 2100, 4, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		for index := range tokenCount {
			require.ErrorIs(t, c.proposeRejection(makeTestKey(bucket, 0), index, object.NoSuchKey), object.NoSuchKey)
		}
		c.interceptObject.Store(new(func(_ keys.RangeKey, command *pb.Command) error {
			if command.GetInheritTokens() != nil {
				return clock.WaitForDuration(c.ctx, pageDuration)
			}
			return nil
		}))
		startedAt := time.Now()
		var predecessorIDs []uint64
		for range successorCount {
			require.NoError(t, c.deleteBucket())
			predecessorIDs = slices.Insert(predecessorIDs, 0, bucket.Id)
			bucket = c.createBucket(1)
			require.Equal(t, predecessorIDs, bucket.PredecessorIds)
		}
		_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_ENABLED}})
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), pageDuration)

		time.Sleep(pageDuration)
		require.NoError(t, c.deleteBucket())
		c.interceptObject.Store(nil)
		successor := c.createBucket(1)
		require.Equal(t, []uint64{bucket.Id}, successor.PredecessorIds, "the deletion has waited for the copy")
		c.waitForInheritance()
		for index := range tokenCount {
			require.ErrorIs(t, c.proposeRejection(makeTestKey(successor, 0), index, object.InvalidRequest), object.NoSuchKey, "token %d", index)
		}
	})
}

// waitForInheritance uses a change without an effect to read the bucket.
func (c *testCluster) waitForInheritance() {
	require.Eventually(c, func() bool {
		bucket, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetTenant{}})
		return err == nil && len(bucket.PredecessorIds) == 0
	}, time.Minute, 100*time.Millisecond)
}

// A range that gets its first sequence below version 3 refuses every rollback to before a minute later.
func TestRecreatedBucketIsPreparedWithTheClusterVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		require.ErrorIs(t, c.proposeRejection(makeTestKey(c.createBucket(1), 0), 0, object.NoSuchKey), object.NoSuchKey)
		require.NoError(t, c.deleteBucket())
		var mutex sync.Mutex
		var versions []clusterversion.Version
		c.interceptObject.Store(new(func(_ keys.RangeKey, command *pb.Command) error {
			if command.GetInheritTokens() != nil || command.GetConfigureBucket() != nil {
				mutex.Lock()
				defer mutex.Unlock()
				versions = append(versions, command.RequiredVersion)
			}
			return c.ctx.Err()
		}))
		c.createBucket(1)
		c.waitForInheritance()
		mutex.Lock()
		defer mutex.Unlock()
		require.Equal(t, []clusterversion.Version{0, 0}, versions, "the commands name no version of their own")
	})
}

func TestRecreatedBucketSharesNoSecondThatAStopMayRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createBucket(1)
		time.Sleep(time.Minute)
		c.setLeader(-1)
		for _, node := range c.nodes {
			node.stop()
		}
		time.Sleep(2 * leadershipPollInterval)
		for _, node := range c.nodes {
			node.report.BootId++
			node.startMember(nil)
		}
		c.setLeader(0)
		require.NoError(t, c.nodes[0].WaitUntilReady(c.ctx))
		isRetired := func() bool {
			now, _ := c.nodes[0].GetWall()
			return clustertime.MayHaveIssued(c.nodes[0].GetTimeSample().Dates.Retired, now, clustertime.AnyUptime)
		}
		require.True(t, isRetired())
		require.NoError(t, c.deleteBucket())
		time.Sleep(10 * time.Millisecond)
		require.False(t, isRetired())
	})
}

// The recovery loses only the copy. The token is older than the archive of every range.
func TestInheritedTokenSurvivesARecoveryBeforeItsCopyIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		require.ErrorIs(t, c.proposeRejection(makeTestKey(c.createBucket(1), 0), 0, object.NoSuchKey), object.NoSuchKey)
		require.NoError(t, c.deleteBucket())
		mayCopy := make(chan struct{})
		c.interceptObject.Store(new(func(_ keys.RangeKey, command *pb.Command) error {
			if command.GetInheritTokens() != nil {
				<-mayCopy
			}
			return c.ctx.Err()
		}))
		key := makeTestKey(c.createBucket(1), 0)
		archived := c.archiveRange(key)
		c.isArchiveStalled.Store(true)
		close(mayCopy)
		time.Sleep(10 * time.Second)

		c.recoverRanges(archived)
		c.isArchiveStalled.Store(false)
		c.waitForReconciliation()
		c.waitForInheritance()
		require.ErrorIs(t, c.proposeRejection(key, 0, object.InvalidRequest), object.NoSuchKey)
	})
}
