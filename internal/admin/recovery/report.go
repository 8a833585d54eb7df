package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// Result is the output of `rangestore recover --json`.
type Result struct {
	// Ranges are those that any run has rebuilt since deletions were last resumed, in key order.
	Ranges []RecoveredRange `json:"ranges"`
	// VersionCount counts the versions in the ranges that this run has rebuilt.
	VersionCount uint64 `json:"version_count"`
	// RelinkedChunkCount counts the chunks whose lost re-encoding this run has repeated.
	RelinkedChunkCount int `json:"relinked_chunk_count"`
	// Findings are the differences between the ranges that the controller has resolved.
	Findings []string `json:"findings"`
	// HeldRangeCount counts the ranges that delete no version until `rangestore range resume-deletions`.
	HeldRangeCount uint64 `json:"held_range_count"`
	// IsArchivePending is set if the new writes of some rebuilt ranges are not archived yet. The run has then failed.
	IsArchivePending bool `json:"archive_pending"`
	// UnreadableVolumeCount counts the volumes that lack too many members. Reads of their chunks fail.
	UnreadableVolumeCount uint64 `json:"unreadable_volume_count"`
	// AbsentNodes are the addresses of the nodes that did not answer.
	AbsentNodes []string `json:"absent_nodes"`
	// AbsentMembers omits those of AbsentNodes that are decommissioned or not registered.
	AbsentMembers []string `json:"-"`
}

// RecoveredRange states what a rebuilt range may lack.
type RecoveredRange struct {
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	// Space is "system", "volume" or "object".
	Space string `json:"space"`
	// Buckets are those that the range overlaps, or nil if no replica of the system range answers.
	Buckets []string `json:"buckets"`
	// Source is "archive", "replica", or "none" for a range that was rebuilt empty.
	Source string `json:"source"`
	// CompleteUntil is a real time up to which the range has every acknowledged write. It is zero if that is unknown.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// LostEntryCount is the number of log entries that are known to be lost.
	LostEntryCount uint64 `json:"lost_entry_count"`
	// UnprovenEntryCount is the number of log entries that a surviving replica has exported, because nothing proves them committed.
	UnprovenEntryCount uint64 `json:"unproven_entry_count"`
	// IsRebuiltEarlier is set unless this run has rebuilt the range.
	IsRebuiltEarlier bool `json:"rebuilt_earlier"`
	// AcceptedDefects are those that required --accept-loss.
	AcceptedDefects []string `json:"accepted_defects,omitempty"`
}

var spaceNames = map[keys.Space]string{keys.SpaceSystem: "system", keys.SpaceVolume: "volume", keys.SpaceObject: "object"}

func convertArchiveTime(archivedAtUs int64) time.Time {
	if archivedAtUs == 0 {
		return time.Time{}
	}
	return time.UnixMicro(archivedAtUs).UTC()
}

// FormatArchiveTime formats RecoveredRange.CompleteUntil.
func FormatArchiveTime(completeUntil time.Time) string {
	if completeUntil.IsZero() {
		return "an unknown time"
	}
	return completeUntil.Format(time.RFC3339)
}

// listLosses returns the spans that have a loss, in key order. The plans of this run stand in for the ranges that the last survey
// has missed, and for those that the third release has built without a time.
func (r *coordinator) listLosses() []assessedSpan {
	losses := slices.DeleteFunc(slices.Clone(r.spans), func(span assessedSpan) bool { return span.loss == nil })
	for _, rebuilt := range r.rebuilt {
		planned := assessedSpan{Span: witness.GetSpan(rebuilt.plan), loss: rebuild.MakeLoss(rebuilt.plan, rebuilt.epoch)}
		isListed := false
		for index, listed := range losses {
			if listed.loss.Epoch >= rebuilt.epoch && listed.Overlaps(planned.Span) {
				if isListed = true; listed.loss.Epoch == rebuilt.epoch && listed.loss.Source == "" {
					losses[index].loss = planned.loss
				}
			}
		}
		if !isListed {
			losses = append(losses, planned)
		}
	}
	slices.SortStableFunc(losses, func(left, right assessedSpan) int { return bytes.Compare(left.Start, right.Start) })
	return losses
}

// listKnownBuckets reads the newest replica of the system range if that does not serve.
func (r *coordinator) listKnownBuckets(ctx context.Context) ([]*pb.Bucket, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.ControllerTimeout)
	defer cancel()
	if r.spans[0].state == spanServing {
		return admin.ListBuckets(ctx, r.Metadata)
	}
	address, newest := "", &pb.Mark{}
	for storeAddress, store := range r.tier.stores {
		for _, replica := range store.Replicas {
			position := &pb.Mark{Epoch: replica.History.GetEpoch(), Progress: replica.Progress}
			if keys.RangeKey(replica.Range.StartKey).GetSpace() == keys.SpaceSystem && !replica.IsFenced && !replica.IsDamaged &&
				witness.CompareMarks(position, newest) >= 0 {
				address, newest = storeAddress, position
			}
		}
	}
	if address == "" {
		return nil, errors.New("no node has a replica of the system range")
	}
	return admin.CollectBuckets(func(page *pb.ListBuckets) (*pb.SystemResult, error) {
		return rebuild.ListLocalBuckets.Call(ctx, r.Transport, address, page)
	})
}

func (r *coordinator) makeReport(ctx context.Context) Result {
	report := Result{Ranges: []RecoveredRange{}, Findings: []string{}, AbsentNodes: []string{},
		HeldRangeCount: r.reconciliation.GetHeldRangeCount(), UnreadableVolumeCount: r.unreadableVolumeCount}
	for _, finding := range r.reconciliation.GetFindings() {
		report.Findings = append(report.Findings, finding.Description)
	}
	for _, node := range r.nodes {
		if node.err != nil {
			report.AbsentNodes = append(report.AbsentNodes, node.Address)
			if slices.ContainsFunc(r.registeredNodes, func(registered *pb.NodeStatus) bool {
				return registered.Report.Address == node.Address && registered.State != pb.NodeState_NODE_STATE_DECOMMISSIONED
			}) {
				report.AbsentMembers = append(report.AbsentMembers, node.Address)
			}
		}
	}
	losses := r.listLosses()
	if len(losses) == 0 {
		return report
	}
	buckets, listingErr := r.listKnownBuckets(ctx)
	for _, span := range losses {
		loss := span.loss
		entry := RecoveredRange{StartKey: span.Start.String(), EndKey: span.End.String(), Space: spaceNames[span.Start.GetSpace()],
			Buckets: admin.ListBucketNames(&pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End}, buckets), Source: cmp.Or(loss.Source, "archive"),
			CompleteUntil: convertArchiveTime(loss.CompleteUntilUs), LostEntryCount: loss.LostEntryCount, AcceptedDefects: loss.Defects,
			UnprovenEntryCount: loss.UnprovenEntryCount, IsRebuiltEarlier: !slices.Contains(r.epochs, loss.Epoch)}
		if listingErr != nil {
			entry.Buckets = nil
		}
		report.Ranges = append(report.Ranges, entry)
	}
	// A later round may have rebuilt a range again.
	versionCounts := map[string]uint64{}
	for _, rebuilt := range r.rebuilt {
		versionCounts[string(rebuilt.plan.StartKey)] = rebuilt.response.VersionCount
	}
	for _, count := range versionCounts {
		report.VersionCount += count
	}
	return report
}
