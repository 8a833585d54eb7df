package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
)

type bucketListCommand struct {
	inspectFlags `embed:""`
}

func (c *bucketListCommand) Run(ctx context.Context) error {
	client, err := c.connectInspector(ctx)
	if err != nil {
		return err
	}
	usages, err := admin.ListBucketUsage(ctx, client)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(usages, func(usage admin.BucketUsage) bool { return usage.IsUnavailable }) {
		fmt.Fprintln(os.Stderr, "The usage of some buckets is unknown, because their ranges do not answer; `rangestore status` names the cause.")
	}
	return c.printResult(usages, func() { printUsage(usages...) })
}

type bucketUsageCommand struct {
	bucketArgument `embed:""`
	inspectFlags   `embed:""`
}

func (c *bucketUsageCommand) Run(ctx context.Context) error {
	client, err := c.connectInspector(ctx)
	if err != nil {
		return err
	}
	usage, err := client.GetBucketUsage(ctx, c.Bucket)
	if err != nil {
		return err
	}
	return c.printResult(usage, func() { printUsage(usage) })
}

func formatSize(size int64) string { return humanize.IBytes(uint64(size)) }

func printUsage(usages ...admin.BucketUsage) {
	if slices.ContainsFunc(usages, func(usage admin.BucketUsage) bool { return !usage.IsComplete && !usage.IsUnavailable }) {
		fmt.Fprintln(os.Stderr,
			"Usage is incomplete: it is counted in the background after `rangestore upgrade finalize` and after a recovery.")
	}
	table := newTable("BUCKET\tOBJECTS\tVERSIONS\tSIZE\tDELETE MARKERS\tUPLOADS\tUPLOAD SIZE\tLAST WRITE\tQUOTA")
	defer table.Flush()
	for _, usage := range usages {
		if usage.IsUnavailable {
			fmt.Fprintf(table, "%s\t?\t?\t?\t?\t?\t?\t?\t%s\n", usage.Name, formatQuota(usage.QuotaBytes, usage.IsQuotaExceeded))
			continue
		}
		lastWrite := "-"
		if !usage.LastWrite.IsZero() {
			lastWrite = usage.LastWrite.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%d\t%d\t%s\t%s\t%s\n", usage.Name, usage.ObjectCount, usage.VersionCount,
			formatSize(usage.VersionBytes), usage.DeleteMarkerCount, usage.UploadCount, formatSize(usage.UploadBytes), lastWrite,
			formatQuota(usage.QuotaBytes, usage.IsQuotaExceeded))
	}
}

func formatQuota(maxBytes int64, isExceeded bool) string {
	switch {
	case maxBytes == 0:
		return "-"
	case isExceeded:
		return formatSize(maxBytes) + " (exceeded)"
	}
	return formatSize(maxBytes)
}

// parseQuota returns 0 for "none" and for an empty text. It refuses a size of 0, which could mean no limit or no writes.
func parseQuota(text string) (int64, error) {
	if text == "" || strings.EqualFold(text, "none") {
		return 0, nil
	}
	var size byteSize
	if err := size.UnmarshalText([]byte(text)); err != nil || size <= 0 {
		return 0, fmt.Errorf("--quota is %q, expected a positive size such as 500GB or 2TiB, or none", text)
	}
	return int64(size), nil
}
