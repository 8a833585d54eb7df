package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	reconciliationInterval = 250 * time.Millisecond
	// uptimeInspectionTimeout is how long a range that does not answer keeps the gateways from serving the other ranges.
	uptimeInspectionTimeout = 30 * time.Second
)

var (
	errUptimeRaised     = errors.New("the uptime was reconciled after a recovery")
	errVolumesRecovered = errors.New("a volume range was recovered, so the planner's records may be newer than the stored ones")
)

// runReconciler reconciles recovered ranges without a request, because `rangestore recover` may be interrupted.
func (t *term) runReconciler() {
	for t.waitForEvent(t.ctx, t.sampled) == nil && t.ctx.Err() == nil {
		if t.needsReconciliation() {
			result, err := t.reconcileCluster(t.ctx)
			t.logger.Debug("reconciliation pass ended", "pending_cause", result.GetPendingCause(), "error", err)
		}
		t.sleepFor(reconciliationInterval)
	}
}

// needsReconciliation uses the last heartbeats, which lag behind the ranges by up to 2 s.
func (t *term) needsReconciliation() bool {
	recovery := t.confirmed.Load().recovery
	return recovery.GetIsTimeUnreconciled() || recovery.GetAreBucketsUnreconciled() ||
		recovery.GetVolumeEpoch() > recovery.GetReconciledVolumeEpoch() ||
		slices.ContainsFunc(t.nodes.listNodes(pb.NodeRole_NODE_ROLE_METADATA), func(node *pb.NodeStatus) bool {
			ranges := node.Report.RecoveredRanges
			return node.IsLive && (ranges.GetUnreconciledCount() > 0 || ranges.GetVolumeEpoch() > recovery.GetVolumeEpoch())
		})
}

// reconcileCluster runs one pass, which continues if ctx ends.
func (t *term) reconcileCluster(ctx context.Context) (*pb.Reconciliation, error) {
	return t.runInspectedPass(ctx, func(inspection *clusterInspection) (*pb.Reconciliation, error) {
		result := &pb.Reconciliation{HeldRangeCount: uint64(len(inspection.listRanges((*pb.RangeRecovery).GetHoldsDeletions)))}
		if err := t.resolveDifferences(inspection); err != nil {
			result.PendingCause = err.Error()
		}
		return result, t.readView(func(view statemachine.View) (err error) {
			result.Findings, err = systemstate.ReadFindings(view)
			return err
		})
	})
}

type inspectedPass func(*clusterInspection) (*pb.Reconciliation, error)

// runInspectedPass calls pass with a new inspection of all ranges. Passes do not overlap.
func (t *term) runInspectedPass(ctx context.Context, pass inspectedPass) (*pb.Reconciliation, error) {
	if version := t.GetClusterVersion(); version < clusterversion.Version3 {
		return nil, object.NewError(object.InvalidRequest, "no range can be recovered at cluster version %d", version)
	}
	select {
	case t.passSlot <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-t.ctx.Done():
		return nil, t.ctx.Err()
	}
	var result *pb.Reconciliation
	var passErr error
	done := make(chan struct{})
	t.startTask(func() {
		result, passErr = pass(t.inspectCluster())
		<-t.passSlot
		close(done)
	})
	if err := t.waitForEvent(ctx, done); err != nil {
		return nil, err
	}
	return result, passErr
}

// resolveDifferences returns what remains to be done. Every step can be repeated, also by a later term.
func (t *term) resolveDifferences(inspection *clusterInspection) error {
	if err := t.restoreClusterVersion(inspection.formatVersion); err != nil {
		return err
	}
	if t.isTimeUnreconciled {
		if inspection.err != nil && time.Since(t.startedAt) < uptimeInspectionTimeout {
			return inspection.err
		}
		if inspection.err != nil {
			t.addReplicaSamples(inspection)
		}
		rebuildSample, err := t.readRebuildSample()
		if err != nil && time.Since(t.startedAt) < uptimeInspectionTimeout {
			return err
		}
		return t.reconcileTime(inspection, rebuildSample)
	}
	confirmed, err := t.confirmState(t.ctx)
	if err != nil {
		return err
	}
	recovery := confirmed.recovery
	if hasNewVolumes := inspection.volumeEpoch > recovery.GetVolumeEpoch(); hasNewVolumes || inspection.epoch > recovery.GetEpoch() {
		if err := t.advanceRecovery(&pb.AdvanceRecovery{Epoch: inspection.epoch, VolumeEpoch: inspection.volumeEpoch}); err != nil {
			return err
		}
		if t.waitForDistribution(t.ctx, inspection.epoch); hasNewVolumes {
			t.cancel(errVolumesRecovered)
			return errVolumesRecovered
		}
	}
	if inspection.err != nil {
		return inspection.err
	}
	unreconciled := inspection.listRanges((*pb.RangeRecovery).GetIsUnreconciled)
	if len(unreconciled) > 0 || recovery.GetAreBucketsUnreconciled() {
		if err := t.reconcileBuckets(inspection.buckets, recovery); err != nil {
			return fmt.Errorf("reconcile buckets: %w", err)
		}
	}
	volumes := t.volumes.GetStatus()
	if !volumes.IsLoaded {
		return errors.New("the volume records are being loaded")
	}
	err = t.proposeToRanges(inspection.listRecountedRanges(), func(uint64) *pb.Command {
		return &pb.Command{Operation: &pb.Command_RecountUsage{RecountUsage: inspection.epoch}}
	})
	if err != nil {
		return err
	}
	err = t.proposeToRanges(unreconciled, func(epoch uint64) *pb.Command {
		request := &pb.ReconcileRange{Epoch: epoch, LastVolumeId: volumes.LastVolumeId, FloorLagUs: t.GetSettings().CommitFloorUs}
		return &pb.Command{Operation: &pb.Command_ReconcileRange{ReconcileRange: request}}
	})
	if err != nil || recovery.GetVolumeEpoch() <= recovery.GetReconciledVolumeEpoch() {
		return err
	}
	if !volumes.AreMembersAdopted {
		return errors.New("the volume records are being compared with the storage disks")
	}
	return t.advanceRecovery(&pb.AdvanceRecovery{ReconciledVolumeEpoch: recovery.VolumeEpoch})
}

