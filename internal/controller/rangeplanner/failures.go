package rangeplanner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// After a failed move its target is the last choice for minTargetDelay, doubled with each further failure up to
	// maxTargetDelay, and for at least twice the duration of that move.
	minTargetDelay = 2 * time.Second
	maxTargetDelay = time.Minute
	// minFailureDuration is how long a leader must report a store as failed before that is acted on or shown.
	minFailureDuration = 5 * time.Second
)

var targetBackoff = backoff.Policy[time.Duration]{Min: minTargetDelay, Max: maxTargetDelay}

// targetFailure is the series of failed moves to one boot of a store.
type targetFailure struct {
	count   int
	cause   error
	retryAt time.Duration
}

// recordMove updates the history of the stores that change was to add. It ignores the errors that cannot be theirs.
func (p *Planner) recordMove(change *Change, err error, now time.Duration) {
	for _, bootID := range change.addedBootIDs {
		switch known := p.targetFailures[bootID]; {
		case err == nil:
			delete(p.targetFailures, bootID)
		case errors.Is(err, object.ServiceUnavailable) || errors.Is(err, context.DeadlineExceeded):
			// Moves that run together count once.
			if now >= known.retryAt {
				known.count++
			}
			delay := max(targetBackoff.GetDelay(known.count-1), 2*(now-change.startedAt))
			p.targetFailures[bootID] = targetFailure{known.count, err, max(known.retryAt, now+delay)}
		}
	}
}

// recordFailedStores keeps, across changes of the leader, since when the leaders have reported each store as failed.
func (h *history) recordFailedStores(report *pb.RangeReport, now time.Duration) {
	if report.Location.LeaderStoreId == 0 {
		return
	}
	maps.DeleteFunc(h.failedSince, func(storeID uint64, _ time.Duration) bool { return !slices.Contains(report.FailedStoreIds, storeID) })
	for _, storeID := range report.FailedStoreIds {
		if h.failedSince == nil {
			h.failedSince = map[uint64]time.Duration{}
		}
		if _, isKnown := h.failedSince[storeID]; !isKnown {
			h.failedSince[storeID] = now
		}
	}
}

// hasFailedFor reports whether the range's leaders have had no use of a store for duration, although it may send heartbeats.
func (h *history) hasFailedFor(storeID uint64, duration time.Duration) bool {
	since, isFailed := h.failedSince[storeID]
	return isFailed && h.seenAt-since >= max(duration, minFailureDuration)
}

// ListFailures describes how a metadata node that sends heartbeats fails its peers.
func (p *Planner) ListFailures(node *pb.NodeReport) (causes []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rangeCount := 0
	for _, known := range p.histories {
		if known.hasFailedFor(node.StoreId, 0) {
			rangeCount++
		}
	}
	if rangeCount > 0 {
		causes = append(causes, fmt.Sprintf("the leaders of %d ranges cannot reach it, or its disk hangs", rangeCount))
	}
	if known := p.targetFailures[node.BootId]; known.count > 1 && p.plannedAt < known.retryAt+maxTargetDelay {
		causes = append(causes, fmt.Sprintf("replicas cannot be moved to it: %v", known.cause))
	}
	return causes
}
