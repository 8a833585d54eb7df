package site

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxInboxSize stops the appends, unless a release needs more pages.
	maxInboxSize = 1 << 30
	// The scan of an incomplete bucket waits while this much is pending, so that new versions do not queue behind it.
	maxScanLeadChangeSize  = 4 << 20
	maxScanLeadContentSize = 32 << 30
	// feedReadInterval is how often a scan is interrupted for the feed.
	feedReadInterval = time.Second
)

// changeGate checks what the gate of the commands cannot see, because a page has its changes as bytes.
var changeGate = clusterversion.NewGate(&pb.Change{})

// appender adds the source's changes and scan pages to the inbox.
type appender struct {
	*session
	control controlRecord
	// feedReadAt is when the appender last reached the end of the feed.
	feedReadAt time.Time
	// leadBounds is that of the last read, which may have appended nothing.
	leadBounds *pb.LeadBounds
}

func (a *appender) runAppends(ctx context.Context) (err error) {
	for err == nil {
		isScanning := a.control.cursor.Scan != nil
		if !isScanning {
			a.releaseScanSlotIfIdle(a.control.cursor)
		}
		switch mayAppend, mayScan := a.checkSpace(); {
		case mayAppend && (!isScanning || time.Since(a.feedReadAt) >= feedReadInterval):
			err = a.appendChanges(ctx, !isScanning)
		case mayScan && isScanning:
			if a.ScanSlot.acquireSlot(ctx, feedReadInterval) {
				err = a.appendScanPages(ctx)
			} else {
				err = ctx.Err()
			}
		default:
			select {
			case <-a.finished:
			case <-time.After(feedReadInterval):
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	return err
}

func (a *appender) checkSpace() (mayAppend, mayScan bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	cursor, finished := a.control.cursor, a.progress.Offsets
	changeSize := cursor.Offsets.GetChangeBytes() - finished.GetChangeBytes()
	if a.isComplete {
		hasCut := cursor.LastRound >= a.minRound && cursor.LastRound > getFinishedRound(cursor, a.progress)
		return changeSize < maxInboxSize || !hasCut, true
	}
	contentSize := cursor.Offsets.GetContentBytes() - finished.GetContentBytes()
	return changeSize < maxInboxSize, changeSize < maxScanLeadChangeSize && contentSize < maxScanLeadContentSize
}

func (a *appender) appendChanges(ctx context.Context, waits bool) error {
	read, err := a.Source.ReadChanges(ctx, a.control.cursor.Position, waits)
	if err != nil {
		return err
	}
	if read.NextPosition == nil || slices.ContainsFunc(read.Changes, func(change *pb.Change) bool { return change.Type == pb.ChangeType_CHANGE_TYPE_GAP }) {
		return &gapError{a.control.LastPage, read}
	}
	if !read.IsTruncated {
		a.feedReadAt = time.Now()
	}
	if a.Replica.ClusterVersion >= clusterversion.Version6 {
		a.leadBounds = boundChangeTimes(read, cmp.Or(a.leadBounds, a.control.cursor.LeadBounds))
	}
	cursor, changes := a.control.cursor.CloneVT(), read.Changes
	cursor.Position, cursor.LeadBounds = read.NextPosition, a.leadBounds
	var pages []*pb.InboxPage
	if len(read.Cuts) > 0 && cursor.Scan == nil {
		if cut := read.Cuts[len(read.Cuts)-1]; cut.Round >= cursor.MinRound && cut.Round > cursor.LastRound && int(cut.ChangeCount) <= len(changes) {
			cursor.LastRound = cut.Round
			pages, changes = append(pages, a.makePage(cursor, changes[:cut.ChangeCount], cut)), changes[cut.ChangeCount:]
		}
	}
	if len(changes) > 0 || len(pages) == 0 && !cursor.Position.EqualVT(a.control.cursor.Position) {
		pages = append(pages, a.makePage(cursor, changes, nil))
	}
	return a.appendPages(ctx, cursor, pages...)
}

// makePage also advances the offsets of cursor.
func (a *appender) makePage(cursor *pb.PullCursor, changes []*pb.Change, cut *pb.FeedCut) *pb.InboxPage {
	made, header := &pb.InboxPage{}, &pb.PageHeader{Cut: cut, Offsets: cmp.Or(cursor.Offsets.CloneVT(), &pb.InboxOffsets{})}
	if len(changes) > 0 {
		header.TimeUs = a.Replica.GetTime().GetWallUs()
	}
	for _, change := range changes {
		if change.Sequence != 0 && change.TimeUs != 0 {
			header.TimeUs = min(header.TimeUs, change.TimeUs)
		}
		if object.HasContent(change) {
			header.Offsets.ContentBytes += change.Version.GetSize()
		}
		if object.AddsVersion(change) {
			header.Offsets.AdditionCount++
		}
		made.Changes = append(made.Changes, encodeMessage(change))
		header.Offsets.ChangeBytes += int64(change.SizeVT())
	}
	cursor.Offsets, made.Header = header.Offsets, encodeMessage(header)
	return made
}

func (a *appender) appendPages(ctx context.Context, cursor *pb.PullCursor, pages ...*pb.InboxPage) error {
	if len(pages) == 0 {
		return nil
	}
	for _, appended := range pages {
		for _, change := range appended.Changes {
			if err := changeGate.CheckMessage(change, a.Replica.ClusterVersion); errors.Is(err, clusterversion.ErrNotFinalized) {
				return object.NewError(object.NotImplemented, "%v at the secondary", err)
			} else if err != nil {
				return object.NewError(object.NotImplemented, "the source runs a newer release; upgrade this site: %v", err)
			}
		}
	}
	request := &pb.AppendPages{LastPage: a.control.LastPage, Pages: pages, Cursor: encodeMessage(cursor)}
	control, err := a.Replica.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_AppendPages{AppendPages: request}})
	if err == nil {
		a.control = control
		a.lastPage.Store(control.LastPage)
		a.Monitor.observeCursor(control)
		a.appended.NotifyWaiter()
	}
	return err
}
