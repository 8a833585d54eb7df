package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// auditPause is short enough for each request to arrive before the collector's next listing.
	auditPause = collectionInterval / 2
	// unavailabilityTimeout is how long a range waits for a needed blob while the listing is incomplete, so that a reboot causes no new bases.
	unavailabilityTimeout = 5 * time.Minute
)

// AuditMethod is served by Writer.HandleAudit.
var AuditMethod = rpc.NewMethod[pb.ArchiveAuditRequest, pb.ArchiveAuditResponse](202, rpc.LaneBackground)

type pendingAudit struct {
	request *pb.ArchiveAuditRequest
	// response has a capacity of 1, and is closed after the pass.
	response chan *pb.ArchiveAuditResponse
}

// HandleAudit answers from a listing that begins after the call. The store must lead the system range.
func (w *Writer) HandleAudit(ctx context.Context, request *pb.ArchiveAuditRequest) (*pb.ArchiveAuditResponse, error) {
	audit := pendingAudit{request, make(chan *pb.ArchiveAuditResponse, 1)}
	w.mutex.Lock()
	w.pendingAudits = append(w.pendingAudits, audit)
	w.mutex.Unlock()
	select {
	case response, isAnswered := <-audit.response:
		if isAnswered {
			return response, nil
		}
	case <-ctx.Done():
	}
	return nil, object.NewError(object.ServiceUnavailable, "the store does not lead the system range, or cannot list the archive")
}

func (w *Writer) takePendingAudits() (audits []pendingAudit, leadsSystemRange bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	audits, w.pendingAudits = w.pendingAudits, nil
	return audits, w.leadsSystemRange()
}

// answerAudits follows readManifestsAndTails.
func (c *collection) answerAudits(audits []pendingAudit) {
	tailSegments, hasUnreadTail := c.groupTailSegments()
	readable := c.readable.findRestorableProgress(tailSegments)
	auditRange := func(audited *pb.AuditedRange) pb.ArchiveAuditResult {
		checkpoint := ConvertPosition(audited.Checkpoint)
		end, isRestorable := findRestorableEnd(readable, checkpoint)
		if !isRestorable {
			// In a complete listing, the absent nodes alone cannot make a blob unreadable.
			if !c.scan.IsComplete || hasUnreadTail {
				return pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_UNAVAILABLE
			}
			return pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_LOST
		}
		for _, segment := range tailSegments[end.getChainID()] {
			if segment.CanAdvance(end) {
				end = segment.Position
			}
		}
		if end.Progress < audited.TailProgress {
			return pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_TAIL_UNREADABLE
		}
		return pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_RESTORABLE
	}
	for _, audit := range audits {
		response := &pb.ArchiveAuditResponse{}
		for _, audited := range audit.request.Ranges {
			response.Results = append(response.Results, auditRange(audited))
		}
		audit.response <- response
	}
}

// findRestorableEnd returns the last restorable position in the era of checkpoint. highest is from findRestorableProgress.
func findRestorableEnd(highest map[Position]uint64, checkpoint Position) (end Position, includesCheckpoint bool) {
	end = Position{checkpoint.RangeID, checkpoint.Epoch, checkpoint.EraID, 0}
	progress, isFound := highest[end]
	end.Progress = progress
	return end, isFound && progress >= checkpoint.Progress
}

// groupTailSegments returns the segments of the readable tails, in the order of their start progress.
func (c *collection) groupTailSegments() (groups map[chainID][]Name, hasUnreadTail bool) {
	groups = map[chainID][]Name{}
	for name, summary := range c.summaries {
		if name.Kind == KindTail && c.blobs.hasBlob(name, isReadable) {
			hasUnreadTail = hasUnreadTail || !summary.isRead
			for _, segment := range summary.segments {
				groups[segment.name.getChainID()] = append(groups[segment.name.getChainID()], segment.name)
			}
		}
	}
	for _, segments := range groups {
		slices.SortFunc(segments, func(left, right Name) int { return cmp.Compare(left.StartProgress, right.StartProgress) })
	}
	return groups, hasUnreadTail
}

// runAudits has the collector check the ranges of this store, and replaces what is unreadable.
func (w *Writer) runAudits(ctx context.Context) {
	var unavailableSince map[*trackedRange]time.Time
	for clock.WaitForDuration(ctx, auditPause) == nil {
		ranges, request := w.makeAuditRequest()
		var response *pb.ArchiveAuditResponse
		if len(ranges) > 0 {
			var err error
			if response, err = w.SendAudit(ctx, request); err != nil {
				w.Logger.Debug("the audit of the metadata archive failed and will be retried", "error", err)
			}
		}
		unavailableSince = w.applyAuditResults(ranges, response.GetResults(), unavailableSince)
	}
}

func (w *Writer) makeAuditRequest() (ranges []*trackedRange, request *pb.ArchiveAuditRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request = &pb.ArchiveAuditRequest{}
	for _, r := range w.ranges {
		// The checkpoint of a range that has just begun an era may depend on a tail.
		if r.isRestorable() && r.checkpoint.Cursor.Position.EraId == r.state.Applied.Position.EraId {
			ranges = append(ranges, r)
			request.Ranges = append(request.Ranges,
				&pb.AuditedRange{Checkpoint: r.checkpoint.Cursor.Position, TailProgress: r.tail.Position.Progress})
		}
	}
	return ranges, request
}

// applyAuditResults returns, for each range whose result is UNAVAILABLE, the time of the first of its consecutive such results.
func (w *Writer) applyAuditResults(ranges []*trackedRange, results []pb.ArchiveAuditResult, previous map[*trackedRange]time.Time,
) map[*trackedRange]time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unavailableSince := map[*trackedRange]time.Time{}
	for index, result := range results {
		r, needsBase := ranges[index], result == pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_LOST
		if result == pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_UNAVAILABLE {
			unavailableSince[r] = cmp.Or(previous[r], time.Now())
			needsBase = time.Since(unavailableSince[r]) >= unavailabilityTimeout
		}
		r.pending.hasUnreadableTail = result == pb.ArchiveAuditResult_ARCHIVE_AUDIT_RESULT_TAIL_UNREADABLE
		if needsBase && r.ctx.Err() == nil {
			w.Logger.Error("the archive of a range has lost a blob and needs a new base", "range", fmt.Sprintf("%016x", r.id))
			w.updateCheckpoint(r, func(checkpoint *pb.ArchiveCheckpoint) { checkpoint.IsRestorable = false })
			delete(unavailableSince, r)
		}
	}
	return unavailableSince
}
