package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/controller/upgrade"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	reconciliationInterval = 250 * time.Millisecond
	// UptimeInspectionTimeout is how long a range that does not answer keeps the gateways from serving the other ranges.
	UptimeInspectionTimeout = 30 * time.Second
)

var errVolumesRecovered = errors.New("a volume range was recovered, so the planner's records may be newer than the stored ones")

// Term is the part of *term.Term that this package uses.
type Term interface {
	Cancel(cause error)
	ConfirmState(ctx context.Context) (*term.State, error)
	GetAge() time.Duration
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetSettings() *pb.Settings
	GetState() *term.State
	GetStoreID() uint64
	IsTimeUnreconciled() bool
	LocateSystemRange() *pb.RangeLocation
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	SleepFor(duration time.Duration) bool
	StartTask(task func())
	WaitForEvent(ctx context.Context, event <-chan struct{}) error
	WaitUntilSampled(ctx context.Context) error
}

// Options holds the dependencies of a Reconciler.
type Options struct {
	Term            Term
	Logger          *slog.Logger
	Nodes           *nodes.Registry
	Timeline        *timeline.Timeline
	Visitor         *directory.Visitor
	ConfigWaiter    *nodes.ConfigWaiter
	Buckets         *buckets.Coordinator
	Upgrader        *upgrade.Upgrader
	GetVolumeStatus func() *pb.VolumeStatus
	ProposeObject   func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error)
	QuerySystem     func(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error)
	SurveyStore     func(ctx context.Context, address string) (*pb.StoreInventory, error)
}

// Reconciler brings recovered ranges into agreement with the rest of the cluster.
type Reconciler struct {
	term            Term
	logger          *slog.Logger
	nodes           *nodes.Registry
	timeline        *timeline.Timeline
	visitor         *directory.Visitor
	configWaiter    *nodes.ConfigWaiter
	buckets         *buckets.Coordinator
	upgrader        *upgrade.Upgrader
	getVolumeStatus func() *pb.VolumeStatus
	proposeObject   func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error)
	querySystem     func(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error)
	surveyStore     func(ctx context.Context, address string) (*pb.StoreInventory, error)

	// passSlot is held during a reconciliation pass.
	passSlot chan struct{}
}

// New returns the Reconciler of one term.
func New(options Options) *Reconciler {
	return &Reconciler{
		term:            options.Term,
		logger:          options.Logger,
		nodes:           options.Nodes,
		timeline:        options.Timeline,
		visitor:         options.Visitor,
		configWaiter:    options.ConfigWaiter,
		buckets:         options.Buckets,
		upgrader:        options.Upgrader,
		getVolumeStatus: options.GetVolumeStatus,
		proposeObject:   options.ProposeObject,
		querySystem:     options.QuerySystem,
		surveyStore:     options.SurveyStore,
		passSlot:        make(chan struct{}, 1),
	}
}

// Run reconciles recovered ranges without a request, because `rangestore recover` may be interrupted.
func (r *Reconciler) Run() {
	for r.term.WaitUntilSampled(r.term.GetContext()) == nil && r.term.GetContext().Err() == nil {
		if r.NeedsReconciliation() {
			result, err := r.ReconcileCluster(r.term.GetContext())
			r.logger.Debug("reconciliation pass ended", "pending_cause", result.GetPendingCause(), "error", err)
		}
		r.term.SleepFor(reconciliationInterval)
	}
}

// NeedsReconciliation uses the last heartbeats, which lag behind the ranges by up to 2 s.
func (r *Reconciler) NeedsReconciliation() bool {
	recovery := r.term.GetState().Recovery
	return recovery.GetIsTimeUnreconciled() || recovery.GetAreBucketsUnreconciled() ||
		recovery.GetVolumeEpoch() > recovery.GetReconciledVolumeEpoch() ||
		slices.ContainsFunc(r.nodes.ListNodes(pb.NodeRole_NODE_ROLE_METADATA), func(node *pb.NodeStatus) bool {
			ranges := node.Report.RecoveredRanges
			return node.IsLive && (ranges.GetUnreconciledCount() > 0 || ranges.GetVolumeEpoch() > recovery.GetVolumeEpoch())
		})
}

