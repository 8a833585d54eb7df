package object

import (
	"cmp"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// FeedNotEnabled is the code of a request for the change feed of a bucket that has none.
const FeedNotEnabled Code = "FeedNotEnabled"

const (
	defaultFeedRetention = 7 * 24 * time.Hour
	defaultFeedMaxSize   = 1 << 30
)

// NewFeedNotEnabledError returns an error that names the remedy.
func NewFeedNotEnabledError() error {
	return NewError(FeedNotEnabled, "the bucket has no change feed; enable it with `rangestore bucket set BUCKET --feed on`")
}

// CheckFeedsSupported fails below the cluster version that has change feeds.
func CheckFeedsSupported(version clusterversion.Version) error {
	if version < clusterversion.Version5 {
		return NewError(InvalidRequest, "change feeds need cluster version %d, and the cluster has %d; run `rangestore upgrade finalize`",
			clusterversion.Version5, version)
	}
	return nil
}

// GetFeedLimits returns the limits of each bucket's feed. A stored 0 stands for the default.
func GetFeedLimits(settings *pb.Settings) *pb.FeedLimits {
	return &pb.FeedLimits{
		RetentionUs: cmp.Or(settings.GetFeedRetentionUs(), defaultFeedRetention.Microseconds()),
		MaxSize:     cmp.Or(settings.GetFeedMaxSize(), defaultFeedMaxSize),
	}
}

// NeedsFeedRound reports whether command can create or remove a version.
func NeedsFeedRound(command *pb.Command) bool {
	switch command.Operation.(type) {
	case *pb.Command_PutObject, *pb.Command_CompleteUpload, *pb.Command_DeleteObject, *pb.Command_ApplyLifecycle, *pb.Command_RollBackKeys:
		return true
	default:
		return false
	}
}

// FormatChangeTime returns the RFC 3339 text of the time of a change or a cut.
func FormatChangeTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("2006-01-02T15:04:05.000Z")
}

// CoversCut reports whether reported, which may be nil, has every change that precedes required. The rounds alone do not prove
// that, because a site that is restored from older disks issues them again.
func CoversCut(reported, required *pb.FeedCut) bool {
	return reported.GetRound() >= required.Round && reported.GetResolvedTimeUs() >= required.ResolvedTimeUs
}
