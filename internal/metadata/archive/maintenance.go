package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// The leader of the system range lists the archive every collectionInterval, and the other stores every auditInterval.
	collectionInterval = 10 * time.Second
	auditInterval      = 5 * time.Minute
	// pausePerBlob keeps the passes over a large archive below a tenth of a core.
	pausePerBlob       = 300 * time.Microsecond
	maintenanceTimeout = 10 * time.Minute
)

// auditedRange is what the archive must restore of a range: its checkpoint, or a later base.
type auditedRange struct {
	tracked    *trackedRange
	checkpoint Position
}

func (w *Writer) runMaintenance(ctx context.Context) {
	var listedAt time.Time
	var collecting *collector
	for pause := time.Duration(0); clock.WaitForDuration(ctx, max(pause, collectionInterval)) == nil; {
		audited, leadsSystemRange := w.listAuditedRanges()
		if pause = 0; !leadsSystemRange {
			collecting = nil
		} else if collecting == nil {
			collecting = newCollector(w)
		}
		if collecting == nil && (len(audited) == 0 || time.Since(listedAt) < auditInterval) {
			continue
		}
		passContext, cancel := context.WithTimeout(ctx, maintenanceTimeout)
		listedAt = time.Now()
		listing, err := w.Blobs.ListBlobs(passContext)
		pause = time.Duration(len(listing.Blobs)) * pausePerBlob
		blobs := newCatalog(listing)
		if err == nil && listing.IsComplete {
			w.auditRanges(audited, blobs)
		}
		if err == nil && collecting != nil {
			err = collecting.collectBlobs(passContext, blobs, listing.IsComplete)
		}
		if cancel(); err != nil && ctx.Err() == nil {
			w.Logger.Warn("maintenance of the metadata archive failed and will be retried", "error", err)
		}
	}
}

func (w *Writer) listAuditedRanges() (audited []auditedRange, leadsSystemRange bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, r := range w.ranges {
		leadsSystemRange = leadsSystemRange || keys.RangeKey(r.state.Range.StartKey).GetSpace() == keys.SpaceSystem
		// A range that has just split or begun an era may depend on a tail.
		if r.isRestorable() && r.checkpoint.BaseSize != 0 && r.checkpoint.Cursor.Position.EraId == r.state.Applied.Position.EraId {
			audited = append(audited, auditedRange{r, ConvertPosition(r.checkpoint.Cursor.Position)})
		}
	}
	return audited, leadsSystemRange
}

// auditRanges starts a new base for each range of which a blob is lost. blobs was listed after audited.
func (w *Writer) auditRanges(audited []auditedRange, blobs catalog) {
	restorable := blobs.findRestorableProgress(mayBeReadable)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, a := range audited {
		progress, isFound := restorable[Position{a.checkpoint.RangeID, a.checkpoint.Epoch, a.checkpoint.EraID, 0}]
		if (!isFound || progress < a.checkpoint.Progress) && a.tracked.ctx.Err() == nil {
			w.Logger.Error("the archive of a range has lost a blob and needs a new base", "range", fmt.Sprintf("%016x", a.tracked.id))
			w.updateCheckpoint(a.tracked, func(checkpoint *pb.ArchiveCheckpoint) { checkpoint.IsRestorable = false })
		}
	}
}
