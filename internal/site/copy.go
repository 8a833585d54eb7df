package site

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// neededCopy is a content that is not here yet. change is nil for an open upload.
type neededCopy struct {
	change *pb.Change
	state  *pb.CopyState
	// content has the parts that the source has listed.
	content *pb.SourceContent
}

func (c *neededCopy) getKey() []byte {
	if c.change != nil {
		return c.change.Key
	}
	return c.content.Key
}

// DescribeVersion names a version in a message.
func DescribeVersion(key []byte, id *pb.VersionID) string {
	return fmt.Sprintf("version %s of key %q", object.FormatVersionID(id), key)
}

// fetchPage seals the copies of a page, except those of the versions that the source has reclaimed.
func (s *session) fetchPage(ctx context.Context, p *page) ([]omission, error) {
	missing, err := s.fetchCopies(ctx, p, false)
	if err != nil && ctx.Err() == nil && !errors.Is(err, object.Conflict) {
		// The source may be reclaiming the bytes of a removed version, or another page with the version may have sealed its copy.
		missing, err = s.fetchCopies(ctx, p, true)
	}
	if err != nil || len(missing) == 0 {
		return listOmissions(p.changes, nil, 0), err
	}
	s.Monitor.NeedsSweep.NotifyWaiter()
	_, cut, err := s.Source.WaitForCut(ctx)
	return listOmissions(p.changes, missing, cut.GetRound()), err
}

func (s *session) fetchCopies(ctx context.Context, p *page, checksVersions bool) (missing map[versionName]bool, _ error) {
	missing = map[versionName]bool{}
	needed, err := s.Replica.preparePage(ctx, p)
	for len(needed) > 0 && err == nil {
		request, partCount := &pb.SourceContents{ChecksVersions: checksVersions}, uint32(0)
		for _, copied := range needed {
			version := copied.change.Version
			if partCount += max(1, version.PartCount); partCount > MaxListedPartCount {
				break
			}
			request.Contents = append(request.Contents, &pb.SourceContent{
				Key: copied.change.Key, Version: version.Id, ContentId: version.ContentId, PartCount: version.PartCount,
			})
		}
		var listed []*neededCopy
		if listed, err = s.listParts(ctx, request, needed[:len(request.Contents)]); err == nil {
			for _, copied := range needed[:len(request.Contents)] {
				if len(copied.content.Parts) == 0 {
					missing[getVersionName(copied.change)] = true
				}
			}
			needed = needed[len(request.Contents):]
			err = s.storeCopies(ctx, p.number, listed)
		}
	}
	return missing, err
}

func (r Replica) preparePage(ctx context.Context, p *page) (needed []*neededCopy, _ error) {
	p = &page{number: p.number, changes: p.listCheckedChanges()}
	states := make([]*pb.CopyState, len(p.changes))
	err := r.visitSlices(p, func(key keys.RangeKey, slice *pb.PageSlice, index int) (*pb.Outcome, error) {
		slice.Nonce = object.NewRandomID()
		outcome, err := r.proposeCommand(ctx, key, &pb.LinkCommand{Operation: &pb.LinkCommand_PreparePage{PreparePage: slice}})
		// A rejection follows the states of the earlier changes.
		if index += copy(states[index:], outcome.GetLink().GetCopyStates()); err != nil && outcome.GetLink() != nil {
			err = fmt.Errorf("%s: %w", DescribeVersion(p.changes[index].Key, p.changes[index].Version.GetId()), err)
		}
		return outcome, err
	})
	isNeeded := map[versionName]bool{}
	for index, change := range p.changes {
		if name := getVersionName(change); states[index].GetNeedsContent() && !isNeeded[name] {
			needed, isNeeded[name] = append(needed, &neededCopy{change: change, state: states[index]}), true
		}
	}
	return needed, err
}

