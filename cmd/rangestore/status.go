package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
)

type statusCommand struct {
	inspectFlags `embed:""`
}

func (c *statusCommand) Run(ctx context.Context) error {
	err := c.reportStatus(ctx, func(status *admin.Status) error {
		return c.printResult(status, func() { printHealth(status) })
	})
	if missing, isMissing := errors.AsType[admin.MissingControllerError](err); isMissing {
		return errors.New(missing.Summary) // The full message recommends this command.
	}
	return err
}

func printHealth(status *admin.Status) {
	fmt.Println(status.Description)
	if status.Controller != "" {
		fmt.Printf("%d nodes, %d ranges, %d volumes; controller on %s\n", len(status.Nodes), status.RangeCount, status.Volumes.Count, status.Controller)
		fmt.Printf("%s used and %s free on the storage disks\n", formatSize(status.Capacity.UsedBytes), formatSize(status.Capacity.FreeBytes))
	}
	if status.Forecast != nil {
		fmt.Println(describeForecast(status.Forecast))
	}
	if status.Archive != nil {
		fmt.Println(describeArchive(status.Archive))
	}
	if size := status.Volumes.QuarantinedBytes; size > 0 {
		fmt.Printf("%s of writes that a restart interrupted are quarantined; `rangestore range end-quarantine` frees them\n",
			humanize.IBytes(uint64(size)))
	}
	if volumes := status.Volumes; volumes.ReencodingCount > 0 {
		fmt.Printf("%d volumes hold copies that await re-encoding; %s are re-encoded\n",
			volumes.ReencodingCount, humanize.IBytes(uint64(volumes.ReencodedBytes)))
	}
	for _, site := range status.Sites {
		fmt.Printf("Site %s: this site is the primary of %d buckets and the secondary of %d, %d incomplete; lag %.1f s, %s pending\n",
			site.Peer, site.PrimaryCount, site.SecondaryCount, site.IncompleteCount, site.LagSeconds, formatSize(site.PendingBytes))
	}
	for _, running := range status.Imports {
		fmt.Println(summarizeImport(running))
	}
	if status.Conversion != nil {
		fmt.Println(describeConversion(status.Conversion))
	}
	for _, check := range status.Checks {
		fmt.Printf("\n%s %s: %s (%d)\n", check.Severity, check.Code, check.Summary, check.Count)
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
}

func describeForecast(forecast *admin.Forecast) string {
	description := fmt.Sprintf("%s of objects fit at %d+%d", formatSize(forecast.UsableBytes), forecast.DataCount, forecast.ParityCount)
	if forecast.DataCount == 1 {
		description = fmt.Sprintf("%s of objects fit as %d copies", formatSize(forecast.UsableBytes), forecast.ParityCount+1)
	}
	if forecast.DaysUntilFull != nil {
		description += fmt.Sprintf(", for %.0f days at the recent growth", math.Floor(*forecast.DaysUntilFull))
	}
	description += fmt.Sprintf("; new objects survive the loss of any %d storage nodes", forecast.ParityCount)
	if forecast.SurvivesDomainLoss {
		description += ", or of one failure domain"
	}
	return description
}

func describeArchive(archive *admin.ArchiveStatus) string {
	switch {
	case archive.IncompleteRangeCount > 0:
		return fmt.Sprintf("The metadata archive is incomplete: %d ranges await a snapshot", archive.IncompleteRangeCount)
	case archive.UnreportedRangeCount > 0:
		return fmt.Sprintf("The metadata archive lags by at least %.1f s; %d ranges have not reported", archive.Lag, archive.UnreportedRangeCount)
	default:
		return fmt.Sprintf("The metadata archive lags by %.1f s", archive.Lag)
	}
}

func newTable(header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

func printNodes(nodes []admin.NodeStatus) {
	table := newTable("NAME\tROLE\tADDRESS\tSTATE\tLIVE\tREPLICAS\tLEADERS\tSTORED")
	defer table.Flush()
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%t\t%d\t%d\t%s\n", node.Name, node.Role, node.Address, node.State, node.Live, node.ReplicaCount,
			node.LeaderCount, humanize.IBytes(uint64(node.StoredBytes+node.MetadataBytes)))
	}
}
