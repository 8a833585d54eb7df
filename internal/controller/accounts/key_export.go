package accounts

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxImportSize bounds the keys in one command.
const maxImportSize = 1 << 20

// ExportKeys returns the access to the buckets that are linked to peer.
func (m *Manager) ExportKeys(peer string) (export *pb.KeyExport, err error) {
	if err := m.options.Term.ReadView(func(view statemachine.View) error {
		export, err = systemstate.ReadKeyExport(view, peer)
		return err
	}); err != nil {
		return nil, err
	}
	if len(export.Buckets) == 0 {
		return nil, object.NewError(object.NotFound, "no bucket is linked to a site named %q; see `rangestore site status`", peer)
	}
	err = m.options.Keys.OpenAccessKeys(export.Keys...)
	for _, account := range export.Accounts {
		err = cmp.Or(err, m.options.Keys.OpenAccessKeys(account.Keys...))
	}
	m.options.Term.LogAudit("keys exported", "peer", peer, "key_count", len(export.Keys), "account_count", len(export.Accounts))
	return export, err
}

// keyImport is one run of ImportKeys.
type keyImport struct {
	*Manager
	export *pb.KeyExport
	result *pb.KeyImportResult
	// buckets holds the local buckets that have the link of the exported one, with their access, by name.
	buckets map[string]*pb.Bucket
	// absent has the earlier imports that the file lacks.
	absent pb.ImportAccess
}

// ImportKeys gives the keys of a peer's export their access here. Each step is repeatable, and grants reach only the buckets
// that are linked to that peer.
func (m *Manager) ImportKeys(ctx context.Context, export *pb.KeyExport) (*pb.KeyImportResult, error) {
	i := &keyImport{Manager: m, export: export, result: &pb.KeyImportResult{}, buckets: map[string]*pb.Bucket{}}
	if err := m.options.Term.ReadView(i.readLocalState); err != nil {
		return nil, err
	}
	requests, err := i.makeRequests()
	for _, request := range requests {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = i.proposeRequest(request)
		}
	}
	if err != nil {
		return nil, err
	}
	m.options.Term.LogAudit("keys imported", "peer", i.result.Peer, "key_count", i.result.KeyCount, "account_count", i.result.AccountCount,
		"disabled_count", i.result.DisabledCount)
	if err := i.configureBuckets(ctx); err != nil {
		return nil, err
	}
	var state *pb.SystemState
	if err := m.options.Term.ReadView(func(view statemachine.View) (err error) {
		state, err = systemstate.ReadState(view)
		return err
	}); err != nil {
		return nil, err
	}
	return i.result, m.options.Keys.SettleChange(ctx, state.ConfigVersion)
}

func (i *keyImport) readLocalState(view statemachine.View) error {
	for _, exported := range i.export.Buckets {
		bucket, err := systemstate.ReadBucketHeader(view, exported.Name)
		if link := bucket.GetConfig().GetLink(); object.IsLinked(link) && link.Id == exported.LinkId && link.Peer == cmp.Or(i.result.Peer, link.Peer) {
			i.result.Peer, i.buckets[bucket.Name] = link.Peer, bucket
			bucket.Access, err = systemstate.ReadBucketAccess(view, bucket.Name)
		} else {
			i.result.Omissions = append(i.result.Omissions, fmt.Sprintf("no bucket here has the link of bucket %.64q", exported.Name))
		}
		if err != nil {
			return err
		}
	}
	if len(i.buckets) == 0 {
		return object.NewError(object.NotFound, "no bucket of the file is linked here; run `rangestore site replicate` first, or export the keys again")
	}
	i.selectLinkedAccess()
	isExported := map[string]bool{}
	for _, key := range i.export.Keys {
		isExported["key "+key.Id] = true
	}
	for _, records := range i.export.Accounts {
		isExported["account "+records.Account.Id] = true
	}
	accessKeys, keysErr := systemstate.ReadAccessKeys(view)
	for _, key := range accessKeys {
		if key.ImportedFrom == i.result.Peer && key.AccountId == "" && !isExported["key "+key.Id] {
			i.absent.AbsentKeyIds = append(i.absent.AbsentKeyIds, key.Id)
		}
	}
	accounts, accountsErr := systemstate.ReadAccounts(view)
	for _, account := range accounts {
		if account.ImportedFrom == i.result.Peer && !isExported["account "+account.Id] {
			i.absent.AbsentAccountIds = append(i.absent.AbsentAccountIds, account.Id)
		}
	}
	return errors.Join(keysErr, accountsErr)
}

