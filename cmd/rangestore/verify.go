package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin/verify"
)

type verifyCommand struct {
	Bucket       string `arg:"" help:"Name of the bucket."`
	Prefix       string `type:"verbatim" help:"Verify only the keys with this prefix."`
	Since        string `placeholder:"TIME" help:"Verify only the versions that were committed at or after this cluster time, such as 2030-01-31T22:00:00Z."`
	Until        string `placeholder:"TIME" help:"Verify only the versions that were committed before this cluster time."`
	MetadataOnly bool   `env:"-" help:"Read no object bytes. Count the locks and delete markers, and list each in the report."`
	Report       string `type:"path" placeholder:"FILE" help:"File ending in .csv or .json that gets each version with its checksum and lock."`
	Checkpoint   string `type:"path" placeholder:"FILE" help:"File that keeps the progress. Repeat the command to resume from it."`
	adminFlags   `embed:""`
}

func (c *verifyCommand) makeOptions() (options verify.Options, err error) {
	options = verify.Options{Bucket: c.Bucket, Prefix: c.Prefix, IsMetadataOnly: c.MetadataOnly, ReportFile: c.Report, CheckpointFile: c.Checkpoint}
	if c.Since != "" {
		options.Since, err = parseTimeFlag("--since", c.Since)
	}
	if err == nil && c.Until != "" {
		if options.Until, err = parseTimeFlag("--until", c.Until); err == nil && !options.Since.Before(options.Until) {
			err = fmt.Errorf("--until is %q, expected a time after --since %q", c.Until, c.Since)
		}
	}
	return options, err
}

func printAudit(result verify.Result) {
	audit := result.Audit
	fmt.Printf("%d versions with %s, and %d delete markers. No object bytes were read.\n", result.VersionCount,
		humanize.IBytes(uint64(result.TotalBytes)), audit.DeleteMarkerCount)
	fmt.Printf("At %s, %d had COMPLIANCE retention, %d GOVERNANCE retention, %d a legal hold, and %d no lock.\n",
		audit.Time.Format(time.RFC3339), audit.ComplianceCount, audit.GovernanceCount, audit.LegalHoldCount, audit.UnlockedCount)
}

func (c *verifyCommand) Run(ctx context.Context) error {
	options, err := c.makeOptions()
	if err != nil {
		return err
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	display := newVerificationDisplay(c.MetadataOnly)
	options.OnProgress = display.updateProgress
	result, err := verify.CheckBucket(ctx, client, options)
	if err != nil {
		return err
	}
	display.printProgress(result, "\n")
	err = c.printResult(result, func() {
		if c.MetadataOnly {
			printAudit(result)
			return
		}
		for _, failure := range result.Failures {
			fmt.Printf("%q version %s: %s\n", failure.Key, failure.VersionID, failure.Error)
		}
		existingCount := result.VersionCount - result.DeletedCount
		fmt.Printf("%d of %d versions are intact.\n", existingCount-result.FailureCount, existingCount)
		if result.DeletedCount > 0 {
			fmt.Printf("%d more were deleted during the verification, and not read.\n", result.DeletedCount)
		}
		if result.UnencryptedCount > 0 {
			fmt.Printf("%d are unencrypted, because the first release wrote them. A copy is encrypted.\n", result.UnencryptedCount)
		}
		if result.CustomerKeyCount > 0 {
			fmt.Printf("%d have a customer-provided key, so only the checksums of their ciphertext were compared.\n", result.CustomerKeyCount)
		}
	})
	if err == nil && result.FailureCount > 0 {
		err = fmt.Errorf("bucket %q: %d of %d versions are damaged or unreadable", c.Bucket, result.FailureCount, result.VersionCount-result.DeletedCount)
	}
	return err
}
