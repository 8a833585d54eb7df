package site

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

const reasonLateWrite = "the final pass has not imported it; the source has probably accepted writes since"

// WaitUntilArchived returns once the archive has what every range of the bucket has applied before the call.
func (r Replica) WaitUntilArchived(ctx context.Context) (err error) {
	span := keys.GetBucketSpan(r.BucketID)
	for key := span.Start; err == nil && span.Contains(key); {
		key, err = r.Ranges.WaitUntilArchived(ctx, key)
	}
	return err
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
// versions that the source has and the bucket lacks. After a recovery it begins again.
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

func (i *Importer) rereadWindow(ctx context.Context, passNumber uint64, compared comparison) (rereadCount uint64, _ error) {
	var skipped []*pb.SkippedVersion
	for _, version := range importscan.Compare(compared.window.Versions, compared.local).Additions {
		// Unless versioning is enabled, a client may have replaced or removed the null version here.
		mayBeReplaced := version.ID == object.NullVersionID && i.Versioning != pb.Versioning_VERSIONING_ENABLED
		if !mayBeReplaced || version.LastModifiedMs*1000 > i.Link.Import.Finish.GetTimeUs() {
			skipped = append(skipped, makeSkip(version.Version, reasonLateWrite))
		}
	}
	for position := makeScanPosition(compared.window); position != nil && len(compared.local) > 0; {
		next, count, omitted, err := i.Replica.RereadPage(ctx, i.StartImport, position)
		if err != nil {
			return 0, err
		}
		position, rereadCount, skipped = next, rereadCount+uint64(count), append(skipped, omitted...)
	}
	return rereadCount, i.Replica.recordSkips(ctx, passNumber, skipped)
}
