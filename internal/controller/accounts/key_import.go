package accounts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// maxImportSize bounds the keys in one command, and maxImportIDCount its IDs.
	maxImportSize    = 1 << 20
	maxImportIDCount = 4096
)

// keyImport is one run of ImportKeys.
//
// The rights of a key come from its own records and from the restrictions of its buckets, which are their policies and minimum
// retentions. No command holds both. If both change, the key is therefore refused until both are stored, so that it never has
// its old records with the new restrictions, or the reverse. After a failure it stays refused.
type keyImport struct {
	*Manager
	export *pb.KeyExport
	peer   string
	// storedKeys and storedAccounts hold all local records, by ID.
	storedKeys     map[string]*pb.AccessKey
	storedAccounts map[string]*pb.Account
	// buckets holds the exported buckets that exist here, by name.
	buckets  map[string]*bucketImport
	accounts []*accountImport

	mutex  sync.Mutex
	result *pb.KeyImportResult
	// failure is the first error that a repetition may not get. The import continues with what does not depend on the failed step.
	failure error
}

// ImportKeys gives the keys of a peer's export their access here. Each step is repeatable, and grants reach only the buckets
// that are linked to that peer.
func (m *Manager) ImportKeys(ctx context.Context, export *pb.KeyExport) (*pb.KeyImportResult, error) {
	select {
	case m.importSlot <- struct{}{}:
		defer func() { <-m.importSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	i := &keyImport{Manager: m, export: export, result: &pb.KeyImportResult{}, buckets: map[string]*bucketImport{},
		storedKeys: map[string]*pb.AccessKey{}, storedAccounts: map[string]*pb.Account{}}
	if err := m.options.Term.ReadView(i.readLocalState); err != nil {
		return nil, err
	}
	if i.result.Peer = i.peer; i.peer == "" {
		return nil, object.NewError(object.NotFound, "no bucket of the file is linked here; run `rangestore site replicate` first, or export the keys again")
	}
	i.prepareKeys()
	i.findRevokedOwnKeys()
	if err := i.prepareAccounts(); err != nil {
		return nil, err
	}
	for _, bucket := range i.buckets {
		i.planBucketChanges(bucket)
	}
	// A caller that leaves must not leave keys refused.
	err := i.runSteps(context.WithoutCancel(ctx))
	err = cmp.Or(i.failure, err)
	slices.Sort(i.result.Omissions)
	m.options.Term.LogAudit("keys imported", "peer", i.peer, "key_count", i.result.KeyCount, "account_count", i.result.AccountCount,
		"disabled_count", i.result.DisabledCount, "omission_count", len(i.result.Omissions), "is_complete", err == nil)
	if err != nil {
		return nil, err
	}
	return i.result, nil
}

func (i *keyImport) readLocalState(view statemachine.View) error {
	for _, exported := range i.export.Buckets {
		bucket, err := systemstate.ReadBucketHeader(view, exported.Name)
		link := bucket.GetConfig().GetLink()
		isLinked := object.IsLinked(link) && link.Id == exported.LinkId && link.Peer == cmp.Or(i.peer, link.Peer)
		if isLinked {
			i.peer = link.Peer
		} else if exported.LinkId != 0 {
			i.addOmission("no bucket here has the link of bucket %.64q", exported.Name)
		}
		// The users of an account also reach a bucket whose link has ended, here or at the peer.
		if isLinked || exported.AccountId != "" && exported.AccountId == bucket.GetAccountId() {
			i.buckets[bucket.Name] = &bucketImport{local: bucket, exported: exported, isLinked: isLinked}
			bucket.Access, err = systemstate.ReadBucketAccess(view, bucket.Name)
		}
		if err != nil {
			return err
		}
	}
	accessKeys, keysErr := systemstate.ReadAccessKeys(view)
	for _, key := range accessKeys {
		i.storedKeys[key.Id] = key
	}
	accounts, accountsErr := systemstate.ReadAccounts(view)
	for _, account := range accounts {
		i.storedAccounts[account.Id] = account
	}
	errs := []error{keysErr, accountsErr, i.omitDeletedKeys(view, &i.export.Keys)}
	for _, records := range i.export.Accounts {
		errs = append(errs, i.omitDeletedKeys(view, &records.Keys))
	}
	return errors.Join(errs...)
}

// omitDeletedKeys removes what apply would omit, and what would otherwise count as a change in every import.
func (i *keyImport) omitDeletedKeys(view statemachine.View, accessKeys *[]*pb.AccessKey) (err error) {
	*accessKeys = slices.DeleteFunc(*accessKeys, func(key *pb.AccessKey) (isDeleted bool) {
		if err == nil && i.storedKeys[key.Id] == nil {
			if isDeleted, err = systemstate.IsAccessKeyDeleted(view, key.Id); isDeleted {
				i.addOmission("access key %s was deleted here", key.Id)
			}
		}
		return isDeleted
	})
	return err
}

// findRevokedOwnKeys marks the buckets on which a key that the import leaves alone has a grant that the file does not give it.
func (i *keyImport) findRevokedOwnKeys() {
	exportedKeys, rootKeyID := map[string]*pb.AccessKey{}, i.options.Term.GetState().Config.GetRootKeyId()
	for _, key := range i.export.Keys {
		exportedKeys[key.Id] = key
	}
	for id, stored := range i.storedKeys {
		if stored.ImportedFrom == i.peer || stored.IsDisabled {
			continue
		}
		exported := exportedKeys[id]
		for _, grant := range stored.Grants {
			// No file has such a grant. That of the root key does not count, because no Deny could then be removed.
			if grant.Bucket == "*" && id != rootKeyID {
				for _, bucket := range i.buckets {
					bucket.hasRevokedOwnKey = true
				}
			}
			isGranted := slices.ContainsFunc(exported.GetGrants(), func(other *pb.Grant) bool {
				return other.Bucket == grant.Bucket && other.Prefix == grant.Prefix && slices.Equal(other.Actions, grant.Actions)
			})
			if bucket := i.buckets[grant.Bucket]; bucket != nil && (!isGranted || exported.IsDisabled || exported.ExpiresAtUs != stored.ExpiresAtUs) {
				bucket.hasRevokedOwnKey = true
			}
		}
	}
}

// prepareKeys seals the keys without an account, binds their grants to the linked buckets, and removes those that reach none.
func (i *keyImport) prepareKeys() {
	var prepared []*pb.AccessKey
	for _, key := range i.export.Keys {
		key.AccountId, key.UserName, key.UserId = "", "", ""
		key.Grants = slices.DeleteFunc(key.Grants, func(grant *pb.Grant) bool {
			return i.buckets[grant.Bucket] == nil || !i.buckets[grant.Bucket].isLinked
		})
		for _, grant := range key.Grants {
			grant.BucketId = i.buckets[grant.Bucket].local.Id
		}
		sealed, err := i.options.Keys.SealAccessKey(key)
		if err != nil || sealed.SizeVT() > maxImportSize {
			i.addOmission("access key %.130q has an invalid secret, or is too large", key.Id)
		} else if len(key.Grants) > 0 {
			prepared = append(prepared, sealed)
			for _, grant := range key.Grants {
				i.buckets[grant.Bucket].hasChangedKey = i.buckets[grant.Bucket].hasChangedKey || i.changesKey(sealed)
			}
		}
	}
	i.export.Keys = prepared
}

// changesKey reports whether the import of a sealed key may change what it can do here.
func (i *keyImport) changesKey(key *pb.AccessKey) bool {
	stored := i.storedKeys[key.Id]
	if stored == nil {
		return true
	}
	selectRights := func(key *pb.AccessKey) *pb.AccessKey {
		return &pb.AccessKey{SealedSecret: key.SealedSecret, Grants: key.Grants, IsDisabled: key.IsDisabled, ExpiresAtUs: key.ExpiresAtUs, UserId: key.UserId}
	}
	isReplaced := stored.AccountId == key.AccountId && (stored.ImportedFrom == i.peer || key.AccountId != "")
	return isReplaced && (stored.ImportedFrom != i.peer || !selectRights(stored).EqualVT(selectRights(key)))
}

// listGrantedBuckets returns the buckets of a prepared key.
func (i *keyImport) listGrantedBuckets(key *pb.AccessKey) (granted []*bucketImport) {
	for _, grant := range key.Grants {
		granted = append(granted, i.buckets[grant.Bucket])
	}
	return granted
}

// runSteps fails if no further step is safe. Revocations come before anything that can wait for a range.
func (i *keyImport) runSteps(ctx context.Context) error {
	var readyKeys, heldKeys []*pb.AccessKey
	var readyAccounts, heldAccounts []*accountImport
	var heldKeyIDs, heldAccountIDs []string
	for _, key := range i.export.Keys {
		if i.changesKey(key) && slices.ContainsFunc(i.listGrantedBuckets(key), (*bucketImport).lacksRestrictions) {
			heldKeys, heldKeyIDs = append(heldKeys, key), append(heldKeyIDs, key.Id)
		} else {
			readyKeys = append(readyKeys, key)
		}
	}
	for _, account := range i.accounts {
		if account.isChanged && slices.ContainsFunc(account.buckets, (*bucketImport).lacksRestrictions) {
			heldAccounts, heldAccountIDs = append(heldAccounts, account), append(heldAccountIDs, account.getID())
		} else {
			readyAccounts = append(readyAccounts, account)
		}
	}
	disabledCount, err := i.disableCopies(i.listAbsentIDs())
	if i.result.DisabledCount = disabledCount; err != nil {
		return err
	}
	if err := i.storeKeys(readyKeys); err != nil {
		return err
	}
	runInParallel(readyAccounts, i.storeAccount)
	if _, err := i.disableCopies(heldKeyIDs, heldAccountIDs); err != nil {
		return err
	}

	var buckets, otherBuckets []*bucketImport
	for _, bucket := range i.buckets {
		if buckets = append(buckets, bucket); bucket.account == nil || !bucket.account.isChanged || bucket.local.AccountId == "" {
			otherBuckets = append(otherBuckets, bucket)
		}
	}
	if slices.ContainsFunc(buckets, (*bucketImport).hasPendingRestrictions) {
		if err := i.waitForGateways(ctx, i.options.Keys.WaitForConfigExpiry); err != nil {
			return err
		}
	}
	restrictBucket := func(bucket *bucketImport) { i.storeRestrictions(ctx, bucket) }
	var group sync.WaitGroup
	group.Go(func() { runInParallel(otherBuckets, restrictBucket) })
	runInParallel(heldAccounts, func(account *accountImport) {
		runInParallel(account.buckets, restrictBucket)
		if index := slices.IndexFunc(account.buckets, (*bucketImport).lacksRestrictions); index >= 0 {
			i.addOmission("account %s is suspended, because bucket %q lacks its policy", account.getID(), account.buckets[index].local.Name)
		} else {
			i.storeAccount(account)
		}
	})
	group.Wait()
	i.recordFailure(i.storeKeys(slices.DeleteFunc(heldKeys, func(key *pb.AccessKey) bool {
		isRefused := slices.ContainsFunc(i.listGrantedBuckets(key), (*bucketImport).lacksRestrictions)
		if isRefused {
			i.addOmission("access key %.130q is refused here, because one of its buckets lacks the policy of the file", key.Id)
		}
		return isRefused
	})))

	runInParallel(buckets, func(bucket *bucketImport) { i.completeBucket(ctx, bucket) })
	runInParallel(i.accounts, func(account *accountImport) { i.recordFailure(i.refreshBuckets(ctx, account.getID())) })
	return i.waitForGateways(ctx, i.options.Keys.SettleChange)
}

func runInParallel[Item any](items []Item, run func(Item)) {
	var group errgroup.Group
	group.SetLimit(maxParallelRefreshCount)
	for _, item := range items {
		group.Go(func() error { run(item); return nil })
	}
	_ = group.Wait() // No task fails.
}

// waitForGateways calls wait with the current version of the configuration.
func (i *keyImport) waitForGateways(ctx context.Context, wait func(ctx context.Context, configVersion uint64) error) error {
	var state *pb.SystemState
	if err := i.options.Term.ReadView(func(view statemachine.View) (err error) {
		state, err = systemstate.ReadState(view)
		return err
	}); err != nil {
		return err
	}
	return wait(ctx, state.ConfigVersion)
}

// listAbsentIDs returns the earlier imports of which the file has no valid copy.
func (i *keyImport) listAbsentIDs() (keyIDs, accountIDs []string) {
	hasKey, hasAccount := map[string]bool{}, map[string]bool{}
	for _, key := range i.export.Keys {
		hasKey[key.Id] = true
	}
	for _, account := range i.accounts {
		hasAccount[account.getID()] = true
	}
	for id, key := range i.storedKeys {
		if key.ImportedFrom == i.peer && key.AccountId == "" && !hasKey[id] {
			keyIDs = append(keyIDs, id)
		}
	}
	for id, account := range i.storedAccounts {
		if account.ImportedFrom == i.peer && !hasAccount[id] {
			accountIDs = append(accountIDs, id)
		}
	}
	return keyIDs, accountIDs
}

// disableCopies disables the keys and suspends the accounts with these IDs that are from the peer, and counts those that were active.
func (i *keyImport) disableCopies(keyIDs, accountIDs []string) (count uint32, _ error) {
	var requests []*pb.ImportAccess
	for ids := range slices.Chunk(keyIDs, maxImportIDCount) {
		requests = append(requests, &pb.ImportAccess{AbsentKeyIds: ids})
	}
	for ids := range slices.Chunk(accountIDs, maxImportIDCount) {
		requests = append(requests, &pb.ImportAccess{AbsentAccountIds: ids})
	}
	for _, request := range requests {
		step, err := i.proposeRequest(request)
		if count += step.GetDisabledCount(); err != nil {
			return count, err
		}
	}
	return count, nil
}

func (i *keyImport) storeKeys(accessKeys []*pb.AccessKey) error {
	for len(accessKeys) > 0 {
		count := 0
		for size := 0; count < len(accessKeys) && size < maxImportSize; count++ {
			size += accessKeys[count].SizeVT()
		}
		if _, err := i.proposeRequest(&pb.ImportAccess{Keys: accessKeys[:count]}); err != nil {
			return err
		}
		accessKeys = accessKeys[count:]
	}
	return nil
}

func (i *keyImport) proposeRequest(request *pb.ImportAccess) (*pb.KeyImportResult, error) {
	request.Peer = i.peer
	outcome, err := i.options.Buckets.ProposeAccountCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ImportAccess{ImportAccess: request}})
	if err != nil {
		return nil, err
	}
	for _, id := range append(slices.Clip(request.AbsentAccountIds), request.Account.GetAccount().GetId()) {
		i.index.InvalidateAccount(id)
	}
	i.addResult(outcome.KeyImport)
	return outcome.KeyImport, nil
}

func (i *keyImport) addResult(step *pb.KeyImportResult) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	result := i.result
	result.KeyCount, result.AccountCount = result.KeyCount+step.GetKeyCount(), result.AccountCount+step.GetAccountCount()
	result.Omissions = append(result.Omissions, step.GetOmissions()...)
}

func (i *keyImport) addOmission(format string, arguments ...any) {
	i.addResult(&pb.KeyImportResult{Omissions: []string{fmt.Sprintf(format, arguments...)}})
}

// recordFailure ignores nil.
func (i *keyImport) recordFailure(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.failure = cmp.Or(i.failure, err)
}
