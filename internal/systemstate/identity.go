package systemstate

import (
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The limits of one account.
const (
	maxUserCount    = 5000
	maxPolicySize   = 16 << 20
	maxUserKeyCount = 2
	maxRootKeyCount = 100
	// documentOverhead is added to the size of each policy document, which bounds their number.
	documentOverhead = 256
)

func sumDocumentSizes(documents []*pb.PolicyDocument) (size int64) {
	for _, document := range documents {
		size += int64(len(document.Content)) + documentOverhead
	}
	return size
}

// changeIdentities knows only the limits. The rules of IAM are the proposer's, whose reads the revisions confirm.
func (t *transaction) changeIdentities(account *pb.Account, change *pb.IdentityChange) error {
	user, managed := change.GetUser(), change.GetPolicy()
	userKey, policyKey := makeAccountKey(kindUser, account.Id, user.GetName()), makeAccountKey(kindManagedPolicy, account.Id, managed.GetName())
	storedUser, storedPolicy := &pb.User{}, &pb.ManagedPolicy{}
	hasUser, hasPolicy := user != nil && t.getRecord(userKey, storedUser), managed != nil && t.getRecord(policyKey, storedPolicy)
	if user.GetRevision() != storedUser.Revision || managed.GetRevision() != storedPolicy.Revision {
		return object.NewError(object.Conflict, "user %q or policy %q has changed since it was read", user.GetName(), managed.GetName())
	}
	previousSize := account.PolicySize
	account.PolicySize -= sumDocumentSizes(storedUser.InlinePolicies) + sumDocumentSizes(storedPolicy.Versions)
	if hasUser {
		account.UserCount--
	}
	if user != nil && !change.DeletesUser {
		account.UserCount, account.PolicySize = account.UserCount+1, account.PolicySize+sumDocumentSizes(user.InlinePolicies)
	}
	if !change.GetDeletesPolicy() {
		account.PolicySize += sumDocumentSizes(managed.GetVersions())
	}
	if account.UserCount > maxUserCount || account.PolicySize > max(maxPolicySize, previousSize) {
		return object.NewError(object.LimitExceeded, "an account may have %d users and %d bytes of policies", maxUserCount, maxPolicySize)
	}

	t.putAccount(account)
	var subjects []accesscache.Subject
	if hasUser {
		subjects = append(subjects, accesscache.GetUserSubject(storedUser.Id))
	}
	if hasPolicy && storedPolicy.AttachmentCount > 0 && storedPolicy.DefaultVersionId != managed.DefaultVersionId {
		subjects = append(subjects, accesscache.GetAccountSubject(account.Id))
	}
	if len(subjects) > 0 {
		t.raiseConfigVersion(subjects...)
	}
	if user != nil {
		user.Revision, user.KeyIds = account.Revision, storedUser.KeyIds
		t.putOrDeleteRecord(userKey, user, change.DeletesUser)
	}
	if managed != nil {
		managed.Revision = account.Revision
		t.putOrDeleteRecord(policyKey, managed, change.DeletesPolicy)
	}
	return nil
}

func (t *transaction) putOrDeleteRecord(key []byte, record message, isDeletion bool) {
	if isDeletion {
		t.deleteRecord(key)
	} else {
		t.putRecord(key, record)
	}
}

// changeAccountKey reaches no key outside the account.
func (t *transaction) changeAccountKey(accountID string, change *pb.AccessKeyChange) error {
	if created := change.GetCreate(); created != nil {
		created.AccountId = accountID
	} else if stored := (&pb.AccessKey{}); !t.getRecord(makeRecordKey(kindAccessKey, change.GetId()), stored) || stored.AccountId != accountID {
		return object.NewError(object.NoSuchEntity, "the account has no access key with the ID %.128q", change.GetId())
	}
	_, err := t.changeAccessKey(change)
	if errors.Is(err, object.Conflict) {
		return object.NewError(object.EntityAlreadyExists, "the access key ID %s is or was in use", change.GetCreate().GetId())
	}
	return err
}

// updateKeyOwner adds key to the keys of its user or account, or removes it. It does nothing for a key without an account.
func (t *transaction) updateKeyOwner(key *pb.AccessKey, isAdded bool) error {
	if key.AccountId == "" {
		return nil
	}
	account, err := t.getAccount(key.AccountId)
	if err != nil {
		return err
	}
	user, userKey := &pb.User{}, makeAccountKey(kindUser, key.AccountId, key.UserName)
	ids, maxCount := &account.RootKeyIds, maxRootKeyCount
	if key.UserName != "" {
		if !t.getRecord(userKey, user) || user.Id != key.UserId {
			return object.NewError(object.NoSuchEntity, "the account has no user named %q", key.UserName)
		}
		ids, maxCount = &user.KeyIds, maxUserKeyCount
	}
	if *ids = slices.DeleteFunc(*ids, func(id string) bool { return id == key.Id }); isAdded {
		*ids = append(*ids, key.Id)
	}
	if len(*ids) > maxCount {
		return object.NewError(object.LimitExceeded, "a user may have %d access keys, and an account %d root keys", maxUserKeyCount, maxRootKeyCount)
	}
	if t.putAccount(account); key.UserName != "" {
		user.Revision = account.Revision
		t.putRecord(userKey, user)
	}
	return nil
}
