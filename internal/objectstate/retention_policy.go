package objectstate

import (
	"cmp"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// This file bounds the retentions of keys that may not change the bucket's lock configuration.

func hasComplianceDefault(bucket *pb.BucketConfig) bool {
	return bucket.DefaultRetention.GetMode() == pb.RetentionMode_RETENTION_MODE_COMPLIANCE
}

// checkMaxRetention refuses a retention, which may be nil, that ends after the bucket's maximum.
func (t *transaction) checkMaxRetention(bucket *pb.BucketConfig, retention *pb.Retention) error {
	return object.CheckMaxRetention(bucket, retention, t.now.getPeriodStart())
}

// minRetentionMargin allows for the time between a client's choice of a date and the creation of the version or upload.
const minRetentionMargin = 15 * time.Minute

// checkMinRetention refuses the first retention of a version or upload from createdAt if it is weaker than the bucket's minimum.
func checkMinRetention(bucket *pb.BucketConfig, retention *pb.Retention, createdAt int64) error {
	minimum := object.GetMinRetention(bucket)
	if minimum == nil || retention == nil {
		return nil
	}
	if minRetainUntil := object.AddPeriod(createdAt, minimum) - minRetentionMargin.Microseconds(); !retention.EqualVT(raiseRetention(retention, minRetainUntil)) {
		return object.NewError(object.AccessDenied, "the bucket's minimum retention of %s requires a COMPLIANCE lock until at least %s",
			object.FormatPeriod(minimum), formatTime(minRetainUntil))
	}
	return nil
}

// checkUploadRetention refuses the retention of a bounded key's new upload if its completion would.
func (t *transaction) checkUploadRetention(bucket *pb.BucketConfig, requested *pb.Retention) error {
	final := requested
	if requested != nil && hasComplianceDefault(bucket) {
		final = raiseRetention(requested, object.AddPeriod(t.now.getPeriodStart(), object.GetDefaultPeriod(bucket)))
	}
	return cmp.Or(t.checkMaxRetention(bucket, requested), checkMinRetention(bucket, final, t.now.getPeriodStart()))
}

// lockNewVersion sets the final retention of a version that is being committed. createdAt is the start of its upload or PUT, or 0.
func (t *transaction) lockNewVersion(bucket *pb.BucketConfig, details *pb.VersionDetails, isBounded bool, createdAt int64) error {
	requested := details.Attributes.GetRetention()
	if requested == nil || !isBounded {
		applyDefaultRetention(bucket, details, t.now)
		if isBounded && t.version >= clusterversion.Version6 {
			t.raiseDefaultToMinimum(bucket, details)
		}
		return nil
	}
	if err := t.checkMaxRetention(bucket, requested); err != nil {
		return err
	}
	if hasComplianceDefault(bucket) {
		t.raiseToDefault(bucket, details, requested)
	}
	return checkMinRetention(bucket, details.Attributes.Retention, cmp.Or(createdAt, t.now.getPeriodStart()))
}

// raiseDefaultToMinimum follows applyDefaultRetention. A default that was set before the minimum can be weaker.
func (t *transaction) raiseDefaultToMinimum(bucket *pb.BucketConfig, details *pb.VersionDetails) {
	if minimum, retention := object.GetMinRetention(bucket), details.Attributes.GetRetention(); minimum != nil && retention != nil {
		details.Attributes.Retention = raiseRetention(retention, object.AddPeriod(t.now.getPeriodStart(), minimum))
		details.RetentionEndUptimeUs = computeRetentionEnd(details.Attributes.Retention.RetainUntilUs, t.now)
	}
}

func (t *transaction) raiseToDefault(bucket *pb.BucketConfig, details *pb.VersionDetails, requested *pb.Retention) {
	minimum := &pb.VersionDetails{}
	applyDefaultRetention(bucket, minimum, t.now)
	details.Attributes.Retention = raiseRetention(requested, minimum.Attributes.Retention.RetainUntilUs)
	details.RetentionEndUptimeUs = max(details.RetentionEndUptimeUs, minimum.RetentionEndUptimeUs)
	if !t.predatesVersion3() && !requested.EqualVT(details.Attributes.Retention) {
		details.RequestedRetention = requested
	}
}

// checkUnknownCreator refuses to complete an upload with a retention outside the bounds, unless a key is known to be bound by
// them or both are known to be exempt. Format 1 did not record the creator, and its records equal those of exempt keys in format 2.
func (t *transaction) checkUnknownCreator(bucket *pb.BucketConfig, upload *pb.UploadRecord) error {
	requested := upload.Details.Attributes.GetRetention()
	if t.predatesVersion4() || requested == nil || upload.HasPackedParts || upload.IsRetentionBounded || t.command.IsRetentionBounded {
		return nil
	}
	minRetainUntil := object.AddPeriod(upload.InitiatedAtUs, object.GetDefaultPeriod(bucket))
	if hasComplianceDefault(bucket) && !requested.EqualVT(raiseRetention(requested, minRetainUntil)) {
		return object.NewError(object.AccessDenied, "the upload predates cluster version 3, and its retention is below the bucket's default; "+
			"create it again, or complete it with a key that lacks write-bucket-config, which raises the retention")
	}
	return t.checkMaxRetention(bucket, requested)
}

// raiseRetention never moves the requested date back.
func raiseRetention(requested *pb.Retention, minRetainUntil int64) *pb.Retention {
	return &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: max(requested.RetainUntilUs, minRetainUntil)}
}

