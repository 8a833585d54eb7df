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
// setting, or else 10 years or the default retention plus a year, whichever is longer. It is never below the default.
func GetMaxRetention(config *pb.BucketConfig) *pb.RetentionPeriod {
	maximum, lowerBound := config.GetMaxRetention(), GetDefaultPeriod(config)
	if maximum == nil {
		maximum = &pb.RetentionPeriod{Years: defaultMaxRetentionYears}
		lowerBound.Years++
	}
	if IsShorterPeriod(maximum, lowerBound) {
		return lowerBound
	}
	return maximum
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
