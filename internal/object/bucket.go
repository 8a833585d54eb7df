package object

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// InvalidBucketName is a name that no bucket can have.
const InvalidBucketName Code = "InvalidBucketName"

const (
	// GrantWildcard stands for every bucket or every action in a grant.
	GrantWildcard = "*"
	// CreateBucketAction is the grant action that allows CreateBucket.
	CreateBucketAction = "create-bucket"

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

// MayCreateBucket reports whether key may create the bucket with this name. Only then do its grants
// on that name outlive the bucket.
func MayCreateBucket(key *pb.AccessKey, name string) bool {
	return slices.ContainsFunc(key.Grants, func(grant *pb.Grant) bool {
		return (grant.Bucket == name || grant.Bucket == GrantWildcard) && grant.Prefix == "" &&
			(slices.Contains(grant.Actions, CreateBucketAction) || slices.Contains(grant.Actions, GrantWildcard))
	})
}

// CheckGrantVersion refuses a request that relies on a grant from the cluster configuration with configVersion,
// if that grant was for an earlier bucket of this name. A configVersion of 0 means that it relies on none.
func CheckGrantVersion(name string, configVersion, minConfigVersion uint64) error {
	if configVersion != 0 && configVersion < minConfigVersion {
		return NewError(AccessDenied, "The grant of the access key on bucket %q ended when that bucket was deleted.", name)
	}
	return nil
}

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