// ReconcileCluster runs one pass, which continues if ctx ends.
func (r *Reconciler) ReconcileCluster(ctx context.Context) (*pb.Reconciliation, error) {
	return r.runInspectedPass(ctx, func(inspection *clusterInspection) (*pb.Reconciliation, error) {
		result := &pb.Reconciliation{HeldRangeCount: countRanges(inspection.listRanges((*pb.RangeRecovery).GetHoldsDeletions))}
		if err := r.resolveDifferences(inspection); err != nil {
			result.PendingCause = err.Error()
		}
		return result, r.term.ReadView(func(view statemachine.View) (err error) {
			result.Findings, err = systemstate.ReadFindings(view)
			return err
		})
	})
}

type inspectedPass func(*clusterInspection) (*pb.Reconciliation, error)

// runInspectedPass calls pass with a new inspection of all ranges. Passes do not overlap.
func (r *Reconciler) runInspectedPass(ctx context.Context, pass inspectedPass) (*pb.Reconciliation, error) {
	select {
	case r.passSlot <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.term.GetContext().Done():
		return nil, r.term.GetContext().Err()
	}
	var result *pb.Reconciliation
	var passErr error
	done := make(chan struct{})
	r.term.StartTask(func() {
		result, passErr = pass(r.inspectCluster())
		<-r.passSlot
		close(done)
	})
	if err := r.term.WaitForEvent(ctx, done); err != nil {
		return nil, err
	}
	return result, passErr
}

// resolveDifferences returns what remains to be done. Every step can be repeated, also by a later term.
func (r *Reconciler) resolveDifferences(inspection *clusterInspection) error {
	if err := r.upgrader.RestoreClusterVersion(inspection.formatVersion); err != nil {
		return err
	}
	if r.term.IsTimeUnreconciled() {
		if inspection.err != nil && r.term.GetAge() < UptimeInspectionTimeout {
			return inspection.err
		}
		if inspection.err != nil {
			r.addReplicaSamples(inspection)
		}
		rebuildSample, err := r.readRebuildSample()
		if err != nil && r.term.GetAge() < UptimeInspectionTimeout {
			return err
		}
		return r.timeline.ReconcileTime(inspection.newestSample, rebuildSample, func(sample *pb.TimeSample) error {
			return r.advanceRecovery(&pb.AdvanceRecovery{
				ReconciledSample: sample, Epoch: inspection.epoch, VolumeEpoch: inspection.volumeEpoch,
			})
		})
	}
	confirmed, err := r.term.ConfirmState(r.term.GetContext())
	if err != nil {
		return err
	}
	recovery := confirmed.Recovery
	if hasNewVolumes := inspection.volumeEpoch > recovery.GetVolumeEpoch(); hasNewVolumes || inspection.epoch > recovery.GetEpoch() {
		if err := r.advanceRecovery(&pb.AdvanceRecovery{Epoch: inspection.epoch, VolumeEpoch: inspection.volumeEpoch}); err != nil {
			return err
		}
		if r.configWaiter.WaitForDistribution(r.term.GetContext(), inspection.epoch); hasNewVolumes {
			r.term.Cancel(errVolumesRecovered)
			return errVolumesRecovered
		}
	}
	if inspection.err != nil {
		return inspection.err
	}
	unreconciled := inspection.listRanges((*pb.RangeRecovery).GetIsUnreconciled)
	if len(unreconciled) > 0 || recovery.GetAreBucketsUnreconciled() {
		err := r.buckets.ReconcileBuckets(inspection.buckets, recovery)
		if err == nil && recovery.GetAreBucketsUnreconciled() {
			err = r.advanceRecovery(&pb.AdvanceRecovery{AreBucketsReconciled: true})
		}
		if err != nil {
			return fmt.Errorf("reconcile buckets: %w", err)
		}
	}
	volumes := r.getVolumeStatus()
	if !volumes.IsLoaded {
		return errors.New("the volume records are being loaded")
	}
	err = r.proposeToRanges(inspection.listRecountedRanges(), func(*pb.RangeRecovery) *pb.Command {
		return &pb.Command{Operation: &pb.Command_RecountUsage{RecountUsage: inspection.epoch}}
	})
	if err != nil {
		return err
	}
	err = r.proposeToRanges(unreconciled, func(rebuilt *pb.RangeRecovery) *pb.Command {
		return r.makeReconcileCommand(rebuilt, volumes.LastVolumeId)
	})
	if err != nil || recovery.GetVolumeEpoch() <= recovery.GetReconciledVolumeEpoch() {
		return err
	}
	if !volumes.AreMembersAdopted {
		return errors.New("the volume records are being compared with the storage disks")
	}
	return r.advanceRecovery(&pb.AdvanceRecovery{ReconciledVolumeEpoch: recovery.VolumeEpoch})
}

