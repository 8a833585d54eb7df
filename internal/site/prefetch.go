package site

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MinPrefetchAge is the age from which the parts of an open upload are fetched. A shorter upload delays no cut for long.
	MinPrefetchAge = 5 * time.Second
	// MaxPrefetchedUploadCount bounds the uploads of one bucket that are followed.
	MaxPrefetchedUploadCount = 1000
	// prefetchLease is how long a copy outlasts its upload, unless a page claims it.
	prefetchLease = time.Hour
	// partWindowSize is by how many numbers a part may be late, and still be found before its upload is completed.
	partWindowSize = 64
)

// prefetchBackoff paces the listings of a bucket without new parts.
var prefetchBackoff = backoff.Policy[time.Duration]{Min: 500 * time.Millisecond, Max: MinPrefetchAge}

// UploadSource is a source whose open uploads can be read. Such an upload has the content ID of its later version.
type UploadSource interface {
	// ListUploads returns the key and the content ID of open uploads that have at least MinPrefetchAge.
	ListUploads(ctx context.Context) ([]*pb.SourceContent, error)
	// ListOpenParts returns, for each upload, up to part_count of its parts after after_number.
	ListOpenParts(ctx context.Context, uploads []*pb.SourceContent) ([]*pb.SourceContent, error)
}

// Prefetcher fetches the parts of open uploads, so that a large image delays the cut of its completion only by its last
// parts. It decides nothing: the page of the version compares every part before it seals the copy.
type Prefetcher struct {
	Replica    Replica
	Source     UploadSource
	StartFetch FetchStarter

	uploads map[string]*prefetchedUpload
}

type prefetchedUpload struct {
	copyID    []byte
	renewedAt time.Time
	// afterNumber is below every part that is still looked for. fetchedNumbers has the fetched ones above it.
	afterNumber    uint32
	fetchedNumbers []uint32
}

// Run returns when ctx ends. A failure only leaves more parts to the page.
func (p *Prefetcher) Run(ctx context.Context) {
	for delay := prefetchBackoff.Min; clock.WaitForDuration(ctx, delay) == nil; {
		partCount, err := p.fetchNewParts(ctx)
		switch {
		case err != nil:
			p.uploads, delay = nil, prefetchBackoff.GetNextDelay(delay)
		case partCount > 0:
			delay = 0
		default:
			delay = prefetchBackoff.GetNextDelay(delay)
		}
	}
}

func (p *Prefetcher) fetchNewParts(ctx context.Context) (partCount int, _ error) {
	listed, err := p.Source.ListUploads(ctx)
	if err != nil || len(listed) == 0 {
		return 0, err
	}
	listed = listed[:min(len(listed), MaxPrefetchedUploadCount)]
	previous := p.uploads
	p.uploads = map[string]*prefetchedUpload{}
	for _, content := range listed {
		upload := previous[string(content.ContentId)]
		if upload == nil {
			upload = &prefetchedUpload{}
		}
		p.uploads[string(content.ContentId)] = upload
		content.AfterNumber, content.PartCount = upload.afterNumber, uint32(MaxListedPartCount/len(listed))
	}
	contents, err := p.Source.ListOpenParts(ctx, listed)
	if err != nil || len(contents) != len(listed) {
		return 0, err
	}
	var copies []*neededCopy
	for index, content := range listed {
		copied, err := p.selectNewParts(ctx, content, contents[index].Parts)
		if err != nil {
			return 0, err
		}
		if len(content.Parts) > 0 {
			copies, partCount = append(copies, copied), partCount+len(content.Parts)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.Replica.startFetches(ctx, group, p.StartFetch, 0, copies) })
	return partCount, group.Wait()
}

// selectNewParts sets the parts of content to those of listed that have not been fetched, and keeps its copy open.
func (p *Prefetcher) selectNewParts(ctx context.Context, content *pb.SourceContent, listed []*pb.Part) (*neededCopy, error) {
	upload := p.uploads[string(content.ContentId)]
	isFull := len(listed) >= int(content.PartCount)
	content.Parts = slices.DeleteFunc(listed, func(part *pb.Part) bool {
		return slices.Contains(upload.fetchedNumbers, part.Number) || part.Size < 0 || part.Size > object.MaxPartSize
	})
	for _, part := range content.Parts {
		upload.fetchedNumbers = append(upload.fetchedNumbers, part.Number)
	}
	if len(upload.fetchedNumbers) > 0 {
		highest := slices.Max(upload.fetchedNumbers)
		// A full listing must advance, even past a part that is late.
		if upload.afterNumber = max(upload.afterNumber, highest-min(highest, partWindowSize)); isFull {
			upload.afterNumber = highest
		}
		upload.fetchedNumbers = slices.DeleteFunc(upload.fetchedNumbers, func(number uint32) bool { return number <= upload.afterNumber })
	}
	if isOpen := upload.copyID != nil; !isOpen && len(content.Parts) > 0 || isOpen && time.Since(upload.renewedAt) > prefetchLease/4 {
		request := &pb.OpenPrefetch{ContentId: content.ContentId, Nonce: object.NewRandomID(), LeaseUs: prefetchLease.Microseconds()}
		outcome, err := p.Replica.proposeCommand(ctx, p.Replica.makeKey(content.Key), &pb.LinkCommand{Operation: &pb.LinkCommand_OpenPrefetch{OpenPrefetch: request}})
		if err != nil {
			return nil, err
		}
		upload.copyID, upload.renewedAt = outcome.UploadId, time.Now()
	}
	// After a restart, the copy has parts that this Prefetcher does not know.
	return &neededCopy{state: &pb.CopyState{UploadId: upload.copyID, IsResumed: true}, content: content}, nil
}
