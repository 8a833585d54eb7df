package systemstate

import (
	"cmp"

	"github.com/rangestore/rangestore/internal/pb"
)

// enableFeed gives a bucket a change feed unless it has one. The random ID of request is otherwise used only by a creation.
func enableFeed(bucket *pb.Bucket, request *pb.BeginBucketChange) {
	bucket.Config.FeedId = cmp.Or(bucket.Config.FeedId, request.NewBucketId)
}

func setFeed(bucket *pb.Bucket, isEnabled bool, request *pb.BeginBucketChange) {
	if isEnabled {
		enableFeed(bucket, request)
	} else {
		bucket.Config.FeedId = 0
	}
}
