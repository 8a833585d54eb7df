package httpserver

import (
	"container/list"
	"sync"
	"time"
)

const (
	// maxUnfinishedSize bounds the bytes of all unfinished headers and TLS handshakes.
	maxUnfinishedSize = 64 << 20
	// minEvictionAge is the wait after which such a connection is closed in preference to an idle one.
	minEvictionAge = time.Second
)

// unfinishedHeaders holds the connections that are new or within a header, oldest first. Their clients are not
// authenticated, so they share one bound, at which the oldest is closed. A later header that arrives in one read never enters it.
type unfinishedHeaders struct {
	maxSize int

	mutex sync.Mutex
	// headers holds *unfinishedHeader.
	headers list.List
	size    int
}

type unfinishedHeader struct {
	connection *connection
	// element is nil once the header has been removed.
	element   *list.Element
	startedAt time.Time
	size      int
}

func (u *unfinishedHeaders) addHeader(c *connection) *unfinishedHeader {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	header := &unfinishedHeader{connection: c, startedAt: time.Now()}
	header.element = u.headers.PushBack(header)
	return header
}

// addBytes may close the connection of header itself.
func (u *unfinishedHeaders) addBytes(header *unfinishedHeader, count int) {
	u.mutex.Lock()
	if header.element != nil {
		header.size += count
		u.size += count
	}
	var evicted []*connection
	for u.size > u.maxSize {
		evicted = append(evicted, u.unlinkHeader(u.headers.Front().Value.(*unfinishedHeader)))
	}
	u.mutex.Unlock()
	for _, c := range evicted {
		c.closeSocket()
	}
}

// removeHeader returns false if the connection has been evicted.
func (u *unfinishedHeaders) removeHeader(header *unfinishedHeader) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return header.element != nil && u.unlinkHeader(header) != nil
}

// takeOldest returns the connection that the caller must close, or nil if none has waited for minAge.
func (u *unfinishedHeaders) takeOldest(minAge time.Duration) *connection {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if oldest := u.headers.Front(); oldest != nil && time.Since(oldest.Value.(*unfinishedHeader).startedAt) >= minAge {
		return u.unlinkHeader(oldest.Value.(*unfinishedHeader))
	}
	return nil
}

func (u *unfinishedHeaders) unlinkHeader(header *unfinishedHeader) *connection {
	u.headers.Remove(header.element)
	u.size -= header.size
	header.element = nil
	return header.connection
}

// startUnfinishedHeader charges the connection's input to the server's bound until finishHeader.
func (c *connection) startUnfinishedHeader() {
	if c.unfinished == nil {
		headers := &c.server.unfinished
		header := headers.addHeader(c)
		c.unfinished, c.socket.recordInput = header, func(count int) { headers.addBytes(header, count) }
		headers.addBytes(header, len(c.input.unread))
	}
}

// finishHeader returns false if the connection has been evicted.
func (c *connection) finishHeader() bool {
	header := c.unfinished
	if header == nil {
		return true
	}
	c.unfinished, c.socket.recordInput = nil, nil
	return c.server.unfinished.removeHeader(header)
}
