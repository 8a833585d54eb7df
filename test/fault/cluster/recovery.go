package cluster

import (
	"context"
	"encoding/json"
	"time"
)

// Bounds locates a range in the output of an admin command.
type Bounds struct {
	// StartKey and EndKey have the form object/BUCKET_ID/"KEY" if they are object keys.
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	// Buckets are those that the range overlaps.
	Buckets []string `json:"buckets"`
}

// Range is an entry in the output of rangestore range list.
type Range struct {
	Bounds
	// Bucket is the one in which the range starts.
	Bucket   string   `json:"bucket"`
	Replicas []string `json:"replicas"`
}

// RebuiltRange is an entry in the output of rangestore recover.
type RebuiltRange struct {
	Bounds
	Space         string    `json:"space"`
	Source        string    `json:"source"`
	CompleteUntil time.Time `json:"complete_until"`
}

// ListRanges returns the ranges that overlap bucket.
func (c *Cluster) ListRanges(bucket string) (ranges []Range, err error) {
	err = c.queryJSON(&ranges, "range", "list", "--bucket", bucket)
	return ranges, err
}

// RecoverRanges runs rangestore recover once.
func (c *Cluster) RecoverRanges(ctx context.Context, flags ...string) ([]RebuiltRange, error) {
	output, err := c.runCommandWithTimeout(ctx, ProgressTimeout, append([]string{"recover", "--json"}, flags...)...)
	if err != nil {
		return nil, err
	}
	var report struct {
		Ranges []RebuiltRange `json:"ranges"`
	}
	err = json.Unmarshal(output, &report)
	return report.Ranges, err
}

// VerifyBucket runs rangestore verify once, which fails if a version is damaged.
func (c *Cluster) VerifyBucket(ctx context.Context, bucket string) error {
	_, err := c.runCommandWithTimeout(ctx, ProgressTimeout, "verify", bucket)
	return err
}
