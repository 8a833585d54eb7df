package site

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	// maxFetchingPageCount bounds the pages whose copies are being fetched.
	maxFetchingPageCount = 16
	// maxReleasePageCount bounds a release, and so the wait of a read, where cuts allow.
	maxReleasePageCount = 16
)

// FetchStarter waits for a storage node, and makes it execute request as a task of group. A prefetch has page 0.
type FetchStarter func(ctx context.Context, group *errgroup.Group, request *pb.FetchRequest) error

// Puller copies a Source into a Replica. Its fields do not change while it runs.
type Puller struct {
	Replica    Replica
	Source     Source
	StartFetch FetchStarter
	// Link is that of the bucket. Its epoch and RecoveryNumber are those for which PrepareInbox has been called.
	Link           *pb.Link
	RecoveryNumber uint64
	// IsPaused stops everything but appends.
	IsPaused bool
	Monitor  *Monitor
	// ScanSlot is nil for a scan that needs none.
	ScanSlot *ScanSlot
}

// IsComplete reports whether a secondary with link is at a cut of its source.
func IsComplete(link *pb.Link, recoveryNumber uint64) bool {
	return link.IsComplete && link.RecoveryNumber >= recoveryNumber
}

// PrepareInbox resets the inbox unless it is of this epoch of the source, and no recovery has intervened. The bucket then
// continues at startPosition, or without one by a scan. hasAdoptions means that the promotion of the source has added
// diverged versions to the feed after that position.
func (p *Puller) PrepareInbox(ctx context.Context, epoch uint32, startPosition *pb.FeedPosition, hasAdoptions bool) error {
	control, err := p.finishRelease(ctx)
	if stored := control.cursor; err != nil || stored.Position != nil && stored.Epoch == epoch && stored.RecoveryNumber == p.RecoveryNumber {
		return err
	}
	cursor := &pb.PullCursor{Position: startPosition, ScanId: p.Link.ScanId, Epoch: epoch, RecoveryNumber: p.RecoveryNumber}
	if startPosition == nil || !IsComplete(p.Link, p.RecoveryNumber) {
		if cursor.Position, _, err = p.Source.WaitForCut(ctx); err != nil {
			return err
		}
		cursor.Scan, cursor.ScanId = &pb.ScanPosition{}, object.NewRandomID()
	} else if hasAdoptions {
		// They are in key order, so a cut from during the promotion can have a manifest without its image.
		_, cut, err := p.Source.WaitForCut(ctx)
		if err != nil {
			return err
		}
		cursor.MinRound = cut.Round
	}
	if cursor.ChangeCountOffset, err = p.Replica.measureCountOffset(ctx, control); err != nil {
		return err
	}
	return p.resetInbox(ctx, control, cursor)
}

func (p *Puller) resetInbox(ctx context.Context, control controlRecord, cursor *pb.PullCursor) error {
	control, err := p.Replica.resetInbox(ctx, control, cursor, 0)
	if err == nil {
		p.Monitor.observeFinish(control, true)
	}
	return err
}

// FinishRelease applies the released pages. It needs no source.
func (p *Puller) FinishRelease(ctx context.Context) error {
	control, err := p.finishRelease(ctx)
	if err == nil && control.LastPage == 0 {
		// An unlink deletes the control record, but the ranges keep their applied pages, and reads wait until those are finished.
		return p.resetInbox(ctx, control, &pb.PullCursor{})
	}
	return err
}

func (p *Puller) finishRelease(ctx context.Context) (controlRecord, error) {
	control, hasDiverged, err := p.Replica.finishRelease(ctx)
	if err == nil {
		p.Monitor.observeControl(control, hasDiverged)
	}
	return control, err
}

// Run pulls until it fails, or until it has finished the cut that ends a scan which the link does not name yet. It returns
// that progress, and the caller records it in the link.
func (p *Puller) Run(ctx context.Context) (*pb.PullProgress, error) {
	for {
		control, err := p.finishRelease(ctx)
		switch {
		case err != nil:
			return nil, err
		case control.cursor.Position == nil || control.cursor.Epoch != p.Link.Epoch || control.cursor.RecoveryNumber != p.RecoveryNumber:
			return nil, object.NewError(object.Conflict, "another puller has reset the inbox")
		case p.endsScan(control.cursor, control.progress):
			return control.progress, nil
		}
		err = p.runSession(ctx, control)
		if gap, isGap := errors.AsType[*gapError](err); isGap {
			err = p.beginGapScan(ctx, gap)
		}
		if err != nil && !errors.Is(err, errScanEnded) {
			return nil, err
		}
	}
}

func (p *Puller) endsScan(cursor *pb.PullCursor, progress *pb.PullProgress) bool {
	return progress.Cut != nil && progress.ScanId == cursor.ScanId && progress.ScanId != p.Link.ScanId &&
		progress.Epoch == p.Link.Epoch && progress.RecoveryNumber == p.RecoveryNumber
}

