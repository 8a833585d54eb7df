// Package membership keeps a process in contact with the controller. Heartbeats carry the node's
// report and range changes; responses carry the cluster time, the settings and the changes of access keys.
//
// Invariants:
//
//  1. One heartbeat is in flight at a time, and its response was read linearizably after it was
//     sent, so neither uptime nor the configuration ever goes back.
//  2. The node accepts nothing from a cluster, and is not registered there, until OnClusterID has
//     accepted the cluster's ID.
//  3. An access key is served only from a configuration that was current less than maxConfigAge ago,
//     and whose cluster version this build supports. That also takes a witness.Lease.
package membership

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

// HeartbeatInterval is the time between two heartbeats, unless one is requested earlier.
const HeartbeatInterval = 500 * time.Millisecond

// DistributionTimeout bounds the wait for all nodes to receive a new configuration or time.
const DistributionTimeout = 3 * HeartbeatInterval

const (
	// minHeartbeatInterval bounds the load that requests with unknown access keys can cause.
	minHeartbeatInterval = 20 * time.Millisecond
	// heartbeatTimeout grows to maxHeartbeatTimeout on a starved node, where a retry would be as slow.
	heartbeatTimeout    = 2 * time.Second
	maxHeartbeatTimeout = 2 * heartbeatTimeout
	// On a starved node, requests wait while the configuration is between these ages, so that the heartbeat gets the CPU.
	minYieldAge = 3 * HeartbeatInterval
	maxYieldAge = 3500 * time.Millisecond
	// maxConfigAge leaves a margin below the 5 s within which a revoked key stops working.
	maxConfigAge       = clustertime.MaxTimeAge
	refreshTimeout     = 3 * time.Second
	failureLogInterval = 10 * time.Second
)

// Controller sends requests to the controller. *metadataclient.Client implements it.
type Controller interface {
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
}

// Options configures a Member. The callbacks run on the goroutine of Run.
type Options struct {
	Metadata Controller
	Clock    clock.Clock
	// Meter may be nil.
	Meter *starvation.Meter
	// IssuesDates makes a heartbeat follow the start of each second of the cluster time; see GetConfirmedWall.
	IssuesDates bool
	// Report returns a new message, to which the Member adds the wall time and the replica counts.
	Report func() *pb.NodeReport
	// ListRanges returns every local replica. It is nil unless the node has a store.
	ListRanges func() []*pb.RangeReport
	// OnNewerRanges receives the current descriptors of the listed ranges that are outdated. It may be nil.
	OnNewerRanges func([]*pb.RangeDescriptor)
	// CheckDisks may refuse to join, given the disks that are registered at the node's address. It may be nil.
	CheckDisks func(registered []*pb.DiskReport) error
	// OnClusterID is called before the first configuration is accepted. It may be nil.
	OnClusterID func(uint64) error
	// OnConfig is called with each new configuration, which is read-only. It may be nil.
	OnConfig func(*pb.ClusterConfig)
	// OnContacts is called after each heartbeat with the controller's contacts, which are read-only. It may be nil.
	OnContacts func(*pb.Contacts)
	// OnResponse is called with each accepted response and the duration of its call. It may be nil.
	OnResponse func(*pb.HeartbeatResponse, time.Duration)
	Logger     *slog.Logger
}

// Member is one process's view of the cluster.
type Member struct {
	options     Options
	clusterTime *clock.Cluster
	latest      atomic.Pointer[snapshot]
	wakeup      chan struct{}
	metrics     metrics
	tracker     accesscache.Tracker
	principals  *accesscache.Cache[principalName, *authorization.Principal]
	loader      principalLoader

	// sampleMutex keeps isTimeUnreconciled consistent with the sample of clusterTime.
	sampleMutex        sync.Mutex
	isTimeUnreconciled bool

	// These belong to the goroutine of Run.
	clusterID, controllerID, sequence uint64
	ranges                            rangeTracker
	// alignmentFraction, in [0, 1), is the position of the node among the aligned heartbeats of the cluster.
	alignmentFraction float64
}

