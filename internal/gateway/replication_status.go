package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// progressInterval is the least time between two questions to the controller about one bucket.
	progressInterval = 200 * time.Millisecond
	// progressTimeout bounds what a read waits for a newer answer, and firstProgressTimeout what it waits without a valid one.
	progressTimeout      = 50 * time.Millisecond
	firstProgressTimeout = 500 * time.Millisecond
	progressFailurePause = 2 * time.Second
)

// ReplicationStatus is a value of x-amz-replication-status at a primary.
type ReplicationStatus string

// The values of ReplicationStatus.
const (
	ReplicationPending   ReplicationStatus = "PENDING"
	ReplicationCompleted ReplicationStatus = "COMPLETED"
	ReplicationFailed    ReplicationStatus = "FAILED"
)

// secondaryProgress is what a primary last heard of its secondary.
type secondaryProgress struct {
	mutex sync.Mutex
	// status is valid for object.SecondaryReportLifetime from requestedAt, because a secondary can be lost or replaced.
	status                     *pb.LinkStatus
	requestedAt, nextRequestAt time.Time
	// answered is closed when the running request ends, and is nil without one.
	answered chan struct{}
}

// getValidStatus returns nil without a valid answer.
func (p *secondaryProgress) getValidStatus() *pb.LinkStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.requestedAt) >= object.SecondaryReportLifetime {
		return nil
	}
	return p.status
}

// refreshStatus waits at most timeout for the request that is running or due.
func (p *secondaryProgress) refreshStatus(ctx context.Context, timeout time.Duration, request func(context.Context) (*pb.LinkStatus, error)) {
	p.mutex.Lock()
	answered, startedAt := p.answered, time.Now()
	isDue := answered == nil && !startedAt.Before(p.nextRequestAt)
	if isDue {
		answered = make(chan struct{})
		p.answered = answered
	}
	p.mutex.Unlock()
	if answered == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !isDue {
		select {
		case <-answered:
		case <-ctx.Done():
		}
		return
	}
	status, err := request(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answered, p.nextRequestAt = nil, time.Now().Add(progressFailurePause); err == nil {
		p.status, p.requestedAt, p.nextRequestAt = status, startedAt, time.Now().Add(progressInterval)
	}
	close(answered)
}

// evaluateReplication takes a status and a sample that may be nil.
func evaluateReplication(status *pb.LinkStatus, result *ObjectResult, sample *pb.TimeSample) ReplicationStatus {
	bucketID, objectKey, _ := result.key.ParseObjectKey()
	pull, version := status.GetPull(), result.Primary
	if status.GetBucketId() != bucketID {
		return ReplicationPending
	}
	if len(pull.SkippedDigests) > 0 && slices.Contains(pull.SkippedDigests, object.DigestVersionName(objectKey, object.FormatVersionID(result.Version.Id))) {
		return ReplicationFailed
	}
	cut := pull.Cut
	if !pull.IsComplete || pull.MayLackSkips || pull.CutEpoch != version.Epoch || status.Link.Epoch != version.Epoch || cut.GetResolvedTimeUs() < version.CommitTimeUs {
		return ReplicationPending
	}
	// After a step back, a version can follow a cut with a later wall time.
	mayFollowCut := cut.GetResolvedUptimeUs() < version.CommitUptimeUs
	if cut.GetResolvedUptimeUs() == 0 {
		mayFollowCut = clustertime.MayHaveIssued(clustertime.GetLedger(sample).Retired, cut.GetResolvedTimeUs(), version.CommitUptimeUs)
	}
	if mayFollowCut {
		return ReplicationPending
	}
	return ReplicationCompleted
}

// GetReplicationStatus reports whether the secondary is known to have a version of a primary.
func (g *Gateway) GetReplicationStatus(ctx context.Context, bucket string, result *ObjectResult) ReplicationStatus {
	bucketID, _, _ := result.key.ParseObjectKey()
	stored, found := g.secondaries.Load(bucketID)
	if !found {
		stored, _ = g.secondaries.LoadOrStore(bucketID, &secondaryProgress{})
	}
	progress, timeout := stored.(*secondaryProgress), firstProgressTimeout
	if status := progress.getValidStatus(); status != nil {
		if evaluated := evaluateReplication(status, result, g.cluster.GetTimeSample()); evaluated != ReplicationPending {
			return evaluated
		}
		timeout = progressTimeout
	}
	progress.refreshStatus(ctx, timeout, func(ctx context.Context) (*pb.LinkStatus, error) {
		response, err := g.callSites(ctx, &pb.SiteRequest{Bucket: bucket, Operation: &pb.SiteRequest_GetStatus{GetStatus: &pb.Empty{}}})
		if err != nil {
			return nil, err
		}
		return response.Links[0], nil
	})
	return evaluateReplication(progress.getValidStatus(), result, g.cluster.GetTimeSample())
}

// GetTimeSample returns the cluster time with its upper bound as the wall time, or nil until the node is ready.
func (g *Gateway) GetTimeSample() *pb.TimeSample {
	now, sample := g.cluster.GetTime(), g.cluster.GetTimeSample().CloneVT()
	if now == nil || sample == nil {
		return nil
	}
	sample.WallUs = now.WallUs + now.ElapsedUs
	return sample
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
