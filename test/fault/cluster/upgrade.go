package cluster

// SetBinary selects the binary of later admin commands and of nodes that are added later.
func (c *Cluster) SetBinary(path string) { c.options.Binary = path }

// SetBinary selects the binary of the node's next start.
func (n *Node) SetBinary(path string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.binary = path
}

// WaitUntilSafeToStop waits until that probe of node passes.
func (c *Cluster) WaitUntilSafeToStop(node *Node) error {
	return c.WaitUntil(func() error { return node.checkProbe("safe-to-stop") })
}

// GetClusterVersion returns that field of the status.
func (c *Cluster) GetClusterVersion() (int, error) {
	var status struct {
		ClusterVersion int `json:"cluster_version"`
	}
	err := c.queryJSON(&status, "status")
	return status.ClusterVersion, err
}
