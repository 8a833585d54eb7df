package site

import (
	"context"
	"io"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Source is the bucket that a Puller copies. Nothing that it returns is trusted.
type Source interface {
	// WaitForCut returns a cut that was opened during the call, and the position at it. Rounds only increase.
	WaitForCut(ctx context.Context) (*pb.FeedPosition, *pb.FeedCut, error)
	// ReadChanges returns the changes from position. With waits, it may wait a few seconds for one.
	ReadChanges(ctx context.Context, position *pb.FeedPosition, waits bool) (*pb.ChangePage, error)
	// ScanVersions returns one page of a scan. The suffix of a position has the meaning that it has in an object range.
	ScanVersions(ctx context.Context, position *pb.ScanPosition) (*pb.ScanPage, error)
	// ListParts returns the contents in the order of request, each with all parts, or with none if the source has removed it.
	ListParts(ctx context.Context, request *pb.SourceContents) ([]*pb.SourceContent, error)
}

// ContentSource is the part of a source that the storage nodes read.
type ContentSource interface {
	// ReadParts returns the bytes of the parts of contents, in order. A part with SSE-C has its stored form.
	ReadParts(ctx context.Context, contents []*pb.SourceContent) (io.ReadCloser, error)
}

// The limits of one call of ReadParts that has more than one part.
const (
	MaxBatchPartCount = 256
	MaxBatchSize      = 4 << 20
)

// MaxListedPartCount bounds the parts of one call of ListParts. A PutObject counts as one.
const MaxListedPartCount = 10_000

// WithLabel returns the context of the transfers of a link. All links of one peer share the admission of one tenant.
func WithLabel(ctx context.Context, peerName, bucket string) context.Context {
	return admission.WithRequest(ctx, admission.MakeOwner("site "+peerName, bucket), admission.ClassBulk)
}

// NewUnlinkedError returns the answer to a peer that names a bucket which is not linked to it.
func NewUnlinkedError(bucket string) error {
	return object.NewError(object.NoSuchBucket, "bucket %.64q is not linked here: run `rangestore site replicate` at its primary, "+
		"or `rangestore site promote --force` and `rangestore site unlink` at its secondary", bucket)
}
