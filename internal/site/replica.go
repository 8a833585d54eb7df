package site

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxParallelCommands bounds the commands that one page has in flight.
const maxParallelCommands = 64

// Ranges is the part of *metadataclient.Client that a Replica uses.
type Ranges interface {
	Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error)
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	LookupRanges(key keys.RangeKey, limit int) []keys.Span
	WaitUntilArchived(ctx context.Context, key keys.RangeKey) (keys.RangeKey, error)
}

// Replica sends commands and queries to the ranges of a secondary bucket.
type Replica struct {
	Ranges   Ranges
	BucketID uint64
	// GetTime may be nil for a Replica that only reads.
	GetTime func() *pb.CommandTime
	// DeleteDelayUs postpones the removals of the source.
	DeleteDelayUs int64
	// ClusterVersion is a lower bound. The leader's gate does not see inside a cursor, so the proposer must omit newer fields.
	ClusterVersion clusterversion.Version
}

func (r Replica) makeKey(objectKey []byte) keys.RangeKey {
	return keys.MakeObjectKey(r.BucketID, objectKey)
}

func (r Replica) getFeed() feedclient.Client { return feedclient.Client{Query: r.Ranges.Query} }

func (r Replica) proposeCommand(ctx context.Context, key keys.RangeKey, command *pb.LinkCommand) (*pb.Outcome, error) {
	return r.Ranges.Propose(ctx, key, &pb.Command{Time: r.GetTime(), Operation: &pb.Command_Link{Link: command}})
}

func (r Replica) runQuery(ctx context.Context, key keys.RangeKey, query *pb.LinkQuery) (*pb.LinkResult, error) {
	result, err := r.Ranges.Query(ctx, key, &pb.Query{Operation: &pb.Query_Link{Link: query}})
	return result.GetLink(), err
}

// controlRecord is a control record with its opaque fields decoded.
type controlRecord struct {
	*pb.LinkControl
	cursor *pb.PullCursor
	// progress is that of the finished page, and released that of the released page.
	progress, released *pb.PullProgress
}

func decodeControl(control *pb.LinkControl, err error) (controlRecord, error) {
	record := controlRecord{control, &pb.PullCursor{}, &pb.PullProgress{}, &pb.PullProgress{}}
	if err != nil {
		return record, err
	}
	if err := record.cursor.UnmarshalVT(control.Cursor); err != nil {
		return record, fmt.Errorf("decode the cursor of the inbox: %w", err)
	}
	if err := cmp.Or(record.progress.UnmarshalVT(control.FinishedProgress), record.released.UnmarshalVT(control.ReleasedProgress)); err != nil {
		return record, fmt.Errorf("decode the progress of the inbox: %w", err)
	}
	return record, nil
}

// getFinishedRound returns the round of the last finished cut, or 0 if that precedes the reset of the inbox, and so may be of another feed.
func getFinishedRound(cursor *pb.PullCursor, progress *pb.PullProgress) uint64 {
	if progress.GetEpoch() != cursor.GetEpoch() || progress.GetScanId() != cursor.GetScanId() {
		return 0
	}
	return progress.GetCut().GetRound()
}

// encodeMessage cannot fail, because it marshals into a buffer of the computed size.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}

func (r Replica) readControl(ctx context.Context) (controlRecord, error) {
	result, err := r.runQuery(ctx, r.makeKey(nil), &pb.LinkQuery{Operation: &pb.LinkQuery_GetControl{GetControl: true}})
	return decodeControl(result.GetControl(), err)
}

// ReadProgress returns what the bucket holds after its last finished release.
func (r Replica) ReadProgress(ctx context.Context) (*pb.PullProgress, error) {
	control, err := r.readControl(ctx)
	return control.progress, err
}

func (r Replica) changeControl(ctx context.Context, command *pb.LinkCommand) (controlRecord, error) {
	outcome, err := r.proposeCommand(ctx, r.makeKey(nil), command)
	return decodeControl(outcome.GetLink().GetControl(), err)
}

// SkipVersion makes the link omit a version. The ID null means the first such version that the inbox has for the key, and no later one.
func (r Replica) SkipVersion(ctx context.Context, version *pb.VersionKey) error {
	if version.Sequence == 0 && (len(version.ForeignId) == 0 || string(version.ForeignId) == object.NullVersionID) {
		sequence, err := r.findNullSequence(ctx, version.ObjectKey)
		if err != nil {
			return err
		}
		version = &pb.VersionKey{ObjectKey: version.ObjectKey, Sequence: sequence}
	}
	_, err := r.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_SkipVersion{SkipVersion: version}})
	return err
}

// mayNameNullVersion is also true for an old version whose ID has no tag.
func mayNameNullVersion(skipped *pb.VersionKey) bool {
	return skipped.Tag == 0 && len(skipped.ForeignId) == 0
}

