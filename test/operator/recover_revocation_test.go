package operator

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// The metadata tier is erased right after each acknowledgment, which the periodic archiving would mostly miss.
func TestRecoverKeepsAcknowledgedRevocationsAndLegalHolds(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{})
	ctx, key := t.Context(), systemstate.NewAccessKey("agent")
	_, err := o.cluster.Admin.ChangeAccessKey(ctx, &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}})
	require.NoError(t, err)
	o.waitUntilArchived()

	_, err = o.client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
		Bucket: new(bucket), Key: new("old"),
		LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
	})
	require.NoError(t, err)
	eraseNodes(t, o.cluster, metadataNames...)
	o.runRecover()
	hold, err := o.client.GetObjectLegalHold(ctx, &s3.GetObjectLegalHoldInput{Bucket: new(bucket), Key: new("old")})
	require.NoError(t, err)
	require.Equal(t, types.ObjectLockLegalHoldStatusOn, hold.LegalHold.Status)

	require.Contains(t, string(o.cluster.RunCommand(t, "key", "list")), key.Id)
	o.cluster.RunCommand(t, "key", "delete", key.Id)
	eraseNodes(t, o.cluster, metadataNames...)
	o.runRecover()
	require.NotContains(t, string(o.cluster.RunCommand(t, "key", "list")), key.Id)
}