var errScanEnded = errors.New("the scan has ended")

// gapError ends a session at a page of the source that has a gap.
type gapError struct {
	// lastPage is the page after which the source was read.
	lastPage uint64
	// page has no next position if the whole bucket must be scanned.
	page *pb.ChangePage
}

func (*gapError) Error() string { return "the feed of the source has a gap" }

// beginGapScan replaces the inbox by a scan of every key that it, the gap or the previous scan has.
func (p *Puller) beginGapScan(ctx context.Context, gap *gapError) error {
	control, err := p.finishRelease(ctx)
	if err != nil || control.LastPage != gap.lastPage || p.endsScan(control.cursor, control.progress) {
		return err // The next session meets the gap again.
	}
	cursor := &pb.PullCursor{
		Position: gap.page.NextPosition, Scan: joinScans(control.cursor), ScanId: object.NewRandomID(),
		Epoch: control.cursor.Epoch, RecoveryNumber: control.cursor.RecoveryNumber, ChangeCountOffset: control.cursor.ChangeCountOffset,
	}
	if cursor.DroppedTimeUs, err = p.findOldestChange(ctx, control); err != nil {
		return err
	}
	if cursor.Position == nil {
		if cursor.Position, _, err = p.Source.WaitForCut(ctx); err != nil {
			return err
		}
		cursor.Scan = &pb.ScanPosition{}
		return p.resetInbox(ctx, control, cursor)
	}
	for dropped := (&page{number: control.FinishedPage, changes: gap.page.Changes}); dropped != nil; {
		for _, change := range dropped.changes {
			cursor.Scan = extendScan(cursor.Scan, change)
		}
		if dropped, err = p.Replica.readPageAfter(ctx, dropped.number, control); err != nil {
			return err
		}
	}
	return p.resetInbox(ctx, control, cursor)
}

// findOldestChange returns the time of the oldest change that is known to be missing, or 0.
func (p *Puller) findOldestChange(ctx context.Context, control controlRecord) (timeUs int64, _ error) {
	timeUs = control.getDroppedTime()
	for number := control.FinishedPage; timeUs == 0; {
		pending, err := p.Replica.readPageAfter(ctx, number, control)
		if pending == nil || err != nil {
			return 0, err
		}
		number, timeUs = pending.number, pending.header.TimeUs
	}
	return timeUs, nil
}

// extendScan returns the smallest span that has both scan, which may be nil, and the keys of change.
func extendScan(scan *pb.ScanPosition, change *pb.Change) *pb.ScanPosition {
	extended := &pb.ScanPosition{Key: change.Key, EndKey: append(bytes.Clone(change.Key), 0)}
	if change.Type == pb.ChangeType_CHANGE_TYPE_GAP {
		extended.EndKey = change.GapEndKey
	}
	if scan == nil {
		return extended
	}
	if bytes.Compare(scan.Key, extended.Key) < 0 {
		extended.Key, extended.Suffix = scan.Key, scan.Suffix
	}
	if len(scan.EndKey) == 0 || len(extended.EndKey) > 0 && bytes.Compare(scan.EndKey, extended.EndKey) > 0 {
		extended.EndKey = scan.EndKey
	}
	return extended
}

// session is a run of a Puller from one state of the control record. Its first failure ends it.
type session struct {
	*Puller
	start              controlRecord
	isComplete         bool
	appended, finished wakeup.Signal
	// lastPage is the last page that the session has appended, or 0.
	lastPage atomic.Uint64
	// sealCopies is fetchPage, or its counterpart of an import.
	sealCopies func(context.Context, *page) ([]omission, error)

	mutex sync.Mutex
	// progress is that of the last finished release. omitted and minRound also cover the pages that were fetched since.
	progress     *pb.PullProgress
	finishedPage uint64
	omitted      omissionTracker
	minRound     uint64
}

// pageFetch is the fetching of the copies of one page. The other fields are valid once done is closed.
type pageFetch struct {
	number      uint64
	header      *pb.PageHeader
	changeCount int
	done        chan struct{}
	omissions   []omission
	err         error
}

func (f *pageFetch) hasSucceeded() bool {
	select {
	case <-f.done:
		return f.err == nil
	default:
		return false
	}
}

func (p *Puller) newSession(control controlRecord) *session {
	return &session{
		Puller: p, start: control, isComplete: IsComplete(p.Link, p.RecoveryNumber), appended: wakeup.NewSignal(), finished: wakeup.NewSignal(),
		progress: control.progress, finishedPage: control.FinishedPage, omitted: omissionTracker{rounds: map[versionName]uint64{}},
	}
}

func (p *Puller) runSession(ctx context.Context, control controlRecord) error {
	s := p.newSession(control)
	s.sealCopies = s.fetchPage
	// Only an incomplete bucket releases pages with an omitted version. The stored round can be of a former feed, and so of any size.
	if !s.isComplete && control.progress.MinRound != 0 {
		_, cut, err := p.Source.WaitForCut(ctx)
		if err != nil {
			return err
		}
		s.omitted.untrackedRound = cut.Round
	}
	return s.runPipeline(ctx, (&appender{session: s, control: control}).runAppends)
}

