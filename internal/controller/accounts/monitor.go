package accounts

import (
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// RunMonitor compares the usage of accounts with their quotas, and brings changed limits to their buckets.
func (m *Manager) RunMonitor() {
	// changingIDs has the accounts whose refreshes are being started, and refreshingNames the buckets with a running one, which an
	// unavailable range can hold up.
	var changingIDs, refreshingNames sync.Map
	for m.options.Term.SleepFor(buckets.QuotaInterval) {
		entries, err := m.index.listEntries(func(e *entry) bool { return e.isOutdated || e.account.Settings.GetQuotaBytes() > 0 })
		logFailure(m.options, "account quota check failed and will be retried", err)
		measured := m.options.Buckets.MeasureBuckets(m.options.Term.GetContext(), listBucketIDs(entries))
		for _, current := range entries {
			state := systemstate.GetAccountQuota(current.account)
			if state.MaxBytes > 0 {
				state = current.sumUsedBytes(measured).AssessQuota(state, clusterversion.Version5)
			}
			if state.EqualVT(systemstate.GetAccountQuota(current.account)) && !current.isOutdated {
				continue
			}
			if _, isChanging := changingIDs.LoadOrStore(current.account.Id, true); !isChanging {
				m.options.Term.StartTask(func() {
					var refreshes errgroup.Group
					err := m.applyQuotaState(current.account, state, &refreshes, &refreshingNames)
					changingIDs.Delete(current.account.Id)
					logFailure(m.options, "account limits will be written again", errors.Join(err, refreshes.Wait()))
				})
			}
		}
	}
}

func (m *Manager) applyQuotaState(account *pb.Account, state *pb.Quota, refreshes *errgroup.Group, refreshingNames *sync.Map) error {
	defer m.index.InvalidateAccount(account.Id)
	if !state.EqualVT(systemstate.GetAccountQuota(account)) {
		change := &pb.AccountChange{AccountId: account.Id, Change: &pb.AccountChange_SetQuotaState{SetQuotaState: state}}
		if _, err := m.options.Buckets.ProposeAccountCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: change}}); err != nil {
			return err
		}
	}
	return m.startRefreshes(m.options.Term.GetContext(), account.Id, refreshes, refreshingNames)
}
