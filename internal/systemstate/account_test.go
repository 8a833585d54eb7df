package systemstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A bucket whose creation was lost takes its configuration from its ranges, so it has the limits of its account already.
func TestAccountCountsARecoveredBucketThatItAdopts(t *testing.T) {
	const accountID, bucketID = "111122223333", 7
	r, name := newVersion3Range(t), GetRecoveredName(bucketID)
	_, err := r.applyCommand(&pb.SystemCommand{
		RequiredVersion: clusterversion.Version5, Operation: &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: clusterversion.Version5},
	})
	require.NoError(t, err)
	changeAccount := func(change *pb.AccountChange) (*pb.SystemResult, error) {
		change.AccountId = accountID
		return r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: change}})
	}
	changeBucket := func(change *pb.BucketChange) {
		change.Name = name
		_, err := r.runChange(withRequester("root", &pb.BeginBucketChange{Change: change}))
		require.NoError(t, err)
	}
	created, err := changeAccount(&pb.AccountChange{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: "customer"}}})
	require.NoError(t, err)
	reconciled, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ReconcileBucket{ReconcileBucket: &pb.ReconcileBucket{
		BucketId: bucketID, Config: &pb.BucketConfig{Generation: 1, AccountLimits: GetAccountLimits(created.AccountRecords.Account)},
	}}})
	require.NoError(t, err)
	r.advanceChange(r.advanceChange(reconciled.PendingChange, true), false)

	changeBucket(&pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: accountID}})
	listing := &pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: &pb.ListBuckets{AccountId: accountID}}}
	require.Len(t, r.querySystem(listing).Buckets, 1)
	deletion := &pb.AccountChange{Change: &pb.AccountChange_Delete{Delete: true}}
	_, err = changeAccount(deletion)
	require.ErrorIs(t, err, object.DeleteConflict)
	changeBucket(&pb.BucketChange{Change: &pb.BucketChange_Delete{Delete: true}})
	_, err = changeAccount(deletion)
	require.NoError(t, err)
}
