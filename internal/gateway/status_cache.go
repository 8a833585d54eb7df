package gateway

import "sync"

const maxCachedStatusCount = 1 << 15

// statusCache holds facts that never change. It is emptied when it is full.
type statusCache struct {
	mutex    sync.Mutex
	statuses map[[16]byte]bool
}

func (c *statusCache) getStatus(id [16]byte) (status, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status, found = c.statuses[id]
	return status, found
}

func (c *statusCache) setStatus(id [16]byte, status bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.statuses == nil || len(c.statuses) == maxCachedStatusCount {
		c.statuses = map[[16]byte]bool{}
	}
	c.statuses[id] = status
}
