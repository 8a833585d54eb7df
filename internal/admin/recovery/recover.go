// Package recovery coordinates `rangestore recover`, and has the methods by which nodes describe themselves to it.
// Package rebuild has the protocol and its invariants.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	surveyInterval = 250 * time.Millisecond
	// Spans are rebuilt once they have been lost for lossDelay, because a survey is no snapshot. Those that refuse or are
	// unreachable get refusalDelay, which exceeds a restart recovery and the timeouts by which nodes notice a failure.
	lossDelay    = 500 * time.Millisecond
	refusalDelay = 6 * time.Second
	// waitingTimeout bounds the time in which no further range begins to serve, and resumptionTimeout that after a rebuild.
	waitingTimeout    = 15 * time.Second
	resumptionTimeout = 90 * time.Second
	// maxFailedRoundCount bounds the consecutive rounds that rebuild nothing.
	maxFailedRoundCount = 5
)

// Options are the arguments of RecoverRanges.
type Options struct {
	// SkipsAbsentNodes also rebuilds the ranges that might resume if the metadata nodes that do not answer returned.
	SkipsAbsentNodes bool
	// AcceptsLoss rebuilds a range although its newest archived state may be unreadable.
	AcceptsLoss bool
	// DestroyedAddresses is that field of rebuild.FenceOptions, and also applies to the lease of the rebuilt tier.
	DestroyedAddresses []string
	// OnProgress receives one line of text at a time.
	OnProgress func(string)
}

// coordinator is one call of RecoverRanges.
type coordinator struct {
	*admin.Client
	Options
	startedAt time.Time
	// nodes, tier and spans are the result of the last survey.
	nodes nodeSet
	tier  tierSurvey
	spans []assessedSpan
	// learnedAddresses are those that surveyCluster has added to the join addresses.
	learnedAddresses []string
	// wasEmpty is set, by address, if the last answer of a metadata node had no replica that has served.
	wasEmpty map[string]bool
	// marks are those of the storage nodes in hasSentMarks, which is keyed by address.
	marks        witness.MarkMap
	hasSentMarks map[string]bool

	// epochs are those of the rounds of this run.
	epochs                []uint64
	rebuilt               []rebuiltRange
	failedSources         []*pb.RebuildSource
	reconciliation        *pb.Reconciliation
	unreadableVolumeCount uint64
	lastProgress          string
	// registeredNodes is set by isServing.
	registeredNodes []*pb.NodeStatus
}

// refusalError is a failure that another round would repeat.
type refusalError struct{ error }

// RecoverRanges rebuilds every range that has lost its quorum or refuses permanently, and returns nil once the cluster
// serves and has an archive of them.
// It keeps no state outside the nodes, so a later call continues an interrupted one. The result is valid after an error too.
func RecoverRanges(ctx context.Context, client *admin.Client, options Options) (Result, error) {
	r := &coordinator{Client: client, Options: options, startedAt: time.Now(), wasEmpty: map[string]bool{}, hasSentMarks: map[string]bool{}}
	err := r.surveyCluster(ctx)
	if err == nil {
		answering := slices.DeleteFunc(slices.Clone(r.nodes), foundNode.isAbsent)
		err = runUnderLease(ctx, r.Transport, answering.listAddresses(), func() { r.reportProgress("Waiting for another `rangestore recover` to end.") },
			r.runRounds)
	}
	relinkedCount := 0
	if err == nil {
		relinkedCount, err = r.relinkChunks(ctx)
	}
	report := r.makeReport(ctx)
	if report.RelinkedChunkCount = relinkedCount; err == nil && len(report.Ranges) > 0 {
		err = r.waitForArchive(ctx)
		report.IsArchivePending = err != nil
	}
	return report, err
}

