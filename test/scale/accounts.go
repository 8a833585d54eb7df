package scale

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	firstAccountID     = 100_000_000_000
	accountConcurrency = 256
	keysPerUser        = 2
)

// Accounts describes the accounts that AddAccounts creates.
type Accounts struct {
	AccountCount    int `default:"10000" help:"Number of accounts."`
	UsersPerAccount int `default:"5" help:"Users in each account, each with 2 keys and a policy."`
	StatementCount  int `default:"20" help:"Statements in each policy, of which only the last allows every request."`
}

// AddedAccounts holds a key of a user of the first account.
type AddedAccounts struct {
	AccessKey string  `json:"access_key"`
	SecretKey string  `json:"secret_key"`
	Seconds   float64 `json:"seconds"`
}

func (a Accounts) makePolicy() []byte {
	var statements []string
	for index := range a.StatementCount - 1 {
		statements = append(statements, fmt.Sprintf(`{"Effect":"Allow","Action":"s3:*","Resource":"arn:aws:s3:::*/hosts/%d/*"}`, index))
	}
	statements = append(statements, `{"Effect":"Allow","Action":"s3:*","Resource":"*","Condition":{"NotIpAddress":{"aws:SourceIp":"192.0.2.0/24"}}}`)
	return []byte(`{"Statement":[` + strings.Join(statements, ",") + `]}`)
}

// listChanges returns the changes that create one account, in order.
func (a Accounts) listChanges(index int) []*pb.AccountChange {
	changes := []*pb.AccountChange{{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: fmt.Sprint("customer-", index)}}}}
	for userIndex := range a.UsersPerAccount {
		user := &pb.User{Name: fmt.Sprint("agent-", userIndex), Id: rand.Text(), Path: "/",
			InlinePolicies: []*pb.PolicyDocument{{Name: "upload", Content: a.makePolicy()}}}
		changes = append(changes, &pb.AccountChange{Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: &pb.IdentityChange{User: user}}})
		for range keysPerUser {
			key := systemstate.NewAccessKey(user.Name)
			key.UserName, key.UserId = user.Name, user.Id
			creation := &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}}
			changes = append(changes, &pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: creation}})
		}
	}
	return changes
}

// AddAccounts sends the controller the changes that the provider API and IAM would.
func AddAccounts(ctx context.Context, client *admin.Client, accounts Accounts) (added AddedAccounts, _ error) {
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(accountConcurrency)
	for index := range accounts.AccountCount {
		changes := accounts.listChanges(index)
		if key := changes[len(changes)-1].GetChangeKey().GetCreate(); index == 0 {
			added.AccessKey, added.SecretKey = key.GetId(), key.GetSecret()
		}
		group.Go(func() error {
			for _, change := range changes {
				change.AccountId = fmt.Sprint(firstAccountID + index)
				request := &pb.ControlRequest{RequestId: []byte(rand.Text()), Operation: &pb.ControlRequest_ChangeAccount{ChangeAccount: change}}
				if _, err := client.Metadata.CallController(ctx, request); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	added.Seconds = time.Since(start).Seconds()
	return added, err
}
