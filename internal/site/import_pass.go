package site

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

// maxImportSpanCount bounds the listings that one pass has in flight.
const maxImportSpanCount = 16

// ImportSource is the part of a foreign bucket that the controller reads.
type ImportSource interface {
	importscan.Lister
	// HasVersion reports whether the source has a version or delete marker with the ID of listed, without a listing.
	HasVersion(ctx context.Context, listed importscan.Version) (bool, error)
	// CountParts returns the part count of a version whose ETag ends in "-1", or 0 for a PutObject.
	CountParts(ctx context.Context, listed importscan.Version) (uint32, error)
	// FindReplacedETags returns the versions of window that are current under another ETag than the listed one.
	FindReplacedETags(ctx context.Context, window importscan.Window) ([]s3source.ReplacedETag, error)
}

// Importer copies an ImportSource into a Replica. Its fields do not change while it runs.
type Importer struct {
	Replica Replica
	// Link has the import.
	Link           *pb.Link
	RecoveryNumber uint64
	Monitor        *Monitor
	// Only RunPass and RunReread need the other fields.
	Source      ImportSource
	StartImport ImportStarter
	// Versioning is that of the bucket.
	Versioning pb.Versioning
	// PageSize is the number of versions in one listing of the source.
	PageSize int32
	// SplitInterval is that of importscan.Walker.
	SplitInterval int
}

// PassState describes the last pass that has begun.
type PassState struct {
	// HasEnded means that everything which the pass has listed is applied or skipped, and that no recovery has followed.
	HasEnded bool
	// IsFinal means that it has begun after the last request to finish, and that the request is still open.
	IsFinal bool
	// IsReread means that the state is that of the reread.
	IsReread bool
	// ListedAtUs is the wall time at which its listing ended.
	ListedAtUs   int64
	SkippedCount uint64
}

func (i *Importer) makePuller() *Puller {
	return &Puller{Replica: i.Replica, Link: i.Link, RecoveryNumber: i.RecoveryNumber, Monitor: i.Monitor}
}

// getFinishID returns that of a pass which begins now.
func (i *Importer) getFinishID() uint64 {
	if i.Link.Import.Phase != pb.ImportPhase_IMPORT_PHASE_FINISHING {
		return 0
	}
	return i.Link.Import.Finish.GetId()
}

// hasEnded reports whether the record has a pass or a reread with nothing left to do.
func (c controlRecord) hasEnded() bool {
	pass := c.cursor.GetImport()
	return pass != nil && len(pass.Remaining) == 0 && c.LastPage == c.FinishedPage
}

// getSkippedCount returns that of the last pass that has begun.
func (c controlRecord) getSkippedCount() uint64 {
	if c.GetSkipPassNumber() != c.cursor.GetImport().GetPassNumber() {
		return 0
	}
	return c.GetSkippedCount()
}

// ReadPassState applies the released pages first. It needs no source.
func (i *Importer) ReadPassState(ctx context.Context) (PassState, error) {
	control, err := i.makePuller().finishRelease(ctx)
	if err != nil {
		return PassState{}, err
	}
	pass := control.cursor.Import
	return PassState{
		HasEnded:   control.hasEnded() && control.cursor.RecoveryNumber == i.RecoveryNumber,
		IsFinal:    pass.GetFinishId() != 0 && pass.GetFinishId() == i.getFinishID(),
		ListedAtUs: pass.GetAdvancedAtUs(), SkippedCount: control.getSkippedCount(), IsReread: pass.GetIsReread(),
	}, nil
}

// RunPass continues the pass that is under way, or else begins one, and returns at its end. A request to finish and a recovery
// each replace the pass that is under way.
func (i *Importer) RunPass(ctx context.Context) error {
	control, err := i.makePuller().finishRelease(ctx)
	if err != nil {
		return err
	}
	pass, isRecovered := control.cursor.Import, control.cursor.RecoveryNumber != i.RecoveryNumber
	if pass.GetIsReread() {
		return object.NewError(object.Conflict, "another controller has ended the passes")
	}
	isContinued := pass != nil && !isRecovered && !control.hasEnded() && (i.getFinishID() == 0 || pass.FinishId == i.getFinishID())
	// A comparison must see the result of every earlier page.
	if !isRecovered && control.LastPage != control.FinishedPage {
		if control, err = i.runSession(ctx, control, false); err != nil {
			return err
		}
	}
	if !isContinued {
		if control, err = i.beginPass(ctx, control); err != nil {
			return err
		}
	}
	if !control.hasEnded() {
		_, err = i.runSession(ctx, control, true)
	}
	return err
}

