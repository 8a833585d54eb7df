package systemstate

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"regexp"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	minSecretSize    = 8
	maxSecretSize    = 128
	maxAccessKeySize = 256 << 10
	keyUseMargin     = time.Minute
)

// accessKeyIDPattern excludes the separators of a SigV4 credential.
var accessKeyIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{3,128}$`)

// NewAccessKey returns a key without grants, with a random ID and secret of the lengths that AWS uses.
func NewAccessKey(name string) *pb.AccessKey {
	var secret [30]byte
	rand.Read(secret[:])
	return &pb.AccessKey{Id: "RS" + rand.Text()[:18], Secret: base64.StdEncoding.EncodeToString(secret[:]), Name: name}
}

// ValidateSecret returns an InvalidArgument error if the secret of a new key is too short or too long.
func ValidateSecret(key *pb.AccessKey) error {
	if size := len(key.Secret); size < minSecretSize || size > maxSecretSize {
		return object.NewError(object.InvalidArgument, "the secret of access key %s has %d bytes, expected %d to %d",
			key.Id, size, minSecretSize, maxSecretSize)
	}
	return nil
}

// changeAccessKey returns the key without its secret, so that no outcome record holds one.
func (t *transaction) changeAccessKey(request *pb.AccessKeyChange) (*pb.SystemResult, error) {
	key, err := request.GetCreate(), error(nil)
	switch {
	case key.GetReplacesRoot():
		err = t.replaceRootKey(key)
	case key != nil:
		err = t.createAccessKey(key)
	default:
		key, err = t.updateAccessKey(request)
	}
	if err != nil {
		return nil, err
	}
	// From cluster version 5, no node has a record of a key that did not exist.
	if request.GetCreate() == nil || t.state.ClusterVersion < clusterversion.Version5 {
		t.raiseConfigVersion(accesscache.GetKeySubject(key.Id))
	}
	result := t.putState()
	key.Secret, key.SealedSecret, result.AccessKey = "", nil, key
	return result, nil
}

// ListRootGrants returns the grants with which a root key is created.
func ListRootGrants() []*pb.Grant { return []*pb.Grant{{Bucket: "*", Actions: []string{"*"}}} }

// replaceRootKey creates key as the root key, or promotes it if it exists. The former one keeps its grants, so that its clients can move before it is deleted.
func (t *transaction) replaceRootKey(key *pb.AccessKey) error {
	if key.IsProvider || key.AccountId != "" {
		return object.NewError(object.InvalidArgument, "the root key %s cannot be a provider key or belong to an account", key.Id)
	}
	key.ReplacesRoot, key.Grants = false, ListRootGrants()
	if err := t.createAccessKey(key); err != nil {
		return err
	}
	stored := &pb.AccessKey{}
	if t.getRecord(makeRecordKey(kindAccessKey, key.Id), stored); stored.IsDisabled {
		return object.NewError(object.Conflict, "access key %s is disabled, so it cannot become the root key", key.Id)
	}
	// A later import must not replace or disable the root key.
	stored.Grants, stored.ExpiresAtUs, stored.ImportedFrom = key.Grants, key.ExpiresAtUs, ""
	if err := t.putAccessKey(stored); err != nil {
		return err
	}
	t.raiseConfigVersion(accesscache.GetKeySubject(t.state.RootKeyId), accesscache.GetKeySubject(key.Id))
	t.state.RootKeyId = key.Id
	return nil
}

// createAccessKey refuses the ID of a deleted key, whose request tokens may still be stored.
func (t *transaction) createAccessKey(key *pb.AccessKey) error {
	if !accessKeyIDPattern.MatchString(key.GetId()) {
		return object.NewError(object.InvalidArgument, "access key ID %q does not match %v", key.GetId(), accessKeyIDPattern)
	}
	if err := ValidateSecret(key); key.SealedSecret == nil && err != nil {
		return err
	}
	if stored := (&pb.AccessKey{}); t.getRecord(makeRecordKey(kindAccessKey, key.Id), stored) {
		if stored.Secret == key.Secret && bytes.Equal(stored.SealedSecret, key.SealedSecret) && stored.Name == key.Name &&
			stored.AccountId == key.AccountId && stored.UserId == key.UserId && stored.IsProvider == key.IsProvider {
			return nil
		}
		return object.NewError(object.Conflict, "access key %s exists with another name or secret", key.Id)
	}
	if t.getRecord(makeRecordKey(kindDeletedAccessKey, key.Id), &pb.Empty{}) {
		return object.NewError(object.Conflict, "access key %s was deleted, and its ID cannot be used again", key.Id)
	}
	// The proposer of an account's key answers with its own date.
	if key.AccountId == "" {
		key.CreatedAtUs = t.state.GetSample().GetWallUs()
	}
	if err := t.updateKeyOwner(key, true); err != nil {
		return err
	}
	return t.putAccessKey(key)
}

func (t *transaction) updateAccessKey(request *pb.AccessKeyChange) (*pb.AccessKey, error) {
	if grant := request.GetGrant(); grant != nil {
		t.endFormat1Grants(grant.Bucket)
	}
	recordKey, key := makeRecordKey(kindAccessKey, request.GetId()), &pb.AccessKey{}
	if !t.getRecord(recordKey, key) {
		return nil, object.NewError(object.NotFound, "no access key has ID %q", request.GetId())
	}
	var err error
	switch change := request.Change.(type) {
	case *pb.AccessKeyChange_Grant:
		err = t.storeGrant(key, change.Grant)
	case *pb.AccessKeyChange_Revoke:
		err = removeGrant(key, change.Revoke)
	case *pb.AccessKeyChange_SetDisabled:
		if key.IsDisabled = change.SetDisabled; key.IsDisabled && t.state.ClusterVersion >= clusterversion.Version5 {
			key.DisableCount++
		}
	case *pb.AccessKeyChange_SetExpiresAtUs:
		key.ExpiresAtUs = change.SetExpiresAtUs
	case *pb.AccessKeyChange_Delete:
		t.deleteAccessKey(key.Id)
		return key, t.updateKeyOwner(key, false)
	default:
		err = object.NewError(object.InvalidArgument, "the request for access key %s names no change", key.Id)
	}
	if err != nil {
		return nil, err
	}
	return key, t.putAccessKey(key)
}

func (t *transaction) deleteAccessKey(id string) {
	t.updateGrantIndex(id, nil)
	t.deleteRecord(makeRecordKey(kindAccessKey, id))
	t.putRecord(makeRecordKey(kindDeletedAccessKey, id), &pb.Empty{})
}

// recordKeyUses skips deleted keys, and the uses that another gateway's report has made redundant. It replaces a date that a
// wrong cluster time has left in the future.
func (t *transaction) recordKeyUses(uses *pb.KeyUses) {
	margin := keyUseMargin.Microseconds()
	for _, use := range uses.GetKeys() {
		recordKey, key := makeRecordKey(kindAccessKey, use.Id), &pb.AccessKey{}
		if t.getRecord(recordKey, key) &&
			(use.LastUsedAtUs > key.LastUsedAtUs+margin || key.LastUsedAtUs > t.state.GetSample().GetWallUs()+margin) {
			key.LastUsedAtUs = use.LastUsedAtUs
			t.putRecord(recordKey, key)
		}
	}
}

func (t *transaction) putAccessKey(key *pb.AccessKey) error {
	if size := key.SizeVT(); size > maxAccessKeySize {
		return object.NewError(object.InvalidArgument,
			"access key %s would take %d bytes with its grants, expected at most %d", key.Id, size, maxAccessKeySize)
	}
	t.updateGrantIndex(key.Id, key.Grants)
	t.putRecord(makeRecordKey(kindAccessKey, key.Id), key)
	return nil
}

// storeGrant adds a grant to key, and from cluster version 3 binds it to the bucket that has its name.
func (t *transaction) storeGrant(key *pb.AccessKey, added *pb.Grant) error {
	if key.AccountId != "" {
		return object.NewError(object.InvalidArgument, "access key %s belongs to account %s, so policies give it its rights", key.Id, key.AccountId)
	}
	if t.state.ClusterVersion < clusterversion.Version3 {
		return addGrant(key, added)
	}
	return t.addBoundGrant(key, added, t.getBucket(added.GetBucket(), false))
}

// addBoundGrant adds a grant on bucket, which is nil if no bucket has the grant's name.
func (t *transaction) addBoundGrant(key *pb.AccessKey, added *pb.Grant, bucket *pb.Bucket) error {
	name := added.GetBucket()
	named := object.GetNamedGrant(key, name)
	named.PredatesVersion6 = t.state.ClusterVersion < clusterversion.Version6
	if bucket != nil && !named.CoversBucket(bucket) {
		// Otherwise the actions that were granted for another bucket of this name would be bound to this one.
		key.Grants = slices.DeleteFunc(key.Grants, func(grant *pb.Grant) bool { return grant.Bucket == name })
	}
	if err := addGrant(key, added); err != nil || name == object.GrantWildcard {
		return err
	}
	if bucket == nil && !object.AllowsCreation(key.Grants[findGrant(key, added)]) {
		return object.NewError(object.NoSuchBucket, "no bucket is named %q: create it first, or grant %s without a prefix",
			name, object.CreateBucketAction)
	}
	for _, grant := range key.Grants {
		if grant.Bucket == name {
			grant.BucketId = bucket.GetId()
		}
	}
	return nil
}

func findGrant(key *pb.AccessKey, scope *pb.Grant) int {
	return slices.IndexFunc(key.Grants, func(grant *pb.Grant) bool {
		return grant.Bucket == scope.GetBucket() && grant.Prefix == scope.GetPrefix()
	})
}

func addGrant(key *pb.AccessKey, added *pb.Grant) error {
	if added.GetBucket() == "" || len(added.Actions) == 0 {
		return object.NewError(object.InvalidArgument, "a grant to access key %s needs a bucket and at least one action", key.Id)
	}
	index := findGrant(key, added)
	if index < 0 {
		index = len(key.Grants)
		key.Grants = append(key.Grants, &pb.Grant{Bucket: added.Bucket, Prefix: added.Prefix})
	}
	grant := key.Grants[index]
	grant.Actions = slices.Compact(slices.Sorted(slices.Values(append(grant.Actions, added.Actions...))))
	return nil
}

// removeGrant fails unless it removes all that was named, so a mistyped revocation is not a success.
func removeGrant(key *pb.AccessKey, removed *pb.Grant) error {
	index := findGrant(key, removed)
	if index < 0 {
		return object.NewError(object.NotFound, "access key %s has no grant for bucket %q and prefix %q",
			key.Id, removed.GetBucket(), removed.GetPrefix())
	}
	grant := key.Grants[index]
	removesAll := len(removed.Actions) == 0 || slices.Contains(removed.Actions, "*")
	if !removesAll {
		for _, action := range removed.Actions {
			if !slices.Contains(grant.Actions, action) || slices.Contains(grant.Actions, "*") {
				return object.NewError(object.NotFound,
					"cannot revoke action %q of access key %s from a grant of the actions %q; revoke the whole grant instead",
					action, key.Id, grant.Actions)
			}
		}
		grant.Actions = slices.DeleteFunc(grant.Actions, func(action string) bool { return slices.Contains(removed.Actions, action) })
	}
	if removesAll || len(grant.Actions) == 0 {
		key.Grants = slices.Delete(key.Grants, index, index+1)
	}
	return nil
}
