package site

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

const (
	reasonLateWrite   = "the final pass has not imported it; the source has probably accepted writes since"
	reasonLateRemoval = "the source no longer lists it; it has probably accepted deletions since the final pass"
)

// WaitUntilArchived returns once the archive has what every range of the bucket has applied before the call.
func (r Replica) WaitUntilArchived(ctx context.Context) (err error) {
	span := keys.GetBucketSpan(r.BucketID)
	for key := span.Start; err == nil && span.Contains(key); {
		key, err = r.Ranges.WaitUntilArchived(ctx, key)
	}
	return err
}

// ConfirmFinalPass waits until the result of a final pass is archived. It returns false if a range has lost some of it, so that
// the pass must be repeated.
func (i *Importer) ConfirmFinalPass(ctx context.Context) (isIntact bool, _ error) {
	// No pass follows that would repair what a recovery loses.
	if err := i.Replica.WaitUntilArchived(ctx); err != nil {
		return false, err
	}
	if hasLoss, err := i.Replica.HasLostChanges(ctx, i.RecoveryNumber); hasLoss || err != nil {
		return false, err
	}
	// All ranges can have returned to an earlier point of the pass.
	state, err := i.ReadPassState(ctx)
	return state.HasEnded && state.IsFinal, err
}

// EndPasses finishes the released pages of a bucket with the role promoting, and drops the other pages and their copies.
// With rereads, the cursor is then at the start of the reread.
func (i *Importer) EndPasses(ctx context.Context, rereads bool) error {
	control, err := i.makePuller().finishRelease(ctx)
	if err != nil {
		return err
	}
	if rereads {
		_, err = i.beginReread(ctx, control)
	} else if control.LastPage != control.FinishedPage {
		// The pass must not count as ended without these pages.
		pass := control.cursor.Import.CloneVT()
		pass.Remaining = []*pb.KeyInterval{{}}
		_, err = i.resetCursor(ctx, control, pass, 0)
	}
	return cmp.Or(err, i.Replica.DropUnusedCopies(ctx, false))
}

// beginReread keeps the number of the final pass, so that the reread adds to its skips.
func (i *Importer) beginReread(ctx context.Context, control controlRecord) (controlRecord, error) {
	previous := cmp.Or(control.cursor.Import, &pb.ImportCursor{})
	reread := &pb.ImportCursor{
		PassNumber: previous.PassNumber, IsReread: true, Remaining: []*pb.KeyInterval{{}}, Estimate: previous.Estimate, EndedCount: previous.EndedCount,
		EndedStartedAtUs: previous.EndedStartedAtUs,
	}
	if !previous.IsReread {
		reread.EndedCount, reread.EndedStartedAtUs = previous.EndedCount+1, previous.StartedAtUs
	}
	return i.resetCursor(ctx, control, reread, reread.PassNumber)
}

// RunReread reads the locks and tags of the imported versions again, from the stored cursor to the end. It also records the
// differences from the source that no client has made here. After a recovery it begins again.
func (i *Importer) RunReread(ctx context.Context) error {
	control, err := i.makePuller().finishRelease(ctx)
	if err == nil && (!control.cursor.GetImport().GetIsReread() || control.cursor.RecoveryNumber != i.RecoveryNumber) {
		control, err = i.beginReread(ctx, control)
	}
	if err != nil {
		return err
	}
	// turn guards control, reread and storedAt.
	start, turn := control.cursor.Import, semaphore.NewWeighted(1)
	reread, storedAt := start.CloneVT(), time.Now()
	return i.walkSource(ctx, start.Remaining, func(ctx context.Context, window importscan.Window) error {
		return i.visitComparisons(ctx, window, func(compared comparison) error {
			count, err := i.rereadWindow(ctx, start.PassNumber, compared)
			if err != nil {
				return err
			}
			if err := turn.Acquire(ctx, 1); err != nil {
				return err
			}
			defer turn.Release(1)
			reread.RereadCount += count
			if advanceCursor(reread, compared.window, i.Replica.GetTime()); len(reread.Remaining) > 0 && time.Since(storedAt) < checkpointInterval {
				return nil
			}
			stored, err := i.resetCursor(ctx, control, reread, 0)
			if err == nil {
				control, storedAt = stored, time.Now()
			}
			return err
		})
	})
}

// findLateWrites returns the skips for those of additions that no client has removed here. It follows the scan that lacks them.
func (i *Importer) findLateWrites(ctx context.Context, additions []importscan.SequencedVersion) (skipped []*pb.SkippedVersion, err error) {
	var removed map[importscan.Version]bool
	for index, version := range additions {
		if index == 0 || version.Key != additions[index-1].Key {
			if removed, err = i.Replica.readRemovedVersions(ctx, version.Key); err != nil {
				return nil, err
			}
		}
		if !removed[version.Version] {
			skipped = append(skipped, makeSkip(version.Version, reasonLateWrite))
		}
	}
	return skipped, nil
}

func (i *Importer) rereadWindow(ctx context.Context, passNumber uint64, compared comparison) (rereadCount uint64, _ error) {
	plan := importscan.Compare(compared.window.Versions, compared.local)
	skipped, err := i.findLateWrites(ctx, plan.Additions)
	if err != nil {
		return 0, err
	}
	for position := makeScanPosition(compared.window); position != nil && len(compared.local) > 0; {
		next, count, omitted, err := i.RereadPage(ctx, position, compared.window.Versions)
		if err != nil {
			return 0, err
		}
		position, rereadCount, skipped = next, rereadCount+uint64(count), append(skipped, omitted...)
	}
	for _, version := range plan.Removals {
		skipped = append(skipped, makeSkip(version.Version, reasonLateRemoval))
	}
	for _, skip := range plan.Skips {
		skipped = append(skipped, makeSkip(skip.Version, string(skip.Reason)))
	}
	return rereadCount, i.Replica.recordSkips(ctx, passNumber, skipped)
}
