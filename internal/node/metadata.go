package node

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	adminserver "github.com/rangestore/rangestore/internal/admin/server"
	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/controller"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/metadata/continuity"
	"github.com/rangestore/rangestore/internal/metadata/feed"
	"github.com/rangestore/rangestore/internal/metadata/maintenance"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/replica/evidence"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const handOverTimeout = 3 * time.Second

// MetadataOptions are the settings of a metadata node.
type MetadataOptions struct {
	Directory string
	CacheSize int64
	// TmpfsDirectory holds the store's mark in host memory. With "" it keeps none.
	TmpfsDirectory string
	// FS is nil for the operating system's file system.
	FS vfs.FS
}

func (o MetadataOptions) openMarkPage(storeID uint64) (*evidence.Page, error) {
	if o.TmpfsDirectory == "" {
		return nil, nil
	}
	return evidence.OpenPage(o.TmpfsDirectory, storeID)
}

// StartMetadata starts a metadata node.
func StartMetadata(options Options, metadataOptions MetadataOptions) (*Node, error) {
	return startNode(options, pb.NodeRole_NODE_ROLE_METADATA, func(n *Node) error { return n.startMetadata(metadataOptions) })
}

// metadataComponents are the parts of a metadata node that refer to each other.
type metadataComponents struct {
	keyCopy         *keyFile
	store           *replica.Store
	archiver        *archive.Writer
	collector       *feed.Collector
	maintainer      *maintenance.Worker
	witnessed       *continuity.Worker
	stamper         metadata.CommitStamper
	stolenTime      slownode.StolenTimeMeter
	historyChanges  wakeup.Signal
	archiveRequests chan struct{}
	// control is nil at first, because the store reports leadership changes from the moment that it opens.
	control atomic.Pointer[controller.Controller]
}

func (o MetadataOptions) getFile(name string) metadataFile {
	return metadataFile{cmp.Or(o.FS, vfs.Default), o.Directory, name}
}

func (n *Node) startMetadata(options MetadataOptions) error {
	keyCopy := &keyFile{metadataFile: options.getFile(keyFileName)}
	if err := n.loadKeyFile(keyCopy, options.getFile(contactsFileName)); err != nil {
		return err
	}
	if err := n.approveStoreMigration(options.getFile(contactsFileName)); err != nil {
		return err
	}
	if err := n.options.MountGuard.AdmitDirectory(options.Directory); err != nil {
		return fmt.Errorf("open data directory %q: %w", options.Directory, err)
	}
	m := &metadataComponents{keyCopy: keyCopy, historyChanges: wakeup.NewSignal(), archiveRequests: make(chan struct{}, 1)}
	if err := n.openMetadataStore(m, options); err != nil {
		return err
	}
	store, logger := m.store, n.options.Logger
	n.joinAsMetadataNode(m)
	n.startTimeSource(&m.stamper)
	n.startBlobClient(options.Directory)
	m.archiver = archive.NewWriter(archive.Options{Store: store, Blobs: n.blobs, Cluster: n.member,
		Requests: m.archiveRequests, Logger: logger,
		SendAudit: n.sendArchiveAudit, GetSettings: n.member.GetSettings})
	volumes := n.startVolumeClient("", 0)
	m.maintainer = maintenance.New(maintenance.Options{Store: store, Majority: n.metadata.RequireMajority(),
		Feeds:  feedclient.Client{Query: n.metadata.Query},
		Chunks: volumes, Volumes: volumes, GetKey: n.clusterKey.Load,
		Cluster: n.member, Controller: n.metadata, Logger: logger, OnLifecycleEffect: n.makeLifecycleAuditor()})
	n.startFeeds(m)
	m.witnessed = continuity.New(continuity.Options{Store: store, Changes: m.historyChanges, Server: n.server, Client: n.client,
		Controller: n.metadata, Cluster: n.member, GetArchivedProgress: m.archiver.GetArchivedProgress, Logger: logger})
	control := controller.New(controller.Options{Store: store, Metadata: n.metadata, Client: n.client, Clock: n.options.Clock, Logger: logger,
		Meter: n.meter, AnnounceContacts: n.announceContacts, Keyring: n.keyring, AuditRollback: n.makeRollbackAuditor(),
		CheckWitness: m.witnessed.CheckWitness, ExchangeWitnessState: n.exchangeWitnessState,
		WaitUntilArchived: m.archiver.WaitUntilArchived, GrantLease: n.requestTierLease, ListDestroyedWitnesses: store.GetBoot().ListDestroyedWitnesses})
	m.control.Store(control)
	control.NotifyLeadershipChange()
	n.registerMetadataServices(m)
	rebuilder := rebuild.NewService(rebuild.Options{Store: store, Server: n.server, Client: n.client, Credentials: n.credentials,
		Controller: n.metadata, FailureDomain: n.options.FailureDomain, OpenArchive: n.openArchive, Logger: logger,
		AuditLogger: auditlog.DeriveLogger(logger)})
	n.startWorker(rebuilder.Run)
	n.startWorker(m.witnessed.Run)
	n.startWorker(control.Run)
	n.startWorker(n.member.Run)
	n.startContactExchange(func() *pb.RangeLocation {
		location, _ := store.LocateRange(keys.MakeSystemKey())
		return location
	})
	n.startContactsFile(options.getFile(contactsFileName))
	n.startWorker(m.maintainer.Run)
	n.startWorker(func(ctx context.Context) { n.runSecretPurges(ctx, store, m.keyCopy) })
	n.startWorker(m.archiver.Run)
	return nil
}

