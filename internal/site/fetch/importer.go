package fetch

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

const (
	// maxParallelReads bounds the versions that a node reads from one source at a time.
	maxParallelReads = 64
	// maxSourceCount bounds the clients that a node keeps.
	maxSourceCount = 64
	// minProbedTaskCount is the size of a batch from which a probe saves requests.
	minProbedTaskCount = 4
)

// Importer executes the requests of imports on a storage node. It is safe for concurrent use.
type Importer struct {
	// MakeConfig is s3source.MakeConfig with the cluster key.
	MakeConfig func(*pb.ImportSource) (s3source.Config, error)
	StoreCopy  CopyStorer

	mutex   sync.Mutex
	sources map[sourceName]*importSource
}

type sourceName struct {
	encoded       string
	hasObjectLock bool
}

type importSource struct {
	*s3source.Source
	reads *semaphore.Weighted
}

// ServeImports makes server execute the requests of a Dispatcher.
func (i *Importer) ServeImports(server *rpc.Server) { runImport.Handle(server, i.RunRequest) }

// Close closes the idle connections to the sources.
func (i *Importer) Close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.closeSources()
}

func (i *Importer) closeSources() {
	for _, source := range i.sources {
		source.Close()
	}
	i.sources = map[sourceName]*importSource{}
}

func (i *Importer) getSource(request *pb.ImportRequest) (*importSource, error) {
	encoded, _ := request.Source.MarshalVT() // It marshals into a buffer of the computed size.
	name := sourceName{string(encoded), request.HasObjectLock}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if source := i.sources[name]; source != nil {
		return source, nil
	}
	config, err := i.MakeConfig(request.Source)
	if err != nil {
		return nil, err
	}
	source := &importSource{reads: semaphore.NewWeighted(maxParallelReads)}
	if source.Source, err = s3source.NewSource(config, request.HasObjectLock); err != nil {
		return nil, err
	}
	if i.sources == nil || len(i.sources) == maxSourceCount {
		i.closeSources()
	}
	i.sources[name] = source
	return source, nil
}