// selectLinkedAccess binds the grants of the export to the local buckets, and removes what reaches none of them.
func (i *keyImport) selectLinkedAccess() {
	for _, key := range i.export.Keys {
		key.AccountId, key.UserName, key.UserId = "", "", ""
		key.Grants = slices.DeleteFunc(key.Grants, func(grant *pb.Grant) bool { return i.buckets[grant.Bucket] == nil })
		for _, grant := range key.Grants {
			grant.BucketId = i.buckets[grant.Bucket].Id
		}
	}
	i.export.Keys = slices.DeleteFunc(i.export.Keys, func(key *pb.AccessKey) bool { return len(key.Grants) == 0 })
	i.export.Buckets = slices.DeleteFunc(i.export.Buckets, func(exported *pb.ExportedBucket) bool { return i.buckets[exported.Name] == nil })
	ownsBucket := map[string]bool{}
	for _, exported := range i.export.Buckets {
		ownsBucket[exported.AccountId] = exported.AccountId != ""
	}
	i.export.Accounts = slices.DeleteFunc(i.export.Accounts, func(records *pb.AccountRecords) bool { return !ownsBucket[records.Account.GetId()] })
}

// makeRequests fails before any change if a secret or a name is invalid.
func (i *keyImport) makeRequests() (requests []*pb.ImportAccess, err error) {
	sealKeys := func(accessKeys []*pb.AccessKey) {
		for index, key := range accessKeys {
			sealed, sealErr := i.options.Keys.SealAccessKey(key)
			accessKeys[index], err = sealed, cmp.Or(err, sealErr)
		}
	}
	sealKeys(i.export.Keys)
	requests, size := []*pb.ImportAccess{&i.absent}, 0
	for _, key := range i.export.Keys {
		if size += key.SizeVT(); size > maxImportSize {
			requests, size = append(requests, &pb.ImportAccess{}), key.SizeVT()
		}
		requests[len(requests)-1].Keys = append(requests[len(requests)-1].Keys, key)
	}
	for _, records := range i.export.Accounts {
		sealKeys(records.Keys)
		requests, err = append(requests, &pb.ImportAccess{Account: records}), cmp.Or(err, systemstate.ValidateAccountName(records.Account.Name))
	}
	return requests, err
}

func (i *keyImport) proposeRequest(request *pb.ImportAccess) error {
	request.Peer = i.result.Peer
	outcome, err := i.options.Buckets.ProposeAccountCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ImportAccess{ImportAccess: request}})
	if err != nil {
		return err
	}
	for _, id := range append(request.AbsentAccountIds, request.Account.GetAccount().GetId()) {
		i.index.InvalidateAccount(id)
	}
	result, step := i.result, outcome.KeyImport
	result.KeyCount, result.AccountCount = result.KeyCount+step.GetKeyCount(), result.AccountCount+step.GetAccountCount()
	result.DisabledCount, result.Omissions = result.DisabledCount+step.GetDisabledCount(), append(result.Omissions, step.GetOmissions()...)
	return nil
}

// configureBuckets copies the settings that limit the imported keys, and then the account, to each bucket.
func (i *keyImport) configureBuckets(ctx context.Context) error {
	isImported := map[string]bool{}
	if err := i.options.Term.ReadView(func(view statemachine.View) error {
		accounts, err := systemstate.ReadAccounts(view)
		for _, account := range accounts {
			isImported[account.Id] = account.ImportedFrom == i.result.Peer
		}
		return err
	}); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxParallelRefreshCount)
	for _, exported := range i.export.Buckets {
		if !isImported[exported.AccountId] {
			exported.AccountId = ""
		}
		group.Go(func() error {
			for _, change := range listBucketChanges(i.buckets[exported.Name], exported) {
				change.Name, change.RequestId = exported.Name, []byte(rand.Text())
				if _, err := i.options.Buckets.ChangeBucket(ctx, change, nil); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	for _, records := range i.export.Accounts {
		err = cmp.Or(err, i.refreshBuckets(ctx, records.Account.Id))
	}
	return err
}

func listBucketChanges(bucket *pb.Bucket, exported *pb.ExportedBucket) (changes []*pb.BucketChange) {
	policy, rules, minimum := exported.Access.GetPolicy(), exported.Access.GetCors(), exported.MinRetention
	if !object.IsReplica(bucket.Config.Link) {
		if bucket.AccountId != "" {
			return nil
		}
		// A bucket that was promoted before its first import lacks these. A primary keeps those that it has.
		policy, rules = cmp.Or(bucket.Access.GetPolicy(), policy), cmp.Or(bucket.Access.GetCors(), rules)
		minimum = cmp.Or(bucket.Config.MinRetention, minimum)
	}
	if !policy.EqualVT(bucket.Access.GetPolicy()) {
		changes = append(changes, &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: cmp.Or(policy, &pb.BucketPolicy{})}})
	}
	if !rules.EqualVT(bucket.Access.GetCors()) {
		changes = append(changes, &pb.BucketChange{Change: &pb.BucketChange_SetCors{SetCors: cmp.Or(rules, &pb.CorsRules{})}})
	}
	if minimum != nil && !minimum.EqualVT(bucket.Config.MinRetention) {
		changes = append(changes, &pb.BucketChange{Change: &pb.BucketChange_SetMinRetention{SetMinRetention: minimum}})
	}
	if id := exported.AccountId; id != "" && id != bucket.AccountId {
		changes = append(changes, &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: id}})
	}
	return changes
}
