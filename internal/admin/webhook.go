package admin

import (
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Webhook describes a webhook without its signing key.
type Webhook struct {
	Name      string `json:"name"`
	URL       string `json:"url"`
	RuleCount int    `json:"rule_count"`
	// IsBehind means that the feed has changes that the webhook has not passed yet.
	IsBehind bool `json:"behind"`
}

// ChangeNotifications adds or removes a webhook, and returns the bucket.
func (c *Client) ChangeNotifications(ctx context.Context, name string, change *pb.NotificationChange) (*pb.Bucket, error) {
	return c.ChangeBucket(ctx, &pb.BucketChange{Name: name, Change: &pb.BucketChange_ChangeNotifications{ChangeNotifications: change}})
}

// ListWebhooks describes the webhooks of bucket.
func (c *Client) ListWebhooks(ctx context.Context, bucket *pb.Bucket) ([]Webhook, error) {
	var control *pb.FeedControl
	notifications, webhooks := bucket.Config.GetNotifications(), []Webhook{}
	if len(notifications.GetRules()) > 0 {
		var err error
		control, err = feedclient.Client{Query: c.Metadata.Query}.ReadControl(ctx, bucket.Id)
		if err != nil && !errors.Is(err, object.FeedNotEnabled) {
			return nil, err
		}
	}
	for _, webhook := range notifications.GetWebhooks() {
		described := Webhook{Name: webhook.Name, URL: webhook.Url, IsBehind: object.IsDeliveryBehind(control, object.FindDelivery(control, webhook.Name))}
		for _, rule := range notifications.Rules {
			if rule.WebhookName == webhook.Name {
				described.RuleCount++
			}
		}
		webhooks = append(webhooks, described)
	}
	return webhooks, nil
}
