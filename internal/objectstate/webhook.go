package objectstate

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// maxFormerRulesCount bounds the control record, which every write reads. It is part of the effect of logged commands.
const maxFormerRulesCount = 4

// configureDeliveries gives the control record a position for exactly the webhooks that have present or former rules. A new one
// starts at the end of the feed. It runs before config replaces the range's copy.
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
	for _, delivery := range stored.Deliveries {
		name := delivery.WebhookName
		if t.version < clusterversion.Version6 || object.FindWebhook(config.Notifications, name) < 0 {
			continue
		}
		rules := object.SelectRules(t.getBucket().GetNotifications().GetRules(), name)
		if !object.AreRulesEqual(rules, object.SelectRules(config.Notifications.Rules, name)) && object.IsDeliveryBehind(control, delivery) {
			appendFormerRules(delivery, &pb.FormerRules{EndNumber: control.NextNumber, Rules: rules})
		}
		if len(delivery.FormerRules) > 0 && object.FindDelivery(control, name) == nil {
			control.Deliveries = append(control.Deliveries, delivery)
		}
	}
	t.saveControl(controlKey, control)
}

// appendFormerRules drops the oldest rules beyond maxFormerRulesCount.
func appendFormerRules(delivery *pb.WebhookDelivery, former *pb.FormerRules) {
	if delivery.FormerRules = append(delivery.FormerRules, former); len(delivery.FormerRules) > maxFormerRulesCount {
		delivery.FormerRules = delivery.FormerRules[1:]
		delivery.FormerRules[0] = &pb.FormerRules{EndNumber: delivery.FormerRules[0].EndNumber, AreLost: true}
	}
}

// advanceDelivery ignores a position that is not ahead, such as that of a duplicate.
func advanceDelivery(control *pb.FeedControl, request *pb.WebhookDelivery, notifications *pb.Notifications) {
	delivery, position := object.FindDelivery(control, request.WebhookName), request.Position
	if delivery != nil && position.GetFeedId() == control.FeedId &&
		cmp.Or(cmp.Compare(position.SegmentNumber, delivery.Position.SegmentNumber), cmp.Compare(position.Offset, delivery.Position.Offset)) > 0 {
		delivery.Position = position
		delivery.FormerRules = slices.DeleteFunc(delivery.FormerRules, func(former *pb.FormerRules) bool { return former.EndNumber <= position.SegmentNumber })
		if len(delivery.FormerRules) == 0 && len(object.SelectRules(notifications.GetRules(), delivery.WebhookName)) == 0 {
			control.Deliveries = slices.DeleteFunc(control.Deliveries, func(other *pb.WebhookDelivery) bool { return other == delivery })
		}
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
