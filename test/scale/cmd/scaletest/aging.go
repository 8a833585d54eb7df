package main

import (
	"context"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/test/scale"
)

type addVolumesCommand struct {
	scale.AgedVolumes `embed:""`
}

func (c *addVolumesCommand) Run(ctx context.Context, client *admin.Client, dataset scale.Dataset) error {
	return scale.AddVolumes(ctx, client, dataset.Bucket, c.AgedVolumes)
}

type addAccountsCommand struct {
	scale.Accounts `embed:""`
}

func (c *addAccountsCommand) Run(ctx context.Context, client *admin.Client) error {
	return printResult(scale.AddAccounts(ctx, client, c.Accounts))
}
