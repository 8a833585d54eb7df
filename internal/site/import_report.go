package site

import (
	"cmp"
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxRecordedSkipCount bounds one command.
	maxRecordedSkipCount = 1000
	// maxSkipReasonLength bounds the characters of a reason, which can quote the source.
	maxSkipReasonLength = 500
)

func (r Replica) recordSkips(ctx context.Context, passNumber uint64, skipped []*pb.SkippedVersion) error {
	for versions := range slices.Chunk(skipped, maxRecordedSkipCount) {
		for _, version := range versions {
			characters := []rune(version.Reason)
			version.Reason = string(characters[:min(len(characters), maxSkipReasonLength)])
		}
		request := &pb.RecordSkips{PassNumber: passNumber, Versions: versions}
		if _, err := r.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_RecordSkips{RecordSkips: request}}); err != nil {
			return err
		}
	}
	return nil
}

// ListSkips returns the versions that a pass of an import has skipped, by key and ID.
func (r Replica) ListSkips(ctx context.Context, passNumber uint64) (skipped []*pb.SkippedVersion, _ error) {
	for request := (&pb.ListSkips{PassNumber: passNumber}); ; {
		result, err := r.runQuery(ctx, r.makeKey(nil), &pb.LinkQuery{Operation: &pb.LinkQuery_ListSkips{ListSkips: request}})
		if err != nil {
			return nil, err
		}
		if skipped, request.StartSuffix = append(skipped, result.GetSkippedVersions()...), result.GetNextSuffix(); len(request.StartSuffix) == 0 {
			break
		}
	}
	slices.SortFunc(skipped, func(left, right *pb.SkippedVersion) int {
		return cmp.Or(slices.Compare(left.Key, right.Key), cmp.Compare(left.VersionId, right.VersionId))
	})
	return skipped, nil
}

// RefreshProgress reads the control record, and while the bucket accepts no writes the number of its versions, into the monitor.
func (i *Importer) RefreshProgress(ctx context.Context) error {
	control, err := i.Replica.readControl(ctx)
	if err != nil {
		return err
	}
	if i.Monitor.observeCursor(control); !object.IsReplica(i.Link) {
		return nil
	}
	sums, err := metadataclient.SumUsage(ctx, i.Replica.Ranges.Query, []keys.Span{keys.GetBucketSpan(i.Replica.BucketID)})
	if err == nil {
		usage := sums.Buckets[i.Replica.BucketID]
		i.Monitor.mutex.Lock()
		defer i.Monitor.mutex.Unlock()
		i.Monitor.versionCount = usage.GetVersionCount() + usage.GetDeleteMarkerCount()
	}
	return err
}

// describeImport takes census, which may be nil, for an estimate that the cursor lacks.
func (c controlRecord) describeImport(census *pb.VersionTotals) *pb.ImportProgress {
	pass := c.cursor.GetImport()
	if pass == nil {
		return &pb.ImportProgress{IsRunning: true}
	}
	appended, finished := c.cursor.Offsets, c.progress.Offsets
	pendingCount, pendingSize := appended.GetAdditionCount()-finished.GetAdditionCount(), appended.GetContentBytes()-finished.GetContentBytes()
	covered := addTotals(pass.Listed, pass.Partial.GetCount(), pass.Partial.GetSize())
	progress := &pb.ImportProgress{
		PassCount: pass.EndedCount, Pending: addTotals(nil, pendingCount, pendingSize), FinishedSize: finished.GetContentBytes(),
		SkippedCount: c.getSkippedCount(), SkipPassNumber: pass.PassNumber, RereadCount: pass.RereadCount, IsRunning: !c.hasEnded(),
		Done: addTotals(covered, -pendingCount, -pendingSize), PassNumber: pass.PassNumber, ResolvedTimeUs: pass.EndedStartedAtUs,
	}
	if estimate := cmp.Or(pass.Estimate, census); estimate != nil {
		progress.Estimate = &pb.VersionTotals{Count: max(estimate.Count, covered.Count), Size: max(estimate.Size, covered.Size)}
	}
	if !progress.IsRunning && !pass.IsReread {
		progress.PassCount, progress.ResolvedTimeUs = pass.EndedCount+1, pass.StartedAtUs
	} else if pass.EndedSkippedCount > progress.SkippedCount {
		progress.SkippedCount, progress.SkipPassNumber = pass.EndedSkippedCount, pass.EndedPassNumber
	}
	return progress
}

func (m *Monitor) observeEstimate(estimate *pb.VersionTotals) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.census = estimate
}

// GetImportProgress returns the progress at the last command of an Importer, whose link is given.
func (m *Monitor) GetImportProgress(link *pb.Link) *pb.ImportProgress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	progress := m.control.describeImport(m.census)
	if progress.VersionCount = m.versionCount; link.Import.Result != nil {
		progress.VersionCount = link.Import.Result.VersionCount
	}
	return progress
}
