package systemstate

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// ReadAccount returns nil if no account has the ID.
func ReadAccount(view statemachine.View, id string) (*pb.Account, error) {
	return readRecord[pb.Account](view, makeRecordKey(kindAccount, id))
}

// ReadUser returns nil if the account has no user with the name.
func ReadUser(view statemachine.View, accountID, name string) (*pb.User, error) {
	return readRecord[pb.User](view, makeAccountKey(kindUser, accountID, name))
}

// ReadAccounts returns all accounts in ID order.
func ReadAccounts(view statemachine.View) ([]*pb.Account, error) {
	return scanKind[pb.Account](view, kindAccount)
}

// queryAccount returns nil if the account does not exist. A missing user or policy is an empty list.
func queryAccount(view statemachine.View, request *pb.AccountQuery) (records *pb.AccountRecords, err error) {
	records, id := &pb.AccountRecords{}, request.AccountId
	if page := request.GetListAccounts(); page != nil {
		records.Accounts, err = listAccounts(view, page)
		return records, err
	}
	if records.Account, err = ReadAccount(view, id); records.Account == nil {
		return nil, err
	}
	switch query := request.Query.(type) {
	case *pb.AccountQuery_GetUser:
		err = readUserWithKeys(view, query.GetUser, records)
	case *pb.AccountQuery_GetPolicy:
		key := makeAccountKey(kindManagedPolicy, id, query.GetPolicy)
		records.Policies, err = scanRecords[pb.ManagedPolicy](view, key, append(slices.Clip(key), 0), 1)
	case *pb.AccountQuery_ListUsers:
		records.Users, err = scanNamePage[pb.User](view, kindUser, id, query.ListUsers)
		for _, user := range records.Users {
			user.InlinePolicies = nil
		}
	case *pb.AccountQuery_ListPolicies:
		records.Policies, err = scanNamePage[pb.ManagedPolicy](view, kindManagedPolicy, id, query.ListPolicies)
		for _, managed := range records.Policies {
			for _, version := range managed.Versions {
				version.Content = nil
			}
		}
	case *pb.AccountQuery_ListUsage:
		records.UsageDays, err = ReadUsageDays(view, id, query.ListUsage.GetFirst(), query.ListUsage.GetLast())
	}
	return records, err
}

func scanNamePage[Record any, Pointer messagePointer[Record]](
	view statemachine.View, kind recordKind, accountID string, page *pb.NamePage,
) ([]*Record, error) {
	_, upper := getAccountBounds(kind, accountID)
	return scanRecords[Record, Pointer](view, makeAccountKey(kind, accountID, page.GetAfterName()+"\x00"), upper, int(page.GetLimit()))
}

func listAccounts(view statemachine.View, page *pb.NamePage) ([]*pb.Account, error) {
	accounts, err := scanNamePage[pb.Account](view, kindAccountName, "", page)
	for index := 0; index < len(accounts) && err == nil; index++ {
		accounts[index], err = ReadAccount(view, accounts[index].Id)
	}
	return accounts, err
}

func readUserWithKeys(view statemachine.View, name string, records *pb.AccountRecords) error {
	keyIDs := records.Account.RootKeyIds
	if name != "" {
		user, err := ReadUser(view, records.Account.Id, name)
		if user == nil {
			return err
		}
		records.Users, keyIDs = []*pb.User{user}, user.KeyIds
	}
	for _, id := range keyIDs {
		key, err := readRecord[pb.AccessKey](view, makeRecordKey(kindAccessKey, id))
		if key == nil {
			return errors.Join(err, newInconsistencyError("access key", id))
		}
		key.Secret, key.SealedSecret = "", nil
		records.Keys = append(records.Keys, key)
	}
	return nil
}

func newInconsistencyError(kind, name string) error {
	return object.NewError(object.InternalError, "%s %q is referenced, but has no record", kind, name)
}

