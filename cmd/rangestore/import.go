package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// importProgressInterval separates the lines that a waiting command prints.
	importProgressInterval = 10 * time.Second
	// maxPrintedSkipCount bounds the skipped versions in the text of `import finish`.
	maxPrintedSkipCount = 20
)

type importCommands struct {
	Start  importStartCommand  `cmd:"" help:"Create a bucket, and copy one at an S3 service into it, with its version IDs, dates and locks."`
	Status importStatusCommand `cmd:"" help:"Show the progress of imports, and the time that remains."`
	Set    importSetCommand    `cmd:"" help:"Replace the credentials or the settings of an import."`
	Skip   importSkipCommand   `cmd:"" help:"Give up a version that blocks an import."`
	Finish importFinishCommand `cmd:"" help:"After the writers of the source have stopped: run a final pass, and accept writes here."`
	Cancel importCancelCommand `cmd:"" help:"End an import, and keep what has arrived as an ordinary bucket."`
}

// importSettingFlags are the optional settings of an import.
type importSettingFlags struct {
	Region    *string        `env:"-" placeholder:"us-east-1" help:"Region for which the requests to the source are signed."`
	CAFile    string         `name:"ca-file" env:"-" type:"path" placeholder:"FILE" help:"PEM certificates that verify the source."`
	Bandwidth string         `env:"-" placeholder:"SIZE" help:"Bytes per second that are read from the source: 500MiB or none."`
	Interval  *time.Duration `env:"-" placeholder:"10m" help:"Pause between two passes."`
}

// readSettings takes "" for no credentials.
func (f *importSettingFlags) readSettings(credentialsPath string) (settings *pb.ImportSettings, err error) {
	settings = &pb.ImportSettings{Region: f.Region, IntervalUs: convertDuration(f.Interval)}
	if settings.Bandwidth, err = parseBandwidth(f.Bandwidth); err != nil {
		return nil, err
	}
	if f.CAFile != "" {
		if settings.CaCertificates, err = os.ReadFile(f.CAFile); err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
	}
	if credentialsPath != "" {
		read, err := readCredentialsFile(credentialsPath)
		if err != nil {
			return nil, err
		}
		settings.Credentials = &pb.ImportCredentials{AccessKey: read.AccessKey, SecretKey: read.SecretKey, SessionToken: read.SessionToken}
	}
	return settings, nil
}

// importTarget selects the import of a command.
type importTarget struct {
	bucketArgument `embed:""`
	adminFlags     `embed:""`
}

// printImports prints the statuses as JSON, or else calls printText.
func (f *adminFlags) printImports(printText func(), statuses ...*pb.ImportStatus) error {
	return f.printResult(map[string]any{"buckets": admin.DescribeImports(statuses)}, printText)
}

// sendOperation prints format with the name of the bucket.
func (t *importTarget) sendOperation(ctx context.Context, operation *pb.ImportOperation, format string) error {
	client, err := t.connectCluster(ctx)
	if err != nil {
		return err
	}
	statuses, err := client.CallImport(ctx, t.Bucket, operation)
	if err != nil {
		return err
	}
	return t.printImports(func() { fmt.Printf(format+"\n", t.Bucket) }, statuses...)
}

// changePhase prints the progress to the standard error while it waits.
func (t *importTarget) changePhase(ctx context.Context, operation *pb.ImportOperation) (*admin.Client, *pb.ImportStatus, error) {
	client, err := t.connectCluster(ctx)
	if err != nil {
		return nil, nil, err
	}
	printedAt := time.Now()
	status, err := client.ChangeImport(ctx, t.Bucket, operation, func(status *pb.ImportStatus) {
		if time.Since(printedAt) >= importProgressInterval {
			printedAt = time.Now()
			fmt.Fprintln(os.Stderr, summarizeImport(admin.DescribeImport(status)))
		}
	})
	return client, status, err
}

type importStartCommand struct {
	importTarget       `embed:""`
	Endpoint           string `required:"" env:"-" placeholder:"URL" help:"S3 endpoint of the source."`
	SourceBucket       string `required:"" env:"-" placeholder:"NAME" help:"Bucket at the source."`
	CredentialsFile    string `required:"" env:"-" type:"path" placeholder:"FILE" help:"JSON with access_key, secret_key and optionally session_token."`
	importSettingFlags `embed:""`
}

