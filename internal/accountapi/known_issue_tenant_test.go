package accountapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// policyStore has one account with policies, and records the size of its largest result.
type policyStore struct {
	emptiedStore
	policies      []*pb.ManagedPolicy
	maxResultSize int
}

func (s *policyStore) QueryAccount(_ context.Context, query *pb.AccountQuery) (*pb.AccountRecords, error) {
	records := &pb.AccountRecords{Account: &pb.Account{Id: testAccountID}}
	records.Policies = s.policies[:min(len(s.policies), int(query.GetListPolicies().GetLimit()))]
	s.maxResultSize = max(s.maxResultSize, records.SizeVT())
	return records, nil
}

// The limits of an account count only the documents of its policies, so it may have this many.
func TestKnownIssuePageOfPoliciesExceedsTheMessageSize(t *testing.T) {
	t.Parallel()
	store, path, description := &policyStore{}, "/"+strings.Repeat("p", 510)+"/", strings.Repeat("d", 1000)
	for index := range 42_000 {
		store.policies = append(store.policies, &pb.ManagedPolicy{Name: fmt.Sprintf("%0128d", index), Path: path, Description: description,
			Versions: []*pb.PolicyDocument{{Name: "v1"}}, DefaultVersionId: "v1"})
	}
	_, err := New(store, nil, &accesscache.Tracker{}).HandleRequest(t.Context(), &Request{
		Service: auth.ServiceIAM, Method: http.MethodPost, Body: []byte("Action=ListPolicies&Scope=Local&MaxItems=10"),
		Principal: &authorization.Principal{Key: &pb.AccessKey{}, Account: &pb.Account{Id: testAccountID}},
	})
	require.NoError(t, err)
	knownissue.RequireSymptom(t, store.maxResultSize > rpc.MaxMessageSize, "a page of 10 policies reads all of them, in a result that no message can hold")
}