// findNullSequence returns the first null version of objectKey that can block the link, or else one that is skipped already.
func (r Replica) findNullSequence(ctx context.Context, objectKey []byte) (uint64, error) {
	control, err := r.readControl(ctx)
	if err != nil {
		return 0, err
	}
	for p := (&page{number: control.FinishedPage}); p != nil; {
		for _, change := range p.listCheckedChanges() {
			if id := change.Version.GetId(); id.GetIsNull() && bytes.Equal(change.Key, objectKey) && change.Type != pb.ChangeType_CHANGE_TYPE_ABSENT {
				return id.Sequence, nil
			}
		}
		if p, err = r.readPageAfter(ctx, p.number, control); err != nil {
			return 0, err
		}
	}
	for _, skipped := range control.SkippedVersions {
		if bytes.Equal(skipped.ObjectKey, objectKey) && mayNameNullVersion(skipped) {
			return skipped.Sequence, nil
		}
	}
	return 0, object.NewError(object.NoSuchVersion, "no null version of key %q is waiting to be copied", objectKey)
}

// resetInbox drops the pages. control has no unfinished release. keptPassNumber is as in pb.ResetInbox.
func (r Replica) resetInbox(ctx context.Context, control controlRecord, cursor *pb.PullCursor, keptPassNumber uint64) (controlRecord, error) {
	cursor.Offsets = control.progress.Offsets
	request := &pb.ResetInbox{LastPage: control.LastPage, Cursor: encodeMessage(cursor), KeptPassNumber: keptPassNumber}
	return r.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_ResetInbox{ResetInbox: request}})
}

// CloseInbox finishes the released pages of a bucket that is being promoted, and drops the others.
func (r Replica) CloseInbox(ctx context.Context) (*pb.PullProgress, error) {
	control, _, err := r.finishRelease(ctx)
	if err == nil {
		control, err = r.resetInbox(ctx, control, &pb.PullCursor{}, 0)
	}
	return control.progress, err
}

// page is a page of the inbox, with its changes by key and then in their order.
type page struct {
	number  uint64
	header  *pb.PageHeader
	changes []*pb.Change
	// unchecked has the changes that stand in for those of skipped versions. They are applied, but not prepared.
	unchecked map[*pb.Change]bool
	// omittedVersions is nil unless a fetch has recorded some.
	omittedVersions *pb.OmittedVersions
}

// listCheckedChanges returns the changes that can block the link.
func (p *page) listCheckedChanges() []*pb.Change {
	return slices.DeleteFunc(slices.Clone(p.changes), func(change *pb.Change) bool { return p.unchecked[change] })
}

// reduceSkippedChange removes the content and the retention from change. If the version is here, its holds, its tags
// and its removal still arrive, and it becomes diverged if it differs.
func reduceSkippedChange(change *pb.Change) {
	if object.AddsVersion(change) {
		change.Type = pb.ChangeType_CHANGE_TYPE_ABSENT
	}
	if attributes := change.Version.Attributes; attributes != nil {
		attributes.Retention = nil
	}
}

// readPageAfter returns nil at the end of the inbox. It reduces the changes of the versions that control skips.
func (r Replica) readPageAfter(ctx context.Context, number uint64, control controlRecord) (*page, error) {
	result, err := r.runQuery(ctx, r.makeKey(nil), &pb.LinkQuery{Operation: &pb.LinkQuery_ReadPageAfter{ReadPageAfter: number}})
	if result.GetPage() == nil {
		return nil, err
	}
	read := &page{number: result.Page.Number, header: &pb.PageHeader{}, unchecked: map[*pb.Change]bool{}, omittedVersions: result.Page.OmittedVersions}
	if err := read.header.UnmarshalVT(result.Page.Header); err != nil {
		return nil, fmt.Errorf("decode the header of page %d: %w", read.number, err)
	}
	for _, encoded := range result.Page.Changes {
		change := &pb.Change{}
		if err := change.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("decode a change of page %d: %w", read.number, err)
		}
		if slices.ContainsFunc(control.SkippedVersions, func(skipped *pb.VersionKey) bool { return namesVersion(skipped, change) }) {
			reduceSkippedChange(change)
			read.unchecked[change] = true
		}
		read.changes = append(read.changes, change)
	}
	slices.SortStableFunc(read.changes, func(left, right *pb.Change) int { return bytes.Compare(left.Key, right.Key) })
	return read, nil
}

