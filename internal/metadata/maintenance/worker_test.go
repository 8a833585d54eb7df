package maintenance_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/maintenance"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

const (
	bucketID, storeID = 1, 1
	healthyVolumeID   = 1
	pausedVolumeID    = 2
	recoveryEpoch     = 1 << 32

	reclaimDelay = time.Minute
	commitFloor  = 10 * time.Minute
	lifecycleDay = 20 * time.Minute
)

// fixture is the store, the cluster and the volumes of a Worker, on the fake clock of synctest.
type fixture struct {
	*objectstatetest.Store
	t      *testing.T
	worker *maintenance.Worker
	start  time.Time

	isFollower, isVolumePaused, hasDeadMember, dropsProposals atomic.Bool
	proposalCount, backfillCount, deleteCallCount             atomic.Int64
	clusterVersion                                            atomic.Uint32
	isTimeUnreconciled, isSpaceLow                            atomic.Bool
	// reclaimDelayUs is the current setting.
	reclaimDelayUs atomic.Int64
	// deleted has the write ID of every deleted chunk.
	deleted sync.Map
	// unknownEffects has the range key of every lifecycle effect with an unknown outcome.
	unknownEffects sync.Map
	// droppedProposal is the last lifecycle step of the first range under dropsProposals.
	droppedProposal atomic.Pointer[objectstatetest.Request]
	// pullStatus is what the secondary has reported.
	pullStatus atomic.Pointer[pb.PullStatus]
}

func runWithWorker(t *testing.T, lifecycle *pb.Lifecycle, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Store: objectstatetest.NewStore(t), t: t, start: time.Now()}
		require.Nil(t, f.ConfigureBucket(bucketID, &pb.BucketConfig{Generation: 1, IsLockEnabled: true, Lifecycle: lifecycle}))
		f.SplitRange(makeKey("m"))
		f.reclaimDelayUs.Store(reclaimDelay.Microseconds())
		f.worker = maintenance.New(maintenance.Options{Store: f, Majority: f, Chunks: f, Cluster: f, Controller: f, Logger: slog.New(slog.DiscardHandler),
			Feeds: feedclient.Client{Query: f.Query},
			OnLifecycleEffect: func(effect *pb.LifecycleEffect, isUnknown bool) {
				if isUnknown {
					f.unknownEffects.Store(string(effect.RangeKey), effect)
				}
			}})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.worker.Run(ctx) })
		defer running.Wait()
		defer cancel()
		test(t, f)
	})
}

func makeKey(objectKey string) keys.RangeKey { return keys.MakeObjectKey(bucketID, objectKey) }

func (f *fixture) GetIdentity() *pb.StoreIdentity { return &pb.StoreIdentity{StoreId: storeID} }

func (f *fixture) ListReplicas() (reports []*pb.RangeReport) {
	for _, span := range f.ListSpans() {
		rangeID := binary.BigEndian.Uint64(append(make([]byte, 8), span.Start...)[len(span.Start):])
		location := &pb.RangeLocation{Range: &pb.RangeDescriptor{RangeId: rangeID, StartKey: span.Start, EndKey: span.End}}
		if !f.isFollower.Load() {
			location.LeaderStoreId = storeID
		}
		reports = append(reports, &pb.RangeReport{Location: location})
	}
	return reports
}

func (f *fixture) Propose(key keys.RangeKey, command []byte, done func([]byte, error)) {
	decoded := &pb.Command{}
	assert.NoError(f.t, decoded.UnmarshalVT(command))
	// The fixture writes commands of cluster version 2, whose usage a range counts once.
	if decoded.GetBackfillUsage() == nil {
		f.proposalCount.Add(1)
	} else {
		f.backfillCount.Add(1)
	}
	if f.dropsProposals.Load() {
		if decoded.GetApplyLifecycle() != nil && string(key) < string(makeKey("m")) {
			f.droppedProposal.Store(&objectstatetest.Request{Key: key, Command: command})
		}
		done(nil, &replica.RedirectError{})
		return
	}
	done(f.ApplyBatch(objectstatetest.Request{Key: key, Command: command})[0], nil)
}

