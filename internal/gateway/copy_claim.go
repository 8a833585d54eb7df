package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	claimRenewalInterval = time.Second
	claimPollInterval    = 250 * time.Millisecond
	// copyGracePeriod is how long a copy whose client has gone continues, so that a retry can wait for it.
	copyGracePeriod = 5 * time.Second
)

// copyAttempt is one request for a copy.
type copyAttempt struct {
	gateway          *Gateway
	target           ObjectName
	token            *pb.RequestToken
	source           *CopySource
	id               uint64
	hasReportedStart bool
}

func (a *copyAttempt) reportStart(openedVersionID string) {
	if a.source.OnStart == nil || a.hasReportedStart {
		return
	}
	a.hasReportedStart = true
	if (!a.token.IsGenerated || a.source.ObjectName == a.target) && a.source.VersionID == "" {
		// Another attempt, which found another current version, may commit first, even while this one holds the claim.
		// A copy onto its own key is repeated with the new current version.
		openedVersionID = ""
	}
	a.source.OnStart(openedVersionID)
}

// transferBytes calls store with the bytes of source. A copy of several chunks that its client may retry first waits for
// any other attempt, and returns that one's outcome if it has one.
func (a *copyAttempt) transferBytes(
	ctx context.Context, source *ObjectResult, store func(context.Context, Body) (*pb.Outcome, error),
) (*pb.Outcome, error) {
	reader := &copySourceReader{ObjectReader: source.Body, onChunk: func() {}, beforeCommit: a.source.BeforeCommit}
	body := Body{Reader: upload.CopySource(reader), Size: source.Length}
	if source.Length <= object.ChunkSize {
		return store(ctx, body)
	}
	if reader.onChunk = func() { a.reportStart(source.VersionID) }; a.token.IsGenerated {
		return store(ctx, body)
	}
	if err := a.waitForClaim(ctx, reader.onChunk); err != nil {
		return nil, err
	}
	copyContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	go a.holdClaim(copyContext, ctx, cancel)
	if outcome, err := a.gateway.findOutcome(ctx, a.target, a.token); outcome != nil || err != nil {
		return outcome, err
	}
	reader.ctx, reader.waitForClient = copyContext, func() error { return a.waitForClient(copyContext, ctx, cancel) }
	return store(copyContext, body)
}

func (a *copyAttempt) updateClaim(ctx context.Context, isRelease bool) (*pb.CopyClaimResult, error) {
	bucketID, err := a.gateway.resolveBucket(ctx, a.target.Bucket)
	if err != nil {
		return nil, err
	}
	claim := &pb.CopyClaim{RequestId: slices.Concat(a.token.Id, a.token.Fingerprint), AttemptId: a.id, IsRelease: isRelease}
	return a.gateway.metadata.ClaimCopy(ctx, keys.MakeObjectKey(bucketID, a.target.Key), claim)
}

func (a *copyAttempt) waitForClaim(ctx context.Context, onWait func()) error {
	for a.id = object.NewRandomID(); ; {
		result, err := a.updateClaim(ctx, false)
		if err != nil || result.IsGranted {
			return clustercall.ConvertMetadataError(err)
		}
		onWait()
		if err := clock.WaitForDuration(ctx, claimPollInterval); err != nil {
			return clustercall.ConvertMetadataError(err)
		}
	}
}

// holdClaim renews the claim until copyContext ends, and then releases it. It cancels a copy for which no client waits.
// A failure costs at most a second copy, so errors are ignored.
func (a *copyAttempt) holdClaim(copyContext, requestContext context.Context, cancelCopy context.CancelFunc) {
	// A renewal can wait for an unavailable range, so the grace period has its own timer.
	grace := time.AfterFunc(math.MaxInt64, cancelCopy)
	defer grace.Stop()
	defer context.AfterFunc(requestContext, func() { grace.Reset(copyGracePeriod) })()
	for clock.WaitForDuration(copyContext, claimRenewalInterval) == nil {
		if result, _ := a.updateClaim(copyContext, false); result.GetHasWaiter() && requestContext.Err() != nil {
			grace.Reset(copyGracePeriod)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(copyContext), claimRenewalInterval)
	defer cancel()
	_, _ = a.updateClaim(ctx, true)
}

// waitForClient returns nil once the request's client or a retry waits for the copy, and cancels the copy when that is no longer
// known. A proposal that is sent or repeated later could replace a write that the client has made after giving up.
func (a *copyAttempt) waitForClient(copyContext, requestContext context.Context, cancelCopy context.CancelFunc) error {
	if requestContext.Err() == nil {
		stop := context.AfterFunc(requestContext, cancelCopy)
		context.AfterFunc(copyContext, func() { stop() })
		return nil
	}
	// The first answer may report a waiter that has gone since.
	for isCurrent := false; ; isCurrent = true {
		if result, _ := a.updateClaim(copyContext, false); isCurrent && result.GetHasWaiter() {
			// If the commit takes longer, the retry gets the claim, and finds the outcome or copies again.
			time.AfterFunc(claimRenewalInterval, cancelCopy)
			return nil
		}
		if err := clock.WaitForDuration(copyContext, claimPollInterval); err != nil {
			return clustercall.ConvertMetadataError(err)
		}
	}
}

// copySourceReader is the body of a copy. It fetches only bytes of the chunk whose buffer the copy holds, so a copy that
// waits for a write buffer holds no read buffer.
type copySourceReader struct {
	*ObjectReader
	onChunk func()
	// These fail if the stored bytes must not be committed. Both may be nil.
	beforeCommit, waitForClient func() error
}

// CheckCommit implements upload.CommitChecker.
func (r *copySourceReader) CheckCommit() (err error) {
	if r.beforeCommit != nil {
		err = r.beforeCommit()
	}
	if err == nil && r.waitForClient != nil {
		err = r.waitForClient()
	}
	return err
}

// StartChunk implements upload.CopySource. It allows the next size bytes to be fetched.
func (r *copySourceReader) StartChunk(size int) {
	r.fetchLimit = r.offset + int64(size)
	r.onChunk()
}
