package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxParallelMultipartCount bounds the multipart versions of one page that are being copied.
	maxParallelMultipartCount = 16
	// maxUnreadableCount is the number of unreadable versions in one page that are skipped. More have a common cause, such as
	// a missing permission, and block the import.
	maxUnreadableCount = 16
)

// ImportStarter waits for a storage node, and makes it execute request as a task of group. It sets the first three fields of
// request. If that task succeeds, it has called handle with a result for each task of request.
type ImportStarter func(ctx context.Context, group *errgroup.Group, request *pb.ImportRequest, handle func(*pb.ImportResponse)) error

// GetTransferSize returns the bytes that task stores in step.
func GetTransferSize(step pb.ImportStep, task *pb.ImportTask) int64 {
	if step == pb.ImportStep_IMPORT_STEP_COPY_OBJECT {
		return task.Change.GetVersion().GetSize()
	}
	return task.Part.GetSize()
}

// importRunner has the storage nodes execute the tasks of one page, and collects the versions that they skip.
type importRunner struct {
	Replica
	start ImportStarter
	page  uint64

	mutex      sync.Mutex
	skipped    []*pb.SkippedVersion
	unreadable []*pb.SkippedVersion
}

// addSkip ignores a result without a skipped version.
func (r *importRunner) addSkip(result *pb.ImportResult) {
	if result.GetSkipped() == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.skipped = append(r.skipped, result.Skipped); result.IsUnreadable {
		r.unreadable = append(r.unreadable, result.Skipped)
	}
}

// getSkips follows the last task. err is the failure of any.
func (r *importRunner) getSkips(err error) ([]*pb.SkippedVersion, error) {
	if err == nil && len(r.unreadable) > maxUnreadableCount {
		first := r.unreadable[0]
		err = fmt.Errorf("%d versions of one page are unreadable at the source, among them version %s of key %q: %s",
			len(r.unreadable), first.VersionId, first.Key, first.Reason)
	}
	if err != nil {
		return nil, err
	}
	return r.skipped, nil
}

