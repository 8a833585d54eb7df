package accountapi

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const testAccountID = "123456789012"

// emptiedStore has one account with the user "agent", who has neither a key nor a policy.
type emptiedStore struct{ archiveErr error }

func (*emptiedStore) QueryAccount(_ context.Context, query *pb.AccountQuery) (*pb.AccountRecords, error) {
	records := &pb.AccountRecords{Account: &pb.Account{Id: testAccountID}}
	if query.GetGetUser() == "agent" {
		records.Users = []*pb.User{{Name: "agent", Path: "/"}}
	}
	return records, nil
}

func (*emptiedStore) ChangeAccount(context.Context, *pb.AccountChange) (*pb.Account, error) {
	return nil, object.NewError(object.NotFound, "no account has the ID")
}

func (s *emptiedStore) WaitUntilAccessIsArchived(context.Context) error { return s.archiveErr }

func TestRepeatedRemovalReportsTheAbsenceOnlyOnceItIsArchived(t *testing.T) {
	t.Parallel()
	store := &emptiedStore{}
	service := New(store, nil, &accesscache.Tracker{})
	root := &authorization.Principal{Key: &pb.AccessKey{}, Account: &pb.Account{Id: testAccountID}}
	makeCall := func(form string) *Request {
		return &Request{Service: auth.ServiceIAM, Method: http.MethodPost, Principal: root, Body: []byte("Action=" + form)}
	}
	for _, request := range []*Request{
		makeCall("DeleteAccessKey&UserName=agent&AccessKeyId=deleted"),
		makeCall("UpdateAccessKey&UserName=agent&AccessKeyId=deleted&Status=Inactive"),
		makeCall("DeleteUserPolicy&UserName=agent&PolicyName=deleted"),
		makeCall("DetachUserPolicy&UserName=agent&PolicyArn=arn:aws:iam::aws:policy/AmazonS3FullAccess"),
		makeCall("DeleteUser&UserName=deleted"),
		makeCall("DeletePolicy&PolicyArn=arn:aws:iam::" + testAccountID + ":policy/deleted"),
		{Service: auth.ServiceProvider, Method: http.MethodDelete, Path: accountsPath + "/210987654321",
			Principal: &authorization.Principal{Key: &pb.AccessKey{IsProvider: true}}},
	} {
		store.archiveErr = object.ServiceUnavailable
		_, err := service.HandleRequest(t.Context(), request)
		require.ErrorIs(t, err, object.ServiceUnavailable, "%s%s", request.Path, request.Body)
		store.archiveErr = nil
		_, err = service.HandleRequest(t.Context(), request)
		require.ErrorIs(t, err, object.NoSuchEntity, "%s%s", request.Path, request.Body)
	}
	store.archiveErr = object.ServiceUnavailable
	_, err := service.HandleRequest(t.Context(), makeCall("GetUser&UserName=deleted"))
	require.ErrorIs(t, err, object.NoSuchEntity)
}
