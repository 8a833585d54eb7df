package controller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/recovery"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const testEpoch = 1 << 32

// archivedRange is the state of a range at one instant.
type archivedRange struct {
	span    keys.Span
	state   []byte
	records map[string][]byte
}

// readRecords requires the mutex.
func (c *testCluster) readRecords(span keys.Span) map[string][]byte {
	iterator, err := c.db.NewIter(nil)
	require.NoError(c, err)
	records := map[string][]byte{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key, _, err := keys.ParseRecordKey(nil, iterator.Key())
		if require.NoError(c, err); span.Contains(key) {
			records[string(iterator.Key())] = bytes.Clone(iterator.Value())
		}
	}
	require.NoError(c, iterator.Close())
	return records
}

func (c *testCluster) archiveRange(key keys.RangeKey) archivedRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	archived := c.ranges[c.findRange(key)]
	return archivedRange{span: archived.getSpan(), state: archived.machine.EncodeState(), records: c.readRecords(archived.getSpan())}
}

// recoverRanges sets ranges back, and marks them. If the system range is among them, no controller runs for 5 s.
func (c *testCluster) recoverRanges(archive ...archivedRange) {
	if slices.ContainsFunc(archive, func(archived archivedRange) bool { return archived.span.Contains(keys.MakeSystemKey()) }) {
		c.setLeader(-1)
		time.Sleep(5 * time.Second)
		defer c.setLeader(1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, archived := range archive {
		for key := range c.readRecords(archived.span) {
			require.NoError(c, c.db.Delete([]byte(key), pebble.NoSync))
		}
		for key, value := range archived.records {
			require.NoError(c, c.db.Set([]byte(key), value, pebble.NoSync))
		}
		index, mark := c.findRange(archived.span.Start), &pb.MarkRecovered{Epoch: testEpoch}
		c.ranges[index] = c.makeRange(c.ranges[index].descriptor.CloneVT(), archived.state)
		var command clusterversion.Command = &pb.SystemCommand{
			RequiredVersion: clusterversion.Version3, Operation: &pb.SystemCommand_MarkRecovered{MarkRecovered: mark},
		}
		if archived.span.Start.GetSpace() == keys.SpaceObject {
			command = &pb.Command{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_MarkRecovered{MarkRecovered: mark}}
		}
		encoded, encodeErr := clusterversion.EncodeCommand(command, clusterversion.MinServing)
		_, applyErr := c.applyCommand(archived.span.Start, encoded)
		require.NoError(c, errors.Join(encodeErr, applyErr))
	}
}

func (c *testCluster) waitForReconciliation() *pb.Reconciliation {
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	for {
		response, err := c.sendControlRequest(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Reconcile{Reconcile: &pb.Empty{}}})
		require.NoError(c, err)
		if time.Sleep(time.Second); response.Reconciliation.PendingCause == "" {
			return response.Reconciliation
		}
	}
}

func (c *testCluster) listBuckets() []*pb.Bucket {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: &pb.ListBuckets{}}}
	result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), query)
	require.NoError(c, err)
	return result.Buckets
}

func (c *testCluster) setDefaultRetention(dayCount uint32) error {
	retention := &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: dayCount}
	change := &pb.BucketChange_SetObjectLock{SetObjectLock: &pb.SetObjectLock{DefaultRetention: retention}}
	_, err := c.changeBucket(&pb.BucketChange{Change: change})
	return err
}

func (c *testCluster) setExpiration(dayCount uint32) error {
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpirationDays: dayCount}}}
	_, err := c.changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}})
	return err
}

