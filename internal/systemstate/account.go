package systemstate

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// These are from cluster version 5. An account ID has a fixed length, so it needs no separator.
const (
	kindAccount       recordKind = 65 + iota // by ID: pb.Account
	kindAccountName                          // by name in lower case: pb.Account with only its ID
	kindUser                                 // by account ID and name in lower case: pb.User
	kindManagedPolicy                        // by account ID and name in lower case: pb.ManagedPolicy
	kindAccountBucket                        // by account ID and bucket name: pb.Bucket with only its name
	kindUsageDay                             // by account ID and day: pb.UsageDay
)

const (
	defaultMaxBucketCount   = 1000
	defaultMaxRetentionDays = 3653
	maxRetentionDays        = 36_525
)

var (
	accountIDPattern   = regexp.MustCompile(`^[0-9]{12}$`)
	accountNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN\pP\pS ]{0,127}$`)
)

func makeAccountKey(kind recordKind, accountID, name string) []byte {
	return makeRecordKey(kind, accountID+strings.Map(lowerASCII, name))
}

// lowerASCII does not depend on the Unicode tables of a build.
func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

func getAccountBounds(kind recordKind, accountID string) (lower, upper []byte) {
	lower = makeRecordKey(kind, accountID)
	return lower, keys.GetPrefixEnd(lower)
}

func newMissingAccountError(id string) error {
	return object.NewError(object.NotFound, "no account has the ID %.32q", id)
}

func (t *transaction) getAccount(id string) (*pb.Account, error) {
	account := &pb.Account{}
	if !t.getRecord(makeRecordKey(kindAccount, id), account) {
		return nil, newMissingAccountError(id)
	}
	return account, nil
}

func (t *transaction) putAccount(account *pb.Account) {
	account.Revision++
	t.putRecord(makeRecordKey(kindAccount, account.Id), account)
}

// changeAccount returns a state with only its configuration version, which keeps the outcome record small.
func (t *transaction) changeAccount(request *pb.AccountChange) (*pb.SystemResult, error) {
	previousVersion := t.state.ConfigVersion
	account, err := t.applyAccountChange(request)
	if err != nil {
		return nil, err
	}
	if t.state.ConfigVersion != previousVersion {
		t.putState()
	}
	return &pb.SystemResult{State: &pb.SystemState{ConfigVersion: t.state.ConfigVersion}, AccountRecords: &pb.AccountRecords{Account: account}}, nil
}

func (t *transaction) applyAccountChange(request *pb.AccountChange) (*pb.Account, error) {
	if created := request.GetCreate(); created != nil {
		return t.createAccount(request.AccountId, created)
	}
	account, err := t.getAccount(request.GetAccountId())
	if err != nil {
		return nil, err
	}
	switch change := request.Change.(type) {
	case *pb.AccountChange_UpdateSettings:
		if err = mergeAccountSettings(account, change.UpdateSettings); err == nil {
			t.putAccount(account)
			t.raiseConfigVersion(accesscache.GetAccountSubject(account.Id))
		}
	case *pb.AccountChange_SetQuotaState:
		if change.SetQuotaState.GetMaxBytes() == account.Settings.GetQuotaBytes() {
			account.IsQuotaExceeded, account.HasQuotaAllowance = change.SetQuotaState.GetIsExceeded(), change.SetQuotaState.GetHasAllowance()
			t.putAccount(account)
		}
	case *pb.AccountChange_Delete:
		err = t.deleteAccount(account)
	case *pb.AccountChange_ChangeKey:
		err = t.changeAccountKey(account.Id, change.ChangeKey)
	case *pb.AccountChange_ChangeIdentities:
		err = t.changeIdentities(account, change.ChangeIdentities)
	default:
		err = object.NewError(object.InvalidArgument, "the request for account %s names no change", account.Id)
	}
	return account, err
}

func makeDefaultAccountSettings() *pb.AccountSettings {
	return &pb.AccountSettings{
		QuotaBytes: new(int64), MaxBuckets: new(uint32(defaultMaxBucketCount)), MinRetentionDays: new(uint32),
		MaxRetentionDays: new(uint32(defaultMaxRetentionDays)), IsSuspended: new(bool),
	}
}

func (t *transaction) createAccount(id string, request *pb.Account) (*pb.Account, error) {
	account := &pb.Account{Id: id, Name: request.Name, CreatedAtUs: t.state.GetSample().GetWallUs(), Settings: makeDefaultAccountSettings()}
	nameKey := makeAccountKey(kindAccountName, "", account.Name)
	switch {
	case !accountIDPattern.MatchString(id):
		return nil, object.NewError(object.InvalidArgument, "account ID %.32q does not have 12 digits", id)
	case t.getRecord(nameKey, &pb.Account{}):
		return nil, object.NewError(object.EntityAlreadyExists, "an account is named %q already", account.Name)
	case t.getRecord(makeRecordKey(kindAccount, id), &pb.Account{}):
		return nil, object.NewError(object.Conflict, "account ID %s is in use", id)
	}
	if err := mergeAccountSettings(account, request.Settings); err != nil {
		return nil, err
	}
	t.putRecord(nameKey, &pb.Account{Id: id})
	t.putAccount(account)
	return account, nil
}

// ValidateAccountName is for the proposer of a new account. Apply must not depend on the Unicode tables of a build.
func ValidateAccountName(name string) error {
	if !accountNamePattern.MatchString(name) || strings.HasSuffix(name, " ") {
		return object.NewError(object.InvalidArgument,
			"name is %.130q, expected 1 to 128 printable characters that begin with a letter or digit, and do not end with a space", name)
	}
	return nil
}

// mergeAccountSettings treats a higher quota like setQuota.
func mergeAccountSettings(account *pb.Account, update *pb.AccountSettings) error {
	previous, update := account.Settings, cmp.Or(update, &pb.AccountSettings{})
	merged := &pb.AccountSettings{
		QuotaBytes: cmp.Or(update.QuotaBytes, previous.QuotaBytes), MaxBuckets: cmp.Or(update.MaxBuckets, previous.MaxBuckets),
		MinRetentionDays: cmp.Or(update.MinRetentionDays, previous.MinRetentionDays),
		MaxRetentionDays: cmp.Or(update.MaxRetentionDays, previous.MaxRetentionDays), IsSuspended: cmp.Or(update.IsSuspended, previous.IsSuspended),
	}
	switch minimum, maximum := merged.GetMinRetentionDays(), merged.GetMaxRetentionDays(); {
	case merged.GetQuotaBytes() < 0:
		return object.NewError(object.InvalidArgument, "quota_bytes is %d, expected 0 or more", merged.GetQuotaBytes())
	case maximum < 1 || maximum > maxRetentionDays:
		return object.NewError(object.InvalidArgument, "max_retention_days is %d, expected 1 to %d", maximum, maxRetentionDays)
	case minimum > maximum:
		return object.NewError(object.InvalidArgument, "min_retention_days is %d, which exceeds max_retention_days of %d", minimum, maximum)
	}
	account.IsQuotaExceeded = account.IsQuotaExceeded && merged.GetQuotaBytes() != 0 && merged.GetQuotaBytes() <= previous.GetQuotaBytes()
	account.Settings = merged
	return nil
}

func (t *transaction) deleteAccount(account *pb.Account) error {
	if account.BucketCount > 0 {
		return object.NewError(object.DeleteConflict, "account %s still has %d buckets", account.Id, account.BucketCount)
	}
	for _, id := range t.deleteIdentities(account) {
		t.deleteAccessKey(id)
	}
	t.deleteAccountRecords(account.Id, kindAccount, kindUsageDay)
	t.deleteRecord(makeAccountKey(kindAccountName, "", account.Name))
	t.raiseConfigVersion(accesscache.GetAccountSubject(account.Id))
	return nil
}

// deleteIdentities deletes the users and policies of an account, and returns the IDs of all its keys.
func (t *transaction) deleteIdentities(account *pb.Account) (keyIDs []string) {
	keyIDs = slices.Clone(account.RootKeyIds)
	lower, upper := getAccountBounds(kindUser, account.Id)
	visitBounds(t, lower, upper, func(user *pb.User) { keyIDs = append(keyIDs, user.KeyIds...) })
	t.deleteAccountRecords(account.Id, kindUser, kindManagedPolicy)
	return keyIDs
}

func (t *transaction) deleteAccountRecords(accountID string, kinds ...recordKind) {
	for _, kind := range kinds {
		lower, upper := getAccountBounds(kind, accountID)
		t.recordFailure("delete from", lower, t.batch.DeleteRange(lower, upper, nil))
	}
}
