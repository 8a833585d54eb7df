package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/internal/devcluster"
)

const (
	// demoPartSize scales parts down, so that the demo needs little disk space.
	demoPartSize = 4 << 10
	// demoBytesInFlight limits the number of agents if the cluster requires larger parts.
	demoBytesInFlight = 16 << 20
	demoMaxAgentCount = 64
	demoDuration      = 5 * time.Second
)

type benchCommand struct {
	bench.Options `embed:""`
	outputFlags   `embed:""`
}

func (c *benchCommand) Run(ctx context.Context) error {
	result, err := bench.Run(ctx, c.Options, os.Stderr)
	if err != nil {
		return err
	}
	if err := c.printResult(result, func() { _ = result.WriteText(os.Stdout) }); err != nil {
		return err
	}
	return result.Check()
}

func runDemo(ctx context.Context, cluster *devcluster.Cluster) error {
	settings, err := cluster.Admin.GetSettings(ctx)
	if err != nil {
		return err
	}
	partSize := max(demoPartSize, settings.MinPartSize)
	fmt.Println("Running a nightly backup: locked multipart images, If-Match manifests, listings and restores.")
	command := benchCommand{Options: bench.Options{Endpoints: cluster.Endpoints, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey,
		Region: cluster.Region, CAFile: cluster.CAFile, Agents: int(min(demoMaxAgentCount, max(1, demoBytesInFlight/partSize))), Customers: 4,
		PartSize: bench.ByteSize(partSize), PartsPerImage: 16, Duration: demoDuration, Retention: time.Hour, Seed: 1}}
	return command.Run(ctx)
}
