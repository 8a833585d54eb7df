package systemstate

import (
	"cmp"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	minRangeMaxSize = 1 << 10
)

// GetDefaultSettings returns the settings of a production cluster.
func GetDefaultSettings() *pb.Settings {
	return &pb.Settings{
		Region:          "us-east-1",
		ErasureCode:     &pb.RedundancyCode{DataCount: 4, ParityCount: 3},
		MinPartSize:     5 << 20,
		RangeMaxSize:    512 << 20,
		LifecycleDayUs:  (24 * time.Hour).Microseconds(),
		ReclaimDelayUs:  (15 * time.Minute).Microseconds(),
		CommitFloorUs:   (12 * time.Hour).Microseconds(),
		RepairDelayUs:   (30 * time.Minute).Microseconds(),
		ScrubIntervalUs: (30 * 24 * time.Hour).Microseconds(),
	}
}

// GetScrubInterval returns the scrub interval of both tiers. A stored 0 stands for the default.
func GetScrubInterval(settings *pb.Settings) time.Duration {
	return time.Duration(cmp.Or(settings.GetScrubIntervalUs(), GetDefaultSettings().ScrubIntervalUs)) * time.Microsecond
}

// ValidateSettings returns an InvalidArgument error that names the first invalid setting.
func ValidateSettings(settings *pb.Settings) error {
	dataCount, parityCount := settings.GetErasureCode().GetDataCount(), settings.GetErasureCode().GetParityCount()
	switch replicaCount := settings.GetReplicaCount(); {
	case settings.GetRegion() == "":
		return object.NewError(object.InvalidArgument, "region is empty")
	case dataCount < 1 || parityCount < 1 || uint64(dataCount)+uint64(parityCount) > MaxShardCount:
		return object.NewError(object.InvalidArgument,
			"erasure code is %d+%d, expected at least 1+1 and at most %d shards", dataCount, parityCount, MaxShardCount)
	case settings.MinPartSize < 0 || settings.MinPartSize > object.MaxPartSize:
		return object.NewError(object.InvalidArgument,
			"minimum part size is %d bytes, expected 0 to %d", settings.MinPartSize, int64(object.MaxPartSize))
	case settings.RangeMaxSize < minRangeMaxSize:
		return object.NewError(object.InvalidArgument,
			"maximum range size is %d bytes, expected at least %d", settings.RangeMaxSize, minRangeMaxSize)
	case settings.FeedMaxSize < 0:
		return object.NewError(object.InvalidArgument, "maximum feed size is %d bytes, expected at least 0", settings.FeedMaxSize)
	case replicaCount != 0 && replicaCount != 3 && replicaCount != 5:
		return object.NewError(object.InvalidArgument, "replica count is %d, expected 3, 5 or 0 (automatic)", replicaCount)
	}
	if interval := GetUsageInterval(settings); interval < minUsageInterval {
		return object.NewError(object.InvalidArgument, "usage interval is %v, expected at least %v", interval, minUsageInterval)
	}
	for _, duration := range []struct {
		name         string
		microseconds int64
		minimum      time.Duration
	}{
		{"lifecycle day", settings.LifecycleDayUs, time.Millisecond},
		{"reclaim delay", settings.ReclaimDelayUs, 0},
		{"commit floor", settings.CommitFloorUs, time.Millisecond},
		{"repair delay", settings.RepairDelayUs, 0},
		{"scrub interval", settings.ScrubIntervalUs, 0},
		{"feed retention", settings.FeedRetentionUs, 0},
	} {
		if duration.microseconds < duration.minimum.Microseconds() {
			return object.NewError(object.InvalidArgument, "%s is %v, expected at least %v",
				duration.name, time.Duration(duration.microseconds)*time.Microsecond, duration.minimum)
		}
	}
	return nil
}

// ValidateLifecycleDay refuses to shorten the lifecycle day of an existing cluster, which would expire its versions early.
func ValidateLifecycleDay(stored, updated *pb.Settings) error {
	if day := updated.GetLifecycleDayUs(); day != stored.GetLifecycleDayUs() &&
		(day != GetDefaultSettings().LifecycleDayUs || day < stored.GetLifecycleDayUs()) {
		return object.NewError(object.InvalidArgument, "lifecycle day %v can be set only when a cluster is created; later it can only return to 24h",
			time.Duration(day)*time.Microsecond)
	}
	return nil
}

// initializeCluster changes nothing in an initialized cluster, and returns what is stored.
func (t *transaction) initializeCluster(request *pb.Initialize) (*pb.SystemResult, error) {
	if t.state.ConfigVersion == 0 {
		if err := ValidateSettings(request.GetSettings()); err != nil {
			return nil, err
		}
		if err := t.createAccessKey(request.RootKey); err != nil {
			return nil, err
		}
		t.state.Settings, t.state.RootKeyId, t.state.ConfigVersion = request.Settings, request.RootKey.Id, 1
	}
	result := t.putState()
	if rootKey := (&pb.AccessKey{}); t.getRecord(makeRecordKey(kindAccessKey, t.state.RootKeyId), rootKey) {
		result.AccessKey = rootKey
	}
	return result, nil
}

func (t *transaction) putSettings(settings *pb.Settings) (*pb.SystemResult, error) {
	if err := ValidateSettings(settings); err != nil {
		return nil, err
	}
	if stored := t.state.Settings.GetRevision(); settings.Revision != stored {
		return nil, object.NewError(object.Conflict, "the settings have revision %d, but the update is based on revision %d", stored, settings.Revision)
	}
	settings.Revision++
	t.state.Settings = settings
	t.raiseConfigVersion()
	return t.putState(), nil
}
