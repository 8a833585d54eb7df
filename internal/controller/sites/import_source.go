package sites

import (
	"context"
	"regexp"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/peer"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

const (
	// checkAttemptCount lets a check of the source end with its cause, and not with a timeout.
	checkAttemptCount = 3
	// sourceProbeInterval is how often the source of a running pass is asked whether it still answers.
	sourceProbeInterval = 4 * time.Second
)

// sdkNoisePattern matches what the SDK adds to every error, and what helps no operator.
var sdkNoisePattern = regexp.MustCompile(
	`operation error S3: |exceeded maximum number of attempts, \d+, |https response error (StatusCode: 0, )?|RequestID: [^,]*, HostID: [^,]*, |api error `)

// describeSourceError returns one line for an error that may quote the source.
func describeSourceError(err error) string {
	return peer.SanitizeMessage(sdkNoisePattern.ReplaceAllString(describeError(err), ""))
}

// openImportSource takes 0 for the default number of attempts.
func (m *Manager) openImportSource(ctx context.Context, source *pb.ImportSource, maxAttemptCount int) (*s3source.Source, error) {
	config, err := s3source.MakeConfig(source, m.GetKey())
	if err != nil {
		return nil, err
	}
	config.MaxAttemptCount = maxAttemptCount
	return s3source.OpenSource(ctx, config)
}

// describeSourceConfig returns the versioning and the object lock configuration.
func describeSourceConfig(source *s3source.Source) *pb.BucketConfig {
	config := &pb.BucketConfig{}
	switch source.Versioning {
	case types.BucketVersioningStatusEnabled:
		config.Versioning = pb.Versioning_VERSIONING_ENABLED
	case types.BucketVersioningStatusSuspended:
		config.Versioning = pb.Versioning_VERSIONING_SUSPENDED
	}
	if lock := source.ObjectLock; lock != nil && lock.ObjectLockEnabled == types.ObjectLockEnabledEnabled {
		if config.IsLockEnabled, config.Versioning = true, pb.Versioning_VERSIONING_ENABLED; lock.Rule != nil && lock.Rule.DefaultRetention != nil {
			retention := lock.Rule.DefaultRetention
			config.DefaultRetention = &pb.DefaultRetention{
				Mode: pb.RetentionMode(pb.RetentionMode_value["RETENTION_MODE_"+string(retention.Mode)]),
				Days: uint32(aws.ToInt32(retention.Days)), Years: uint32(aws.ToInt32(retention.Years)),
			}
		}
	}
	return config
}

// checkImportSource returns the configuration of a source that it can list.
func (m *Manager) checkImportSource(ctx context.Context, settings *pb.ImportSource) (*pb.BucketConfig, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRequestDuration)
	defer cancel()
	source, err := m.openImportSource(ctx, settings, checkAttemptCount)
	if err == nil {
		defer source.Close()
		_, err = source.ListVersions(ctx, importscan.Marker{}, 1)
	}
	if err != nil {
		return nil, object.NewError(object.InvalidRequest, "the source at %s fails: %s", settings.Endpoint, describeSourceError(err))
	}
	return describeSourceConfig(source), nil
}

// watchSource shows an outage long before the requests of a pass have used up their attempts.
func (r *run) watchSource(ctx context.Context) {
	for clock.WaitForDuration(ctx, sourceProbeInterval) == nil {
		startedAt := time.Now()
		probeContext, cancel := context.WithTimeout(ctx, unreachableTimeout)
		source, err := r.manager.openImportSource(probeContext, r.getLink().Import.Source, 1)
		if cancel(); err == nil {
			source.Close()
		}
		if r.mutex.Lock(); ctx.Err() == nil {
			if !s3source.IsUnreachable(err) {
				r.sourceContact = contact{}
			} else if r.sourceContact.err == nil {
				r.sourceContact = contact{succeededAt: startedAt.Add(-sourceProbeInterval), err: err}
			}
		}
		r.mutex.Unlock()
	}
}
