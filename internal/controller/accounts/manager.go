// Package accounts changes accounts, brings their limits to their buckets, and records their usage.
//
// Invariants:
//
//  1. A change that can take a right away is answered only once it is archived.
//  2. A change of the retention bounds is answered only once every range of the account's buckets has it. If that
//     fails, the monitor finishes it.
//  3. A gateway's report is counted at most once.
package accounts

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/controller/credentials"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// maxParallelRefreshCount is the number of buckets of one account that get its limits at once. A bucket counts for at most
	// refreshSlotTimeout, so that the unavailable ones do not hold up the others.
	maxParallelRefreshCount = 64
	refreshSlotTimeout      = 100 * time.Millisecond
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	AdmitCommand(ctx context.Context, owner admission.Owner, size int) (release func(), _ error)
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetID() uint64
	GetState() *term.State
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	SleepFor(duration time.Duration) bool
	StartTask(task func())
}

// Options holds the dependencies of the services of this package.
type Options struct {
	Term    Term
	Logger  *slog.Logger
	Keys    *credentials.KeyManager
	Buckets *buckets.Coordinator
}

// Manager changes accounts.
type Manager struct {
	options Options
	index   *Index
	// importSlot is full while an import runs.
	importSlot chan struct{}
}

// NewManager returns the Manager of one term.
func NewManager(options Options, index *Index) *Manager {
	return &Manager{options: options, index: index, importSlot: make(chan struct{}, 1)}
}

// ChangeAccount returns the changed account.
func (m *Manager) ChangeAccount(ctx context.Context, change *pb.AccountChange, requestID []byte) (*pb.Account, error) {
	if created := change.GetChangeKey().GetCreate(); created != nil {
		sealed, err := m.options.Keys.SealAccessKey(created)
		if err != nil {
			return nil, err
		}
		change = change.CloneVT()
		change.GetChangeKey().Change = &pb.AccessKeyChange_Create{Create: sealed}
	}
	proposeCommand := m.options.Term.ProposeCommand
	if change.GetUpdateSettings() != nil {
		proposeCommand = m.options.Buckets.ProposeAccountCommand
	}
	release, err := m.options.Term.AdmitCommand(ctx, admission.GetOwner(ctx), change.SizeVT())
	if err != nil {
		return nil, err
	}
	result, err := proposeCommand(&pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_ChangeAccount{ChangeAccount: change}})
	if release(); err != nil {
		return nil, err
	}
	if change.GetChangeKey() == nil && change.GetChangeIdentities() == nil {
		m.index.InvalidateAccount(change.AccountId)
	}
	var group errgroup.Group
	if !isAddition(change) {
		group.Go(func() error { return m.options.Keys.SettleChange(ctx, result.State.ConfigVersion) })
	}
	if update := change.GetUpdateSettings(); update != nil {
		group.Go(func() error { return m.refreshBuckets(ctx, change.AccountId) })
	}
	return result.AccountRecords.Account, group.Wait()
}

// isAddition reports whether change only adds records that no node can have cached.
func isAddition(change *pb.AccountChange) bool {
	identities := change.GetChangeIdentities()
	return change.GetCreate() != nil || change.GetChangeKey().GetCreate() != nil ||
		identities != nil && identities.User.GetRevision() == 0 && identities.Policy.GetRevision() == 0
}

// refreshBuckets returns once each bucket of the account, also a pending one, has its current limits.
func (m *Manager) refreshBuckets(ctx context.Context, accountID string) error {
	var refreshes errgroup.Group
	err := m.startRefreshes(ctx, accountID, &refreshes, &sync.Map{})
	return cmp.Or(refreshes.Wait(), err)
}

// startRefreshes adds to refreshes a task for each bucket that may lack the account's limits. A bucket is in refreshingNames while
// its task runs, and gets no second one.
func (m *Manager) startRefreshes(ctx context.Context, accountID string, refreshes *errgroup.Group, refreshingNames *sync.Map) error {
	var names []string
	if err := m.options.Term.ReadView(func(view statemachine.View) (err error) {
		names, err = systemstate.ListOutdatedBuckets(view, accountID, m.options.Term.GetClusterVersion())
		return err
	}); err != nil {
		return err
	}
	slots := make(chan struct{}, maxParallelRefreshCount)
	for _, name := range names {
		if _, isRefreshing := refreshingNames.LoadOrStore(name, true); isRefreshing {
			continue
		}
		slots <- struct{}{}
		refreshes.Go(func() error {
			defer refreshingNames.Delete(name)
			releaseSlot := sync.OnceFunc(func() { <-slots })
			defer releaseSlot()
			defer time.AfterFunc(refreshSlotTimeout, releaseSlot).Stop()
			// The limits have a share beside that of the account's own changes. No tenant's name has a space.
			ctx := admission.WithRequest(ctx, admission.MakeOwner("limits "+accountID, name), admission.ClassInteractive)
			if _, err := m.options.Buckets.ChangeBucket(ctx, buckets.MakeLimitsRefresh(name), nil); !errors.Is(err, object.NoSuchBucket) {
				return err
			}
			return nil
		})
	}
	return nil
}

func logFailure(options Options, message string, err error) {
	if err != nil && options.Term.GetContext().Err() == nil {
		options.Logger.Warn(message, "error", err)
	}
}
