package controller

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/accounts"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/controller/credentials"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/controller/lease"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/recovery"
	"github.com/rangestore/rangestore/internal/controller/sites"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/controller/upgrade"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const nodeMaintenanceInterval = 500 * time.Millisecond

// controllerTerm holds the services of one term. All are set before loaded is closed.
type controllerTerm struct {
	*Controller
	term   *term.Term
	loaded chan struct{}
	// migration, unless it is nil, replaces all other services.
	migration *upgrade.Migration

	nodes            *nodes.Registry
	registrar        *nodes.Registrar
	prober           *nodes.Prober
	nodeStates       *nodes.StateManager
	configWaiter     *nodes.ConfigWaiter
	contactPublisher *nodes.ContactPublisher
	slowNodes        *nodes.SlowNodeMonitor
	directory        *directory.Directory
	visitor          *directory.Visitor
	timeline         *timeline.Timeline
	lease            *lease.Renewer
	witnesses        *lease.SetManager
	keys             *credentials.KeyManager
	upgrader         *upgrade.Upgrader
	buckets          *buckets.Coordinator
	accounts         *accounts.Manager
	usage            *accounts.UsageRecorder
	reconciler       *recovery.Reconciler
	sites            *sites.Manager
	health           *health.Evaluator
	ranges           *rangeplanner.Planner
	volumes          volumePlanner
}

func startTerm(ctx context.Context, controller *Controller) *controllerTerm {
	t := &controllerTerm{
		Controller: controller, term: term.New(ctx, controller.store, controller.logger), loaded: make(chan struct{}),
		directory: &directory.Directory{},
		ranges:    rangeplanner.New(),
	}
	t.nodes = nodes.NewRegistry(t.clock, t.meter, t.term.GetClusterVersion)
	t.term.SetSpaceSource(t.findFullestDisk)
	t.configWaiter = nodes.NewConfigWaiter(nodes.ConfigWaiterOptions{Term: t.term, Nodes: t.nodes})
	t.keys = credentials.New(credentials.Options{
		Term: t.term, Nodes: t.nodes, Keyring: t.keyring, ConfigWaiter: t.configWaiter,
		WaitUntilArchived: t.waitUntilArchived,
	})
	t.upgrader = upgrade.New(upgrade.Options{
		Term: t.term, Nodes: t.nodes, Keyring: t.keyring, Keys: t.keys, ConfigWaiter: t.configWaiter,
	})
	t.term.StartTask(func() {
		if err := t.loadState(); err != nil {
			t.term.Cancel(err)
		}
	})
	return t
}

func (t *controllerTerm) loadState() error {
	state, err := t.term.Begin(t.keys.OpenAccessKeys)
	if err != nil {
		return err
	}
	t.timeline = timeline.New(timeline.Options{
		Term: t.term, Clock: t.clock, Logger: t.logger,
		ListStatuses: func() []*pb.NodeStatus { return t.nodes.ListNodes() },
		ExchangeDates: func(ctx context.Context, dates *pb.DateLedger) (*pb.DateLedger, error) {
			return t.lease.ExchangeDates(ctx, dates)
		},
		BaseUptimeUs: state.GetSample().GetUptimeUs(),
	})
	if err := t.upgrader.PrepareSystemRange(state); err != nil {
		return err
	}
	if t.migration, err = t.upgrader.LoadMigration(); err != nil {
		return err
	}
	if t.migration != nil {
		close(t.loaded)
		t.logger.Warn("the data is from an older release, and is served after `rangestore upgrade finalize`")
		return nil
	}

	var published []*pb.Bucket
	var pendingChanges []*pb.PendingBucketChange
	var queuedNames []string
	err = t.term.ReadView(func(view statemachine.View) error {
		nodesErr := t.nodes.LoadRecords(view)
		var changesErr, queueErr error
		queuedNames, queueErr = systemstate.ListQueuedBucketNames(view)
		pendingChanges, changesErr = systemstate.ReadPendingChanges(view)
		var bucketsErr error
		published, bucketsErr = systemstate.ReadBuckets(view)
		return errors.Join(nodesErr, changesErr, queueErr, bucketsErr, t.term.LoadState(view))
	})
	if err != nil {
		return err
	}
	t.createServices(state.Recovery)
	if !state.Recovery.GetAreBucketsUnreconciled() {
		t.buckets.ResumeBucketChanges(pendingChanges)
	}
	for _, name := range queuedNames {
		t.buckets.ResumeStoredChanges(name)
	}
	for _, bucket := range published {
		t.buckets.StartInheritance(bucket)
	}
	t.contactPublisher.PublishContacts()
	close(t.loaded)
	t.logger.Info("controller term began", "controller_id", term.FormatID(t.term.GetID()),
		"pending_bucket_changes", len(pendingChanges))
	t.term.StartTask(t.term.RunReadRounds)
	t.term.StartTask(t.lease.Run)
	t.term.StartTask(t.timeline.Run)
	t.term.StartTask(t.contactPublisher.Run)
	t.term.StartTask(t.runPlanners)
	t.term.StartTask(func() { t.buckets.RunQuotaMonitor(buckets.KeepQuotaBuckets(published)) })
	return nil
}