// beginPass drops the pages of the inbox, and the skips of all passes but the last that has ended.
func (i *Importer) beginPass(ctx context.Context, control controlRecord) (controlRecord, error) {
	previous := cmp.Or(control.cursor.Import, &pb.ImportCursor{})
	pass := &pb.ImportCursor{
		PassNumber: previous.PassNumber + 1, FinishId: i.getFinishID(), Remaining: []*pb.KeyInterval{{}}, Estimate: previous.Estimate,
		EndedCount: previous.EndedCount, EndedPassNumber: previous.EndedPassNumber, EndedSkippedCount: previous.EndedSkippedCount,
		StartedAtUs: i.Replica.GetTime().GetWallUs(), EndedStartedAtUs: previous.EndedStartedAtUs,
	}
	if control.hasEnded() {
		pass.EndedCount, pass.EndedPassNumber, pass.EndedSkippedCount = previous.EndedCount+1, previous.PassNumber, control.getSkippedCount()
		pass.EndedStartedAtUs = previous.StartedAtUs
	}
	offset, err := i.Replica.measureCountOffset(ctx, control)
	if err != nil {
		return control, err
	}
	control.cursor = &pb.PullCursor{ChangeCountOffset: offset}
	return i.resetCursor(ctx, control, pass, cmp.Or(pass.EndedPassNumber, pass.PassNumber))
}

// resetCursor keeps the ChangeCountOffset of control, and takes keptPassNumber as pb.ResetInbox does.
func (i *Importer) resetCursor(ctx context.Context, control controlRecord, pass *pb.ImportCursor, keptPassNumber uint64) (controlRecord, error) {
	cursor := &pb.PullCursor{Import: pass, RecoveryNumber: i.RecoveryNumber, ChangeCountOffset: control.cursor.ChangeCountOffset}
	control, err := i.Replica.resetInbox(ctx, control, cursor, keptPassNumber)
	if err == nil {
		i.Monitor.observeFinish(control, false)
	}
	return control, err
}

var errInboxEmpty = errors.New("the last page is finished")

// runSession finishes the pages of the inbox, and with listsSource also those of the remaining keys. It returns the control record then.
func (i *Importer) runSession(ctx context.Context, control controlRecord, listsSource bool) (controlRecord, error) {
	s := i.makePuller().newSession(control)
	s.sealCopies = func(ctx context.Context, p *page) ([]omission, error) {
		return i.fetchPage(ctx, control.cursor.Import, p)
	}
	a := newImportAppender(i, s, control)
	err := s.runPipeline(ctx, func(ctx context.Context) error {
		if listsSource {
			if err := a.appendRemaining(ctx); err != nil {
				return err
			}
		}
		return cmp.Or(a.waitUntil(ctx, a.isInboxEmpty), errInboxEmpty)
	})
	if !errors.Is(err, errInboxEmpty) {
		return control, err
	}
	finished, err := i.Replica.readControl(ctx)
	if err == nil && finished.LastPage != a.control.LastPage {
		err = object.NewError(object.Conflict, "another controller has changed the inbox")
	}
	return finished, err
}

// isAbandoned reports whether an operator has given up the version of change.
func (i *Importer) isAbandoned(change *pb.Change) bool {
	return slices.ContainsFunc(i.Link.Import.AbandonedVersions, func(named *pb.SkippedVersion) bool {
		return string(named.Key) == string(change.Key) && named.VersionId == object.FormatVersionID(change.Version.Id)
	})
}

// fetchPage seals the copies of a page, and records the versions that it omits before the page is released.
func (i *Importer) fetchPage(ctx context.Context, pass *pb.ImportCursor, p *page) ([]omission, error) {
	var abandoned []*pb.SkippedVersion
	fetched := &page{number: p.number, changes: slices.DeleteFunc(slices.Clone(p.changes), func(change *pb.Change) bool {
		if !object.HasContent(change) || !i.isAbandoned(change) {
			return false
		}
		abandoned = append(abandoned, makeSkip(s3source.MakeListedVersion(change), "an operator has given it up"))
		return true
	})}
	omitted, err := i.Replica.fetchImportedPage(ctx, i.StartImport, fetched)
	if err != nil {
		return nil, err
	}
	omissions := listSkippedAdditions(p.changes, slices.Concat(omitted, abandoned))
	// The next pass finds what has taken the place of a version that is gone. A final pass has none.
	omitted = slices.DeleteFunc(omitted, func(skipped *pb.SkippedVersion) bool { return skipped.IsGone && pass.FinishId == 0 })
	return omissions, i.Replica.recordSkips(ctx, pass.PassNumber, append(omitted, abandoned...))
}

func (i *Importer) walkSource(ctx context.Context, intervals []*pb.KeyInterval, visit func(context.Context, importscan.Window) error) error {
	walker := importscan.Walker{Lister: i.Source, PageSize: i.PageSize, MaxSpanCount: maxImportSpanCount, SplitInterval: i.SplitInterval, VisitWindow: visit}
	return walker.WalkIntervals(ctx, intervals)
}