func (f *fixture) Query(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	return f.RunQuery(key, query), nil
}

func (f *fixture) GetTime() *pb.CommandTime {
	return &pb.CommandTime{WallUs: time.Now().UnixMicro(), UptimeUs: time.Since(f.start).Microseconds()}
}

func (f *fixture) GetReconciledTime() *pb.CommandTime {
	if f.isTimeUnreconciled.Load() {
		return nil
	}
	return f.GetTime()
}

func (f *fixture) GetClusterVersion() clusterversion.Version {
	return max(clusterversion.MinServing, f.clusterVersion.Load())
}

func (f *fixture) GetSettings() *pb.Settings {
	return &pb.Settings{ReclaimDelayUs: f.reclaimDelayUs.Load(), CommitFloorUs: commitFloor.Microseconds(), LifecycleDayUs: lifecycleDay.Microseconds()}
}

func (f *fixture) DeleteChunks(ctx context.Context, volumeID uint64, chunks []*pb.ChunkID) error {
	if f.deleteCallCount.Add(1); volumeID == pausedVolumeID && f.isVolumePaused.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	for _, chunk := range chunks {
		f.deleted.Store(string(chunk.WriteId), true)
	}
	if f.hasDeadMember.Load() {
		return errors.New("one member is unreachable")
	}
	return nil
}

func (f *fixture) isDeleted(part *pb.Part) bool {
	_, found := f.deleted.Load(string(part.WriteId))
	return found
}

func (f *fixture) applyCommand(objectKey string, command *pb.Command) *pb.Outcome {
	outcome := f.ApplyCommand(makeKey(objectKey), command)
	require.Nil(f.t, outcome.Error)
	return outcome
}

func (f *fixture) putObject(objectKey string) *pb.Part {
	part := objectstatetest.NewPart(1, 1, f.GetTime().UptimeUs, healthyVolumeID)
	f.applyCommand(objectKey, objectstatetest.NewPut(f.GetTime(), part, nil))
	return part
}

func (f *fixture) startUpload(objectKey string, volumeID uint64) (uploadID []byte, part *pb.Part) {
	uploadID = f.applyCommand(objectKey, objectstatetest.NewCreateUpload(f.GetTime(), nil)).UploadId
	part = objectstatetest.NewPart(1, 1, f.GetTime().UptimeUs, volumeID)
	f.applyCommand(objectKey, objectstatetest.NewCommitPart(f.GetTime(), uploadID, part))
	return uploadID, part
}

func (f *fixture) abortUpload(objectKey string, volumeID uint64) *pb.Part {
	uploadID, part := f.startUpload(objectKey, volumeID)
	f.applyCommand(objectKey, objectstatetest.NewAbort(f.GetTime(), uploadID))
	return part
}

func (f *fixture) markRecovered(objectKey string) {
	operation := &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: recoveryEpoch}}
	f.applyCommand(objectKey, &pb.Command{RequiredVersion: clusterversion.Version3, Operation: operation})
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestReclaimerWaitsForGracePeriod(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		overwritten, current := f.putObject("a"), f.putObject("a")
		advanceTime(reclaimDelay / 2)
		aborted := f.abortUpload("z", healthyVolumeID)
		advanceTime(reclaimDelay/2 - time.Second)
		require.Zero(t, f.deleteCallCount.Load())
		require.Equal(t, uint64(2), f.worker.GetReclaimBacklog())
		advanceTime(reclaimDelay / 4)
		require.True(t, f.isDeleted(overwritten))
		require.False(t, f.isDeleted(aborted))
		advanceTime(reclaimDelay / 2)
		require.True(t, f.isDeleted(aborted))
		require.False(t, f.isDeleted(current))
		require.Zero(t, f.worker.GetReclaimBacklog())
		require.Equal(t, 1, f.CountRecords(keys.ColumnPart))
	})
}

