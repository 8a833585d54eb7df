package s3api

import (
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
)

const (
	// minMeteredSize is the size from which a body counts as a transfer. A smaller download fits the socket, and does not wait for the client.
	minMeteredSize = 256 << 10
	// meterBatchSize bounds the updates of the shared counter.
	meterBatchSize = 128 << 10
)

// transferMeter measures an upload or a large download. In any other request it stays zero.
type transferMeter struct {
	call        *call
	way         direction
	isSmall     bool
	pendingSize int
	// start counts from Server.startedAt, and is 0 before the first byte. duration is 0 before the last.
	start, duration time.Duration
}

func (c *call) meterUpload(size int64) io.Reader {
	c.transfer = transferMeter{call: c, way: received, isSmall: size != gateway.UnknownSize && size < minMeteredSize}
	return &c.transfer
}

func (c *call) meterDownload() gateway.Client {
	c.transfer = transferMeter{call: c, way: sent}
	return &c.transfer
}

func (m *transferMeter) Read(destination []byte) (int, error) {
	m.startTransfer()
	count, err := m.call.identity.Payload.Read(destination)
	if m.addBytes(count); err != nil {
		m.finishTransfer()
	}
	return count, err
}

// CheckCommit implements upload.CommitChecker.
func (m *transferMeter) CheckCommit() error { return m.call.authorizeCommit() }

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
		m.call.recordRunningTransfer()
		m.pendingSize = 0
	}
}

// finishTransfer does nothing unless a transfer is running.
func (m *transferMeter) finishTransfer() {
	if m.start != 0 && m.duration == 0 {
		m.duration = max(1, time.Since(m.call.server.startedAt)-m.start)
		m.call.countObjectBytes(m.way, int64(m.pendingSize))
		if !m.isSmall {
			m.call.server.metrics.recordTransfer(m.duration)
		}
	}
}
