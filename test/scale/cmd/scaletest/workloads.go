package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/test/scale"
)

type deleteCommand struct {
	scale.DeleteOptions `embed:""`
}

// Validate resolves the ambiguity between the two embedded methods.
func (c *deleteCommand) Validate() error {
	return errors.Join(c.WriteOptions.Validate(), c.SurvivorOptions.Validate())
}

func (c *deleteCommand) Run(ctx context.Context, client *admin.Client, clients *scale.S3Clients, dataset scale.Dataset) error {
	return printResult(scale.DeleteKeys(ctx, client, clients, dataset, c.DeleteOptions, os.Stderr))
}

type listSurvivorsCommand struct {
	scale.SurvivorOptions `embed:""`
}

func (c *listSurvivorsCommand) Run(ctx context.Context, clients *scale.S3Clients, dataset scale.Dataset) error {
	return printResult(scale.ListSurvivors(ctx, clients, dataset, c.SurvivorOptions))
}

type loadHistoryCommand struct {
	scale.WriteOptions `embed:""`
}

func (c *loadHistoryCommand) Run(ctx context.Context, client *admin.Client, dataset scale.Dataset) error {
	return printResult(scale.LoadHistory(ctx, client, dataset, c.WriteOptions, os.Stderr))
}

type checkHistoryCommand struct{}

func (checkHistoryCommand) Run(ctx context.Context, clients *scale.S3Clients, dataset scale.Dataset) error {
	return printResult(scale.CheckHistory(ctx, clients, dataset))
}

type featuresCommand struct {
	scale.FeatureOptions `embed:""`
}

func (c *featuresCommand) Run(ctx context.Context, clients *scale.S3Clients) error {
	return printResult(scale.TimeFeatures(ctx, clients, c.FeatureOptions, os.Stderr))
}

type restartCommand struct {
	Executable   string        `required:"" type:"existingfile" help:"The rangestore binary."`
	BasePort     int           `default:"9000" help:"First port of the cluster."`
	SettleTime   time.Duration `default:"15s" help:"Time for elections and leader moves to end before each measurement."`
	IdleDuration time.Duration `default:"10s" help:"Length of each CPU measurement."`
}

func (c *restartCommand) Run(ctx context.Context, flags *clusterFlags) error {
	if flags.Dir == "" {
		return errors.New("--dir is required")
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{Executable: c.Executable, Directory: flags.Dir, BasePort: c.BasePort,
		ChangeSettings: func(*pb.Settings) {}})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	for _, node := range cluster.Nodes {
		if node.Role != "metadata" {
			continue
		}
		time.Sleep(c.SettleTime)
		if err := printResult(scale.MeasureRestart(ctx, cluster.Admin, node, c.IdleDuration)); err != nil {
			return err
		}
	}
	return nil
}
