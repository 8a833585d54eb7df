package membership

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	// principalCacheSize holds about 100,000 keys with short policies.
	principalCacheSize = 128 << 20
	maxLoadCount       = 512
	// The calls that all tenants share carry no user whose records exceed maxSharedUserSize.
	maxSharedUserSize = 16 << 10
	// policyWorkerCount goroutines load the larger users, and compile all policies.
	policyWorkerCount = 4
)

type principalName struct{ keyID, accountID string }

// principalLoad is one read of a name from the controller.
type principalLoad struct {
	name principalName
	done chan struct{}
	// answer is nil if the load has failed, or needs none.
	answer     *pb.Principal
	answeredAt time.Time
	// isCached means that the cache has or had principal.
	isCached bool
	// principal is nil if the key does not exist.
	principal     *authorization.Principal
	stamp         accesscache.Stamp
	configVersion uint64
	err           error
}

// principalLoader has one shared call in flight, which bounds the load that requests with unknown keys can cause. That call
// reveals the account of a key. The work that grows with the key's policies is then done in the turn of that account.
type principalLoader struct {
	member   *Member
	policies authorization.PolicyCache

	mutex sync.Mutex
	// queue has the loads whose call has not begun, and queued indexes it.
	queue     []*principalLoad
	queued    map[principalName]*principalLoad
	requested chan struct{}
	// policyQueue has the answered loads of users with policies.
	policyQueue     admission.FairQueue[*principalLoad]
	policyRequested chan struct{}
}

// startLoad returns a load whose call begins after this one.
func (l *principalLoader) startLoad(name principalName) *principalLoad {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	load := l.queued[name]
	if load == nil {
		// The names may be substrings of a large request.
		load = &principalLoad{name: principalName{strings.Clone(name.keyID), strings.Clone(name.accountID)}, done: make(chan struct{})}
		l.queue, l.queued[load.name] = append(l.queue, load), load
	}
	wakeup.NotifyWaiter(l.requested)
	return load
}

func (l *principalLoader) takeBatch() []*principalLoad {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := min(len(l.queue), maxLoadCount)
	batch := l.queue[:count:count]
	if l.queue = l.queue[count:]; len(l.queue) > 0 {
		wakeup.NotifyWaiter(l.requested)
	}
	for _, load := range batch {
		delete(l.queued, load.name)
	}
	return batch
}

func (l *principalLoader) runLoads(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range policyWorkerCount {
		workers.Go(func() { l.runPolicyLoads(ctx) })
	}
	for {
		select {
		case <-l.requested:
		case <-ctx.Done():
			return
		}
		hasMiss := false
		for batch := l.takeBatch(); len(batch) > 0; {
			answered := batch[:l.callController(ctx, batch, maxSharedUserSize)]
			for _, load := range answered {
				if load.answer.GetIsOmitted() || len(load.answer.GetUser().GetInlinePolicies()) > 0 {
					l.queuePolicyLoad(load)
				} else {
					hasMiss = hasMiss || load.answer.GetKey() == nil
					l.finishLoad(load)
				}
			}
			batch = batch[len(answered):]
		}
		if hasMiss {
			_ = clock.WaitForDuration(ctx, minHeartbeatInterval)
		}
	}
}

func (l *principalLoader) queuePolicyLoad(load *principalLoad) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.policyQueue.PushItem(admission.Label{Tenant: admission.GetTenant(load.answer.Account.GetId()), Class: admission.ClassInteractive}, load)
	wakeup.NotifyWaiter(l.policyRequested)
}

// takePolicyLoad returns nil if no load waits.
func (l *principalLoader) takePolicyLoad() *principalLoad {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.policyQueue.IsEmpty() {
		return nil
	}
	wakeup.NotifyWaiter(l.policyRequested)
	return l.policyQueue.PopItem()
}

func (l *principalLoader) runPolicyLoads(ctx context.Context) {
	for {
		select {
		case <-l.policyRequested:
		case <-ctx.Done():
			return
		}
		load := l.takePolicyLoad()
		if load == nil {
			continue
		}
		// The cache is valid for the waiters, who have seen a usable snapshot.
		if load.principal, load.isCached = l.member.principals.GetValue(load.name); load.isCached {
			load.answer = nil
		} else if time.Since(load.answeredAt) > refreshTimeout {
			// No waiter is left. This bounds the queue.
			load.answer, load.err = nil, newUnconfirmedError(context.DeadlineExceeded)
		} else if load.answer.IsOmitted {
			l.callController(ctx, []*principalLoad{load}, 0)
		}
		l.finishLoad(load)
	}
}

// finishLoad caches the principal even if its waiters have left, so that their retries find it.
func (l *principalLoader) finishLoad(load *principalLoad) {
	defer close(load.done)
	if load.answer.GetKey() == nil {
		return
	}
	load.principal, load.err = authorization.NewPrincipal(load.answer, &l.policies)
	if load.isCached = load.err == nil && load.isCoveredBy(l.member.latest.Load()); load.isCached {
		l.member.principals.PutEntry(load.name, load.principal.MakeCacheEntry(load.stamp))
	}
}

// isCoveredBy reports whether the principal may be used. A key must not meet a cached bucket policy that was replaced before the key was read.
func (load *principalLoad) isCoveredBy(s *snapshot) bool {
	return s.config.GetVersion() >= load.configVersion
}

