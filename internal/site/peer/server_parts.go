package peer

import (
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

// streamBufferSize is that of the writes of a large part.
const streamBufferSize = 256 << 10

// openPart is a part that holds no memory until its first read.
type openPart struct {
	io.ReadCloser
	size    int64
	content *pb.SourceContent
	number  uint32
}

func (p openPart) readBytes(destination []byte) error {
	defer p.Close()
	_, err := io.ReadFull(p, destination)
	return p.describeFailure(err)
}

func (p openPart) describeFailure(err error) error {
	if err == nil {
		return nil
	}
	return object.NewError(object.GetCode(err), "read part %d of %s: %s",
		p.number, site.DescribeVersion(p.content.Key, p.content.Version), object.EncodeError(err).Message)
}

// sendParts reads a batch of small parts in parallel, and streams a single large one.
func (s *Server) sendParts(ctx context.Context, bucketID uint64, contents []*pb.SourceContent, respond func(int64) io.Writer) error {
	parts, err := s.openParts(ctx, bucketID, contents)
	if err != nil {
		return err
	}
	var size int64
	for _, part := range parts {
		size += part.size
	}
	if len(parts) == 1 && size > streamBufferSize {
		return streamPart(parts[0], respond)
	}
	// The stored form of a part is slightly larger.
	if size > 2*site.MaxBatchSize {
		return object.NewError(object.InvalidArgument, "the batch has %d bytes, expected at most %d", size, site.MaxBatchSize)
	}
	if err := s.buffers.Acquire(ctx, size); err != nil {
		return err
	}
	defer s.buffers.Release(size)
	var group errgroup.Group
	group.SetLimit(maxParallelReads)
	data, offset := make([]byte, size), int64(0)
	for _, part := range parts {
		destination := data[offset:][:part.size]
		offset += part.size
		group.Go(func() error { return part.readBytes(destination) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = respond(size).Write(data)
	return err
}

// streamPart responds once it has the first bytes, so that the usual failure has a message.
func streamPart(part openPart, respond func(int64) io.Writer) error {
	defer part.Close()
	block := make([]byte, streamBufferSize)
	if _, err := io.ReadFull(part, block); err != nil {
		return part.describeFailure(err)
	}
	writer := respond(part.size)
	if _, err := writer.Write(block); err != nil {
		return err
	}
	_, err := io.CopyBuffer(writer, part, block)
	return part.describeFailure(err)
}

func (s *Server) openParts(ctx context.Context, bucketID uint64, contents []*pb.SourceContent) ([]openPart, error) {
	partCount := 0
	for _, content := range contents {
		if partCount += len(content.Parts); len(content.Parts) == 0 || partCount > site.MaxBatchPartCount {
			return nil, object.NewError(object.InvalidArgument, "a batch has up to %d parts, and at least one of each content", site.MaxBatchPartCount)
		}
	}
	var group errgroup.Group
	group.SetLimit(maxParallelReads)
	opened := make([][]openPart, len(contents))
	for index, content := range contents {
		group.Go(func() (err error) {
			opened[index], err = s.openContent(ctx, keys.MakeObjectKey(bucketID, content.Key), content)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(opened...), err
}

func (s *Server) openContent(ctx context.Context, key keys.RangeKey, content *pb.SourceContent) (opened []openPart, _ error) {
	first, last := content.Parts[0].Number, content.Parts[len(content.Parts)-1].Number
	request := &pb.GetParts{ContentId: content.ContentId, AfterNumber: first - 1, MaxParts: min(last-first+1, object.MaxPartCount)}
	records, err := s.readPartRecords(ctx, key, request)
	if err != nil {
		return nil, err
	}
	for _, requested := range content.Parts {
		part := openPart{content: content, number: requested.Number}
		index, found := slices.BinarySearchFunc(records, part.number, func(record *pb.Part, number uint32) int { return int(record.Number) - int(number) })
		// The receiver cannot verify ciphertext.
		if !found || !site.HasEqualContent(records[index], requested) {
			return nil, part.describeFailure(object.NewError(object.NoSuchVersion, "the part has been replaced or reclaimed"))
		}
		part.ReadCloser, part.size = s.objects.OpenStoredPart(ctx, key, content.ContentId, records[index])
		opened = append(opened, part)
	}
	return opened, nil
}
