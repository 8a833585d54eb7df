package volumeplanner

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// newestVolumeCount is the number of IDs whose records a term reads first. Most open volumes are among them.
	newestVolumeCount = 1 << 16
	// The records are read again soon after the term starts, to find the changes that tasks of the
	// previous controller made late, and from then on rarely.
	secondScanDelay = time.Minute
	scanInterval    = time.Hour
	scanRetryDelay  = 200 * time.Millisecond
)

// loader reads the volume records.
type loader struct {
	*state
	*runner
	// mergeRecord requires the mutex.
	mergeRecord func(*pb.Volume)

	isScanning bool
	scanAt     time.Duration
	// resumeID is the first ID that a failed scan has not read.
	resumeID uint64
}

// startRecordScan reads the volume records if that is due.
func (l *loader) startRecordScan() {
	if l.isScanning || l.now < l.scanAt {
		return
	}
	l.isScanning = true
	hasNewestVolumes, nextID := l.hasNewestVolumes, l.resumeID
	l.startTask(func(ctx context.Context) func() {
		var err error
		if !hasNewestVolumes {
			nextID, err = l.findNewestVolumes(ctx)
		}
		isComplete := hasNewestVolumes || nextID == 0
		if err == nil {
			err = l.records.ScanVolumes(ctx, nextID, func(record *pb.Volume) {
				l.runLocked(func() { l.mergeRecord(record) })
				nextID = record.Id + 1
			})
		}
		return func() {
			l.isScanning = false
			if err != nil {
				l.logger.Warn("volume records were not loaded", "error", err)
				if l.scanAt = l.now + scanRetryDelay; hasNewestVolumes {
					l.resumeID = nextID
				}
				return
			}
			l.finishRecordScan(isComplete)
		}
	})
}

// findNewestVolumes returns the first ID of the newest volumes.
func (l *loader) findNewestVolumes(ctx context.Context) (uint64, error) {
	lastID, err := l.records.FindLastVolumeID(ctx)
	return lastID - min(lastID, newestVolumeCount), err
}

func (l *loader) finishRecordScan(isComplete bool) {
	l.hasNewestVolumes, l.resumeID = true, 0
	switch {
	case !isComplete:
	case !l.isLoaded:
		l.isLoaded, l.scanAt = true, l.now+secondScanDelay
	default:
		l.scanAt = l.now + scanInterval
	}
	l.computePlacementInputs()
}
