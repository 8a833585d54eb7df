package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var errMayBeQuarantined = errors.New("may be the last copy of a quarantined chunk")

// checkQuarantine returns nil if records that read errors hide from a member cannot be the needed shards of a quarantined chunk.
// Nothing lists those chunks, so neither a scan nor a member that one has made complete proves that.
//
// Call it after the proof for the referenced chunks: a quarantine that begins later covers only chunks that the proof covers too.
func (w *Worker) checkQuarantine(ctx context.Context, members *memberStatusSet) error {
	record := members.record
	if object.IsArchiveVolume(record.Id) || w.hasCompleteCursors(ctx, members.openCursors(), int(record.Code.GetDataCount())) {
		return nil
	}
	span := keys.SpaceObject.GetSpan()
	for key := span.Start; span.Contains(key); {
		page, err := w.readRangeState(ctx, key)
		if err != nil {
			return fmt.Errorf("the range of key %s does not report its quarantine: %w", key, err)
		}
		if record.Id <= page.LastQuarantinedVolumeId {
			return fmt.Errorf("the range of key %s has a quarantine, which `rangestore range end-quarantine` ends", key)
		}
		key = page.RangeEndKey
	}
	return nil
}

func (w *Worker) readRangeState(ctx context.Context, key keys.RangeKey) (*pb.ReferencePage, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	position := keys.AppendRecordKey(nil, keys.ColumnPart, key)
	query := &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: &pb.ScanReferences{Start: position, End: position}}}
	result, err := w.options.Metadata.Query(ctx, key, query)
	return result.GetReferencePage(), err
}

func describeUnreadRecords(address string, member *pb.MemberID) string {
	return fmt.Sprintf("the member of volume %d on disk %016x of %s has unreadable records, which may be the last copy of a chunk; "+
		"if the read errors are permanent, replace that disk", member.VolumeId, member.DiskId, address)
}

// checkUnreadRecords returns nil if the unread records of a local member may be discarded. areReferencesCovered means that no
// referenced chunk needs them.
func (w *Worker) checkUnreadRecords(ctx context.Context, members *memberStatusSet, member *pb.MemberID, areReferencesCovered bool) error {
	if !areReferencesCovered {
		return errors.New(describeUnreadRecords(w.address, member))
	}
	if err := w.checkQuarantine(ctx, members); err != nil {
		return fmt.Errorf("the member of volume %d on disk %016x of %s has unreadable records, which %w: %w",
			member.VolumeId, member.DiskId, w.address, errMayBeQuarantined, err)
	}
	return nil
}
