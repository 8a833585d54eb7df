package object

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// InvalidBucketName is a name that no bucket can have.
const InvalidBucketName Code = "InvalidBucketName"

const (
	defaultMaxRetentionYears = 10
	// daysPer400Years is the cycle of the Gregorian calendar.
	daysPer400Years = 146097
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// CheckBucketName returns InvalidBucketName unless a bucket can have name.
func CheckBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 || !bucketNamePattern.MatchString(name) {
		return NewError(InvalidBucketName, "A bucket name has 3 to 63 lower-case letters, digits, hyphens and dots, "+
			"forms a DNS name, and is not an IP address; %.64q does not.", name)
	}
	return nil
}

// GetTenantName returns the name of the tenant whose share of the cluster a bucket uses.
func GetTenantName(bucket *pb.Bucket) string { return cmp.Or(bucket.Tenant, bucket.Name) }

// FormatPeriod returns a period as in "7y", "30d" or "1y3650d".
func FormatPeriod(period *pb.RetentionPeriod) string {
	switch {
	case period.GetYears() == 0:
		return fmt.Sprintf("%dd", period.GetDays())
	case period.Days == 0:
		return fmt.Sprintf("%dy", period.Years)
	default:
		return fmt.Sprintf("%dy%dd", period.Years, period.Days)
	}
}

// GetDefaultPeriod returns the period of the default retention of a bucket, which is zero if it has none.
func GetDefaultPeriod(config *pb.BucketConfig) *pb.RetentionPeriod {
	return &pb.RetentionPeriod{Days: config.GetDefaultRetention().GetDays(), Years: config.GetDefaultRetention().GetYears()}
}

// GetMaxRetention returns the longest retention for a key that may not change the lock configuration: the bucket's
// setting, or else 10 years or the default retention plus a year, whichever is longer. The maximum of an account replaces
// the latter, and limits the former. The result is never below the default.
func GetMaxRetention(config *pb.BucketConfig) *pb.RetentionPeriod {
	maximum, lowerBound := config.GetMaxRetention(), GetDefaultPeriod(config)
	if limits := config.GetAccountLimits(); limits != nil {
		if ofAccount := (&pb.RetentionPeriod{Days: limits.MaxRetentionDays}); maximum == nil || IsShorterPeriod(ofAccount, maximum) {
			maximum = ofAccount
		}
	} else if maximum == nil {
		maximum = &pb.RetentionPeriod{Years: defaultMaxRetentionYears}
		lowerBound.Years++
	}
	if IsShorterPeriod(maximum, lowerBound) {
		return lowerBound
	}
	return maximum
}

// GetMinRetention returns the longer of the minimums of the bucket and its account, or nil if it has none.
func GetMinRetention(config *pb.BucketConfig) *pb.RetentionPeriod {
	if days := config.GetAccountLimits().GetMinRetentionDays(); days > 0 {
		if ofAccount := (&pb.RetentionPeriod{Days: days}); IsShorterPeriod(config.MinRetention, ofAccount) {
			return ofAccount
		}
	}
	return config.GetMinRetention()
}

// CheckDefaultRetention refuses a default retention that is outside the bounds of the bucket, which has an account.
func CheckDefaultRetention(config *pb.BucketConfig) error {
	period, minimum := GetDefaultPeriod(config), GetMinRetention(config)
	maximum := GetMaxRetention(&pb.BucketConfig{MaxRetention: config.MaxRetention, AccountLimits: config.AccountLimits})
	switch rule := config.DefaultRetention; {
	case rule == nil:
		return nil
	case IsShorterPeriod(maximum, period):
		return NewError(AccessDenied, "the default retention %s exceeds the maximum retention of %s", FormatPeriod(period), FormatPeriod(maximum))
	case minimum != nil && (rule.Mode != pb.RetentionMode_RETENTION_MODE_COMPLIANCE || IsShorterPeriod(period, minimum)):
		return NewError(AccessDenied, "the default retention must be COMPLIANCE for at least the minimum retention of %s", FormatPeriod(minimum))
	}
	return nil
}

// GetExceededQuota returns the quota of the bucket, or else of its account, that the controller has found exceeded, or nil.
func GetExceededQuota(config *pb.BucketConfig) *pb.Quota {
	if quota := config.GetQuota(); quota.GetIsExceeded() {
		return quota
	}
	return config.GetAccountLimits().GetExceededQuota()
}

// IsShorterPeriod compares two periods with years of the mean calendar length.
func IsShorterPeriod(left, right *pb.RetentionPeriod) bool {
	getLength := func(period *pb.RetentionPeriod) uint64 {
		return uint64(period.GetYears())*daysPer400Years + uint64(period.GetDays())*400
	}
	return getLength(left) < getLength(right)
}

// AddPeriod returns the date that is period after start, in microseconds.
func AddPeriod(start int64, period *pb.RetentionPeriod) int64 {
	return time.UnixMicro(start).UTC().AddDate(int(period.GetYears()), 0, int(period.GetDays())).UnixMicro()
}

// CheckMaxRetention refuses a retention, which may be nil, that ends after the bucket's maximum, counted from start.
func CheckMaxRetention(bucket *pb.BucketConfig, retention *pb.Retention, start int64) error {
	if retention == nil {
		return nil
	}
	if maximum := GetMaxRetention(bucket); retention.RetainUntilUs > AddPeriod(start, maximum) {
		return NewError(AccessDenied, "retain-until date %s is beyond the bucket's maximum retention of %s",
			time.UnixMicro(retention.RetainUntilUs).UTC().Format(time.RFC3339Nano), FormatPeriod(maximum))
	}
	return nil
}
