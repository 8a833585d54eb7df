package systemstate

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// WouldOnlyAddRecords reports whether command neither repeats a request that is pending or has an outcome, nor deletes or
// shrinks a user or a managed policy in the state of view.
func WouldOnlyAddRecords(view statemachine.View, command *pb.SystemCommand) (bool, error) {
	change := cmp.Or(command.GetBeginBucketChange(), command.GetQueueBucketChange()).GetChange()
	requestID := command.RequestId
	if change != nil {
		requestID = change.RequestId
		pending, err := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, change.Name))
		if err != nil || pending != nil && bytes.Equal(pending.RequestId, requestID) {
			return false, err
		}
	}
	state, err := ReadState(view)
	if err != nil {
		return false, err
	}
	for _, epoch := range []uint64{getOutcomeEpoch(state), getOutcomeEpoch(state) - 1} {
		if outcome, err := readRecord[pb.SystemResult](view, makeOutcomeKey(epoch, requestID)); outcome != nil || err != nil {
			return false, err
		}
	}
	accountID, identities := command.GetChangeAccount().GetAccountId(), command.GetChangeAccount().GetChangeIdentities()
	if identities == nil {
		return true, nil
	}
	user, userErr := readRecord[pb.User](view, makeAccountKey(kindUser, accountID, identities.User.GetName()))
	managed, policyErr := readRecord[pb.ManagedPolicy](view, makeAccountKey(kindManagedPolicy, accountID, identities.Policy.GetName()))
	isReduction := identities.DeletesUser || identities.DeletesPolicy ||
		identities.User.SizeVT()+identities.Policy.SizeVT() < user.SizeVT()+managed.SizeVT()
	return !isReduction, errors.Join(userErr, policyErr)
}