func (c *testCluster) getVersion(key keys.RangeKey) (*pb.Version, error) {
	result, err := c.queryObject(c.ctx, key, &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
	return result.Version, err
}

func (c *testCluster) getCopy(key keys.RangeKey) *pb.BucketConfig {
	query := &pb.Query{Operation: &pb.Query_InspectRange{InspectRange: &pb.InspectRange{IncludesLifecycle: true}}}
	result, err := c.queryObject(c.ctx, key, query)
	require.NoError(c, err)
	return result.Inspection.Copies[0].Config
}

func TestDefaultRetentionThatAnyRangeKeptAppliesEverywhere(t *testing.T) {
	for _, losesSystemRange := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			bucket := c.createBucket(2)
			archive := []archivedRange{c.archiveRange(makeTestKey(bucket, 1))}
			if losesSystemRange {
				archive = append(archive, c.archiveRange(keys.MakeSystemKey()))
			}
			require.NoError(t, errors.Join(c.enableVersioning(), c.setDefaultRetention(7), c.setExpiration(9)))
			c.recoverRanges(archive...)
			_, err := c.putEmptyObject(makeTestKey(bucket, 1))
			require.ErrorIs(t, err, object.SlowDown)

			require.Equal(t, losesSystemRange, len(c.waitForReconciliation().Findings) == 1)
			for index := range 2 {
				_, putErr := c.putEmptyObject(makeTestKey(bucket, index))
				version, getErr := c.getVersion(makeTestKey(bucket, index))
				require.NoError(t, errors.Join(putErr, getErr))
				require.Equal(t, pb.RetentionMode_RETENTION_MODE_COMPLIANCE, version.Attributes.GetRetention().GetMode())
				require.EqualValues(t, 9, c.getCopy(makeTestKey(bucket, index)).Lifecycle.Rules[0].ExpirationDays)
			}
		})
	}
}

func TestDelayedConfigurationOfALostControllerIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		c.recoverRanges(c.archiveRange(keys.MakeSystemKey()))
		require.Empty(t, c.waitForReconciliation().Findings)
		delayed := &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: bucket.Config.Generation + 100}}
		_, err := c.proposeObject(c.ctx, makeTestKey(bucket, 0), &pb.Command{Operation: delayed})
		require.ErrorIs(t, err, object.Conflict)
	})
}

func TestBucketWhoseRecordIsLostGetsANameUnlessItIsEmpty(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			system := c.archiveRange(keys.MakeSystemKey())
			bucket := c.createBucket(2)
			if !isEmpty {
				_, err := c.putEmptyObject(makeTestKey(bucket, 1))
				require.NoError(t, err)
			}
			c.recoverRanges(system)
			findings := c.waitForReconciliation().Findings
			if _, err := c.getVersion(makeTestKey(bucket, 1)); isEmpty {
				require.ErrorIs(t, err, object.NoSuchBucket)
				require.Empty(t, findings)
				require.Empty(t, c.listBuckets())
			} else {
				require.NoError(t, err)
				require.Equal(t, systemstate.GetRecoveredName(bucket.Id), c.listBuckets()[0].Name)
				require.Contains(t, findings[0].Description, c.listBuckets()[0].Name)
			}
		})
	}
}

// Each range is archived at its own instant, also in the middle of a change.
func TestAnyCombinationOfRangeStatesIsReconciled(t *testing.T) {
	const rangeCount = 3
	for seed := range uint64(64) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random := newTestCluster(t), rand.New(rand.NewPCG(seed, 0))
				bucket, rangeKeys := c.createBucket(rangeCount), []keys.RangeKey{keys.MakeSystemKey()}
				for index := range rangeCount {
					rangeKeys = append(rangeKeys, makeTestKey(bucket, index))
				}
				archive := c.runArchivedHistory(random, rangeKeys)
				c.recoverRanges(archive...)
				storedKeys := slices.DeleteFunc(slices.Clone(rangeKeys[1:]), func(key keys.RangeKey) bool {
					_, err := c.getVersion(key)
					return err != nil
				})
				c.waitForReconciliation()

				buckets := c.listBuckets()
				if len(buckets) == 0 {
					require.Empty(t, storedKeys)
					for _, key := range rangeKeys[1:] {
						require.Equal(t, pb.BucketState_BUCKET_STATE_DELETED, c.getCopy(key).State)
					}
					return
				}
				if buckets[0].Name == bucket.Name {
					require.NoError(t, c.setExpiration(1000))
				}
				for _, key := range rangeKeys[1:] {
					require.Equal(t, c.listBuckets()[0].Config.Generation, c.getCopy(key).Generation)
					require.True(t, c.getCopy(key).EqualVT(c.getCopy(rangeKeys[1])))
					_, err := c.getVersion(key)
					require.Equal(t, slices.ContainsFunc(storedKeys, func(stored keys.RangeKey) bool { return bytes.Equal(stored, key) }), err == nil)
					_, err = c.putEmptyObject(key)
					require.NoError(t, err)
				}
			})
		})
	}
}

