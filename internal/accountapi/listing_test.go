package accountapi

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// listingStore has one account with users and policies in name order, and records the size of its largest result.
type listingStore struct {
	emptiedStore
	users         []*pb.User
	policies      []*pb.ManagedPolicy
	maxResultSize int
}

func selectRecords[Record interface{ GetName() string }](records []Record, page *pb.NamePage) []Record {
	records = records[sort.Search(len(records), func(index int) bool {
		return strings.ToLower(records[index].GetName()) > strings.ToLower(page.GetAfterName())
	}):]
	return records[:min(len(records), int(page.GetLimit()))]
}

func (s *listingStore) QueryAccount(_ context.Context, query *pb.AccountQuery) (*pb.AccountRecords, error) {
	records := &pb.AccountRecords{Account: &pb.Account{Id: testAccountID},
		Users: selectRecords(s.users, query.GetListUsers()), Policies: selectRecords(s.policies, query.GetListPolicies())}
	s.maxResultSize = max(s.maxResultSize, records.SizeVT())
	return records.CloneVT(), nil
}

type listedEntity struct {
	PolicyName, UserName string
	AttachmentCount      int
}

// listAllPages follows the markers of the listing in form.
func (s *listingStore) listAllPages(t *testing.T, form string) (entities []listedEntity) {
	for marker := ""; ; {
		response, err := New(s, nil, &accesscache.Tracker{}).HandleRequest(t.Context(), &Request{
			Service: auth.ServiceIAM, Method: http.MethodPost, Body: []byte(form + "&Marker=" + url.QueryEscape(marker)),
			Principal: &authorization.Principal{Key: &pb.AccessKey{}, Account: &pb.Account{Id: testAccountID}},
		})
		require.NoError(t, err)
		var page struct {
			Policies     []listedEntity `xml:"ListPoliciesResult>Policies>member"`
			Users        []listedEntity `xml:"ListUsersResult>Users>member"`
			PolicyMarker string         `xml:"ListPoliciesResult>Marker"`
			UserMarker   string         `xml:"ListUsersResult>Marker"`
		}
		require.NoError(t, xml.Unmarshal(response.Body, &page))
		entities = append(append(entities, page.Policies...), page.Users...)
		if marker = page.PolicyMarker + page.UserMarker; marker == "" {
			return entities
		}
	}
}

func TestListingsReadBoundedPages(t *testing.T) {
	t.Parallel()
	const recordCount = 999
	store, paths := &listingStore{}, []string{"/z/", "/" + strings.Repeat("p", 510) + "/", "/"}
	attachments := []*pb.PolicyAttachment{{Arn: makeBuiltinPolicy("AmazonS3FullAccess").arn, IsBuiltin: true}}
	var policies, users []listedEntity
	for index := range recordCount {
		name, path := fmt.Sprintf("Name%060d", index), paths[index%len(paths)]
		store.policies = append(store.policies, &pb.ManagedPolicy{Name: name, Path: path, Description: strings.Repeat("d", 1000),
			Versions: []*pb.PolicyDocument{{Name: "v1"}}, DefaultVersionId: "v1"})
		store.users = append(store.users, &pb.User{Name: name, Path: path, Attachments: attachments})
		policies, users = append(policies, listedEntity{PolicyName: name}), append(users, listedEntity{UserName: name})
	}
	builtins := []listedEntity{{PolicyName: "AmazonS3FullAccess", AttachmentCount: recordCount}, {PolicyName: "AmazonS3ReadOnlyAccess"}}
	for _, pageSize := range []string{"37", "500", "999", "1000"} {
		require.Equal(t, users, store.listAllPages(t, "Action=ListUsers&MaxItems="+pageSize))
		require.Len(t, store.listAllPages(t, "Action=ListUsers&PathPrefix=/z&MaxItems="+pageSize), recordCount/len(paths))
		require.Equal(t, append(policies, builtins...), store.listAllPages(t, "Action=ListPolicies&MaxItems="+pageSize))
		require.Equal(t, policies, store.listAllPages(t, "Action=ListPolicies&Scope=Local&MaxItems="+pageSize))
	}
	require.Equal(t, builtins, store.listAllPages(t, "Action=ListPolicies&Scope=AWS&MaxItems=1"))
	require.Equal(t, builtins[:1], store.listAllPages(t, "Action=ListPolicies&OnlyAttached=true"))
	require.Less(t, store.maxResultSize, 256<<10)
}

func TestListingsReserveTheirMemoryBeforeTheyRead(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"ListUsers", "ListPolicies"} {
		store := &listingStore{}
		_, err := New(store, nil, &accesscache.Tracker{}).HandleRequest(t.Context(), &Request{
			Service: auth.ServiceIAM, Method: http.MethodPost, Body: []byte("Action=" + action),
			Principal:     &authorization.Principal{Key: &pb.AccessKey{}, Account: &pb.Account{Id: testAccountID}},
			ReserveMemory: func(int64) error { return object.SlowDown },
		})
		require.ErrorIs(t, err, object.SlowDown)
		require.Zero(t, store.maxResultSize)
	}
}
