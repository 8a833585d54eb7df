package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/rangestore/rangestore/internal/admin/verify"
)

const progressBarWidth = 30

type verifyCommand struct {
	Bucket     string `arg:"" help:"Name of the bucket."`
	Prefix     string `type:"verbatim" help:"Verify only the keys with this prefix."`
	Report     string `type:"path" placeholder:"FILE" help:"File ending in .csv or .json that gets each version with its checksum and lock."`
	Checkpoint string `type:"path" placeholder:"FILE" help:"File that keeps the progress. Repeat the command to resume from it."`
	adminFlags `embed:""`
}

func printVerificationProgress(progress verify.Result, ending string) {
	fraction := 1.0
	if progress.CheckedBytes < progress.TotalBytes {
		fraction = float64(progress.CheckedBytes) / float64(progress.TotalBytes)
	}
	fmt.Fprintf(os.Stderr, "[%-*s] %3.0f%%  %s of %s, %d versions, %d damaged  %s", progressBarWidth, strings.Repeat("#", int(fraction*progressBarWidth)),
		100*fraction, humanize.IBytes(uint64(progress.CheckedBytes)), humanize.IBytes(uint64(progress.TotalBytes)), progress.VersionCount,
		progress.FailureCount, ending)
}

func (c *verifyCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	ending, interval := "\n", 10*time.Second
	if term.IsTerminal(int(os.Stderr.Fd())) {
		ending, interval = "\r", 100*time.Millisecond
	}
	printedAt := time.Now()
	options := verify.Options{Bucket: c.Bucket, Prefix: c.Prefix, ReportFile: c.Report, CheckpointFile: c.Checkpoint}
	options.OnProgress = func(progress verify.Result) {
		if time.Since(printedAt) >= interval {
			printedAt = time.Now()
			printVerificationProgress(progress, ending)
		}
	}
	result, err := verify.CheckBucket(ctx, client, options)
	if err != nil {
		return err
	}
	printVerificationProgress(result, "\n")
	err = c.printResult(result, func() {
		for _, failure := range result.Failures {
			fmt.Printf("%q version %s: %s\n", failure.Key, failure.VersionID, failure.Error)
		}
		fmt.Printf("%d of %d versions are intact.\n", result.VersionCount-result.FailureCount, result.VersionCount)
		if result.UnencryptedCount > 0 {
			fmt.Printf("%d are unencrypted, because the first release wrote them. A copy is encrypted.\n", result.UnencryptedCount)
		}
		if result.CustomerKeyCount > 0 {
			fmt.Printf("%d have a customer-provided key, so only the checksums of their ciphertext were compared.\n", result.CustomerKeyCount)
		}
	})
	if err == nil && result.FailureCount > 0 {
		err = fmt.Errorf("bucket %q: %d of %d versions are damaged or unreadable", c.Bucket, result.FailureCount, result.VersionCount)
	}
	return err
}
