package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxPeriodYears reaches beyond every date that S3 can express.
const maxPeriodYears = 10_000

var periodPattern = regexp.MustCompile(`^([0-9]{1,7}) *(d|days?|y|years?)$`)

type bucketCommands struct {
	List     bucketListCommand     `cmd:"" help:"List the buckets with their usage."`
	Usage    bucketUsageCommand    `cmd:"" help:"Show the objects, versions, bytes and last write of a bucket."`
	Rollback bucketRollbackCommand `cmd:"" help:"Give each key the state that it had at an earlier time, by adding versions."`
	Show     bucketShowCommand     `cmd:"" help:"Show the versioning, retention settings, creator and tenant of a bucket."`
	Set      bucketSetCommand      `cmd:"" help:"Change the maximum retention, the tenant, the quota or the change feed of a bucket."`
}

type bucketArgument struct {
	Bucket string `arg:"" help:"Bucket name."`
}

type bucketOutput struct {
	Name          string `json:"name"`
	Versioning    string `json:"versioning"`
	IsLockEnabled bool   `json:"object_lock"`
	// DefaultRetention is empty, or a mode and a period.
	DefaultRetention string `json:"default_retention"`
	MaxRetention     string `json:"max_retention"`
	// Creator is an access key, or empty if none is recorded.
	Creator    string `json:"creator"`
	Tenant     string `json:"tenant"`
	QuotaBytes int64  `json:"quota_bytes"`
	HasFeed    bool   `json:"feed"`
	// ID names the bucket in the audit records of lifecycle rules.
	ID string `json:"id"`
}

func (f *outputFlags) printBucket(bucket *pb.Bucket) error {
	config := bucket.Config
	output := bucketOutput{
		Name: bucket.Name, Versioning: strings.ToLower(strings.TrimPrefix(config.Versioning.String(), "VERSIONING_")),
		IsLockEnabled: config.IsLockEnabled, MaxRetention: object.FormatPeriod(object.GetMaxRetention(config)),
		Creator: bucket.CreatorKeyId, Tenant: object.GetTenantName(bucket), QuotaBytes: config.Quota.GetMaxBytes(),
		ID: fmt.Sprintf("%016x", bucket.Id), HasFeed: config.FeedId != 0,
	}
	if rule := config.DefaultRetention; rule != nil {
		mode := strings.TrimPrefix(rule.Mode.String(), "RETENTION_MODE_")
		output.DefaultRetention = mode + " " + object.FormatPeriod(object.GetDefaultPeriod(config))
	}
	return f.printResult(output, func() {
		table := newTable("BUCKET\tVERSIONING\tOBJECT LOCK\tDEFAULT RETENTION\tMAX RETENTION\tCREATOR\tTENANT\tQUOTA\tFEED")
		defer table.Flush()
		fmt.Fprintf(table, "%s\t%s\t%t\t%s\t%s\t%s\t%s\t%s\t%t\n", output.Name, output.Versioning, output.IsLockEnabled,
			cmp.Or(output.DefaultRetention, "-"), output.MaxRetention, cmp.Or(output.Creator, "-"), output.Tenant,
			formatQuota(output.QuotaBytes, config.Quota.GetIsExceeded()), output.HasFeed)
	})
}

type bucketShowCommand struct {
	bucketArgument `embed:""`
	inspectFlags   `embed:""`
}

func (c *bucketShowCommand) Run(ctx context.Context) error {
	client, err := c.connectInspector(ctx)
	if err != nil {
		return err
	}
	bucket, err := client.GetBucket(ctx, c.Bucket)
	if err != nil {
		return err
	}
	return c.printBucket(bucket)
}

type bucketSetCommand struct {
	bucketArgument `embed:""`
	adminFlags     `embed:""`
	MaxRetention   string `placeholder:"PERIOD" help:"Limit for keys without write-bucket-config: 15y, 400d or default."`
	Tenant         string `placeholder:"NAME" help:"Buckets with the same tenant have one share of the cluster: a name, or default."`
	Quota          string `placeholder:"SIZE" help:"Limit on the bytes of versions and open uploads: 500GB, 2TiB or none."`
	Feed           string `placeholder:"on|off" help:"Whether the bucket logs its changes. Turning it off drops the log."`
}

func (c *bucketSetCommand) Run(ctx context.Context) (err error) {
	if c.MaxRetention == "" && c.Tenant == "" && c.Quota == "" && c.Feed == "" {
		return errors.New("expected --max-retention, --tenant, --quota or --feed")
	}
	hasFeed := strings.EqualFold(c.Feed, "on")
	if c.Feed != "" && !hasFeed && !strings.EqualFold(c.Feed, "off") {
		return fmt.Errorf("--feed is %q, expected on or off", c.Feed)
	}
	quotaBytes, err := parseQuota(c.Quota)
	if err != nil {
		return err
	}
	var maximum *pb.RetentionPeriod
	if c.MaxRetention != "" {
		if maximum, err = parseMaxRetention(c.MaxRetention); err != nil {
			return err
		}
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	var bucket *pb.Bucket
	if tenant := c.Tenant; tenant != "" {
		if strings.EqualFold(tenant, "default") {
			tenant = ""
		}
		if bucket, err = client.SetTenant(ctx, c.Bucket, tenant); err != nil {
			return err
		}
	}
	if c.Quota != "" {
		if bucket, err = client.SetQuota(ctx, c.Bucket, quotaBytes); err != nil {
			return err
		}
	}
	if c.Feed != "" {
		if bucket, err = client.SetFeed(ctx, c.Bucket, hasFeed); err != nil {
			return err
		}
	}
	if maximum != nil {
		if bucket, err = client.SetMaxRetention(ctx, c.Bucket, maximum); err != nil {
			return err
		}
	}
	return c.printBucket(bucket)
}

// parseMaxRetention returns the zero period for "default".
func parseMaxRetention(text string) (*pb.RetentionPeriod, error) {
	normalized, period := strings.ToLower(strings.TrimSpace(text)), &pb.RetentionPeriod{}
	if normalized == "default" {
		return period, nil
	}
	if match := periodPattern.FindStringSubmatch(normalized); match != nil {
		// The pattern admits only numbers that fit.
		count, _ := strconv.ParseUint(match[1], 10, 32)
		if match[2][0] == 'y' {
			period.Years = uint32(count)
		} else {
			period.Days = uint32(count)
		}
	}
	if period.SizeVT() == 0 || object.IsShorterPeriod(&pb.RetentionPeriod{Years: maxPeriodYears}, period) {
		return nil, fmt.Errorf("--max-retention is %q, expected whole days or years from 1d to %dy, or default", text, maxPeriodYears)
	}
	return period, nil
}