// namesVersion ignores sequence 0, which an earlier release has stored for the ID null, because it would hide the later null versions too.
func namesVersion(version *pb.VersionKey, change *pb.Change) bool {
	id := change.Version.GetId()
	if len(id.GetForeignId()) > 0 {
		// The alias of a displaced version is a local ID, and `site skip` stores no text for that.
		sequence, tag := object.ParseLocalID(string(id.ForeignId))
		isAlias := tag == id.Tag && version.Tag == tag && version.Sequence == sequence
		return bytes.Equal(version.ObjectKey, change.Key) && (isAlias || bytes.Equal(version.ForeignId, id.ForeignId))
	}
	return bytes.Equal(version.ObjectKey, change.Key) && id != nil && version.Tag == id.Tag && version.Sequence == id.Sequence
}

// sliceSender proposes the slice that begins with the change at index, to the range of key.
type sliceSender func(key keys.RangeKey, slice *pb.PageSlice, index int) (*pb.Outcome, error)

// visitSlices sends each change of p to its range. Cached boundaries only decide what is sent in parallel.
func (r Replica) visitSlices(p *page, send sliceSender) error {
	var group errgroup.Group
	group.SetLimit(maxParallelCommands)
	for start := 0; start < len(p.changes); {
		first, end := start, len(p.changes)
		if cached := r.Ranges.LookupRanges(r.makeKey(p.changes[first].Key), 1); len(cached) > 0 {
			end = max(r.findChange(p, cached[0].End), first+1)
		}
		group.Go(func() error { return r.sendSlices(p, first, end, send) })
		start = end
	}
	return group.Wait()
}

// findChange returns the index of the first change at or after key.
func (r Replica) findChange(p *page, key keys.RangeKey) int {
	index, _ := slices.BinarySearchFunc(p.changes, key, func(change *pb.Change, key keys.RangeKey) int {
		return bytes.Compare(r.makeKey(change.Key), key)
	})
	return index
}

// sendSlices continues at the end key that each range had when it applied its command.
func (r Replica) sendSlices(p *page, start, end int, send sliceSender) error {
	encoded, offset := make([][]byte, 0, end-start), start
	for _, change := range p.changes[start:end] {
		encoded = append(encoded, encodeMessage(change))
	}
	for start < end {
		span := keys.GetBucketSpan(r.BucketID)
		if start > 0 {
			span.Start = append(r.makeKey(p.changes[start-1].Key), 0)
		}
		if end < len(p.changes) {
			span.End = r.makeKey(p.changes[end].Key)
		}
		slice := &pb.PageSlice{Page: p.number, StartKey: span.Start, EndKey: span.End, Changes: encoded[start-offset:]}
		outcome, err := send(r.makeKey(p.changes[start].Key), slice, start)
		if err != nil {
			return err
		}
		next := r.findChange(p, outcome.RangeEndKey)
		if next <= start {
			return object.NewError(object.InternalError, "the range of key %q ends at %s", p.changes[start].Key, keys.RangeKey(outcome.RangeEndKey))
		}
		start = next
	}
	return nil
}

// finishRelease applies the released pages, if there are any.
func (r Replica) finishRelease(ctx context.Context) (_ controlRecord, hasDiverged bool, _ error) {
	control, err := r.readControl(ctx)
	if err != nil || control.ReleasedPage == control.FinishedPage {
		return control, false, err
	}
	return r.applyRelease(ctx, control)
}

func (r Replica) applyRelease(ctx context.Context, control controlRecord) (_ controlRecord, hasDiverged bool, _ error) {
	for number := control.FinishedPage; number < control.ReleasedPage; {
		p, err := r.readPageAfter(ctx, number, control)
		if err != nil {
			return control, false, err
		}
		if p == nil || p.number > control.ReleasedPage {
			break // Another puller has finished the release.
		}
		isDiverged := make([]bool, len(p.changes))
		if err := r.visitSlices(p, func(key keys.RangeKey, slice *pb.PageSlice, index int) (*pb.Outcome, error) {
			if slice.DeleteDelayUs = r.DeleteDelayUs; control.released.ChangeCount != control.progress.ChangeCount {
				slice.OmittedVersions = cmp.Or(p.omittedVersions, &pb.OmittedVersions{})
			}
			outcome, err := r.proposeCommand(ctx, key, &pb.LinkCommand{Operation: &pb.LinkCommand_ApplyPage{ApplyPage: slice}})
			isDiverged[index] = outcome.GetLink().GetHasDiverged()
			return outcome, err
		}); err != nil {
			return control, false, fmt.Errorf("apply page %d: %w", p.number, err)
		}
		number, hasDiverged = p.number, hasDiverged || slices.Contains(isDiverged, true)
	}
	finished, err := r.changeControl(ctx, &pb.LinkCommand{Operation: &pb.LinkCommand_FinishPages{FinishPages: control.ReleasedPage}})
	if err == nil && (finished.FinishedPage != control.ReleasedPage || finished.ReleasedPage != control.ReleasedPage) {
		err = object.NewError(object.Conflict, "another puller has released page %d", finished.ReleasedPage)
	}
	return finished, hasDiverged, err
}
