package objectstate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The inbox of a secondary is a queue of pages after its control record, at the bucket's first key.

// MaxSkippedVersionCount bounds LinkControl.SkippedVersions.
const MaxSkippedVersionCount = 1000

func makePageSuffix(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func (r *reader) readLinkControl(key keys.RangeKey) *pb.LinkControl {
	control := &pb.LinkControl{}
	value, _ := r.getRecord(keys.ColumnInbox, key, nil)
	r.decodeMessage(control, value)
	return control
}

// readPageAfter returns nil at the end of the inbox.
func (r *reader) readPageAfter(key keys.RangeKey, number uint64) *pb.InboxPage {
	upper, _ := getSkipBounds(key)
	for _, value := range r.scanRecords(makeRecordKey(keys.ColumnInbox, key, makePageSuffix(number+1)), upper) {
		page := &pb.InboxPage{}
		r.decodeMessage(page, value)
		return page
	}
	return nil
}

// changeInbox runs the commands of the control record.
func (t *transaction) changeInbox(link *pb.Link, command *pb.LinkCommand) (*pb.LinkResult, error) {
	if _, objectKey, _ := t.key.ParseObjectKey(); len(objectKey) > 0 {
		return nil, object.NewError(object.InvalidArgument, "key %s is not the first of its bucket", t.key)
	}
	control := t.readLinkControl(t.key)
	var err error
	switch operation := command.Operation.(type) {
	case *pb.LinkCommand_AppendPages:
		err = t.appendPages(link, control, operation.AppendPages)
	case *pb.LinkCommand_ResetInbox:
		err = t.resetInbox(control, operation.ResetInbox)
	case *pb.LinkCommand_ReleasePages:
		err = releasePages(link, control, operation.ReleasePages)
	case *pb.LinkCommand_FinishPages:
		if operation.FinishPages == control.ReleasedPage {
			t.finishPages(control)
		}
	case *pb.LinkCommand_SkipVersion:
		skipVersion(control, operation.SkipVersion)
	case *pb.LinkCommand_RecordSkips:
		err = t.recordSkips(control, operation.RecordSkips)
	case *pb.LinkCommand_RecordOmissions:
		err = t.recordOmissions(control, operation.RecordOmissions)
	default:
		err = object.NewError(object.NotImplemented, "link command has no operation")
	}
	if err != nil {
		return nil, err
	}
	t.setMessage(keys.ColumnInbox, t.key, nil, control)
	return &pb.LinkResult{Control: control}, nil
}

func makeInboxConflict(control *pb.LinkControl) error {
	return object.NewError(object.Conflict, "the inbox has the last page %d, the released page %d and the finished page %d",
		control.LastPage, control.ReleasedPage, control.FinishedPage)
}

func (t *transaction) appendPages(link *pb.Link, control *pb.LinkControl, request *pb.AppendPages) error {
	if err := checkRole(link, pb.LinkRole_LINK_ROLE_SECONDARY); err != nil {
		return err
	}
	if request.LastPage != control.LastPage || len(request.Pages) == 0 {
		return makeInboxConflict(control)
	}
	for _, page := range request.Pages {
		page.Number = t.allocateSequence()
		t.setMessage(keys.ColumnInbox, t.key, makePageSuffix(page.Number), page)
		control.LastPage = page.Number
	}
	control.Cursor = request.Cursor
	return nil
}

// resetInbox finishes a new page number, which is above any that a range has applied even if a recovery has lost its release.
func (t *transaction) resetInbox(control *pb.LinkControl, request *pb.ResetInbox) error {
	if request.LastPage != control.LastPage || control.ReleasedPage != control.FinishedPage {
		return makeInboxConflict(control)
	}
	control.LastPage, control.Cursor = t.allocateSequence(), request.Cursor
	control.ReleasedPage = control.LastPage
	if t.finishPages(control); request.KeptPassNumber != 0 {
		t.dropOtherSkips(request.KeptPassNumber)
	}
	return nil
}

func (t *transaction) recordOmissions(control *pb.LinkControl, request *pb.RecordOmissions) error {
	page := t.readPageAfter(t.key, request.GetPage()-1)
	if request.GetPage() <= control.ReleasedPage || page.GetNumber() != request.Page {
		return makeInboxConflict(control)
	}
	page.OmittedVersions = request.OmittedVersions
	t.setMessage(keys.ColumnInbox, t.key, makePageSuffix(page.Number), page)
	return nil
}

func releasePages(link *pb.Link, control *pb.LinkControl, request *pb.ReleasePages) error {
	if err := checkRole(link, pb.LinkRole_LINK_ROLE_SECONDARY); err != nil {
		return err
	}
	if request.FinishedPage != control.FinishedPage || control.ReleasedPage != control.FinishedPage ||
		request.Page <= control.FinishedPage || request.Page > control.LastPage {
		return makeInboxConflict(control)
	}
	control.ReleasedPage, control.ReleasedProgress = request.Page, request.Progress
	return nil
}

func (t *transaction) finishPages(control *pb.LinkControl) {
	t.deleteRecords(makeRecordKey(keys.ColumnInbox, t.key, makePageSuffix(control.FinishedPage+1)),
		makeRecordKey(keys.ColumnInbox, t.key, makePageSuffix(control.ReleasedPage+1)))
	control.FinishedPage, control.FinishedProgress = control.ReleasedPage, bytes.Clone(control.ReleasedProgress)
}

// skipVersion forgets the oldest entry of a full list. Only a scan meets that version again, and then blocks on it once more.
func skipVersion(control *pb.LinkControl, skipped *pb.VersionKey) {
	if !slices.ContainsFunc(control.SkippedVersions, skipped.EqualVT) {
		control.SkippedVersions = append(control.SkippedVersions[len(control.SkippedVersions)/MaxSkippedVersionCount:], skipped)
	}
}
