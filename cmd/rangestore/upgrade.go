package main

import (
	"context"
	"fmt"
)

type upgradeCommands struct {
	Finalize upgradeFinalizeCommand `cmd:"" help:"Raise the cluster version once every node runs the new release. Older releases cannot run afterwards."`
}

type upgradeFinalizeCommand struct {
	adminFlags `embed:""`
	KeepGrants bool `env:"-" help:"Keep the listed grants, which may be for an earlier bucket of their name."`
}

func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	version, err := client.FinalizeUpgrade(ctx, c.KeepGrants)
	if err != nil {
		return err
	}
	return c.printResult(map[string]uint32{"cluster_version": version}, func() { fmt.Printf("The cluster version is %d.\n", version) })
}