// openMetadataStore sets m.store.
func (n *Node) openMetadataStore(m *metadataComponents, options MetadataOptions) error {
	store, err := replica.Open(replica.Options{
		Admission: n.admission,
		Directory: options.Directory, FS: options.FS, Address: n.address, Server: n.server, Client: n.client, Clock: n.options.Clock,
		NewMachine: metadata.NewMachine, CheckCommand: metadata.CheckCommand,
		CacheSize: options.CacheSize, Logger: n.options.Logger, OnFatal: n.reportFailure,
		OnHistoryChange: m.historyChanges.NotifyWaiter, Meter: n.meter, BeforeMigration: n.waitForUpgrade, MayQuarantine: n.mayQuarantine,
		OpenMarkPage: options.openMarkPage, CheckpointRequests: m.archiveRequests, Stamper: &m.stamper,
		OnLeadershipChange: func(span keys.Span, _ bool) {
			if control := m.control.Load(); control != nil && span.Start.GetSpace() == keys.SpaceSystem {
				control.NotifyLeadershipChange()
			}
		},
	})
	if err != nil {
		return err
	}
	m.store = store
	n.stopSteps = append(n.stopSteps, store.Close)
	n.metrics.MustRegister(store.ListCollectors()...)
	// No handler may outlive the store.
	n.closeOnStop(n.server.Close)
	if err := n.checkClusterKey(store, options.getFile(contactsFileName)); err != nil {
		return err
	}
	n.drainSteps = append(n.drainSteps, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
		defer cancel()
		return store.TransferLeaderships(ctx)
	})
	n.isController = func() bool {
		_, isLeader := store.LocateRange(keys.MakeSystemKey())
		return isLeader
	}
	n.slowNodes.AddListener(store.SetExclusions)
	slownode.ServePings(n.server, n.client, store.RecordClientContact)
	identity := store.GetIdentity()
	n.credentials.SetClusterID(identity.ClusterId)
	return nil
}

