package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/sites"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/storage/rangeprobe"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

// leadershipPollInterval is also the delay before a term that failed is begun again.
const leadershipPollInterval = 250 * time.Millisecond

// Options configures a Controller.
type Options struct {
	Store    term.Store
	Metadata *metadataclient.Client
	Client   *rpc.Client
	Clock    clock.Clock
	Logger   *slog.Logger
	// Meter, if set, keeps the starvation of this process from counting as the silence of other nodes.
	Meter *starvation.Meter
	// CheckWitness fails unless the storage node at address has witnessed nothing that the system range lacks.
	CheckWitness func(ctx context.Context, address string, isNewNode bool) error
	// ExchangeWitnessState calls witness.ExchangeState. If it is nil, the controller creates no witness set.
	ExchangeWitnessState func(ctx context.Context, address string, request *pb.WitnessExchange) (*pb.WitnessState, error)
	// ListDestroyedWitnesses returns the storage nodes that an operator has named as destroyed.
	ListDestroyedWitnesses func() witness.Destroyed
	// GrantLease calls witness.GrantLease. If it is nil, the controller obtains no lease.
	GrantLease func(ctx context.Context, address string, request *pb.TierLeaseRequest) (*pb.TierLease, error)
	// WaitUntilArchived returns nil once the archive has everything that the range has applied.
	WaitUntilArchived func(context.Context, *pb.RangeDescriptor) error
	// AnnounceContacts sends contacts to a node that sends no heartbeats. It may block, and may be nil.
	AnnounceContacts func(ctx context.Context, target *pb.NodeReport, contacts *pb.Contacts)
	Keyring          *keyring.Keyring
	// AuditRollback is called for each key of a rollback. added is nil if it is unknown whether the key got a version.
	AuditRollback func(request *pb.RollbackRequest, objectKey []byte, added *pb.Version)
}

// volumePlanner is *volumeplanner.Planner.
type volumePlanner interface {
	nodes.VolumePlanner
	health.VolumePlanner
	Run(ctx context.Context)
	HandleRequest(ctx context.Context, request *pb.VolumeControlRequest) (*pb.VolumeControlResponse, error)
	CheckErasureCode(code *pb.RedundancyCode) error
}

// Controller exists in every metadata node, and is active while its store leads the system range.
type Controller struct {
	store   term.Store
	clock   clock.Clock
	meter   *starvation.Meter
	logger  *slog.Logger
	keyring *keyring.Keyring

	proposeObject     func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error)
	queryObject       func(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error)
	querySystem       func(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error)
	changeRange       func(ctx context.Context, address string, request *pb.ChangeRangeRequest) error
	announceContacts  func(context.Context, *pb.NodeReport, *pb.Contacts)
	checkWitness      func(ctx context.Context, address string, isNewNode bool) error
	waitUntilArchived func(context.Context, *pb.RangeDescriptor) error
	surveyStore       func(ctx context.Context, address string) (*pb.StoreInventory, error)
	archiveRange      func(context.Context, keys.RangeKey) (endKey keys.RangeKey, err error)
	probeNode         func(ctx context.Context, address string) (bootID uint64, err error)
	probeRanges       func(context.Context, string, *pb.RangeProbeRequest) (*pb.RangeProbeResponse, error)
	newVolumePlanner  func(*controllerTerm, *pb.ClusterRecovery) volumePlanner

	grantLease             func(context.Context, string, *pb.TierLeaseRequest) (*pb.TierLease, error)
	exchangeWitnessState   func(context.Context, string, *pb.WitnessExchange) (*pb.WitnessState, error)
	listDestroyedWitnesses func() witness.Destroyed
	newSiteManager         func(*controllerTerm) *sites.Manager
	auditRollback          func(*pb.RollbackRequest, []byte, *pb.Version)

	leadershipChanged chan struct{}
	current           atomic.Pointer[controllerTerm]
}