func (c *importStartCommand) Run(ctx context.Context) error {
	settings, err := c.readSettings(c.CredentialsFile)
	if err != nil {
		return err
	}
	settings.Endpoint, settings.SourceBucket = &c.Endpoint, c.SourceBucket
	return c.sendOperation(ctx, &pb.ImportOperation{Operation: &pb.ImportOperation_Start{Start: settings}},
		"Bucket %s is being imported. `rangestore import status` shows the progress.")
}

type importSetCommand struct {
	importTarget       `embed:""`
	Endpoint           *string `env:"-" placeholder:"URL" help:"S3 endpoint of the same source."`
	CredentialsFile    string  `env:"-" type:"path" placeholder:"FILE" help:"JSON with access_key, secret_key and optionally session_token."`
	importSettingFlags `embed:""`
}

func (c *importSetCommand) Run(ctx context.Context) error {
	settings, err := c.readSettings(c.CredentialsFile)
	if err != nil {
		return err
	}
	if settings.Endpoint = c.Endpoint; settings.SizeVT() == 0 {
		return errors.New("expected --credentials-file, --endpoint, --region, --ca-file, --bandwidth or --interval")
	}
	return c.sendOperation(ctx, &pb.ImportOperation{Operation: &pb.ImportOperation_Set{Set: settings}}, "The import of bucket %s is changed.")
}

type importSkipCommand struct {
	importTarget `embed:""`
	Key          string `required:"" env:"-" type:"verbatim" help:"Object key."`
	VersionID    string `required:"" env:"-" name:"version-id" type:"verbatim" placeholder:"ID" help:"Version ID, as the status names it."`
}

func (c *importSkipCommand) Run(ctx context.Context) error {
	skipped := &pb.SkippedVersion{Key: []byte(c.Key), VersionId: c.VersionID}
	return c.sendOperation(ctx, &pb.ImportOperation{Operation: &pb.ImportOperation_Skip{Skip: skipped}}, "The import of bucket %s skips that version.")
}

type importCancelCommand struct {
	importTarget `embed:""`
}

func (c *importCancelCommand) Run(ctx context.Context) error {
	_, status, err := c.changePhase(ctx, &pb.ImportOperation{Operation: &pb.ImportOperation_Cancel{Cancel: true}})
	if err != nil {
		return err
	}
	return c.printImports(func() {
		fmt.Printf("The import is canceled. Bucket %s keeps %s versions, and %s.\n", c.Bucket, humanize.Comma(status.Progress.VersionCount),
			describeWriteAccess(admin.DescribeImport(status)))
	}, status)
}

// reportFlag names the file for the skipped versions.
type reportFlag struct {
	Report string `env:"-" type:"path" placeholder:"FILE" help:"File for the skipped versions, as JSON."`
}

