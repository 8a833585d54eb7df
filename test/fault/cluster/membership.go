package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxNodePortCount is the number of ports that one node needs at most.
const maxNodePortCount = 4

// AddNode starts a node with a new name and address. The methods in this file must not overlap other calls on c.
func (c *Cluster) AddNode(role Role, failureDomain string) (*Node, error) {
	if (c.lastPort-firstPort)%portBlockSize+maxNodePortCount >= portBlockSize {
		if err := c.reservePorts(); err != nil {
			return nil, err
		}
	}
	node := c.addNode(role)
	node.FailureDomain = failureDomain
	node.arguments = append(node.arguments, c.joinFlags...)
	return node, errors.Join(c.Network.startProxy(node), node.SetClockOffset(0), c.mountDisk(node), node.Start())
}

// RemoveNode kills a node permanently and erases its disk. Admin commands, gateways and new nodes get the
// remaining metadata nodes as their --join; the other nodes keep their old list.
func (c *Cluster) RemoveNode(node *Node) error {
	Kill(node)
	c.nodes = slices.DeleteFunc(slices.Clone(c.nodes), func(other *Node) bool { return other == node })
	c.joinFlags[slices.Index(c.joinFlags, "--join")+1] = c.formatJoinList()
	for _, gateway := range c.ListNodes(Gateway) {
		gateway.arguments[slices.Index(gateway.arguments, "--join")+1] = c.formatJoinList()
	}
	return errors.Join(node.getCrashError(), node.EraseDisk())
}

func (c *Cluster) formatJoinList() string {
	var addresses []string
	for _, node := range c.ListNodes(Metadata) {
		addresses = append(addresses, node.proxyAddress)
	}
	return strings.Join(addresses, ",")
}

// SetNodeState runs rangestore node COMMAND without waiting for its effect.
func (c *Cluster) SetNodeState(command string, node *Node) error {
	_, err := c.RunCommand(context.Background(), "node", command, node.Name, "--no-wait")
	return err
}

// WaitUntilDecommissioned waits until the status shows that state for node.
func (c *Cluster) WaitUntilDecommissioned(node *Node) error {
	return c.WaitUntil(func() error {
		status, err := c.GetStatus()
		if err != nil {
			return err
		}
		for _, listed := range status.Nodes {
			if listed.Name == node.Name && listed.State == "decommissioned" {
				return nil
			}
		}
		return fmt.Errorf("%v is not decommissioned: %s", node, strings.Join(strings.Fields(string(status.Checks)), " "))
	})
}

// HasCheck reports whether the health check with code fails.
func (s *Status) HasCheck(code string) bool {
	type check struct {
		Code string `json:"code"`
	}
	var checks []check
	_ = json.Unmarshal(s.Checks, &checks) // Checks is absent if all pass.
	return slices.Contains(checks, check{code})
}
