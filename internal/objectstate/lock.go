package objectstate

import (
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func hasLockAttributes(attributes *pb.ObjectAttributes) bool {
	return attributes.GetRetention() != nil || attributes.GetLegalHold() != pb.LegalHold_LEGAL_HOLD_UNSET
}

func checkLockEnabled(bucket *pb.BucketConfig) error {
	if !bucket.IsLockEnabled {
		return object.NewError(object.InvalidRequest, "the bucket has no object lock configuration")
	}
	return nil
}

// getActiveRetention returns nil once both clocks have passed the end of the retention.
func getActiveRetention(details *pb.VersionDetails, now commandTime) *pb.Retention {
	retention := details.GetAttributes().GetRetention()
	if retention == nil || now.wall >= retention.RetainUntilUs && now.uptime >= details.RetentionEndUptimeUs {
		return nil
	}
	return retention
}

// checkRetentionReleased returns an error unless the retention has ended or may be bypassed.
func checkRetentionReleased(details *pb.VersionDetails, now commandTime, bypassGovernance bool) error {
	retention := getActiveRetention(details, now)
	if retention == nil {
		return nil
	}
	mode := "COMPLIANCE"
	if retention.Mode == pb.RetentionMode_RETENTION_MODE_GOVERNANCE {
		if bypassGovernance {
			return nil
		}
		mode = "GOVERNANCE"
	}
	return object.NewError(object.AccessDenied, "the version is protected by object lock: %s retention until %s", mode, formatTime(retention.RetainUntilUs))
}

func checkUnlocked(details *pb.VersionDetails, now commandTime, bypassGovernance bool) error {
	if details.GetAttributes().GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON {
		return object.NewError(object.AccessDenied, "the version is protected by object lock: legal hold")
	}
	return checkRetentionReleased(details, now, bypassGovernance)
}

func formatTime(wall int64) string { return time.UnixMicro(wall).UTC().Format(time.RFC3339Nano) }

// computeRetentionEnd returns the latest uptime at which the wall time can reach retainUntil.
func computeRetentionEnd(retainUntil int64, now commandTime) int64 {
	return now.latestUptime + retainUntil - now.earliestWall
}

func validateRetention(retention *pb.Retention, now commandTime) error {
	if retention.Mode != pb.RetentionMode_RETENTION_MODE_GOVERNANCE && retention.Mode != pb.RetentionMode_RETENTION_MODE_COMPLIANCE {
		return object.NewError(object.InvalidArgument, "retention mode %d is neither GOVERNANCE nor COMPLIANCE", retention.Mode)
	}
	if retention.RetainUntilUs <= now.earliestWall {
		return object.NewError(object.InvalidArgument, "retain-until date %s is not in the future", formatTime(retention.RetainUntilUs))
	}
	return nil
}

func checkEncryptionAllowed(bucket *pb.BucketConfig, attributes *pb.ObjectAttributes) error {
	if hasCustomerKey(attributes) && bucket.Encryption.GetBlocksCustomerKeys() {
		return object.NewError(object.AccessDenied, "the encryption configuration of the bucket blocks customer-provided keys (SSE-C)")
	}
	return nil
}

// makeDetails checks the lock attributes of a new object or upload and starts its retention.
func makeDetails(bucket *pb.BucketConfig, attributes *pb.ObjectAttributes, checksum *pb.Checksum, now commandTime) (*pb.VersionDetails, error) {
	if err := checkEncryptionAllowed(bucket, attributes); err != nil {
		return nil, err
	}
	details := &pb.VersionDetails{Attributes: attributes}
	if checksum.GetAlgorithm() != pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_NONE {
		details.Checksum = checksum
	}
	if !hasLockAttributes(attributes) {
		return details, nil
	}
	if err := checkLockEnabled(bucket); err != nil {
		return nil, err
	}
	if retention := attributes.Retention; retention != nil {
		if err := validateRetention(retention, now); err != nil {
			return nil, err
		}
		details.RetentionEndUptimeUs = computeRetentionEnd(retention.RetainUntilUs, now)
	}
	return details, nil
}

// applyDefaultRetention locks a new version that has no retention of its own.
func applyDefaultRetention(bucket *pb.BucketConfig, details *pb.VersionDetails, now commandTime) {
	rule := bucket.DefaultRetention
	if rule.GetMode() == pb.RetentionMode_RETENTION_MODE_NONE || details.Attributes.GetRetention() != nil {
		return
	}
	retainUntil := object.AddPeriod(now.getPeriodStart(), object.GetDefaultPeriod(bucket))
	if details.Attributes == nil {
		details.Attributes = &pb.ObjectAttributes{}
	}
	details.Attributes.Retention = &pb.Retention{Mode: rule.Mode, RetainUntilUs: retainUntil}
	details.RetentionEndUptimeUs = computeRetentionEnd(retainUntil, now)
}

func (t *transaction) putRetention(bucket *pb.BucketConfig, request *pb.PutRetention) (*pb.Outcome, error) {
	if err := checkLockEnabled(bucket); err != nil {
		return nil, err
	}
	return t.updateVersion(request.Version, func(details *pb.VersionDetails) error {
		active, requested := getActiveRetention(details, t.now), request.Retention
		if t.command.IsRetentionBounded && !t.predatesVersion3() && active != nil && isNoWeaker(requested, details.RequestedRetention) {
			return t.extendRaisedRetention(bucket, details, requested)
		}
		isExtension := active != nil && requested.GetMode() == active.Mode && requested.GetRetainUntilUs() >= active.RetainUntilUs
		if isExtension && requested.RetainUntilUs == active.RetainUntilUs {
			return nil
		}
		if !isExtension {
			if err := checkRetentionReleased(details, t.now, request.BypassGovernance); err != nil {
				return err
			}
		}
		if requested != nil {
			if err := validateRetention(requested, t.now); err != nil {
				return err
			}
		}
		requested, err := t.boundRetentionChange(bucket, request.Version, active, requested)
		if err != nil {
			return err
		}
		t.replaceRetention(details, requested)
		return nil
	})
}

// replaceRetention stores a retention, or nil, that the caller has checked.
func (t *transaction) replaceRetention(details *pb.VersionDetails, retention *pb.Retention) {
	var end int64
	if retention != nil {
		end = computeRetentionEnd(retention.RetainUntilUs, t.now)
	}
	if active := getActiveRetention(details, t.now); active == nil {
		details.RequestedRetention = nil
	} else if retention.GetRetainUntilUs() >= active.RetainUntilUs {
		// Recomputing the end alone would shorten the lock while the wall clocks are ahead.
		end = max(end, details.RetentionEndUptimeUs+retention.RetainUntilUs-active.RetainUntilUs)
	}
	details.Attributes.Retention, details.RetentionEndUptimeUs = retention, end
}

func (t *transaction) putLegalHold(bucket *pb.BucketConfig, request *pb.PutLegalHold) (*pb.Outcome, error) {
	if err := checkLockEnabled(bucket); err != nil {
		return nil, err
	}
	return t.updateVersion(request.Version, func(details *pb.VersionDetails) error {
		details.Attributes.LegalHold = request.LegalHold
		return nil
	})
}