// createServices creates the services that need the loaded state, each after those that it calls.
func (t *controllerTerm) createServices(clusterRecovery *pb.ClusterRecovery) {
	t.volumes = t.newVolumePlanner(t, clusterRecovery)
	t.visitor = directory.NewVisitor(directory.VisitorOptions{
		Term: t.term, Directory: t.directory, QueryObject: t.queryObject,
	})
	t.lease = lease.New(lease.Options{
		Term: t.term, Clock: t.clock, GrantLease: t.grantLease, ListDestroyedWitnesses: t.listDestroyedWitnesses,
		MakeReservation: t.timeline.MakeReservation, GetReservedDuration: t.timeline.GetReservedDuration,
	})
	t.witnesses = lease.NewSetManager(lease.SetManagerOptions{
		Term: t.term, Renewer: t.lease, Logger: t.logger, ExchangeState: t.exchangeWitnessState,
		ListStorageNodes: t.ListStorageNodes, ListDestroyedWitnesses: t.listDestroyedWitnesses,
	})
	t.registrar = nodes.NewRegistrar(nodes.RegistrarOptions{
		Term: t.term, Logger: t.logger, Nodes: t.nodes, Timeline: t.timeline, Lease: t.lease,
		CheckWitness: t.checkWitness,
	})
	t.prober = nodes.NewProber(t.term, t.nodes, t.probeNode)
	t.nodeStates = nodes.NewStateManager(nodes.StateManagerOptions{
		Registrar: t.registrar, Witnesses: t.witnesses,
		Term: t.term, Clock: t.clock, Nodes: t.nodes, Lease: t.lease, Ranges: t.ranges, Volumes: t.volumes,
		GetTopology: t.getTopology,
	})
	t.contactPublisher = nodes.NewContactPublisher(nodes.ContactPublisherOptions{
		Term: t.term, Nodes: t.nodes, AnnounceContacts: t.announceContacts, GetWitnessSet: t.lease.GetWitnessSet,
	})
	t.slowNodes = nodes.NewSlowNodeMonitor(nodes.SlowNodeMonitorOptions{
		Term: t.term, Clock: t.clock, Logger: t.logger, Nodes: t.nodes,
	})
	accountIndex := accounts.NewIndex(t.term)
	t.buckets = t.newBucketCoordinator(accountIndex.InvalidateAccount)
	accountOptions := accounts.Options{Term: t.term, Logger: t.logger, Keys: t.keys, Buckets: t.buckets}
	t.accounts = accounts.NewManager(accountOptions, accountIndex)
	t.usage = accounts.NewUsageRecorder(accountOptions, accountIndex, func() int64 {
		now := t.timeline.GetCommandTime()
		return now.WallUs + now.ElapsedUs
	})
	t.reconciler = recovery.New(recovery.Options{
		Term: t.term, Logger: t.logger, Nodes: t.nodes, Timeline: t.timeline, Visitor: t.visitor,
		ConfigWaiter: t.configWaiter, Buckets: t.buckets, Upgrader: t.upgrader, GetVolumeStatus: t.volumes.GetStatus,
		ProposeObject: t.proposeObject, QuerySystem: t.querySystem, SurveyStore: t.surveyStore,
	})
	t.sites = t.newSiteManager(t)
	t.health = health.New(health.Options{
		Term: t.term, Clock: t.clock, Nodes: t.nodes, Timeline: t.timeline, Lease: t.lease, Keyring: t.keyring,
		Reconciler: t.reconciler, NodeStates: t.nodeStates, SlowNodes: t.slowNodes, Ranges: t.ranges,
		Sites: t.sites, Volumes: t.volumes, GetTopology: t.getTopology, Witnesses: t.witnesses, ProbeRanges: t.probeRanges,
	})
}

