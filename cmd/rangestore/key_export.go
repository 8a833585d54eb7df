package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

type keyExportCommand struct {
	adminFlags `embed:""`
	Peer       string `required:"" help:"Name of the other site."`
	Output     string `required:"" type:"path" placeholder:"FILE" help:"File for the export, which holds the secrets."`
}

func (c *keyExportCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	export, err := client.ExportKeys(ctx, c.Peer)
	if err != nil {
		return err
	}
	if err := writeSecretMessage(c.Output, export); err != nil {
		return err
	}
	if ids := systemstate.ListOmittedAccounts(export); len(ids) > 0 {
		return fmt.Errorf("%s lacks the accounts %s, whose records do not fit into an export; it has all else, and its import suspends those accounts",
			c.Output, strings.Join(ids, ", "))
	}
	output := map[string]any{"peer": c.Peer, "file": c.Output, "key_count": len(export.Keys), "account_count": len(export.Accounts)}
	return c.printResult(output, func() {
		fmt.Printf("Exported %d keys and %d accounts. Run `rangestore key import %s` at site %s, and then delete the file.\n",
			len(export.Keys), len(export.Accounts), c.Output, c.Peer)
	})
}

type keyImportCommand struct {
	File       string `arg:"" type:"path" help:"File that 'key export' has written at the other site."`
	adminFlags `embed:""`
}

func (c *keyImportCommand) Run(ctx context.Context) error {
	export := &pb.KeyExport{}
	if err := readMessage(c.File, "key export", export); err != nil {
		return err
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	result, err := client.ImportKeys(ctx, export)
	if err != nil {
		return err
	}
	output := map[string]any{
		"peer": result.Peer, "key_count": result.KeyCount, "account_count": result.AccountCount, "disabled_count": result.DisabledCount,
		"omissions": append([]string{}, result.Omissions...),
	}
	return c.printResult(output, func() {
		fmt.Printf("Imported %d keys and %d accounts from site %s, and disabled %d that the file lacks.\n",
			result.KeyCount, result.AccountCount, result.Peer, result.DisabledCount)
		for _, omission := range result.Omissions {
			fmt.Printf("Omitted: %s.\n", omission)
		}
	})
}