// addReplicaSamples takes the samples of the ranges that do not answer from their replicas, which need no quorum, and from the
// record of the system range's rebuild. The uptime cannot be raised later without shortening locks, and a range that is ahead of it
// refuses writes.
func (t *term) addReplicaSamples(inspection *clusterInspection) {
	ctx, cancel := context.WithTimeout(t.ctx, rangeRequestTimeout)
	defer cancel()
	nodes := t.nodes.listNodes(pb.NodeRole_NODE_ROLE_METADATA)
	surveys := make([]*pb.StoreInventory, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		// A node that does not answer has no sample to add.
		calls.Go(func() { surveys[index], _ = t.surveyStore(ctx, node.Report.Address) })
	}
	calls.Wait()
	if sample := rebuild.FindNewestSample(surveys); sample.GetUptimeUs() > inspection.newestSample.GetUptimeUs() {
		inspection.newestSample = sample
	}
}

// readRebuildSample returns the newest sample that the object ranges had when the system range was rebuilt, or nil if none was
// recorded. Their present samples may follow the outage, because an earlier release runs maintenance before the time is reconciled.
func (t *term) readRebuildSample() (*pb.TimeSample, error) {
	ctx, cancel := context.WithTimeout(t.ctx, rangeRequestTimeout)
	defer cancel()
	location, _ := t.store.LocateRange(keys.MakeSystemKey())
	for _, replica := range location.GetRange().GetReplicas() {
		if replica.StoreId == t.store.GetIdentity().GetStoreId() {
			survey, err := t.surveyStore(ctx, replica.Address)
			if err != nil {
				return nil, fmt.Errorf("read the sample of the system range's rebuild from %s: %w", replica.Address, err)
			}
			return rebuild.FindRecordedSample(survey), nil
		}
	}
	return nil, errors.New("the controller's store has no replica of the system range")
}

// reconcileTime continues from the highest uptime that was committed before the recovery, which shortens no lock: the
// old ones count from samples of that same timeline, and no gateway has received a sample for a new one. The next
// term starts from there.
func (t *term) reconcileTime(inspection *clusterInspection, rebuildSample *pb.TimeSample) error {
	t.timeline.mutex.Lock()
	defer t.timeline.mutex.Unlock()
	sample, newest := extrapolateSample(t.timeline.latest, t.getUptime()), inspection.newestSample
	if newest.GetUptimeUs() > sample.UptimeUs && newest.WallUs > sample.WallUs {
		moveWall(sample, newest.WallUs)
	}
	sample.UptimeUs = max(sample.UptimeUs, newest.GetUptimeUs(), t.timeline.reports.getHighestUptime())
	isExtended := extendRecoveredPeriods(sample, rebuildSample)
	isExtended = extendRecoveredPeriods(sample, newest) || isExtended
	// A sample that extends a period precedes a stop, and so this term. The margin shortens no lock once the term has lasted as long.
	if isExtended && clock.ConvertMicroseconds(t.getUptime()-t.uptime.base) < clock.PeriodMargin {
		return fmt.Errorf("the uptime is reconciled %v after the start of the controller's term", clock.PeriodMargin)
	}
	if isExtended && sample.UptimeUs <= t.timeline.latest.UptimeUs {
		// The system range would end the reconciliation, and ignore the sample.
		return fmt.Errorf("a time sample at uptime %d µs is committed already", sample.UptimeUs)
	}
	request := &pb.AdvanceRecovery{ReconciledSample: sample, Epoch: inspection.epoch, VolumeEpoch: inspection.volumeEpoch}
	if err := t.advanceRecovery(request); err != nil {
		return err
	}
	t.cancel(errUptimeRaised)
	return errUptimeRaised
}

func (t *term) checkTimeReconciled() error {
	if t.isTimeUnreconciled {
		return object.NewError(object.ServiceUnavailable, "the recovered cluster time is not reconciled with the object ranges yet")
	}
	return nil
}

func (t *term) advanceRecovery(request *pb.AdvanceRecovery) error {
	operation := &pb.SystemCommand_AdvanceRecovery{AdvanceRecovery: request}
	_, err := t.proposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: operation})
	return err
}

// resumeDeletions ends the hold of every recovered range, and deletes the findings.
func (t *term) resumeDeletions(ctx context.Context) (*pb.Reconciliation, error) {
	return t.runInspectedPass(ctx, func(inspection *clusterInspection) (*pb.Reconciliation, error) {
		if err := t.resolveDifferences(inspection); err != nil {
			return nil, object.NewError(object.InvalidRequest, "the reconciliation of the recovered ranges is not finished: %v", err)
		}
		held := inspection.listRanges((*pb.RangeRecovery).GetHoldsDeletions)
		t.logAudit("deletions resumed", "range_count", len(held))
		err := t.proposeToRanges(held, func(epoch uint64) *pb.Command {
			return &pb.Command{Operation: &pb.Command_ResumeDeletions{ResumeDeletions: epoch}}
		})
		if err == nil {
			operation := &pb.SystemCommand_DeleteFindings{DeleteFindings: t.confirmed.Load().recovery.GetEpoch()}
			_, err = t.proposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version3, Operation: operation})
		}
		return &pb.Reconciliation{HeldRangeCount: uint64(len(held))}, err
	})
}
