package membership

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

// largeUserController has a user with one policy for every key ID of the form ACCOUNT-NAME. The users of the account "large" exceed
// every max_user_size, and the transfer of each takes largeUserDuration.
type largeUserController struct {
	delayedController
	largeUserDuration time.Duration
}

func (c *largeUserController) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	names := request.GetLoadPrincipals()
	if names == nil {
		return c.delayedController.CallController(ctx, request)
	}
	loaded := &pb.Principals{ConfigVersion: 1}
	for _, name := range names.Names {
		accountID, _, _ := strings.Cut(name.KeyId, "-")
		principal := &pb.Principal{Account: &pb.Account{Id: accountID}, IsOmitted: accountID == "large" && names.MaxUserSize > 0}
		if loaded.Principals = append(loaded.Principals, principal); principal.IsOmitted {
			continue
		}
		principal.Key = &pb.AccessKey{Id: name.KeyId}
		principal.User = &pb.User{InlinePolicies: []*pb.PolicyDocument{{Content: authorization.GetBuiltinDocument("AmazonS3FullAccess")}}}
		if accountID == "large" {
			if err := clock.WaitForDuration(ctx, c.largeUserDuration); err != nil {
				return nil, err
			}
		}
	}
	return &pb.ControlResponse{Principals: loaded}, nil
}

func startMemberWithLargeUsers(t *testing.T, largeUserDuration time.Duration) *Member {
	member := New(Options{Metadata: &largeUserController{largeUserDuration: largeUserDuration}, Clock: &clock.Local{},
		Logger: slog.New(slog.DiscardHandler), Report: func() *pb.NodeReport { return &pb.NodeReport{} }})
	stopped := make(chan struct{})
	go func() { member.Run(t.Context()); close(stopped) }()
	t.Cleanup(func() { <-stopped })
	require.NoError(t, member.WaitUntilReady(t.Context()))
	return member
}

func TestLargePoliciesDelayNoKeyOfAnotherAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeUserDuration = 50 * time.Millisecond
		member := startMemberWithLargeUsers(t, largeUserDuration)
		var requests sync.WaitGroup
		defer requests.Wait()
		for index := range 1000 {
			requests.Go(func() { _, _ = member.GetPrincipal(t.Context(), fmt.Sprint("large-", index), "") })
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		_, err := member.GetPrincipal(t.Context(), "other-key", "")
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startedAt), largeUserDuration)
	})
}

func TestLoadIsCachedAfterItsWaiterHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMemberWithLargeUsers(t, time.Second)
		getPrincipal := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			_, err := member.GetPrincipal(ctx, "large-key", "")
			return err
		}
		require.Error(t, getPrincipal())
		time.Sleep(2 * time.Second)
		require.NoError(t, getPrincipal())
	})
}
