package site

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

// maxMergeSize bounds the changes of one command of a reread.
const maxMergeSize = 256 << 10

// RereadPage reads the locks and tags of the imported versions in the scan page at position from the source, and merges them.
// It returns the next position, or nil at the end, once the merges are archived. It can be repeated. It omits the lock only of the
// versions that an operator has given up, and of those that the source denies having and that listed lacks.
func (i *Importer) RereadPage(ctx context.Context, position *pb.ScanPosition, listed []importscan.Version) (
	next *pb.ScanPosition, versionCount int, skipped []*pb.SkippedVersion, _ error,
) {
	r := i.Replica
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
		if versionCount++; version.IsDeleteMarker {
			continue
		}
		if i.isAbandoned(change) {
			skipped = append(skipped, makeSkip(s3source.MakeListedVersion(change), "an operator has given up the reread of its lock and tags"))
			continue
		}
		identity := &pb.Version{Id: version.Id, Size: version.Size, Etag: version.Etag, LastModifiedUs: version.LastModifiedUs}
		local, tasks = append(local, version), append(tasks, &pb.ImportTask{Change: &pb.Change{Key: change.Key, Version: identity}})
	}
	runner, changes := &importRunner{Replica: r, start: i.StartImport}, make([]*pb.Change, len(tasks))
	results := make([]*pb.ImportResult, len(tasks))
	err = runner.runTasks(ctx, pb.ImportStep_IMPORT_STEP_REREAD, tasks, func(index int, result *pb.ImportResult) bool {
		if results[index] = result; result.Skipped == nil && !hasEqualLockAndTags(local[index].Attributes, result.Version.GetAttributes()) {
			changes[index] = &pb.Change{Key: tasks[index].Change.Key, Type: pb.ChangeType_CHANGE_TYPE_TAGS_SET, Version: result.Version}
		}
		return true
	})
	if err == nil {
		err = r.mergeRereads(ctx, slices.DeleteFunc(changes, func(change *pb.Change) bool { return change == nil }))
	}
	if err != nil {
		return nil, 0, nil, err
	}
	for index, result := range results {
		switch change, failure := tasks[index].Change, result.Skipped; {
		case failure == nil:
			// A listing does not show a rewrite with the same bytes and date.
			if local[index].Id.IsNull &&
				!slices.EqualFunc(local[index].Attributes.GetHeaders(), result.Version.GetAttributes().GetHeaders(), (*pb.Attribute).EqualVT) {
				skipped = append(skipped, makeSkip(s3source.MakeListedVersion(change), "the source has rewritten it with the same bytes and date, but other headers"))
			}
		case !failure.IsGone || slices.Contains(listed, s3source.MakeListedVersion(change)):
			return nil, 0, nil, fmt.Errorf("read the lock and the tags of %s: %s", DescribeVersion(change.Key, change.Version.Id), failure.Reason)
		default:
			skipped = append(skipped, failure)
		}
	}
	return scanned.NextPosition, versionCount, skipped, nil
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

// readRemovedVersions returns the imported versions of key that clients have removed or replaced during the reread.
func (r Replica) readRemovedVersions(ctx context.Context, key string) (map[importscan.Version]bool, error) {
	removed := map[importscan.Version]bool{}
	for request := (&pb.ListLinkRecords{}); ; {
		query := &pb.LinkQuery{Operation: &pb.LinkQuery_ListRemovedImports{ListRemovedImports: request}}
		result, err := r.runQuery(ctx, r.makeKey([]byte(key)), query)
		if err != nil {
			return nil, err
		}
		for _, encoded := range result.GetRemovedImports() {
			version := &pb.Version{}
			if err := version.UnmarshalVT(encoded); err != nil {
				return nil, fmt.Errorf("decode a removed version of key %q: %w", key, err)
			}
			removed[s3source.MakeListedVersion(&pb.Change{Key: []byte(key), Version: version})] = true
		}
		if request.StartSuffix = result.GetNextSuffix(); len(request.StartSuffix) == 0 {
			return removed, nil
		}
	}
}
