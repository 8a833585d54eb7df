package main

import (
	"context"
	"fmt"
	"os"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
)

type upgradeCommands struct {
	Finalize upgradeFinalizeCommand `cmd:"" help:"Migrate older data, and raise the cluster version, once every node runs the new release. Older releases cannot run afterwards."`
}

type upgradeFinalizeCommand struct {
	adminFlags      `embed:""`
	SkipAbsentNodes bool `env:"-" help:"Finalize although nodes are down. They can return only with the new release."`
	SkipFailedDisks bool `env:"-" help:"Finalize although disks have failed."`
	KeepGrants      bool `env:"-" help:"Keep the grants that status lists, which may be for an earlier bucket of their name."`
}

func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	options := &pb.UpgradeOptions{
		SkipsAbsentNodes: c.SkipAbsentNodes, SkipsFailedDisks: c.SkipFailedDisks, KeepsAmbiguousGrants: c.KeepGrants,
	}
	revoked, err := client.MigrateData(ctx, options)
	if err != nil {
		return err
	}
	for _, line := range admin.DescribeRevokedGrants(revoked) {
		fmt.Fprintln(os.Stderr, line)
	}
	version, err := client.FinalizeUpgrade(ctx, options)
	if err != nil {
		return err
	}
	return c.printResult(map[string]uint32{"cluster_version": version}, func() { fmt.Printf("The cluster version is %d.\n", version) })
}