// New returns a Controller that is inactive until Run is called.
func New(options Options) *Controller {
	return &Controller{
		store: options.Store, clock: options.Clock, logger: options.Logger, announceContacts: options.AnnounceContacts,
		querySystem: options.Metadata.QuerySystem, waitUntilArchived: options.WaitUntilArchived, archiveRange: options.Metadata.WaitUntilArchived,
		keyring: options.Keyring, auditRollback: options.AuditRollback, meter: options.Meter, grantLease: options.GrantLease,
		exchangeWitnessState: options.ExchangeWitnessState, listDestroyedWitnesses: options.ListDestroyedWitnesses,
		proposeObject: options.Metadata.Propose, queryObject: options.Metadata.Query, checkWitness: options.CheckWitness,
		changeRange: func(ctx context.Context, address string, request *pb.ChangeRangeRequest) error {
			_, err := rpc.ChangeRange.Call(ctx, options.Client, address, request)
			return err
		},
		surveyStore: func(ctx context.Context, address string) (*pb.StoreInventory, error) {
			return rebuild.SurveyStore.Call(ctx, options.Client, address, &pb.Empty{})
		},
		probeNode: func(ctx context.Context, address string) (uint64, error) {
			return slownode.ProbeAddress(ctx, options.Client, address)
		},
		probeRanges: func(ctx context.Context, address string, request *pb.RangeProbeRequest) (*pb.RangeProbeResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, rangeprobe.CallTimeout)
			defer cancel()
			return rangeprobe.Method.Call(ctx, options.Client, address, request)
		},
		newVolumePlanner: func(t *controllerTerm, recovery *pb.ClusterRecovery) volumePlanner {
			return newVolumePlanner(options, t, recovery)
		},
		newSiteManager:    func(t *controllerTerm) *sites.Manager { return newSiteManager(options, t) },
		leadershipChanged: make(chan struct{}, 1),
	}
}

// NotifyLeadershipChange makes Run check who leads the system range. It never blocks.
func (c *Controller) NotifyLeadershipChange() { wakeup.NotifyWaiter(c.leadershipChanged) }

// Run begins a term whenever the store leads the system range, until ctx ends. A term outlasts a reelection of the store.
func (c *Controller) Run(ctx context.Context) {
	ticker := time.NewTicker(leadershipPollInterval)
	defer ticker.Stop()
	for {
		if current := c.current.Load(); current != nil && (!c.store.HoldsLeadership(keys.MakeSystemKey()) || current.term.GetContext().Err() != nil) {
			c.current.Store(nil)
			current.term.End()
		}
		if ctx.Err() != nil && c.current.Load() == nil {
			return
		}
		if _, isLeader := c.store.LocateRange(keys.MakeSystemKey()); isLeader && c.current.Load() == nil {
			c.current.Store(startTerm(ctx, c))
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-c.leadershipChanged:
		}
	}
}

// HandleRequest may block. It returns a *replica.RedirectError if the controller is not active or
// its term ends before the request does.
func (c *Controller) HandleRequest(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	current := c.current.Load()
	if current == nil {
		return nil, c.makeRedirect()
	}
	var response *pb.ControlResponse
	err := current.term.WaitForEvent(ctx, current.loaded)
	if err == nil {
		if response, err = current.handleRequest(ctx, request); err != nil && current.term.GetContext().Err() != nil {
			current.logUnknownOutcome(request)
		}
	}
	switch {
	case err == nil:
		return response, nil
	case current.term.GetContext().Err() != nil:
		return nil, c.makeRedirect()
	case ctx.Err() != nil:
		return nil, object.NewError(object.ServiceUnavailable, "the controller did not finish %T: %v", request.Operation, ctx.Err())
	default:
		return nil, err
	}
}

func (c *Controller) makeRedirect() error {
	redirect := &replica.RedirectError{}
	if location, _ := c.store.LocateRange(keys.MakeSystemKey()); location != nil {
		redirect.Hints = append(redirect.Hints, location)
	}
	return redirect
}

