package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestEveryReplicaHasTheEarliestLossOfItsRebuilds(t *testing.T) {
	c, _ := startArchivedCluster(t, 3)
	var lastEpoch uint64
	for _, archivedAtUs := range []int64{1000, 2000} {
		request := c.planRound(nil, objectSpan)[0]
		request.Plan.ArchivedAtUs, request.Plan.LostEntryCount, request.Plan.Defects = archivedAtUs, 3, []string{"defect"}
		lastEpoch = request.Epoch
		_, err := c.rebuildRange(request)
		require.NoError(t, err)
	}
	expected := &pb.RangeLoss{Epoch: lastEpoch, CompleteUntilUs: 1000, LostEntryCount: 6, Defects: []string{"defect"}, Source: sourceReplica}
	for _, service := range c.services {
		survey, err := service.Store.SurveyStore()
		require.NoError(t, err)
		require.Equal(t, expected.String(), GetPendingLoss(survey.Replicas[0]).String())
	}
}

func TestLossOfAnObjectRangeEndsWithItsHold(t *testing.T) {
	secondEpoch := witness.GetNextRebuildEpoch(firstEpoch)
	plan := &pb.RangePlan{StartKey: objectSpan.Start, ArchivedAtUs: 2000, EarlierLoss: &pb.RangeLoss{Epoch: secondEpoch, CompleteUntilUs: 1000}}
	for recovery, expectedUs := range map[*pb.RangeRecovery]int64{
		{Epoch: firstEpoch}:                        1000,
		{Epoch: secondEpoch, HoldsDeletions: true}: 1000,
		{Epoch: secondEpoch}:                       2000,
	} {
		state, err := (&pb.ObjectRangeState{Recovery: recovery}).MarshalVT()
		require.NoError(t, err)
		require.Equal(t, expectedUs, makeCumulativeLoss(plan, witness.GetNextRebuildEpoch(secondEpoch), state).CompleteUntilUs, recovery)
	}
}

func TestLossOfTheSystemRangeEndsWithTheAcknowledgmentOfItsEpoch(t *testing.T) {
	loss, span := &pb.RangeLoss{Epoch: 7}, keys.SpaceSystem.GetSpan()
	state := []byte{byte(clusterversion.Version3), byte(loss.Epoch)}
	for _, epoch := range []uint64{6, 7} {
		require.True(t, isLossPending(loss, span.Start, state))
		machine, err := systemstate.NewMachine(span, state)
		require.NoError(t, err)
		command, err := clusterversion.EncodeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version4,
			Operation: &pb.SystemCommand_AcknowledgeLoss{AcknowledgeLoss: epoch}}, clusterversion.MinServing)
		require.NoError(t, err)
		_, err = machine.Apply(nil, span.Start, command, false)
		require.NoError(t, err)
		state = machine.EncodeState()
	}
	require.False(t, isLossPending(loss, span.Start, state))
	require.True(t, isLossPending(&pb.RangeLoss{Epoch: 8}, span.Start, state))
}