// RunRequest executes the tasks of request in parallel. It fails unless every failure concerns only its version.
func (i *Importer) RunRequest(ctx context.Context, request *pb.ImportRequest) (*pb.ImportResponse, error) {
	source, err := i.getSource(request)
	if err != nil {
		return nil, err
	}
	batch := &importBatch{Importer: i, request: request, source: source}
	if request.Step == pb.ImportStep_IMPORT_STEP_COPY_OBJECT && len(request.Tasks) >= minProbedTaskCount {
		batch.trustsHeaders = source.ProbeHeaders(ctx, s3source.MakeListedVersion(request.Tasks[0].Change))
	}
	response := &pb.ImportResponse{Results: make([]*pb.ImportResult, len(request.Tasks))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelWrites)
	for index, task := range request.Tasks {
		group.Go(func() (err error) {
			response.Results[index], err = batch.runTask(ctx, task)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return response, nil
}

// importBatch is the execution of one request.
type importBatch struct {
	*Importer
	request *pb.ImportRequest
	source  *importSource
	// trustsHeaders is the result of ProbeHeaders for the first task.
	trustsHeaders bool
}

// storeError is a failure of this cluster.
type storeError struct{ error }

func isBodyError(err error) bool {
	_, isOfBody := errors.AsType[s3source.BodyError](err)
	return isOfBody
}

// runTask repeats a step once after a body has ended early or has not matched its digests.
func (b *importBatch) runTask(ctx context.Context, task *pb.ImportTask) (*pb.ImportResult, error) {
	listed := s3source.MakeListedVersion(task.Change)
	result, err := b.runStep(ctx, task, listed, false)
	if isBodyError(err) || errors.Is(err, object.BadDigest) {
		result, err = b.runStep(ctx, task, listed, true)
	}
	if err == nil || ctx.Err() != nil {
		return result, err
	}
	if failure, isLocal := errors.AsType[storeError](err); isLocal {
		return nil, object.NewError(object.GetCode(failure.error), "copy %s: %s",
			site.DescribeVersion(task.Change.Key, task.Change.Version.Id), object.EncodeError(failure.error).Message)
	}
	if errors.Is(err, object.BadDigest) {
		return &pb.ImportResult{Skipped: site.MakeDamageSkip(task.Change, err)}, nil
	}
	skipped := &pb.SkippedVersion{Key: task.Change.Key, VersionId: listed.ID, Reason: s3source.GetReason(err), IsGone: errors.Is(err, s3source.ErrVersionGone)}
	if skipped.IsGone || errors.Is(err, s3source.ErrUnsupported) {
		return &pb.ImportResult{Skipped: skipped}, nil
	}
	// An outage, throttling and expired credentials fail the requests for the bucket too.
	if s3source.IsThrottled(err) || b.source.CheckBucket(ctx) != nil {
		return nil, object.NewError(object.ServiceUnavailable, "read from the source: %v", err)
	}
	return &pb.ImportResult{Skipped: skipped, IsUnreadable: true}, nil
}

func (b *importBatch) runStep(ctx context.Context, task *pb.ImportTask, listed importscan.Version, isRetry bool) (*pb.ImportResult, error) {
	if err := b.source.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	endRead := sync.OnceFunc(func() { b.source.reads.Release(1) })
	defer endRead()
	switch b.request.Step {
	case pb.ImportStep_IMPORT_STEP_COPY_OBJECT:
		return &pb.ImportResult{}, b.copyObject(ctx, task.Change, listed, isRetry, endRead)
	case pb.ImportStep_IMPORT_STEP_DESCRIBE_PARTS:
		return b.describeParts(ctx, task.Change.Version, listed)
	case pb.ImportStep_IMPORT_STEP_COPY_PART:
		return &pb.ImportResult{}, b.copyPart(ctx, task, listed, endRead)
	case pb.ImportStep_IMPORT_STEP_REREAD:
		attributes, err := b.source.RereadVersion(ctx, listed)
		return &pb.ImportResult{Version: s3source.Description{Attributes: attributes}.CompleteVersion(task.Change.Version)}, err
	default:
		return nil, storeError{object.NewError(object.NotImplemented, "step %s is unknown", b.request.Step)}
	}
}

func (b *importBatch) describeParts(ctx context.Context, version *pb.Version, listed importscan.Version) (*pb.ImportResult, error) {
	description, err := b.source.DescribeVersion(ctx, listed)
	if err != nil {
		return nil, err
	}
	parts, err := b.source.ListParts(ctx, listed, int(version.PartCount))
	result := &pb.ImportResult{Version: description.CompleteVersion(version), HasOpaqueEtag: description.HasOpaqueETag}
	for _, part := range parts {
		result.PartSizes = append(result.PartSizes, part.Size)
	}
	return result, err
}

// copyObject verifies the bytes by the ETag and the checksum. If the ETag is no MD5, the checksum suffices, and without one a second read.
func (b *importBatch) copyObject(ctx context.Context, change *pb.Change, listed importscan.Version, isRetry bool, endRead func()) error {
	description, body, err := b.source.OpenVersion(ctx, listed, b.trustsHeaders)
	if err != nil {
		return err
	}
	id, version := change.Version.Id, description.CompleteVersion(change.Version)
	part := &pb.Part{Number: 1, Size: listed.Size, Md5: version.Etag.Digest, Checksum: version.Checksum}
	if version.Checksum != nil && (description.HasOpaqueETag || isRetry) {
		part.Md5 = nil
	} else if description.HasOpaqueETag {
		if part.Md5, body, err = b.readAgain(ctx, body, listed, s3source.Part{Size: listed.Size}); err != nil {
			return err
		}
	}
	version.Id = nil
	encoded, _ := version.MarshalVT()
	target := &pb.CopyTarget{Page: b.request.Page, Sequence: id.Sequence, Tag: id.Tag, ImportedVersion: encoded}
	return b.storeBody(ctx, &gateway.CopiedPart{ObjectName: gateway.ObjectName{Key: listed.Key}, Target: target, Part: part}, body, endRead)
}

func (b *importBatch) copyPart(ctx context.Context, task *pb.ImportTask, listed importscan.Version, endRead func()) error {
	extent := s3source.Part{Offset: task.Part.GetOffset(), Size: task.Part.GetSize()}
	part := &pb.Part{Number: task.Part.GetNumber(), Size: extent.Size, Checksum: &pb.Checksum{Algorithm: task.Part.GetChecksumAlgorithm()}}
	body, err := b.source.ReadPart(ctx, listed, extent)
	if err == nil && task.Part.GetIsReadTwice() {
		part.Md5, body, err = b.readAgain(ctx, body, listed, extent)
	}
	if err != nil {
		return err
	}
	return b.storeBody(ctx, &gateway.CopiedPart{ObjectName: gateway.ObjectName{Key: listed.Key}, UploadID: task.Part.GetUploadId(), Part: part}, body, endRead)
}

// readAgain returns the MD5 of first, which it closes, and another body with the same bytes.
func (b *importBatch) readAgain(ctx context.Context, first io.ReadCloser, listed importscan.Version, extent s3source.Part) ([]byte, io.ReadCloser, error) {
	defer first.Close()
	hasher := md5.New()
	if _, err := io.Copy(hasher, first); err != nil {
		return nil, nil, err
	}
	second, err := b.source.ReadPart(ctx, listed, extent)
	return hasher.Sum(nil), second, err
}

// storeBody closes body. It reads a small one first, so that the source serves the next version while this one is written.
func (b *importBatch) storeBody(ctx context.Context, copied *gateway.CopiedPart, body io.ReadCloser, endRead func()) error {
	defer body.Close()
	copied.Bucket, copied.Reader = b.request.Bucket, body
	if len(b.request.Tasks) > 1 {
		data := buffer.GetBuffer(int(copied.Part.Size))
		defer data.Release()
		if _, err := io.ReadFull(body, data.Bytes); err != nil {
			return err
		}
		endRead()
		copied.Reader = bytes.NewReader(data.Bytes)
	}
	err := b.StoreCopy.storePart(ctx, MakeImportName(copied.Bucket), copied)
	if err == nil || isBodyError(err) || errors.Is(err, object.BadDigest) {
		return err
	}
	return storeError{err}
}