// runArchivedHistory changes, fills, empties and deletes the bucket, and returns earlier states of some of the ranges of rangeKeys.
func (c *testCluster) runArchivedHistory(random *rand.Rand, rangeKeys []keys.RangeKey) (archive []archivedRange) {
	states := make([][]archivedRange, len(rangeKeys))
	archiveAll := func() {
		for index, key := range rangeKeys {
			states[index] = append(states[index], c.archiveRange(key))
		}
	}
	c.setInterceptor(func(key keys.RangeKey, _ *pb.BucketConfig) error {
		if bytes.Equal(key, rangeKeys[len(rangeKeys)-1]) {
			time.Sleep(time.Millisecond)
			archiveAll()
		}
		return nil
	})
	for step := range uint32(4) {
		key := rangeKeys[1+random.IntN(len(rangeKeys)-1)]
		_, err := c.putEmptyObject(key)
		require.NoError(c, err)
		if random.IntN(2) == 0 {
			require.NoError(c, c.setExpiration(1+step))
		} else {
			require.ErrorIs(c, c.deleteBucket(), object.BucketNotEmpty)
		}
		c.deleteObject(key, nil)
		archiveAll()
	}
	if random.IntN(3) > 0 {
		require.NoError(c, c.deleteBucket())
	}
	c.interceptObject.Store(nil)
	for _, candidates := range states {
		if random.IntN(3) > 0 {
			archive = append(archive, candidates[max(random.IntN(len(candidates)), random.IntN(len(candidates)))])
		}
	}
	return archive
}

func TestGatewayReceivesNoUptimeBehindARangeOrANode(t *testing.T) {
	for _, keepsNodesRunning := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			bucket, system, startedAt := c.createBucket(1), c.archiveRange(keys.MakeSystemKey()), time.Now()
			time.Sleep(time.Minute)
			lost := c.nodes[0].GetTime()
			if !keepsNodesRunning {
				_, err := c.putEmptyObject(makeTestKey(bucket, 0))
				require.NoError(t, err)
				c.setLeader(-1)
				time.Sleep(time.Second)
				for _, node := range c.nodes {
					node.stop()
					synctest.Wait()
					node.report.BootId++
					node.startMember(nil)
				}
			}
			c.recoverRanges(system)
			gateway := c.startGateway("gateway", "")
			require.NoError(t, gateway.WaitUntilReady(c.ctx))
			first := gateway.GetTime()
			require.GreaterOrEqual(t, first.UptimeUs, lost.UptimeUs)
			require.GreaterOrEqual(t, first.WallUs, lost.WallUs)
			require.LessOrEqual(t, first.UptimeUs-lost.UptimeUs, (time.Since(startedAt) - time.Minute).Microseconds())
			require.LessOrEqual(t, first.WallUs-first.UnverifiedOffsetUs, time.Now().UnixMicro())
		})
	}
}

