package systemstate

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// ReadKeyExport returns the access to the buckets that are linked to peer, with sealed secrets.
func ReadKeyExport(view statemachine.View, peer string) (*pb.KeyExport, error) {
	state, stateErr := ReadState(view)
	buckets, bucketsErr := ReadBuckets(view)
	accessKeys, keysErr := ReadAccessKeys(view)
	if err := errors.Join(stateErr, bucketsErr, keysErr); err != nil {
		return nil, err
	}
	export, linked, accounts := &pb.KeyExport{}, map[string]*pb.Bucket{}, map[string]*pb.AccountRecords{}
	for _, bucket := range buckets {
		link := bucket.Config.GetLink()
		if !object.IsLinked(link) || link.Peer != peer {
			continue
		}
		access, err := ReadBucketAccess(view, bucket.Name)
		if id := bucket.AccountId; err == nil && id != "" && accounts[id] == nil {
			accounts[id], err = ReadWholeAccount(view, id)
		}
		if err != nil {
			return nil, err
		}
		if access != nil {
			access.IsPolicyLocal = false
		}
		linked[bucket.Name], export.Buckets = bucket, append(export.Buckets, &pb.ExportedBucket{
			Name: bucket.Name, LinkId: link.Id, AccountId: bucket.AccountId, Access: access, MinRetention: bucket.Config.MinRetention,
		})
	}
	for _, key := range accessKeys {
		stored := key.CloneVT()
		key.Grants = slices.DeleteFunc(key.Grants, func(grant *pb.Grant) bool {
			return !object.GetNamedGrant(stored, grant.Bucket).CoversBucket(linked[grant.Bucket])
		})
		if account := accounts[key.AccountId]; account != nil {
			account.Keys = append(account.Keys, key)
		} else if len(key.Grants) > 0 && key.Id != state.RootKeyId && !key.IsProvider {
			export.Keys = append(export.Keys, key)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(accounts)) {
		export.Accounts = append(export.Accounts, accounts[id])
	}
	return export, nil
}

// ListOmittedAccounts returns the sorted IDs of the accounts that own a bucket of export, and are not in it.
func ListOmittedAccounts(export *pb.KeyExport) []string {
	ids := map[string]bool{}
	for _, bucket := range export.Buckets {
		ids[bucket.AccountId] = true
	}
	delete(ids, "")
	for _, records := range export.Accounts {
		delete(ids, records.Account.GetId())
	}
	return slices.Sorted(maps.Keys(ids))
}

// ReadBucketAccess returns the policy and the CORS rules of a bucket, or nil.
func ReadBucketAccess(view statemachine.View, name string) (*pb.BucketAccess, error) {
	return readRecord[pb.BucketAccess](view, makeRecordKey(kindBucketAccess, name))
}

// ReadWholeAccount returns an account with its users and policies.
func ReadWholeAccount(view statemachine.View, id string) (*pb.AccountRecords, error) {
	account, accountErr := ReadAccount(view, id)
	all := &pb.NamePage{Limit: math.MaxInt32}
	users, usersErr := scanNamePage[pb.User](view, kindUser, id, all)
	policies, policiesErr := scanNamePage[pb.ManagedPolicy](view, kindManagedPolicy, id, all)
	return &pb.AccountRecords{Account: account, Users: users, Policies: policies}, errors.Join(accountErr, usersErr, policiesErr)
}
