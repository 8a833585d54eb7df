package volume

import "github.com/rangestore/rangestore/internal/slownode"

// SetExclusions names the slow disks. They are the last choice for writes and reads.
func (c *Client) SetExclusions(exclusions *slownode.Set) {
	h := c.health
	h.mutex.Lock()
	h.exclusions = exclusions
	for _, disk := range h.diskList {
		disk.isExcluded.Store(exclusions.HasDisk(disk.address, disk.diskID))
	}
	h.mutex.Unlock()
	for _, disk := range c.listOpenDisks() {
		if disk.isSlow() {
			c.requestRefresh()
		}
	}
}

func (d *diskHealth) isSlow() bool { return d.isExcluded.Load() }