// recoverBesideSilentRange rebuilds the system range 10 minutes behind an object range without a leader, after a restart of all nodes.
// It reports whether a gateway then gets an uptime behind that range's.
func (c *testCluster) recoverBesideSilentRange() (isBehind bool) {
	bucket, system := c.createBucket(1), c.archiveRange(keys.MakeSystemKey())
	time.Sleep(10 * time.Minute)
	lost := c.nodes[0].GetTime()
	_, err := c.putEmptyObject(makeTestKey(bucket, 0))
	require.NoError(c.T, err)
	c.setLeader(-1)
	time.Sleep(time.Second)
	for _, node := range c.nodes {
		node.stop()
		synctest.Wait()
		node.report.BootId++
		node.startMember(nil)
	}
	c.failsObjectQueries.Store(true)
	c.recoverRanges(system)
	gateway := c.startGateway("gateway", "")
	require.NoError(c.T, gateway.WaitUntilReady(c.ctx))
	return gateway.GetTime().UptimeUs < lost.UptimeUs
}

func TestGatewayReceivesNoUptimeBehindARangeThatDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.False(t, newTestCluster(t).recoverBesideSilentRange()) })
}

// The replicas of the object range have answered only the survey of `recover`, whose result is in the rebuilt system range.
func TestGatewayReceivesNoUptimeBehindARangeWithoutAnAnsweringReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for _, node := range c.nodes {
			node.controller.surveyStore = func(ctx context.Context, address string) (*pb.StoreInventory, error) {
				survey, err := c.surveyStore(ctx, address)
				loss := rebuild.MakeLoss(&pb.RangePlan{NewestSample: rebuild.FindNewestSample([]*pb.StoreInventory{survey})}, testEpoch)
				system := &pb.SurvivingReplica{Range: &pb.RangeDescriptor{StartKey: keys.SpaceSystem.GetSpan().Start}, History: &pb.History{Loss: loss}}
				return &pb.StoreInventory{Replicas: []*pb.SurvivingReplica{system}}, err
			}
		}
		require.False(t, c.recoverBesideSilentRange())
	})
}

// Without a skip, the next change would give the recovered keys the version that the gateway has for the lost ones.
func TestRunningGatewayFollowsTheRecoveredAccessKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		createKey := func() string {
			change := &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey("agent")}}
			request := &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: change}}
			return c.requireControlResponse(request).AccessKeys[0].Id
		}
		gateway, system := c.startGateway("gateway", ""), c.archiveRange(keys.MakeSystemKey())
		lostID := createKey()
		_, err := gateway.getAccessKey(c.ctx, lostID)
		require.NoError(t, err)
		gateway.isCutOff.Store(true)
		c.recoverRanges(system)
		c.waitForReconciliation()
		newID := createKey()
		gateway.isCutOff.Store(false)
		time.Sleep(3 * time.Second)
		_, err = gateway.getAccessKey(c.ctx, lostID)
		require.ErrorIs(t, err, object.NotFound)
		_, err = gateway.getAccessKey(c.ctx, newID)
		require.NoError(t, err)
	})
}

func TestResumeDeletionsEndsEveryHoldAndIsAudited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket, system := c.createBucket(1), c.archiveRange(keys.MakeSystemKey())
		require.NoError(t, c.enableVersioning())
		key := makeTestKey(bucket, 1)
		outcome, err := c.putEmptyObject(key)
		require.NoError(t, err)
		c.recoverRanges(system, c.archiveRange(key))
		result := c.waitForReconciliation()
		require.EqualValues(t, 1, result.HeldRangeCount)
		require.Len(t, result.Findings, 1)

		c.splitRange(key)
		response := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ResumeDeletions{ResumeDeletions: &pb.Empty{}}})
		require.EqualValues(t, 2, response.Reconciliation.HeldRangeCount)
		c.deleteObject(key, outcome.Version.Id)
		require.Zero(t, c.waitForReconciliation().SizeVT())
		c.stopAll()
		require.Contains(t, c.log.String(), "deletions resumed")
	})
}

