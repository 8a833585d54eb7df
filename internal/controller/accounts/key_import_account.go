package accounts

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxAccountSize bounds the records of an account in one command.
const maxAccountSize = replica.MaxCommandSize - 1<<10

// accountImport is a valid account of the file that is absent here, or came from the peer.
type accountImport struct {
	// records has sealed keys. What one command cannot hold is in laterChanges instead.
	records      *pb.AccountRecords
	laterChanges []*pb.IdentityChange
	// buckets are those that have the account here already.
	buckets []*bucketImport
	// isChanged means that the earlier copy is absent or differs, and isStored that the file's one is in force.
	isChanged, isStored bool
}

func (a *accountImport) getID() string { return a.records.Account.Id }

// hasUser is false for a nil account.
func (a *accountImport) hasUser(id []byte) bool {
	return a != nil && slices.ContainsFunc(a.records.Users, func(user *pb.User) bool { return user.Id == string(id) })
}

// prepareAccounts selects the accounts that own a linked bucket, and omits those that cannot be imported.
func (i *keyImport) prepareAccounts() error {
	bucketsByID, keyCounts := map[string][]*bucketImport{}, map[string]int{}
	for _, bucket := range i.buckets {
		bucketsByID[bucket.exported.AccountId] = append(bucketsByID[bucket.exported.AccountId], bucket)
	}
	for _, key := range i.storedKeys {
		keyCounts[key.AccountId]++
	}
	for _, id := range systemstate.ListOmittedAccounts(i.export) {
		i.addOmission("the file lacks account %.32q, and any earlier copy is suspended", id)
	}
	for _, records := range i.export.Accounts {
		id := records.Account.GetId()
		buckets, stored := bucketsByID[id], i.storedAccounts[id]
		if delete(bucketsByID, id); id == "" || !slices.ContainsFunc(buckets, func(bucket *bucketImport) bool { return bucket.isLinked }) {
			continue
		}
		if stored != nil && stored.ImportedFrom != i.peer {
			i.addOmission("account %s exists here, and was not imported from this peer", id)
			continue
		}
		account := &accountImport{records: records}
		refusal := i.sealAccount(records)
		if refusal == nil {
			isEqual, err := i.equalsStoredAccount(records)
			if err != nil {
				return err
			}
			account.isChanged, refusal = !isEqual || keyCounts[id] != len(records.Keys), account.splitRecords()
		}
		if refusal != nil {
			i.addOmission("account %.32q cannot be imported, and any earlier copy is suspended: %v", id, refusal)
			continue
		}
		i.accounts = append(i.accounts, account)
		for _, bucket := range buckets {
			if bucket.account = account; bucket.local.AccountId == id {
				account.buckets = append(account.buckets, bucket)
			}
		}
	}
	return nil
}

// sealAccount returns the reason for which the records cannot be imported, or else seals their keys.
func (i *keyImport) sealAccount(records *pb.AccountRecords) (err error) {
	account := records.Account
	// An absent setting would keep the suspension of an earlier step.
	account.Settings = cmp.Or(account.Settings, &pb.AccountSettings{})
	account.Settings.IsSuspended = new(account.Settings.GetIsSuspended())
	records.Keys = slices.DeleteFunc(records.Keys, func(key *pb.AccessKey) bool {
		stored := i.storedKeys[key.Id]
		hasOtherOwner := stored != nil && stored.AccountId != account.Id
		if hasOtherOwner {
			i.addOmission("access key %s exists here, and was not imported from this peer", key.Id)
		}
		return hasOtherOwner
	})
	for index, key := range records.Keys {
		key.AccountId = account.Id
		if stored := i.storedKeys[key.Id]; stored.GetAccountId() == account.Id && stored.ImportedFrom != i.peer &&
			i.options.Term.GetState().Config.GetClusterVersion() < clusterversion.Version6 {
			return fmt.Errorf("its access key %s was also stored here, and is kept only from cluster version %d; "+
				"run `rangestore upgrade finalize`, and import again", key.Id, clusterversion.Version6)
		}
		if records.Keys[index], err = i.options.Keys.SealAccessKey(key); err != nil {
			return err
		}
	}
	return systemstate.ValidateImportedAccount(records)
}

