package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/test/scale"
)

type prepareCommand struct {
	RangeCount int `name:"ranges" default:"1" help:"Number of ranges. With 1, the cluster splits the bucket by itself."`
}

func (c *prepareCommand) Run(ctx context.Context, client *admin.Client, clients *scale.S3Clients, dataset scale.Dataset) error {
	if err := clients.CreateBucket(ctx, dataset.Bucket); err != nil {
		return err
	}
	return scale.SplitBucket(ctx, client, dataset, c.RangeCount)
}

type loadCommand struct {
	scale.LoadOptions `embed:""`
}

func (c *loadCommand) Run(ctx context.Context, client *admin.Client, dataset scale.Dataset) error {
	return printResult(scale.LoadBucket(ctx, client, dataset, c.LoadOptions, os.Stderr))
}

type checkCommand struct {
	scale.CheckOptions `embed:""`
}

func (c *checkCommand) Run(ctx context.Context, clients *scale.S3Clients, dataset scale.Dataset) error {
	return printResult(scale.CheckBucket(ctx, clients, dataset, c.CheckOptions))
}

type nightlyCommand struct {
	Agents        int            `default:"3000" help:"Agents that upload concurrently."`
	Customers     int            `default:"100" help:"Customers, each with one key prefix and one manifest."`
	PartSize      bench.ByteSize `default:"4KiB" help:"Size of a part; at least the cluster's minimum."`
	PartsPerImage int            `default:"50" help:"Mean number of parts in an image."`
	Duration      time.Duration  `default:"30s" help:"Length of the backup window."`
}

func (c *nightlyCommand) Run(ctx context.Context, endpoints scale.Endpoints, dataset scale.Dataset) error {
	result, err := bench.Run(ctx, bench.Options{Endpoints: endpoints.URLs, AccessKey: endpoints.AccessKey,
		SecretKey: endpoints.SecretKey, Region: endpoints.Region,
		Agents: c.Agents, Customers: c.Customers, PartSize: c.PartSize, PartsPerImage: c.PartsPerImage, Duration: c.Duration, Retention: time.Hour, Seed: 1,
		Bucket: dataset.Bucket, KeyPrefixes: dataset.GetNightlyPrefixes(c.Customers)}, os.Stderr)
	if err != nil {
		return err
	}
	return printResult(result, errors.Join(result.WriteText(os.Stderr), result.Check()))
}

type usageCommand struct {
	BaselineBytes int64 `help:"disk_bytes of an earlier report, to subtract."`
	PartCount     int64 `name:"parts" help:"Parts that were uploaded since that report. If given, the bytes are divided by it and not by the version count."`
}

func (c *usageCommand) Run(ctx context.Context, client *admin.Client, dataset scale.Dataset) error {
	usage, err := scale.MeasureUsage(ctx, client, dataset.Bucket)
	if err != nil {
		return err
	}
	report := struct {
		BytesPerVersion float64 `json:"bytes_per_version,omitempty"`
		BytesPerPart    float64 `json:"bytes_per_part,omitempty"`
		scale.Usage
	}{Usage: usage}
	if replicaBytes := float64(usage.DiskBytes-c.BaselineBytes) / usage.ReplicationFactor; c.PartCount > 0 {
		report.BytesPerPart = replicaBytes / float64(c.PartCount)
	} else {
		report.BytesPerVersion = replicaBytes / float64(dataset.KeyCount*dataset.VersionsPerKey)
	}
	return printResult(report, nil)
}

type rollbackCommand struct {
	scale.WriteOptions `embed:""`
}

func (c *rollbackCommand) Run(ctx context.Context, client *admin.Client, dataset scale.Dataset) error {
	return printResult(scale.AttackAndRollBack(ctx, client, dataset, c.WriteOptions, os.Stderr))
}
