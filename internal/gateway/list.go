package gateway

import (
	"bytes"
	"context"
	"strings"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// ListObjects returns a page of the keys whose current version is not a delete marker.
func (g *Gateway) ListObjects(ctx context.Context, request *ListRequest) (page ListPage, err error) {
	marker := request.KeyMarker
	if request.ContinuationToken != "" {
		if marker, err = parseContinuationToken(request.ContinuationToken); err != nil {
			return ListPage{}, err
		}
	}
	if page, err = g.listPage(ctx, request, marker, &pb.List{Kind: pb.ListKind_LIST_KIND_OBJECTS}); page.IsTruncated {
		page.NextContinuationToken = formatContinuationToken(page.NextKeyMarker)
	}
	return page, err
}

// ListVersions returns a page of versions and delete markers, by key and then newest first.
func (g *Gateway) ListVersions(ctx context.Context, request *ListRequest) (ListPage, error) {
	if request.IDMarker != "" && request.KeyMarker == "" {
		return ListPage{}, object.NewError(object.InvalidArgument, "version-id-marker requires key-marker")
	}
	afterVersion, err := parseVersionMarker(request.IDMarker)
	if err == nil {
		err = g.checkSelectorSupported(ctx, afterVersion)
	}
	if err != nil {
		return ListPage{}, err
	}
	page, err := g.listPage(ctx, request, request.KeyMarker, &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, AfterVersion: afterVersion,
		IncludesVersions: request.IncludesVersions, IncludesCommitTimes: request.IncludesCommitTimes})
	if last := page.getResumeEntry(); last != nil {
		page.NextIDMarker = FormatVersionMarker(last)
	}
	return page, err
}

// ListUploads returns a page of open uploads, by key and then oldest first.
func (g *Gateway) ListUploads(ctx context.Context, request *ListRequest) (ListPage, error) {
	scan := &pb.List{Kind: pb.ListKind_LIST_KIND_UPLOADS}
	if request.KeyMarker != "" && request.IDMarker != "" {
		if scan.AfterUploadId = make([]byte, object.IDSize); !decodeHex(scan.AfterUploadId, request.IDMarker) {
			return ListPage{}, object.NewError(object.InvalidArgument, "upload-id-marker %.64q is not 32 hexadecimal digits", request.IDMarker)
		}
	}
	page, err := g.listPage(ctx, request, request.KeyMarker, scan)
	if last := page.getResumeEntry(); last != nil {
		page.NextIDMarker = string(AppendUploadID(nil, last.UploadId))
	}
	return page, err
}

// getResumeEntry returns the entry whose ID the next page needs, or nil.
func (p *ListPage) getResumeEntry() *pb.ListEntry {
	if !p.IsTruncated || p.Entries[len(p.Entries)-1].IsCommonPrefix {
		return nil
	}
	return p.Entries[len(p.Entries)-1]
}

// listPage completes scan, which has its kind and ID marker, and returns the page after marker.
func (g *Gateway) listPage(ctx context.Context, request *ListRequest, marker string, scan *pb.List) (ListPage, error) {
	pageSize := min(request.MaxEntries, MaxPageSize)
	scan.Prefix, scan.Delimiter = []byte(request.Prefix), []byte(request.Delimiter)
	startKey := getStartKey(request.Prefix, request.Delimiter, marker, scan.AfterVersion != nil || scan.AfterUploadId != nil)
	if pageSize <= 0 || startKey == nil {
		_, err := g.GetBucket(ctx, request.Bucket)
		return ListPage{}, err
	}
	if string(startKey) != marker {
		scan.AfterVersion, scan.AfterUploadId = nil, nil
	}
	var page ListPage
	err := g.runInBucket(ctx, request.Bucket, func(bucketID uint64) (err error) {
		// One more entry shows whether the listing goes on, so no page is ever empty and truncated.
		scanner := spanScanner{
			metadata: g.metadata, firstScan: scan, limit: pageSize + 1,
			cursor: keys.MakeObjectKey(bucketID, startKey), end: keys.GetPrefixEnd(keys.MakeObjectKey(bucketID, request.Prefix)),
		}
		page.Entries, err = scanner.collectEntries(ctx)
		return err
	})
	if err != nil {
		return ListPage{}, err
	}
	if len(page.Entries) > pageSize {
		page.Entries, page.IsTruncated = page.Entries[:pageSize], true
		page.NextKeyMarker = string(page.Entries[pageSize-1].Key)
	}
	return page, nil
}

// getStartKey returns the first object key that a listing after marker may return, or nil if no key
// with the prefix can follow. With hasIDMarker, further entries of the marker's own key may follow.
func getStartKey(prefix, delimiter, marker string, hasIDMarker bool) []byte {
	if marker == "" || marker < prefix {
		return append([]byte{}, prefix...)
	}
	remainder, hasPrefix := strings.CutPrefix(marker, prefix)
	if !hasPrefix {
		return nil
	}
	if index := strings.Index(remainder, delimiter); delimiter != "" && index >= 0 {
		// The marker's common prefix is not greater than the marker, so all of its keys are skipped.
		if next := keys.GetPrefixEnd([]byte(marker[:len(prefix)+index+len(delimiter)])); bytes.HasPrefix(next, []byte(prefix)) {
			return next
		}
		return nil
	}
	if hasIDMarker {
		return []byte(marker)
	}
	return append([]byte(marker), 0)
}
