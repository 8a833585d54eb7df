package objectstate

import (
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// This file bounds the retentions of keys that may not change the bucket's lock configuration.

func hasComplianceDefault(bucket *pb.BucketConfig) bool {
	return bucket.DefaultRetention.GetMode() == pb.RetentionMode_RETENTION_MODE_COMPLIANCE
}

// startPeriod returns the details of a version that is committed now under a COMPLIANCE default of period.
func (t *transaction) startPeriod(period *pb.RetentionPeriod) *pb.VersionDetails {
	details := &pb.VersionDetails{}
	rule := &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: period.Days, Years: period.Years}
	applyDefaultRetention(&pb.BucketConfig{DefaultRetention: rule}, details, t.now)
	return details
}

// checkMaxRetention refuses a retention, which may be nil, that ends after the bucket's maximum.
func (t *transaction) checkMaxRetention(bucket *pb.BucketConfig, retention *pb.Retention) error {
	if retention == nil {
		return nil
	}
	maximum := object.GetMaxRetention(bucket)
	if retention.RetainUntilUs > t.startPeriod(maximum).Attributes.Retention.RetainUntilUs {
		return object.NewError(object.AccessDenied, "retain-until date %s is beyond the bucket's maximum retention of %s",
			formatTime(retention.RetainUntilUs), object.FormatPeriod(maximum))
	}
	return nil
}

// lockNewVersion sets the final retention of a version that is being committed.
func (t *transaction) lockNewVersion(bucket *pb.BucketConfig, details *pb.VersionDetails, isBounded bool) error {
	requested := details.Attributes.GetRetention()
	if requested == nil || !isBounded {
		applyDefaultRetention(bucket, details, t.now)
		return nil
	}
	if err := t.checkMaxRetention(bucket, requested); err != nil || !hasComplianceDefault(bucket) {
		return err
	}
	minimum := t.startPeriod(object.GetDefaultPeriod(bucket))
	details.Attributes.Retention = raiseRetention(requested, minimum.Attributes.Retention.RetainUntilUs)
	details.RetentionEndUptimeUs = max(details.RetentionEndUptimeUs, minimum.RetentionEndUptimeUs)
	return nil
}

// raiseRetention never moves the requested date back.
func raiseRetention(requested *pb.Retention, minRetainUntil int64) *pb.Retention {
	return &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: max(requested.RetainUntilUs, minRetainUntil)}
}

// boundRetentionChange returns what replaces the active retention, or nil, of a version when a PutRetention that the lock
// permits asks for requested. The default counts from the creation of the version, so an extension is stored as it is.
func (t *transaction) boundRetentionChange(
	bucket *pb.BucketConfig, id *pb.VersionID, active, requested *pb.Retention,
) (*pb.Retention, error) {
	if !t.command.IsRetentionBounded || requested == nil && active == nil {
		return requested, nil
	}
	bounded := requested
	if v, _ := t.findVersion(t.key, id); v != nil && hasComplianceDefault(bucket) {
		rule := bucket.DefaultRetention
		minRetainUntil := time.UnixMicro(min(v.lastModified, t.now.latestWall)).UTC().AddDate(int(rule.Years), 0, int(rule.Days)).UnixMicro()
		switch {
		case minRetainUntil <= t.now.wall:
		case requested == nil:
			return nil, object.NewError(object.AccessDenied,
				"the bucket's default retention covers the version until %s, so its retention cannot be removed", formatTime(minRetainUntil))
		default:
			bounded = raiseRetention(requested, minRetainUntil)
		}
	}
	if bounded.GetMode() == active.GetMode() && bounded.GetRetainUntilUs() <= active.GetRetainUntilUs() {
		return bounded, nil
	}
	return bounded, t.checkMaxRetention(bucket, requested)
}
