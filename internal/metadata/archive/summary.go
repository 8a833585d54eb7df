package archive

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// blobSummary is what a collector or a reader knows of one name.
type blobSummary struct {
	listedAt time.Time
	// wasSuperseded is the result of the last pass. Deletion takes two, so that a concurrent listing has a blob or its replacement.
	wasSuperseded bool
	// pieces is set for the first piece of a base, which stands for all. listedAt is then the time of its last change.
	pieces pieceGroup
	// The remaining fields are set once isRead: claim and baseSize for a base, segments for a log or a tail, and the others for a tail.
	isRead           bool
	claim            *pb.Claim
	baseSize         int64
	segments         []segmentSummary
	idlePositions    []Position
	uptimeUs, wallUs int64
	// unverifiedOffsetUs is that of time, which is that of a log too.
	time               Time
	unverifiedOffsetUs int64
}

type segmentSummary struct {
	name     Name
	span     keys.Span
	splitKey keys.RangeKey
	// size is the stored size in bytes.
	size int
}

// decodeMessage returns a manifest, or the segments of a log or a tail. The other result is empty.
func decodeMessage(name Name, data []byte) (base *pb.ArchiveBase, tail *pb.ArchiveTail, err error) {
	switch base, tail = new(pb.ArchiveBase), new(pb.ArchiveTail); name.Kind {
	case KindBase:
		err = base.UnmarshalVT(data)
	case KindLog:
		tail.Segments = []*pb.ArchiveSegment{{}}
		err = tail.Segments[0].UnmarshalVT(data)
	default:
		err = tail.UnmarshalVT(data)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode archive blob %v: %w", name, err)
	}
	return base, tail, nil
}

func (summary *blobSummary) decodeBlob(name Name, data []byte) error {
	base, tail, err := decodeMessage(name, data)
	if err != nil {
		return err
	}
	if summary.isRead, summary.uptimeUs, summary.wallUs = true, tail.Time.GetUptimeUs(), tail.Time.GetWallUs(); name.Kind == KindBase {
		summary.claim, summary.uptimeUs, summary.wallUs = makeClaim(base), base.Time.GetUptimeUs(), base.Time.GetWallUs()
	}
	stated := cmp.Or(base.Time, tail.Time)
	if name.Kind == KindLog {
		stated = tail.Segments[0].Time
	}
	summary.time, summary.unverifiedOffsetUs = Time{stated.GetWallUs(), stated.GetUptimeUs()}, stated.GetUnverifiedOffsetUs()
	for _, piece := range base.Pieces {
		summary.baseSize += piece.Size
	}
	for _, segment := range tail.Segments {
		summary.segments = append(summary.segments,
			segmentSummary{MakeLogName(segment), witness.GetSpan(segment), segment.SplitKey, len(segment.Steps)})
	}
	for _, position := range tail.IdlePositions {
		summary.idlePositions = append(summary.idlePositions, ConvertPosition(position))
	}
	return nil
}

// readMessage decodes a manifest, a log or a tail into message.
func readMessage(ctx context.Context, blobs archivestore.Reader, blob archivestore.Blob,
	message interface{ UnmarshalVT([]byte) error },
) error {
	data, err := blobs.ReadBlob(ctx, blob)
	if err != nil {
		return err
	}
	if err := message.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decode archive blob %q: %w", blob.Name, err)
	}
	return nil
}
