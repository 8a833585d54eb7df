package systemstate

import (
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// accessImport is the execution of one pb.ImportAccess. It omits what it cannot import, and rejects nothing.
type accessImport struct {
	*transaction
	peer     string
	result   pb.KeyImportResult
	subjects []accesscache.Subject
}

func (t *transaction) importAccess(request *pb.ImportAccess) *pb.SystemResult {
	i := &accessImport{transaction: t, peer: request.Peer}
	for _, key := range request.Keys {
		i.importKey(key)
	}
	if request.Account != nil {
		i.importAccount(request.Account)
	}
	for _, id := range request.AbsentKeyIds {
		if key := (&pb.AccessKey{}); t.getRecord(makeRecordKey(kindAccessKey, id), key) && key.ImportedFrom == i.peer && !key.IsDisabled {
			key.IsDisabled, key.DisableCount = true, key.DisableCount+1
			t.putRecord(makeRecordKey(kindAccessKey, id), key)
			i.result.DisabledCount, i.subjects = i.result.DisabledCount+1, append(i.subjects, accesscache.GetKeySubject(id))
		}
	}
	for _, id := range request.AbsentAccountIds {
		if account, _ := t.getAccount(id); account.GetImportedFrom() == i.peer && !account.Settings.GetIsSuspended() {
			account.Settings.IsSuspended = new(true)
			t.putAccount(account)
			i.result.DisabledCount, i.subjects = i.result.DisabledCount+1, append(i.subjects, accesscache.GetAccountSubject(id))
		}
	}
	if len(i.subjects) > 0 {
		t.raiseConfigVersion(i.subjects...)
		t.putState()
	}
	return &pb.SystemResult{KeyImport: &i.result}
}

func (i *accessImport) addOmission(format string, arguments ...any) {
	i.result.Omissions = append(i.result.Omissions, fmt.Sprintf(format, arguments...))
}

// importKey takes only the fields that the peer may choose. The proposer has bound the grants.
func (i *accessImport) importKey(exported *pb.AccessKey) (isImported bool) {
	id, stored := exported.Id, &pb.AccessKey{}
	isStored := i.getRecord(makeRecordKey(kindAccessKey, id), stored)
	key := &pb.AccessKey{
		Id: id, Name: exported.Name, SealedSecret: exported.SealedSecret, Grants: exported.Grants, CreatedAtUs: exported.CreatedAtUs,
		IsDisabled: exported.IsDisabled, ExpiresAtUs: exported.ExpiresAtUs, AccountId: exported.AccountId, UserName: exported.UserName,
		UserId: exported.UserId, ImportedFrom: i.peer, LastUsedAtUs: stored.LastUsedAtUs, DisableCount: stored.DisableCount,
	}
	if key.IsDisabled && !stored.IsDisabled {
		key.DisableCount++
	}
	// The import replaces all keys of its account, so it would delete one that it omits.
	adoptsKey := key.AccountId != "" && i.state.ClusterVersion >= clusterversion.Version6
	switch {
	case !accessKeyIDPattern.MatchString(id):
		i.addOmission("access key %.130q has an invalid ID", id)
	case isStored && (stored.ImportedFrom != i.peer && !adoptsKey || stored.AccountId != key.AccountId):
		i.addOmission("access key %s exists here, and was not imported from this peer", id)
	case i.getRecord(makeRecordKey(kindDeletedAccessKey, id), &pb.Empty{}):
		i.addOmission("access key %s was deleted here", id)
	case i.putAccessKey(key) != nil:
		i.addOmission("access key %s is too large", id)
	default:
		if i.result.KeyCount++; isStored && !key.EqualVT(stored) {
			i.subjects = append(i.subjects, accesscache.GetKeySubject(id))
		}
		return true
	}
	return false
}

// importAccount replaces the settings, users, policies and keys of an account. Its buckets and usage stay.
func (i *accessImport) importAccount(records *pb.AccountRecords) {
	exported := records.Account
	account, err := i.getAccount(exported.GetId())
	switch {
	case err != nil:
		account, err = i.createAccount(exported.GetId(), exported)
	case account.ImportedFrom != i.peer:
		i.addOmission("account %s exists here, and was not imported from this peer", account.Id)
		return
	default:
		err = mergeAccountSettings(account, exported.Settings)
	}
	if err != nil {
		i.addOmission("account %.32q: %v", exported.GetId(), err)
		return
	}
	formerKeyIDs := i.deleteIdentities(account)
	account.ImportedFrom, account.UserCount, account.PolicySize = i.peer, uint32(len(records.Users)), 0
	keysByUserID := map[string][]*pb.AccessKey{}
	for _, key := range records.Keys {
		keysByUserID[key.UserId] = append(keysByUserID[key.UserId], key)
	}
	isImported := map[string]bool{}
	importKeys := func(user *pb.User) (ids []string) {
		for _, key := range keysByUserID[user.GetId()] {
			if key.AccountId, key.UserName, key.Grants = account.Id, user.GetName(), nil; i.importKey(key) {
				ids, isImported[key.Id] = append(ids, key.Id), true
			}
		}
		return ids
	}
	account.RootKeyIds = importKeys(nil)
	for _, user := range records.Users {
		user.Revision, user.KeyIds, account.PolicySize = account.Revision+1, importKeys(user), account.PolicySize+sumDocumentSizes(user.InlinePolicies)
		i.putRecord(makeAccountKey(kindUser, account.Id, user.Name), user)
	}
	for _, managed := range records.Policies {
		managed.Revision, account.PolicySize = account.Revision+1, account.PolicySize+sumDocumentSizes(managed.Versions)
		i.putRecord(makeAccountKey(kindManagedPolicy, account.Id, managed.Name), managed)
	}
	for _, id := range slices.DeleteFunc(formerKeyIDs, func(id string) bool { return isImported[id] }) {
		i.deleteAccessKey(id)
	}
	i.putAccount(account)
	i.result.AccountCount, i.subjects = i.result.AccountCount+1, append(i.subjects, accesscache.GetAccountSubject(account.Id))
}
