package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
)

const initTimeout = 2 * time.Minute

type initCommand struct {
	adminFlags    `embed:""`
	settingsFlags `embed:""`
}

type credentialsOutput struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string `json:"region,omitempty"`
}

func (o credentialsOutput) printText() {
	fmt.Printf("Access key: %s\nSecret key: %s\n", o.AccessKey, o.SecretKey)
}

func (c *initCommand) Run(ctx context.Context) error {
	settings, err := c.getSettings()
	if err != nil {
		return err
	}
	client, err := c.connectCluster()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	settings, rootKey, err := client.InitializeCluster(ctx, settings)
	if err != nil {
		return err
	}
	output := credentialsOutput{rootKey.GetId(), rootKey.GetSecret(), settings.Region}
	return c.printResult(output, output.printText)
}

type statusCommand struct {
	adminFlags `embed:""`
}

func (f *adminFlags) getStatus(ctx context.Context) (*admin.Status, error) {
	client, err := f.connectCluster()
	if err != nil {
		return nil, err
	}
	return admin.GetStatus(ctx, client.Metadata)
}

func (c *statusCommand) Run(ctx context.Context) error {
	status, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	return c.printResult(status, func() {
		fmt.Printf("Healthy: %t (%d ranges)\n", status.Healthy, status.RangeCount)
		for _, check := range status.Checks {
			fmt.Printf("\n%s %s: %s\n", check.Severity, check.Code, check.Summary)
			for _, detail := range check.Details {
				fmt.Println("  " + detail)
			}
			fmt.Println("  Remedy: " + check.Remedy)
		}
		fmt.Println()
		printNodes(status.Nodes)
	})
}

func newTable(header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

func printNodes(nodes []admin.NodeStatus) {
	table := newTable("NAME\tADDRESS\tSTATE\tLIVE\tREPLICAS\tLEADERS\tSTORED")
	defer table.Flush()
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%d\t%d\t%s\n", node.Name, node.Address, node.State, node.Live, node.ReplicaCount, node.LeaderCount,
			humanize.IBytes(uint64(node.StoredBytes+node.MetadataBytes)))
	}
}

type adminTokenCommand struct {
	adminFlags `embed:""`
}

func (c *adminTokenCommand) Run() error {
	client, err := c.connectCluster()
	if err != nil {
		return err
	}
	token := client.Credentials.GetAdminToken()
	return c.printResult(map[string]string{"admin_token": token}, func() { fmt.Println(token) })
}