// makeReconcileCommand lets a rebuilt range accept writes again, and retires the dates that it may have lost.
func (r *Reconciler) makeReconcileCommand(rebuilt *pb.RangeRecovery, lastVolumeID uint64) *pb.Command {
	request := &pb.ReconcileRange{Epoch: rebuilt.Epoch, LastVolumeId: lastVolumeID, FloorLagUs: r.term.GetSettings().CommitFloorUs}
	version := min(r.term.GetClusterVersion(), clusterversion.Version5)
	if version == clusterversion.Version5 {
		request.RetiredDates = clustertime.RetireLostDates(r.timeline.GetPresent(), rebuilt)
	}
	request.RecordsTime = version == clusterversion.Version4
	return &pb.Command{RequiredVersion: version, Operation: &pb.Command_ReconcileRange{ReconcileRange: request}}
}

// addReplicaSamples takes the samples of the ranges that do not answer from their replicas, which need no quorum, and from the
// record of the system range's rebuild. The uptime cannot be raised later without shortening locks, and a range that is ahead of it
// refuses writes.
func (r *Reconciler) addReplicaSamples(inspection *clusterInspection) {
	ctx, cancel := context.WithTimeout(r.term.GetContext(), directory.RangeRequestTimeout)
	defer cancel()
	nodes := r.nodes.ListNodes(pb.NodeRole_NODE_ROLE_METADATA)
	surveys := make([]*pb.StoreInventory, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		// A node that does not answer has no sample to add.
		calls.Go(func() { surveys[index], _ = r.surveyStore(ctx, node.Report.Address) })
	}
	calls.Wait()
	if sample := rebuild.FindNewestSample(surveys); sample.GetUptimeUs() > inspection.newestSample.GetUptimeUs() {
		inspection.newestSample = sample
	}
}

// readRebuildSample returns the newest sample that the object ranges had when the system range was rebuilt, or nil if none was
// recorded. Their present samples may follow the outage, because an earlier release runs maintenance before the time is reconciled.
func (r *Reconciler) readRebuildSample() (*pb.TimeSample, error) {
	ctx, cancel := context.WithTimeout(r.term.GetContext(), directory.RangeRequestTimeout)
	defer cancel()
	location := r.term.LocateSystemRange()
	for _, replica := range location.GetRange().GetReplicas() {
		if replica.StoreId == r.term.GetStoreID() {
			survey, err := r.surveyStore(ctx, replica.Address)
			if err != nil {
				return nil, fmt.Errorf("read the sample of the system range's rebuild from %s: %w", replica.Address, err)
			}
			return rebuild.FindRecordedSample(survey), nil
		}
	}
	return nil, errors.New("the controller's store has no replica of the system range")
}

func (r *Reconciler) advanceRecovery(request *pb.AdvanceRecovery) error {
	operation := &pb.SystemCommand_AdvanceRecovery{AdvanceRecovery: request}
	_, err := r.term.ProposeCommand(&pb.SystemCommand{Operation: operation})
	return err
}

// ResumeDeletions ends the hold of every recovered range, and deletes the findings.
func (r *Reconciler) ResumeDeletions(ctx context.Context) (*pb.Reconciliation, error) {
	return r.runInspectedPass(ctx, func(inspection *clusterInspection) (*pb.Reconciliation, error) {
		if err := r.resolveDifferences(inspection); err != nil {
			return nil, object.NewError(object.InvalidRequest, "the reconciliation of the recovered ranges is not finished: %v", err)
		}
		held := inspection.listRanges((*pb.RangeRecovery).GetHoldsDeletions)
		r.term.LogAudit("deletions resumed", "range_count", countRanges(held))
		err := r.proposeToRanges(held, func(rebuilt *pb.RangeRecovery) *pb.Command {
			return &pb.Command{Operation: &pb.Command_ResumeDeletions{ResumeDeletions: rebuilt.GetEpoch()}}
		})
		if err == nil {
			operation := &pb.SystemCommand_DeleteFindings{DeleteFindings: r.term.GetState().Recovery.GetEpoch()}
			_, err = r.term.ProposeCommand(&pb.SystemCommand{Operation: operation})
		}
		return &pb.Reconciliation{HeldRangeCount: countRanges(held)}, err
	})
}
