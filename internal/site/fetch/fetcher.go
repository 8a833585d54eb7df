// Package fetch moves the bytes of a link. A Dispatcher spreads requests over the storage nodes, where a Fetcher reads
// the parts from the source, and stores them as copies. An Importer does that for an S3 service.
package fetch

import (
	"bytes"
	"context"
	"crypto/md5"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/site"
)

// maxParallelWrites bounds the writes of one batch.
const maxParallelWrites = 128

// Fetcher executes requests on a storage node.
type Fetcher struct {
	OpenSource func(*pb.FetchRequest) (site.ContentSource, error)
	StoreCopy  CopyStorer
}

// ServeFetches makes server execute the requests of a Dispatcher.
func (f Fetcher) ServeFetches(server *rpc.Server) {
	fetchParts.Handle(server, func(ctx context.Context, request *pb.FetchRequest) (*pb.Empty, error) {
		return &pb.Empty{}, f.FetchParts(ctx, request)
	})
}

// FetchParts returns once every part of request is verified, durable and committed.
func (f Fetcher) FetchParts(ctx context.Context, request *pb.FetchRequest) error {
	if err := checkParts(request.Contents); err != nil {
		return err
	}
	source, err := f.OpenSource(request)
	if err != nil {
		return err
	}
	body, err := source.ReadParts(ctx, request.Contents)
	if err != nil {
		return err
	}
	defer body.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelWrites)
	for index, content := range request.Contents {
		for _, part := range content.Parts {
			size := gateway.GetTransferSize(part)
			copied := &gateway.CopiedPart{
				ObjectName: gateway.ObjectName{Bucket: request.Link.GetBucket(), Key: string(content.Key)},
				Target:     &pb.CopyTarget{Page: request.Page, Sequence: content.Version.GetSequence(), Tag: content.Version.GetTag()},
				UploadID:   request.UploadIds[index], Part: part, Reader: io.LimitReader(body, size),
			}
			// The parts of a batch are read first, so that their writes overlap.
			if len(request.Contents) > 1 || len(content.Parts) > 1 {
				data := make([]byte, size)
				if _, err := io.ReadFull(body, data); err != nil {
					group.Go(func() error { return describeFailure(content, part, err) })
					return group.Wait()
				}
				copied.Reader = bytes.NewReader(data)
			}
			group.Go(func() error { return describeFailure(content, part, f.StoreCopy.storePart(ctx, request.Peer, copied)) })
		}
	}
	return group.Wait()
}

// checkParts checks what the write path takes for granted.
func checkParts(contents []*pb.SourceContent) error {
	for _, content := range contents {
		for _, part := range content.Parts {
			hasCustomerKey := part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY
			if len(part.ChunkSizes) > 0 || hasCustomerKey != (len(part.CipherWriteId) == object.IDSize) || len(part.Md5) != md5.Size ||
				!checksum.IsKnown(part.Checksum.GetAlgorithm()) {
				return describeFailure(content, part, object.NewError(object.NotImplemented, "this release cannot store its digests or its ciphertext"))
			}
		}
	}
	return nil
}

func describeFailure(content *pb.SourceContent, part *pb.Part, err error) error {
	if err == nil {
		return nil
	}
	return object.NewError(object.GetCode(err), "copy part %d of %s: %s",
		part.Number, site.DescribeVersion(content.Key, content.Version), object.EncodeError(err).Message)
}