func (t *controllerTerm) handleRequest(ctx context.Context, request *pb.ControlRequest) (response *pb.ControlResponse, err error) {
	if t.migration != nil {
		return t.migration.HandleRequest(ctx, request)
	}
	response = &pb.ControlResponse{}
	switch operation := request.Operation.(type) {
	case *pb.ControlRequest_Heartbeat:
		response.Heartbeat, err = t.handleHeartbeat(ctx, operation.Heartbeat)
	case *pb.ControlRequest_LookupRanges:
		reports, _ := t.directory.ListPage(operation.LookupRanges.GetKey(), operation.LookupRanges.GetLimit())
		for _, report := range reports {
			response.Ranges = append(response.Ranges, report.Location)
		}
	case *pb.ControlRequest_ListRanges:
		response.RangeReports, response.NextKey = t.directory.ListPage(operation.ListRanges.GetKey(), operation.ListRanges.GetLimit())
	case *pb.ControlRequest_LoadPrincipals:
		response.Principals, err = t.keys.LoadPrincipals(operation.LoadPrincipals)
	case *pb.ControlRequest_ReportUsage:
		t.usage.AddReport(operation.ReportUsage)
	case *pb.ControlRequest_Initialize:
		return t.initializeCluster(ctx, operation.Initialize)
	default:
		ctx, release, err := t.admitTenantRequest(ctx, request)
		if err != nil {
			return nil, err
		}
		defer release()
		confirmed, err := t.term.ConfirmState(ctx)
		if err != nil {
			return nil, err
		}
		if err := checkAccessFeatures(request, confirmed.Config.ClusterVersion); err != nil {
			return nil, err
		}
		if needsTierLease(request) {
			return t.handleLeasedRequest(ctx, request, confirmed.Config)
		}
		return t.handleConfirmedRequest(ctx, request, confirmed.Config)
	}
	return response, err
}