// callController sets the answer or the error of the leading loads, and returns their number, which is at least 1.
func (l *principalLoader) callController(ctx context.Context, batch []*principalLoad, maxUserSize uint32) int {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	request, stamp := &pb.PrincipalNames{MaxUserSize: maxUserSize}, l.member.tracker.TakeStamp()
	for _, load := range batch {
		request.Names = append(request.Names, &pb.PrincipalName{KeyId: load.name.keyID, AccountId: load.name.accountID})
	}
	response, err := l.member.options.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_LoadPrincipals{LoadPrincipals: request}})
	answers := response.GetPrincipals().GetPrincipals()
	if err != nil || len(answers) == 0 || len(answers) > len(batch) {
		for _, load := range batch {
			load.answer, load.err = nil, newUnconfirmedError(err)
		}
		return len(batch)
	}
	for index, answer := range answers {
		load := batch[index]
		load.answer, load.answeredAt, load.stamp, load.configVersion = answer, time.Now(), stamp, response.Principals.ConfigVersion
	}
	return len(answers)
}

func newUnconfirmedError(cause error) error {
	return object.NewError(object.ServiceUnavailable, "the controller has not confirmed the access keys: %v", cause)
}

// GetAccessTracker returns the tracker to which heartbeats report changed keys, accounts and buckets.
func (m *Member) GetAccessTracker() *accesscache.Tracker { return &m.tracker }

// GetPrincipal returns the key with this ID. accountID is empty, or gives a provider key the rights of that account's root.
// It fails with object.NotFound only if the key or account did not exist at some moment during the call, and with
// object.ServiceUnavailable if the controller has not confirmed the configuration recently.
func (m *Member) GetPrincipal(ctx context.Context, keyID, accountID string) (*authorization.Principal, error) {
	m.yieldToHeartbeat(ctx)
	name, calledAt := principalName{keyID, accountID}, m.options.Clock.GetMonotonic()
	// The snapshot is read first: its heartbeat has evicted what it outdates before storing it.
	if latest := m.latest.Load(); latest.isUsable(calledAt) {
		if principal := latest.version4Keys[keyID]; principal != nil && accountID == "" {
			return principal, nil
		}
		if principal, found := m.principals.GetValue(name); found {
			return principal, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	principal, err := m.loadPrincipal(ctx, name, calledAt)
	if principal == nil && err == nil {
		m.principals.RemoveEntry(name)
		return nil, object.NewError(object.NotFound, "no access key has ID %.128q", keyID)
	}
	return principal, err
}

// loadPrincipal returns nil for a key that does not exist.
func (m *Member) loadPrincipal(ctx context.Context, name principalName, calledAt time.Duration) (*authorization.Principal, error) {
	if len(name.keyID) > object.MaxAccessKeyIDSize {
		return nil, nil
	}
	latest, err := m.waitForUsableSnapshot(ctx, calledAt, func(s *snapshot) bool {
		return s.config.ClusterVersion >= clusterversion.Version5 || s.confirmedAt >= calledAt || s.version4Keys[name.keyID] != nil
	})
	if err != nil {
		return nil, err
	}
	if latest.config.ClusterVersion < clusterversion.Version5 && name.accountID == "" {
		return latest.version4Keys[name.keyID], nil
	}
	if principal, found := m.principals.GetValue(name); found {
		return principal, nil
	}
	load := m.loader.startLoad(name)
	select {
	case <-load.done:
	case <-ctx.Done():
		return nil, newUnconfirmedError(ctx.Err())
	}
	if load.principal == nil || load.isCached {
		return load.principal, load.err
	}
	if _, err = m.waitForUsableSnapshot(ctx, calledAt, load.isCoveredBy); err != nil {
		return nil, err
	}
	m.principals.PutEntry(load.name, load.principal.MakeCacheEntry(load.stamp))
	return load.principal, nil
}

// ConfirmAccessRecords precedes the use of a cached record by a request without a principal. It fails like GetPrincipal.
func (m *Member) ConfirmAccessRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := m.waitForUsableSnapshot(ctx, m.options.Clock.GetMonotonic(), func(*snapshot) bool { return true })
	return err
}

// isUsable reports whether a request from the monotonic time now may rely on the configuration.
func (s *snapshot) isUsable(now time.Duration) bool {
	return s.config != nil && now-s.confirmedAt < maxConfigAge && !s.lacksTierLease()
}

func (m *Member) waitForUsableSnapshot(ctx context.Context, calledAt time.Duration, isAcceptable func(*snapshot) bool) (*snapshot, error) {
	isFinal := func(s *snapshot) bool { return s.isUsable(calledAt) && isAcceptable(s) }
	if !isFinal(m.latest.Load()) {
		m.SendHeartbeatSoon()
	}
	latest, err := m.waitForSnapshot(ctx, isFinal)
	if err != nil && m.IsReady() && m.latest.Load().lacksTierLease() {
		return nil, errNoTierLease
	} else if err != nil {
		return nil, newUnconfirmedError(err)
	}
	return latest, nil
}

// evictOutdatedRecords precedes the snapshot of a new configuration. It returns the keys in one below cluster version 5.
func (m *Member) evictOutdatedRecords(config *pb.ClusterConfig, change *pb.AccessChange) map[string]*authorization.Principal {
	if change != nil {
		m.tracker.EvictSubjects(change.Subjects...)
	} else {
		m.tracker.EvictAll()
	}
	version4Keys := make(map[string]*authorization.Principal, len(config.AccessKeys))
	for _, key := range config.AccessKeys {
		key.ConfigVersion, key.IsRoot = config.Version, key.Id == config.RootKeyId
		version4Keys[key.Id] = &authorization.Principal{Key: key}
	}
	return version4Keys
}
