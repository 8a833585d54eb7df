package systemstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestPrincipalBeyondTheUserSizeIsOmitted(t *testing.T) {
	t.Parallel()
	const accountID, documentSize = "123456789012", 1000
	r := newRangeAtVersion(t, clusterversion.Latest)
	documents := []*pb.PolicyDocument{{Name: "v1", Content: make([]byte, documentSize)}}
	key := &pb.AccessKey{Id: "key", Secret: "12345678", UserName: "agent", UserId: "agent-id"}
	for _, change := range []*pb.AccountChange{
		{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: "acme"}}},
		{Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: &pb.IdentityChange{
			User:   &pb.User{Name: key.UserName, Id: key.UserId, InlinePolicies: documents, Attachments: []*pb.PolicyAttachment{{Name: "managed"}}},
			Policy: &pb.ManagedPolicy{Name: "managed", Versions: documents, DefaultVersionId: "v1"},
		}}},
		{Change: &pb.AccountChange_ChangeKey{ChangeKey: &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}}}},
	} {
		change.AccountId = accountID
		_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: change}})
		require.NoError(t, err)
	}
	for maxUserSize, isOmitted := range map[int]bool{0: false, documentSize: true, 2 * documentSize: true, 3 * documentSize: false} {
		principal, err := ReadPrincipal(r.openView(keys.SpaceSystem.GetSpan()), &pb.PrincipalName{KeyId: key.Id}, maxUserSize)
		require.NoError(t, err)
		if isOmitted {
			require.True(t, principal.EqualVT(&pb.Principal{Account: &pb.Account{Id: accountID}, IsOmitted: true}), maxUserSize)
		} else {
			require.Len(t, principal.User.InlinePolicies, 2, maxUserSize)
		}
	}
}