// equalsStoredAccount does not notice a key that only the stored account has.
func (i *keyImport) equalsStoredAccount(records *pb.AccountRecords) (bool, error) {
	id := records.Account.Id
	if !records.Account.Settings.EqualVT(i.storedAccounts[id].GetSettings()) ||
		slices.ContainsFunc(records.Keys, i.changesKey) {
		return false, nil
	}
	var stored *pb.AccountRecords
	if err := i.options.Term.ReadView(func(view statemachine.View) (err error) {
		stored, err = systemstate.ReadWholeAccount(view, id)
		return err
	}); err != nil {
		return false, err
	}
	// Apply sets these fields.
	for _, user := range slices.Concat(stored.Users, records.Users) {
		user.Revision, user.KeyIds = 0, nil
	}
	for _, managed := range slices.Concat(stored.Policies, records.Policies) {
		managed.Revision = 0
	}
	return slices.EqualFunc(stored.Users, records.Users, (*pb.User).EqualVT) &&
		slices.EqualFunc(stored.Policies, records.Policies, (*pb.ManagedPolicy).EqualVT), nil
}

// splitRecords moves policies to laterChanges until the records fit into one command. An attached policy exists after each change.
func (a *accountImport) splitRecords() error {
	records, size := a.records, a.records.SizeVT()
	var userChanges []*pb.IdentityChange
	for index, user := range records.Users {
		if size > maxAccountSize && len(user.InlinePolicies)+len(user.Attachments) > 0 {
			records.Users[index] = &pb.User{Name: user.Name, Id: user.Id, Path: user.Path, CreatedAtUs: user.CreatedAtUs}
			size, userChanges = size-user.SizeVT()+records.Users[index].SizeVT(), append(userChanges, &pb.IdentityChange{User: user})
		}
	}
	for size > maxAccountSize && len(records.Policies) > 0 {
		managed := records.Policies[0]
		managed.Revision = 0
		size, records.Policies, a.laterChanges = size-managed.SizeVT(), records.Policies[1:], append(a.laterChanges, &pb.IdentityChange{Policy: managed})
	}
	a.laterChanges = append(a.laterChanges, userChanges...)
	if records.SizeVT() > maxAccountSize || slices.ContainsFunc(a.laterChanges, func(change *pb.IdentityChange) bool { return change.SizeVT() > maxImportSize }) {
		return fmt.Errorf("its users and keys have over %d bytes, or one user or policy has over %d", maxAccountSize, maxImportSize)
	}
	return nil
}

// storeAccount keeps the account suspended while it lacks some of its policies.
func (i *keyImport) storeAccount(account *accountImport) {
	records := account.records
	if !account.isChanged {
		account.isStored = true
		i.addResult(&pb.KeyImportResult{AccountCount: 1, KeyCount: uint32(len(records.Keys))})
		return
	}
	suspension := &pb.AccountSettings{IsSuspended: records.Account.Settings.IsSuspended}
	if len(account.laterChanges) > 0 {
		records.Account.Settings.IsSuspended = new(true)
	}
	step, err := i.proposeRequest(&pb.ImportAccess{Account: records})
	if step.GetAccountCount() == 0 {
		i.recordFailure(err)
		return
	}
	i.options.Term.LogAudit("account imported", "peer", i.peer, "account", account.getID(), "key_count", step.KeyCount, "user_count", len(records.Users))
	for _, change := range account.laterChanges {
		if err == nil {
			err = i.storeLaterChange(account.getID(), change)
		}
	}
	if err == nil && len(account.laterChanges) > 0 {
		err = i.proposeAccountChange(&pb.AccountChange{AccountId: account.getID(), Change: &pb.AccountChange_UpdateSettings{UpdateSettings: suspension}})
		i.index.InvalidateAccount(account.getID())
	}
	if account.isStored = err == nil; errors.Is(err, object.LimitExceeded) {
		i.addOmission("account %s is suspended: %v", account.getID(), err)
	} else {
		i.recordFailure(err)
	}
}

func (i *keyImport) storeLaterChange(accountID string, change *pb.IdentityChange) error {
	if user := change.User; user != nil {
		if err := i.options.Term.ReadView(func(view statemachine.View) error {
			stored, err := systemstate.ReadUser(view, accountID, user.Name)
			user.Revision = stored.GetRevision()
			return err
		}); err != nil {
			return err
		}
	}
	return i.proposeAccountChange(&pb.AccountChange{AccountId: accountID, Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: change}})
}

func (i *keyImport) proposeAccountChange(change *pb.AccountChange) error {
	_, err := i.options.Term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: change}})
	return err
}