// handleConfirmedRequest serves the operations that need an initialized cluster.
func (t *controllerTerm) handleConfirmedRequest(ctx context.Context, request *pb.ControlRequest, config *pb.ClusterConfig) (response *pb.ControlResponse, err error) {
	response = &pb.ControlResponse{}
	switch operation := request.Operation.(type) {
	case *pb.ControlRequest_ChangeBucket:
		if err = t.keys.SealWebhook(operation.ChangeBucket); err == nil {
			response.Bucket, err = t.changeBucket(ctx, operation.ChangeBucket, request.BucketRequester)
		}
	case *pb.ControlRequest_RollBackKeys:
		response.Rollback, err = t.buckets.RollBackKeys(ctx, operation.RollBackKeys, config.ClusterVersion)
	case *pb.ControlRequest_Site:
		response.Site, err = t.sites.HandleRequest(ctx, operation.Site)
	case *pb.ControlRequest_Volume:
		response.Volume, err = t.volumes.HandleRequest(ctx, operation.Volume)
	case *pb.ControlRequest_FinalizeUpgrade:
		response.ClusterVersion, err = t.upgrader.FinalizeUpgrade(ctx, request.UpgradeOptions)
	case *pb.ControlRequest_MigrateData: // This repeats a request that has succeeded.
	case *pb.ControlRequest_RotateSecret:
		err = t.keys.RotateSecret(ctx, operation.RotateSecret, config)
	case *pb.ControlRequest_GetSettings:
		response.Settings = config.Settings
	case *pb.ControlRequest_UpdateSettings:
		if err = t.checkErasureCode(request, config.Settings); err == nil {
			response.Settings, err = t.updateSettings(ctx, operation.UpdateSettings, request.RequestId)
		}
	case *pb.ControlRequest_ChangeAccessKey:
		response.AccessKeys, err = t.keys.ChangeAccessKey(ctx, operation.ChangeAccessKey, request.RequestId)
	case *pb.ControlRequest_ChangeAccount:
		response.Account, err = t.accounts.ChangeAccount(ctx, operation.ChangeAccount, request.RequestId)
	case *pb.ControlRequest_ExportKeys:
		response.KeyExport, err = t.accounts.ExportKeys(operation.ExportKeys)
	case *pb.ControlRequest_ImportKeys:
		response.KeyImport, err = t.accounts.ImportKeys(ctx, operation.ImportKeys)
	case *pb.ControlRequest_GetCapacity:
		response.Capacity, err = t.accounts.GetCapacity(ctx, operation.GetCapacity)
	case *pb.ControlRequest_RecordKeyUses:
		err = t.keys.RecordKeyUses(operation.RecordKeyUses)
	case *pb.ControlRequest_ListAccessKeys:
		response.AccessKeys, response.NextKey, err = t.keys.ListAccessKeys(operation.ListAccessKeys)
	case *pb.ControlRequest_ListWitnesses:
		response.Witnesses = witness.ListWitnesses(t.lease.GetWitnessSet(), t.ListStorageNodes(), int(operation.ListWitnesses))
	case *pb.ControlRequest_GetStatus:
		response.Status = t.health.GetStatus()
	case *pb.ControlRequest_SetNodeState:
		err = t.nodeStates.SetNodeState(operation.SetNodeState, request.RequestId)
	case *pb.ControlRequest_AcceptLoss:
		response.AcceptedLoss, err = t.nodeStates.AcceptLoss(operation.AcceptLoss)
	case *pb.ControlRequest_ConfirmClock:
		response.ClockConfirmation, err = t.timeline.ConfirmClock(ctx, operation.ConfirmClock)
	case *pb.ControlRequest_Reconcile:
		response.Reconciliation, err = t.reconciler.ReconcileCluster(ctx)
	case *pb.ControlRequest_ResumeDeletions:
		response.Reconciliation, err = t.reconciler.ResumeDeletions(ctx)
	case *pb.ControlRequest_EndQuarantine:
		response.Reconciliation, err = t.reconciler.EndQuarantine(ctx)
	case *pb.ControlRequest_GetNodeTombstone:
		response.NodeTombstone = t.nodes.GetTombstone(operation.GetNodeTombstone)
	case *pb.ControlRequest_CheckSafeToStop:
		response.StopSafety, err = t.health.ConfirmSafeToStop(ctx, operation.CheckSafeToStop)
	case *pb.ControlRequest_CheckDomainSafeToStop:
		response.StopSafety, err = t.health.ConfirmDomainSafeToStop(ctx, operation.CheckDomainSafeToStop)
	default:
		err = object.NewError(object.NotImplemented, "the controller does not know operation %T", operation)
	}
	return response, err
}

// needsTierLease reports whether request changes what a client or an operator is promised, so that a replaced tier must not acknowledge it.
func needsTierLease(request *pb.ControlRequest) bool {
	switch request.Operation.(type) {
	case *pb.ControlRequest_ChangeAccessKey, *pb.ControlRequest_ChangeBucket, *pb.ControlRequest_UpdateSettings, *pb.ControlRequest_RollBackKeys,
		*pb.ControlRequest_RotateSecret, *pb.ControlRequest_SetNodeState, *pb.ControlRequest_ConfirmClock, *pb.ControlRequest_ResumeDeletions,
		*pb.ControlRequest_ImportKeys, *pb.ControlRequest_Site, *pb.ControlRequest_ChangeAccount, *pb.ControlRequest_AcceptLoss, *pb.ControlRequest_EndQuarantine:
		return true
	default:
		return false
	}
}

// handleLeasedRequest is handleConfirmedRequest under a lease, which may expire during the change.
func (t *controllerTerm) handleLeasedRequest(ctx context.Context, request *pb.ControlRequest, config *pb.ClusterConfig) (*pb.ControlResponse, error) {
	if err := t.lease.RequireTierLease(ctx); err != nil {
		return nil, err
	}
	response, err := t.handleConfirmedRequest(ctx, request, config)
	// NotFound confirms that a repeated revocation is archived.
	if err == nil || errors.Is(err, object.NotFound) {
		err = cmp.Or(t.lease.RequireTierLease(ctx), err)
	}
	return response, err
}
