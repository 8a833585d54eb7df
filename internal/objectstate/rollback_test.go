package objectstate_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// getOrigin identifies the content of v, and is nil for a delete marker or no version.
func (v *modelVersion) getOrigin() *modelVersion {
	if v == nil || v.isMarker {
		return nil
	}
	return cmp.Or(v.origin, v)
}

func (s *simulation) recordRemovals() {
	for _, bucket := range s.buckets {
		for _, k := range bucket.keys {
			for _, v := range k.history {
				if v.removedAt == 0 && !slices.Contains(k.versions, v) {
					v.removedAt = s.getWall()
				}
			}
		}
	}
}

// rollBackKey returns whether the version that was current at time is gone.
func (b *modelBucket) rollBackKey(k *modelKey, time, now int64) (isLost bool) {
	var target *modelVersion
	for _, v := range k.history {
		if v.createdAt <= time && (v.removedAt == 0 || v.removedAt > time) {
			target = v
		}
	}
	switch {
	case target.getOrigin() == k.findVersion(nil).getOrigin():
	case target.getOrigin() == nil:
		b.addVersion(k, &modelVersion{isMarker: true}, nil, now)
	case target.removedAt != 0:
		return true
	default:
		b.addVersion(k, &modelVersion{
			etag: target.etag, parts: target.parts, uploadID: target.uploadID, origin: target.getOrigin(),
			attributes: &pb.ObjectAttributes{Tags: target.attributes.Tags},
		}, nil, now)
	}
	return false
}

// planRollback joins the plans of all pages, and returns the command of each page that needs one.
func planRollback(t testing.TB, store *objectstatetest.Store, bucketID uint64, time int64, now *pb.CommandTime) (
	joined *pb.RollbackPlan, commands []objectstatetest.Request, failure *pb.Error,
) {
	span, joined := keys.GetBucketSpan(bucketID), &pb.RollbackPlan{}
	for key := span.Start; span.Contains(key); {
		request := &pb.PlanRollback{EndKey: span.End, TimeUs: time}
		result := store.RunQuery(key, &pb.Query{Operation: &pb.Query_PlanRollback{PlanRollback: request}})
		if result.Error != nil {
			return nil, nil, result.Error
		}
		plan := result.RollbackPlan
		if len(plan.Actions) > 0 {
			operation := &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{Actions: plan.Actions}}
			command := &pb.Command{Time: now, RequiredVersion: clusterversion.Version3, Operation: operation}
			commands = append(commands, objectstatetest.NewRequest(t, key, command))
		}
		joined.Actions, joined.LostKeys = append(joined.Actions, plan.Actions...), append(joined.LostKeys, plan.LostKeys...)
		joined.HistoryStartUs, key = max(joined.HistoryStartUs, plan.HistoryStartUs), plan.NextKey
	}
	return joined, commands, nil
}

func (s *simulation) rollBackBucket(bucket *modelBucket) {
	s.recordRemovals()
	time := s.getWall() - hour*s.random.Int64N(50)
	plan, commands, failure := planRollback(s.t, s.store, bucket.id, time, makeTime(s.elapsed))
	if bucket.config.Versioning != pb.Versioning_VERSIONING_ENABLED {
		require.EqualValues(s.t, object.InvalidBucketState, failure.GetCode())
		return
	}
	require.Nil(s.t, failure)
	if time < plan.HistoryStartUs {
		return
	}
	var lostKeys [][]byte
	for _, name := range slices.Sorted(maps.Keys(bucket.keys)) {
		if bucket.rollBackKey(bucket.keys[name], time, s.getWall()) {
			lostKeys = append(lostKeys, []byte(name))
		}
	}
	require.Equal(s.t, lostKeys, plan.LostKeys)
	s.forEachStore(func(store *objectstatetest.Store) {
		// The duplicates add nothing.
		for _, command := range slices.Concat(commands, commands) {
			require.Nil(s.t, store.ApplyRequest(command).Error)
		}
	})
	s.verifyBucket(bucket)
}

func newVersionedStore(t *testing.T) *objectstatetest.Store {
	return configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED})
}

