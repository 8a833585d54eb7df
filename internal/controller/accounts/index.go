package accounts

import (
	"maps"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxLoadCount bounds the accounts of one read of the system range.
const maxLoadCount = 256

// entry is immutable.
type entry struct {
	account   *pb.Account
	bucketIDs []uint64
	// isOutdated means that a bucket lacks the account's limits.
	isOutdated bool
}

// sumUsedBytes returns the usage of all buckets of the account.
func (e *entry) sumUsedBytes(measured map[uint64]buckets.UsedBytes) (sum buckets.UsedBytes) {
	for _, id := range e.bucketIDs {
		sum.Count, sum.IsLowerBound = sum.Count+measured[id].Count, sum.IsLowerBound || measured[id].IsLowerBound
	}
	return sum
}

// Index holds the accounts with their buckets, so that no periodic task reads all records.
type Index struct {
	term Term

	// loadMutex orders the loads, and guards entries, which is nil before the first, and the cluster version for which they hold.
	loadMutex      sync.Mutex
	entries        map[string]*entry
	clusterVersion clusterversion.Version
	// changedIDs has the accounts to load again.
	changedIDs sync.Map
}

// NewIndex returns the Index of one term.
func NewIndex(term Term) *Index { return &Index{term: term} }

// InvalidateAccount follows a change of the account or of one of its buckets. It never blocks, and ignores an empty ID.
func (x *Index) InvalidateAccount(id string) {
	if id != "" {
		x.changedIDs.Store(id, true)
	}
}

// listEntries returns the accounts that isSelected accepts, after it has loaded the changed ones.
func (x *Index) listEntries(isSelected func(*entry) bool) ([]*entry, error) {
	x.loadMutex.Lock()
	defer x.loadMutex.Unlock()
	if version := x.term.GetClusterVersion(); x.entries == nil || version != x.clusterVersion {
		if err := x.term.ReadView(x.invalidateAll); err != nil {
			return nil, err
		}
		x.entries, x.clusterVersion = map[string]*entry{}, version
	}
	var changedIDs []string
	for id := range x.changedIDs.Range {
		changedIDs = append(changedIDs, id.(string))
	}
	for ids := range slices.Chunk(changedIDs, maxLoadCount) {
		if err := x.loadEntries(ids); err != nil {
			return nil, err
		}
	}
	var selected []*entry
	for _, candidate := range x.entries {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	return selected, nil
}

func (x *Index) invalidateAll(view statemachine.View) error {
	accounts, err := systemstate.ReadAccounts(view)
	for _, account := range accounts {
		x.InvalidateAccount(account.Id)
	}
	return err
}

func (x *Index) loadEntries(ids []string) error {
	loaded := map[string]*entry{}
	for _, id := range ids {
		x.changedIDs.Delete(id)
	}
	err := x.term.ReadView(func(view statemachine.View) error {
		for _, id := range ids {
			if next, err := readEntry(view, id, x.clusterVersion); err != nil {
				return err
			} else if next != nil {
				loaded[id] = next
			}
		}
		return nil
	})
	for _, id := range ids {
		if delete(x.entries, id); err != nil {
			x.InvalidateAccount(id)
		}
	}
	if err == nil {
		maps.Copy(x.entries, loaded)
	}
	return err
}

// readEntry returns nil if no account has the ID.
func readEntry(view statemachine.View, id string, version clusterversion.Version) (*entry, error) {
	account, err := systemstate.ReadAccount(view, id)
	if account == nil {
		return nil, err
	}
	loaded := &entry{account: account}
	published, err := systemstate.ReadBucketPage(view, &pb.ListBuckets{AccountId: id})
	for _, bucket := range published {
		loaded.bucketIDs = append(loaded.bucketIDs, bucket.Id)
		loaded.isOutdated = loaded.isOutdated || !systemstate.HasAccountLimits(bucket.Config, account, version)
	}
	return loaded, err
}

func listBucketIDs(entries []*entry) (ids []uint64) {
	for _, listed := range entries {
		ids = append(ids, listed.bucketIDs...)
	}
	return ids
}