func (t *controllerTerm) newBucketCoordinator(onAccountChange func(accountID string)) *buckets.Coordinator {
	return buckets.New(buckets.Options{
		Term: t.term, Logger: t.logger, Timeline: t.timeline, Directory: t.directory, Visitor: t.visitor,
		ProposeObject: t.proposeObject, QueryObject: t.queryObject, WaitUntilArchived: t.waitUntilArchived,
		ArchiveRange: t.archiveRange, AuditRollback: t.auditRollback, OnAccountChange: onAccountChange,
	})
}

func newSiteManager(options Options, t *controllerTerm) *sites.Manager {
	return sites.New(sites.Options{
		Term: t.term, Logger: t.logger, Metadata: options.Metadata, Client: options.Client, GetKey: t.keyring.GetKey,
		GetTime: t.timeline.GetCommandTime, ListStorageNodes: t.ListStorageNodes, WaitForDistribution: t.configWaiter.WaitForDistribution,
	})
}

// runNodeMaintenance finishes decommissions and unregisters expired nodes. A failed step is repeated.
func (t *controllerTerm) runNodeMaintenance() {
	for t.term.SleepFor(nodeMaintenanceInterval) {
		err := errors.Join(t.nodeStates.FinishDecommissions(), t.keys.RestoreWrappedKey(), t.registrar.RecordSilences(),
			t.registrar.RetireExpiredNodes())
		if err != nil && t.term.GetContext().Err() == nil {
			t.logger.Warn("node maintenance failed", "error", err)
		}
	}
}

func (t *controllerTerm) runPlanners() {
	for t.term.GetSettings() == nil {
		if !t.term.SleepFor(10 * time.Millisecond) {
			return
		}
	}
	if !t.term.IsTimeUnreconciled() { // Otherwise the term ends before any gateway writes.
		t.term.StartTask(func() { t.volumes.Run(t.term.GetContext()) })
		t.term.StartTask(t.sites.Run)
	}
	t.term.StartTask(t.runNodeMaintenance)
	t.term.StartTask(t.health.RunRangeProbes)
	t.term.StartTask(func() { t.keys.RunDataKeyRenewal(t.logger) })
	t.term.StartTask(t.witnesses.Run)
	t.term.StartTask(t.accounts.RunMonitor)
	t.term.StartTask(t.usage.Run)
	t.term.StartTask(t.reconciler.Run)
	t.term.StartTask(t.slowNodes.Run)
	t.term.StartTask(t.health.RunGrowthSampler)
	t.runRangePlanner()
}

// ListStorageNodes implements volumeplanner.Cluster. A node that answers no call has no usable members, so it is not live.
func (t *controllerTerm) ListStorageNodes() []*pb.NodeStatus {
	statuses := t.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE)
	for _, status := range statuses {
		status.IsLive = status.IsLive && !nodes.IsUnreachable(status)
	}
	return statuses
}

// GetSettings implements volumeplanner.Cluster.
func (t *controllerTerm) GetSettings() *pb.Settings { return t.term.GetSettings() }

// GetClusterVersion implements volumeplanner.Cluster.
func (t *controllerTerm) GetClusterVersion() clusterversion.Version {
	return t.term.GetClusterVersion()
}
