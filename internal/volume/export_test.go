package volume

// SimulateLoad makes the client choose volumes as if many writes were in progress, or ends that.
func (c *Client) SimulateLoad(isLoaded bool) {
	if isLoaded {
		c.writeCount.Add(maxSparseWriteCount)
	} else {
		c.writeCount.Add(-maxSparseWriteCount)
	}
}

const SharingPeriod = sharingPeriod
