package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestOnlyTheSettingOfAPendingChangeIsUnavailable(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.changeConfig(func(config *pb.BucketConfig) {
		config.IsLockEnabled = true
		config.DefaultRetention = &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Years: 7}
	})
	// The fake system range ignores the cancellation, which only ends the retries.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for changedSetting, change := range map[string]func(*pb.BucketConfig){
		"versioning": func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_SUSPENDED },
		"lock":       func(config *pb.BucketConfig) { config.DefaultRetention = nil },
		"lifecycle":  func(config *pb.BucketConfig) { config.Lifecycle = &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "a"}}} },
		"encryption": func(config *pb.BucketConfig) { config.Encryption = &pb.BucketEncryption{BlocksCustomerKeys: new(true)} },
		"quota":      func(config *pb.BucketConfig) { config.Quota = &pb.Quota{MaxBytes: 1} },
	} {
		cluster.pendingConfig = cluster.buckets[testBucket].Config.CloneVT()
		change(cluster.pendingConfig)
		_, versioningErr := g.GetBucketVersioning(ctx, testBucket)
		_, _, lockErr := g.GetBucketLock(ctx, testBucket)
		_, lifecycleErr := g.GetBucketLifecycle(ctx, testBucket)
		_, encryptionErr := g.GetBucketEncryption(ctx, testBucket)
		_, lookupErr := g.GetBucket(ctx, testBucket)
		for setting, err := range map[string]error{
			"versioning": versioningErr, "lock": lockErr, "lifecycle": lifecycleErr, "encryption": encryptionErr, "ID": lookupErr,
		} {
			if setting == changedSetting {
				require.ErrorIs(t, err, object.ServiceUnavailable, setting)
			} else {
				require.NoError(t, err, "%s during a change of %s", setting, changedSetting)
			}
		}
	}
}

func TestLifecycleRetryFindsItsOutcomeFromClusterVersion2(t *testing.T) {
	cluster, g := newFakeCluster(t)
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "a"}}}
	change := &pb.BucketChange{Name: testBucket, Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}
	cluster.recordedChangeIDs = [][]byte{testCaller.getTokenBuilder().DeriveChangeID(change)}
	lifecycle.HasTransitionSizeByClass = true
	require.NoError(t, g.PutBucketLifecycle(t.Context(), testCaller, testBucket, lifecycle))
}
