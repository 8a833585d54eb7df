package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
)

type nodeCommands struct {
	List         nodeListCommand         `cmd:"" help:"List the nodes."`
	Drain        nodeDrainCommand        `cmd:"" help:"Move leadership and new writes away from a node."`
	Decommission nodeDecommissionCommand `cmd:"" help:"Move all data away from a node."`
	Activate     nodeActivateCommand     `cmd:"" help:"Cancel a drain or a decommission."`
	ConfirmDisk  nodeConfirmDiskCommand  `cmd:"" help:"State that a metadata node's disk was not restored from an image."`
}

type nodeListCommand struct {
	adminFlags `embed:""`
}

func (c *nodeListCommand) Run(ctx context.Context) error {
	status, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	return c.printResult(status.Nodes, func() { printNodes(status.Nodes) })
}

type nodeArgument struct {
	Name       string `arg:"" help:"Name of the node."`
	adminFlags `embed:""`
}

func (a *nodeArgument) setState(ctx context.Context, state pb.NodeState) error {
	client, err := a.connectCluster()
	if err != nil {
		return err
	}
	return client.SetNodeState(ctx, a.Name, state)
}

type nodeDrainCommand struct {
	nodeArgument `embed:""`
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	return c.setState(ctx, pb.NodeState_NODE_STATE_DRAINING)
}

type nodeDecommissionCommand struct {
	nodeArgument `embed:""`
}

func (c *nodeDecommissionCommand) Run(ctx context.Context) error {
	return c.setState(ctx, pb.NodeState_NODE_STATE_DECOMMISSIONING)
}

type nodeActivateCommand struct {
	nodeArgument `embed:""`
}

func (c *nodeActivateCommand) Run(ctx context.Context) error {
	return c.setState(ctx, pb.NodeState_NODE_STATE_ACTIVE)
}

type nodeConfirmDiskCommand struct {
	nodeArgument `embed:""`
}

func (c *nodeConfirmDiskCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster()
	if err != nil {
		return err
	}
	if strings.Contains(c.Name, ":") {
		return client.ConfirmDisk(ctx, c.Name)
	}
	status, err := admin.GetStatus(ctx, client.Metadata)
	if err != nil {
		return fmt.Errorf("look up node %q (its address can be given instead): %w", c.Name, err)
	}
	for _, node := range status.Nodes {
		if node.Name == c.Name {
			return client.ConfirmDisk(ctx, node.Address)
		}
	}
	return fmt.Errorf("node %q does not exist", c.Name)
}