// snapshot is the immutable result of one heartbeat.
type snapshot struct {
	// config is nil until the Member is ready.
	config *pb.ClusterConfig
	// version4Keys holds every key while the cluster version is below 5.
	version4Keys   map[string]*authorization.Principal
	controllerID   uint64
	state          pb.NodeState
	contacts       *pb.Contacts
	contactsDigest uint32
	settledUptime  int64
	confirmedWall  int64
	tierLease      *witness.Lease
	// confirmedAt is a local monotonic time at or after which config was current.
	confirmedAt time.Duration
	// refusal is the error of OnClusterID.
	refusal error
	// replaced is closed when the next snapshot has been stored.
	replaced chan struct{}
}

// New returns a Member that does nothing until Run is called.
func New(options Options) *Member {
	member := &Member{options: options, clusterTime: clock.NewCluster(options.Clock), wakeup: make(chan struct{}, 1), metrics: newMetrics()}
	member.alignmentFraction = rand.Float64()
	member.principals = accesscache.NewCache[principalName, *authorization.Principal](&member.tracker, principalCacheSize)
	member.loader = principalLoader{member: member, queued: map[principalName]*principalLoad{},
		requested: make(chan struct{}, 1), policyRequested: make(chan struct{}, 1)}
	member.latest.Store(&snapshot{replaced: make(chan struct{})})
	return member
}

// Run sends heartbeats and loads access keys until ctx ends.
func (m *Member) Run(ctx context.Context) {
	var loads sync.WaitGroup
	defer loads.Wait()
	loads.Go(func() { m.loader.runLoads(ctx) })
	var failureLoggedAt time.Time
	succeededAt := time.Now()
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := m.sendHeartbeat(ctx)
		if err == nil && time.Since(succeededAt) > maxConfigAge && m.options.ListRanges != nil {
			// A recovery may have replaced ranges that are idle, and so learn of it from no peer or witness.
			m.ranges.invalidateAllReports()
			m.SendHeartbeatSoon()
		}
		if err == nil {
			succeededAt = startedAt
		}
		// Failures during a cluster's start or an election end before the configuration expires.
		switch {
		case err == nil && !failureLoggedAt.IsZero():
			m.options.Logger.Info("heartbeats succeed again")
			failureLoggedAt = time.Time{}
		case err != nil && ctx.Err() == nil && time.Since(succeededAt) > maxConfigAge && time.Since(failureLoggedAt) > failureLogInterval:
			m.options.Logger.Warn("heartbeat failed: no controller answers; `rangestore status` names the cause", "error", err)
			failureLoggedAt = time.Now()
		}
		interval := HeartbeatInterval
		if err != nil {
			interval /= 5
		} else if m.options.IssuesDates {
			interval = min(interval, time.Since(startedAt)+m.getAlignedDelay())
		}
		select {
		case <-ctx.Done():
		case <-time.After(max(minHeartbeatInterval, interval-time.Since(startedAt))):
		case <-m.wakeup:
			time.Sleep(minHeartbeatInterval - time.Since(startedAt))
		}
	}
}

// SendHeartbeatSoon requests a heartbeat that starts after this call. It never blocks.
func (m *Member) SendHeartbeatSoon() { wakeup.NotifyWaiter(m.wakeup) }

