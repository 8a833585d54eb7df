package systemstate

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// changeNotifications enables the feed of a bucket that gets a rule.
func changeNotifications(bucket *pb.Bucket, change *pb.NotificationChange, request *pb.BeginBucketChange) error {
	updated := cmp.Or(bucket.Config.Notifications, &pb.Notifications{BucketName: bucket.Name})
	switch change := change.Change.(type) {
	case *pb.NotificationChange_AddWebhook:
		if index := object.FindWebhook(updated, change.AddWebhook.Name); index >= 0 {
			updated.Webhooks[index] = change.AddWebhook
		} else {
			updated.Webhooks = append(updated.Webhooks, change.AddWebhook)
		}
	case *pb.NotificationChange_RemoveWebhook:
		name := change.RemoveWebhook
		updated.Webhooks = slices.DeleteFunc(updated.Webhooks, func(webhook *pb.Webhook) bool { return webhook.Name == name })
		updated.Rules = slices.DeleteFunc(updated.Rules, func(rule *pb.NotificationRule) bool { return rule.WebhookName == name })
	case *pb.NotificationChange_SetRules:
		updated.Rules = change.SetRules.GetRules()
	}
	for _, rule := range updated.Rules {
		if object.FindWebhook(updated, rule.WebhookName) < 0 {
			return object.NewError(object.InvalidArgument,
				"bucket %q has no webhook %.64q; an operator registers one with `rangestore webhook add`", bucket.Name, rule.WebhookName)
		}
	}
	if err := object.CheckNotificationsSize(updated.SizeVT()); err != nil {
		return err
	}
	if bucket.Config.Notifications = updated; len(updated.Webhooks) == 0 {
		bucket.Config.Notifications = nil
	}
	if len(change.GetSetRules().GetRules()) == 0 {
		return nil
	}
	return setFeed(bucket, true, request)
}
