package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func addVersionTag(command *pb.Command) *pb.Command {
	command.RequiredVersion = clusterversion.Version5
	object.AssignVersionTag(command)
	return command
}

func TestRestoredVersionHasItsOwnTag(t *testing.T) {
	store := newVersionedStore(t)
	source := applySuccessfully(t, store, "a", addVersionTag(newPutAt(0))).Version.Id
	marker := applySuccessfully(t, store, "a", addVersionTag(newDeleteAt(hour, nil))).Version.Id
	action := &pb.RollbackAction{
		ObjectKey: []byte("a"), CurrentSequence: marker.Sequence, SourceSequence: source.Sequence,
		PlanSequence: marker.Sequence,
	}
	operation := &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{Actions: []*pb.RollbackAction{action}}}
	rollback := addVersionTag(&pb.Command{Time: makeTime(2 * hour), Operation: operation})
	restored := applySuccessfully(t, store, "a", rollback).RollbackEffects[0].Version.Id
	require.NotContains(t, []uint64{0, source.Tag, marker.Tag}, restored.Tag)
	for _, id := range []*pb.VersionID{source, marker, restored} {
		require.True(t, id.EqualVT(store.RunQuery(makeKey("a"), makeGetQuery(&pb.GetObject{Version: id})).Version.GetId()))
	}
}

func TestLifecycleEffectsNameTags(t *testing.T) {
	rule := &pb.LifecycleRule{Id: "rule", IsEnabled: true, ExpirationDays: 1}
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{
		Versioning: pb.Versioning_VERSIONING_ENABLED, Lifecycle: &pb.Lifecycle{Rules: []*pb.LifecycleRule{rule}},
	})
	expired := applySuccessfully(t, store, "a", addVersionTag(newPutAt(0))).Version.Id
	commandCount := runSteps(store, makeLifecycleScan(makeTime(3*day)), func(step objectstate.Step) {
		require.True(t, expired.EqualVT(step.PlannedEffects[0].Version.Id))
		marker := store.ApplyCommand(step.Key, addVersionTag(step.Command)).LifecycleEffects[0].Version
		require.True(t, marker.IsDeleteMarker)
		require.NotContains(t, []uint64{0, expired.Tag}, marker.Id.Tag)
	})
	require.Equal(t, 1, commandCount)
}

func TestNullVersionHasNoTag(t *testing.T) {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{})
	require.Zero(t, applySuccessfully(t, store, "a", addVersionTag(newPutAt(0))).Version.Id.Tag)
	query := makeGetQuery(&pb.GetObject{Version: &pb.VersionID{IsNull: true}})
	require.Nil(t, store.RunQuery(makeKey("a"), query).Error)
}