// runTasks sends small tasks in batches, and each large one in a request of its own. It calls handle, concurrently, with the
// index and the result of each, and starts no further request once that has returned false.
func (r *importRunner) runTasks(ctx context.Context, step pb.ImportStep, tasks []*pb.ImportTask, handle func(int, *pb.ImportResult) bool) error {
	var isStopped atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for end := 0; end < len(tasks) && !isStopped.Load(); {
			first, size := end, GetTransferSize(step, tasks[end])
			for end++; end < len(tasks) && end-first < MaxBatchPartCount; end++ {
				if size += GetTransferSize(step, tasks[end]); size > MaxBatchSize {
					break
				}
			}
			if err := r.start(ctx, group, &pb.ImportRequest{Step: step, Page: r.page, Tasks: tasks[first:end]}, func(response *pb.ImportResponse) {
				for index, result := range response.Results {
					if !handle(first+index, result) {
						isStopped.Store(true)
					}
				}
			}); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// fetchImportedPage seals the copies of a page of an import, and returns the versions for which it cannot.
func (r Replica) fetchImportedPage(ctx context.Context, start ImportStarter, p *page) ([]*pb.SkippedVersion, error) {
	needed, err := r.preparePage(ctx, p)
	if err != nil {
		return nil, err
	}
	runner := &importRunner{Replica: r, start: start, page: p.number}
	var objects []*pb.ImportTask
	var multiparts []*neededCopy
	for _, copied := range needed {
		if copied.change.Version.PartCount == 0 {
			objects = append(objects, &pb.ImportTask{Change: copied.change})
		} else {
			multiparts = append(multiparts, copied)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + maxParallelMultipartCount)
	group.Go(func() error {
		return runner.runTasks(ctx, pb.ImportStep_IMPORT_STEP_COPY_OBJECT, objects, func(_ int, result *pb.ImportResult) bool {
			runner.addSkip(result)
			return true
		})
	})
	for _, copied := range multiparts {
		group.Go(func() error {
			failure, err := runner.copyMultipart(ctx, copied)
			runner.addSkip(failure)
			return err
		})
	}
	return runner.getSkips(group.Wait())
}

// copyMultipart returns the result that skips the version, or nil once its copy is sealed. The first attempt keeps the parts
// of an earlier one. If the parts do not verify, the second attempt replaces them all.
func (r *importRunner) copyMultipart(ctx context.Context, copied *neededCopy) (failure *pb.ImportResult, err error) {
	var described *pb.ImportResult
	err = r.runTasks(ctx, pb.ImportStep_IMPORT_STEP_DESCRIBE_PARTS, []*pb.ImportTask{{Change: copied.change}}, func(_ int, result *pb.ImportResult) bool {
		described = result
		return true
	})
	if err != nil || described.Skipped != nil {
		return described, err
	}
	id := copied.change.Version.Id
	seal := &pb.SealCopy{
		Target:            &pb.CopyTarget{Page: r.page, Sequence: id.Sequence, Tag: id.Tag, ImportedVersion: encodeMessage(described.Version)},
		ArePartsReadTwice: described.HasOpaqueEtag && described.Version.Checksum == nil,
	}
	for _, keepsParts := range [...]bool{copied.state.IsResumed, false} {
		if failure, err = r.copyParts(ctx, copied, described, keepsParts, seal.ArePartsReadTwice); failure != nil || err != nil {
			return failure, err
		}
		_, err = r.proposeCommand(ctx, r.makeKey(copied.change.Key), &pb.LinkCommand{Operation: &pb.LinkCommand_SealCopy{SealCopy: seal}})
		if err == nil {
			return nil, nil
		} else if !errors.Is(err, object.BadDigest) {
			return nil, fmt.Errorf("%s: %w", DescribeVersion(copied.change.Key, id), err)
		}
	}
	return &pb.ImportResult{Skipped: MakeDamageSkip(copied.change, err)}, nil
}

// MakeDamageSkip reports a version whose bytes have twice failed their verification with err.
func MakeDamageSkip(change *pb.Change, err error) *pb.SkippedVersion {
	return &pb.SkippedVersion{
		Key: change.Key, VersionId: object.FormatVersionID(change.Version.Id),
		Reason: "the bytes that the source returns do not match its ETag or its checksum: " + object.EncodeError(err).Message,
	}
}

// copyParts returns the first result that skips the version, or nil.
func (r *importRunner) copyParts(
	ctx context.Context, copied *neededCopy, described *pb.ImportResult, keepsParts, readsTwice bool,
) (*pb.ImportResult, error) {
	var stored map[uint32]*pb.Part
	if keepsParts {
		var err error
		if stored, err = r.readStoredParts(ctx, copied, 1, uint32(len(described.PartSizes))); err != nil {
			return nil, err
		}
	}
	var tasks []*pb.ImportTask
	algorithm, offset := described.Version.Checksum.GetAlgorithm(), int64(0)
	for index, size := range described.PartSizes {
		part := &pb.ImportPart{
			UploadId: copied.state.UploadId, Number: uint32(index + 1), Offset: offset, Size: size, ChecksumAlgorithm: algorithm, IsReadTwice: readsTwice,
		}
		if record := stored[part.Number]; record == nil || record.Size != size || record.Checksum.GetAlgorithm() != algorithm {
			tasks = append(tasks, &pb.ImportTask{Change: copied.change, Part: part})
		}
		offset += size
	}
	var failure atomic.Pointer[pb.ImportResult]
	err := r.runTasks(ctx, pb.ImportStep_IMPORT_STEP_COPY_PART, tasks, func(_ int, result *pb.ImportResult) bool {
		if result.Skipped != nil {
			failure.CompareAndSwap(nil, result)
		}
		return result.Skipped == nil
	})
	return failure.Load(), cmp.Or(err, ctx.Err())
}
