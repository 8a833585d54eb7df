package buckets

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// deliveryStallTimeout exceeds the pause between two attempts of a delivery, and the timeout of each.
	deliveryStallTimeout = 12 * time.Second
	// maxDeliveryWait is below bucketChangeTimeout. The wait holds up the bucket's other changes, and in a deletion its writes.
	maxDeliveryWait      = 24 * time.Second
	deliveryPollInterval = 100 * time.Millisecond
)

// prepareRuleChange moves the acknowledged changes into the feed, so that the present rules select their events. Below cluster
// version 6 the feed keeps no former rules, so those events must also be delivered first.
func (c *Coordinator) prepareRuleChange(ctx context.Context, name string, rules []*pb.NotificationRule) error {
	bucket, err := c.readHeader(name)
	present := bucket.GetConfig().GetNotifications().GetRules()
	if err != nil || object.AreRulesEqual(present, rules) {
		return err
	}
	keepsFormerRules := c.term.GetClusterVersion() >= clusterversion.Version6
	if err := c.waitForDeliveries(ctx, bucket, func(webhookName string) bool {
		return !keepsFormerRules && !object.AreRulesEqual(object.SelectRules(present, webhookName), object.SelectRules(rules, webhookName))
	}); err != nil {
		// A stored change would be repeated after ServiceUnavailable, and hold up the correction of the webhook's URL.
		return object.NewError(object.OperationAborted, "the notification rules of bucket %q cannot change yet: %v", name, err)
	}
	return nil
}

// drainWebhooks fails with BucketNotEmpty unless the webhooks of a frozen bucket accept the events that its deletion would drop.
func (c *Coordinator) drainWebhooks(bucket *pb.Bucket) error {
	err := c.waitForDeliveries(c.term.GetContext(), bucket, func(string) bool { return true })
	if err == nil || c.term.GetContext().Err() != nil {
		return c.term.GetContext().Err()
	}
	return object.NewError(object.BucketNotEmpty, "bucket %q has undelivered events: %v", bucket.Name, err)
}

// waitForDeliveries returns once the feed has every change from before the call, and each webhook for which isAwaited is true has
// accepted their events. It fails after deliveryStallTimeout without progress, and after maxDeliveryWait. bucket may be nil.
func (c *Coordinator) waitForDeliveries(ctx context.Context, bucket *pb.Bucket, isAwaited func(webhookName string) bool) error {
	if config := bucket.GetConfig(); config.GetNotifications() == nil || config.FeedId == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxDeliveryWait)
	defer cancel()
	stallTimer := time.AfterFunc(deliveryStallTimeout, cancel)
	defer stallTimer.Stop()
	end, _, err := c.rounds.Client.WaitForCut(ctx, bucket.Id)
	var pending []*pb.WebhookDelivery
	for err == nil {
		var control *pb.FeedControl
		if control, err = c.rounds.Client.ReadControl(ctx, bucket.Id); err != nil {
			break
		}
		previous := pending
		if pending = slices.DeleteFunc(control.Deliveries, func(delivery *pb.WebhookDelivery) bool {
			return !isAwaited(delivery.WebhookName) || !object.IsDeliveryBehind(control, delivery) || delivery.Position.SegmentNumber >= end.SegmentNumber
		}); len(pending) == 0 {
			return nil
		}
		if !slices.EqualFunc(previous, pending, (*pb.WebhookDelivery).EqualVT) {
			stallTimer.Reset(deliveryStallTimeout)
		}
		err = clock.WaitForDuration(ctx, deliveryPollInterval)
	}
	switch {
	case errors.Is(err, object.FeedNotEnabled), errors.Is(err, object.NoSuchBucket):
		return nil
	case len(pending) > 0:
		return fmt.Errorf("webhook %q has not accepted its events yet; retry later, repair its receiver, or have an operator remove it", pending[0].WebhookName)
	}
	return err
}
