package systemstate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// GetBucketChange returns the change that command begins or stores, or nil.
func GetBucketChange(command *pb.SystemCommand) *pb.BucketChange {
	return cmp.Or(command.GetBeginBucketChange(), command.GetQueueBucketChange()).GetChange()
}

// ReadSettingsSize returns about the encoded size of the bucket's settings that a change can write again.
func ReadSettingsSize(view statemachine.View, name string) (size int, err error) {
	for _, kind := range []recordKind{kindBucket, kindBucketHeader, kindBucketTags, kindBucketAccess} {
		err = errors.Join(err, visitViewRecord(view, makeRecordKey(kind, name), func(_, value []byte) error {
			size += len(value)
			return nil
		}))
	}
	return size, err
}

// IsChangeStored reports whether change is in the queue of its bucket.
func IsChangeStored(view statemachine.View, change *pb.BucketChange) (bool, error) {
	queue := &queueSummary{requestID: change.RequestId}
	lower, upper := getQueueBounds(change.Name)
	err := visitView(view, lower, upper, queue.addRecord)
	return queue.requestKey != nil, err
}

// WouldOnlyAddRecords reports whether command neither repeats a request that is pending or has an outcome, nor removes a right
// or the lifecycle rules in the state of view. A removal of something absent stores only its outcome.
func WouldOnlyAddRecords(view statemachine.View, command *pb.SystemCommand) (bool, error) {
	change, requestID := GetBucketChange(command), command.RequestId
	if change != nil {
		requestID = change.RequestId
	}
	if outcome, err := readOutcome(view, requestID); outcome != nil || err != nil {
		return false, err
	}
	if change == nil {
		isReduction, err := isAccountReduction(view, command.GetChangeAccount())
		return !isReduction, err
	}
	pending, err := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, change.Name))
	if err != nil || pending != nil && bytes.Equal(pending.RequestId, requestID) {
		return false, err
	}
	isRemoval, err := removesExistingSetting(view, change)
	return !isRemoval, err
}

// removesExistingSetting reports whether change removes a policy or lifecycle rules that the bucket has, or is going to get.
func removesExistingSetting(view statemachine.View, change *pb.BucketChange) (bool, error) {
	removesPolicy := change.GetSetPolicy() != nil && change.GetSetPolicy().SizeVT() == 0
	removesLifecycle := change.GetSetLifecycle() != nil && change.GetSetLifecycle().SizeVT() == 0
	if !removesPolicy && !removesLifecycle {
		return false, nil
	}
	hasSetting := func(policy *pb.BucketPolicy, lifecycle *pb.Lifecycle) bool {
		return removesPolicy && policy.SizeVT() > 0 || removesLifecycle && lifecycle.SizeVT() > 0
	}
	access, accessErr := ReadBucketAccess(view, change.Name)
	published, bucketErr := readRecord[pb.Bucket](view, makeRecordKey(kindBucket, change.Name))
	pending, pendingErr := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, change.Name))
	queue, queueErr := ReadBucketQueue(view, change.Name, MaxQueuedChangeCount)
	isPresent := hasSetting(access.GetPolicy(), published.GetConfig().GetLifecycle()) ||
		hasSetting(pending.GetTarget().GetAccess().GetPolicy(), pending.GetTarget().GetConfig().GetLifecycle()) ||
		slices.ContainsFunc(queue, func(queued *pb.BeginBucketChange) bool {
			return hasSetting(queued.Change.GetSetPolicy(), queued.Change.GetSetLifecycle())
		})
	return isPresent, errors.Join(accessErr, bucketErr, pendingErr, queueErr)
}

// isAccountReduction reports whether change, which may be nil, deletes or disables a key, or deletes or shrinks a user or a managed policy.
func isAccountReduction(view statemachine.View, change *pb.AccountChange) (bool, error) {
	if keyChange := change.GetChangeKey(); keyChange != nil {
		key, err := readRecord[pb.AccessKey](view, makeRecordKey(kindAccessKey, keyChange.Id))
		return key != nil && key.AccountId == change.AccountId && (keyChange.GetDelete() || keyChange.GetSetDisabled() && !key.IsDisabled), err
	}
	identities := change.GetChangeIdentities()
	if identities == nil {
		return false, nil
	}
	user, userErr := readRecord[pb.User](view, makeAccountKey(kindUser, change.AccountId, identities.User.GetName()))
	managed, policyErr := readRecord[pb.ManagedPolicy](view, makeAccountKey(kindManagedPolicy, change.AccountId, identities.Policy.GetName()))
	isReduction := identities.DeletesUser && user != nil || identities.DeletesPolicy && managed != nil ||
		identities.User.SizeVT()+identities.Policy.SizeVT() < user.SizeVT()+managed.SizeVT()
	return isReduction, errors.Join(userErr, policyErr)
}