func (m *Member) sendHeartbeat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, min(starvation.ExtendTimeout(heartbeatTimeout, m.options.Meter.GetDelay()), maxHeartbeatTimeout))
	defer cancel()
	previous := m.latest.Load()
	m.sequence++
	heartbeat := &pb.Heartbeat{
		Node: m.options.Report(), ConfigVersion: previous.config.GetVersion(), ClusterVersion: previous.config.GetClusterVersion(),
		ClusterId: m.clusterID, ControllerId: m.controllerID, Sequence: m.sequence, ContactsDigest: previous.contactsDigest,
	}
	if m.options.ListRanges != nil && m.clusterID != 0 {
		heartbeat.ChangedRanges = m.ranges.collectChanges(m.options.ListRanges(), heartbeat.Node, m.sequence)
	}
	requestedAt := clock.TakeReading(m.options.Clock)
	heartbeat.Node.WallUs = m.options.Clock.GetWall().UnixMicro()
	heartbeat.Node.SchedulingDelayUs = m.options.Meter.GetDelay().Microseconds()
	heartbeat.CarriedTime = m.clusterTime.GetCarriedTime()
	reply, err := m.options.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: heartbeat}})
	m.metrics.roundTripSeconds.Observe((m.options.Clock.GetMonotonic() - requestedAt.Monotonic).Seconds())
	if err != nil {
		m.ranges.invalidateReports(heartbeat.ChangedRanges)
		return err
	}
	response := reply.GetHeartbeat()
	if m.clusterID == 0 {
		if m.options.CheckDisks != nil {
			if err := m.options.CheckDisks(response.GetRegisteredDisks()); err != nil {
				m.storeSnapshot(snapshot{refusal: err})
				return err
			}
		}
		return m.acceptClusterID(response.GetClusterId())
	}
	if response.GetClusterId() != m.clusterID {
		return fmt.Errorf("the controller belongs to cluster %016x, but this node to cluster %016x", response.GetClusterId(), m.clusterID)
	}
	if response.ControllerId != m.controllerID {
		m.controllerID = response.ControllerId
		if m.options.ListRanges != nil {
			m.ranges = rangeTracker{}
			m.SendHeartbeatSoon()
		}
	}
	if response.Sample == nil {
		m.SendHeartbeatSoon()
		return nil
	}
	// The duration of the call is added to the node's time, so a pause during it would put that time ahead.
	if duration := m.options.Clock.GetMonotonic() - requestedAt.Monotonic; duration > maxHeartbeatTimeout {
		return fmt.Errorf("the heartbeat response arrived after %v", duration)
	}
	if err := clusterversion.CheckServing(response.Config.GetClusterVersion()); response.Config != nil && err != nil {
		if m.options.OnConfig != nil {
			m.options.OnConfig(response.Config)
		}
		return err
	}
	if m.options.OnNewerRanges != nil {
		m.options.OnNewerRanges(response.NewerRanges)
	}
	if m.options.OnResponse != nil {
		m.options.OnResponse(response, m.options.Clock.GetMonotonic()-requestedAt.Monotonic)
	}
	m.acceptResponse(response, requestedAt)
	return nil
}

func (m *Member) acceptClusterID(clusterID uint64) error {
	if m.options.OnClusterID != nil {
		if err := m.options.OnClusterID(clusterID); err != nil {
			refusal := fmt.Errorf("join cluster %016x: %w", clusterID, err)
			m.storeSnapshot(snapshot{refusal: refusal})
			return refusal
		}
	}
	m.clusterID = clusterID
	m.SendHeartbeatSoon()
	return nil
}

func (m *Member) acceptResponse(response *pb.HeartbeatResponse, requestedAt clock.Reading) {
	hasStepped := response.Sample.Epoch != m.clusterTime.GetSample().GetEpoch()
	sample := response.Sample
	if sample.Dates == nil {
		// Otherwise every read would derive the ledger from the periods.
		sample = sample.CloneVT()
		sample.Dates = clustertime.GetLedger(sample)
	}
	m.sampleMutex.Lock()
	m.clusterTime.SetSample(sample, time.Duration(response.SampleAgeUs)*time.Microsecond, requestedAt)
	m.isTimeUnreconciled = response.IsTimeUnreconciled
	m.sampleMutex.Unlock()
	next := *m.latest.Load()
	if next.config != nil && !m.IsReady() {
		m.metrics.leaseExpirations.Inc()
	}
	next.state, next.confirmedAt, next.refusal = response.State, requestedAt.Monotonic, nil
	next.confirmedWall = response.Sample.WallUs + response.SampleAgeUs
	next.settledUptime, next.controllerID = response.Sample.SettledUptimeUs, response.ControllerId
	// A new controller has no lease yet. An earlier one reserves no dates after a step of the time.
	lease := witness.NewLease(m.options.Clock, requestedAt, response.TierLease)
	if lease.GetRemainingDuration() > 0 || hasStepped {
		next.tierLease = lease
	}
	if response.Contacts != nil {
		next.contacts, next.contactsDigest = response.Contacts, ComputeDigest(response.Contacts)
	}
	if m.options.OnContacts != nil {
		m.options.OnContacts(next.contacts)
	}
	if response.Config != nil {
		change := response.AccessChange
		if next.config.GetClusterVersion() != response.Config.ClusterVersion {
			change = nil // The changes of buckets below cluster version 5 were not reported.
		}
		next.config = response.Config
		next.version4Keys = m.evictOutdatedRecords(next.config, change)
		if m.options.OnConfig != nil {
			m.options.OnConfig(next.config)
		}
		// The controller answers the operator once every live node has reported the new version.
		defer m.SendHeartbeatSoon()
	}
	m.storeSnapshot(next)
}