func TestShorterReclaimDelayAppliesToWaitingGarbage(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		aborted := f.abortUpload("a", healthyVolumeID)
		advanceTime(reclaimDelay / 4)
		require.False(t, f.isDeleted(aborted))

		f.reclaimDelayUs.Store(time.Second.Microseconds())
		advanceTime(5 * time.Second)
		require.True(t, f.isDeleted(aborted))
	})
}

func TestPausedVolumeBlocksOnlyItsOwnGarbage(t *testing.T) {
	const uploadCount = 6000
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.isVolumePaused.Store(true)
		var parts []*pb.Part
		for index := range uploadCount {
			parts = append(parts, f.abortUpload(fmt.Sprintf("a%05d", index), uint64(healthyVolumeID+index%2)))
		}
		advanceTime(reclaimDelay + 20*time.Second)
		for _, part := range parts {
			require.Equal(t, part.VolumeIds[0] == healthyVolumeID, f.isDeleted(part))
		}
		require.Equal(t, uploadCount/2, f.CountRecords(keys.ColumnGarbage))
		require.Equal(t, uint64(uploadCount/2), f.worker.GetReclaimBacklog())

		f.isVolumePaused.Store(false)
		advanceTime(time.Minute)
		require.Zero(t, f.CountRecords(keys.ColumnGarbage))
		require.True(t, f.isDeleted(parts[1]))
		require.Less(t, f.deleteCallCount.Load(), int64(uploadCount/100), "deletions are not batched")
	})
}

func TestLiveMembersGetAllDeletionsBesideADeadOne(t *testing.T) {
	const uploadCount = 2000
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.hasDeadMember.Store(true)
		var parts []*pb.Part
		for index := range uploadCount {
			parts = append(parts, f.abortUpload(fmt.Sprintf("a%05d", index), healthyVolumeID))
		}
		advanceTime(reclaimDelay + time.Minute)
		for _, part := range parts {
			require.True(t, f.isDeleted(part))
		}
		require.Equal(t, uploadCount, f.CountRecords(keys.ColumnGarbage))
	})
}

func TestReclaimingResumesAfterLeadershipChangeAndSplit(t *testing.T) {
	runWithWorker(t, nil, func(t *testing.T, f *fixture) {
		f.isFollower.Store(true)
		f.abortUpload("a", healthyVolumeID)
		f.abortUpload("c", healthyVolumeID)
		advanceTime(2 * reclaimDelay)
		require.Zero(t, f.deleteCallCount.Load())

		f.dropsProposals.Store(true)
		f.isFollower.Store(false)
		advanceTime(5 * time.Second)
		require.Equal(t, 2, f.CountRecords(keys.ColumnGarbage))
		f.SplitRange(makeKey("b"))
		f.dropsProposals.Store(false)
		advanceTime(5 * time.Second)
		require.Zero(t, f.CountRecords(keys.ColumnGarbage))
	})
}

func TestLifecycleStepDuringAChangeOfLeaderIsReported(t *testing.T) {
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}}
	runWithWorker(t, lifecycle, func(t *testing.T, f *fixture) {
		f.putObject("a")
		f.dropsProposals.Store(true)
		advanceTime(2 * lifecycleDay)
		_, isReported := f.unknownEffects.Load(string(makeKey("a")))
		require.True(t, isReported)
	})
}

func (f *fixture) GetSpaceLevel(keys.RangeKey) replica.SpaceLevel {
	if f.isSpaceLow.Load() {
		return replica.SpaceLow
	}
	return replica.SpaceCritical
}

func TestLifecycleWaitsForSpace(t *testing.T) {
	runWithWorker(t, &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}}, func(t *testing.T, f *fixture) {
		f.putObject("a")
		f.isSpaceLow.Store(true)
		advanceTime(2 * lifecycleDay)
		require.Equal(t, 1, f.CountRecords(keys.ColumnVersion))
		f.isSpaceLow.Store(false)
		advanceTime(lifecycleDay)
		require.Zero(t, f.CountRecords(keys.ColumnVersion))
	})
}