// listParts returns those of needed that the source still has.
func (s *session) listParts(ctx context.Context, request *pb.SourceContents, needed []*neededCopy) (listed []*neededCopy, _ error) {
	contents, err := s.Source.ListParts(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(contents) != len(needed) {
		return nil, object.NewError(object.InvalidRequest, "the source has listed %d contents, expected %d", len(contents), len(needed))
	}
	for index, copied := range needed {
		copied.content = request.Contents[index]
		if copied.content.Parts = contents[index].Parts; len(copied.content.Parts) == 0 {
			continue
		}
		if !matchesVersion(copied.content.Parts, copied.change) {
			return nil, object.NewError(object.InvalidRequest, "the parts of %s do not match its size and ETag",
				DescribeVersion(copied.change.Key, copied.change.Version.Id))
		}
		listed = append(listed, copied)
	}
	return listed, nil
}

func computeETagDigest(parts []*pb.Part) []byte {
	hasher := md5.New()
	for _, part := range parts {
		hasher.Write(part.Md5)
	}
	return hasher.Sum(nil)
}

func matchesVersion(parts []*pb.Part, change *pb.Change) bool {
	version := change.Version
	remainingSize, hasCustomerKey := version.Size, len(version.Attributes.GetCustomerKeyVerifier()) > 0
	for index, part := range parts {
		if remainingSize -= part.Size; part.Size < 0 || part.Size > object.MaxPartSize || len(part.Md5) != md5.Size ||
			index > 0 && part.Number <= parts[index-1].Number || hasCustomerKey != (part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY) {
			return false
		}
	}
	digest := parts[0].Md5
	if version.PartCount > 0 {
		digest = computeETagDigest(parts)
	}
	return remainingSize == 0 && len(parts) == int(max(1, version.PartCount)) && (change.HasUniqueEtag || bytes.Equal(digest, version.Etag.Digest))
}

// storeCopies has the storage nodes fetch the parts that are not here yet, and seals the copies.
func (s *session) storeCopies(ctx context.Context, pageNumber uint64, copies []*neededCopy) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.Replica.startFetches(groupContext, group, s.StartFetch, pageNumber, copies) })
	if err := group.Wait(); err != nil {
		return err
	}
	group, groupContext = errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommands)
	for _, copied := range copies {
		if version := copied.change.Version; version.PartCount > 0 {
			request := &pb.SealCopy{
				Target:     &pb.CopyTarget{Page: pageNumber, Sequence: version.Id.Sequence, Tag: version.Id.Tag},
				EtagDigest: computeETagDigest(copied.content.Parts), Size: version.Size,
			}
			for _, part := range copied.content.Parts {
				request.PartNumbers = append(request.PartNumbers, part.Number)
			}
			group.Go(func() error {
				command := &pb.LinkCommand{Operation: &pb.LinkCommand_SealCopy{SealCopy: request}}
				_, err := s.Replica.proposeCommand(groupContext, s.Replica.makeKey(copied.change.Key), command)
				return err
			})
		}
	}
	return group.Wait()
}

// startFetches puts small parts of any versions into batches, and each large one into a request of its own.
func (r Replica) startFetches(ctx context.Context, group *errgroup.Group, startFetch FetchStarter, pageNumber uint64, copies []*neededCopy) error {
	request, partCount, size := &pb.FetchRequest{Page: pageNumber}, 0, int64(0)
	for _, copied := range copies {
		parts, err := r.findAbsentParts(ctx, copied)
		if err != nil {
			return err
		}
		var content *pb.SourceContent
		for _, part := range parts {
			if partCount == MaxBatchPartCount || partCount > 0 && size+part.Size > MaxBatchSize {
				if err := startFetch(ctx, group, request); err != nil {
					return err
				}
				request, partCount, size, content = &pb.FetchRequest{Page: pageNumber}, 0, 0, nil
			}
			if source := copied.content; content == nil {
				content = &pb.SourceContent{Key: source.Key, Version: source.Version, ContentId: source.ContentId, PartCount: source.PartCount}
				request.Contents, request.UploadIds = append(request.Contents, content), append(request.UploadIds, copied.state.UploadId)
			}
			content.Parts, partCount, size = append(content.Parts, part), partCount+1, size+part.Size
		}
	}
	if partCount == 0 {
		return nil
	}
	return startFetch(ctx, group, request)
}

// findAbsentParts returns the listed parts that no earlier attempt has stored.
func (r Replica) findAbsentParts(ctx context.Context, copied *neededCopy) ([]*pb.Part, error) {
	listed := copied.content.Parts
	if !copied.state.IsResumed {
		return listed, nil
	}
	stored, err := r.readStoredParts(ctx, copied, listed[0].Number, listed[len(listed)-1].Number)
	return slices.DeleteFunc(slices.Clone(listed), func(part *pb.Part) bool { return HasEqualContent(stored[part.Number], part) }), err
}

// readStoredParts returns the part records of an open copy with the numbers from first to last.
func (r Replica) readStoredParts(ctx context.Context, copied *neededCopy, first, last uint32) (map[uint32]*pb.Part, error) {
	request := &pb.GetParts{ContentId: copied.state.UploadId, AfterNumber: first - 1, MaxParts: min(last-first+1, object.MaxPartCount)}
	result, err := r.Ranges.Query(ctx, r.makeKey(copied.getKey()), &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}})
	stored := map[uint32]*pb.Part{}
	for _, part := range result.GetParts() {
		stored[part.Number] = part
	}
	return stored, err
}

// HasEqualContent reports whether a part record, which may be nil, has the content of a listed part.
func HasEqualContent(record, listed *pb.Part) bool {
	return record != nil && record.Size == listed.Size && bytes.Equal(record.Md5, listed.Md5) && record.Checksum.EqualVT(listed.Checksum) &&
		(len(listed.CipherWriteId) == 0 || bytes.Equal(object.GetCipherWriteID(record), listed.CipherWriteId))
}
