package gateway

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// presentCursor skips the scan.
	presentCursor = "now"
	// firstCutTimeout bounds the wait for the cut at which a consumer starts.
	firstCutTimeout = 20 * time.Second
	// maxScanQueryCount bounds the work for a page of a scan whose ranges are nearly empty.
	maxScanQueryCount = 256
)

// ChangesRequest is the input of ListChanges.
type ChangesRequest struct {
	Bucket, Prefix string
	// Cursor is empty to start a scan, "now", or that of an earlier page with the same prefix.
	Cursor string
	// MaxCount is at least 1.
	MaxCount int
	// Timeout is how long to wait for a change.
	Timeout time.Duration
}

// ChangesPage is one page of a scan or of the feed.
type ChangesPage struct {
	// Changes all have a version.
	Changes     []*pb.Change
	Cursor      string
	IsTruncated bool
	// IsReset means that the consumer has missed changes, and that this is the first page of a new scan.
	IsReset bool
	// Cut is the one at which the page ends, or nil.
	Cut *pb.FeedCut
}

// changeReader serves one ChangesRequest.
type changeReader struct {
	*ChangesRequest
	client   feedclient.Client
	bucketID uint64
	cursor   *pb.ChangeCursor
	page     ChangesPage
}

// ListChanges continues a consumer of a bucket's change feed.
func (g *Gateway) ListChanges(ctx context.Context, request *ChangesRequest) (page ChangesPage, _ error) {
	cursor, err := parseChangeCursor(request)
	if err != nil {
		return page, err
	}
	err = g.runInBucket(ctx, request.Bucket, func(bucketID uint64) error {
		r := &changeReader{
			ChangesRequest: request, client: feedclient.Client{Query: g.queryPrimary}, bucketID: bucketID, cursor: cursor.CloneVT(),
		}
		if err := r.readPage(ctx); err != nil {
			return clustercall.ConvertMetadataError(err)
		}
		r.cursor.ResolvedTimeUs = max(r.cursor.ResolvedTimeUs, r.page.Cut.GetResolvedTimeUs())
		encoded, err := r.cursor.MarshalVT()
		page, page.Cursor = r.page, formatContinuationToken(string(encoded))
		return err
	})
	return page, err
}

// parseChangeCursor returns nil for a consumer that starts.
func parseChangeCursor(request *ChangesRequest) (*pb.ChangeCursor, error) {
	if request.Cursor == "" || request.Cursor == presentCursor {
		return nil, nil
	}
	cursor := &pb.ChangeCursor{}
	encoded, err := parseContinuationToken(request.Cursor)
	if err != nil || cursor.UnmarshalVT([]byte(encoded)) != nil || cursor.Position == nil ||
		cursor.Scan != nil && !bytes.HasPrefix(cursor.Scan.Key, cursor.Prefix) {
		return nil, object.NewError(object.InvalidArgument, "cursor %.64q is neither %s nor from a page of changes", request.Cursor, presentCursor)
	}
	if string(cursor.Prefix) != request.Prefix {
		return nil, object.NewError(object.InvalidArgument, "prefix is %.64q, but the cursor is for prefix %.64q", request.Prefix, cursor.Prefix)
	}
	return cursor, nil
}

func (r *changeReader) readPage(ctx context.Context) (err error) {
	switch {
	case r.cursor == nil:
		return r.startConsumer(ctx)
	case r.cursor.HasGap:
	case r.cursor.Scan != nil:
		err = r.continueScan(ctx)
	default:
		err = r.followFeed(ctx)
	}
	// The changes before a gap have a page of their own.
	if err != nil || !r.cursor.HasGap || len(r.page.Changes) > 0 {
		return err
	}
	r.page = ChangesPage{IsReset: true}
	return r.startConsumer(ctx)
}