// joinAsMetadataNode creates n.member, which must not run until m is complete.
func (n *Node) joinAsMetadataNode(m *metadataComponents) {
	store, identity := m.store, m.store.GetIdentity()
	n.joinCluster(membership.Options{
		ListRanges: store.ListReplicas, OnNewerRanges: store.LearnDescriptors,
		OnResponse: func(response *pb.HeartbeatResponse, _ time.Duration) {
			store.LearnFences(response.TierLease.GetFences())
			system := n.metadata.GetSystemLocation()
			for _, listed := range system.GetRange().GetReplicas() {
				if listed.StoreId == system.LeaderStoreId {
					store.SuggestController(listed)
				}
			}
		},
		OnConfig: func(config *pb.ClusterConfig) {
			store.SetClusterVersion(config.ClusterVersion)
			store.SetRangeMaxSize(config.Settings.RangeMaxSize)
			store.SetScrubInterval(systemstate.GetScrubInterval(config.Settings))
		},
	}, func(report *pb.NodeReport) {
		report.StoreId, report.StoreBytes, report.ReclaimBacklog = identity.StoreId, store.GetDiskUsage(), m.maintainer.GetReclaimBacklog()
		report.StalledFeeds = m.maintainer.GetStalledFeeds()
		report.Disks, report.Integrity = []*pb.DiskReport{store.DescribeDisk()}, store.DescribeIntegrity()
		report.BootBlockReason, report.Latency.Isolation = store.GetBoot().GetBlockReason(), store.GetIsolation()
		report.RecoveredRanges, report.UnreplacedWitnesses = m.maintainer.GetRecoveredRanges(), store.GetBoot().ListUnreplacedWitnesses()
		report.Secret.HasSupersededKey = !m.keyCopy.isPurged(n.config.Load())
		report.Latency.StolenPercent = m.stolenTime.GetPeakPercent()
		report.Archive = m.archiver.GetStatus()
		report.RefusesNewData = store.UpdateSpace(report.Disks[0])
		store.SetEvacuated(object.IsMetadataDiskFull(report.Disks[0]) || n.member.GetState() == pb.NodeState_NODE_STATE_DECOMMISSIONING)
	}, store.SetClusterID)
}

// getRecoveredTime implements metadata.Options.GetRecoveredTime. A recovery raises the configuration version to its epoch.
func (n *Node) getRecoveredTime() *pb.CommandTime {
	if witness.GetRebuildEpoch(n.config.Load().GetVersion()) == 0 {
		return nil
	}
	return n.member.GetTime()
}

func (n *Node) requestTierLease(ctx context.Context, address string, request *pb.TierLeaseRequest) (*pb.TierLease, error) {
	return witness.GrantLease.Call(ctx, n.client, address, request)
}

func (n *Node) exchangeWitnessState(ctx context.Context, address string, request *pb.WitnessExchange) (*pb.WitnessState, error) {
	return witness.ExchangeState.Call(ctx, n.client, address, request)
}

func (n *Node) sendArchiveAudit(ctx context.Context, request *pb.ArchiveAuditRequest) (*pb.ArchiveAuditResponse, error) {
	return archive.AuditMethod.Call(ctx, n.client, n.metadata.GetLeaderAddress(keys.MakeSystemKey()), request)
}

func (n *Node) registerMetadataServices(m *metadataComponents) {
	archive.AuditMethod.Handle(n.server, m.archiver.HandleAudit)
	referencescan.ServeCheckpoints(n.server)
	handleControl := func(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
		response, err := m.control.Load().HandleRequest(ctx, request)
		if err != nil {
			n.heartbeats.RecordHeartbeat(request.GetHeartbeat())
		}
		return response, err
	}
	// No recovery reads what a range archives after its fence.
	waitUntilArchived := func(ctx context.Context, descriptor *pb.RangeDescriptor) error {
		if err := m.archiver.WaitUntilArchived(ctx, descriptor); err != nil {
			return err
		}
		return m.witnessed.CheckFence(ctx, descriptor)
	}
	metadata.RegisterService(metadata.Options{Server: n.server, Client: n.client, Logger: n.options.Logger, Admission: n.admission,
		Credentials: n.credentials, Store: m.store, FailureDomain: n.options.FailureDomain, WaitUntilArchived: waitUntilArchived,
		AuditLogger: auditlog.DeriveLogger(n.options.Logger), HandleControl: handleControl,
		GetSystemLocation: n.metadata.GetSystemLocation, FindFullStore: m.store.FindFullStore, GetRecoveredTime: n.getRecoveredTime,
		Stamper: &m.stamper, RequestRound: m.collector.RequestRound, RecallDelegation: m.maintainer.RecallDelegation})
	adminserver.RegisterLocalStatus(adminserver.LocalStatusOptions{Server: n.server, Credentials: n.credentials, Metadata: n.metadata,
		NodeName: n.options.Name, Store: m.store, GetBootBlockReason: m.store.GetBoot().GetBlockReason})
}
