package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// Recovery is the output of `rangestore recover --json`.
type Recovery struct {
	// Ranges are the rebuilt ranges, in key order.
	Ranges []RecoveredRange `json:"ranges"`
	// VersionCount counts the versions in the ranges that this run has rebuilt.
	VersionCount uint64 `json:"version_count"`
	// Findings are the differences between the ranges that the controller has resolved.
	Findings []string `json:"findings"`
	// HeldRangeCount counts the ranges that delete no version until `rangestore range resume-deletions`.
	HeldRangeCount uint64 `json:"held_range_count"`
	// IsArchivePending is set if the new writes of some rebuilt ranges are not archived yet.
	IsArchivePending bool `json:"archive_pending"`
	// AbsentNodes are the addresses of the nodes that did not answer.
	AbsentNodes []string `json:"absent_nodes"`
}

// RecoveredRange states what a rebuilt range may lack.
type RecoveredRange struct {
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	// Space is "system", "volume" or "object".
	Space string `json:"space"`
	// Buckets are those that the range overlaps, or nil if the system range does not serve.
	Buckets []string `json:"buckets"`
	// Source is "archive", "replica", or "none" for a range that was rebuilt empty.
	Source string `json:"source"`
	// CompleteUntil is the cluster time up to which the range has every acknowledged write. It is zero if that is unknown.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// LostEntryCount is the number of log entries that are known to be lost.
	LostEntryCount uint64 `json:"lost_entry_count"`
	// AcceptedDefects are those that required --accept-loss.
	AcceptedDefects []string `json:"accepted_defects,omitempty"`
}

var spaceNames = map[keys.Space]string{keys.SpaceSystem: "system", keys.SpaceVolume: "volume", keys.SpaceObject: "object"}

func getArchiveTime(plan *pb.RangePlan) time.Time {
	if plan.ArchivedAtUs == 0 {
		return time.Time{}
	}
	return time.UnixMicro(plan.ArchivedAtUs).UTC()
}

// FormatArchiveTime formats RecoveredRange.CompleteUntil.
func FormatArchiveTime(completeUntil time.Time) string {
	if completeUntil.IsZero() {
		return "an unknown time"
	}
	return completeUntil.Format(time.RFC3339)
}

// addInterruptedRebuilds adds the ranges whose loss an interrupted run has not reported. They have not served, so the archive
// still has the state from which they were built.
func (r *recovery) addInterruptedRebuilds(ctx context.Context) error {
	if err := r.surveyCluster(ctx); err != nil {
		return err
	}
	spans := mergeSpans(r.spans, func(span assessedSpan) bool { return span.isRebuilt && !span.needsRebuild() })
	if len(spans) == 0 {
		return nil
	}
	response, err := r.planRanges(ctx, r.makePreviewRequest(spans))
	for _, plan := range response.GetRanges() {
		r.rebuilt = append(r.rebuilt, rebuiltRange{plan: plan})
	}
	if err != nil {
		r.reportProgress("The loss in the ranges of an interrupted run is unknown: %v", err)
		for _, span := range spans {
			r.rebuilt = append(r.rebuilt, rebuiltRange{plan: &pb.RangePlan{StartKey: span.Start, EndKey: span.End, Source: &pb.RebuildSource{}}})
		}
	}
	return nil
}

func (r *recovery) makeReport(ctx context.Context) Recovery {
	report := Recovery{Ranges: []RecoveredRange{}, Findings: []string{}, AbsentNodes: []string{},
		HeldRangeCount: r.reconciliation.GetHeldRangeCount()}
	for _, finding := range r.reconciliation.GetFindings() {
		report.Findings = append(report.Findings, finding.Description)
	}
	for _, node := range r.nodes {
		if node.err != nil {
			report.AbsentNodes = append(report.AbsentNodes, node.Address)
		}
	}
	if len(r.rebuilt) == 0 {
		return report
	}
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	buckets, listingErr := listBuckets(ctx, r.Metadata)
	// Of a range that was rebuilt twice, the first plan states the loss.
	slices.SortStableFunc(r.rebuilt, func(left, right rebuiltRange) int { return bytes.Compare(left.plan.StartKey, right.plan.StartKey) })
	for _, rebuilt := range slices.CompactFunc(r.rebuilt, func(left, right rebuiltRange) bool {
		return bytes.Equal(left.plan.StartKey, right.plan.StartKey) && bytes.Equal(left.plan.EndKey, right.plan.EndKey)
	}) {
		plan, start := rebuilt.plan, keys.RangeKey(rebuilt.plan.StartKey)
		entry := RecoveredRange{StartKey: start.String(), EndKey: keys.RangeKey(plan.EndKey).String(), Space: spaceNames[start.GetSpace()],
			Buckets: listBucketNames(&pb.RangeDescriptor{StartKey: start, EndKey: plan.EndKey}, buckets), Source: "archive",
			CompleteUntil: getArchiveTime(plan), LostEntryCount: plan.LostEntryCount, AcceptedDefects: plan.Defects}
		if listingErr != nil {
			entry.Buckets = nil
		}
		if plan.Source == nil {
			entry.Source = "none"
		} else if plan.Source.Address != "" {
			entry.Source = "replica"
		}
		report.Ranges, report.VersionCount = append(report.Ranges, entry), report.VersionCount+rebuilt.response.GetVersionCount()
	}
	return report
}
