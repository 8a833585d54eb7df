package site

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

func (r Replica) countsChanges() bool { return r.ClusterVersion >= clusterversion.Version6 }

// recordOmissions precedes the release of p, so that its ranges can tell an omitted version from one whose copy they have lost.
func (r Replica) recordOmissions(ctx context.Context, p *page, omissions []omission) error {
	var digests []uint64
	for _, omitted := range omissions {
		if omitted.minRound != 0 || omitted.isSkipped {
			digests = append(digests, objectstate.DigestOmittedVersion([]byte(omitted.version.key), omitted.version.sequence))
		}
	}
	if slices.Sort(digests); !r.countsChanges() || slices.Equal(digests, p.omittedVersions.GetDigests()) {
		return nil
	}
	request := &pb.RecordOmissions{Page: p.number, OmittedVersions: &pb.OmittedVersions{Digests: digests}}
	_, err := r.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_RecordOmissions{RecordOmissions: request}})
	return err
}

// appliedState describes all ranges of a bucket.
type appliedState struct {
	highestPage uint64
	changeCount int64
	unconfirmed []unconfirmedRange
}

// unconfirmedRange may have lost changes. Gateways hold its answers.
type unconfirmedRange struct {
	startKey keys.RangeKey
	sequence uint64
}

// sumAppliedStates returns the zero value below cluster version 6.
func (r Replica) sumAppliedStates(ctx context.Context) (sum appliedState, _ error) {
	if !r.countsChanges() {
		return sum, nil
	}
	makeQuery := func(request *pb.ListLinkRecords) *pb.LinkQuery {
		return &pb.LinkQuery{Operation: &pb.LinkQuery_GetAppliedState{GetAppliedState: request}}
	}
	remaining := keys.GetBucketSpan(r.BucketID)
	err := r.visitRecords(ctx, remaining, makeQuery, func(result *pb.LinkResult) error {
		if result.UnconfirmedSequence != 0 {
			sum.unconfirmed = append(sum.unconfirmed, unconfirmedRange{remaining.Start, result.UnconfirmedSequence})
		}
		remaining.Start = result.NextKey
		sum.highestPage, sum.changeCount = max(sum.highestPage, result.AppliedPage), sum.changeCount+result.AppliedChangeCount
		return nil
	})
	return sum, err
}

// measureCountOffset returns the ChangeCountOffset of a cursor that replaces that of control, which has no unfinished release.
func (r Replica) measureCountOffset(ctx context.Context, control controlRecord) (int64, error) {
	applied, err := r.sumAppliedStates(ctx)
	return applied.changeCount - control.progress.ChangeCount, err
}

// hasCountOffset is false for a closed inbox, and for a reread.
func (c controlRecord) hasCountOffset() bool {
	return c.cursor.Position != nil || c.cursor.Import != nil && !c.cursor.Import.IsReread
}

// CountComparison is the result of CompareCounts.
type CountComparison struct {
	// HasLoss means that the ranges lack a change that the inbox has finished, or have one that it has not released.
	// It stays true until the inbox is closed, or an import begins a pass.
	HasLoss bool
	// mayHideLoss means that a release or a reset was concurrent. Those cannot cause HasLoss.
	mayHideLoss bool
	unconfirmed []unconfirmedRange
}

// NeedsConfirmation reports whether the caller should stop its Puller, and call ConfirmRanges.
func (c CountComparison) NeedsConfirmation() bool { return c.HasLoss || len(c.unconfirmed) > 0 }

// CompareCounts finds no loss in an inbox that PrepareInbox is going to reset under recoveryNumber.
func (r Replica) CompareCounts(ctx context.Context, recoveryNumber uint64) (comparison CountComparison, _ error) {
	if !r.countsChanges() {
		return comparison, nil
	}
	before, err := r.readControl(ctx)
	if err != nil {
		return comparison, err
	}
	applied, err := r.sumAppliedStates(ctx)
	if err != nil {
		return comparison, err
	}
	after, err := r.readControl(ctx)
	if err != nil {
		return comparison, err
	}
	comparison = CountComparison{mayHideLoss: after.ReleasedPage != before.FinishedPage, unconfirmed: applied.unconfirmed}
	if offset := before.cursor.ChangeCountOffset; before.hasCountOffset() && before.cursor.RecoveryNumber == recoveryNumber &&
		after.hasCountOffset() && after.cursor.ChangeCountOffset == offset {
		changeCount := applied.changeCount - offset
		comparison.HasLoss = changeCount < before.progress.ChangeCount || changeCount > after.released.ChangeCount || applied.highestPage > after.ReleasedPage
	}
	return comparison, nil
}

// HasLostChanges returns CountComparison.HasLoss.
func (r Replica) HasLostChanges(ctx context.Context, recoveryNumber uint64) (bool, error) {
	comparison, err := r.CompareCounts(ctx, recoveryNumber)
	return comparison.HasLoss, err
}

// ConfirmRanges finishes the released pages, and lets the ranges answer again unless it finds a loss. It fails if another release could hide one.
func (r Replica) ConfirmRanges(ctx context.Context, recoveryNumber uint64) (hasLoss bool, _ error) {
	if _, _, err := r.finishRelease(ctx); err != nil {
		return false, err
	}
	comparison, err := r.CompareCounts(ctx, recoveryNumber)
	if err != nil || comparison.HasLoss {
		return comparison.HasLoss, err
	}
	if comparison.mayHideLoss {
		return false, object.NewError(object.Conflict, "another puller has changed the inbox during the comparison of the change counts")
	}
	var group errgroup.Group
	group.SetLimit(maxParallelCommands)
	for _, unconfirmed := range comparison.unconfirmed {
		group.Go(func() error {
			_, err := r.proposeCommand(ctx, unconfirmed.startKey, &pb.LinkCommand{Operation: &pb.LinkCommand_ConfirmRange{ConfirmRange: unconfirmed.sequence}})
			return err
		})
	}
	return false, group.Wait()
}
