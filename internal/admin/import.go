package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

// CallImport sends a request about the import of a bucket, and returns its status. Without a bucket it returns that of all imports.
func (c *Client) CallImport(ctx context.Context, bucket string, operation *pb.ImportOperation) ([]*pb.ImportStatus, error) {
	response, err := c.CallSites(ctx, &pb.SiteRequest{Bucket: bucket, Operation: &pb.SiteRequest_Import{Import: operation}})
	return response.GetImports(), err
}

// ListImports returns the status of a bucket's import, or without a name that of all.
func (c *Client) ListImports(ctx context.Context, bucket string) ([]*pb.ImportStatus, error) {
	return c.CallImport(ctx, bucket, &pb.ImportOperation{Operation: &pb.ImportOperation_GetStatus{GetStatus: true}})
}

// isChanging reports whether an import is on its way to a phase that an operator has asked for.
func isChanging(state *pb.Import) bool {
	switch state.Phase {
	case pb.ImportPhase_IMPORT_PHASE_FINISHING, pb.ImportPhase_IMPORT_PHASE_PROMOTING, pb.ImportPhase_IMPORT_PHASE_CANCELING:
		return true
	default:
		return state.Phase == pb.ImportPhase_IMPORT_PHASE_REREADING && state.Finish.GetSkipsReread()
	}
}

// ChangeImport sends operation, and waits until the import has left the phases that a finish or a cancellation passes through.
// It calls observe with each status meanwhile.
func (c *Client) ChangeImport(ctx context.Context, bucket string, operation *pb.ImportOperation, observe func(*pb.ImportStatus)) (*pb.ImportStatus, error) {
	statuses, err := c.CallImport(ctx, bucket, operation)
	if err != nil {
		return nil, err
	}
	for status := statuses[0]; ; {
		if !isChanging(status.Import) {
			return status, nil
		}
		observe(status)
		if err := clock.WaitForDuration(ctx, linkPollInterval); err != nil {
			return nil, fmt.Errorf("the wait has ended, but the request stays in force; `rangestore import finish --abort` withdraws a finish: %w", err)
		}
		if statuses, err = c.ListImports(ctx, bucket); err == nil {
			status = statuses[0]
		} else if !errors.Is(err, object.ServiceUnavailable) && !errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return nil, err
		}
	}
}

// SkippedVersion is an entry of ImportReport.
type SkippedVersion struct {
	Key string `json:"key"`
	// VersionID is empty for all versions of the key.
	VersionID string `json:"version_id"`
	Reason    string `json:"reason"`
}

// ImportReport names the differences from the source that an import has left.
type ImportReport struct {
	Skipped []SkippedVersion `json:"skipped"`
	// UnnamedCount is the number of skips beyond those that a pass stores.
	UnnamedCount uint64 `json:"unnamed_count,omitempty"`
}

// ReadImportReport returns the skips that status counts.
func (c *Client) ReadImportReport(ctx context.Context, status *pb.ImportStatus) (ImportReport, error) {
	skipped, err := site.Replica{Ranges: c.Metadata, BucketID: status.BucketId}.ListSkips(ctx, status.Progress.SkipPassNumber)
	report := ImportReport{Skipped: []SkippedVersion{}, UnnamedCount: status.Progress.SkippedCount - min(status.Progress.SkippedCount, uint64(len(skipped)))}
	for _, version := range skipped {
		report.Skipped = append(report.Skipped, SkippedVersion{Key: string(version.Key), VersionID: version.VersionId, Reason: version.Reason})
	}
	return report, err
}