// waitForArchive returns nil once every range has a base. Until then a second disaster loses the writes since the first.
func (r *coordinator) waitForArchive(ctx context.Context) error {
	minPendingCount, cause := uint64(math.MaxUint64), "the controller does not answer"
	for changedAt := time.Now(); time.Since(changedAt) < resumptionTimeout; {
		if status, err := r.getStatus(ctx); err == nil && status.Archive != nil {
			pendingCount := status.Archive.IncompleteRangeCount + status.Archive.UnreportedRangeCount
			if pendingCount == 0 {
				return nil
			} else if pendingCount < minPendingCount && status.Cluster.Archive.UnknownSpanCount == 0 { // One span can hold many ranges.
				minPendingCount, changedAt = pendingCount, time.Now()
			}
			cause = fmt.Sprintf("%d ranges have no archive", pendingCount)
		}
		r.reportProgress("The cluster serves. Waiting for the archive of the rebuilt ranges.")
		if err := clock.WaitForDuration(ctx, surveyInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("the ranges are rebuilt, but %s, so another disaster would lose their new writes. "+
		"Follow the remedies in `rangestore status`, and repeat the command", cause)
}

func (r *coordinator) reportProgress(format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); text != r.lastProgress {
		r.lastProgress = text
		r.OnProgress(text)
	}
}

func (r *coordinator) runRounds(ctx context.Context) error {
	for failedCount := 0; ; {
		spans, err := r.waitForServiceOrLoss(ctx)
		if err != nil || len(spans) == 0 {
			return err
		}
		previousCount := len(r.rebuilt)
		err = r.runRound(ctx, spans)
		if failedCount++; err != nil && len(r.rebuilt) > previousCount {
			failedCount = 0
		}
		if _, isRefusal := errors.AsType[refusalError](err); isRefusal || ctx.Err() != nil || failedCount == maxFailedRoundCount {
			return cmp.Or(err, ctx.Err(), errors.New("rebuilt ranges keep losing their quorum; see `rangestore status`"))
		}
		if err != nil {
			r.reportProgress("Retrying after an error: %v", err)
		}
	}
}

// surveyCluster also asks the metadata nodes that only a descriptor or the controller names: contacts omit the dead ones.
func (r *coordinator) surveyCluster(ctx context.Context) error {
	if err := r.surveyKnownNodes(ctx); err != nil {
		return err
	}
	named := map[string]bool{}
	for _, surveyed := range r.tier.listRanges() {
		for _, voter := range admin.ListVoters(surveyed.descriptor) {
			named[voter.Address] = true
		}
	}
	if systemSpan := r.spans[0]; systemSpan.state == spanServing {
		if status, err := r.getStatus(ctx); err == nil {
			for _, node := range status.Cluster.Nodes {
				if node.Report.Role == pb.NodeRole_NODE_ROLE_METADATA && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
					named[node.Report.Address] = true
				}
			}
		}
	}
	for _, address := range slices.Concat(r.nodes.listAddresses(), r.learnedAddresses) {
		delete(named, address)
	}
	if len(named) == 0 {
		return nil
	}
	r.learnedAddresses = slices.AppendSeq(r.learnedAddresses, maps.Keys(named))
	return r.surveyCluster(ctx)
}

func (r *coordinator) surveyKnownNodes(ctx context.Context) (err error) {
	seedAddresses := slices.Concat(r.JoinAddresses, r.learnedAddresses)
	if r.nodes, err = r.discoverCluster(ctx, seedAddresses); err != nil {
		return err
	}
	r.nodes = r.nodes.omitFormerMetadataNodes(seedAddresses)
	r.readMarks(ctx)
	r.tier = tierSurvey{stores: map[string]*pb.StoreInventory{}, marks: &r.marks}
	type answer struct {
		store *pb.StoreInventory
		err   error
	}
	for index, received := range admin.CallConcurrently(ctx, r.nodes, func(ctx context.Context, node foundNode) answer {
		if node.err != nil || node.Role != pb.NodeRole_NODE_ROLE_METADATA {
			return answer{nil, node.err}
		}
		store, err := rebuild.SurveyStore.Call(ctx, r.Transport, node.Address, &pb.Empty{})
		return answer{store, err}
	}) {
		node := &r.nodes[index]
		if node.err = received.err; received.store != nil {
			r.tier.stores[node.Address] = received.store
			r.wasEmpty[node.Address] = !slices.ContainsFunc(received.store.Replicas, hasServed)
		} else if node.Role == pb.NodeRole_NODE_ROLE_METADATA {
			r.tier.absentCount++
			if r.wasEmpty[node.Address] {
				r.tier.absentEmptyAddress = node.Address
			}
		}
	}
	r.omitFormerStorageNodes()
	r.spans = r.tier.assessSpans()
	return ctx.Err()
}