// startConsumer waits for a new cut. That proves that every range records its changes, and no change before the request follows it.
func (r *changeReader) startConsumer(ctx context.Context) error {
	cutCtx, cancel := context.WithTimeout(ctx, firstCutTimeout)
	defer cancel()
	position, cut, err := r.client.WaitForCut(cutCtx, r.bucketID)
	if err != nil {
		return err
	}
	if r.cursor = (&pb.ChangeCursor{Prefix: []byte(r.Prefix), Position: position}); r.Cursor == presentCursor {
		r.page.Cut, r.cursor.IsAtCut = cut, true
		return nil
	}
	r.cursor.Scan = &pb.ScanPosition{Key: r.cursor.Prefix}
	return r.continueScan(ctx)
}

func (r *changeReader) continueScan(ctx context.Context) error {
	for queryCount := 0; r.cursor.Scan != nil && len(r.page.Changes) < r.MaxCount && queryCount < maxScanQueryCount; queryCount++ {
		r.cursor.Scan.EndKey = keys.GetPrefixEnd(r.cursor.Prefix)
		scanned, err := r.client.ScanVersions(ctx, r.bucketID, r.cursor.Scan, r.MaxCount-len(r.page.Changes))
		if err != nil {
			return err
		}
		r.page.Changes = append(r.page.Changes, slices.DeleteFunc(scanned.Changes, lacksVersion)...)
		r.cursor.Scan = scanned.NextPosition
	}
	readControl := r.client.ReadControl
	if r.cursor.Scan == nil {
		readControl = r.client.RequestRound
	}
	control, err := readControl(ctx, r.bucketID)
	if err != nil {
		return err
	}
	position := r.cursor.Position
	if position.FeedId != control.FeedId || position.SegmentNumber < control.FirstNumber {
		r.cursor.HasGap, r.page.Changes = true, nil
	}
	r.cursor.ScannedRound = control.Round
	r.page.IsTruncated = r.cursor.HasGap || r.cursor.Scan != nil || position.SegmentNumber < control.NextNumber
	return nil
}

func lacksVersion(change *pb.Change) bool { return change.Version == nil }

// followFeed returns on a change, on a gap, on the first cut after changes or a scan, or at the timeout.
func (r *changeReader) followFeed(ctx context.Context) error {
	deadline, wasAtCut := time.Now().Add(r.Timeout), r.cursor.IsAtCut
	for timeout := time.Duration(0); ; timeout = time.Until(deadline) {
		request := &pb.ReadSegments{Position: r.cursor.Position, MaxCount: uint32(r.MaxCount), Prefix: r.cursor.Prefix}
		read, err := r.client.ReadChanges(ctx, r.bucketID, request, timeout)
		if err != nil {
			return err
		}
		r.takeFeedPage(read)
		if len(r.page.Changes) > 0 || r.cursor.HasGap || r.cursor.IsAtCut && !wasAtCut {
			return nil
		}
		if !read.IsTruncated && (timeout == 0 || !r.cursor.IsAtCut) {
			// Otherwise the resolved time of an idle bucket would stand still.
			if _, err := r.client.RequestRound(ctx, r.bucketID); err != nil {
				return err
			}
		}
		if time.Until(deadline) <= 0 || ctx.Err() != nil {
			return nil
		}
	}
}

// needsReset reports whether change is a gap, or belongs to a time that the consumer has closed, as after a step back.
func (r *changeReader) needsReset(change *pb.Change) bool {
	return lacksVersion(change) || change.TimeUs != 0 && change.TimeUs <= r.cursor.ResolvedTimeUs
}

func (r *changeReader) takeFeedPage(read *pb.ChangePage) {
	r.page = ChangesPage{Changes: read.Changes, IsTruncated: read.IsTruncated}
	if gapIndex := slices.IndexFunc(read.Changes, r.needsReset); gapIndex >= 0 || read.NextPosition == nil {
		r.page.Changes, r.page.IsTruncated, r.cursor.HasGap = read.Changes[:max(0, gapIndex)], true, true
		return
	}
	if len(read.Cuts) > 0 {
		if cut := read.Cuts[len(read.Cuts)-1]; int(cut.ChangeCount) == len(read.Changes) && cut.Round > r.cursor.ScannedRound {
			r.page.Cut = cut
		}
	}
	r.cursor.Position, r.cursor.IsAtCut = read.NextPosition, r.page.Cut != nil
}