func TestLifecycleStepExecutesOnlyItsReportedActions(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.MinServing, clusterversion.Latest} {
		runWithWorker(t, &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}}, func(t *testing.T, f *fixture) {
			f.clusterVersion.Store(version)
			f.putObject("a")
			f.dropsProposals.Store(true)
			advanceTime(2 * lifecycleDay)
			proposal := *f.droppedProposal.Load()
			// Key b becomes due after the scan: the write of key c advances the range's time.
			f.putObject("b")
			advanceTime(2 * lifecycleDay)
			f.putObject("c")
			f.ApplyBatch(proposal)
			require.Equal(t, 2, f.CountRecords(keys.ColumnVersion), "cluster version %d", version)
		})
	}
}

func TestExpirationKeepsAFutureDate(t *testing.T) {
	runWithWorker(t, &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}}, func(t *testing.T, f *fixture) {
		f.clusterVersion.Store(clusterversion.Latest)
		putAt := func(now *pb.CommandTime) (lastModified int64) {
			command := objectstatetest.NewPut(now, objectstatetest.NewPart(1, 1, now.UptimeUs, healthyVolumeID), nil)
			command.RequiredVersion = clusterversion.Latest
			return f.applyCommand("a", command).Version.LastModifiedUs
		}
		ahead := f.GetTime()
		ahead.WallUs += (24 * time.Hour).Microseconds()
		futureDate := putAt(ahead)
		advanceTime(2 * lifecycleDay)
		require.Zero(t, f.CountRecords(keys.ColumnVersion))
		require.Equal(t, futureDate, putAt(f.GetTime()))
		query := &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}
		require.Equal(t, pb.DateUniqueness_DATE_UNIQUENESS_SHARED, f.RunQuery(makeKey("a"), query).DateUniqueness)
	})
}

func TestLifecycleAndExpiryLeaveIdleRangesAlone(t *testing.T) {
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, AbortUploadDays: 1}, {IsEnabled: true, Prefix: new("a"), ExpirationDays: 2}}}
	runWithWorker(t, lifecycle, func(t *testing.T, f *fixture) {
		_, abandoned := f.startUpload("z", healthyVolumeID)
		expired, kept := f.putObject("a"), f.putObject("b")
		advanceTime(lifecycleDay - time.Second)
		require.Zero(t, f.proposalCount.Load())
		advanceTime(lifecycleDay / 2)
		require.True(t, f.isDeleted(abandoned))
		require.False(t, f.isDeleted(expired))
		advanceTime(lifecycleDay)
		require.True(t, f.isDeleted(expired))
		require.False(t, f.isDeleted(kept))

		// The overwritten write leaves a fence until the floor passes it.
		f.putObject("b")
		f.putObject("b")
		advanceTime(commitFloor - time.Second)
		require.Positive(t, f.CountRecords(keys.ColumnToken))
		advanceTime(commitFloor)
		require.Zero(t, f.CountRecords(keys.ColumnToken))

		proposalCount, backfillCount := f.proposalCount.Load(), f.backfillCount.Load()
		advanceTime(2 * lifecycleDay)
		require.Equal(t, proposalCount, f.proposalCount.Load())
		require.Equal(t, backfillCount, f.backfillCount.Load())
	})
}

func TestMaintenanceWaitsForTheReconciledTime(t *testing.T) {
	runWithWorker(t, &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpirationDays: 1}}}, func(t *testing.T, f *fixture) {
		overwritten, expired := f.putObject("a"), f.putObject("a")
		f.markRecovered("z")
		f.isTimeUnreconciled.Store(true)
		advanceTime(2 * lifecycleDay)
		require.Zero(t, f.proposalCount.Load())
		require.EqualValues(t, 1, f.worker.GetRecoveredRanges().GetUnreconciledCount())

		f.isTimeUnreconciled.Store(false)
		advanceTime(2 * time.Second)
		require.Zero(t, f.CountRecords(keys.ColumnVersion))
		require.True(t, f.isDeleted(overwritten))
		advanceTime(2 * commitFloor)
		require.True(t, f.isDeleted(expired))
		require.Zero(t, f.CountRecords(keys.ColumnToken))
	})
}