func (m *Member) storeSnapshot(next snapshot) {
	next.replaced = make(chan struct{})
	close(m.latest.Swap(&next).replaced)
}

func (m *Member) waitForSnapshot(ctx context.Context, isAcceptable func(*snapshot) bool) (*snapshot, error) {
	for {
		latest := m.latest.Load()
		if isAcceptable(latest) {
			return latest, nil
		}
		select {
		case <-latest.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// WaitUntilReady waits for the first configuration. It fails if OnClusterID refuses the cluster.
func (m *Member) WaitUntilReady(ctx context.Context) error {
	latest, err := m.waitForSnapshot(ctx, func(s *snapshot) bool { return s.config != nil || s.refusal != nil })
	if err != nil {
		return err
	}
	return latest.refusal
}

// IsReady reports whether the Member has a configuration that is recent enough to serve requests.
func (m *Member) IsReady() bool {
	latest := m.latest.Load()
	return latest.config != nil && m.options.Clock.GetMonotonic()-latest.confirmedAt < maxConfigAge
}

// ConfirmTime waits for the answer to a heartbeat that starts after this call, so that GetTimeSample has every date that is in doubt by then.
func (m *Member) ConfirmTime(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	calledAt := m.options.Clock.GetMonotonic()
	m.SendHeartbeatSoon()
	if _, err := m.waitForSnapshot(ctx, func(s *snapshot) bool { return s.confirmedAt > calledAt }); err != nil {
		return object.NewError(object.ServiceUnavailable, "the controller has not confirmed the time: %v", err)
	}
	return nil
}

// GetTime returns the time for a new command, or nil until the Member is ready.
func (m *Member) GetTime() *pb.CommandTime { return m.clusterTime.GetTime() }

// GetReconciledTime is GetTime, but also returns nil until the controller has reconciled the time of a rebuilt system range.
func (m *Member) GetReconciledTime() *pb.CommandTime {
	m.sampleMutex.Lock()
	defer m.sampleMutex.Unlock()
	if m.isTimeUnreconciled {
		return nil
	}
	return m.GetTime()
}

// GetWall returns the cluster's wall time, which is known whenever GetTime is.
func (m *Member) GetWall() (microseconds int64, isKnown bool) { return m.clusterTime.GetWall() }

// GetTimeSample returns the read-only sample behind GetTime.
func (m *Member) GetTimeSample() *pb.TimeSample { return m.clusterTime.GetSample() }

// GetSettledUptime returns pb.TimeSample.SettledUptimeUs, or 0 until the Member is ready.
func (m *Member) GetSettledUptime() int64 { return m.latest.Load().settledUptime }

// GetSettings returns the read-only settings, or nil until the Member is ready.
func (m *Member) GetSettings() *pb.Settings { return m.latest.Load().config.GetSettings() }

// GetClusterVersion returns a lower bound of the cluster version, which is 0 before the first heartbeat is answered.
func (m *Member) GetClusterVersion() clusterversion.Version {
	return m.latest.Load().config.GetClusterVersion()
}

// GetControllerID returns the ID of the controller that answered the last heartbeat.
func (m *Member) GetControllerID() uint64 { return m.latest.Load().controllerID }

// GetState returns the state that the operator has set for this node.
func (m *Member) GetState() pb.NodeState { return m.latest.Load().state }

// yieldToHeartbeat holds a request while a starved node's heartbeat is overdue. Requests that went on
// would lengthen the run queue in which it waits.
func (m *Member) yieldToHeartbeat(ctx context.Context) {
	if !m.options.Meter.IsStarved() {
		return
	}
	latest := m.latest.Load()
	if age := m.options.Clock.GetMonotonic() - latest.confirmedAt; age >= minYieldAge && age < maxYieldAge {
		select {
		case <-latest.replaced:
		case <-time.After(maxYieldAge - age):
		case <-ctx.Done():
		}
	}
}
