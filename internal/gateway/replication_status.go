package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// progressInterval is the least time between two questions to the controller about one bucket.
	progressInterval = 200 * time.Millisecond
	// progressTimeout bounds what a read waits for the answer.
	progressTimeout      = 50 * time.Millisecond
	progressFailurePause = 2 * time.Second
)

// secondaryProgress is what a primary last heard of its secondary.
type secondaryProgress struct {
	mutex          sync.Mutex
	epoch          uint32
	resolvedTimeUs int64
	nextRequestAt  time.Time
}

func (p *secondaryProgress) coversVersion(state *pb.PrimaryState) bool {
	return p.epoch == state.Epoch && p.resolvedTimeUs >= state.CommitTimeUs
}

// IsReplicated reports whether the secondary is known to have a version of a primary. Only a recent version costs a request.
func (g *Gateway) IsReplicated(ctx context.Context, bucket string, result *ObjectResult) bool {
	bucketID, _, _ := result.key.ParseObjectKey()
	stored, found := g.secondaries.Load(bucketID)
	if !found {
		stored, _ = g.secondaries.LoadOrStore(bucketID, &secondaryProgress{})
	}
	progress := stored.(*secondaryProgress)
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.coversVersion(result.Primary) || time.Now().Before(progress.nextRequestAt) {
		return progress.coversVersion(result.Primary)
	}
	progress.nextRequestAt = time.Now().Add(progressFailurePause)
	progress.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	response, err := g.callSites(ctx, &pb.SiteRequest{Bucket: bucket, Operation: &pb.SiteRequest_GetStatus{GetStatus: &pb.Empty{}}})
	if progress.mutex.Lock(); err == nil {
		progress.nextRequestAt = time.Now().Add(progressInterval)
		if status := response.Links[0]; status.BucketId == bucketID && status.Pull.IsComplete && status.Pull.CutEpoch == status.Link.Epoch {
			progress.epoch, progress.resolvedTimeUs = status.Link.Epoch, status.Pull.Cut.GetResolvedTimeUs()
		}
	}
	return progress.coversVersion(result.Primary)
}

func (g *Gateway) callSites(ctx context.Context, request *pb.SiteRequest) (*pb.SiteResponse, error) {
	response, err := g.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Site{Site: request}})
	return response.GetSite(), err
}

// ChangeLink replicates or unlinks a bucket.
func (g *Gateway) ChangeLink(ctx context.Context, request *pb.SiteRequest) error {
	_, err := g.callSites(ctx, request)
	return clustercall.ConvertMetadataError(err)
}
