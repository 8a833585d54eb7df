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
	Set      bucketSetCommand      `cmd:"" help:"Change the retention bounds, the account, the tenant, the quota or the change feed of a bucket."`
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
	// MinRetention and Account are empty for none.
	MinRetention string `json:"min_retention"`
	Account      string `json:"account"`
	// Creator is an access key or an account, or empty if none is recorded.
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
		ID: fmt.Sprintf("%016x", bucket.Id), HasFeed: config.FeedId != 0, Account: bucket.AccountId,
	}
	if minimum := object.GetMinRetention(config); minimum != nil {
		output.MinRetention = object.FormatPeriod(minimum)
	}
	if rule := config.DefaultRetention; rule != nil {
		mode := strings.TrimPrefix(rule.Mode.String(), "RETENTION_MODE_")
		output.DefaultRetention = mode + " " + object.FormatPeriod(object.GetDefaultPeriod(config))
	}
	return f.printResult(output, func() {
		table := newTable("BUCKET\tVERSIONING\tOBJECT LOCK\tDEFAULT RETENTION\tMAX RETENTION\tCREATOR\tTENANT\tQUOTA\tFEED\tMIN RETENTION\tACCOUNT")
		defer table.Flush()
		fmt.Fprintf(table, "%s\t%s\t%t\t%s\t%s\t%s\t%s\t%s\t%t\t%s\t%s\n", output.Name, output.Versioning, output.IsLockEnabled,
			cmp.Or(output.DefaultRetention, "-"), output.MaxRetention, cmp.Or(output.Creator, "-"), output.Tenant,
			formatQuota(output.QuotaBytes, config.Quota.GetIsExceeded()), output.HasFeed, cmp.Or(output.MinRetention, "-"), cmp.Or(output.Account, "-"))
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
	MinRetention   string `placeholder:"PERIOD" help:"Shortest COMPLIANCE lock that such keys may set: 30d, 7y or none."`
	Account        string `placeholder:"ID" help:"Give a bucket without an account to this one, permanently."`
	Tenant         string `placeholder:"NAME" help:"Buckets with the same tenant have one share of the cluster: a name, or default."`
	Quota          string `placeholder:"SIZE" help:"Limit on the bytes of versions and open uploads: 500GB, 2TiB or none."`
	Feed           string `placeholder:"on|off" help:"Whether the bucket logs its changes. Turning it off drops the log."`
}

// listChanges returns a change for each flag that is given. The account comes first, because it sets the tenant and the bounds.
func (c *bucketSetCommand) listChanges() (changes []*pb.BucketChange, _ error) {
	addChange := func(flagValue string, change *pb.BucketChange) {
		if change.Name = c.Bucket; flagValue != "" {
			changes = append(changes, change)
		}
	}
	quotaBytes, quotaErr := parseQuota(c.Quota)
	maximum, maximumErr := parsePeriod("--max-retention", cmp.Or(c.MaxRetention, "default"), "default")
	minimum, minimumErr := parsePeriod("--min-retention", cmp.Or(c.MinRetention, "none"), "none")
	tenant, hasFeed := c.Tenant, strings.EqualFold(c.Feed, "on")
	if strings.EqualFold(tenant, "default") {
		tenant = ""
	}
	addChange(c.Account, &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: c.Account}})
	addChange(c.Tenant, &pb.BucketChange{Change: &pb.BucketChange_SetTenant{SetTenant: tenant}})
	addChange(c.Quota, &pb.BucketChange{Change: &pb.BucketChange_SetQuotaBytes{SetQuotaBytes: quotaBytes}})
	addChange(c.Feed, &pb.BucketChange{Change: &pb.BucketChange_SetFeed{SetFeed: hasFeed}})
	addChange(c.MaxRetention, &pb.BucketChange{Change: &pb.BucketChange_SetMaxRetention{SetMaxRetention: maximum}})
	addChange(c.MinRetention, &pb.BucketChange{Change: &pb.BucketChange_SetMinRetention{SetMinRetention: minimum}})
	switch {
	case len(changes) == 0:
		return nil, errors.New("expected --max-retention, --min-retention, --account, --tenant, --quota or --feed")
	case c.Feed != "" && !hasFeed && !strings.EqualFold(c.Feed, "off"):
		return nil, fmt.Errorf("--feed is %q, expected on or off", c.Feed)
	}
	return changes, cmp.Or(quotaErr, maximumErr, minimumErr)
}

func (c *bucketSetCommand) Run(ctx context.Context) error {
	changes, err := c.listChanges()
	if err != nil {
		return err
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	var bucket *pb.Bucket
	for _, change := range changes {
		if bucket, err = client.ChangeBucket(ctx, change); err != nil {
			return err
		}
	}
	return c.printBucket(bucket)
}

// parsePeriod returns the zero period for zeroName.
func parsePeriod(flagName, text, zeroName string) (*pb.RetentionPeriod, error) {
	normalized, period := strings.ToLower(strings.TrimSpace(text)), &pb.RetentionPeriod{}
	if normalized == zeroName {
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
		return nil, fmt.Errorf("%s is %q, expected whole days or years from 1d to %dy, or %s", flagName, text, maxPeriodYears, zeroName)
	}
	return period, nil
}
