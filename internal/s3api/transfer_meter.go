package s3api

import (
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
)

const (
	// minMeteredSize is the size of an object body from which its bytes count as they pass, and its time counts apart.
	minMeteredSize = 256 << 10
	// meterBatchSize bounds the updates of the shared counter.
	meterBatchSize = 128 << 10
)

// transferMeter measures a large object body. In any other request it stays zero.
type transferMeter struct {
	call        *call
	way         direction
	pendingSize int
	// start counts from Server.startedAt, and is 0 before the first byte. duration is 0 before the last.
	start, duration time.Duration
}

func (c *call) meterUpload() io.Reader {
	c.transfer = transferMeter{call: c, way: received}
	return &c.transfer
}

func (c *call) meterDownload() gateway.Client {
	c.transfer = transferMeter{call: c, way: sent}
	return &c.transfer
}

func (c *call) countUnmeteredBytes(way direction, size int64) {
	if c.transfer.call == nil {
		c.countObjectBytes(way, size)
	}
}

func (m *transferMeter) Read(destination []byte) (int, error) {
	m.startTransfer()
	count, err := m.call.identity.Payload.Read(destination)
	if m.addBytes(count); err != nil {
		m.finishTransfer()
	}
	return count, err
}

func (m *transferMeter) WriteWithin(data []byte, timeout time.Duration) (int, error) {
	m.startTransfer()
	count, err := m.call.response.WriteWithin(data, timeout)
	m.addBytes(count)
	return count, err
}

func (m *transferMeter) WaitUntilWritable() (int, error) { return m.call.response.WaitUntilWritable() }

func (m *transferMeter) startTransfer() {
	if m.start == 0 {
		m.start = time.Since(m.call.server.startedAt)
	}
}

func (m *transferMeter) addBytes(count int) {
	if m.pendingSize += count; m.pendingSize >= meterBatchSize {
		m.call.countObjectBytes(m.way, int64(m.pendingSize))
		m.pendingSize = 0
	}
}

// finishTransfer does nothing unless a transfer is running.
func (m *transferMeter) finishTransfer() {
	if m.start != 0 && m.duration == 0 {
		m.duration = max(1, time.Since(m.call.server.startedAt)-m.start)
		m.call.countObjectBytes(m.way, int64(m.pendingSize))
		m.call.server.metrics.transferDurations.Observe(m.duration.Seconds())
	}
}