// runPipeline fetches, releases and applies the pages of the inbox, to which runAppends adds, until one of them fails.
func (s *session) runPipeline(ctx context.Context, runAppends func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	fetches := make(chan *pageFetch, maxFetchingPageCount)
	group.Go(func() error { return runAppends(ctx) })
	group.Go(func() error { return s.runFetches(ctx, group, fetches) })
	group.Go(func() error { return s.runReleases(ctx, fetches) })
	return group.Wait()
}

// runFetches starts a fetch for each page of the inbox, in order.
func (s *session) runFetches(ctx context.Context, group *errgroup.Group, fetches chan<- *pageFetch) error {
	for number := s.start.FinishedPage; ; {
		lastPage := max(s.start.LastPage, s.lastPage.Load())
		p, err := s.Replica.readPageAfter(ctx, number, s.start)
		if err != nil {
			return err
		}
		if p == nil && number < lastPage {
			// No release of this session would follow, so a wait for one would not end.
			return object.NewError(object.Conflict, "another puller has finished or dropped page %d", lastPage)
		}
		if p == nil {
			if _, err := receiveValue(ctx, s.appended); err != nil {
				return err
			}
			continue
		}
		fetch := &pageFetch{number: p.number, header: p.header, changeCount: len(p.changes), done: make(chan struct{})}
		select {
		case fetches <- fetch:
		case <-ctx.Done():
			return ctx.Err()
		}
		if number = p.number; !s.IsPaused {
			group.Go(func() error {
				defer close(fetch.done)
				if fetch.omissions, fetch.err = s.sealCopies(ctx, p); fetch.err == nil {
					fetch.err = s.Replica.recordOmissions(ctx, p, fetch.omissions)
				}
				return nil // The earlier pages are released before the error ends the session.
			})
		}
	}
}

func receiveValue[Value any](ctx context.Context, channel <-chan Value) (value Value, _ error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// runReleases releases the fetched pages up to their last cut, whenever the next page is not ready.
func (s *session) runReleases(ctx context.Context, fetches <-chan *pageFetch) (err error) {
	release := &pb.ReleasePages{FinishedPage: s.start.FinishedPage}
	progress, pageCount := s.start.progress, 0
	changeCount := progress.ChangeCount
	for next := (*pageFetch)(nil); ; next = nil {
		if len(fetches) > 0 {
			next = <-fetches
		}
		if release.Page != 0 && (next == nil || !next.hasSucceeded() || pageCount >= maxReleasePageCount || s.endsScan(s.start.cursor, progress)) {
			if err := s.releasePages(ctx, release); err != nil {
				return err
			}
			release, pageCount = &pb.ReleasePages{FinishedPage: release.Page}, 0
		}
		if next == nil {
			if next, err = receiveValue(ctx, fetches); err != nil {
				return err
			}
		}
		s.Monitor.observePendingChange(next.header.TimeUs)
		if _, err := receiveValue(ctx, next.done); err != nil {
			return err
		}
		if pageCount++; next.err != nil {
			return next.err
		}
		if s.Replica.countsChanges() {
			changeCount += int64(next.changeCount)
		}
		if fetched := s.makeProgress(progress, next); fetched != nil {
			fetched.ChangeCount = changeCount
			progress, release.Page, release.Progress = fetched, next.number, encodeMessage(fetched)
		}
	}
}

// makeProgress returns nil unless a release may end at the fetched page.
func (s *session) makeProgress(previous *pb.PullProgress, fetch *pageFetch) *pb.PullProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.minRound = s.omitted.addPage(fetch.omissions)
	progress, cursor := previous.CloneVT(), s.start.cursor
	progress.MinRound, progress.Offsets = s.minRound, fetch.header.Offsets
	if cut := fetch.header.Cut; cut != nil && cut.Round >= s.minRound {
		progress.Cut, progress.ScanId, progress.Epoch, progress.RecoveryNumber = cut, cursor.ScanId, cursor.Epoch, cursor.RecoveryNumber
		s.omitted.clearOmissions()
		progress.MinRound = 0
	} else if s.isComplete {
		return nil
	}
	return progress
}

func (s *session) releasePages(ctx context.Context, release *pb.ReleasePages) error {
	control, err := s.Replica.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_ReleasePages{ReleasePages: release}})
	if err != nil {
		return fmt.Errorf("release page %d: %w", release.Page, err)
	}
	control, hasDiverged, err := s.Replica.applyRelease(ctx, control)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.progress, s.finishedPage = control.progress, control.FinishedPage
	s.mutex.Unlock()
	s.Monitor.observeFinish(control, hasDiverged)
	if s.finished.NotifyWaiter(); s.endsScan(control.cursor, control.progress) {
		return errScanEnded
	}
	return nil
}
