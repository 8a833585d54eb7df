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
		linked[bucket.Name] = bucket
		if id := bucket.AccountId; id != "" && accounts[id] == nil {
			records, err := ReadWholeAccount(view, id)
			if accounts[id] = records; err != nil {
				return nil, err
			}
		}
	}
	for _, bucket := range buckets {
		// The users of an account also reach the copy that an ended link has left at the peer.
		if linked[bucket.Name] == nil && (accounts[bucket.AccountId] == nil || bucket.Config.GetLink().GetPeer() != peer) {
			continue
		}
		access, err := ReadBucketAccess(view, bucket.Name)
		if err != nil {
			return nil, err
		}
		if access != nil {
			access.PolicyOrigin = pb.PolicyOrigin_POLICY_ORIGIN_UNKNOWN
		}
		export.Buckets = append(export.Buckets, &pb.ExportedBucket{Name: bucket.Name, LinkId: linked[bucket.Name].GetConfig().GetLink().GetId(),
			AccountId: bucket.AccountId, Access: access, MinRetention: bucket.Config.MinRetention})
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

// IsAccessKeyDeleted reports whether a key with this ID has been deleted, so that none can have it again.
func IsAccessKeyDeleted(view statemachine.View, id string) (bool, error) {
	record, err := readRecord[pb.Empty](view, makeRecordKey(kindDeletedAccessKey, id))
	return record != nil, err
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
