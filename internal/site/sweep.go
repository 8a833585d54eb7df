package site

import (
	"bytes"
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// visitRecords calls visit with each page of a listing of the records in span.
func (r Replica) visitRecords(ctx context.Context, span keys.Span,
	makeQuery func(*pb.ListLinkRecords) *pb.LinkQuery, visit func(*pb.LinkResult) error,
) error {
	for result := (&pb.LinkResult{NextKey: span.Start}); bytes.Compare(result.NextKey, span.End) < 0; {
		var err error
		if result, err = r.runQuery(ctx, result.NextKey, makeQuery(&pb.ListLinkRecords{StartSuffix: result.NextSuffix, EndKey: span.End})); err != nil {
			return err
		}
		if err := visit(result); err != nil {
			return err
		}
	}
	return nil
}

// VisitDiverged calls visit with the diverged versions, a bounded number at a time.
func (r Replica) VisitDiverged(ctx context.Context, visit func([]*pb.DivergedVersion) error) error {
	return r.visitDivergedSpan(ctx, keys.GetBucketSpan(r.BucketID), visit)
}

func (r Replica) visitDivergedSpan(ctx context.Context, span keys.Span, visit func([]*pb.DivergedVersion) error) error {
	makeQuery := func(request *pb.ListLinkRecords) *pb.LinkQuery {
		return &pb.LinkQuery{Operation: &pb.LinkQuery_ListDiverged{ListDiverged: request}}
	}
	return r.visitRecords(ctx, span, makeQuery, func(result *pb.LinkResult) error { return visit(result.DivergedVersions) })
}

// sendVersions proposes a command for each range of versions, which are in key order.
func (r Replica) sendVersions(ctx context.Context, versions []*pb.VersionKey, makeCommand func([]*pb.VersionKey) *pb.LinkCommand) error {
	for len(versions) > 0 {
		key, command := r.makeKey(versions[0].ObjectKey), makeCommand(versions)
		outcome, err := r.proposeCommand(ctx, key, command)
		if err == nil && command.GetResolveDiverged().GetResolution() == pb.Resolution_RESOLUTION_ADOPT {
			// Otherwise a recovery could bring a pending removal back.
			_, err = r.Ranges.WaitUntilArchived(ctx, key)
		}
		if err != nil {
			return err
		}
		versions = slices.DeleteFunc(versions, func(version *pb.VersionKey) bool {
			return bytes.Compare(r.makeKey(version.ObjectKey), outcome.RangeEndKey) < 0
		})
	}
	return nil
}

// ResolveDiverged applies resolution to the diverged versions that it concerns, and returns the number of all.
func (r Replica) ResolveDiverged(ctx context.Context, resolution pb.Resolution) (divergedCount uint64, _ error) {
	err := r.VisitDiverged(ctx, func(diverged []*pb.DivergedVersion) error {
		var versions []*pb.VersionKey
		uptime := r.GetTime().GetUptimeUs()
		for _, version := range diverged {
			if divergedCount++; r.isResolvable(version, resolution, uptime) {
				versions = append(versions, version.Version)
			}
		}
		return r.sendVersions(ctx, versions, func(versions []*pb.VersionKey) *pb.LinkCommand {
			request := &pb.ResolveDiverged{Versions: versions, Resolution: resolution, DeleteDelayUs: r.DeleteDelayUs}
			return &pb.LinkCommand{Operation: &pb.LinkCommand_ResolveDiverged{ResolveDiverged: request}}
		})
	})
	return divergedCount, err
}

// isResolvable only saves commands. The range decides.
func (r Replica) isResolvable(version *pb.DivergedVersion, resolution pb.Resolution, uptime int64) bool {
	isAbsent := version.Record.Reason == pb.DivergenceReason_DIVERGENCE_REASON_ABSENT
	switch resolution {
	case pb.Resolution_RESOLUTION_PRUNE:
		return isAbsent
	case pb.Resolution_RESOLUTION_EXPIRE:
		isDelayed := version.Record.Reason == pb.DivergenceReason_DIVERGENCE_REASON_REMOVED && uptime < version.Record.SinceUptimeUs+r.DeleteDelayUs
		return !isAbsent && !isDelayed && uptime >= version.LockEndUptimeUs
	default:
		return true
	}
}

// DropUnusedCopies turns the copies that no page of the inbox needs into garbage. With keepsLeases it spares the prefetched
// ones whose lease has not ended, as the ranges of a secondary would.
func (r Replica) DropUnusedCopies(ctx context.Context, keepsLeases bool) error {
	control, err := r.readControl(ctx)
	if err != nil {
		return err
	}
	makeQuery := func(request *pb.ListLinkRecords) *pb.LinkQuery {
		return &pb.LinkQuery{Operation: &pb.LinkQuery_ListCopies{ListCopies: request}}
	}
	return r.visitRecords(ctx, keys.GetBucketSpan(r.BucketID), makeQuery, func(result *pb.LinkResult) error {
		var versions []*pb.VersionKey
		for _, listed := range result.Copies {
			if record := listed.Record; record.Page <= control.FinishedPage && (!keepsLeases || record.ExpiryUptimeUs <= r.GetTime().GetUptimeUs()) {
				versions = append(versions, listed.Version)
			}
		}
		return r.sendVersions(ctx, versions, func(versions []*pb.VersionKey) *pb.LinkCommand {
			request := &pb.DropCopies{Versions: versions, FinishedPage: control.FinishedPage}
			return &pb.LinkCommand{Operation: &pb.LinkCommand_DropCopies{DropCopies: request}}
		})
	})
}