// obstacleSet holds the states in which one wait has found the reconciliation and the volumes.
type obstacleSet map[string]bool

// recordObstacle reports whether a state is new, and so counts as progress. A cause names any one of the ranges that do not answer.
func (s obstacleSet) recordObstacle(pendingCause string, unreadableVolumeCount uint64) (isNew bool) {
	step, _, _ := strings.Cut(pendingCause, "the range of key")
	obstacle := fmt.Sprint(pendingCause == "", step, unreadableVolumeCount)
	isNew, s[obstacle] = !s[obstacle], true
	return isNew
}

// waitForServiceOrLoss returns the spans to rebuild, or none once the cluster serves.
func (r *coordinator) waitForServiceOrLoss(ctx context.Context) ([]keys.Span, error) {
	var lost []keys.Span
	var absences absenceTracker
	hasDestroyedAddresses := map[string]bool{}
	changedAt, maxServingCount, obstacles := time.Now(), 0, obstacleSet{}
	for ; ; _ = clock.WaitForDuration(ctx, surveyInterval) {
		if err := r.surveyCluster(ctx); err != nil {
			return nil, err
		}
		current, servingCount := mergeSpans(r.spans, assessedSpan.needsRebuild), countSpans(r.spans, spanServing)
		if absences.recordAbsences(r.nodes) || !reflect.DeepEqual(current, lost) || servingCount > maxServingCount {
			lost, changedAt, maxServingCount = current, time.Now(), max(maxServingCount, servingCount)
		}
		if len(lost) == 0 {
			r.sendDestroyedAddresses(ctx, hasDestroyedAddresses)
			r.migrateRebuiltRanges(ctx)
		}
		isServing := servingCount == len(r.spans) && r.isServing(ctx)
		if isServing && r.unreadableVolumeCount == 0 {
			return nil, nil
		} else if obstacles.recordObstacle(r.reconciliation.GetPendingCause(), r.unreadableVolumeCount) {
			changedAt = time.Now()
		}
		timeout := waitingTimeout
		switch {
		case isServing:
			r.reportProgress("Waiting for %d unreadable volumes.", r.unreadableVolumeCount)
		case len(lost) > 0 && !r.nodes.hasStorageData():
			r.reportProgress("Waiting for the storage nodes to contact the metadata nodes.")
			timeout = discoveryTimeout
		case countSpans(r.spans, spanRefusing) > 0 || len(lost) > 0 && slices.ContainsFunc(r.nodes, foundNode.isAbsent),
			r.spans[0].needsRebuild() && r.nodes.hasController():
			r.reportProgress("Waiting %s for nodes and ranges that may be restarting.", refusalDelay)
			timeout = refusalDelay
		case len(lost) > 0:
			timeout = lossDelay
		case r.reconciliation.GetPendingCause() != "":
			r.reportProgress("Reconciling: %s", r.reconciliation.PendingCause)
			timeout = resumptionTimeout
		case len(r.listLosses()) > 0 && r.nodes.hasStorageMajority():
			r.reportProgress("Waiting for the cluster to serve.")
			timeout = resumptionTimeout
		default:
			r.reportProgress("Every range has a quorum. Waiting for the cluster to serve.")
		}
		if time.Since(changedAt) < timeout {
			continue
		}
		if len(lost) == 0 && !isServing {
			return nil, r.describeOutage(ctx)
		}
		return lost, nil
	}
}

