package object

import (
	"net/url"
	"regexp"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxSigningKeySize = 1024
	// maxNotificationsSize is small because every read of an object decodes the configuration of its bucket.
	maxNotificationsSize = 8 << 10
)

var webhookNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// CheckWebhook returns an InvalidArgument error that names the first invalid field of a new webhook.
func CheckWebhook(webhook *pb.Webhook) error {
	if !webhookNamePattern.MatchString(webhook.Name) {
		return NewError(InvalidArgument, "webhook name %.80q does not match %v", webhook.Name, webhookNamePattern)
	}
	if target, err := url.Parse(webhook.Url); err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Hostname() == "" {
		return NewError(InvalidArgument, "webhook URL %.200q does not begin with http://HOST or https://HOST", webhook.Url)
	}
	if size := len(webhook.SigningKey); size == 0 || size > maxSigningKeySize {
		return NewError(InvalidArgument, "the signing key has %d bytes, expected 1 to %d", size, maxSigningKeySize)
	}
	return nil
}

// CheckNotificationsSize takes the encoded size of a bucket's webhooks and rules.
func CheckNotificationsSize(size int) error {
	if size > maxNotificationsSize {
		return NewError(InvalidArgument, "the webhooks and notification rules of the bucket would have %d bytes; the limit is %d", size, maxNotificationsSize)
	}
	return nil
}

// FindWebhook returns the index of the webhook with name in notifications, which may be nil, or -1.
func FindWebhook(notifications *pb.Notifications, name string) int {
	return slices.IndexFunc(notifications.GetWebhooks(), func(webhook *pb.Webhook) bool { return webhook.Name == name })
}

// GetSigningKeyName returns the name to which the seal of a webhook's signing key is bound. No access key ID has a space.
func GetSigningKeyName(webhook *pb.Webhook) string { return "webhook " + webhook.Name }

// FindDelivery returns the progress of the webhook with name, or nil if it has no present or former rule.
func FindDelivery(control *pb.FeedControl, name string) *pb.WebhookDelivery {
	for _, delivery := range control.GetDeliveries() {
		if delivery.WebhookName == name {
			return delivery
		}
	}
	return nil
}

// IsDeliveryBehind reports whether the feed has a change at or after the position of delivery, which may be nil.
func IsDeliveryBehind(control *pb.FeedControl, delivery *pb.WebhookDelivery) bool {
	return delivery != nil && delivery.Position.SegmentNumber <= control.LastChangeNumber
}

// SelectRules returns those of rules that name a webhook.
func SelectRules(rules []*pb.NotificationRule, webhookName string) []*pb.NotificationRule {
	return slices.DeleteFunc(slices.Clone(rules), func(rule *pb.NotificationRule) bool { return rule.WebhookName != webhookName })
}

// AreRulesEqual compares two lists of rules in order.
func AreRulesEqual(left, right []*pb.NotificationRule) bool {
	return slices.EqualFunc(left, right, (*pb.NotificationRule).EqualVT)
}
