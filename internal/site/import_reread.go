package site

import (
	"bytes"
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxMergeSize bounds the changes of one command of a reread.
const maxMergeSize = 256 << 10

// RereadPage reads the locks and tags of the imported versions in the scan page at position from the source, and merges them.
// It returns the next position, or nil at the end, once the merges are archived. It can be repeated.
func (r Replica) RereadPage(ctx context.Context, start ImportStarter, position *pb.ScanPosition) (
	next *pb.ScanPosition, versionCount int, _ []*pb.SkippedVersion, _ error,
) {
	scanned, err := r.getFeed().ScanVersions(ctx, r.BucketID, position, MaxPageChangeCount)
	if err != nil {
		return nil, 0, nil, err
	}
	var local []*pb.Version
	var tasks []*pb.ImportTask
	for _, change := range scanned.Changes {
		version := change.Version
		if epoch, _ := object.SplitVersionSequence(version.GetId().GetSequence()); version == nil || epoch > 0 {
			continue
		}
		if versionCount++; !version.IsDeleteMarker {
			listed := &pb.Version{Id: version.Id, Size: version.Size, Etag: version.Etag, LastModifiedUs: version.LastModifiedUs}
			local, tasks = append(local, version), append(tasks, &pb.ImportTask{Change: &pb.Change{Key: change.Key, Version: listed}})
		}
	}
	runner, changes := &importRunner{Replica: r, start: start}, make([]*pb.Change, len(tasks))
	skipped, err := runner.getSkips(runner.runTasks(ctx, pb.ImportStep_IMPORT_STEP_REREAD, tasks, func(index int, result *pb.ImportResult) bool {
		if runner.addSkip(result); result.Skipped == nil && !hasEqualLockAndTags(local[index].Attributes, result.Version.GetAttributes()) {
			changes[index] = &pb.Change{Key: tasks[index].Change.Key, Type: pb.ChangeType_CHANGE_TYPE_TAGS_SET, Version: result.Version}
		}
		return true
	}))
	if err == nil {
		err = r.mergeRereads(ctx, slices.DeleteFunc(changes, func(change *pb.Change) bool { return change == nil }))
	}
	return scanned.NextPosition, versionCount, skipped, err
}

func hasEqualLockAndTags(local, source *pb.ObjectAttributes) bool {
	return local.GetRetention().EqualVT(source.GetRetention()) && local.GetLegalHold() == source.GetLegalHold() &&
		slices.EqualFunc(local.GetTags(), source.GetTags(), (*pb.Attribute).EqualVT)
}

// mergeRereads sends changes, which are in key order, to their ranges.
func (r Replica) mergeRereads(ctx context.Context, changes []*pb.Change) error {
	for len(changes) > 0 {
		request, key := &pb.MergeRereads{}, r.makeKey(changes[0].Key)
		for size := 0; len(request.Changes) < len(changes) && size < maxMergeSize; {
			encoded := encodeMessage(changes[len(request.Changes)])
			request.Changes, size = append(request.Changes, encoded), size+len(encoded)
		}
		outcome, err := r.proposeCommand(ctx, key, &pb.LinkCommand{Operation: &pb.LinkCommand_MergeRereads{MergeRereads: request}})
		if err != nil {
			return err
		}
		// Otherwise a recovery could lose a lock that the reread has passed. The range may have split since.
		for end := outcome.RangeEndKey; bytes.Compare(key, end) < 0; {
			if key, err = r.Ranges.WaitUntilArchived(ctx, key); err != nil {
				return err
			}
		}
		changes = changes[min(len(request.Changes), r.findChange(&page{changes: changes}, outcome.RangeEndKey)):]
	}
	return nil
}