// ReadPrincipal returns the key with its sealed secret, or an empty result if the key, its account or one of its policies does not exist.
// maxUserSize is pb.PrincipalNames.MaxUserSize.
func ReadPrincipal(view statemachine.View, name *pb.PrincipalName, maxUserSize int) (*pb.Principal, error) {
	key, err := readRecord[pb.AccessKey](view, makeRecordKey(kindAccessKey, name.KeyId))
	if key == nil || name.AccountId != "" && !key.IsProvider {
		return &pb.Principal{}, err
	}
	accountID := key.AccountId
	if name.AccountId != "" {
		accountID = name.AccountId
	} else if accountID == "" {
		return &pb.Principal{Key: key}, nil
	}
	account, err := ReadAccount(view, accountID)
	if account == nil {
		return &pb.Principal{}, err
	}
	principal := &pb.Principal{Key: key, Account: &pb.Account{Id: account.Id, Settings: account.Settings}}
	if key.UserName == "" {
		return principal, nil
	}
	reader := &userReader{view: view, remainingSize: cmp.Or(maxUserSize, math.MaxInt)}
	principal.User = &pb.User{}
	reader.readRecord(makeAccountKey(kindUser, accountID, key.UserName), principal.User)
	isComplete := principal.User.Name != "" && principal.User.Id == key.UserId && reader.addAttachedDocuments(accountID, principal.User)
	switch {
	case reader.remainingSize < 0:
		return &pb.Principal{Account: &pb.Account{Id: accountID}, IsOmitted: true}, reader.err
	case !isComplete || reader.err != nil:
		return &pb.Principal{}, reader.err
	}
	return principal, nil
}

// userReader decodes records until they exceed remainingSize.
type userReader struct {
	view          statemachine.View
	remainingSize int
	err           error
}

// readRecord leaves record empty if the key has none, or remainingSize is used up.
func (r *userReader) readRecord(key []byte, record message) {
	r.err = errors.Join(r.err, visitViewRecord(r.view, key, func(_, value []byte) error {
		if r.remainingSize -= len(value); r.remainingSize < 0 {
			return nil
		}
		return record.UnmarshalVT(value)
	}))
}

// addAttachedDocuments finds a policy missing only after an inconsistent import by an earlier release. That policy may have had a Deny.
func (r *userReader) addAttachedDocuments(accountID string, user *pb.User) (isComplete bool) {
	for _, attachment := range user.Attachments {
		if attachment.IsBuiltin {
			continue
		}
		managed := &pb.ManagedPolicy{}
		r.readRecord(makeAccountKey(kindManagedPolicy, accountID, attachment.Name), managed)
		index := slices.IndexFunc(managed.Versions, func(version *pb.PolicyDocument) bool { return version.Name == managed.DefaultVersionId })
		if index < 0 {
			return false
		}
		user.InlinePolicies = append(user.InlinePolicies, managed.Versions[index])
	}
	return true
}

// ListOutdatedBuckets returns the names of the account's buckets that may lack its limits.
func ListOutdatedBuckets(view statemachine.View, accountID string, version clusterversion.Version) (outdated []string, _ error) {
	account, err := ReadAccount(view, accountID)
	if account == nil {
		return nil, err
	}
	names, err := listAccountBucketNames(view, accountID)
	for _, name := range names {
		bucket, bucketErr := ReadBucketHeader(view, name)
		pending, pendingErr := readRecord[pb.PendingBucketChange](view, makeRecordKey(kindPendingChange, name))
		if err = errors.Join(err, bucketErr, pendingErr); pending != nil || !HasAccountLimits(bucket.GetConfig(), account, version) {
			outdated = append(outdated, name)
		}
	}
	return outdated, err
}

// HasOutdatedLimits reports whether the published bucket with this name belongs to an account, and a change below cluster
// version 6 would replace its limits.
func HasOutdatedLimits(view statemachine.View, name string) (bool, error) {
	bucket, err := ReadBucketHeader(view, name)
	if bucket.GetAccountId() == "" {
		return false, err
	}
	account, err := ReadAccount(view, bucket.AccountId)
	return account != nil && !GetAccountLimits(account).EqualVT(bucket.Config.AccountLimits), err
}

// listAccountBucketNames returns the names, ascending, of the account's buckets. Some may not be published yet.
func listAccountBucketNames(view statemachine.View, accountID string) (names []string, _ error) {
	lower, upper := getAccountBounds(kindAccountBucket, accountID)
	buckets, err := scanRecords[pb.Bucket](view, lower, upper, math.MaxInt)
	for _, bucket := range buckets {
		names = append(names, bucket.Name)
	}
	return names, err
}