func newPutAt(offset int64) *pb.Command {
	command := objectstatetest.NewPut(makeTime(offset), objectstatetest.NewPart(1, 5, startUptime+offset, testVolumeID), nil)
	command.RequiredVersion = clusterversion.Version3
	return command
}

func newDeleteAt(offset int64, id *pb.VersionID) *pb.Command {
	return &pb.Command{Time: makeTime(offset), Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: id}}}
}

func TestSharedContentLivesUntilItsLastVersion(t *testing.T) {
	for deletedIndex := range 2 {
		store, put := newVersionedStore(t), newPutAt(0)
		original := applySuccessfully(t, store, "a", put).Version.Id
		applySuccessfully(t, store, "a", newDeleteAt(2*hour, nil))
		_, commands, _ := planRollback(t, store, testBucketID, startWall+hour, makeTime(3*hour))
		require.EqualValues(t, 1, store.ApplyRequest(commands[0]).Rollback.RestoredCount)
		ids := []*pb.VersionID{original, store.RunQuery(makeKey("a"), makeGetQuery(&pb.GetObject{})).Version.Id}
		writeID := put.GetPutObject().Part.WriteId
		chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: makeKey("a"), ContentId: writeID, PartNumber: 1}, WriteId: writeID}

		store.SplitRange(makeKey("a"))
		applySuccessfully(t, store, "a", newDeleteAt(4*hour, ids[deletedIndex]))
		require.Empty(t, reclaimGarbage(t, store, startUptime+day))
		require.Equal(t, pb.ChunkState_CHUNK_STATE_REFERENCED, getChunkState(store, testVolumeID, chunk))
		require.Len(t, store.RunQuery(makeKey("a"), makeGetQuery(&pb.GetObject{Version: ids[1-deletedIndex], MaxParts: 1})).Parts, 1)
		require.Equal(t, original.Sequence, applySuccessfully(t, store, "a", put).Version.Id.Sequence)

		applySuccessfully(t, store, "a", newDeleteAt(4*hour, ids[1-deletedIndex]))
		require.Len(t, reclaimGarbage(t, store, startUptime+day), 1)
		require.Equal(t, original.Sequence, applySuccessfully(t, store, "a", put).Version.Id.Sequence)
		require.Equal(t, 1, store.CountRecords(keys.ColumnVersion), "only the delete marker remains")
		require.Zero(t, store.CountRecords(keys.ColumnShare)+store.CountRecords(keys.ColumnPart))
	}
}

func TestRollbackSkipsAKeyThatChangedAfterItsPlan(t *testing.T) {
	store := newVersionedStore(t)
	source := applySuccessfully(t, store, "b", newPutAt(0)).Version.Id
	applySuccessfully(t, store, "a", newPutAt(0))
	for _, name := range []string{"a", "b", "c"} {
		applySuccessfully(t, store, name, newPutAt(2*hour))
	}
	_, commands, _ := planRollback(t, store, testBucketID, startWall+hour, makeTime(3*hour))
	applySuccessfully(t, store, "a", newPutAt(3*hour))
	applySuccessfully(t, store, "b", newDeleteAt(3*hour, source))
	applySuccessfully(t, store, "c", newPutAt(3*hour))
	versions := store.DumpRecords(keys.ColumnVersion)
	require.Zero(t, store.ApplyRequest(commands[0]).Rollback.SizeVT())
	require.Equal(t, versions, store.DumpRecords(keys.ColumnVersion))
}

func TestRollbackOfALongHistory(t *testing.T) {
	const versionCount = 300
	store := newVersionedStore(t)
	sequences := []uint64{0}
	for index := range int64(versionCount) {
		sequences = append(sequences, applySuccessfully(t, store, "a", newPutAt((index+1)*hour)).Version.Id.Sequence)
		applySuccessfully(t, store, "b", newPutAt((index+1)*hour))
	}
	for index := range int64(versionCount) {
		plan, _, _ := planRollback(t, store, testBucketID, startWall+index*hour, nil)
		require.Equal(t, sequences[index], plan.Actions[0].SourceSequence)
	}
}

