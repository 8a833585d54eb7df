package archive

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// collectionInterval is the pause between two listings by the leader of the system range. No other store lists the archive.
	collectionInterval = 10 * time.Second
	// pausePerBlob keeps the passes over a large archive below a tenth of a core.
	pausePerBlob       = 300 * time.Microsecond
	maintenanceTimeout = 10 * time.Minute
)

func (w *Writer) runMaintenance(ctx context.Context) {
	var collecting *collector
	for pause := time.Duration(0); clock.WaitForDuration(ctx, max(pause, collectionInterval)) == nil; {
		audits, leadsSystemRange := w.takePendingAudits()
		if pause = 0; !leadsSystemRange {
			collecting = nil
		} else {
			if collecting == nil {
				collecting = newCollector(w)
			}
			blobCount, err := collecting.runPass(ctx, audits)
			if pause = time.Duration(blobCount) * pausePerBlob; err != nil && ctx.Err() == nil {
				w.Logger.Warn("maintenance of the metadata archive failed and will be retried", "error", err)
			}
		}
		for _, audit := range audits {
			close(audit.response)
		}
	}
}

// leadsSystemRange requires the mutex.
func (w *Writer) leadsSystemRange() bool {
	for _, r := range w.ranges {
		if keys.RangeKey(r.state.Range.StartKey).GetSpace() == keys.SpaceSystem {
			return true
		}
	}
	return false
}

// runPass answers audits unless the listing fails.
func (c *collector) runPass(ctx context.Context, audits []pendingAudit) (blobCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	listing, err := c.Blobs.ListBlobs(ctx)
	if err != nil {
		return 0, err
	}
	blobs, blobCount, isComplete := newCatalog(listing), len(listing.Blobs), listing.IsComplete
	err = c.collectBlobs(ctx, blobs, isComplete)
	c.answerAudits(audits, blobs, isComplete)
	return blobCount, err
}
