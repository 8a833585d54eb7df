package site

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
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
}

// sumAppliedStates returns the zero value below cluster version 6.
func (r Replica) sumAppliedStates(ctx context.Context) (sum appliedState, _ error) {
	if !r.countsChanges() {
		return sum, nil
	}
	makeQuery := func(request *pb.ListLinkRecords) *pb.LinkQuery {
		return &pb.LinkQuery{Operation: &pb.LinkQuery_GetAppliedState{GetAppliedState: request}}
	}
	err := r.visitRecords(ctx, keys.GetBucketSpan(r.BucketID), makeQuery, func(result *pb.LinkResult) error {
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

// HasLostChanges reports whether the ranges lack a change that the inbox has finished, or have one that it has not released.
// A concurrent release can hide that, but not cause it. It stays true until the inbox is closed, or an import begins a pass. The result is
// false for an inbox that PrepareInbox is going to reset under recoveryNumber.
func (r Replica) HasLostChanges(ctx context.Context, recoveryNumber uint64) (bool, error) {
	if !r.countsChanges() {
		return false, nil
	}
	before, err := r.readControl(ctx)
	if err != nil || !before.hasCountOffset() || before.cursor.RecoveryNumber != recoveryNumber {
		return false, err
	}
	applied, err := r.sumAppliedStates(ctx)
	changeCount := applied.changeCount - before.cursor.ChangeCountOffset
	if err != nil || changeCount == before.progress.ChangeCount && applied.highestPage <= before.ReleasedPage {
		return false, err
	}
	after, err := r.readControl(ctx)
	if err != nil || !after.hasCountOffset() || after.cursor.ChangeCountOffset != before.cursor.ChangeCountOffset {
		return false, err
	}
	return changeCount < before.progress.ChangeCount || changeCount > after.released.ChangeCount || applied.highestPage > after.ReleasedPage, nil
}
