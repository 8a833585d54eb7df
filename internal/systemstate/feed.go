package systemstate

import (
	"cmp"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// enableFeed gives a bucket a change feed unless it has one. The random ID of request is otherwise used only by a creation.
func enableFeed(bucket *pb.Bucket, request *pb.BeginBucketChange) {
	bucket.Config.FeedId = cmp.Or(bucket.Config.FeedId, request.NewBucketId)
}

func setFeed(bucket *pb.Bucket, isEnabled bool, request *pb.BeginBucketChange) error {
	switch {
	case isEnabled:
		enableFeed(bucket, request)
	case len(bucket.Config.Notifications.GetRules()) > 0:
		return object.NewError(object.InvalidBucketState,
			"the notification rules of bucket %q need its feed; remove them, or their webhooks with `rangestore webhook remove`", bucket.Name)
	default:
		bucket.Config.FeedId = 0
	}
	return nil
}