func TestTracesReportLostKeysUntilTheyExpire(t *testing.T) {
	store := newVersionedStore(t)
	var lostKeys [][]byte
	deleted := map[string]*pb.VersionID{}
	for index := range 3000 {
		name := fmt.Sprintf("%04d", index)
		if index%3 == 0 {
			// This older version must not be chosen.
			applySuccessfully(t, store, name, newPutAt(0))
		}
		if id := applySuccessfully(t, store, name, newPutAt(0)).Version.Id; index%5 != 0 {
			deleted[name], lostKeys = id, append(lostKeys, []byte(name))
		}
	}
	for name, id := range deleted {
		applySuccessfully(t, store, name, newDeleteAt(2*hour, id))
	}
	for _, age := range []int64{30 * day, 32 * day} {
		plan, commands, _ := planRollback(t, store, testBucketID, startWall+hour, nil)
		require.Equal(t, lostKeys, plan.LostKeys)
		require.Empty(t, commands)
		runPass(t, store, func(view statemachine.View, cursor []byte) (objectstate.Step, error) {
			step, _, err := objectstate.ScanExpiredTraces(view, cursor, makeTime(age), hour)
			return step, err
		})
	}
	require.Zero(t, store.CountRecords(keys.ColumnTrace))
}

func TestHistoryStartsWithVersioningAndClusterVersion3(t *testing.T) {
	getHistoryStart := func(store *objectstatetest.Store) int64 {
		plan, _, failure := planRollback(t, store, testBucketID, startWall, nil)
		require.Nil(t, failure)
		return plan.HistoryStartUs
	}
	store, put := newVersionedStore(t), newPutAt(hour)
	put.RequiredVersion = clusterversion.Version2
	applySuccessfully(t, store, "a", newDeleteAt(2*hour, applySuccessfully(t, store, "a", put).Version.Id))
	require.Zero(t, store.CountRecords(keys.ColumnTrace))
	require.Equal(t, startWall+2*hour+60*second, getHistoryStart(store))
	applySuccessfully(t, store, "a", newPutAt(5*hour))
	require.Equal(t, startWall+2*hour+60*second, getHistoryStart(store))

	store = configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	applySuccessfully(t, store, "a", newPutAt(3*hour))
	for _, generation := range []uint64{2, 2, 3} {
		configureBucket(t, store, &pb.BucketConfig{Generation: generation, Versioning: pb.Versioning_VERSIONING_ENABLED})
		applySuccessfully(t, store, "a", newPutAt(4*hour))
		require.Equal(t, startWall+3*hour, getHistoryStart(store))
	}
}

// The deletion of the version that a rollback has added makes the version that the action expects current again.
func TestDelayedRollbackDuplicateAddsNothingAfterADeletion(t *testing.T) {
	store := newVersionedStore(t)
	applySuccessfully(t, store, "restored", newPutAt(0))
	names := []string{"marked", "restored"}
	for _, name := range names {
		applySuccessfully(t, store, name, newPutAt(2*hour))
		applySuccessfully(t, store, name, newDeleteAt(2*hour, applySuccessfully(t, store, name, newPutAt(2*hour)).Version.Id))
	}
	// A new plan is not refused because of earlier deletions.
	for range 2 {
		_, commands, _ := planRollback(t, store, testBucketID, startWall+hour, makeTime(3*hour))
		outcome := store.ApplyRequest(commands[0]).Rollback
		require.True(t, outcome.EqualVT(&pb.RollbackOutcome{RestoredCount: 1, DeletedCount: 1}), "outcome %v", outcome)
		for _, name := range names {
			added := store.RunQuery(makeKey(name), makeGetQuery(&pb.GetObject{})).Version.Id
			applySuccessfully(t, store, name, newDeleteAt(3*hour, added))
		}
		versions := store.DumpRecords(keys.ColumnVersion)
		require.Zero(t, store.ApplyRequest(commands[0]).Rollback.SizeVT())
		require.Equal(t, versions, store.DumpRecords(keys.ColumnVersion))
	}
}
