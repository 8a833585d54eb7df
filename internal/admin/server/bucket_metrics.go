package server

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/admin"
)

// maxBucketLabelCount bounds the cardinality of the bucket metrics.
const maxBucketLabelCount = 100

// addBucketGauges exports the largest buckets by name, and the sum of the others with an empty name.
func addBucketGauges(usages []admin.BucketUsage, addGauge func(name, help string, value float64, labels prometheus.Labels)) {
	addGauge("cluster_buckets", "Buckets.", float64(len(usages)), nil)
	isIncomplete := slices.ContainsFunc(usages, func(usage admin.BucketUsage) bool { return !usage.IsComplete })
	addGauge("cluster_usage_complete", "1 if the bucket metrics include all data.", convertBool(!isIncomplete), nil)
	exceededCount := 0.0
	for _, usage := range usages {
		exceededCount += convertBool(usage.IsQuotaExceeded)
	}
	addGauge("cluster_buckets_over_quota", "Buckets that refuse new bytes.", exceededCount, nil)
	// A gap in a series is better than a drop to 0.
	usages = slices.DeleteFunc(usages, func(usage admin.BucketUsage) bool { return usage.IsUnavailable })
	slices.SortStableFunc(usages, func(left, right admin.BucketUsage) int { return cmp.Compare(right.VersionBytes, left.VersionBytes) })
	addBucketGauge := func(name, help string, getValue func(*admin.BucketUsage) int64) {
		var otherSum int64
		for index := range usages {
			if usage := &usages[index]; index < maxBucketLabelCount {
				addGauge(name, help, float64(getValue(usage)), prometheus.Labels{"bucket": usage.Name})
			} else {
				otherSum += getValue(usage)
			}
		}
		addGauge(name, help, float64(otherSum), prometheus.Labels{"bucket": ""})
	}
	addBucketGauge("bucket_objects", "Keys with a current object.", func(usage *admin.BucketUsage) int64 { return usage.ObjectCount })
	addBucketGauge("bucket_versions", "Versions, without delete markers.", func(usage *admin.BucketUsage) int64 { return usage.VersionCount })
	addBucketGauge("bucket_version_bytes", "Size of all versions.", func(usage *admin.BucketUsage) int64 { return usage.VersionBytes })
	addBucketGauge("bucket_upload_bytes", "Size of the parts of open uploads.", func(usage *admin.BucketUsage) int64 { return usage.UploadBytes })
	for _, usage := range usages[:min(len(usages), maxBucketLabelCount)] {
		if !usage.LastWrite.IsZero() {
			addGauge("bucket_last_write_timestamp_seconds", "When the newest object was committed.", float64(usage.LastWrite.Unix()),
				prometheus.Labels{"bucket": usage.Name})
		}
	}
}