func (f *reportFlag) writeReport(report admin.ImportReport) error {
	if f.Report == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err = cmp.Or(err, os.WriteFile(f.Report, append(encoded, '\n'), 0o600)); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

type importFinishCommand struct {
	importTarget  `embed:""`
	AcceptSkipped bool `env:"-" help:"Accept writes although some versions could not be imported."`
	SkipReread    bool `env:"-" help:"Do not read the locks and tags again. Their changes since each version was copied are lost."`
	Abort         bool `env:"-" help:"Withdraw an earlier finish that is still under way. The passes go on."`
	reportFlag    `embed:""`
}

func (c *importFinishCommand) Run(ctx context.Context) error {
	if c.Abort && (c.AcceptSkipped || c.SkipReread || c.Report != "") {
		return errors.New("--abort excludes --accept-skipped, --skip-reread and --report")
	} else if c.Abort {
		return c.sendOperation(ctx, &pb.ImportOperation{Operation: &pb.ImportOperation_AbortFinish{AbortFinish: true}},
			"The passes of bucket %s go on, so its source may take writes.")
	}
	request := &pb.FinishImport{Id: object.NewRandomID(), AcceptsSkipped: c.AcceptSkipped, SkipsReread: c.SkipReread}
	client, status, err := c.changePhase(ctx, &pb.ImportOperation{Operation: &pb.ImportOperation_Finish{Finish: request}})
	if err != nil {
		return err
	}
	report, err := client.ReadImportReport(ctx, status)
	if err != nil {
		return err
	}
	output := admin.DescribeImport(status)
	err = errors.Join(c.printImports(func() { printFinishedImport(output, report) }, status), c.writeReport(report))
	switch {
	case status.Import.Phase == pb.ImportPhase_IMPORT_PHASE_CANCELED:
		return errors.Join(err, fmt.Errorf("the import of bucket %q has been canceled meanwhile", c.Bucket))
	case status.Import.Finish.GetIsAborted():
		return errors.Join(err, fmt.Errorf("the finish of bucket %q has been aborted meanwhile", c.Bucket))
	case !output.IsComplete:
		return errors.Join(err, fmt.Errorf("the final pass has skipped %d versions, so bucket %q does not accept writes yet; "+
			"remove the causes and repeat the command, or add --accept-skipped", output.SkippedCount, c.Bucket))
	case output.SkippedCount > 0 && !c.AcceptSkipped:
		return errors.Join(err, fmt.Errorf("bucket %q %s, but %d versions are skipped; --accept-skipped accepts that",
			c.Bucket, describeWriteAccess(output), output.SkippedCount))
	}
	return err
}

// describeWriteAccess takes an import whose passes have ended.
func describeWriteAccess(output admin.ImportOutput) string {
	if output.Role != "primary" {
		return "refuses writes as part of a link to a second site"
	}
	return "accepts writes"
}

func printFinishedImport(output admin.ImportOutput, report admin.ImportReport) {
	for _, skipped := range report.Skipped[:min(len(report.Skipped), maxPrintedSkipCount)] {
		fmt.Printf("Skipped version %q of key %q: %q\n", skipped.VersionID, skipped.Key, skipped.Reason)
	}
	if count := len(report.Skipped) - maxPrintedSkipCount; count > 0 {
		fmt.Printf("--report names %d more.\n", count)
	}
	if !output.IsComplete {
		return
	}
	fmt.Printf("Bucket %s has %s imported versions, and %s.\n", output.Name, humanize.Comma(output.VersionCount), describeWriteAccess(output))
	if output.State != "finished" {
		fmt.Println("Keep the source until `rangestore import status` shows finished: its locks and tags are being read again.")
	}
}

type importStatusCommand struct {
	Bucket     string `arg:"" optional:"" help:"Bucket name."`
	adminFlags `embed:""`
	reportFlag `embed:""`
}

func (c *importStatusCommand) Run(ctx context.Context) error {
	if c.Report != "" && c.Bucket == "" {
		return errors.New("--report needs a bucket")
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	statuses, err := client.ListImports(ctx, c.Bucket)
	if err != nil {
		return err
	}
	if c.Report != "" {
		report, err := client.ReadImportReport(ctx, statuses[0])
		if err != nil {
			return err
		}
		if err := c.writeReport(report); err != nil {
			return err
		}
	}
	return c.printImports(func() {
		table := newTable("BUCKET\tSOURCE\tSTATE\tPASSES\tVERSIONS\tSKIPPED\tPROGRESS\tREASON")
		defer table.Flush()
		for _, output := range admin.DescribeImports(statuses) {
			fmt.Fprintf(table, "%s\t%s/%s\t%s\t%d\t%d\t%d\t%s\t%s\n", output.Name, strings.TrimSuffix(output.Peer, "/"), output.SourceBucket, output.State,
				output.PassCount, output.VersionCount, output.SkippedCount, formatImportProgress(output.Progress), cmp.Or(output.Reason, "-"))
		}
	}, statuses...)
}

// formatImportProgress takes nil for an import that waits for its next pass, or has ended.
func formatImportProgress(progress *admin.ImportProgressOutput) string {
	if progress == nil {
		return "-"
	}
	count, size := humanize.Comma(progress.DoneCount), formatSize(progress.DoneBytes)
	if progress.TotalCount != nil {
		count, size = count+" of "+humanize.Comma(*progress.TotalCount), size+" of "+formatSize(*progress.TotalBytes)
	}
	text := fmt.Sprintf("%s versions, %s", count, size)
	if progress.RemainingSeconds != nil {
		text += fmt.Sprintf(", %s left", time.Duration(*progress.RemainingSeconds)*time.Second)
	}
	return text
}

// summarizeImport returns one line.
func summarizeImport(output admin.ImportOutput) string {
	text := fmt.Sprintf("Import of bucket %s: %s", output.Name, output.State)
	if output.Progress != nil {
		text += ", " + formatImportProgress(output.Progress)
	}
	if output.Reason != "" {
		text += "; " + output.Reason
	}
	return text
}
