package site

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

// ObserveBacklog finds the oldest pending change if no Puller has reached it, as while the link is paused or has no source.
// emptyPage is the result of the previous call, or 0: the pending pages up to it have no change.
func (m *Monitor) ObserveBacklog(ctx context.Context, replica Replica, emptyPage uint64) uint64 {
	m.mutex.Lock()
	control, isKnown := m.control, m.oldestChangeUs != 0
	m.mutex.Unlock()
	for emptyPage = max(emptyPage, control.GetFinishedPage()); !isKnown && emptyPage < control.GetLastPage(); {
		read, _ := replica.readPageAfter(ctx, emptyPage, control) // The next call repeats a failure.
		if read == nil {
			break
		}
		if isKnown = read.header.TimeUs != 0; !isKnown {
			emptyPage = read.number
			continue
		}
		m.mutex.Lock()
		if m.oldestChangeUs == 0 && m.control.GetFinishedPage() < read.number {
			m.oldestChangeUs = read.header.TimeUs
		}
		m.mutex.Unlock()
	}
	return emptyPage
}

// GetScanPositions returns the remainder of the scan, which is read-only.
func (m *Monitor) GetScanPositions() *pb.PullCursor {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &pb.PullCursor{Scan: m.control.cursor.GetScan(), LaterScans: m.control.cursor.GetLaterScans()}
}

// ListSkippedDigests returns PullStatus.SkippedDigests. It covers the cut of an earlier GetStatus.
func (m *Monitor) ListSkippedDigests() (digests []uint64) {
	m.mutex.Lock()
	skippedVersions := m.control.GetSkippedVersions()
	m.mutex.Unlock()
	for _, skipped := range skippedVersions {
		// ForeignId is the text that the operator has typed, which may name a version of an import. Earlier releases stored none.
		ownID := object.FormatVersionID(&pb.VersionID{Sequence: skipped.Sequence, Tag: skipped.Tag, IsNull: skipped.Sequence == 0})
		ids := []string{string(skipped.ForeignId)}
		if skipped.Sequence != 0 || len(skipped.ForeignId) == 0 {
			ids = append(ids, ownID)
		}
		if mayNameNullVersion(skipped) {
			ids = append(ids, object.NullVersionID)
		}
		for _, id := range slices.Compact(ids) {
			if id != "" {
				digests = append(digests, object.DigestVersionName(skipped.ObjectKey, id))
			}
		}
	}
	return digests
}

// HasControl reports whether a Puller has read the control record.
func (m *Monitor) HasControl() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.control.LinkControl != nil
}

// MayLackSkips returns PullStatus.MayLackSkips.
func (m *Monitor) MayLackSkips() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.control.GetSkippedVersions()) >= objectstate.MaxSkippedVersionCount
}