// isNoWeaker reports whether both retentions exist, and requested weakens neither the mode nor the date of previous.
func isNoWeaker(requested, previous *pb.Retention) bool {
	return requested != nil && previous != nil && requested.RetainUntilUs >= previous.RetainUntilUs &&
		(requested.Mode == previous.Mode || requested.Mode == pb.RetentionMode_RETENTION_MODE_COMPLIANCE)
}

// extendRaisedRetention extends the retention that a client requested for a version whose active lock the default has raised.
func (t *transaction) extendRaisedRetention(bucket *pb.BucketConfig, details *pb.VersionDetails, requested *pb.Retention) error {
	if err := validateRetention(requested, t.now); err != nil {
		return err
	}
	if storedDate := details.Attributes.Retention.RetainUntilUs; requested.RetainUntilUs > storedDate {
		if err := t.checkMaxRetention(bucket, requested); err != nil {
			return err
		}
		t.replaceRetention(details, raiseRetention(requested, storedDate))
	}
	details.RequestedRetention = requested
	return nil
}

// boundRetentionChange returns what replaces the active retention, or nil, of a version when a PutRetention that the lock
// permits asks for requested. The default counts from the creation of the version. From cluster version 3 it raises nothing.
func (t *transaction) boundRetentionChange(
	bucket *pb.BucketConfig, id *pb.VersionID, active, requested *pb.Retention,
) (*pb.Retention, error) {
	if !t.command.IsRetentionBounded || requested == nil && active == nil {
		return requested, nil
	}
	bounded := requested
	v, _ := t.findVersion(t.key, id)
	if v != nil && active == nil {
		if err := checkMinRetention(bucket, requested, min(v.lastModified, t.now.latestWall)); err != nil {
			return nil, err
		}
	}
	if v != nil && hasComplianceDefault(bucket) {
		minRetainUntil := object.AddPeriod(min(v.getCommitWall(), t.now.latestWall), object.GetDefaultPeriod(bucket))
		switch {
		case minRetainUntil <= t.now.wall:
		case requested == nil:
			return nil, object.NewError(object.AccessDenied,
				"the bucket's default retention covers the version until %s, so its retention cannot be removed", formatTime(minRetainUntil))
		case t.predatesVersion3():
			bounded = raiseRetention(requested, minRetainUntil)
		case requested.RetainUntilUs < min(active.GetRetainUntilUs(), minRetainUntil):
			return nil, object.NewError(object.AccessDenied,
				"the bucket's default retention covers the version until %s, so its retention cannot be shortened to %s",
				formatTime(minRetainUntil), formatTime(requested.RetainUntilUs))
		}
	}
	if bounded.GetMode() == active.GetMode() && bounded.GetRetainUntilUs() <= active.GetRetainUntilUs() {
		return bounded, nil
	}
	return bounded, t.checkMaxRetention(bucket, requested)
}
