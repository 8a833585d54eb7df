package site

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

const (
	// A page of an import ends at either limit, so that its versions appear soon, and the pages in flight fill the inbox's lead.
	maxImportPageChangeCount = 1024
	maxImportPageContentSize = maxScanLeadContentSize / maxFetchingPageCount
	// checkpointInterval is how often a pass without changes stores its cursor.
	checkpointInterval = time.Second
	// censusDelay precedes each attempt to count the source. An import that ends before it needs no estimate.
	censusDelay = 10 * time.Second
)

// importAppender adds the differences of a pass to the inbox, from all of its spans.
type importAppender struct {
	appender
	importer *Importer

	// turn guards the appender and the following fields. Its holder may wait for space in the inbox.
	turn *semaphore.Weighted
	// pass is ahead of the stored cursor only by windows without changes.
	pass       *pb.ImportCursor
	appendedAt time.Time
}

func newImportAppender(importer *Importer, s *session, control controlRecord) *importAppender {
	return &importAppender{
		appender: appender{session: s, control: control}, importer: importer, turn: semaphore.NewWeighted(1),
		pass: control.cursor.Import.CloneVT(), appendedAt: time.Now(),
	}
}

// addTotals takes nil for no versions.
func addTotals(totals *pb.VersionTotals, count, size int64) *pb.VersionTotals {
	return &pb.VersionTotals{Count: totals.GetCount() + count, Size: totals.GetSize() + size}
}

func sumSizes(versions []importscan.Version) (size int64) {
	for _, version := range versions {
		size += version.Size
	}
	return size
}

// advanceCursor marks the keys of window as done.
func advanceCursor(pass *pb.ImportCursor, window importscan.Window, now *pb.CommandTime) {
	pass.Remaining, pass.AdvancedAtUs = importscan.SubtractWindow(pass.Remaining, window), now.GetWallUs()
	if pass.Listed = addTotals(pass.Listed, int64(len(window.Versions)), sumSizes(window.Versions)); len(pass.Remaining) == 0 {
		pass.Estimate = pass.Listed
	}
}

// appendRemaining returns once the stored cursor has no remaining keys. The inbox is empty at the call.
func (a *importAppender) appendRemaining(ctx context.Context) error {
	start := a.pass.CloneVT()
	a.pass.Partial = nil
	group, ctx := errgroup.WithContext(ctx)
	censusContext, stopCensus := context.WithCancel(ctx)
	defer stopCensus()
	if start.Estimate == nil {
		group.Go(func() error { return a.runCensus(ctx, censusContext, start) })
	}
	group.Go(func() error {
		defer stopCensus()
		return a.importer.walkSource(ctx, start.Remaining, func(ctx context.Context, window importscan.Window) error {
			return a.importer.visitComparisons(ctx, window, func(compared comparison) error { return a.appendComparison(ctx, start.PassNumber, compared) })
		})
	})
	return group.Wait()
}

// runCensus lists the remaining keys ahead of the first pass, to estimate its size. It gives up when censusContext ends.
func (a *importAppender) runCensus(ctx, censusContext context.Context, start *pb.ImportCursor) error {
	for clock.WaitForDuration(censusContext, censusDelay) == nil {
		var count, size atomic.Int64
		if a.importer.walkSource(censusContext, start.Remaining, func(_ context.Context, window importscan.Window) error {
			count.Add(int64(len(window.Versions)))
			size.Add(sumSizes(window.Versions))
			return nil
		}) != nil {
			continue // The pass reports a failure of the source.
		}
		estimate := addTotals(start.Listed, count.Load(), size.Load())
		a.Monitor.observeEstimate(estimate)
		return a.appendPage(ctx, nil, func() {
			if a.pass.Estimate == nil {
				a.pass.Estimate = estimate
			}
		})
	}
	return nil
}

// appendComparison advances the cursor with the last page of the window.
func (a *importAppender) appendComparison(ctx context.Context, passNumber uint64, compared comparison) error {
	changes, skipped, err := a.importer.planChanges(ctx, compared)
	if err != nil {
		return err
	}
	if err := a.Replica.recordSkips(ctx, passNumber, skipped); err != nil {
		return err
	}
	var partialCount, partialSize int64
	for {
		length, count, size := measurePage(changes)
		if length == len(changes) {
			break
		}
		if err := a.appendPage(ctx, changes[:length], func() { a.pass.Partial = addTotals(a.pass.Partial, count, size) }); err != nil {
			return err
		}
		changes, partialCount, partialSize = changes[length:], partialCount+count, partialSize+size
	}
	return a.appendPage(ctx, changes, func() {
		a.pass.Partial = addTotals(a.pass.Partial, -partialCount, -partialSize)
		advanceCursor(a.pass, compared.window, a.Replica.GetTime())
	})
}

// measurePage returns the length of the first page of changes, and the number and the size of its additions. An addition stays
// with a preceding removal of its ID, so that no read misses a replaced null version.
func measurePage(changes []*pb.Change) (length int, additionCount, size int64) {
	for index, change := range changes {
		if (index >= maxImportPageChangeCount || size >= maxImportPageContentSize) && !object.IsReplacement(changes[index-1], change) {
			return index, additionCount, size
		}
		if object.AddsVersion(change) {
			additionCount, size = additionCount+1, size+change.Version.Size
		}
	}
	return len(changes), additionCount, size
}

// appendPage stores changes together with the cursor, which changePass has modified. Without changes it may postpone that.
func (a *importAppender) appendPage(ctx context.Context, changes []*pb.Change, changePass func()) error {
	if err := a.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.turn.Release(1)
	// After a failed append, pass covers changes that no page has.
	if a.pass == nil {
		return object.NewError(object.Conflict, "an earlier append has failed")
	}
	if changePass(); len(changes) == 0 && len(a.pass.Remaining) > 0 && time.Since(a.appendedAt) < checkpointInterval {
		return nil
	}
	cursor := a.control.cursor.CloneVT()
	cursor.Import, a.pass = a.pass, nil
	if err := a.waitUntil(ctx, a.hasSpace); err != nil {
		return err
	}
	if err := a.appendPages(ctx, cursor, a.makePage(cursor, changes, nil)); err != nil {
		return err
	}
	a.pass, a.appendedAt = cursor.Import, time.Now()
	return nil
}

func (a *importAppender) hasSpace() bool {
	_, mayScan := a.checkSpace()
	return mayScan
}

func (a *importAppender) isInboxEmpty() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.finishedPage == a.control.LastPage
}

// waitUntil checks isMet after each release. It has one caller at a time.
func (a *importAppender) waitUntil(ctx context.Context, isMet func() bool) (err error) {
	for err == nil && !isMet() {
		_, err = receiveValue(ctx, a.finished)
	}
	return err
}
