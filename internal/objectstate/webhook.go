package objectstate

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// configureDeliveries gives the control record a position for exactly the webhooks that a rule names. A new one starts at the end
// of the feed.
func (t *transaction) configureDeliveries(controlKey keys.RangeKey, config *pb.BucketConfig) {
	if config.FeedId == 0 || !isControlKey(controlKey) {
		return
	}
	control, err := t.getControl(controlKey)
	if t.recordFailure(err); err != nil {
		return
	}
	stored := control.CloneVT()
	control.Deliveries = nil
	for _, rule := range config.Notifications.GetRules() {
		if object.FindDelivery(control, rule.WebhookName) == nil {
			added := &pb.WebhookDelivery{WebhookName: rule.WebhookName, Position: &pb.FeedPosition{FeedId: control.FeedId, SegmentNumber: control.NextNumber}}
			control.Deliveries = append(control.Deliveries, cmp.Or(object.FindDelivery(stored, rule.WebhookName), added))
		}
	}
	t.saveControl(controlKey, control)
}

// advanceDelivery ignores a position that is not ahead, such as that of a duplicate.
func advanceDelivery(control *pb.FeedControl, request *pb.WebhookDelivery) {
	delivery, position := object.FindDelivery(control, request.WebhookName), request.Position
	if delivery != nil && position.GetFeedId() == control.FeedId &&
		cmp.Or(cmp.Compare(position.SegmentNumber, delivery.Position.SegmentNumber), cmp.Compare(position.Offset, delivery.Position.Offset)) > 0 {
		delivery.Position = position
	}
}

func hasPendingDelivery(control *pb.FeedControl) bool {
	return slices.ContainsFunc(control.GetDeliveries(), func(delivery *pb.WebhookDelivery) bool { return object.IsDeliveryBehind(control, delivery) })
}

// ListPendingDeliveries returns the IDs of the buckets with a webhook that is behind. It does not close the view.
func ListPendingDeliveries(view statemachine.View) (bucketIDs []uint64, _ error) {
	r, err := newViewReader(view)
	if err != nil {
		return nil, err
	}
	r.visitBuckets(keys.ColumnFeed, func(bucketID uint64) {
		if control, _ := r.getControl(keys.MakeObjectKey(bucketID, "")); hasPendingDelivery(control) {
			bucketIDs = append(bucketIDs, bucketID)
		}
	})
	return bucketIDs, r.releaseView()
}
