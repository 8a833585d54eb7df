package site

import (
	"cmp"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// Monitor follows the successive Pullers of one bucket.
type Monitor struct {
	// NeedsSweep is notified when the bucket may have new diverged versions or unused copies.
	NeedsSweep wakeup.Signal

	mutex sync.Mutex
	// control is the last control record that a command has returned.
	control controlRecord
	// census is the size of an import's source, which the cursor gets only when the inbox has space.
	census *pb.VersionTotals
	// versionCount is that of an import's bucket.
	versionCount int64
	// oldestChangeUs is the time of the oldest change that is known not to be finished, or 0.
	oldestChangeUs int64
	finishCount    uint64
}

// NewMonitor returns a Monitor that knows nothing yet.
func NewMonitor() *Monitor { return &Monitor{NeedsSweep: wakeup.NewSignal()} }

func (m *Monitor) observeControl(control controlRecord, needsSweep bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.control = control; control.LastPage == control.FinishedPage {
		m.oldestChangeUs = 0
	}
	if needsSweep {
		m.NeedsSweep.NotifyWaiter()
	}
}

func (m *Monitor) observeFinish(control controlRecord, needsSweep bool) {
	m.observeControl(control, needsSweep)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.oldestChangeUs, m.finishCount = 0, m.finishCount+1
}

func (m *Monitor) observeCursor(control controlRecord) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A release may have finished since the command.
	if control.FinishedPage >= m.control.GetFinishedPage() {
		m.control = control
	}
}

func (m *Monitor) observePendingChange(timeUs int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.oldestChangeUs = cmp.Or(m.oldestChangeUs, timeUs)
}

// GetFinishCount returns the number of releases that have finished.
func (m *Monitor) GetFinishCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.finishCount
}

// GetStatus returns the fields that a Puller knows, at the wall time nowUs.
func (m *Monitor) GetStatus(nowUs int64) *pb.PullStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cursor, progress := m.control.cursor, m.control.progress
	status := &pb.PullStatus{
		IsScanning: cursor.GetPosition() != nil && (cursor.Scan != nil || cursor.MinRound != 0 && cursor.ScanId != progress.GetScanId()),
		Cut:        progress.GetCut(), CutEpoch: progress.GetEpoch(),
		PendingBytes: max(0, cursor.GetOffsets().GetContentBytes()-progress.GetOffsets().GetContentBytes()),
	}
	if oldestChangeUs := cmp.Or(m.control.getDroppedTime(), m.oldestChangeUs); oldestChangeUs != 0 {
		status.LagUs = max(0, nowUs-oldestChangeUs)
	}
	return status
}

// getDroppedTime returns PullCursor.DroppedTimeUs until the scan that has replaced those pages has ended, and then 0.
func (c controlRecord) getDroppedTime() int64 {
	if c.progress.GetScanId() == c.cursor.GetScanId() {
		return 0
	}
	return c.cursor.GetDroppedTimeUs()
}
