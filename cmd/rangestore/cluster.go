package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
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
		fmt.Printf("%s\n%d nodes, %d ranges, %d volumes; controller on %s\n", status.Description, len(status.Nodes), status.RangeCount, status.Volumes.Count, status.Controller)
		for _, check := range status.Checks {
			fmt.Printf("\n%s %s: %s\n", check.Severity, check.Code, check.Summary)
			for _, detail := range check.Details {
				fmt.Println("  " + detail)
			}
			fmt.Println("  Remedy: " + check.Remedy)
		}
		for _, progress := range status.Progress {
			fmt.Println("\n" + describeProgress(progress))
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

type settingsCommand struct {
	adminFlags    `embed:""`
	settingsFlags `embed:""`
}

func (c *settingsCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster()
	if err != nil {
		return err
	}
	settings, err := client.UpdateSettings(ctx, c.applyFlags)
	if err != nil {
		return err
	}
	formatDuration := func(microseconds int64) string { return (time.Duration(microseconds) * time.Microsecond).String() }
	values := map[string]string{
		"region": settings.Region, "erasure-code": fmt.Sprintf("%d+%d", settings.ErasureCode.GetDataCount(), settings.ErasureCode.GetParityCount()),
		"replica-count": fmt.Sprint(settings.ReplicaCount),
		"min-part-size": humanize.IBytes(uint64(settings.MinPartSize)), "range-max-size": humanize.IBytes(uint64(settings.RangeMaxSize)),
		"reclaim-delay": formatDuration(settings.ReclaimDelayUs), "commit-floor": formatDuration(settings.CommitFloorUs),
		"repair-delay": formatDuration(settings.RepairDelayUs), "scrub-interval": formatDuration(settings.ScrubIntervalUs),
		"lifecycle-day": formatDuration(settings.LifecycleDayUs),
	}
	return c.printResult(values, func() {
		table := newTable("SETTING\tVALUE")
		defer table.Flush()
		for _, name := range slices.Sorted(maps.Keys(values)) {
			fmt.Fprintf(table, "%s\t%s\n", name, values[name])
		}
	})
}
