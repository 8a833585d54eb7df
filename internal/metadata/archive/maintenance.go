package archive

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clock"
)

const (
	// collectionInterval is the pause between two listings by the leader of the system range. No other store lists the archive.
	collectionInterval = 10 * time.Second
	// pausePerBlob keeps the passes over a large archive below a tenth of a core.
	pausePerBlob       = 60 * time.Microsecond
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
		if r.isSystemRange() {
			return true
		}
	}
	return false
}

// runPass answers audits unless the listing fails.
func (c *collector) runPass(ctx context.Context, audits []pendingAudit) (blobCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	scan, err := c.Blobs.ScanBlobs(ctx)
	if err != nil {
		return 0, err
	}
	return c.processScan(ctx, scan, audits)
}

func (c *collector) processScan(ctx context.Context, scan archivestore.Scan, audits []pendingAudit) (blobCount int, err error) {
	pass := &collection{collector: c, scan: scan}
	if pass.overview, err = readOverview(ctx, scan); err != nil {
		return 0, err
	}
	err = pass.readManifestsAndTails(ctx)
	pass.answerAudits(audits)
	return pass.blobCount, errors.Join(err, pass.collectBlobs(ctx), pass.convertBlobs(ctx))
}