// ImportOutput is the status of an import, as commands print it. Its peer is the endpoint of the source.
type ImportOutput struct {
	LinkOutput
	SourceBucket string `json:"source_bucket"`
	// IsFinishing means that the final pass or the promotion is under way.
	IsFinishing   bool   `json:"finishing"`
	PassCount     uint64 `json:"pass_count"`
	VersionCount  int64  `json:"version_count"`
	SkippedCount  uint64 `json:"skipped_count"`
	RereadCount   uint64 `json:"reread_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
	// Progress is absent unless a pass or the reread is under way.
	Progress *ImportProgressOutput `json:"progress,omitempty"`
}

// ImportProgressOutput describes a pass or the reread. The totals and the remaining time are estimates, and absent until there is one.
type ImportProgressOutput struct {
	DoneCount         int64    `json:"done_count"`
	DoneBytes         int64    `json:"done_bytes"`
	TotalCount        *int64   `json:"total_count,omitempty"`
	TotalBytes        *int64   `json:"total_bytes,omitempty"`
	VersionsPerSecond float64  `json:"versions_per_second"`
	BytesPerSecond    float64  `json:"bytes_per_second"`
	RemainingSeconds  *float64 `json:"remaining_seconds,omitempty"`
}

// DescribeImports never returns nil.
func DescribeImports(imports []*pb.ImportStatus) []ImportOutput {
	outputs := []ImportOutput{}
	for _, status := range imports {
		outputs = append(outputs, DescribeImport(status))
	}
	return outputs
}

// DescribeImport returns the printed form of status.
func DescribeImport(status *pb.ImportStatus) ImportOutput {
	progress, phase := status.Progress, status.Import.Phase
	output := ImportOutput{
		LinkOutput: LinkOutput{
			Name: status.Bucket, Peer: status.Import.Source.Endpoint, Role: "secondary", Epoch: status.Epoch, PendingBytes: progress.Pending.GetSize(),
			IsComplete: phase == pb.ImportPhase_IMPORT_PHASE_REREADING || phase == pb.ImportPhase_IMPORT_PHASE_FINISHED,
			LagSeconds: clock.ConvertMicroseconds(status.LagUs).Seconds(),
		},
		SourceBucket: status.Import.Source.Bucket, PassCount: progress.PassCount, VersionCount: progress.VersionCount,
		IsFinishing:  phase == pb.ImportPhase_IMPORT_PHASE_FINISHING || phase == pb.ImportPhase_IMPORT_PHASE_PROMOTING,
		SkippedCount: progress.SkippedCount, RereadCount: progress.RereadCount, ReceivedBytes: status.ReceivedBytes,
	}
	if output.State, output.Reason = getImportState(status); status.AcceptsWrites {
		output.Role = "primary"
	}
	if progress.ResolvedTimeUs != 0 {
		output.ResolvedTime = time.UnixMicro(progress.ResolvedTimeUs).UTC().Format(time.RFC3339Nano)
	}
	if progress.IsRunning {
		output.Progress = &ImportProgressOutput{
			DoneCount: progress.Done.GetCount(), DoneBytes: progress.Done.GetSize(), VersionsPerSecond: status.VersionRate, BytesPerSecond: status.ByteRate,
		}
		if estimate := progress.Estimate; estimate != nil {
			output.Progress.TotalCount, output.Progress.TotalBytes = &estimate.Count, &estimate.Size
		}
		if status.RemainingUs != nil {
			output.Progress.RemainingSeconds = new(clock.ConvertMicroseconds(*status.RemainingUs).Seconds())
		}
	}
	return output
}

// getImportState returns the first state that applies, and its reason.
func getImportState(status *pb.ImportStatus) (state, reason string) {
	if status.IsQueued {
		reason = "it waits for the passes of other imports"
	}
	switch phase := status.Import.Phase; {
	case phase == pb.ImportPhase_IMPORT_PHASE_FINISHED, phase == pb.ImportPhase_IMPORT_PHASE_CANCELED:
		return FormatEnum(phase), ""
	case status.ContactError != "":
		return "unreachable", status.ContactError
	case status.BlockingReason != "":
		return "blocked", status.BlockingReason
	case phase == pb.ImportPhase_IMPORT_PHASE_REREADING:
		return "rereading", reason
	case status.Progress.IsRunning || phase != pb.ImportPhase_IMPORT_PHASE_COPYING:
		return "scanning", reason
	default:
		return "following", reason
	}
}
