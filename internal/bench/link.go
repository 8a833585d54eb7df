package bench

import "time"

const (
	slicesPerSecond = 10
	minSliceSize    = 1 << 10
	maxSliceSize    = 256 << 10
	// minReceiveBufferSize holds two segments of the loopback interface.
	minReceiveBufferSize = 128 << 10
)

// link paces the bodies of one client. The zero value has no rate limit.
type link struct {
	rate ByteRate
	// busyUntil is when the link has carried all reserved bytes.
	busyUntil time.Time
}

// getSliceSize returns the number of bytes to transfer at once.
func (l *link) getSliceSize() int {
	if l.rate == 0 {
		return maxSliceSize
	}
	return int(min(max(l.rate/slicesPerSecond, minSliceSize), maxSliceSize))
}

// getReceiveBufferSize returns a socket buffer size that keeps the kernel from hiding the rate from the server.
func (l *link) getReceiveBufferSize() int {
	return int(min(max(l.rate/4, minReceiveBufferSize), 1<<30))
}

// reserveBytes returns the time at which byteCount more bytes have crossed the link. Idle time
// is credited up to one slice interval, which absorbs late timers but not a stalled server.
func (l *link) reserveBytes(now time.Time, byteCount int) time.Time {
	if l.rate == 0 {
		return now
	}
	if l.busyUntil.IsZero() {
		l.busyUntil = now
	} else if earliest := now.Add(-time.Second / slicesPerSecond); l.busyUntil.Before(earliest) {
		l.busyUntil = earliest
	}
	l.busyUntil = l.busyUntil.Add(time.Duration(float64(byteCount) / float64(l.rate) * float64(time.Second)))
	return l.busyUntil
}

// transferMeter measures the parts or downloads of one agent. A slow transfer can outlast the
// window, so the rate is taken from the start of the agent's first transfer to the end of its last.
type transferMeter struct {
	start, end                  time.Time
	completedCount, failedCount int64
}

func (m *transferMeter) recordTransfer(start, end time.Time, isSuccess bool) {
	if m.start.IsZero() {
		m.start = start
	}
	m.end = end
	if isSuccess {
		m.completedCount++
	} else {
		m.failedCount++
	}
}

// summarizeTransfers sums meters, whose transfers each had size bytes on a link of rate.
func summarizeTransfers(meters []transferMeter, size ByteSize, rate ByteRate) Transfers {
	summary := Transfers{AgentCount: len(meters), OfferedBytesPerSecond: float64(rate) * float64(len(meters))}
	for _, meter := range meters {
		summary.CompletedCount += meter.completedCount
		summary.FailedCount += meter.failedCount
		if meter.completedCount > 0 {
			summary.AchievedBytesPerSecond += float64(meter.completedCount) * float64(size) / meter.end.Sub(meter.start).Seconds()
		}
	}
	return summary
}