// sendDestroyedAddresses passes DestroyedAddresses to the metadata nodes that are not in hasReceived, which is keyed by address.
// It confirms no disk and skips no other witness.
func (r *coordinator) sendDestroyedAddresses(ctx context.Context, hasReceived map[string]bool) {
	addresses := slices.DeleteFunc(slices.Collect(maps.Keys(r.tier.stores)), func(address string) bool { return hasReceived[address] })
	if len(r.DestroyedAddresses) == 0 || len(addresses) == 0 {
		return
	}
	request := r.MakeDestroyedStatement(ctx, r.DestroyedAddresses)
	for index, err := range admin.CallConcurrently(ctx, addresses, func(ctx context.Context, address string) error {
		_, err := rpc.ManageStore.Call(ctx, r.Transport, address, request)
		return err
	}) {
		hasReceived[addresses[index]] = err == nil
	}
}

func (r *coordinator) getStatus(ctx context.Context) (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.ConnectTimeout)
	defer cancel()
	return admin.GetStatus(ctx, r.Metadata)
}

// isServing sets unreadableVolumeCount, and disregards it: no rebuild makes a volume readable.
func (r *coordinator) isServing(ctx context.Context) bool {
	status, err := r.getStatus(ctx)
	if err == nil {
		var reconciliation *pb.Reconciliation
		if reconciliation, err = r.ReconcileRanges(ctx); err == nil {
			r.reconciliation = reconciliation
			status, err = r.getStatus(ctx)
		}
	}
	if err != nil {
		return false
	}
	r.unreadableVolumeCount, r.registeredNodes = status.TakeUnreadableVolumeCount(), status.Cluster.GetNodes()
	return r.reconciliation.GetPendingCause() == "" && len(status.ReadFailures)+len(status.WriteFailures) == 0 &&
		!slices.ContainsFunc(status.Checks, func(check admin.Check) bool { return check.Code == "controller_starting" }) &&
		!slices.ContainsFunc(r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_STORAGE, true), func(node foundNode) bool { return !node.HasController })
}

// describeOutage explains why a cluster does not serve although no range needs a rebuild.
func (r *coordinator) describeOutage(ctx context.Context) error {
	status, err := r.getStatus(ctx)
	if err != nil {
		status = r.DiagnoseNodes(ctx, r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_METADATA, true).listAddresses())
	}
	lines := []string{"every range has a quorum, but not all requests are served. " + status.Description}
	for _, check := range status.Checks {
		lines = append(lines, check.Code+": "+check.Remedy)
	}
	return errors.New(strings.Join(lines, "\n"))
}

// checkAbsentMetadataNodes fails if a rebuild could needlessly lose the writes of nodes that do not answer.
func (r *coordinator) checkAbsentMetadataNodes(ctx context.Context) error {
	absent := r.nodes.selectNodes(pb.NodeRole_NODE_ROLE_METADATA, false)
	if r.nodes.hasController() {
		status, err := r.getStatus(ctx)
		isInContact := r.spans[0].needsRebuild() || err != nil && len(absent) > 0
		if isInContact || err == nil && slices.ContainsFunc(status.Cluster.Nodes, func(node *pb.NodeStatus) bool {
			return node.IsLive && node.HasReported && node.Report.Role == pb.NodeRole_NODE_ROLE_METADATA && r.tier.stores[node.Report.Address] == nil
		}) {
			return fmt.Errorf("the cluster is in contact with metadata nodes that this host cannot reach: %s. "+
				"Run the command on a host that reaches all nodes", cmp.Or(absent.String(), "other nodes answer at their addresses"))
		}
	}
	if countSpans(r.spans, spanUnreachable) > 0 && !r.SkipsAbsentNodes {
		return fmt.Errorf("ranges wait for metadata nodes that do not answer: %s\nStart them, with their disks or else with empty "+
			"directories, and repeat the command. If they cannot return, add --skip-absent-nodes: "+
			"the last writes that only they hold, normally those of a few seconds, are then lost", absent)
	}
	return nil
}