// The left side of a split keeps the bucket's total. Here it is recovered without the object that the right side has inherited.
func TestUsageIsRecountedAcrossASplitInTheLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket := c.createBucket(1)
		backfillUsage := func(index int) {
			command := &pb.Command{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_BackfillUsage{BackfillUsage: &pb.Empty{}}}
			_, err := c.proposeObject(c.ctx, makeTestKey(bucket, index), command)
			require.NoError(t, err)
		}
		backfillUsage(0)
		left := c.archiveRange(makeTestKey(bucket, 0))
		for index := range 3 {
			_, err := c.putEmptyObject(makeTestKey(bucket, index))
			require.NoError(t, err)
		}
		c.splitRange(makeTestKey(bucket, 1))
		c.splitRange(makeTestKey(bucket, 2))
		_, err := c.putEmptyObject(makeTestKey(bucket, 3))
		require.NoError(t, err)
		left.span.End = makeTestKey(bucket, 1)
		c.recoverRanges(left)
		c.waitForReconciliation()
		for index := range 3 {
			backfillUsage(index)
		}
		sums, err := metadataclient.SumUsage(c.ctx, c.queryObject, []keys.Span{keys.GetBucketSpan(bucket.Id)})
		require.NoError(t, err)
		require.Empty(t, sums.IncompleteSpans)
		require.EqualValues(t, 3, sums.Buckets[bucket.Id].GetObjectCount())
	})
}

func TestPendingDeletionEndsWhenARecoveredRangeHasVersionsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		key := makeTestKey(c.createBucket(2), 1)
		_, err := c.putEmptyObject(key)
		require.NoError(t, err)
		archived := c.archiveRange(key)
		c.deleteObject(key, nil)
		c.setInterceptor(func(target keys.RangeKey, config *pb.BucketConfig) error {
			if bytes.Equal(target, key) && config.State == pb.BucketState_BUCKET_STATE_DELETED {
				c.interceptObject.Store(nil)
				c.recoverRanges(archived)
			}
			return nil
		})
		c.tasks.Go(func() { _ = c.deleteBucket() })
		time.Sleep(time.Second)
		require.Len(t, c.waitForReconciliation().Findings, 1)
		require.Len(t, c.listBuckets(), 1)
	})
}

func TestGatewayWaitsOnlyALimitedTimeForTheUptimeOfARange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.failsObjectQueries.Store(true)
		c.recoverRanges(c.archiveRange(keys.MakeSystemKey()))
		gateway := c.startGateway("gateway", "")
		time.Sleep(recovery.UptimeInspectionTimeout - time.Second)
		require.Nil(t, gateway.GetTime())
		require.True(t, c.nodes[0].IsReady(), "a restarted range needs the time to resume")
		time.Sleep(10 * time.Second)
		require.True(t, gateway.IsReady())
		require.False(t, c.getStatus().IsHealthy)
		require.ErrorIs(t, c.deleteBucket(), object.SlowDown)

		c.failsObjectQueries.Store(false)
		time.Sleep(3 * time.Second)
		require.True(t, c.getStatus().IsHealthy, "reconciliation needs no request")
	})
}

// The objects of the other ranges may be in volumes whose records are lost.
func TestRecoveredVolumeRangeRestartsThePlannerWhileAnotherRangeIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		previous := c.nodes[0].controller.current.Load()
		c.failsObjectQueries.Store(true)
		c.recoverRanges(c.archiveRange(keys.MakeVolumeKey(1)))
		response := c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_Reconcile{Reconcile: &pb.Empty{}}})
		require.NotEmpty(t, response.Reconciliation.PendingCause)
		time.Sleep(3 * time.Second)
		current := c.nodes[0].controller.current.Load()
		require.NotEqual(t, previous.term.GetID(), current.term.GetID())
		require.EqualValues(t, testEpoch, current.term.GetState().Recovery.VolumeEpoch)
	})
}
